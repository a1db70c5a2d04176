//! How one epoch names the validators and parameters of the next, and how a verifier follows that.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::genesis::{check_keys, check_names, is_proper};
use crate::{Chain, Epoch, EpochId, FinalityProof, Hash, Members, ParameterError, Parameters, ProofError};
use crate::{MAX_VALIDATORS, Role, Rules, Slot, ValidatorEntry, ValidatorId};

/// What a closing block commits to about the next epoch.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The number of the epoch that begins.
    pub epoch: u32,
    /// The hash of the origin of the epoch that closes. So one origin's hash vouches for all earlier handovers.
    pub previous_origin: Hash,
    /// The root of the tree over the hashes of the final headers of the epoch before the one that closes, if any.
    pub blocks: Hash,
    pub parameters: Parameters,
    /// Ascending.
    pub left: Vec<ValidatorId>,
    /// Ascending, at numbers that were vacant.
    pub seated: Vec<Seat>,
}

#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seat {
    pub number: ValidatorId,
    pub validator: ValidatorEntry,
}

/// E4: proof that a closing block is final, with the terms that it commits to.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    pub finality: FinalityProof,
    pub terms: Terms,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TermsError {
    #[error("its block does not close the epoch on these terms")]
    NotCommitted,
    #[error("its terms follow another epoch")]
    OtherOrigin,
    #[error("its terms name rules of before version 4")]
    OldRules,
    #[error("by its terms {0}")]
    Parameters(#[from] ParameterError),
    #[error(
        "its terms remove somebody who has no seat, give out a number that is not free, or are out of order"
    )]
    Numbers,
    #[error("its terms leave no validator, or seat one whose name or keys a genesis could not have")]
    Validators,
}

impl Handover {
    /// The epoch that it claims to begin.
    pub fn begins(&self) -> EpochId {
        EpochId { number: self.terms.epoch, origin: self.finality.header.checkpoint().hash }
    }
}

impl Terms {
    pub fn hash(&self) -> Hash {
        Hash::of("tessel/terms", self)
    }

    pub(crate) fn keeps_the_set(&self) -> bool {
        self.left.is_empty() && self.seated.is_empty()
    }

    /// Everything that takes no signature arithmetic. Returns the new members.
    fn check(&self, closing: &Epoch) -> Result<Members, TermsError> {
        if closing.number.checked_add(1) != Some(self.epoch) || self.previous_origin != closing.origin.hash {
            return Err(TermsError::OtherOrigin);
        }
        if self.parameters.rules < Rules::V4 {
            return Err(TermsError::OldRules);
        }
        self.parameters.check()?;
        if self.keeps_the_set() {
            return Ok(closing.members.clone());
        }
        let (old, seated) = (&closing.members, || self.seated.iter().map(|seat| seat.number));
        let is_in_order = self.left.is_sorted_by(|a, b| a < b) && seated().is_sorted_by(|a, b| a < b);
        let is_free = |number: ValidatorId| number.index() < MAX_VALIDATORS && !old.contains(number);
        if !is_in_order || !self.left.iter().all(|&number| old.contains(number)) || !seated().all(is_free) {
            return Err(TermsError::Numbers);
        }
        let members = old.changed(&self.left, &self.seated);
        let entries = || members.iter().map(|(_, entry)| entry);
        let is_good = entries().next().is_some()
            && check_keys(entries()).and(check_names(entries())).is_ok()
            && self.seated.iter().all(|seat| is_proper(seat.validator.network_key));
        is_good.then_some(members).ok_or(TermsError::Validators)
    }
}

impl Chain {
    /// E2: the first block of this slot or a later one closes the epoch.
    pub fn closing_slot(&self) -> Option<Slot> {
        let slots = Some(self.parameters().epoch_slots).filter(|&slots| slots > 0)?;
        self.slot_of(self.epoch().beat).0.checked_add(slots).map(Slot)
    }

    /// E2: the terms unless a change is made or a seat moves. No rules so far fill `blocks` in.
    pub fn next_terms(&self) -> Terms {
        Terms {
            epoch: self.epoch().number.saturating_add(1),
            previous_origin: self.origin().hash,
            blocks: Hash::ZERO,
            parameters: *self.parameters(),
            left: Vec::new(),
            seated: Vec::new(),
        }
    }

    /// The chain in the next epoch, if this one's quorum made the handover final.
    pub fn after(&self, handover: &Handover) -> Result<Self, ProofError> {
        handover.finality.clone().verify(self)?;
        self.on_terms_of(handover)
    }

    /// The same, if its block is known to be final.
    pub(crate) fn on_terms_of(&self, Handover { finality, terms }: &Handover) -> Result<Self, ProofError> {
        let header = &finality.header;
        if header.role() != (Role::Closing { terms: terms.hash() }) {
            return Err(TermsError::NotCommitted.into());
        }
        let members = terms.check(self.epoch())?;
        let epoch = Epoch {
            number: terms.epoch,
            origin: header.checkpoint(),
            height: header.height,
            // The first new beat begins no earlier than the closing block's ends, so it is in no slot that is closed.
            beat: self.recount(header.beat, terms.parameters.blocks_per_slot.into()),
            state: header.state,
            peers: self.peers().changed(&[], &terms.seated),
            newcomers: terms.seated.iter().map(|seat| seat.number).collect(),
            members,
            parameters: terms.parameters,
        };
        Ok(self.entering(epoch, terms).ok_or(TermsError::Validators)?)
    }

    /// The chain in the epoch to which these lead from the genesis. With none, it stays in this one.
    pub fn through(&self, handovers: &[Handover]) -> Result<Self, ProofError> {
        let start = if handovers.is_empty() { self } else { self.at_genesis() };
        handovers.iter().try_fold(start.clone(), |chain, handover| chain.after(handover))
    }

    /// Takes a file's handovers out of it, and returns the chain against which the rest is to be verified. A proof's
    /// `verify` does not do this by itself, since its beats and its validators' numbers mean something only in that chain.
    pub fn following(&self, handovers: &mut Vec<Handover>) -> Result<Self, ProofError> {
        self.through(&std::mem::take(handovers))
    }
}
