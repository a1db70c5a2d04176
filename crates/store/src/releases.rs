//! Keeping a store from a release that would take what it cannot read for damage, and heal it away.
//!
//! This release looks at the rules of a store's handovers before it heals anything, so a later one need do nothing.
//! Release 0.3.0 looks only afterwards. All that stops it sooner is a manifest of another version.

use std::sync::atomic::Ordering::Relaxed;

use tessel_protocol::{Handover, Rules};

use crate::manifest::Manifest;
use crate::{Store, StoreError};

/// Before anything is healed or written.
pub(crate) fn check_rules(manifest: &Manifest) -> Result<(), StoreError> {
    let later = manifest.epochs.handovers.iter().map(|it| it.terms.parameters.rules).max();
    later.filter(|&rules| rules > Rules::NEWEST).map_or(Ok(()), |rules| Err(StoreError::Outdated(rules)))
}

impl Store {
    /// Marks the store for good, if this handover lets its snapshots and bodies have settings. No writer may be held.
    pub(crate) fn mark_for(&self, handover: &Handover) -> Result<(), StoreError> {
        if handover.terms.parameters.rules < Rules::V9 || self.shared.is_marked.load(Relaxed) {
            return Ok(());
        }
        // A fold replaces the manifest too.
        let (_turn, folder) = (self.shared.folding.lock(), &self.shared.folder);
        let manifest = Manifest::read(folder, self.chain)?
            .ok_or_else(|| StoreError::damaged("its manifest is missing"))?;
        Manifest { is_marked: true, ..manifest }.write(folder, self.chain)?;
        self.shared.is_marked.store(true, Relaxed);
        Ok(())
    }
}
