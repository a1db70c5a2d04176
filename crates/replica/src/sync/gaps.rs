//! Asking again for the finalize certificates of final blocks that have none nearby.
//!
//! A block is final through any descendant's certificate (S4), so a peer can leave certificates out of its
//! answers unnoticed, and this node's receipts would then carry every header up to the next one. Nothing
//! shows whether a certificate ever existed, since votes can be withheld. So each gap is asked for again
//! after a wait that doubles. The gaps are found by reading the store, so a restart loses none.

use std::ops::{Range, RangeInclusive};

use tessel_protocol::{Header, Height, Slot, Vote};
use tessel_store::{Store, StoreError};

use super::CatchUp;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::Step;
use crate::message::{MAX_PIECES, Request, Source};

/// A block whose proof needs more descendants than this is in a gap.
pub(super) const TOLERATED_DESCENDANTS: u32 = 16;
/// Drawn at random each time. Two, so that a follower with one liar among its upstreams needs no luck.
const ASKED_PEERS: usize = 2;
const STRETCH_BLOCKS: usize = 128;

/// Heights of which some were in a gap when last read.
struct Stretch {
    heights: Range<u32>,
    due_turn: u64,
    wait_turns: u64,
}

/// It takes one turn in a slot, which reads at most two stretches and asks for at most one.
#[derive(Default)]
pub(super) struct Gaps {
    last_slot: Slot,
    turn: u64,
    /// Every gap up to this height is in one of the stretches.
    searched: u32,
    stretches: Vec<Stretch>,
}

impl Gaps {
    fn search_next_stretch(&mut self, cx: &Context, store: &Store) -> Step {
        let anchored = store.anchored()?.map_or(0, |tip| tip.height.0);
        let last = anchored.saturating_sub(TOLERATED_DESCENDANTS);
        let heights = self.searched + 1
            ..last.min(self.searched + cx.limits.segment_headers.min(STRETCH_BLOCKS) as u32) + 1;
        self.searched = heights.end - 1;
        if first_in_gap(store, heights.clone())?.is_some() {
            self.stretches.push(Stretch { heights, due_turn: self.turn, wait_turns: 1 });
        }
        Ok(())
    }

    /// The rounds of the stretch that has been due the longest, from its first gap on.
    fn next_rounds(&mut self, store: &Store) -> Result<Vec<u32>, StoreError> {
        let due = self.stretches.iter_mut().enumerate().filter(|(_, it)| it.due_turn <= self.turn);
        let Some((place, stretch)) = due.min_by_key(|(_, it)| it.due_turn) else { return Ok(Vec::new()) };
        let Some(first) = first_in_gap(store, stretch.heights.clone())? else {
            self.stretches.swap_remove(place);
            return Ok(Vec::new());
        };
        stretch.due_turn = self.turn + stretch.wait_turns;
        stretch.wait_turns *= 2;
        // The certificate that closes a gap may be that of a descendant beyond the stretch.
        let heights = first.height.0..stretch.heights.end + TOLERATED_DESCENDANTS;
        let headers = heights.filter_map(|height| store.final_header(Height(height)).transpose());
        headers.map(|header| Ok(header?.round.0)).collect()
    }
}

impl CatchUp {
    /// Takes this slot's turn at the gaps, unless the node has bodies to catch up on first.
    pub fn fill_gaps(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        let gaps = &mut self.gaps;
        if gaps.last_slot == cx.turn()
            || blocks.anchor().height() > blocks.root().height() + cx.limits.near_blocks
        {
            return Ok(());
        }
        (gaps.last_slot, gaps.turn) = (cx.turn(), gaps.turn + 1);
        gaps.search_next_stretch(cx, blocks.store())?;
        for rounds in gaps.next_rounds(blocks.store())?.chunks(MAX_PIECES) {
            let request =
                Request::Pieces { source: Source::Headers { with_bodies: false }, indices: rounds.to_vec() };
            cx.some_peers(ASKED_PEERS)
                .into_iter()
                .for_each(|peer| self.asking.ask(cx, peer, request.clone()));
        }
        Ok(())
    }
}

/// The first block at these heights that is in a gap. The furthest descendant that would do is tried
/// first, so where no certificate is missing only that one is read.
fn first_in_gap(store: &Store, heights: Range<u32>) -> Result<Option<Header>, StoreError> {
    let mut first = heights.start;
    while first < heights.end {
        match last_certified(store, first..=first + TOLERATED_DESCENDANTS)? {
            Some(certified) => first = certified + 1,
            None => return store.final_header(Height(first)),
        }
    }
    Ok(None)
}

fn last_certified(store: &Store, heights: RangeInclusive<u32>) -> Result<Option<u32>, StoreError> {
    for height in heights.rev() {
        if let Some(header) = store.final_header(Height(height))?
            && store.certificate_for(Vote::Finalize { target: header.checkpoint() })?.is_some()
        {
            return Ok(Some(height));
        }
    }
    Ok(None)
}
