//! Reading and writing the store's scratch files. That is done on a worker, so no vote waits for it.

use tessel_ledger::Page;
use tessel_protocol::{Checkpoint, Height, encode};
use tessel_store::Store;

pub enum Chore {
    /// Read the pages that were saved of the state after this block.
    Load(Height, Checkpoint),
    Save(Height, Checkpoint, Vec<Page>),
    Discard(Height),
    NoteGaps(Vec<u8>),
}

pub enum ChoreDone {
    /// Lowest first.
    Loaded(Checkpoint, Vec<Page>),
    /// A download's files were saved or discarded.
    Changed,
    Noted,
}

impl Chore {
    /// A write that fails only costs its work again after a restart. If the disk is at fault, the log's next write says so.
    pub(super) fn run(self, store: &Store) -> ChoreDone {
        let scratch = store.scratch();
        match self {
            Self::Load(height, block) => {
                let parts = scratch.parts(height).filter_map(|part| borsh::from_slice(&part).ok());
                let parts = parts.filter(|(saved, _): &(Checkpoint, Vec<Page>)| *saved == block);
                let mut pages = Vec::from_iter(parts.flat_map(|(_, pages)| pages));
                pages.sort_unstable_by_key(|page| page.index);
                ChoreDone::Loaded(block, pages)
            }
            Self::Save(height, block, pages) => {
                let number = pages.first().map_or(0, |page| page.index);
                _ = scratch.save_part(height, number, encode(&(block, pages)));
                ChoreDone::Changed
            }
            Self::Discard(height) => {
                _ = scratch.discard(height);
                ChoreDone::Changed
            }
            Self::NoteGaps(note) => {
                _ = scratch.note_gaps(note);
                ChoreDone::Noted
            }
        }
    }

    #[cfg(feature = "simulation")]
    pub(super) fn accounts(&self) -> u32 {
        let Self::Save(.., pages) = self else { return 0 };
        pages.iter().map(|page| page.accounts.len() as u32).sum()
    }
}
