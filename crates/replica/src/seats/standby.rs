//! Whether a node that has a key validates or follows, and the key while it follows.
//!
//! It validates while the key has a seat. The exception is a member that is epochs behind and gets nothing from its peers,
//! since all whom it knows may have left. It then follows its upstreams, for as long as those bring it further.
//! So does the only member of a chain, if its store has lost what it needs.

use tessel_protocol::{Checkpoint, Height, Time, ValidatorId};
use tessel_signer::Signatory;

use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Doubt, Step};

/// A member that is behind tries its other link once it has got no further for so long.
const PATIENCE_SLOTS: u32 = 3;
/// Any peer that is in a later epoch shows how this one closed (E7), within the longest round trip of promise 5.
const ANSWER_SLOTS: u32 = 1;

pub struct Standby {
    /// `None` while the validator has it, and for a plain follower.
    pub signer: Option<Signatory>,
    pub upstreams: u16,
    /// The latest epoch that the host has verified handovers to.
    horizon: u32,
    /// The heights of the anchor and the root, and since when they have been those on the present link.
    progress: ([Height; 2], Time),
}

impl Standby {
    pub fn new(signer: Option<Signatory>, upstreams: u16, now: Time) -> Self {
        Self { signer, upstreams, horizon: 0, progress: ([Height(0); 2], now) }
    }

    pub fn on_horizon(&mut self, epoch: u32) {
        self.horizon = self.horizon.max(epoch);
    }

    /// The number to validate under from now on, given that of the key in the present epoch.
    pub fn choose(
        &mut self,
        cx: &Context,
        blocks: &Blocks,
        seat: Option<ValidatorId>,
    ) -> Option<ValidatorId> {
        let height = [blocks.anchor().height(), blocks.root().height()];
        let is_stuck = height == self.progress.0
            && cx.now.distance_to(self.progress.1)
                >= self.patience_slots(cx, blocks) * cx.chain.slot_duration();
        let is_behind = self.upstreams > 0
            && (self.is_short_of_horizon(cx, blocks) || has_lost_alone(cx, blocks))
            && !blocks.is_halted();
        if height != self.progress.0 || (is_stuck && is_behind) {
            self.progress = (height, cx.now);
        }
        seat.filter(|_| !is_behind || cx.peers.me().is_some() != is_stuck)
    }

    /// The chain may need this member, so it waits long only for peers that have shown something to fetch.
    fn patience_slots(&self, cx: &Context, blocks: &Blocks) -> u32 {
        let is_alone = cx.peers.me().is_some()
            && cx.chain.epoch().number < self.horizon
            && blocks.is_open()
            && blocks.certificates().finalized_round() <= blocks.anchor().checkpoint.round;
        if is_alone { ANSWER_SLOTS } else { PATIENCE_SLOTS }
    }

    /// The handovers say who the members are, but only a recent registry says where.
    fn is_short_of_horizon(&self, cx: &Context, blocks: &Blocks) -> bool {
        let root = blocks.root();
        self.horizon > 0
            && (cx.chain.building_on(root.checkpoint.round).epoch().number < self.horizon
                || blocks.registry(root.header.as_deref()).is_none())
    }

    /// Whether the key has no seat, and there is nobody to follow.
    pub fn is_stranded(&self) -> bool {
        self.signer.is_some() && self.upstreams == 0
    }

    pub fn doubt(&self) -> Option<Doubt> {
        let signer = self.signer.as_ref().filter(|_| self.is_stranded())?;
        Some(if signer.is_on_duty() { Doubt::Unseated } else { Doubt::OffDuty })
    }

    /// E6: this final block met a challenge of this run.
    pub fn on_witness(&mut self, witness: Checkpoint) -> Step {
        match self.signer.as_mut().map(|signer| signer.stand_by(witness)) {
            Some(Err(error)) if error.is_fatal() => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn has_lost_alone(cx: &Context, blocks: &Blocks) -> bool {
    cx.chain.size() == 1
        && (blocks.lost_height().is_some() || blocks.registry(blocks.root().header.as_deref()).is_none())
}
