//! Which is less work for a validator: the bodies up to a block, or the state after it.
//!
//! Work is counted in bytes of pages. Certified headers give every figure. Peers choose only which of them come first.
//!
//! A header does not say how many settings and orders its state has, so those are counted in this node's own. That is near
//! enough: a transfer in between can add less to the state than a third of what it weighs in a body.

use tessel_ledger::{Balances, Chunk, Page};
use tessel_protocol::{Header, StateSummary};

use super::download::BALANCES_BYTES;
use crate::chain::Blocks;
use crate::context::Context;
use crate::message::Piece;

/// A byte of a body takes about as long as this many of a page, since its signatures must be verified.
const BODY_BYTE_WEIGHT: u64 = 4;
/// Blocks are executed and synced one after another, so even an empty one takes about as long as this.
const BLOCK_WEIGHT: u64 = 8_000;
/// A chunk whose addresses are known takes about as long to hash and save as its balances take to come.
const KNOWN_CHUNK_WEIGHT: u64 = 2 * BALANCES_BYTES;
/// A piece of the numbers of an account's orders takes as long to come, and to be hashed twice.
const PIECE_WEIGHT: u64 = 40;
/// This part of the backlog that a node allows itself takes a shared host two seconds, while L12 has it wait for three to five.
const PROMPT_PART: u64 = 3;
/// A smaller state comes in half a second at the usual pace, which many blocks cannot beat however small they are.
const LARGE_STATE_BYTES: u64 = 12_000_000;

/// Bodies that one round trip brings are never worth a hole.
pub(super) fn state_is_lighter(cx: &Context, blocks: &Blocks, last: &Header) -> bool {
    let left = Left::up_to(blocks, last);
    left.body_bytes > cx.limits.prefetch_bytes && left.weight() > state_weight(blocks, &last.state)
}

/// Whether the bodies would take so long that a state is worth fetching though the chain moves on.
pub(super) fn state_is_far_lighter(cx: &Context, blocks: &Blocks, last: &Header) -> bool {
    let left = Left::up_to(blocks, last);
    left.body_bytes > cx.limits.backlog_bytes / PROMPT_PART
        && left.weight() > 2 * state_weight(blocks, &last.state)
}

/// On a quiet chain with many accounts, that holds even for a node that has missed many blocks.
pub(super) fn bodies_are_lighter(cx: &Context, blocks: &Blocks, last: &Header) -> bool {
    page_bytes(blocks, &last.state) > LARGE_STATE_BYTES
        && last.height <= blocks.root().height() + cx.limits.segment_headers as u32
        && Left::up_to(blocks, last).weight() <= page_bytes(blocks, &last.state)
}

/// Whether a validator asks for small bodies with their headers from afar, before those can tell it which way is lighter.
/// That adds little to so large a state, and may save all of it.
pub(super) fn bodies_may_be_lighter(cx: &Context, blocks: &Blocks) -> bool {
    let root = blocks.root();
    let state = root.header.as_ref().map_or(&cx.chain.genesis().state, |header| &header.state);
    page_bytes(blocks, state) > LARGE_STATE_BYTES
        && blocks.frontier() <= root.checkpoint.round + cx.limits.segment_headers as u32
}

fn state_weight(blocks: &Blocks, state: &StateSummary) -> u64 {
    // A chunk with many settings comes by its pages.
    let crowded = blocks.root_state().records().count() / Balances::MOST_SETTINGS;
    let known = Balances::count_known_to(blocks.root_state()).saturating_sub(crowded as u32);
    let pages = Page::count(state).saturating_sub(known * Chunk::PAGES);
    u64::from(known) * KNOWN_CHUNK_WEIGHT + u64::from(pages) * Piece::BYTES + records_weight(blocks)
}

fn page_bytes(blocks: &Blocks, state: &StateSummary) -> u64 {
    u64::from(Page::count(state)) * Piece::BYTES + records_weight(blocks)
}

fn records_weight(blocks: &Blocks) -> u64 {
    let records = blocks.root_state().records();
    records.count() * Page::SETTINGS_BYTES + records.count_pieces() * PIECE_WEIGHT
}

/// The blocks that have yet to be executed.
struct Left {
    blocks: u64,
    body_bytes: u64,
}

impl Left {
    /// Headers that are on their way, or were left to the store, are taken to be like the others.
    fn up_to(blocks: &Blocks, last: &Header) -> Self {
        let before = blocks.iter().take_while(|it| it.header.round <= last.round);
        let (mut executed, mut known, mut known_bytes) = (0, 0, 0);
        for block in before.filter(|it| blocks.is_certified(it)) {
            if block.is_valid() {
                executed += 1;
            } else {
                (known, known_bytes) = (known + 1, known_bytes + u64::from(block.header.body.bytes));
            }
        }
        let left = u64::from(last.height.0.saturating_sub(blocks.root().height().0 + executed));
        Self { blocks: left, body_bytes: known_bytes * left / known.max(1) }
    }

    fn weight(&self) -> u64 {
        self.blocks * BLOCK_WEIGHT + self.body_bytes * BODY_BYTE_WEIGHT
    }
}
