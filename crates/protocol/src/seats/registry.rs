//! What the chain remembers of seats, beside the members that its handovers name.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::FROZEN_EPOCHS;
use crate::encoding::{if_any_left, if_present};
use crate::{Address, Chain, Hash, Pay, Rules, Slot, Terms, ValidatorEntry, ValidatorId, bls};

#[derive(Debug, Default, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Registry {
    /// Ascending. A founder with no owner and no fault has none.
    pub seats: Vec<Tenure>,
    /// The members who have answered this epoch's roll call.
    pub present: BTreeSet<ValidatorId>,
    /// Oldest first. No owner is in it twice.
    pub queue: Vec<Pending>,
    /// The keys that have left and still answer for their offences, oldest first.
    pub departed: Vec<Departure>,
    /// Those of the last closing block, if it changed the set.
    pub terms: Option<Terms>,
    /// From the first block under version 9 of the rules on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "if_present", deserialize_with = "if_any_left")]
    pub pay: Option<Pay>,
}

/// A member's standing.
#[derive(Debug, Default, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Tenure {
    pub number: ValidatorId,
    pub owner: Option<Address>,
    /// The IP:PORT that it joined with.
    #[schema(value_type = Option<String>)]
    pub address: Option<SocketAddr>,
    /// How many roll calls in a row it has not answered.
    pub missed: u32,
    /// It leaves as soon as the set can spare it.
    pub convicted: bool,
}

/// An order that waits for a handover: to join, to leave, or with both parts to rotate.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = PendingOrder)]
pub struct Pending {
    pub owner: Address,
    /// In which it was queued.
    pub epoch: u32,
    pub leaves: Option<ValidatorId>,
    pub candidate: Option<Candidate>,
}

#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Candidate {
    pub validator: ValidatorEntry,
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// Its node has answered this epoch's roll call. Otherwise it is not seated.
    pub ready: bool,
    /// How many roll calls in a row it has not answered.
    pub missed: u32,
    /// Its owner has taken the join back, and the next handover drops it.
    pub cancelled: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Departure {
    pub number: ValidatorId,
    pub name: String,
    pub vote_key: bls::PublicKey,
    pub owner: Option<Address>,
    pub reason: Exit,
    /// Before it left, or since.
    pub convicted: bool,
    /// The first without it.
    pub epoch: u32,
    /// The deposit answers for it until this slot. From version 7 of the rules on, it also does for 31 epochs.
    pub thaws: Slot,
}

/// Why a key has left.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    Convicted,
    Absent,
    Rotated,
    Left,
}

impl Registry {
    /// How many may wait to join. Members' orders do not count, so nobody can crowd those out.
    pub const MOST_JOINERS: usize = 256;
    /// No registry's encoding is longer.
    pub const MOST_BYTES: usize = 1 << 20;

    /// As a header has it. That of the empty one is all zeros, as under rules that have no seats.
    pub fn hash(&self) -> Hash {
        if *self == Self::default() { Hash::ZERO } else { Hash::of("tessel/registry", self) }
    }

    pub fn tenure(&self, number: ValidatorId) -> Option<&Tenure> {
        self.seats.binary_search_by_key(&number, |it| it.number).ok().map(|at| &self.seats[at])
    }

    pub(super) fn tenure_mut(&mut self, number: ValidatorId) -> &mut Tenure {
        let at = self.seats.binary_search_by_key(&number, |it| it.number).unwrap_or_else(|at| {
            self.seats.insert(at, Tenure { number, ..Tenure::default() });
            at
        });
        &mut self.seats[at]
    }

    pub fn seat_of(&self, owner: Address) -> Option<&Tenure> {
        self.seats.iter().find(|it| it.owner == Some(owner))
    }

    pub fn candidates(&self) -> impl Iterator<Item = &Candidate> {
        self.queue.iter().filter_map(|it| it.candidate.as_ref())
    }

    pub(super) fn candidates_mut(&mut self) -> impl Iterator<Item = &mut Candidate> {
        self.queue.iter_mut().filter_map(|it| it.candidate.as_mut())
    }

    pub fn candidate(&self, vote_key: &bls::PublicKey) -> Option<&Candidate> {
        self.candidates().find(|it| it.validator.vote_key == *vote_key)
    }
}

impl Departure {
    pub fn thawing_epoch(&self) -> u32 {
        self.epoch.saturating_add(FROZEN_EPOCHS)
    }

    /// E11: whether the key still answers for its offences in a block of this slot.
    pub fn is_frozen(&self, chain: &Chain, slot: Slot) -> bool {
        self.is_frozen_in(chain.rules(), chain.epoch().number, slot)
    }

    pub(super) fn is_frozen_in(&self, rules: Rules, epoch: u32, slot: Slot) -> bool {
        slot < self.thaws || (rules >= Rules::V7 && epoch < self.thawing_epoch())
    }
}

impl Pending {
    pub(super) fn is_cancelled(&self) -> bool {
        self.candidate.as_ref().is_some_and(|it| it.cancelled)
    }
}
