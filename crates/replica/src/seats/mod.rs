//! E9 to E12: getting orders, answers to the roll call and accusations into blocks.
//!
//! Invariant: every operation that it hands a leader has had its signatures verified. Whether a block may hold one is
//! decided when that is cut. What this node must get in goes to the coming leaders in every slot, until it is final or void.
//!
//! `requests` holds what owners and candidates have signed, and `presence` adds the members' answers up. `fetching` gets a
//! registry that a snapshot has passed over. `standby` says whether this node validates at all.

mod fetching;
mod presence;
mod requests;
mod standby;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_consensus::Signal;
use tessel_ledger::State;
use tessel_protocol::{
    Chain, Enactment, Evidence, Operation, Registry, Rules, SeatRequest, Slot, ValidatorId, Verified,
};
use tessel_signer::Signatory;

use self::fetching::Fetching;
use self::presence::Presence;
use self::requests::Requests;
pub use self::standby::Standby;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Output, Recipients, Step};
use crate::message::Message;
use crate::work::{accounts, of_tip};

/// How many offences a peer is shown in a slot.
const MOST_SHOWN: usize = 4;

#[derive(Default)]
pub struct Seats {
    requests: Requests,
    pub presence: Presence,
    pub fetching: Fetching,
    /// By epoch, as long as it names anyone whom no final block has convicted.
    evidence: BTreeMap<u32, Arc<Evidence>>,
    /// The peers that have been shown some of that since everything was last passed on.
    told: BTreeSet<ValidatorId>,
    /// The slot in which everything was last passed on, and the epoch that the root was building in.
    passed_on: Option<(Slot, u32)>,
}

/// What a child of the root would be judged by.
struct Footing {
    chain: Chain,
    slot: Slot,
    registry: Arc<Registry>,
    state: State,
}

impl Footing {
    /// `None` under rules that have no seats.
    fn of(cx: &Context, blocks: &Blocks) -> Option<Self> {
        let root = Some(blocks.root()).filter(|_| cx.chain.rules() >= Rules::V6 && !blocks.is_halted())?;
        Some(Self {
            chain: cx.chain.building_on(root.checkpoint.round),
            slot: root.date(&cx.chain).closed + 1,
            registry: blocks.registry(root.header.as_deref())?,
            state: blocks.root_state().clone(),
        })
    }

    fn allows(&self, request: &SeatRequest) -> bool {
        Enactment::allows(&self.chain, self.slot, &self.registry, request, accounts(&self.state)).is_ok()
    }

    fn accusations(&self, evidence: &Evidence) -> impl Iterator<Item = Operation> {
        let epoch = evidence.epoch_number();
        let named =
            evidence.charges.iter().flat_map(|it| it.culprits.iter().map(|&culprit| (culprit, &it.offence)));
        named
            .filter(move |&(culprit, _)| {
                self.registry.suspect(&self.chain, self.slot, epoch, culprit).is_ok()
            })
            .map(move |(culprit, offence)| Operation::Accuse { epoch, culprit, offence: offence.clone() })
    }
}

impl Seats {
    /// Takes up the evidence on the disk.
    pub fn start(cx: &Context, blocks: &Blocks) -> Self {
        let stored = |epoch| Some((epoch, blocks.store().evidence_in(&cx.chain.in_epoch(epoch)?)?));
        Self { evidence: (0..=cx.chain.epoch().number).filter_map(stored).collect(), ..Self::default() }
    }

    /// E1: answers to the last roll call count for nothing.
    pub fn enter_epoch(&mut self) {
        self.presence = Presence::default();
    }

    pub fn on_accused(&mut self, evidence: Arc<Evidence>) {
        self.evidence.insert(evidence.epoch_number(), evidence);
    }

    /// E11: a peer has shown that it is in the present epoch, so no spent fork can halt it. Nodes compare notes only on
    /// that epoch, so it is shown the offences of earlier ones until a final block has convicted.
    pub fn on_status(&mut self, cx: &mut Context, blocks: &Blocks, peer: ValidatorId) {
        let present = cx.chain.epoch().number;
        if self.evidence.range(..present).next().is_some()
            && let Some(footing) = Footing::of(cx, blocks)
            && self.told.insert(peer)
        {
            let harmless = self.evidence.range(..present).filter(|(_, it)| !it.halts(&cx.chain));
            let open = harmless.flat_map(|(_, evidence)| footing.accusations(evidence));
            for accusation in Vec::from_iter(open.take(MOST_SHOWN)) {
                if let Operation::Accuse { epoch, offence, .. } = accusation
                    && let Some(then) = cx.chain.in_epoch(epoch)
                {
                    cx.send_in(then.epoch().id(), Recipients::One(peer), Message::Offence(offence));
                }
            }
        }
    }

    /// From a client, or from a follower.
    pub fn on_submitted(&mut self, request: Verified<SeatRequest>) {
        self.requests.on_own(request);
    }

    pub fn on_request(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        request: &SeatRequest,
    ) {
        if let Some(footing) = Footing::of(cx, blocks) {
            self.requests.on_peers(cx, &footing, from, request);
        }
    }

    /// `signer` is given if its node is with the chain, and so should answer the roll call. `leaders` are the coming ones, or
    /// a follower's upstreams.
    pub fn review(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        signer: Option<&Signatory>,
        leaders: impl FnOnce(&Context) -> Vec<ValidatorId>,
    ) {
        let Some(footing) = Footing::of(cx, blocks) else { return };
        let now = (cx.turn(), footing.chain.epoch().number);
        let is_due = self.passed_on.replace(now) != Some(now);
        self.told.retain(|_| !is_due);
        if !is_due && !self.requests.has_news() {
            return;
        }
        let (leaders, is_level) = (leaders(cx), now.1 == cx.chain.epoch().number);
        self.evidence.retain(|_, evidence| !is_level || footing.accusations(evidence).next().is_some());
        self.requests.drop_spent(cx, &footing);
        if let Some(signer) = signer.filter(|_| is_due && is_level && cx.chain.is_calling(footing.slot)) {
            self.answer(cx, &footing.registry, signer, &leaders);
        }
        for request in self.requests.pass_on(is_due) {
            cx.send(Recipients::Some(leaders.clone()), Message::Seat(request.shared()));
        }
    }

    /// E10.
    fn answer(&mut self, cx: &mut Context, registry: &Registry, signer: &Signatory, leaders: &[ValidatorId]) {
        if let Some(me) = cx.peers.me().filter(|me| !registry.present.contains(me)) {
            let Some(share) = signer.sign_presence() else { return };
            self.presence.on_answer(cx, me, share);
            cx.send(Recipients::Some(leaders.into()), Message::Present(share));
        } else if registry.candidate(&signer.vote_key()).is_some_and(|it| !it.ready)
            && let Some(Ok(request)) = signer.sign_readiness().map(|it| it.verify(&cx.chain, registry))
        {
            self.requests.on_own(request);
        }
    }

    /// For a block that this validator is about to cut.
    pub fn operations(&self, cx: &Context, blocks: &Blocks) -> Vec<Operation> {
        let Some(footing) = Footing::of(cx, blocks) else { return Vec::new() };
        let accusations = self.evidence.values().flat_map(|it| footing.accusations(it));
        let others = self.presence.sum.iter().cloned().chain(self.requests.operations());
        accusations.take(Operation::MOST_PER_BODY / 2).chain(others).collect()
    }
}

/// E7: a leaver may be the only one to hold the certificates that closed its epoch, and without it the others may have no
/// quorum there. So it shows them to the new set in every slot, until it has seen that make a block final.
pub fn bid_farewell(cx: &mut Context, blocks: &Blocks, signer: &Signatory) -> Step {
    let closed = cx.chain.epoch().number.checked_sub(1).and_then(|it| cx.chain.in_epoch(it));
    if let Some(closed) = closed.filter(|_| blocks.anchor().checkpoint == cx.chain.origin())
        && signer.is_on_duty()
        && signer.seat().is_none()
        && closed.members().number_of(&signer.vote_key()).is_some()
    {
        let best = Some(of_tip(&blocks.store().in_epoch(closed.epoch().number))?.into());
        let shown = Arc::new(Message::Signal { signal: Signal::Certified, best });
        cx.output(Output::Farewell(shown.tagged(closed.epoch().id())));
    }
    Ok(())
}
