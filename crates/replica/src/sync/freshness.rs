//! Whether this node's final state is recent enough to answer clients from.

use crate::chain::Blocks;
use crate::interface::Phase;

/// A node that lacks final headers for more slots than this, or as many final bodies, is catching up.
const MOST_LAG_SLOTS: u32 = 2;

#[derive(Default)]
pub struct Freshness {
    /// Peers have said how far the chain is, since the start or the last jump of the clock.
    is_oriented: bool,
    /// It has reached the highest final block that it knew of, since then or since it last lagged.
    is_caught_up: bool,
}

impl Freshness {
    pub fn on_oriented(&mut self) {
        self.is_oriented = true;
    }

    /// A long pause looks the same as a jump, and the chain may have gone on meanwhile.
    pub fn on_clock_jump(&mut self) {
        *self = Self::default();
    }

    pub fn review(&mut self, blocks: &Blocks) {
        let is_level = blocks.reported().checkpoint.slot >= blocks.certificates().finalized_slot();
        self.is_caught_up = (self.is_caught_up && !lags(blocks)) || (is_level && self.is_oriented);
    }

    /// Why this node is not fresh, if it is not.
    pub fn shortfall(&self, blocks: &Blocks) -> Option<Phase> {
        match self.is_oriented {
            false => Some(Phase::Starting),
            true => (lags(blocks) || !self.is_caught_up).then_some(Phase::CatchingUp),
        }
    }
}

fn lags(blocks: &Blocks) -> bool {
    blocks.certificates().finalized_slot() > blocks.anchor().checkpoint.slot + MOST_LAG_SLOTS
        || blocks.anchor().height() > blocks.reported().height() + MOST_LAG_SLOTS
}
