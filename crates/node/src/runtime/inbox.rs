//! The replica's [`Inbox`] behind a lock, for the threads that feed the core.

use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tessel_protocol::ValidatorId;
use tessel_replica::Input;
use tessel_replica::inbox::{Inbox, Lane, Mail, Next};

/// The node is stopping.
pub(super) struct Closed;

pub(super) struct CoreInbox {
    /// `None` once it is closed.
    queues: Mutex<Option<Inbox<Input, Bytes>>>,
    arrived: Condvar,
    epoch: Instant,
}

impl CoreInbox {
    pub fn new(peers: usize) -> Self {
        Self { queues: Mutex::new(Some(Inbox::new(peers))), arrived: Condvar::new(), epoch: Instant::now() }
    }

    fn change<T: Default>(&self, change: impl FnOnce(&mut Inbox<Input, Bytes>) -> T) -> T {
        let result = self.queues.lock().as_mut().map(change);
        self.arrived.notify_one();
        result.unwrap_or_default()
    }

    pub fn push_own(&self, input: Input) {
        self.change(|queues| queues.push_own(input));
    }

    /// Says whether there was room.
    pub fn push_client(&self, input: Input) -> bool {
        self.change(|queues| queues.push_client(input))
    }

    /// Takes encoded messages, each with its sender, and says how many found no room.
    pub fn post(&self, messages: impl IntoIterator<Item = (ValidatorId, Bytes)>) -> usize {
        let now = self.epoch.elapsed();
        let mail = messages.into_iter().map(|(from, content)| Mail {
            from,
            lane: Lane::of_encoded(&content),
            bytes: content.len(),
            content,
        });
        self.change(|queues| mail.map(|mail| usize::from(!queues.post(mail, now))).sum())
    }

    pub fn close(&self) {
        *self.queues.lock() = None;
        self.arrived.notify_one();
    }

    /// Waits for something to do, for at most `patience`.
    pub fn next(&self, patience: Duration) -> Result<Option<Next<Input, Bytes>>, Closed> {
        let mut queues = self.queues.lock();
        if queues.as_ref().is_some_and(Inbox::is_empty) {
            self.arrived.wait_for(&mut queues, patience);
        }
        Ok(queues.as_mut().ok_or(Closed)?.take(self.epoch.elapsed()))
    }

    /// Records the CPU time that a message from [`Self::next`] took.
    pub fn charge(&self, from: ValidatorId, took: Duration) {
        self.change(|queues| queues.charge(from, took, self.epoch.elapsed()));
    }
}
