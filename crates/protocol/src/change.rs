//! E8: how validators agree on other parameters.
//!
//! No state counts approvals. A block carries all of them at once, in one signature, so a node can judge it under any
//! rules, and one that passes over it needs only the terms.
//!
//! [`Change::check`] and [`ChangeCertificate::verify`] say which a block may hold, and `docs/vectors-changes.json` pins that.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{if_present, next};
use crate::{
    Chain, Hash, ParameterError, Parameters, Pay, Registry, Rules, Signature, Signers, Slot, Statement,
};

/// What operators approve. They must agree on every field.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(Serialize, Deserialize, ToSchema)]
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
    /// The registry holds the validators' share of the fees, since earlier verifiers know every byte of the parameters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<ShareChange>,
}

/// In percent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShareChange {
    pub from: u8,
    pub to: u8,
}

/// The byte that says whether there is a deadline also says whether there is a share, so earlier changes keep their ids.
impl BorshSerialize for Change {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.deadline.is_some()) + 2 * u8::from(self.share.is_some());
        BorshSerialize::serialize(&(self.from, self.to, self.earliest, flags), writer)?;
        if_present(&self.deadline, writer).and_then(|()| if_present(&self.share, writer))
    }
}

impl BorshDeserialize for Change {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (from, to, earliest, flags @ 0..4u8) = next(reader)? else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let deadline = (flags & 1 != 0).then(|| next(reader)).transpose()?;
        let share = (flags & 2 != 0).then(|| next(reader)).transpose()?;
        Ok(Self { from, to, earliest, deadline, share })
    }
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
    #[error("validators get no share of the fees under version {0} of the rules; change the rules first")]
    NoPay(Rules),
    #[error("the validators' share must change, and be at most {} percent", Pay::MOST_SHARE)]
    Share,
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
        let (Self { from, to, earliest, deadline, share }, least) = (*self, chain.rules().max(Rules::V4));
        if to == *chain.parameters() && share.is_none() {
            return Err(ChangeError::Made);
        }
        if from != *chain.parameters() {
            return Err(ChangeError::Stale);
        }
        if to.rules < least {
            return Err(ChangeError::OldRules { given: to.rules, least });
        }
        to.check()?;
        // A node that lacks rules 9 must be able to read the change that brings them.
        if share.is_some() && from.rules < Rules::V9 {
            return Err(ChangeError::NoPay(from.rules));
        }
        if share.is_some_and(|it| it.to == it.from || it.to > Pay::MOST_SHARE) {
            return Err(ChangeError::Share);
        }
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

    /// What [`Self::check`] cannot tell: whether it starts from the share that the chain has.
    pub fn check_share(&self, registry: &Registry) -> Result<(), ChangeError> {
        let present = registry.pay.map_or(Pay::FIRST_SHARE, |pay| pay.share);
        self.share.is_none_or(|it| it.from == present).then_some(()).ok_or(ChangeError::Stale)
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
