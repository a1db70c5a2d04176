//! L12: whether the record is known to be no old image.
//!
//! That is kept in the mirror and never on the disk, where an image would bring it back. So a reboot ends it, and a
//! handover does not.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tessel_protocol::{Marks, Round, Time};

use crate::{Signer, SignerError};

const FOUNDERS_GRACE_MS: u64 = 60_000;

#[derive(
    Debug,
    Default,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Assurance {
    #[default]
    Unsure,
    /// It is unsure too, but its operator has told it to wait for no witnesses.
    Risked,
    Sure,
}

impl Signer {
    /// Of the record in its own epoch, which the store may have yet to reach.
    pub fn assurance(&self) -> Assurance {
        self.record.history().map_or(Assurance::Unsure, |_| self.record.mirror.assurance)
    }

    /// Whether an assurance outlasts this process.
    pub fn has_mirror(&self) -> bool {
        self.record.mirror.has_memory()
    }

    /// Takes the operator's word. `Sure` says that the disk has not been restored, wiped or replaced since the validator was last sure.
    pub fn vouch(&mut self, word: Assurance) -> Result<(), SignerError> {
        let history = *self.record.history()?;
        if word == Assurance::Sure {
            self.record.mirror.raise_floor(Marks::default(), history)?;
        }
        self.assure(word)
    }

    /// The same with no floor, so that the validator still sits out.
    pub fn assure(&mut self, assurance: Assurance) -> Result<(), SignerError> {
        let history = *self.record.history()?;
        self.record.mirror.assurance = self.record.mirror.assurance.max(assurance);
        Ok(self.record.mirror.write(history)?)
    }

    /// Takes back the word that it need wait for no witnesses. Says whether there was one.
    pub fn withdraw_risk(&mut self) -> Result<bool, SignerError> {
        let is_risked = self.assurance() == Assurance::Risked;
        if is_risked {
            self.record.mirror.doubt();
            self.assure(Assurance::Unsure)?;
        }
        Ok(is_risked)
    }

    /// If a founder starts well after the genesis and has signed nothing, a copy of its home may have run in its place.
    pub fn doubt_a_late_founder(&mut self, now: Time) -> Result<(), SignerError> {
        let is_late_founder = self.is_unused_after_the_start(now) && self.record_epoch() == 0;
        if is_late_founder && self.assurance() == Assurance::Sure && self.mirrored().is_none() {
            self.record.mirror.doubt();
            self.assure(Assurance::Unsure)?;
        }
        Ok(())
    }

    /// Whether it is enough that the operator never restores a disk. That says nothing of a lost record, or of a copy that
    /// has run elsewhere. The original of such a copy stays unused through any number of handovers.
    pub fn takes_standing_word(&self, now: Time) -> bool {
        self.record_marks().is_some() && !self.is_unused_after_the_start(now)
    }

    fn is_unused_after_the_start(&self, now: Time) -> bool {
        now > self.chain.genesis().start + FOUNDERS_GRACE_MS && !self.record.was_used()
    }

    /// The store keeps a held block of this round, with which the epoch is still open. If no earlier life can have got
    /// further, the disk has caught up with them all. The record is first raised to the mirror's floor, so that it can be
    /// vouched for after the next reboot. Returns that floor, if the validator has just become sure.
    pub fn note_held(&mut self, round: Round) -> Result<Option<Marks>, SignerError> {
        let floor = self.marks().and(self.record.mirror.floor(self.blank().epoch));
        match floor.filter(|floor| floor.proposal <= round && self.assurance() != Assurance::Sure) {
            Some(floor) => {
                self.rejoin(floor, floor.proposal)?;
                self.assure(Assurance::Sure).map(|()| Some(floor))
            }
            None => Ok(None),
        }
    }
}
