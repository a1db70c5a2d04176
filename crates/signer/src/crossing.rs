//! E4 to E6: going from one epoch to the next.
//!
//! Only votes under one origin conflict, so each epoch begins with blank marks. The danger is a record that *looks* as if
//! it had never been there: one that was made anew, from an empty disk, while the node was catching up through an earlier
//! epoch. So a record is carried only if its *witness* shows that it is older than the origin. That is a block which met a
//! challenge of a run that had this record. No earlier run can have signed over the hash of a descendant of that block.

use std::sync::Arc;

use tessel_protocol::{Chain, Checkpoint, Marks};

use crate::history::History;
use crate::{Assurance, Signer, SignerError};

impl Signer {
    /// Goes on to this epoch, whose handover is synced, and never signs in an earlier one again. A record of an earlier
    /// epoch is carried if `is_witnessed`: its [witness](Self::witness) is the origin or an ancestor. Otherwise it counts as none.
    /// The call may be repeated for the same epoch, once more is known of the witness.
    pub fn enter(&mut self, chain: Arc<Chain>, is_witnessed: bool) -> Result<(), SignerError> {
        if chain.epoch().number > self.chain.epoch().number {
            (self.shares, self.ended, self.chain) = ([None; 2], chain.origin().round, Arc::clone(&chain));
            self.me = self.chain.members().number_of(&self.vote_key).unwrap_or(self.me);
            self.owed = self.marks().unwrap_or_default();
        }
        if let Some(witness) = self.witness_to_carry()
            && is_witnessed
            && chain.epoch().id() == self.chain.epoch().id()
        {
            // A witness's descendant is one too, and the handovers alone show an origin to be an ancestor of later ones.
            let witness = if witness == chain.at_genesis().origin() { witness } else { chain.origin() };
            self.record.save_with(self.record.history()?.moved_to(self.blank().epoch), Some(witness))?;
        }
        Ok(())
    }

    /// The witness of a sound record that is still in an earlier epoch.
    pub fn witness_to_carry(&self) -> Option<Checkpoint> {
        self.view().witness_to_carry()
    }

    /// Whether a sound record was left in an earlier epoch, since it had been made by rejoining and had no witness yet.
    pub fn record_lacks_a_witness(&self) -> bool {
        self.view().lacks_a_witness()
    }

    pub(crate) fn record_is_earlier(&self) -> bool {
        self.record.history().is_ok_and(|it| it.epoch_number() < self.chain.epoch().number)
    }

    /// Whether a sound record has been in a later epoch than the store has reached.
    pub fn record_is_ahead(&self) -> bool {
        self.record.history().is_ok_and(|it| it.epoch_number() > self.chain.epoch().number)
    }

    /// E5: the caller vouches that `met` is this epoch's origin or an ancestor, and met a challenge that was drawn in this
    /// run. So no earlier run has signed here, whatever the disk is.
    pub fn cross(&mut self, met: Checkpoint) -> Result<(), SignerError> {
        let witness = self.history().ok().and(self.witness()).unwrap_or(met);
        self.raise_with(self.blank(), Some(witness))?;
        self.vouch(Assurance::Sure)
    }

    pub fn witness(&self) -> Option<Checkpoint> {
        self.record.witness()
    }

    /// E6: this final block met a challenge that was drawn in this run. A record that has a witness keeps the older one.
    pub fn note_witness(&mut self, met: Checkpoint) -> Result<(), SignerError> {
        if self.history().is_ok() && self.witness().is_none() {
            self.raise_with(self.blank(), Some(met))?;
        }
        Ok(())
    }

    /// The epoch that the record is of, whether or not it counts.
    pub fn record_epoch(&self) -> u32 {
        self.record.salvaged().epoch_number()
    }

    /// The record's marks in that epoch, if it counts there.
    pub fn record_marks(&self) -> Option<Marks> {
        self.record.history().ok().map(|history| history.marks)
    }

    /// That of a key which has signed nothing in this epoch.
    pub(crate) fn blank(&self) -> History {
        History { epoch: Some(self.chain.epoch().id()).filter(|it| it.number > 0), ..History::default() }
    }

    /// The record, if it counts in this epoch.
    pub(crate) fn history(&self) -> Result<&History, SignerError> {
        let history = self.record.history()?;
        let (record, store) = (history.epoch_number(), self.chain.epoch().number);
        (history.epoch == self.blank().epoch)
            .then_some(history)
            .ok_or(SignerError::OtherEpoch { record, store })
    }

    /// What is known of this epoch, even if it is not to be trusted.
    pub(crate) fn salvaged(&self) -> History {
        Some(self.record.salvaged()).filter(|it| it.epoch == self.blank().epoch).unwrap_or(self.blank())
    }
}
