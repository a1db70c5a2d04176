//! The threads that read the disk, which clients get in fair turns.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::Rejection;
use super::queue::FairQueue;

/// Threads that may read the disk at once. The blocking pool has one more, for signatures.
pub const READERS: usize = 2;
/// Whoever has queued this long for a turn is told "busy".
const QUEUE_TIME: Duration = Duration::from_secs(2);
const QUEUED_READS: usize = 4_096;
const BUSY: Rejection = Rejection::Busy("too many requests are reading its history");

/// A few turns, each of which goes to the client that has been charged least.
pub struct Turns(Arc<FairQueue<oneshot::Sender<OwnedSemaphorePermit>>>);

/// Its client is charged for the time until it is dropped.
pub struct Turn {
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
    pub fn start(count: usize) -> Self {
        let turns = Self(Arc::new(FairQueue::new(QUEUED_READS)));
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
    pub async fn take(&self, client: IpAddr) -> Option<Turn> {
        let (request, turn) = oneshot::channel();
        drop(self.0.push(client, request));
        let permit = tokio::time::timeout(QUEUE_TIME, turn).await.ok()?.ok()?;
        Some(Turn { _permit: permit, queue: Arc::clone(&self.0), client, since: Instant::now() })
    }
}

pub struct Readers(Turns);

impl Readers {
    pub fn start() -> Self {
        Self(Turns::start(READERS))
    }

    /// Runs work off the threads that serve HTTP. Others wait for it, so it should read about one block.
    pub async fn run<T: Send + 'static>(
        &self,
        client: IpAddr,
        work: impl FnOnce() -> Result<T, Rejection> + Send + 'static,
    ) -> Result<T, Rejection> {
        let turn = self.0.take(client).await.ok_or(BUSY)?;
        // The turn and the bill move with the work, which goes on even if the client hangs up.
        let done = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work()
        });
        done.await.map_err(|error| match error.is_cancelled() {
            true => Rejection::Busy("it is stopping"),
            false => Rejection::internal(&error),
        })?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;
    use crate::api::lock;

    #[tokio::test]
    async fn one_read_goes_ahead_of_the_backlog_of_eight_clients() {
        let (readers, order) = (Readers::start(), Arc::new(Mutex::new(Vec::new())));
        let read = |client: u8| {
            let order = Arc::clone(&order);
            readers.run([192, 0, 2, client].into(), move || {
                lock(&order).push(client);
                Ok(())
            })
        };
        join_all((0..160).map(|number| number % 8).chain([8]).map(read)).await;
        let place = lock(&order).iter().position(|&client| client == 8);
        assert!(place.is_some_and(|place| place < 80), "{place:?}");
    }

    #[tokio::test]
    async fn b155_a_read_whose_turn_comes_as_the_node_stops_is_no_failure() {
        let (readers, stopped) = (Readers::start(), tokio::runtime::Runtime::new().unwrap());
        let handle = stopped.handle().clone();
        stopped.shutdown_background();
        let mut read = std::pin::pin!(readers.run([192, 0, 2, 1].into(), || Ok(())));
        assert!(read.as_mut().now_or_never().is_none());
        let _entered = handle.enter();
        assert!(matches!(read.await, Err(Rejection::Busy("it is stopping"))));
    }
}
