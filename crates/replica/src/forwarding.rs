//! Getting clients' transfers to the next proposer, again and again until they are final.
//!
//! Every transfer of a slot passes through one validator, which is the narrowest place in the
//! system. So it is spared what it does not need: transfers that are already in a block, and a
//! datagram and a signature check for each one while there is still time to gather several.

use std::sync::Arc;

use tessel_ledger::{Forward, Origin};
use tessel_protocol::{SignedTransfer, Slot, Time, ValidatorId, Verified};

use crate::chain::{Block, Stage};
use crate::interface::Step;
use crate::unchecked::Unchecked;
use crate::work::Task;
use crate::{Message, Phase, Recipients, Replica};

/// How long into a slot to send again what its block left out, and then all that is not justified.
const RENEW_MS: [u64; 2] = [1_000, 2_600];
const CHECKED_AT_ONCE: usize = 1_024;
/// In the last so long before a slot, nothing waits for company.
const HURRY_MS: u64 = 500;
/// Before that, a sender rests for this fraction of the time left, and a proposer for this one.
const SENDING_REST: u64 = 3;
const CHECKING_REST: u64 = 25;
/// With so many datagrams to send, or transfers to check, resting would gain little.
const ENOUGH_TO_SEND: usize = 4;
const ENOUGH_TO_CHECK: usize = 256;
/// A proposer forgets a forwarded transfer after so many slots. Its origin will not have.
const FORWARDED_SLOTS: u64 = 3;

#[derive(Default)]
pub struct Forwarding {
    unchecked: Unchecked,
    checking: bool,
    /// No transfers are sent, or checked, before these times.
    next_round: Time,
    next_check: Time,
    /// The slot of the last renewal, and how many it has had.
    renewed: (Slot, usize),
}

impl Replica {
    /// Points the pool at the next slot's proposer. Until one says that it is present, the
    /// best-ranked steward is the best guess.
    pub(crate) fn aim(&mut self) {
        let (slot, me) = (self.cx.slot(), self.me());
        let target = match &mut self.validator {
            Some(validator) => {
                validator.rules.expected_proposer(slot + 1).unwrap_or(self.roster.stewards(slot + 1)[0])
            }
            None => self.cx.peers.in_turn(slot),
        };
        self.pool.aim(slot + 1, Some(target).filter(|&target| Some(target) != me).as_slice());
        if self.renewal_due().is_some_and(|due| due <= self.cx.now) {
            let last = self.cx.now >= self.cx.chain.start_of(slot) + self.cx.chain.scaled(RENEW_MS[1]);
            self.forwarding.renewed = (slot, 1 + usize::from(last));
            let justified = self.blocks.ancestry(self.blocks.head());
            let hopeful = self.blocks.tree.values().filter(|block| !last && block.header.slot == slot);
            let blocks = justified.chain(hopeful).filter_map(|block| block.executed());
            self.pool.renew(&blocks.map(|executed| Arc::clone(&executed.transfers)).collect::<Vec<_>>());
            self.pool.forget_peers_before(self.cx.now - FORWARDED_SLOTS * self.cx.chain.slot_ms());
        }
    }

    fn renewals(&self) -> usize {
        if self.forwarding.renewed.0 == self.cx.slot() { self.forwarding.renewed.1 } else { 0 }
    }

    /// Nothing is renewed while the slot's block is on its way: most of it would be in that block.
    pub(crate) fn renewal_due(&self) -> Option<Time> {
        let slot = self.cx.slot();
        let coming = |block: &Block| {
            block.header.slot == slot && matches!(block.stage, Stage::Waiting | Stage::Executing)
        };
        let turn =
            if self.blocks.tree.values().any(coming) { self.renewals().max(1) } else { self.renewals() };
        RENEW_MS.get(turn).map(|&ms| self.cx.chain.start_of(slot) + self.cx.chain.scaled(ms))
    }

    /// When there are next transfers to send or to check.
    pub(crate) fn forwarding_due(&self) -> Option<Time> {
        let Forwarding { unchecked, checking, next_round, next_check, .. } = &self.forwarding;
        let sending = self.pool.next_forward().map(|due| due.max(*next_round));
        sending.into_iter().chain((!checking && !unchecked.is_empty()).then_some(*next_check)).min()
    }

    pub(crate) fn forward(&mut self) {
        // Neither lies more than a slot ahead, unless the clock has jumped back.
        let rested = |until: Time| !(self.cx.now + 1..self.cx.now + self.cx.chain.slot_ms()).contains(&until);
        let (sends, checks) = (rested(self.forwarding.next_round), rested(self.forwarding.next_check));
        if checks || self.forwarding.unchecked.len() >= ENOUGH_TO_CHECK {
            self.check_transfers();
        }
        let round = if sends { self.pool.forward(self.cx.now) } else { Vec::new() };
        if !round.is_empty() {
            self.forwarding.next_round =
                if round.len() < ENOUGH_TO_SEND { self.rest(SENDING_REST) } else { self.cx.now };
        }
        for Forward { to, batch, transfers } in round {
            if !self.blocks.is_halted() {
                self.cx.send(Recipients::One(to), Message::Transfers { batch, transfers });
            }
        }
    }

    /// The time after a fraction of what is left until the next slot's hurry.
    fn rest(&self, fraction: u64) -> Time {
        let hurry = self.cx.chain.start_of(self.cx.slot() + 1) - self.cx.chain.scaled(HURRY_MS);
        self.cx.now + hurry.since(self.cx.now) / fraction
    }

    /// Queues a peer's transfers. Without room it gives no acknowledgment, and the peer sends them again.
    pub(crate) fn on_transfers(&mut self, from: ValidatorId, batch: u32, transfers: &[SignedTransfer]) {
        // A node that is behind will not propose, and cannot even tell which of them are final already.
        if self.phase() == Phase::CatchingUp || !self.forwarding.unchecked.has_room(from, transfers.len()) {
            return;
        }
        for signed in transfers {
            let id = signed.transfer.id();
            let held = self.pool.offer_again(&id, Origin::Peer(from), self.cx.now).is_some();
            let justified = self.blocks.ancestry(self.blocks.head()).filter_map(|block| block.executed());
            let included = justified.take(2).any(|block| block.transfers.position(&id).is_some());
            if !held
                && !included
                && let Ok((_, sender)) = self.pool.screen(&signed.transfer)
            {
                self.forwarding.unchecked.push(from, signed.transfer.nonce - sender.nonce, *signed);
            }
        }
        self.cx.send(Recipients::One(from), Message::Received { batch });
    }

    /// Checks one batch at a time. Batches grow by themselves under load.
    fn check_transfers(&mut self) {
        if self.forwarding.checking || self.forwarding.unchecked.is_empty() {
            return;
        }
        let (senders, transfers) = self.forwarding.unchecked.take(CHECKED_AT_ONCE);
        (self.forwarding.checking, self.forwarding.next_check) = (true, self.rest(CHECKING_REST));
        self.cx.work(Task::CheckTransfers { senders, transfers });
    }

    pub(crate) fn on_checked_transfers(
        &mut self,
        checked: Vec<(ValidatorId, Option<Verified<SignedTransfer>>)>,
    ) -> Step {
        for (sender, transfer) in checked {
            match transfer {
                // A refusal needs no answer: the origin reaches the same one from its own state.
                Some(transfer) => _ = self.pool.admit(transfer, Origin::Peer(sender), self.cx.now),
                None => self.distrust(sender)?,
            }
        }
        self.forwarding.checking = false;
        Ok(())
    }
}
