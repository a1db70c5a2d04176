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
            (Some((last, certificate)), _) => {
                let kept = u32::try_from(self.most).unwrap_or(u32::MAX).min(last.0 - height.0);
                let mut headers = store.final_headers(last - kept..=last)?;
                headers.extend(headers.last().map(|last| store.trailing(last)).unwrap_or_default());
                (
                    height,
                    FinalityProof { header: headers.remove(0), descendants: headers.into(), certificate },
                )
            }
            (None, Some((first, end))) => (first.min(height), self.lengthened(store, height, end)?),
            (None, None) => return Ok(None),
        };
        if last_final(&end) > near {
            let mut known = lock(&self.known);
            known.retain(|(_, other)| last_final(other) != last_final(&end));
            known.push_front((first, end.clone()));
            known.truncate(REMEMBERED_STRETCHES);
        }
        Ok(within(store, height, end)?.map(|proof| proof.abridged(self.most)))
    }

    /// A stretch's end goes back only as far as anyone has asked. Now it must reach `height`, or be as long as it may be.
    fn lengthened(
        &self,
        store: &Store,
        height: Height,
        end: FinalityProof,
    ) -> Result<FinalityProof, StoreError> {
        let first = height.max(last_final(&end) - u32::try_from(self.most).unwrap_or(u32::MAX));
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
        let later = known.iter().filter(|(_, end)| last_final(end) >= height);
        later.min_by_key(|(_, end)| last_final(end)).cloned()
    }
}

/// Trailing headers have the heights of the next epoch's.
fn last_final(end: &FinalityProof) -> Height {
    end.descendants.iter().rfind(|it| !it.is_trailing()).unwrap_or(&end.header).height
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

    /// Epoch 0 closes at height 300 through three trailing blocks, whose rounds and heights epoch 1 has too.
    #[test]
    fn b662_a_long_proof_that_ends_in_trailing_headers_is_abridged_and_can_be_completed() {
        let (chain, disk) = (fixture::credulous_chain(4), Arc::new(MemoryFs::default()));
        let (store, mut batch) = (Store::new(disk, chain.id()).unwrap(), Batch::default());
        let mut headers = fixture::branch(&chain, 1..=300);
        let handover = fixture::handover(&chain, headers.pop().unwrap(), chain.next_terms(), 3);
        let (closing, next) = (handover.finality.header.clone(), chain.after(&handover).unwrap());
        let first = fixture::header(&next, Some(&closing), 302);
        headers.into_iter().chain([closing]).for_each(|header| batch.anchor(header.into()));
        batch.handover(handover.into());
        let vote = Vote::Finalize { target: first.checkpoint() };
        batch.certificate(fixture::quorum(&next, vote).verify(&next).unwrap());
        batch.anchor(first.clone().into());
        store.write(batch).unwrap();

        let stretches = Stretches::new(40);
        let page = |after, round| crate::api::history::descendants(&store, after, round, 2).unwrap();
        for height in (1..=301).chain((1..=301).rev()).map(Height) {
            let whole = store.finality_proof(height).unwrap().unwrap();
            let proof = stretches.proof(&store, height).unwrap().unwrap();
            if whole.descendants.len() <= 40 {
                assert!(proof == whole);
                continue;
            }
            assert!(proof.is_abridged());
            let mut run = page(height, proof.certificate.vote.target().round);
            while run[0].height > height + 1 {
                run.splice(..0, page(height, run[0].parent.round));
            }
            assert!(FinalityProof { descendants: run.into(), ..proof } == whole);
        }
        assert_eq!(page(Height(300), first.round), [first]);
    }
}
