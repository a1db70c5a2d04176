//! Following a halted peer's handovers to its fork, when nobody gives this validator the headers that lead there.
//!
//! A peer may hold back the handovers which show that a fork is spent. So a validator does this only once it has stood
//! still for a while, which it does not while any honest peer is ahead with its blocks. It follows one peer at a time, and
//! each only once in a long while, so liars cannot keep it checking signatures.

use std::collections::BTreeSet;

use tessel_protocol::{Handover, Height, Offence, ValidatorId};

use crate::chain::Blocks;
use crate::context::Context;
use crate::message::Request;
use crate::notice::Notice;
use crate::way::Way;

const STOOD_SLOTS: u32 = 3;
/// A peer that does not answer in so many slots is given up.
const SILENT_SLOTS: u32 = 3;
const RETRY_SLOTS: u32 = 64;

#[derive(Default)]
pub(super) struct Pursuit {
    /// The last final header, and for how many slots it has been that.
    anchored: Height,
    stood_slots: u32,
    tried: BTreeSet<ValidatorId>,
    lead: Option<Lead>,
}

/// A fork that a peer has shown, and its handovers so far.
struct Lead {
    peer: ValidatorId,
    epoch: u32,
    offence: Offence,
    way: Way,
    silent_slots: u32,
}

impl Lead {
    fn ask(&self, cx: &mut Context) {
        cx.ask(self.peer, Request::Handover { closed: self.way.furthest().epoch().number });
    }
}

impl Pursuit {
    /// A slot has begun.
    pub fn enter(&mut self, cx: &mut Context, blocks: &Blocks) {
        let anchored = blocks.anchor().height();
        let has_stood = std::mem::replace(&mut self.anchored, anchored) == anchored;
        self.stood_slots = if has_stood { self.stood_slots.saturating_add(1) } else { 0 };
        if self.stood_slots.is_multiple_of(RETRY_SLOTS) {
            self.tried.clear();
        }
        self.lead.take_if(|lead| {
            lead.silent_slots += 1;
            !has_stood || lead.silent_slots > SILENT_SLOTS
        });
        self.lead.iter().for_each(|lead| lead.ask(cx));
    }

    /// A peer has shown an offence of a later epoch, which cannot be checked yet.
    pub fn on_offence(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        peer: ValidatorId,
        epoch: u32,
        offence: &Offence,
    ) {
        let is_stuck = cx.peers.me().is_some() && !blocks.is_halted() && self.stood_slots >= STOOD_SLOTS;
        if is_stuck && self.lead.is_none() && self.tried.insert(peer) {
            let way = Way::known(blocks.store(), &cx.chain);
            self.lead.insert(Lead { peer, epoch, offence: offence.clone(), way, silent_slots: 0 }).ask(cx);
        }
    }

    pub fn on_handover(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        closed: u32,
        handover: Option<&Handover>,
    ) {
        let is_awaited = |lead: &mut Lead| lead.peer == from && lead.way.furthest().epoch().number == closed;
        let Some(lead) = self.lead.take_if(is_awaited) else { return };
        let Lead { epoch, offence, way, .. } = lead;
        if let Some(handover) = handover {
            // One that does not follow may be an honest peer's, on another branch.
            if let Ok(way) = way.follow(vec![handover.clone()]) {
                self.lead.insert(Lead { peer: from, epoch, offence, way, silent_slots: 0 }).ask(cx);
            }
        } else if let Some(Ok(offence)) = way.furthest().in_epoch(epoch).map(|chain| offence.verify(&chain)) {
            cx.notify(Notice::LaterFork { way: way.into(), epoch, offence });
        }
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture;

    use super::*;
    use crate::testing::{Bench, Ledger};

    #[test]
    fn b1155_only_a_validator_that_stands_still_follows_a_peer_and_only_by_true_handovers() {
        let Bench { cx, blocks, .. } = &mut Bench::on(&Ledger::with(fixture::PARAMETERS));
        let terms = fixture::terms(&cx.chain, fixture::PARAMETERS, &[], &[]);
        let handover = fixture::handover(&cx.chain, fixture::header(&cx.chain, None, 1), terms, 0);
        let (later, mut forged) = (cx.chain.after(&handover).unwrap(), handover.clone());
        forged.terms.parameters.deposit += 1;
        let [first, second] = [0, 1].map(|branch| fixture::quorum(&later, fixture::justify(2, 3, branch)));
        let (fork, mut pursuit) = (Offence::votes(first, second), Pursuit::default());
        let mut leads_to_fork = |pursuit: &mut Pursuit, peer, handover: &Handover| {
            pursuit.on_offence(cx, blocks, ValidatorId(peer), 1, &fork);
            pursuit.on_handover(cx, ValidatorId(peer), 0, Some(handover));
            pursuit.on_handover(cx, ValidatorId(peer), 1, None);
            pursuit.enter(cx, blocks);
            crate::testing::Effects::take(cx).notices.iter().any(|it| matches!(it, Notice::LaterFork { .. }))
        };
        assert!((0..STOOD_SLOTS).all(|_| !leads_to_fork(&mut pursuit, 1, &handover)));
        assert!(!leads_to_fork(&mut pursuit, 1, &forged));
        assert!(!leads_to_fork(&mut pursuit, 1, &handover), "a liar gets one try");
        assert!(leads_to_fork(&mut pursuit, 2, &handover));
    }
}
