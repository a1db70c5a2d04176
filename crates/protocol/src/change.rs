//! E8: how validators agree on other parameters.
//!
//! No state counts approvals. A block carries all of them at once, in one signature, so a node can judge it under any
//! rules, and one that passes over it needs only the terms.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Chain, Hash, ParameterError, Parameters, Rules, Signature, Signers, Slot, Statement};

/// What operators approve. They must agree on every field.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// It is void while the chain has any others, so an approval that was left behind cannot undo a later change.
    pub from: Parameters,
    pub to: Parameters,
    /// No block of an earlier slot makes it.
    pub earliest: Slot,
    /// From this slot on a quorum is enough.
    #[serde(default)]
    pub deadline: Option<Slot>,
}

/// A change, and when it was approved. An epoch may last for ever, so an approval must lapse for it to be withdrawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Approval {
    pub change: Change,
    /// It counts in blocks of this period and the next.
    pub period: u32,
}

/// An approval, signed by every validator in `signers`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ChangeCertificate {
    pub approval: Approval,
    pub signers: Signers,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("the chain has these parameters already")]
    Made,
    #[error("it starts from other parameters than the chain has now")]
    Stale,
    #[error("it names version {given} of the rules, which must be {least} or later")]
    OldRules { given: Rules, least: Rules },
    #[error(transparent)]
    Parameters(#[from] ParameterError),
    #[error("`deposit` and `seats` mean nothing under version {0} of the rules, and cannot change")]
    NoSeats(Rules),
    #[error("`epoch_slots` cannot be 0 under these rules, since no deposit would ever thaw")]
    Endless,
    #[error("its deadline is before its earliest slot")]
    Deadline,
    #[error("it may not be made before slot {0}")]
    Early(Slot),
    #[error("its approvals are not of this period or the last")]
    Lapsed,
    #[error("{signers} validators approve it, and it needs {needed}")]
    TooFew { signers: usize, needed: usize },
    #[error("the signature is not that of the listed validators in this epoch")]
    BadSignature,
    #[error("a block that makes a change can hold no other operation")]
    Second,
    #[error(
        "beats are counted from the genesis, and with so many in a slot their numbers would soon run out, which stops \
         the chain for good; at its age it can have at most {0} blocks in a slot"
    )]
    Beats(u32),
}

impl Change {
    pub fn id(&self) -> Hash {
        Hash::of("tessel/change", self)
    }

    /// Whether this epoch could close on it. The rules that it names may be later than this release has.
    pub fn check(&self, chain: &Chain) -> Result<(), ChangeError> {
        let (Self { from, to, earliest, deadline }, least) = (*self, chain.rules().max(Rules::V4));
        if to == *chain.parameters() {
            return Err(ChangeError::Made);
        }
        if from != *chain.parameters() {
            return Err(ChangeError::Stale);
        }
        if to.rules < least {
            return Err(ChangeError::OldRules { given: to.rules, least });
        }
        to.check()?;
        if to.rules <= Rules::V5 && (to.deposit, to.seats) != (from.deposit, from.seats) {
            return Err(ChangeError::NoSeats(to.rules));
        }
        // A chain that came to version 7 with no timed epochs has never seated anyone.
        let may_hold_deposits = from.rules == Rules::V6 || (from.rules >= Rules::V7 && from.epoch_slots > 0);
        if to.rules >= Rules::V7 && to.epoch_slots == 0 && may_hold_deposits {
            return Err(ChangeError::Endless);
        }
        deadline.is_none_or(|deadline| earliest <= deadline).then_some(()).ok_or(ChangeError::Deadline)
    }

    /// Whether a validator may approve it in this slot. More blocks in a slot must leave an eighth of the beats' numbers.
    pub fn check_approvable(&self, chain: &Chain, slot: Slot) -> Result<(), ChangeError> {
        self.check(chain)?;
        let most =
            (u32::MAX / 8 * 7 / slot.max(self.earliest).0.max(1)).max(self.from.blocks_per_slot.into());
        if u32::from(self.to.blocks_per_slot) <= most { Ok(()) } else { Err(ChangeError::Beats(most)) }
    }

    /// How many must approve it, for a block of this slot. Five sixths leave a quorum that can run the new rules even
    /// if a sixth only said so.
    pub fn needed(&self, chain: &Chain, slot: Slot) -> usize {
        let is_overdue = self.deadline.is_some_and(|deadline| deadline <= slot);
        if is_overdue { chain.quorum() } else { (5 * chain.size()).div_ceil(6) }
    }
}

impl Approval {
    pub const PERIOD_SLOTS: u32 = 8;

    /// As a validator gives it whose last final block is of this slot.
    pub fn new(change: Change, slot: Slot) -> Self {
        Self { change, period: slot.0 / Self::PERIOD_SLOTS }
    }

    pub fn statement(&self) -> Statement {
        Statement::Approve { change: self.change.id(), period: self.period }
    }
}

impl ChangeCertificate {
    /// Whether a block of this epoch and slot may carry it.
    pub fn verify(&self, chain: &Chain, slot: Slot) -> Result<(), ChangeError> {
        let Approval { change, period } = self.approval;
        change.check(chain)?;
        if slot < change.earliest {
            return Err(ChangeError::Early(change.earliest));
        }
        if !matches!((slot.0 / Approval::PERIOD_SLOTS).checked_sub(period), Some(0 | 1)) {
            return Err(ChangeError::Lapsed);
        }
        let (signers, needed) = (self.signers.count(), change.needed(chain, slot));
        if signers < needed {
            return Err(ChangeError::TooFew { signers, needed });
        }
        let is_signed = chain.is_signed_by(&self.signers, &self.approval.statement(), &self.signature);
        is_signed.then_some(()).ok_or(ChangeError::BadSignature)
    }
}
