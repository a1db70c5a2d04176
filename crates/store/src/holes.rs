//! Old headers that were in a pack, or a page of one, that is beyond repair.
//!
//! A running node reads such a page as empty, and fetches its headers and certificates again, as it does those before a
//! trusted checkpoint. The page also said where their bodies are, so those are lost until a [search](crate::search) finds them. No hole is written down, since
//! it is found again by looking for its headers.

use std::ops::Range;

use tessel_protocol::Height;

use crate::packs::pack_of;
use crate::record::Kind;
use crate::{Heights, Store, StoreError};

impl Store {
    /// The highest run of final headers that has been found missing, and is not yet [filled in](crate::Batch::backfill).
    pub fn last_hole(&self) -> Option<Range<Height>> {
        self.recent().holes.last().cloned()
    }

    /// All such runs, and the one before a trusted checkpoint.
    pub fn holes(&self) -> Heights {
        let recent = self.recent();
        let first = Some(Height(1)..recent.manifest.tips.oldest.height).filter(|it| !it.is_empty());
        recent.holes.iter().cloned().chain(first).collect()
    }

    /// A pack from the applied tip on may hold what a vote rests on.
    pub(crate) fn can_do_without(&self, pack: u64) -> bool {
        let is_old = pack < pack_of(self.key(self.tips().applied.block.round, Kind::Header));
        self.shared.options.heals && (is_old || self.recent().is_going_back)
    }

    /// `None` if that part of the pack is lost. A read that fails says nothing of it.
    pub(crate) fn unless_lost<T>(
        &self,
        pack: u64,
        read: Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        match read {
            Err(StoreError::Damaged(_)) if self.can_do_without(pack) => Ok(None),
            Err(error) if error.is_damage() => {
                self.shared.packs.note_failure(pack);
                Err(self.suspect_packs(error))
            }
            read => read.map(Some),
        }
    }

    /// Tries the packs again that could not be read. One that has gone is now a hole.
    pub(crate) fn retry_packs(&self) {
        self.shared.packs.retry(|number, read| self.unless_lost(number, read).is_ok());
    }

    /// Whether it knows of headers that it cannot read, or of a body that is wrong. It goes on trying to mend those.
    pub fn is_damaged(&self) -> bool {
        let recent = self.recent();
        let is_wrong = recent.rejected.iter().any(|height| recent.manifest.lost.contains(height));
        is_wrong || !recent.holes.is_empty() || self.shared.packs.are_any_failing()
    }

    /// The header at this height should be here, and is not.
    pub(crate) fn note_hole(&self, height: Height) -> Result<(), StoreError> {
        let tips = self.tips();
        if !self.shared.options.heals || height >= tips.applied.height {
            return Err(self.suspect_packs(missing_header(height)));
        }
        if self.recent().holes.contains(&height) {
            return Ok(());
        }
        let mut hole = height..height + 1;
        while hole.start > tips.oldest.height && self.find_header(hole.start - 1)?.is_none() {
            hole.start = hole.start - 1;
        }
        while hole.end < tips.applied.height && self.find_header(hole.end)?.is_none() {
            hole.end = hole.end + 1;
        }
        let (first, last) = (hole.start.0, hole.end.0 - 1);
        tracing::warn!(
            first,
            last,
            "a file of headers is damaged or missing, so they will be fetched again; check the disk"
        );
        let mut recent = self.shared.recent.write();
        for run in &recent.manifest.held & &Heights::from([hole.clone()]) {
            recent.lose(run);
        }
        recent.holes.insert(hole);
        Ok(())
    }
}

fn missing_header(height: Height) -> StoreError {
    StoreError::damaged(format!("the header at height {height} is missing"))
}
