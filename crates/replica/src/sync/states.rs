//! The states that a node serves from memory, beside those that its store has saved.
//!
//! States share all that the blocks between them left alone, so each costs only what has changed since.
//!
//! Colluders can keep all the places for passing states taken. So [`landmark`]s have places of their own, and an asker
//! whose tries have failed turns to those.

use std::collections::BTreeMap;

use tessel_ledger::State;
use tessel_protocol::{Height, Time};

use super::snapshot::is_overdue;
use crate::chain::Blocks;
use crate::context::Context;

/// A state at which the chain stood still, or that a peer has begun to fetch, is kept for this long after it was the root.
const KEPT_SLOTS: u32 = 4;
const MOST_STANDSTILLS: usize = 3;
/// Those who return together do so over some seconds, and each begins on the last state that it hears of.
const MOST_BEGUN: usize = 8;
/// Any other is kept for this part of a slot, in which a peer can hear of its block and ask for it.
const RECENT_PART: u32 = 4;
/// No chain makes more than 160 blocks in [`KEPT_SLOTS`], so there is a place for every landmark.
const LANDMARK_BLOCKS: u32 = 16;
const MOST_LANDMARKS: usize = 11;

/// The last height up to this one whose state a peer keeps for anyone who asks, until a little after the next.
pub(super) fn landmark(height: Height) -> Height {
    Height(height.0 - height.0 % LANDMARK_BLOCKS)
}

/// Each with when it was last the root.
type Kept = BTreeMap<Height, (State, Time)>;

#[derive(Default)]
pub(super) struct States {
    standstills: Kept,
    recent: Kept,
    /// Apart from the standstills, so that no request can displace one of those.
    begun: Kept,
    /// When each of those was last asked for.
    asked: BTreeMap<Height, Time>,
    landmarks: Kept,
}

impl States {
    pub fn review(&mut self, cx: &Context, blocks: &Blocks) {
        let (root, slot) = (blocks.root(), cx.chain.slot_duration());
        if let Some(state) = blocks.state_at(root.checkpoint) {
            // Those who were behind begin to fetch the root's state just as the chain moves on.
            let kept = if is_overdue(cx, root.date(&cx.chain).time) {
                &mut self.standstills
            } else {
                &mut self.recent
            };
            kept.insert(root.height(), (state.clone(), cx.now));
        }
        for kept in [&mut self.recent, &mut self.landmarks] {
            kept.entry(landmark(root.height())).and_modify(|(_, at)| *at = cx.now);
        }
        self.recent.retain(|_, (_, at)| cx.now.distance_to(*at) < slot / RECENT_PART);
        for kept in [&mut self.standstills, &mut self.begun, &mut self.landmarks] {
            kept.retain(|_, (_, at)| cx.now.distance_to(*at) < KEPT_SLOTS * slot);
        }
        self.asked.retain(|height, _| self.begun.contains_key(height));
        if self.standstills.len() > MOST_STANDSTILLS {
            self.standstills.pop_first();
        }
    }

    /// A peer has asked for pages of the state at this height.
    pub fn lend(&mut self, cx: &Context, blocks: &Blocks, height: Height) -> Option<State> {
        if !self.begun.contains_key(&height) {
            self.begin(cx, height);
        }
        if self.begun.contains_key(&height) {
            self.asked.insert(height, cx.now);
        }
        let root = blocks.root();
        let present = blocks.state_at(root.checkpoint).filter(|_| height == root.height());
        let kept = [&self.standstills, &self.begun, &self.landmarks, &self.recent]
            .into_iter()
            .find_map(|kept| kept.get(&height));
        present.or(kept.map(|(state, _)| state)).cloned()
    }

    /// Keeps a recent state for longer, if there is a place for it. One that nobody asks for any more gives its place up.
    fn begin(&mut self, cx: &Context, height: Height) {
        let Some(recent) = self.recent.get(&height) else { return };
        if landmark(height) == height {
            self.landmarks.insert(height, recent.clone());
            if self.landmarks.len() > MOST_LANDMARKS {
                self.landmarks.pop_first();
            }
            return;
        }
        if self.begun.len() == MOST_BEGUN {
            let is_idle = |at: Time| cx.now.distance_to(at) >= cx.chain.slot_duration() / RECENT_PART;
            let idlest = self.asked.iter().min_by_key(|&(_, at)| at).filter(|&(_, &at)| is_idle(at));
            let Some((&idlest, _)) = idlest else { return };
            self.begun.remove(&idlest);
            self.asked.remove(&idlest);
        }
        self.begun.insert(height, recent.clone());
    }
}
