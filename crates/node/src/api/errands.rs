//! Having the core get from its peers what a client or a follower wants, and the store lacks.
//!
//! Clients take fair turns at that. An errand goes on when its request has ended, and its block is kept for a moment, so
//! whoever is told "busy" and asks again joins it.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tessel_replica::{Errand, Found};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use super::callers::Caller;
use super::queue::FairQueue;
use super::readers::QUEUE_TIME;
use super::{Api, Rejection, lock};

/// The core fetches half as many at once. Others may be waiting to hear which peers have an era.
const AT_ONCE: usize = 16;
const QUEUED_ERRANDS: usize = 4_096;
/// Each takes up to 6 MB.
const KEPT_BLOCKS: usize = 4;
/// With the wait for a turn, that is the longest that a stream is silent.
const WAIT: Duration = Duration::from_secs(3);
/// Besides what its answer costs.
const POINTS: u32 = 10;
pub(super) const FETCHING: Rejection = Rejection::Busy("it is getting old blocks from its peers");

type Outcome = watch::Receiver<Option<Found>>;

pub struct Errands {
    turns: Turns,
    /// Those under way, and the last few that brought a block. Oldest first.
    known: Mutex<VecDeque<(Errand, Outcome)>>,
}

/// A few turns, each of which goes to the client that has been charged least.
struct Turns(Arc<FairQueue<oneshot::Sender<OwnedSemaphorePermit>>>);

/// Its client is charged for the time until it is dropped.
struct Turn {
    _permit: OwnedSemaphorePermit,
    queue: Arc<FairQueue<oneshot::Sender<OwnedSemaphorePermit>>>,
    client: IpAddr,
    since: Instant,
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.queue.charge(self.client, self.since.elapsed().as_micros() as u64);
    }
}

impl Turns {
    /// Starts handing them out, on the current runtime.
    fn start(count: usize) -> Self {
        let turns = Self(Arc::new(FairQueue::new(QUEUED_ERRANDS)));
        let (queue, free) = (Arc::clone(&turns.0), Arc::new(Semaphore::new(count)));
        tokio::spawn(async move {
            while let Ok(turn) = Arc::clone(&free).acquire_owned().await {
                // If the request has left, the turn is dropped and so comes back.
                queue.pop(1).await.1.pop().map(|request| request.send(turn));
            }
        });
        turns
    }

    /// `None` if none came in time.
    async fn take(&self, client: IpAddr) -> Option<Turn> {
        let (request, turn) = oneshot::channel();
        drop(self.0.push(client, request));
        let permit = tokio::time::timeout(QUEUE_TIME, turn).await.ok()?.ok()?;
        Some(Turn { _permit: permit, queue: Arc::clone(&self.0), client, since: Instant::now() })
    }
}

impl Errands {
    pub fn start() -> Self {
        Self { turns: Turns::start(AT_ONCE), known: Mutex::default() }
    }

    fn find(&self, errand: &Errand) -> Option<Outcome> {
        lock(&self.known).iter().find(|(known, _)| known == errand).map(|(_, outcome)| outcome.clone())
    }

    fn tidy(&self) {
        let mut known = lock(&self.known);
        known.retain(|(_, outcome)| matches!(*outcome.borrow(), None | Some(Found::Block(_))));
        let is_done = |(_, outcome): &(_, Outcome)| outcome.borrow().is_some();
        while known.iter().filter(|it| is_done(it)).count() > KEPT_BLOCKS
            && let Some(oldest) = known.iter().position(is_done)
        {
            known.remove(oldest);
        }
    }
}

impl Api {
    /// The answer is never [`Found::Busy`].
    pub(super) async fn run_errand(
        self: &Arc<Self>,
        caller: &Caller,
        errand: Errand,
    ) -> Result<Found, Rejection> {
        caller.spend(POINTS)?;
        let mut outcome = match self.errands.find(&errand) {
            Some(outcome) => outcome,
            None => {
                let turn = self.errands.turns.take(caller.client()).await.ok_or(FETCHING)?;
                let (api, (sender, outcome)) = (Arc::clone(self), watch::channel(None));
                lock(&self.errands.known).push_back((errand.clone(), outcome.clone()));
                tokio::spawn(async move {
                    sender.send_replace(Some(api.node.run_errand(errand).await));
                    api.errands.tidy();
                    drop(turn);
                });
                outcome
            }
        };
        let found = tokio::time::timeout(WAIT, outcome.wait_for(Option::is_some)).await;
        let found = found.ok().and_then(Result::ok).and_then(|found| found.clone());
        found.filter(|found| !matches!(found, Found::Busy)).ok_or(FETCHING)
    }
}
