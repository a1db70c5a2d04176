//! Spreading one block's work over several threads. The result is the same with any number of them.
//!
//! Threads are started for the block and end with it. That costs some tens of microseconds each, and unlike a shared
//! pool it cannot put a block behind another job.

use std::sync::{Mutex, mpsc};
use std::thread::{self, ScopedJoinHandle};

/// How many threads may work at once, the caller's included.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Threads(usize);

impl Threads {
    /// None is started.
    pub const ONE: Self = Self(1);

    pub fn new(count: usize) -> Self {
        Self(count.max(1))
    }

    /// One for each core, up to eight, for work that a node cannot go on without.
    pub fn for_loading() -> Self {
        Self(thread::available_parallelism().map_or(1, usize::from).min(8))
    }

    pub(crate) fn count(self) -> usize {
        self.0
    }

    /// As many of them as can each have `least` of so many items.
    pub(crate) fn for_items(self, items: usize, least: usize) -> Self {
        Self::new(self.0.min(items / least))
    }

    /// Does two things, each with its size, by which they share the threads. If either is smaller than `least`,
    /// they are done in turn.
    pub(crate) fn split<A, B: Send>(
        self,
        least: usize,
        (first_size, first): (usize, impl FnOnce(Self) -> A),
        (second_size, second): (usize, impl FnOnce(Self) -> B + Send),
    ) -> (A, B) {
        if self == Self::ONE || first_size.min(second_size) < least {
            return (first(self), second(self));
        }
        let whole = (first_size + second_size).max(1);
        let share = ((self.0 * first_size + whole / 2) / whole).clamp(1, self.0 - 1);
        thread::scope(|scope| {
            let second = scope.spawn(move || second(Self(self.0 - share)));
            (first(Self(share)), result_of(second))
        })
    }

    /// What `work` makes of each item, in order, or its first error. Other threads start only once `alone` items are done.
    pub(crate) fn try_map<Item, T: Send, E: Send>(
        self,
        alone: usize,
        items: impl Iterator<Item = Item> + Send,
        work: impl Fn(Item) -> Result<T, E> + Sync,
    ) -> Result<Vec<T>, E> {
        let items = Mutex::new(Some(items.enumerate().fuse()));
        let lock = || items.lock().expect("nothing panics under the lock");
        let next = || {
            let (place, item) = lock().as_mut()?.next()?;
            Some((place, work(item).inspect_err(|_| *lock() = None)))
        };
        let rest = || Vec::from_iter(std::iter::from_fn(next));
        let mut done = Vec::from_iter(std::iter::from_fn(next).take(alone));
        thread::scope(|scope| {
            let others =
                Vec::from_iter((1..self.0).filter(|_| done.len() == alone).map(|_| scope.spawn(rest)));
            done.extend(rest().into_iter().chain(others.into_iter().flat_map(result_of)));
        });
        done.sort_unstable_by_key(|&(place, _)| place);
        done.into_iter().map(|(_, result)| result).collect()
    }

    /// Runs `work`, which hands in items as it goes. The other threads check those meanwhile, and this one helps them
    /// when it is done. Returns what `work` did, and whether every item passed.
    pub(crate) fn check_beside<Item: Send, T>(
        self,
        check: impl Fn(Item) -> bool + Sync,
        work: impl FnOnce(&dyn Fn(Item)) -> T,
    ) -> (T, bool) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let next = || receiver.lock().expect("nothing panics under the lock").recv().ok();
        let check_all = || std::iter::from_fn(next).all(&check);
        thread::scope(|scope| {
            let others: Vec<_> = (1..self.0).map(|_| scope.spawn(check_all)).collect();
            let done = work(&|item| sender.send(item).expect("the receiver outlives the work"));
            drop(sender);
            (done, check_all() && others.into_iter().all(result_of))
        })
    }
}

fn result_of<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
