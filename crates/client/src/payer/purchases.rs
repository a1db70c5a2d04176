//! Which order pays for a new account or a record that several need. The others wait, and then need not.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use tessel_protocol::Address;
use tokio::sync::Semaphore;

/// A purchase is remembered for longer than a refusal can be on its way.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Purchase {
    Account(Address),
    Page(Address, u64),
}

#[derive(Default)]
pub struct Purchases(Mutex<HashMap<Purchase, Entry>>);

#[derive(Default)]
struct Entry {
    /// A permit is a turn. It is closed once the purchase is made.
    queue: Weak<Semaphore>,
    made: Option<Instant>,
}

/// One order's turn to buy. If it is dropped, the next gets one.
pub struct Turn {
    purchase: Purchase,
    queue: Arc<Semaphore>,
    taken: Instant,
    is_held: AtomicBool,
}

impl Purchases {
    /// `None` once another order has made the purchase, after this one was `sent`.
    pub async fn turn(&self, purchase: Purchase, sent: Instant) -> Option<Turn> {
        let queue = {
            let mut all = self.all();
            if all.len() == all.capacity() {
                all.retain(|_, it| {
                    it.queue.strong_count() > 0 || it.made.is_some_and(|it| it.elapsed() < MEMORY)
                });
                let room = all.len();
                all.reserve(room);
            }
            let entry = all.entry(purchase).or_default();
            if entry.made > Some(sent) {
                return None;
            }
            let queue = entry.queue.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(1)));
            entry.queue = Arc::downgrade(&queue);
            queue
        };
        queue.acquire().await.ok()?.forget();
        Some(Turn { purchase, queue, taken: Instant::now(), is_held: true.into() })
    }

    pub fn complete(&self, turn: Turn) {
        self.all().insert(turn.purchase, Entry { queue: Weak::new(), made: Some(Instant::now()) });
        turn.queue.close();
    }

    fn all(&self) -> MutexGuard<'_, HashMap<Purchase, Entry>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Turn {
    pub fn is_held(&self) -> bool {
        self.is_held.load(Relaxed)
    }

    /// After a refusal. Two take its place, so a good order behind 255 bad ones waits for eight answers.
    pub fn fail(&self) {
        self.pass_to(2);
    }

    /// Only one takes a slow order's place, since the whole chain may be slow.
    pub fn give_up_after(&self, patience: Duration) {
        if self.taken.elapsed() >= patience {
            self.pass_to(1);
        }
    }

    fn pass_to(&self, orders: usize) {
        if self.is_held.swap(false, Relaxed) {
            self.queue.add_permits(orders);
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.pass_to(1);
    }
}
