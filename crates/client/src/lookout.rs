//! A node on one branch of a fork can serve it on time for ever, so a feed or a watch asks its other nodes for evidence.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, Shared, join_all, select_all, try_join_all};
use tessel_protocol::{Chain, Evidence};
use tokio::time::{sleep, timeout};

use crate::{Client, Error};

/// However short the slots, a round trip takes time.
const MIN_GRACE: Duration = Duration::from_secs(1);
/// A block waits for a node's answer for so many graces. Any more, and one slow node could keep a feed behind a busy chain.
const TURN_GRACES: u32 = 2;
/// The first answer has longer. It may need handovers, and may be all that is left of a fork that an earlier run saw.
const FIRST_TURN_GRACES: u32 = 6;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How long the nodes have to take evidence.
const EVIDENCE_TIME: Duration = Duration::from_secs(5);

pub(crate) struct Lookout {
    watches: Vec<Arc<Watch>>,
    grace: Duration,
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
    /// A fork that it has proved, while it has yet to say whether the signers are retired.
    suspected: Option<Evidence>,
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
        Self { watches, grace, alarm: first.map(|(evidence, ..)| evidence).boxed().shared() }
    }

    /// Ends once any node proves a fork, however slow it is.
    pub fn alarm(&self) -> Shared<BoxFuture<'static, Evidence>> {
        self.alarm.clone()
    }

    /// Asks every node but the `serving` one and the silent ones, which are left to [`Self::alarm`]. It asks all at
    /// once, so that those which hang cost one wait between them.
    pub async fn ask(&self, serving: usize) -> Result<(), Error> {
        let due = self.watches.iter().enumerate().filter(|(at, it)| *at != serving && !it.record().is_silent);
        try_join_all(Vec::from_iter(due.map(|(_, watch)| watch.give_turn(self.grace)))).await?;
        match self.watches.iter().any(|watch| watch.suspected().is_some()) {
            true => Err(Error::Undecided(
                "a node has proved a fork, and none has shown yet that its signers are retired; credit nothing \
                 meanwhile, and ask again"
                    .into(),
            )),
            false => Ok(()),
        }
    }

    /// The URL of each node whose evidence could not be read when it was last asked, and why.
    pub fn unheard(&self) -> Vec<(String, Error)> {
        let of = |watch: &Arc<Watch>| Some((watch.node.endpoint().url(), watch.record().trouble.clone()?));
        self.watches.iter().filter_map(of).collect()
    }

    /// Honest nodes keep it, so they stop a later run too.
    pub async fn tell_all(&self, evidence: &Evidence) {
        join_all(self.watches.iter().map(|it| timeout(EVIDENCE_TIME, it.node.hand_in(evidence)))).await;
    }
}

impl Watch {
    /// Fails only on a fork.
    async fn give_turn(&self, grace: Duration) -> Result<(), Error> {
        let graces = if self.record().has_had_a_turn { TURN_GRACES } else { FIRST_TURN_GRACES };
        let answer = timeout(graces * grace, self.insist()).await;
        let mut record = self.record();
        (record.has_had_a_turn, record.is_silent) = (true, answer.is_err());
        if record.is_silent {
            record.trouble.get_or_insert_with(|| Error::Unreachable("it is too slow".into()));
        }
        answer.ok().flatten().map_or(Ok(()), |fork| Err(Error::Forked(fork.into())))
    }

    /// A node that is busy may be writing the proof, so it is asked until it answers. After any other failure it is
    /// asked once more, unless it has been failing, since a dead node must not slow every block.
    async fn insist(&self) -> Option<Evidence> {
        loop {
            let was_failing = self.record().trouble.is_some();
            match self.ask().await {
                Ok(fork) => return fork,
                Err(Error::Node(crate::Problem { retry: true, .. }) | Error::Undecided(_)) => {}
                Err(_) if was_failing => return None,
                Err(_) => {}
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn ask(&self) -> Result<Option<Evidence>, Error> {
        let answer = self.look().await;
        let mut record = self.record();
        record.is_silent &= answer.is_err();
        record.trouble = answer.as_ref().err().cloned();
        answer
    }

    async fn look(&self) -> Result<Option<Evidence>, Error> {
        if self.suspected().is_none()
            && let Some(fork) = self.node.proved_fork().await?
        {
            self.record().suspected = Some(fork);
        }
        self.node.unless_retired(self.suspected()).await
    }

    fn suspected(&self) -> Option<Evidence> {
        self.record().suspected.clone().filter(|fork| fork.halts(&self.node.verifier().latest()))
    }

    async fn ask_each_slot(self: Arc<Self>) -> Evidence {
        loop {
            sleep(self.node.chain().slot_duration()).await;
            if let Ok(Some(evidence)) = self.ask().await {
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
        assert_eq!(lookout.ask(0).await, Ok(()));
        assert_eq!(lookout.unheard().len(), 1);
        assert_eq!(lookout.ask(0).now_or_never(), Some(Ok(())));
    }
}
