//! Asking again for the finalize certificates of final blocks that have none nearby.
//!
//! A block is final through any descendant's certificate (S4), so a peer can leave certificates out of its
//! answers unnoticed, and this node's receipts would then carry every header up to the next one. Nothing
//! shows whether a certificate ever existed, since votes can be withheld. So each gap is asked for again
//! after a wait that doubles. The gaps are found by reading the store, newest blocks first, and each block once: what has
//! been found and what is yet to be searched are noted on the disk, so a start reads only the blocks since the last note.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Header, Height, Slot, encode};
use tessel_store::{Store, StoreError};

use super::CatchUp;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::Step;
use crate::message::{MAX_PIECES, Request, Source};
use crate::proof::TOLERATED_DESCENDANTS;
use crate::work::{Chore, Task};

/// Drawn at random each time. Two, so that a follower with one liar among its upstreams needs no luck.
const ASKED_PEERS: usize = 2;
const STRETCH_BLOCKS: usize = 128;
/// A note is written each time that so many blocks have been searched, which is the most that a start searches again.
const NOTED_BLOCKS: u32 = 1_024;
/// With so many stretches, the one that has been asked for most often is given up for a new one, if that was at least
/// eight times. Otherwise the search waits.
const MOST_STRETCHES: usize = 256;
const LEAST_WAIT_GIVEN_UP: u64 = 1 << 8;
/// Of blocks this many rounds old, a store keeps only the last finalize certificate in each 16 rounds. That may leave
/// twice as many descendants, and no peer has more to give.
const THINNED_ROUNDS: u32 = 4_096;

/// Heights of which some were in a gap when last read.
#[derive(BorshSerialize, BorshDeserialize)]
struct Stretch {
    heights: Range<u32>,
    #[borsh(skip)]
    due_turn: u64,
    wait_turns: u64,
}

/// Every gap up to `top` is in one of the stretches, or among the heights that are yet to be searched.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Note {
    top: u32,
    /// Lowest first.
    unsearched: Vec<Range<u32>>,
    stretches: Vec<Stretch>,
    /// A note that lacks this byte passed over closed epochs. It does not decode, so the search begins anew.
    version: u8,
}

/// It takes one turn in a slot, which reads at most two stretches and asks for at most one.
#[derive(Default)]
pub(super) struct Gaps {
    last_slot: Slot,
    turn: u64,
    note: Note,
    /// Those that were searched since the last note.
    pub unnoted_blocks: u32,
}

impl Gaps {
    /// A store that has gone back behind its note is searched again from there.
    pub fn resume(&mut self, store: &Store) -> Step {
        let note = store.scratch().gaps().and_then(|note| borsh::from_slice::<Note>(&note).ok());
        self.note = note.unwrap_or_default();
        self.note.top = self.note.top.min(last_searchable(store)?);
        let end = self.note.top + 1;
        self.note.unsearched.retain_mut(|heights| {
            heights.end = heights.end.min(end);
            heights.start < heights.end
        });
        Ok(())
    }

    /// Whether a certificate at this height may close a known gap.
    pub fn wants(&self, Height(height): Height) -> bool {
        let mut stretches = self.note.stretches.iter().map(|it| &it.heights);
        stretches.any(|it| (it.start..it.end + TOLERATED_DESCENDANTS).contains(&height))
    }

    fn search(&mut self, cx: &mut Context, store: &Store) -> Step {
        let (Note { top, unsearched, stretches, .. }, last) = (&mut self.note, last_searchable(store)?);
        if last > *top {
            let start =
                unsearched.pop_if(|below| below.end == *top + 1).map_or(*top + 1, |below| below.start);
            unsearched.push(start..last + 1);
            *top = last;
        }
        let mut room = cx.limits.segment_headers.min(STRETCH_BLOCKS) as u32;
        while let Some(highest) = unsearched.last_mut().filter(|_| room > 0) {
            let heights = highest.start.max(highest.end.saturating_sub(room))..highest.end;
            // The headers before a trusted checkpoint may be yet to come.
            if store.final_header(Height(heights.start))?.is_none() {
                room /= 2;
                continue;
            }
            if first_in_gap(store, heights.clone())?.is_some() {
                if !make_room(stretches) {
                    break;
                }
                stretches.push(Stretch { heights: heights.clone(), due_turn: self.turn, wait_turns: 1 });
            }
            (highest.end, room) = (heights.start, room - heights.len() as u32);
            self.unnoted_blocks += heights.len() as u32;
            unsearched.pop_if(|highest| highest.start == highest.end);
        }
        if self.unnoted_blocks >= NOTED_BLOCKS {
            self.unnoted_blocks = 0;
            cx.work(Task::Chore { store: store.clone(), chore: Chore::NoteGaps(encode(&self.note)) });
        }
        Ok(())
    }

    /// The rounds of the stretch that has been due the longest, from its first gap on.
    fn next_rounds(&mut self, store: &Store) -> Result<Vec<u32>, StoreError> {
        let due = self.note.stretches.iter_mut().enumerate().filter(|(_, it)| it.due_turn <= self.turn);
        let Some((place, stretch)) = due.min_by_key(|(_, it)| it.due_turn) else { return Ok(Vec::new()) };
        let Some(first) = first_in_gap(store, stretch.heights.clone())? else {
            self.note.stretches.swap_remove(place);
            return Ok(Vec::new());
        };
        stretch.due_turn = self.turn.saturating_add(stretch.wait_turns);
        stretch.wait_turns = stretch.wait_turns.saturating_mul(2);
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
        gaps.search(cx, blocks.store())?;
        for rounds in gaps.next_rounds(blocks.store())?.chunks(MAX_PIECES) {
            let request = Request::Pieces {
                source: Source::Headers { with_bodies: false, is_sparse: false },
                indices: rounds.to_vec(),
            };
            cx.some_peers(ASKED_PEERS)
                .into_iter()
                .for_each(|peer| self.asking.ask(cx, peer, request.clone()));
        }
        Ok(())
    }
}

fn last_searchable(store: &Store) -> Result<u32, StoreError> {
    Ok(store.anchored()?.map_or(0, |tip| tip.height.0).saturating_sub(TOLERATED_DESCENDANTS))
}

/// Says whether there is room for another stretch.
fn make_room(stretches: &mut Vec<Stretch>) -> bool {
    let most_asked = stretches.iter().enumerate().max_by_key(|(_, it)| it.wait_turns);
    if let Some((place, _)) = most_asked.filter(|(_, it)| it.wait_turns >= LEAST_WAIT_GIVEN_UP)
        && stretches.len() >= MOST_STRETCHES
    {
        stretches.swap_remove(place);
    }
    stretches.len() < MOST_STRETCHES
}

/// The first block at these heights that is in a gap. The furthest descendant that would do is tried
/// first, so where no certificate is missing only that one is read.
fn first_in_gap(store: &Store, heights: Range<u32>) -> Result<Option<Header>, StoreError> {
    let (mut first, tip) = (heights.start, store.anchored()?.map(|tip| tip.round).unwrap_or_default());
    let is_thinned = store.final_header(Height(first))?.is_some_and(|it| it.round + THINNED_ROUNDS < tip);
    let tolerated = if is_thinned { 2 * TOLERATED_DESCENDANTS } else { TOLERATED_DESCENDANTS };
    while first < heights.end {
        match last_certified(store, first..=first + tolerated)? {
            Some(certified) => first = certified + 1,
            None => return store.final_header(Height(first)),
        }
    }
    Ok(None)
}

fn last_certified(store: &Store, heights: RangeInclusive<u32>) -> Result<Option<u32>, StoreError> {
    for height in heights.rev() {
        if store.next_finalized(Height(height)..=Height(height))?.is_some() {
            return Ok(Some(height));
        }
    }
    Ok(None)
}
