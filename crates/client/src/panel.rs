//! What a client asks all of its nodes before it believes a proof from one.
//!
//! Keys that have left can sign a second past, whose signatures are as good as the true one's. A node can hide the
//! handovers that show their leaving, show forged ones, or show a forged block between true ones. So the client takes the
//! handovers of all its nodes, stops if those conflict, and believes no block of an old epoch for its signatures alone.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::future::{FutureExt, OptionFuture, join_all, select_ok, try_join_all};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tessel_protocol::{Address, Chain, Checkpoint, Hash, Header, Height, ProofError, SeenFork, Time};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard, WaitForCancellationFutureOwned};

use crate::branch::{Branch, Mark};
use crate::endpoint::persist;
use crate::parting::{is_past_the_close, is_spent, parting};
use crate::{Client, Error, Standing, Utc, Verifier};

/// How long a node has to answer, and if it has, then again for as long as handovers come.
pub(crate) const TURN: Duration = Duration::from_secs(4);
/// A node that has failed is asked no more often than this.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// One that proofs have waited for rests this many times as long, or one that fails slowly would delay them all.
const REST_FACTOR: u32 = 8;
/// A silent node that has not been asked for this long may be well again, and is waited for.
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);
/// How long after one node the next is asked for a page of headers too.
const STAGGER: Duration = Duration::from_millis(250);
/// For how long a node's answer stands on a chain with no epochs, which must change its rules before a key can leave.
const FIXED_SET_MS: u64 = 600_000;
/// So many blocks are put to each node at a time.
const WORDS_AT_ONCE: usize = 16;
/// A block that comes alone, and this soon after the last, is taken for one of a feed or a watch.
const RUN_BLOCKS: u32 = 32;
/// Enough for the links of 50 busy epochs.
const MAX_ANCHORS: usize = 100_000;

pub(crate) struct Panel {
    members: Vec<Arc<Member>>,
    /// Blocks from which hashes lead to a handover: one for each page that was read.
    anchors: Mutex<BTreeMap<Height, Checkpoint>>,
    /// The last blocks that every node has said that it has.
    vouched: Mutex<BTreeMap<Height, Hash>>,
    /// The member that gave the last page.
    quickest: AtomicUsize,
}

struct Member {
    node: Client,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    /// The client's epoch when the node last had no other handovers, and until when that answer stands.
    agreed: Option<(u32, Time)>,
    /// Its handover and the client's, for one epoch.
    conflict: Option<SeenFork>,
    rests_until: Option<Instant>,
    /// It let its last turn pass. It is still asked, but not waited for, or it could stop any client.
    is_silent: bool,
    /// When its last question ended.
    ended_at: Option<Instant>,
    /// The open question, and what ends with its turn.
    question: Option<(JoinHandle<()>, CancellationToken)>,
}

impl Panel {
    pub fn new(nodes: &[Client]) -> Self {
        let member = |node: &Client| Arc::new(Member { node: node.clone(), record: Mutex::default() });
        let members = nodes.iter().map(member).collect();
        Self { members, anchors: Mutex::default(), vouched: Mutex::default(), quickest: 0.into() }
    }

    /// Takes the handovers of every node that may have news, and fails if they conflict.
    pub async fn agree(&self) -> Result<(), Error> {
        loop {
            let epoch = self.verifier().latest().epoch().number;
            let hear = |member| async move {
                OptionFuture::from(Member::ask_if_due(member)).await;
                member.check_no_conflict()
            };
            try_join_all(Vec::from_iter(self.members.iter().map(hear))).await?;
            if self.verifier().latest().epoch().number == epoch {
                return Ok(());
            }
        }
    }

    /// Fails if a header is of an old epoch, and not of the past that the handovers vouch for. A link may take an epoch's
    /// headers, so it is given up if all the nodes say that they have the blocks. An honest one then does.
    pub async fn confirm(&self, headers: &[&Header]) -> Result<(), Error> {
        let (latest, mut old) = (self.verifier().latest(), Vec::new());
        for header in headers.iter().filter(|it| self.verifier().epochs().is_old(it.epoch())) {
            if is_past_the_close(&latest, header) || header.height <= latest.of(header).epoch().height {
                return Err(ProofError::BrokenChain.into());
            }
            old.extend(Some(Mark::of(header)).filter(|&it| !self.is_vouched(it)));
        }
        let links = async {
            for &mark in &old {
                self.link(mark).await?;
            }
            Ok(())
        };
        let words = Vec::from_iter(old.iter().map(|&mark| self.vouch(mark, headers.len() == 1)));
        tokio::select! {
            biased;
            linked = links => linked,
            Ok(()) = stream::iter(words).buffer_unordered(WORDS_AT_ONCE).try_collect() => Ok(()),
        }
    }

    /// The latest balances of each node that gives them within a turn.
    pub async fn balances(&self, address: Address) -> Vec<Standing> {
        let (addresses, awake) = ([address], self.members.iter().filter(|it| !lock(&it.record).is_silent));
        let asked = awake.map(|it| timeout(TURN, it.node.balances(&addresses, None)));
        join_all(Vec::from_iter(asked)).await.into_iter().flatten().flatten().collect()
    }

    fn is_vouched(&self, mark: Mark) -> bool {
        lock(&self.vouched).get(&mark.height) == Some(&mark.checkpoint.hash)
    }

    /// Fails unless every node has this block. In a run of single blocks they are asked for the next ones too.
    async fn vouch(&self, mark: Mark, is_alone: bool) -> Result<(), Error> {
        let nodes = || self.members.iter().map(|it| &it.node);
        if is_alone && lock(&self.vouched).range(mark.height - RUN_BLOCKS..mark.height).next().is_some() {
            let branches = try_join_all(Vec::from_iter(nodes().map(|it| Branch::at(it, mark)))).await;
            if let Ok(branches) = branches {
                let mut shared = branches[0].hashes.clone();
                shared.retain(|height, hash| branches.iter().all(|it| it.hashes.get(height) == Some(hash)));
                *lock(&self.vouched) = shared;
            }
        }
        if !self.is_vouched(mark) {
            let words = nodes().map(|it| it.endpoint().ancestors(mark.checkpoint, mark.height - 1));
            try_join_all(Vec::from_iter(words)).await?;
            *lock(&self.vouched) = [(mark.height, mark.checkpoint.hash)].into();
        }
        Ok(())
    }

    /// Follows the hashes back to the block's height, from the origin of the next epoch.
    pub async fn link(&self, mark: Mark) -> Result<(), Error> {
        let next = self.verifier().chain_in(mark.epoch + 1)?;
        let close = next.epoch().height;
        if mark.height > close || mark.height <= self.verifier().chain_in(mark.epoch)?.epoch().height {
            return Err(ProofError::BrokenChain.into());
        }
        let nearest = lock(&self.anchors).range(mark.height..close).next().map(|(&at, &it)| (at, it));
        let (mut height, mut block) = nearest.unwrap_or((close, next.origin()));
        while height > mark.height {
            let page = self.page(block, mark.height).await?;
            (height, block) = (page[0].height - 1, page[0].parent);
            let mut anchors = lock(&self.anchors);
            if anchors.len() >= MAX_ANCHORS {
                anchors.clear();
            }
            // A feed wants the blocks of the last page next.
            let kept = if height == mark.height { page.len() } else { 1 };
            anchors.extend(page[..kept].iter().map(|it| (it.height - 1, it.parent)));
        }
        if block == mark.checkpoint { Ok(()) } else { Err(ProofError::BrokenChain.into()) }
    }

    /// From whichever node is quickest, so that none can draw a link out.
    async fn page(&self, last: Checkpoint, after: Height) -> Result<Vec<Header>, Error> {
        let (first, count) = (self.quickest.load(Relaxed), self.members.len());
        let ask = |place: usize| async move {
            if place > 0 {
                sleep(place as u32 * STAGGER).await;
            }
            let at = (first + place) % count;
            self.members[at].node.endpoint().ancestors(last, after).await.map(|page| (at, page))
        };
        let ((at, page), _) = select_ok(Vec::from_iter((0..count).map(|place| ask(place).boxed()))).await?;
        self.quickest.store(at, Relaxed);
        Ok(page)
    }

    fn verifier(&self) -> &Verifier {
        self.members[0].node.verifier()
    }
}

impl Member {
    /// Only an origin that the program trusts can tell which of two pasts is the second.
    fn check_no_conflict(&self) -> Result<(), Error> {
        match &lock(&self.record).conflict {
            Some(fork) if !is_spent(&self.node.verifier().epochs().trusted(), fork) => {
                Err(Error::TwoPasts { url: self.node.endpoint().url(), epoch: fork.epoch })
            }
            _ => Ok(()),
        }
    }

    /// Returns the end of its turn, if that is to be waited for. The question goes on though its caller is dropped.
    fn ask_if_due(self: &Arc<Self>) -> Option<WaitForCancellationFutureOwned> {
        let (mut record, latest) = (lock(&self.record), self.node.verifier().latest());
        let (epoch, until) = record.agreed.unwrap_or((0, latest.genesis().start + lasting_ms(&latest)));
        if epoch == latest.epoch().number && Utc::now().0 < until
            || record.conflict.is_some()
            || record.rests_until.is_some_and(|at| Instant::now() < at)
        {
            return None;
        }
        if record.question.as_ref().is_none_or(|(task, _)| task.is_finished()) {
            record.is_silent &= record.ended_at.is_none_or(|at| at.elapsed() < FORGIVEN_AFTER);
            let turn = CancellationToken::new();
            record.question = Some((tokio::spawn(Arc::clone(self).ask(turn.clone().drop_guard())), turn));
        }
        let (_, turn) = record.question.as_ref().filter(|_| !record.is_silent)?;
        Some(turn.clone().cancelled_owned())
    }

    /// An answer that comes after the turn still counts.
    async fn ask(self: Arc<Self>, turn: DropGuard) {
        let (node, began, has_answered) = (&self.node, Utc::now().0, AtomicBool::new(false));
        let known = || node.verifier().latest().epoch().number;
        let compare = || async {
            // Handovers that do not verify may go on from another past.
            let epochs = node.verifier().epochs();
            let followed =
                epochs.fetch_telling(node.endpoint(), u32::MAX, || has_answered.store(true, Relaxed)).await;
            let epoch = known();
            match parting(node).await? {
                None => followed.map(|()| (epoch, None)),
                conflict => Ok((epoch, conflict)),
            }
        };
        // One broken connection must not hide what the node knows.
        let mut answer = Box::pin(async {
            match persist(compare).await {
                Err(_) => persist(compare).await,
                answer => answer,
            }
        });
        let (mut turn, asked_at) = (Some(turn), Instant::now());
        let answer = loop {
            let before = known();
            match timeout(TURN, &mut answer).await {
                Ok(answer) => break answer,
                Err(_) if known() > before && has_answered.load(Relaxed) => {}
                Err(_) => {
                    lock(&self.record).is_silent = true;
                    turn.take();
                }
            }
        };
        let Some(epoch) = self.note(answer, turn, asked_at.elapsed()) else { return };
        // A node that is behind knows nothing of later handovers. So its answer is only as new as its last block.
        let (Ok(status), Ok(chain)) = (node.endpoint().status().await, node.verifier().chain_in(epoch))
        else {
            return;
        };
        if let Some((_, until)) =
            lock(&self.record).agreed.as_mut().filter(|it| it.0 == epoch && status.epoch <= epoch)
        {
            *until = (began.min(chain.start_of(status.final_slot)) + lasting_ms(&chain)).max(*until);
        }
    }

    /// Ends the turn, and returns the epoch of an answer. For now that stands as long as a failure would.
    fn note(
        &self,
        answer: Result<(u32, Option<SeenFork>), Error>,
        turn: Option<DropGuard>,
        took: Duration,
    ) -> Option<u32> {
        let (mut record, now) = (lock(&self.record), Instant::now());
        (record.is_silent, record.question) = (turn.is_none(), None);
        let rest = if record.is_silent { RETRY_AFTER } else { RETRY_AFTER.max(REST_FACTOR * took.min(TURN)) };
        (record.ended_at, record.rests_until) = (Some(now), answer.is_err().then(|| now + rest));
        let (epoch, conflict) = answer.ok()?;
        let brief_ms = lasting_ms(&self.node.verifier().latest()).min(rest.as_millis() as u64);
        (record.agreed, record.conflict) = (Some((epoch, Utc::now().0 + brief_ms)), conflict);
        Some(epoch)
    }
}

/// Seats change once in an epoch, and one change leaves no quorum free to sign again.
fn lasting_ms(chain: &Chain) -> u64 {
    match chain.parameters().epoch_slots {
        0 => FIXED_SET_MS,
        slots => u64::from(slots) * chain.slot_ms(),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture;

    use super::*;

    /// Its one node hangs up on each request after half a second.
    fn panel() -> Panel {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || listener.incoming().for_each(|_open| std::thread::sleep(TURN / 8)));
        Panel::new(&[Client::new(&url, Verifier::new(fixture::credulous_chain(4))).unwrap()])
    }

    #[tokio::test]
    async fn b976_a_node_that_fails_slowly_rests_for_longer() {
        let (panel, began) = (panel(), Instant::now());
        panel.agree().await.unwrap();
        let record = lock(&panel.members[0].record);
        assert!(record.is_silent || record.rests_until > Some(began + 2 * TURN));
    }

    #[tokio::test]
    async fn b976_a_node_that_was_silent_long_ago_is_waited_for() {
        for (ago, is_waited_for) in [(Duration::ZERO, false), (FORGIVEN_AFTER, true)] {
            let (panel, ended_at) = (panel(), Some(Instant::now() - ago));
            *lock(&panel.members[0].record) = Record { is_silent: true, ended_at, ..Record::default() };
            assert_eq!(panel.members[0].ask_if_due().is_some(), is_waited_for);
        }
    }
}
