//! Spreading one block's work over several threads. The result is the same with any number of them.
//!
//! Each thread that spreads work keeps helpers of its own. So they have its priority, and unlike a shared pool they
//! cannot put a block behind another job. If the system will start none, it does the work alone.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, ScopedJoinHandle};

use rayon::{Scope, ThreadPool, ThreadPoolBuilder};

thread_local! {
    static HELPERS: RefCell<Option<Rc<ThreadPool>>> = const { RefCell::new(None) };
    static IS_HELPER: Cell<bool> = const { Cell::new(false) };
}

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
        let (second, done) = (Mutex::new(Some(second)), Mutex::new(None));
        // Whoever is free first takes it.
        let try_second = || {
            let second = lock(&second).take();
            second.map(|second| second(Self(self.0 - share))).map(|result| lock(&done).replace(result));
        };
        let first = self.with_helpers(|scope| {
            scope.inspect(|scope| scope.spawn(|_| try_second()));
            let first = first(Self(share));
            try_second();
            first
        });
        (first, lock(&done).take().expect("it was taken, and the helpers have finished"))
    }

    /// Runs `work` here, and then waits for what it has given to the helpers, if there are any.
    fn with_helpers<'scope, T>(self, work: impl FnOnce(Option<&Scope<'scope>>) -> T) -> T {
        if self == Self::ONE {
            return work(None);
        }
        if IS_HELPER.get() {
            return rayon::in_place_scope(|scope| work(Some(scope)));
        }
        // A thread of another pool would run that pool's jobs while it waits, and one of those may want a lock that it holds.
        if rayon::current_thread_index().is_some() {
            return work(None);
        }
        let helpers = HELPERS.with_borrow_mut(|kept| {
            if kept.as_ref().is_none_or(|pool| pool.current_num_threads() < self.0 - 1) {
                let pool =
                    ThreadPoolBuilder::new().num_threads(self.0 - 1).start_handler(|_| IS_HELPER.set(true));
                *kept = pool.build().ok().map(Rc::new).or(kept.take());
            }
            kept.clone()
        });
        match helpers {
            Some(pool) => pool.in_place_scope(|scope| work(Some(scope))),
            None => work(None),
        }
    }

    /// What `work` makes of each item, in order, or its first error. It is for loading, and starts threads of its own
    /// once `alone` items are done.
    pub(crate) fn try_map<Item, T: Send, E: Send>(
        self,
        alone: usize,
        items: impl Iterator<Item = Item> + Send,
        work: impl Fn(Item) -> Result<T, E> + Sync,
    ) -> Result<Vec<T>, E> {
        let items = Mutex::new(Some(items.enumerate().fuse()));
        let next = || {
            let (place, item) = lock(&items).as_mut()?.next()?;
            Some((place, work(item).inspect_err(|_| *lock(&items) = None)))
        };
        let rest = || Vec::from_iter(std::iter::from_fn(next));
        let mut done = Vec::from_iter(std::iter::from_fn(next).take(alone));
        thread::scope(|scope| {
            let start = |_| thread::Builder::new().spawn_scoped(scope, rest).ok();
            let others = Vec::from_iter((1..self.0).filter(|_| done.len() == alone).map_while(start));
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
        let (waiting, has_passed) = (Mutex::new(VecDeque::new()), AtomicBool::new(true));
        let check_next = || {
            let item = lock(&waiting).pop_front().filter(|_| has_passed.load(Relaxed));
            item.map(|item| has_passed.fetch_and(check(item), Relaxed)).is_some()
        };
        let done = self.with_helpers(|scope| {
            let done = work(&|item| {
                lock(&waiting).push_back(item);
                scope.inspect(|scope| scope.spawn(|_| _ = check_next()));
            });
            while check_next() {}
            done
        });
        (done, has_passed.into_inner())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under the lock")
}

fn result_of<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn a_thread_of_another_pool_works_alone() {
        let nap = |_| (thread::sleep(std::time::Duration::from_millis(50)), thread::current().id()).1;
        let pool = ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let (first, second) = pool.install(|| Threads::new(2).split(1, (1, nap), (1, nap)));
        assert_eq!(first, second);
    }

    #[test]
    fn one_helper_serves_every_block() {
        let both = Barrier::new(2);
        let meet = |_| (both.wait(), thread::current().id()).1;
        let seen = (0..20).flat_map(|_| <[_; 2]>::from(Threads::new(2).split(1, (1, meet), (1, meet))));
        assert_eq!(HashSet::<_>::from_iter(seen).len(), 2);
    }
}
