//! For how long a node is unhealthy after a client has met damage in its store.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Rejection;
use crate::handle::Handle;

/// A read that fails says nothing of the file, so it counts only for so long.
const FAILED_READ: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Damage {
    /// The store knew of damage then, and says when that is mended.
    is_known: AtomicBool,
    /// Nothing tells when any other has gone.
    is_unknown: AtomicBool,
    read_failed_at: Mutex<Option<Instant>>,
}

impl Damage {
    pub fn note(&self, node: &Handle, rejection: &Rejection) {
        match rejection {
            Rejection::Damaged | Rejection::Unreadable if node.store().is_damaged() => {
                self.is_known.store(true, Relaxed)
            }
            Rejection::Damaged => self.is_unknown.store(true, Relaxed),
            Rejection::Unreadable => *self.read_failed_at.lock() = Some(node.timer()),
            _ => {}
        }
    }

    pub fn lasts(&self, node: &Handle) -> bool {
        let is_damaged = node.store().is_damaged();
        (self.is_known.fetch_and(is_damaged, Relaxed) && is_damaged)
            || self.is_unknown.load(Relaxed)
            || self.read_failed_at.lock().is_some_and(|at| node.timer().duration_since(at) < FAILED_READ)
    }
}
