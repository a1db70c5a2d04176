//! A node on one branch of a fork can serve it on time for ever, so a feed asks its other nodes for evidence.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, FutureExt, Shared, join_all, select_all};
use tessel_protocol::Evidence;
use tokio::time::{sleep, timeout};

use crate::{Client, Error};

/// A node that takes over this part of the grace is slow.
const SLOW_PART: u32 = 4;
/// A slow node is left out for this multiple of the time that it took, which bounds its share of the feed's time.
const REST_FACTOR: u32 = 8;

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

/// Why a block would not wait for a node.
#[derive(Default)]
struct Record {
    /// It has let a grace pass, and has not answered since.
    is_silent: bool,
    rests_until: Option<Instant>,
}

impl Lookout {
    /// `grace` is the longest that a block waits for an answer.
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

    /// Asks every node but the `serving` one.
    pub async fn ask_all(&self, serving: usize) -> Result<(), Error> {
        self.ask(serving, |_| true).await
    }

    /// The same, but for those that are silent or slow, which are left to [`Self::alarm`].
    pub async fn ask_prompt(&self, serving: usize) -> Result<(), Error> {
        let now = Instant::now();
        self.ask(serving, |it| !it.is_silent && it.rests_until.is_none_or(|end| end <= now)).await
    }

    /// All at once, so that those which hang cost one wait between them.
    async fn ask(&self, serving: usize, is_due: impl Fn(&Record) -> bool) -> Result<(), Error> {
        let due = self.watches.iter().enumerate().filter(|(at, it)| *at != serving && is_due(&it.record()));
        let questions = Vec::from_iter(due.map(|(_, watch)| watch.ask_within(self.grace)));
        let fork = join_all(questions).await.into_iter().flatten().next();
        fork.map_or(Ok(()), |fork| Err(Error::Forked(fork.into())))
    }
}

impl Watch {
    async fn ask_within(&self, grace: Duration) -> Option<Evidence> {
        let began = Instant::now();
        let answer = timeout(grace, self.node.fork()).await;
        let took = began.elapsed();
        let rests_until = (took > grace / SLOW_PART).then(|| Instant::now() + REST_FACTOR * took);
        *self.record() = Record { is_silent: answer.is_err(), rests_until };
        answer.ok().flatten()
    }

    async fn ask_each_slot(self: Arc<Self>) -> Evidence {
        loop {
            sleep(self.node.chain().slot_duration()).await;
            match self.node.try_fork().await {
                Ok(Some(evidence)) => return evidence,
                Err(Error::Unreachable(_)) => {}
                _ => self.record().is_silent = false,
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
    async fn a_hung_node_holds_up_one_block_and_no_more_after_its_rest() {
        let hung = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = Endpoint::from_address(&format!("http://{}", hung.local_addr().unwrap()), None);
        let node = Client::at(endpoint.unwrap(), Verifier::new(fixture::credulous_chain(4)));
        let lookout = Lookout::new(&[node.clone(), node], Duration::from_millis(10));
        assert_eq!(lookout.ask_prompt(0).await, Ok(()));
        assert!(lookout.watches[1].record().rests_until.take().is_some());
        assert_eq!(lookout.ask_prompt(0).now_or_never(), Some(Ok(())));
    }
}
