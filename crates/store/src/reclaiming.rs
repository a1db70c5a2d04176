//! Giving back the room of pruned bodies, in a store from an earlier release.
//!
//! fjall keeps the options that a tree was created with. That release left nonces in the tree of bodies, which so grows a
//! second level, where pruned bodies do not meet their tombstones for days. Such a tree is compacted whole from time to
//! time. As with any compaction, the result takes its place in one step, so a crash loses only the work.

use std::thread::{self, JoinHandle};

use fjall::{AbstractTree, Keyspace};

use crate::StoreError;

/// A tree is compacted each time that one in this many of its entries has been removed.
const PARTS: u64 = 8;
/// Fewer are not worth a thread.
const LEAST_REMOVED: u64 = 1_000;

pub(crate) struct Reclaiming {
    tree: Keyspace,
    /// Since the last compaction began.
    removed: u64,
    /// Votes wait for writes, so it has a thread.
    compaction: Option<JoinHandle<fjall::Result<()>>>,
}

impl Reclaiming {
    pub fn new(tree: Keyspace) -> Self {
        Self { removed: tree.tree.tombstone_count(), tree, compaction: None }
    }

    /// Comes before a write that removes this many entries. It waits only if one compaction is due before the last has ended.
    pub fn before_write(&mut self, removed: u64) -> Result<(), StoreError> {
        self.removed += removed;
        let is_due = self.removed >= LEAST_REMOVED.max(self.tree.approximate_len() as u64 / PARTS);
        if let Some(thread) = self.compaction.take_if(|thread| is_due || thread.is_finished()) {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        if is_due {
            let tree = self.tree.clone();
            self.compaction =
                Some(thread::Builder::new().name("reclaim".into()).spawn(move || tree.major_compact())?);
            self.removed = 0;
        }
        Ok(())
    }
}

impl Drop for Reclaiming {
    fn drop(&mut self) {
        // It must end before the folder is unlocked. If it failed, the older tables still stand.
        self.compaction.take().map(JoinHandle::join);
    }
}
