//! Hashing the records that an [`Audit`] names, a few at a time, so that other background work gets its turns.

use tessel_protocol::{Hash, Height};
use tessel_store::{Heights, Store};

use super::old_block::read_record;
use crate::message::Audit;

pub struct Digest {
    /// Of the audit's id, and of each record so far.
    pub hash: Hash,
    pub unread: Heights,
    /// What the last step cost, in bytes.
    pub cost: usize,
}

impl Digest {
    pub const STEP_BYTES: usize = 1_000_000;
    /// Finding a record costs about as much as reading so many bytes.
    const RECORD_BYTES: usize = 4_000;

    pub fn begin(audit: &Audit) -> Self {
        Self { hash: audit.id(), unread: audit.heights(), cost: 0 }
    }

    /// `None` if a record cannot be read. The store has then noted any loss.
    pub(super) fn step(mut self, store: &Store) -> Option<Self> {
        self.cost = 0;
        while let Some(height) = self.next().filter(|_| self.cost < Self::STEP_BYTES) {
            let record = read_record(store, &store.final_header(height).ok()??.checkpoint()).ok()??;
            self.cost += Self::RECORD_BYTES + record.len();
            self.hash = Hash::of("tessel/audited-record", &(self.hash, record));
            self.unread.remove(height..height + 1);
        }
        Some(self)
    }

    fn next(&self) -> Option<Height> {
        self.unread.first().map(|run| run.start)
    }
}
