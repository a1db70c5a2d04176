//! Proofs of finality from the store, where one certificate may cover hours of blocks.
//!
//! The search for that certificate is made once for a stretch, and only the stretch's end is kept in memory.

use std::collections::VecDeque;
use std::sync::Mutex;

use tessel_protocol::{Descendants, FinalityProof, Height};
use tessel_store::{Store, StoreError};

use super::lock;

/// This far, a certificate is always looked for. Catching up leaves gaps, and later fills them to within this.
const NEAR_BLOCKS: u32 = 16;
const REMEMBERED_STRETCHES: usize = 8;

pub(super) struct Stretches {
    /// A proof with more descendants than this is abridged.
    pub most: usize,
    /// The first height that is known to be in each, and its longest proof that is not abridged.
    known: Mutex<VecDeque<(Height, FinalityProof)>>,
}

impl Stretches {
    pub fn new(most: usize) -> Self {
        Self { most, known: Mutex::default() }
    }

    pub fn proof(&self, store: &Store, height: Height) -> Result<Option<FinalityProof>, StoreError> {
        let near = Height(height.0.saturating_add(NEAR_BLOCKS));
        if let Some(end) = self.recall(height)
            && store.next_finalized(height..=near)?.is_none()
        {
            return within(store, height, end);
        }
        let Some((last, certificate)) = store.next_finalized(height..=Height(u32::MAX))? else {
            return Ok(None);
        };
        let kept = u32::try_from(self.most).unwrap_or(u32::MAX).min(last.0 - height.0);
        let mut headers = store.final_headers(last - kept..=last)?;
        let end = FinalityProof { header: headers.remove(0), descendants: headers.into(), certificate };
        if last > near {
            let mut known = lock(&self.known);
            known.retain(|(_, other)| other.last().height != last);
            known.push_front((height, end.clone()));
            known.truncate(REMEMBERED_STRETCHES);
        }
        within(store, height, end)
    }

    fn recall(&self, height: Height) -> Option<FinalityProof> {
        let known = lock(&self.known);
        let covering = known.iter().filter(|(first, end)| (*first..=end.last().height).contains(&height));
        covering.map(|(_, end)| end).min_by_key(|end| end.last().height).cloned()
    }
}

/// The proof at a height of the stretch that has this end.
fn within(store: &Store, height: Height, end: FinalityProof) -> Result<Option<FinalityProof>, StoreError> {
    if height >= end.header.height {
        return Ok(end.at(height));
    }
    let abridged = |header| FinalityProof { header, descendants: Descendants::default(), ..end };
    Ok(store.final_header(height)?.map(abridged))
}
