//! E8: who is ready for which change, and adding that up for a block.
//!
//! Invariant: this validator approves only the change that its operator has named, and only if this release can run
//! it. It holds one approval of each peer, for a few slots, so no peer can displace another's.
//!
//! Each validator tells everyone, once in a slot. So any leader can make the change, and any node can say who is missing.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_protocol::{Approval, Change, ChangeCertificate, Hash, Operation, Rules, Share, Signers, Slot};
use tessel_protocol::{Chain, Time, ValidatorId};

use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Recipients, Support};
use crate::message::Message;
use crate::work::Task;

/// A validator withdraws by falling silent for this long.
const KEPT_SLOTS: u32 = 3;
/// A count takes a look at every validator, and a sum a signature check, so peers cannot set either off.
const COUNTS_PER_SLOT: u32 = 8;

struct Heard {
    approval: Approval,
    id: Hash,
    /// Not checked, until there are enough.
    share: Share,
    at: Time,
}

#[derive(Default)]
pub struct Approvals {
    /// What the operator has approved.
    own: Option<Change>,
    /// When everyone was last told, and what.
    told: Option<(Slot, Approval)>,
    heard: BTreeMap<ValidatorId, Heard>,
    counted_at: Option<Time>,
    /// As of then, the strongest first.
    support: Arc<[Support]>,
    is_summing: bool,
    sum: Option<ChangeCertificate>,
}

impl Approvals {
    pub fn set_own(&mut self, cx: &Context, change: Option<Change>) {
        self.own = change.filter(|change| change.to.rules <= Rules::NEWEST);
        self.heard.retain(|&from, _| Some(from) != cx.peers.me());
        self.told = None;
    }

    /// E1: what was signed in the last epoch counts for nothing.
    pub fn enter_epoch(&mut self) {
        *self = Self { own: self.own, ..Self::default() };
    }

    pub fn on_approval(&mut self, cx: &Context, from: ValidatorId, approval: Approval, share: Share) {
        if approval.change.check(&cx.chain).is_ok() {
            self.heard.insert(from, Heard { approval, id: approval.change.id(), share, at: cx.now });
        }
    }

    /// Time goes by the last final block, on which validators agree whatever their clocks say.
    pub fn review(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        sign: impl FnOnce(&Approval) -> Option<Share>,
    ) {
        // A change of the share alone leaves the parameters as they were, so only the registry shows that it was made.
        let is_due = |change: &Change| {
            let registry = || blocks.registry(blocks.root().header.as_deref());
            change.share.is_none() || registry().is_some_and(|it| change.check_share(&it).is_ok())
        };
        let own =
            self.own.filter(|change| change.check_approvable(&cx.chain, cx.slot()).is_ok()).filter(is_due);
        if blocks.is_halted() || (own.is_none() && self.heard.is_empty() && self.support.is_empty()) {
            return;
        }
        let slot = blocks.anchor().date(&cx.chain).slot;
        if let Some((approval, me)) = own.map(|change| Approval::new(change, slot)).zip(cx.peers.me())
            && self.told.is_none_or(|(turn, told)| turn != cx.turn() || is_news(cx, slot, told, approval))
            && let Some(share) = sign(&approval)
        {
            self.told = Some((cx.turn(), approval));
            self.on_approval(cx, me, approval, share);
            cx.send(Recipients::Everyone, Message::Approval { approval: approval.into(), share });
        }
        let pause = cx.chain.slot_duration() / COUNTS_PER_SLOT;
        if self.counted_at.is_none_or(|at| cx.now.distance_to(at) >= pause) {
            self.counted_at = Some(cx.now);
            self.count(cx);
            self.add_up(cx, slot);
        }
    }

    fn count(&mut self, cx: &Context) {
        let kept = KEPT_SLOTS * cx.chain.slot_duration();
        self.heard.retain(|&from, it| cx.now.distance_to(it.at) < kept && cx.peers.trusts(from));
        let mut by_id = BTreeMap::new();
        for (&from, Heard { approval, id, .. }) in &self.heard {
            let approvers = || Signers::none(cx.chain.members().width());
            let new = || Support { change: approval.change, approvers: approvers() };
            by_id.entry(id).or_insert_with(new).approvers.insert(from);
        }
        let mut support = Vec::from_iter(by_id.into_values());
        support.sort_by_cached_key(|it| std::cmp::Reverse(it.approvers.count()));
        self.support = support.into();
    }

    /// Each validator counts once, so only the strongest change can have a quorum.
    fn add_up(&mut self, cx: &mut Context, slot: Slot) {
        let is_due = |it: &&Support| {
            it.change.earliest <= slot && it.approvers.count() >= it.change.needed(&cx.chain, slot)
        };
        let due = self.support.first().filter(is_due).map(|it| Approval::new(it.change, slot));
        self.sum.take_if(|sum| due.is_none_or(|due| due.change != sum.approval.change));
        let Some(approval) = due.filter(|_| !self.is_summing) else { return };
        let needed = approval.change.needed(&cx.chain, slot);
        if self.sum.as_ref().is_none_or(|sum| sum.approval != approval || sum.signers.count() < needed) {
            let alike = self.heard.iter().filter(|(_, it)| it.approval == approval);
            let shares = Vec::from_iter(alike.map(|(&from, it)| (from, it.share)));
            if shares.len() >= needed {
                self.is_summing = true;
                cx.work(Task::SumApprovals { approval, shares });
            }
        }
    }

    pub fn on_summed(&mut self, cx: &mut Context, sum: Option<ChangeCertificate>, liars: Vec<ValidatorId>) {
        liars.into_iter().for_each(|liar| cx.distrust(liar));
        (self.sum, self.is_summing) = (sum, false);
    }

    pub fn has_a_quorum(&self, chain: &Chain) -> bool {
        self.support.first().is_some_and(|it| it.approvers.count() >= chain.quorum())
    }

    /// For a block that this validator is about to cut.
    pub fn operations(&self) -> Vec<Operation> {
        Vec::from_iter(self.sum.clone().map(Operation::Change))
    }

    pub fn support(&self) -> Arc<[Support]> {
        Arc::clone(&self.support)
    }
}

/// A new period is told at once, but not each of those that a node passes as it catches up.
fn is_news(cx: &Context, final_slot: Slot, told: Approval, approval: Approval) -> bool {
    told != approval && cx.slot() <= final_slot + KEPT_SLOTS
}

#[cfg(test)]
mod tests;
