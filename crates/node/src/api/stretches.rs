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
        let (near, known) = (height + NEAR_BLOCKS, self.recall(height));
        // From a known stretch's first height on, the search has been made.
        let unsearched = height..=known.as_ref().map_or(Height(u32::MAX), |(first, _)| near.max(*first));
        let (first, end) = match (store.next_finalized(unsearched)?, known) {
            // It ends in trailing headers, which have the heights of the next epoch's and are never left out.
            (Some((last, certificate)), _)
                if store
                    .final_header(last)?
                    .is_some_and(|it| it.checkpoint() != certificate.vote.target()) =>
            {
                return store.finality_proof(height);
            }
            (Some((last, certificate)), _) => {
                let kept = u32::try_from(self.most).unwrap_or(u32::MAX).min(last.0 - height.0);
                let mut headers = store.final_headers(last - kept..=last)?;
                (
                    height,
                    FinalityProof { header: headers.remove(0), descendants: headers.into(), certificate },
                )
            }
            (None, Some((first, end))) => (first.min(height), self.lengthened(store, height, end)?),
            (None, None) => return Ok(None),
        };
        if end.last().height > near {
            let mut known = lock(&self.known);
            known.retain(|(_, other)| other.last().height != end.last().height);
            known.push_front((first, end.clone()));
            known.truncate(REMEMBERED_STRETCHES);
        }
        within(store, height, end)
    }

    /// A stretch's end goes back only as far as anyone has asked. Now it must reach `height`, or be as long as it may be.
    fn lengthened(
        &self,
        store: &Store,
        height: Height,
        end: FinalityProof,
    ) -> Result<FinalityProof, StoreError> {
        let first = height.max(end.last().height - u32::try_from(self.most).unwrap_or(u32::MAX));
        if first >= end.header.height {
            return Ok(end);
        }
        let mut headers = store.final_headers(first..=end.header.height)?;
        headers.extend(end.descendants.iter().cloned());
        Ok(FinalityProof { header: headers.remove(0), descendants: headers.into(), ..end })
    }

    /// The known stretch that ends soonest at or after this height.
    fn recall(&self, height: Height) -> Option<(Height, FinalityProof)> {
        let known = lock(&self.known);
        let later = known.iter().filter(|(_, end)| end.last().height >= height);
        later.min_by_key(|(_, end)| end.last().height).cloned()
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tessel_protocol::{Vote, fixture};
    use tessel_store::{Batch, MemoryFs};

    use super::*;

    /// B89. Only the blocks at heights 300 and 1,000 have finalize certificates.
    #[test]
    fn a_stretch_is_searched_once_in_whichever_order_its_blocks_are_asked_for() {
        let (chain, disk) = (fixture::credulous_chain(4), Arc::new(MemoryFs::default()));
        let (store, mut batch) = (Store::new(disk, chain.id()).unwrap(), Batch::default());
        for header in fixture::branch(&chain, 1..=1_000) {
            if [300, 1_000].contains(&header.height.0) {
                let vote = Vote::Finalize { target: header.checkpoint() };
                batch.certificate(fixture::quorum(&chain, vote).verify(&chain).unwrap());
            }
            batch.anchor(header.into());
        }
        store.write(batch).unwrap();
        let stretches = Stretches::new(40);
        for height in (1..=1_000).rev().chain(1..=1_000) {
            let before = store.look_ups();
            let proof = stretches.proof(&store, Height(height)).unwrap().unwrap();
            let end = if height <= 300 { 300 } else { 1_000 };
            assert_eq!((proof.header.height.0, proof.certificate.vote.target().round.0), (height, end));
            // B99: one that is short enough is never abridged.
            let descendants = Some(end - height).filter(|&count| count <= 40).unwrap_or_default();
            assert_eq!(proof.descendants.len(), descendants as usize);
            let reads = store.look_ups() - before;
            assert!(reads < 60, "{reads} reads for height {height}");
        }
    }
}
