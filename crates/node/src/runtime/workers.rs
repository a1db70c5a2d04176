//! Threads for the replica's jobs.
//!
//! A job cannot be interrupted, so each [`Lane`] has threads of its own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tessel_ledger::Threads;
use tessel_replica::Lane;

use crate::cpu::give_way;

/// When cores are short, votes and datagrams go ahead of jobs, and jobs ahead of the API.
const NICE: u8 = 2;
/// A node that is behind has no votes to put first, and its jobs would only give way to other programs.
const BEHIND_NICE: u8 = 0;
/// Every transfer of a lane waits for its packer's checks.
const SIGNATURES_NICE: u8 = 1;
/// Batches are checked all the time, and a block that waits for its worker holds the round up.
const CHECKER_NICE: u8 = 4;

type Task = Box<dyn FnOnce() + Send>;
pub(super) type Spawn = Box<dyn Fn(bool, Task) + Send + Sync>;

/// Dropping them abandons the jobs that have not begun.
pub(super) struct Workers {
    transfers: Crew,
    checkers: Crew,
    level: Crews,
    /// A thread cannot take its priority back, so these are others.
    behind: Crews,
}

struct Crews {
    round: Crew,
    background: Crew,
}

struct Crew {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    queued: Condvar,
}

/// The replica bounds how many jobs it has under way, and so this queue.
#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    closed: bool,
}

impl Workers {
    pub fn start(count: usize) -> std::io::Result<Self> {
        Ok(Self {
            transfers: Crew::start("signatures", 1, SIGNATURES_NICE)?,
            checkers: Crew::start("checker", count, CHECKER_NICE)?,
            level: Crews::start(count, NICE)?,
            behind: Crews::start(count, BEHIND_NICE)?,
        })
    }

    /// Over how many one block may be spread.
    pub fn threads(&self) -> Threads {
        Threads::new(self.level.round.threads.len())
    }

    /// For the jobs of the lanes' machine, each with whether it packs.
    pub fn checkers(&self) -> Spawn {
        let crews = [&self.checkers, &self.transfers].map(|crew| Arc::clone(&crew.shared));
        Box::new(move |is_packing, task| crews[usize::from(is_packing)].push(task))
    }

    pub fn push(&self, lane: Lane, is_behind: bool, task: impl FnOnce() + Send + 'static) {
        let crews = if is_behind { &self.behind } else { &self.level };
        let crew = match lane {
            Lane::Round => &crews.round,
            Lane::Transfers => &self.transfers,
            Lane::Background => &crews.background,
        };
        crew.shared.push(Box::new(task));
    }
}

impl Crews {
    /// Background jobs get a thread less, so that they leave a core.
    fn start(count: usize, nice: u8) -> std::io::Result<Self> {
        let background = Crew::start("background", count.saturating_sub(1).max(1), nice)?;
        Ok(Self { round: Crew::start("worker", count, nice)?, background })
    }
}

impl Crew {
    fn start(name: &str, count: usize, nice: u8) -> std::io::Result<Self> {
        let mut crew = Self { shared: Arc::default(), threads: Vec::new() };
        for _ in 0..count {
            let (shared, give_way) = (Arc::clone(&crew.shared), give_way(nice));
            let work = move || {
                give_way();
                shared.work()
            };
            crew.threads.push(thread::Builder::new().name(name.into()).spawn(work)?);
        }
        Ok(crew)
    }
}

impl Shared {
    fn push(&self, task: Task) {
        self.queue.lock().tasks.push_back(task);
        self.queued.notify_one();
    }

    fn work(&self) {
        let mut queue = self.queue.lock();
        while !queue.closed {
            match queue.tasks.pop_front() {
                Some(task) => MutexGuard::unlocked(&mut queue, task),
                None => self.queued.wait(&mut queue),
            }
        }
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.shared.queue.lock().closed = true;
        self.shared.queued.notify_all();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn b801_the_jobs_of_a_node_that_is_behind_keep_its_priority() {
        let nice = || rustix::process::getpriority_process(None).unwrap();
        let (workers, (report, reports)) = (Workers::start(2).unwrap(), mpsc::channel());
        for lane in [Lane::Round, Lane::Background] {
            for (is_behind, expected) in [(true, nice()), (false, (nice() + 2).min(19))] {
                let report = report.clone();
                workers.push(lane, is_behind, move || report.send(nice()).unwrap());
                assert_eq!(reports.recv().unwrap(), expected);
            }
        }
    }

    #[test]
    fn every_other_thread_is_free_while_background_jobs_are_stuck() {
        let (workers, gate) = (Workers::start(2).unwrap(), Arc::new(Mutex::new(())));
        let (shut, (report, reports)) = (gate.lock(), mpsc::channel());
        let push = |lane| {
            let (gate, report) = (Arc::clone(&gate), report.clone());
            workers.push(lane, false, move || {
                report.send(lane).unwrap();
                drop(gate.lock());
            });
        };
        (0..4).for_each(|_| push(Lane::Background));
        let next = || reports.recv_timeout(Duration::from_secs(60)).unwrap();
        assert_eq!(next(), Lane::Background);
        thread::sleep(Duration::from_millis(50));
        for lane in [Lane::Transfers, Lane::Round, Lane::Round] {
            push(lane);
            assert_eq!(next(), lane);
        }
        drop(shut);
        assert_eq!([next(), next(), next()], [Lane::Background; 3]);
    }
}
