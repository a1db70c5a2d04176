//! A node on one branch of a fork can serve it on time for ever, so a feed or a watch asks its other nodes for evidence,
//! and for their own blocks.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, Shared, join_all, select_all, try_join_all};
use tessel_protocol::{Chain, Checkpoint, Evidence, Height, SeenFork};
use tokio::time::{sleep, timeout};

use crate::branch::{Branch, Mark, rival};
use crate::link::Link;
use crate::{Client, Error};

/// However short the slots, a round trip takes time.
const MIN_GRACE: Duration = Duration::from_secs(1);
/// A block waits for a node's answer for so many graces. Any more, and one slow node could keep a feed behind a busy chain.
const TURN_GRACES: u32 = 2;
/// The first answer has longer. It may need handovers, and may be all that is left of a fork that an earlier run saw.
const FIRST_TURN_GRACES: u32 = 6;
const TURN_TICKS: u32 = 16;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How long the nodes have to take evidence.
pub(crate) const EVIDENCE_TIME: Duration = Duration::from_secs(5);
/// So many of the latest marks are kept, to be compared with nodes that are behind.
const TRAIL_MARKS: usize = 20_000;

/// A clone shares all but the trail.
#[derive(Clone)]
pub(crate) struct Lookout {
    watches: Vec<Arc<Watch>>,
    grace: Duration,
    trail: BTreeMap<Height, Mark>,
    /// This outlives each link, or a node could end the questions by hanging up.
    alarm: Shared<BoxFuture<'static, Evidence>>,
}

struct Watch {
    node: Client,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    has_had_a_turn: bool,
    /// It has let a whole turn pass, and has not answered since. Blocks do not wait for it meanwhile.
    is_silent: bool,
    /// Why its last answer could not be read. That is never taken for "no fork".
    trouble: Option<Error>,
    /// Why its blocks could not be set against the feed's, when that was last tried. Its evidence says nothing of that.
    uncompared: Option<Error>,
    /// A fork that it has proved, while it has yet to say whether it is spent.
    suspected: Option<Evidence>,
    branch: Branch,
}

/// What a node has to open a stream, and the unit of its other waits.
pub(crate) fn grace(chain: &Chain) -> Duration {
    (chain.slot_duration() / 2).max(MIN_GRACE)
}

impl Lookout {
    pub fn new(nodes: &[Client], grace: Duration) -> Self {
        let watch = |node: &Client| Arc::new(Watch { node: node.clone(), record: Mutex::default() });
        let watches = Vec::from_iter(nodes.iter().map(watch));
        let first = select_all(watches.iter().map(|watch| Arc::clone(watch).ask_each_slot().boxed()));
        Self {
            watches,
            grace,
            trail: BTreeMap::new(),
            alarm: first.map(|(evidence, ..)| evidence).boxed().shared(),
        }
    }

    /// Ends once any node proves a fork, however slow it is.
    pub fn alarm(&self) -> Shared<BoxFuture<'static, Evidence>> {
        self.alarm.clone()
    }

    /// Asks every node but the `serving` one and the silent ones, which are left to [`Self::alarm`]. It asks all at
    /// once, so that those which hang cost one wait between them. With a `mark`, it asks for their blocks too.
    pub async fn ask(&self, serving: usize, mark: Option<Mark>) -> Result<(), Error> {
        let due = self.watches.iter().enumerate().filter(|(at, it)| *at != serving && !it.record().is_silent);
        try_join_all(Vec::from_iter(due.map(|(_, watch)| watch.give_turn(self.grace, mark)))).await?;
        match self.watches.iter().any(|watch| watch.suspected().is_some()) {
            true => Err(Error::Undecided(
                "a node has proved a fork, and none has shown yet that it is spent; credit nothing \
                 meanwhile, and ask again"
                    .into(),
            )),
            false => Ok(()),
        }
    }

    /// Whether the last question stands for this block too: it was put after that came, to every node that has its height.
    pub fn covers(&self, serving: usize, link: &Link, mark: Mark) -> bool {
        let is_short = |watch: &Watch| watch.record().branch.unseen.is_some_and(|first| first <= mark.height);
        link.is_cleared(self.grace / 2)
            && !self.watches.iter().enumerate().any(|(at, watch)| at != serving && is_short(watch))
    }

    /// Adds to the trail the block that each node which is behind is to be compared with. Those of the last hour or so come
    /// by their hashes, so that the `serving` node cannot deny its own branch. For earlier ones its word must do.
    pub async fn retrace(&mut self, serving: usize) -> Result<(), Error> {
        let (node, turn) = (self.watches[serving].node.clone(), FIRST_TURN_GRACES * self.grace);
        let others = self.watches.iter().enumerate().filter(|(at, _)| *at != serving);
        let tip = self.trail.keys().next_back().copied().unwrap_or_default();
        for (height, theirs) in Vec::from_iter(others.filter_map(|(_, it)| it.record().branch.behind)) {
            while let Some(above) =
                self.trail.range(height..).next().map(|it| *it.1).filter(|it| it.height > height)
            {
                if height + TRAIL_MARKS as u32 <= tip {
                    let ours = timeout(self.grace, other_than(&node, height, theirs)).await;
                    self.trail.extend(ours.ok().flatten().map(|it| (height, it)));
                    break;
                }
                // Across a handover, a round may name a trailing block too.
                let begun = node.verifier().chain_in(above.epoch)?.epoch().height;
                let page =
                    timeout(turn, node.endpoint().ancestors(above.checkpoint, begun.max(height - 1))).await;
                let page = page.map_err(|_| Error::Unreachable("it is slow to send headers".into()))??;
                self.trail.extend(page.iter().map(|it| (it.height, Mark::of(it))));
                if begun >= height && page[0].height == begun + 1 {
                    self.trail.insert(
                        begun,
                        Mark { height: begun, checkpoint: page[0].parent, epoch: above.epoch - 1 },
                    );
                }
            }
        }
        Ok(())
    }

    pub fn has_trail(&self) -> bool {
        !self.trail.is_empty()
    }

    /// A final block, if a node proves one, that rivals this mark or an earlier one. The fork may be spent.
    pub async fn rival(&self, mark: Mark) -> Option<SeenFork> {
        let dissent = |watch: &Arc<Watch>| {
            let Record { branch, uncompared, .. } = &mut *watch.record();
            let (&height, &hash) = branch.hashes.range(..=mark.height).next_back()?;
            let ours = if height == mark.height { mark } else { *self.trail.get(&height)? };
            // What it cannot prove is not looked into again.
            (ours.checkpoint.hash != hash).then(|| branch.hashes.clear())?;
            *uncompared = Some(Error::nonsense(format!("it names another block at height {height}")));
            Some(listen(TURN_GRACES * self.grace, Arc::clone(watch).prove_rival(ours)))
        };
        let proofs = Vec::from_iter(self.watches.iter().filter_map(dissent));
        join_all(proofs).await.into_iter().flatten().flatten().max_by_key(|fork| fork.epoch)
    }

    /// The mark has been verified.
    pub fn pass(&mut self, mark: Mark) {
        self.trail.insert(mark.height, mark);
        while self.trail.len() > TRAIL_MARKS {
            self.trail.pop_first();
        }
    }

    /// The URL of each node whose evidence or blocks could not be read when it was last asked, and why.
    pub fn unheard(&self) -> Vec<(String, Error)> {
        let of = |watch: &Arc<Watch>| {
            let record = watch.record();
            Some((watch.node.endpoint().url(), record.trouble.clone().or(record.uncompared.clone())?))
        };
        self.watches.iter().filter_map(of).collect()
    }

    /// Honest nodes keep it, so they stop a later run too.
    pub async fn tell_all(&self, evidence: &Evidence) {
        join_all(self.watches.iter().map(|it| timeout(EVIDENCE_TIME, it.node.hand_in(evidence)))).await;
    }
}

/// A timeout for a node's turn. Time in which the call was not polled, or the process stood still, costs it only one tick.
async fn listen<T>(turn: Duration, answer: impl Future<Output = T>) -> Option<T> {
    let mut answer = Box::pin(answer);
    for _ in 0..TURN_TICKS {
        if let Ok(answer) = timeout(turn / TURN_TICKS, &mut answer).await {
            return Some(answer);
        }
    }
    None
}

/// A node's verified block of a height, unless it says that it has `theirs`.
async fn other_than(node: &Client, height: Height, theirs: Checkpoint) -> Option<Mark> {
    node.endpoint().ancestors(theirs, height - 1).await.err()?;
    Some(Mark::of(&node.block(height).await.ok()??.finality.header))
}

impl Watch {
    /// Fails only on a fork.
    async fn give_turn(&self, grace: Duration, mark: Option<Mark>) -> Result<(), Error> {
        let graces = if self.record().has_had_a_turn { TURN_GRACES } else { FIRST_TURN_GRACES };
        let answer = listen(graces * grace, self.insist(mark)).await;
        let mut record = self.record();
        (record.has_had_a_turn, record.is_silent) = (true, answer.is_none());
        if record.is_silent {
            record.trouble.get_or_insert_with(|| Error::Unreachable("it is too slow".into()));
        }
        answer.flatten().map_or(Ok(()), |fork| Err(Error::Forked(fork.into())))
    }

    /// A node that is busy may be writing the proof, so it is asked until it answers. After any other failure it is
    /// asked once more, unless it has been failing, since a dead node must not slow every block.
    async fn insist(&self, mark: Option<Mark>) -> Option<Evidence> {
        loop {
            let was_failing = self.record().trouble.is_some();
            match self.ask(mark).await {
                Ok(fork) => return fork,
                Err(Error::Node(crate::Problem { retry: true, .. }) | Error::Undecided(_)) => {}
                Err(_) if was_failing => return None,
                Err(_) => {}
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn ask(&self, mark: Option<Mark>) -> Result<Option<Evidence>, Error> {
        // Proof of a fork ends both, so it does not wait for the node's blocks.
        let evidence = async { self.look().await?.map_or(Ok(()), |fork| Err(Error::Forked(fork.into()))) };
        let answer = match tokio::try_join!(evidence, self.read_branch(mark).map(Ok)).and_then(|((), it)| it)
        {
            Err(Error::Forked(fork)) => Ok(Some(*fork)),
            answer => answer.map(|()| None),
        };
        let mut record = self.record();
        record.is_silent &= answer.is_err();
        record.trouble = answer.as_ref().err().cloned();
        answer
    }

    async fn look(&self) -> Result<Option<Evidence>, Error> {
        loop {
            if self.suspected().is_none() {
                let Some(fork) = self.node.proved_fork().await? else { return Ok(None) };
                self.record().suspected = Some(fork);
            }
            if let live @ Some(_) = self.node.unless_spent(self.suspected()).await? {
                return Ok(live);
            }
        }
    }

    async fn prove_rival(self: Arc<Self>, ours: Mark) -> Option<SeenFork> {
        loop {
            match rival(&self.node, ours).await {
                Err(error) if error.is_passing() => sleep(RETRY_AFTER).await,
                proved => return proved.ok()?,
            }
        }
    }

    async fn read_branch(&self, mark: Option<Mark>) -> Result<(), Error> {
        let Some(mark) = mark else { return Ok(()) };
        self.record().branch.unseen = None;
        let branch = Branch::at(&self.node, mark).await;
        self.record().uncompared = branch.as_ref().err().cloned();
        match branch {
            Ok(branch) => self.record().branch = branch,
            // Asking again would only hold the block up.
            Err(Error::Node(it)) if !["busy", "rate_limited", "halted"].contains(&&*it.code) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn suspected(&self) -> Option<Evidence> {
        self.record().suspected.clone().filter(|fork| self.node.verifier().is_live(fork))
    }

    async fn ask_each_slot(self: Arc<Self>) -> Evidence {
        loop {
            sleep(self.node.chain().slot_duration()).await;
            if let Ok(Some(evidence)) = self.ask(None).await {
                return evidence;
            }
        }
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture;

    use super::*;
    use crate::{Endpoint, Verifier};

    #[tokio::test]
    async fn a_hung_node_holds_up_one_block_and_no_more() {
        let hung = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = Endpoint::from_address(&format!("http://{}", hung.local_addr().unwrap()), None);
        let node = Client::at(endpoint.unwrap(), Verifier::new(fixture::credulous_chain(4)));
        let lookout = Lookout::new(&[node.clone(), node], Duration::from_millis(10));
        assert_eq!(lookout.ask(0, None).await, Ok(()));
        assert_eq!(lookout.unheard().len(), 1);
        assert_eq!(lookout.ask(0, None).now_or_never(), Some(Ok(())));
    }
}
