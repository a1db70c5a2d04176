//! When the bodies of an era may go.
//!
//! A validator needs proof that others can read every block which it would drop. Each hashes those blocks with a challenge,
//! and it compares that with its own copy. The provers must be most of the keepers, and [so many](proofs_needed) in all.
//! Others may stand in for the remaining keepers, but only if their lots are lower than its own. So no two nodes prune on
//! each other's proof, and while a keeper is away the next in line goes on holding the era.
//!
//! A follower cannot reach the keepers, and nobody counts on its copy. It only waits until an upstream offers the blocks.
//! So does a standby, which leaves alone its seat's eras and any that it has proved to others while it was active.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tessel_protocol::{Hash, Height, Time, ValidatorId};
use tessel_store::Heights;

use super::History;
use super::census::Census;
use super::stock::{within, without};
use crate::chain::Blocks;
use crate::context::Context;
use crate::era::{Era, keeper_count, proofs_needed};
use crate::interface::Step;
use crate::message::{Audit, Holding, Request};
use crate::notice::Notice;

/// Proofs count for so long, or for as long as a busy chain takes to make an era. Reading one takes an eighth of that at most.
const LEAST_AUDIT_SLOTS: u32 = 16;

#[derive(Default)]
pub(super) struct Audits(BTreeMap<Era, Auditing>);

struct Auditing {
    audit: Audit,
    id: Hash,
    began_at: Time,
    /// `None` for a peer that has been asked, and has not answered.
    proofs: BTreeMap<ValidatorId, Option<Hash>>,
    asked_in_this_slot: BTreeSet<ValidatorId>,
    /// That of this node's own copy.
    digest: Option<Hash>,
}

impl Auditing {
    fn provers(&self) -> impl Iterator<Item = ValidatorId> {
        let is_true = |peer, proof| self.digest.is_some_and(|it| Some(Audit::proof(it, peer)) == proof);
        self.proofs.iter().filter(move |(peer, proof)| is_true(**peer, **proof)).map(|(peer, _)| *peer)
    }
}

impl Audits {
    /// A slot has begun.
    pub fn enter(&mut self, cx: &Context) {
        let slots = LEAST_AUDIT_SLOTS.max(cx.limits.era_blocks / cx.chain.beats_per_slot());
        self.0.retain(|_, it| cx.now.distance_to(it.began_at) <= slots * cx.chain.slot_duration());
        self.0.values_mut().for_each(|it| it.asked_in_this_slot.clear());
    }

    pub fn on_digest(&mut self, audit: Hash, digest: Hash) {
        self.0.values_mut().filter(|it| it.id == audit).for_each(|it| it.digest = Some(digest));
    }
}

impl History {
    /// Asks for proof from those who say that they have the era's spare bodies, once they would be enough.
    pub(super) fn audit(&mut self, cx: &mut Context, blocks: &Blocks, era: Era) -> Step {
        let runs = Holding::of(&self.held_to_spare(era), era.heights(), false).runs;
        let Some(census) = self.censuses.get(&era).filter(|_| !runs.is_empty() && cx.peers.me().is_some())
        else {
            return Ok(());
        };
        let mut audit = Audit { challenge: Hash::ZERO, runs };
        let holders = census.holders_of(&audit.heights());
        if !are_enough(cx, census, &holders) {
            return Ok(());
        }
        if self.audits.0.get(&era).is_none_or(|it| it.audit.runs != audit.runs) {
            let last = Era::of(&cx.limits, blocks.reported().height() + 1).start() - 1;
            let Some(header) = blocks.store().final_header(last)? else { return Ok(()) };
            audit.challenge = header.checkpoint().hash;
            let (id, (proofs, asked_in_this_slot, digest)) = (audit.id(), Default::default());
            self.audits
                .0
                .insert(era, Auditing { audit, id, began_at: cx.now, proofs, asked_in_this_slot, digest });
        }
        let Some(auditing) = self.audits.0.get_mut(&era) else { return Ok(()) };
        for holder in holders {
            if auditing.proofs.entry(holder).or_default().is_none()
                && auditing.asked_in_this_slot.insert(holder)
            {
                cx.ask(holder, Request::Audit(auditing.audit.clone()));
            }
        }
        self.read_own(cx, blocks, era);
        Ok(())
    }

    pub fn on_proof(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        audit: Hash,
        proof: Hash,
    ) {
        if let Some((&era, auditing)) = self.audits.0.iter_mut().find(|(_, it)| it.id == audit)
            && let Some(awaited @ None) = auditing.proofs.get_mut(&from)
        {
            *awaited = Some(proof);
            self.read_own(cx, blocks, era);
        }
    }

    /// Only once there are proofs to check, since an era may wait long for its keepers.
    fn read_own(&mut self, cx: &mut Context, blocks: &Blocks, era: Era) {
        if let Some((me, auditing)) = cx.peers.me().zip(self.audits.0.get(&era))
            && auditing.digest.is_none()
            && 2 * auditing.proofs.values().flatten().count() > keeper_count(&cx.chain)
        {
            self.proving.ask(me, era, &auditing.audit);
            self.read_on(cx, blocks);
        }
    }

    /// Prunes as much of the era as the census and the proofs allow.
    pub(super) fn prune_if_safe(&mut self, cx: &mut Context, era: Era, census: &Census) {
        let spare = self.held_to_spare(era);
        if !census.is_fresh(cx) || !self.stock.spare().overlaps(&era.heights()) {
            return;
        }
        if cx.peers.me().is_some() {
            let proved = self.proved(cx, era, census).unwrap_or_default();
            (&spare & &proved).into_iter().for_each(|run| self.prune(cx, run));
        } else if without(&spare, &census.offered()).is_empty() {
            self.prune(cx, era.heights());
        }
    }

    /// A prover counts only if it still says that it has the blocks.
    fn proved(&self, cx: &Context, era: Era, census: &Census) -> Option<Heights> {
        let auditing = self.audits.0.get(&era)?;
        let heights = auditing.audit.heights();
        let provers = &census.holders_of(&heights) & &auditing.provers().collect();
        are_enough(cx, census, &provers).then_some(heights)
    }

    pub(super) fn prune(&mut self, cx: &mut Context, heights: Range<Height>) {
        self.audits.0.remove(&Era::of(&cx.limits, heights.start));
        self.stock.on_pruned(heights.clone());
        cx.notify(Notice::Spare(heights));
    }

    pub(super) fn awaits_proofs(&self, cx: &Context, era: Era, census: &Census) -> bool {
        census.is_fresh(cx) && self.audits.0.contains_key(&era)
    }

    pub(super) fn needs_stand_ins(&self, cx: &Context, era: Era, census: &Census) -> bool {
        let spare = self.held_to_spare(era);
        !spare.is_empty() && are_most_keepers(cx, census, &census.holders_of(&spare))
    }

    fn held_to_spare(&self, era: Era) -> Heights {
        &within(self.stock.spare(), era.heights()) & &within(self.stock.held(), era.heights())
    }
}

fn are_enough(cx: &Context, census: &Census, holders: &BTreeSet<ValidatorId>) -> bool {
    are_most_keepers(cx, census, holders) && holders.len() >= proofs_needed(&cx.chain)
}

fn are_most_keepers(cx: &Context, census: &Census, holders: &BTreeSet<ValidatorId>) -> bool {
    2 * holders.iter().filter(|&&holder| census.is_keeper(holder)).count() > keeper_count(&cx.chain)
}
