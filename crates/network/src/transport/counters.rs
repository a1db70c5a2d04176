//! Totals for metrics and reports.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A number that only grows.
#[derive(Debug, Default)]
pub struct Tally(AtomicU64);

impl Tally {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Bytes are those of UDP payloads. IP and UDP add 28 to each datagram, or 48 under IPv6.
#[derive(Debug, Default)]
pub struct Counters {
    pub sent_bytes: Tally,
    pub sent_datagrams: Tally,
    pub received_bytes: Tally,
    pub received_datagrams: Tally,
    /// Messages that found no room in the outbox, and answers beyond their asker's ration.
    pub unsent_messages: Tally,
    /// Messages for which the owner of the transport had no room. It counts them itself.
    pub unread_messages: Tally,
    /// Datagrams that no validator sealed for this one, or that held nonsense.
    pub invalid_datagrams: Tally,
    /// Datagrams that a validator sealed, in a version of the wire that this build does not read.
    pub incompatible_datagrams: Tally,
    pub replayed_datagrams: Tally,
    /// Datagrams beyond their sender's quota.
    pub excess_datagrams: Tally,
}
