//! The threads that read the disk, which are shared fairly among kinds of work, and within each kind among clients.
//!
//! Fairness among clients alone is not enough. A follower or a watcher is one client, beside which a crowd of a thousand
//! that look up receipts would get a thousand shares.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::queue::FairQueue;
use super::{Rejection, lock};

const READERS: usize = 3;
/// So slow work of one kind always leaves a thread for the rest.
const READERS_PER_KIND: usize = 2;
/// Whoever has queued this long for a turn is told "busy".
pub const QUEUE_TIME: Duration = Duration::from_secs(2);
const BUSY: Rejection = Rejection::Busy("too many requests are reading its history");

#[derive(Clone, Copy)]
pub enum Kind {
    /// Other nodes' questions, and the desk's own.
    Followers,
    Receipts,
    /// Proofs at the tip.
    Balances,
    Watches,
    /// Lists of an account's transfers, and old balances.
    Statements,
    Blocks,
    /// Evidence and requests for seats, whose signatures are slow to check.
    Claims,
}

const KINDS: usize = Kind::Claims as usize + 1;

type Job = Box<dyn FnOnce() + Send>;

pub struct Readers(Arc<Mutex<Schedule>>);

struct Schedule {
    lanes: [Lane; KINDS],
    threads: usize,
    /// That of the lane which was last served. One that was idle starts from it.
    served: Duration,
}

struct Lane {
    jobs: FairQueue<Job>,
    running: usize,
    served: Duration,
}

impl Readers {
    /// With room for so many requests of each kind.
    pub fn new(requests: usize) -> Self {
        let lanes = std::array::from_fn(|_| Lane {
            jobs: FairQueue::new(requests),
            running: 0,
            served: Duration::ZERO,
        });
        Self(Arc::new(Mutex::new(Schedule { lanes, threads: 0, served: Duration::ZERO })))
    }

    /// Runs work off the threads that serve HTTP. Others wait for it, so it should read about one block.
    /// Once it has begun, it goes on even if the client hangs up.
    pub async fn run<T: Send + 'static>(
        &self,
        kind: Kind,
        client: IpAddr,
        work: impl FnOnce() -> Result<T, Rejection> + Send + 'static,
    ) -> Result<T, Rejection> {
        // Whoever sets this first decides whether the work is done.
        let ((sender, mut answer), is_decided) = (oneshot::channel(), Arc::new(AtomicBool::new(false)));
        let is_given_up = Arc::clone(&is_decided);
        let job = move || {
            if !sender.is_closed() && !is_given_up.swap(true, Relaxed) {
                drop(sender.send(work()));
            }
        };
        self.queue(kind, client, Box::new(job));
        match tokio::time::timeout(QUEUE_TIME, &mut answer).await {
            Ok(answer) => {
                answer.map_err(|_| if is_decided.load(Relaxed) { Rejection::Internal } else { BUSY })?
            }
            Err(_) if is_decided.swap(true, Relaxed) => answer.await.map_err(|_| Rejection::Internal)?,
            Err(_) => Err(BUSY),
        }
    }

    fn queue(&self, kind: Kind, client: IpAddr, job: Job) {
        let mut schedule = lock(&self.0);
        let has_spare = schedule.threads < READERS;
        let lane = &schedule.lanes[kind as usize];
        let (dropped, is_due) = (lane.jobs.push(client, job), has_spare && lane.running < READERS_PER_KIND);
        schedule.threads += usize::from(is_due);
        drop(schedule);
        drop(dropped);
        if is_due {
            let reader = Reader(Some(Arc::clone(&self.0)));
            tokio::task::spawn_blocking(move || reader.work());
        }
    }
}

impl Schedule {
    /// The next job of the lane that has been served least.
    fn next(&mut self) -> Option<(usize, IpAddr, Job)> {
        let open = self.lanes.iter_mut().enumerate();
        let open = open.filter(|(_, lane)| lane.running < READERS_PER_KIND && !lane.jobs.is_empty());
        let (kind, lane) = open.min_by_key(|(_, lane)| lane.served)?;
        let (client, job) = lane.jobs.pop_one()?;
        self.served = self.served.max(lane.served);
        (lane.served, lane.running) = (self.served, lane.running + 1);
        Some((kind, client, job))
    }
}

/// One of the threads, for as long as there is work that it may do.
struct Reader(Option<Arc<Mutex<Schedule>>>);

impl Reader {
    fn work(mut self) {
        let Some(shared) = self.0.take() else { return };
        let mut schedule = lock(&shared);
        while let Some((kind, client, job)) = schedule.next() {
            drop(schedule);
            let began = Instant::now();
            drop(std::panic::catch_unwind(std::panic::AssertUnwindSafe(job)));
            let took = began.elapsed();
            schedule = lock(&shared);
            let lane = &mut schedule.lanes[kind];
            lane.jobs.charge(client, took.as_micros() as u64);
            (lane.served, lane.running) = (lane.served + took, lane.running - 1);
        }
        schedule.threads -= 1;
    }
}

/// A runtime that is stopping starts no thread. The jobs must go then, since they keep the store open.
impl Drop for Reader {
    fn drop(&mut self) {
        let Some(shared) = self.0.take() else { return };
        let mut schedule = lock(&shared);
        schedule.threads -= 1;
        let jobs =
            Vec::from_iter(schedule.lanes.iter().flat_map(|lane| std::iter::from_fn(|| lane.jobs.pop_one())));
        drop(schedule);
        drop(jobs);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    /// How many of these reads began before the last, if all were queued while every thread was held up.
    async fn ahead_of_the_last(reads: impl Iterator<Item = (Kind, u8)>) -> usize {
        let (readers, order, reads) =
            (Readers::new(4_096), Arc::new(Mutex::new(Vec::new())), Vec::from_iter(reads));
        let gate = Arc::new(std::sync::OnceLock::new());
        let read = |(number, &(kind, client))| {
            let (order, gate) = (Arc::clone(&order), Arc::clone(&gate));
            readers.run(kind, [192, 0, 2, client].into(), move || {
                lock(&order).push(number);
                gate.wait();
                Ok(())
            })
        };
        let mut all = Vec::from_iter(reads.iter().enumerate().map(read).map(Box::pin));
        all.retain_mut(|read| read.now_or_never().is_none());
        gate.set(()).unwrap();
        join_all(all).await;
        lock(&order).iter().position(|&number| number == reads.len() - 1).unwrap()
    }

    #[tokio::test]
    async fn one_read_goes_ahead_of_the_backlog_of_eight_clients() {
        let place =
            ahead_of_the_last((0..160).map(|number| number % 8).chain([8]).map(|it| (Kind::Receipts, it)))
                .await;
        assert!(place < 80, "{place}");
    }

    #[tokio::test]
    async fn a_crowd_whose_reads_hang_leaves_a_thread_for_another_kind() {
        let (readers, gate) = (Readers::new(4_096), Arc::new(std::sync::OnceLock::new()));
        let hang = |client| {
            let gate = Arc::clone(&gate);
            Box::pin(readers.run(Kind::Receipts, [192, 0, 2, client].into(), move || {
                gate.wait();
                Ok(())
            }))
        };
        let mut crowd = Vec::from_iter((0..250).map(hang));
        crowd.retain_mut(|read| read.now_or_never().is_none());
        let answer = readers.run(Kind::Followers, [192, 0, 2, 255].into(), || Ok(())).await;
        gate.set(()).unwrap();
        assert!(answer.is_ok());
    }

    #[tokio::test]
    async fn b155_a_read_whose_turn_comes_as_the_node_stops_is_no_failure_and_keeps_nothing() {
        let (readers, stopped, store) =
            (Readers::new(1), tokio::runtime::Runtime::new().unwrap(), Arc::new(()));
        let (handle, held) = (stopped.handle().clone(), Arc::clone(&store));
        stopped.shutdown_background();
        let _entered = handle.enter();
        let read = readers.run(Kind::Blocks, [192, 0, 2, 1].into(), move || Ok(held));
        assert!(matches!(read.await, Err(Rejection::Busy(_))));
        assert_eq!(Arc::strong_count(&store), 1);
    }
}
