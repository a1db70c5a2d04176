//! E9, E10: a key that waits for a seat, has one, or has left it.

use std::sync::Arc;

use tessel_protocol::{Chain, Checkpoint, Hash, SeatRequest, Share, SigningKey, Statement, ValidatorId, bls};

use crate::record::Record;
use crate::{Medium, Memory, Signer, SignerError};

impl Signer {
    /// As [`Self::open_mirrored`], for a key that is no founder's. `key` must be the secret of `vote_key`.
    pub fn open_newcomer(
        chain: Arc<Chain>,
        vote_key: bls::PublicKey,
        key: Box<dyn SigningKey>,
        medium: Box<dyn Medium>,
        memory: Option<Box<dyn Memory>>,
    ) -> Result<Self, SignerError> {
        // Its record is older than its seat. So that bears a number which comes from the key, and which no seat can have.
        let [low, high, ..] = Hash::of("tessel/newcomer", &vote_key).0;
        let label = ValidatorId(u16::from_le_bytes([low, high | 0x80]));
        Ok(Self::with(Record::open(medium, memory, &chain, label)?, chain, (label, vote_key), key))
    }

    pub fn vote_key(&self) -> bls::PublicKey {
        self.vote_key
    }

    /// Its number, if it is a member of the epoch that it is in.
    pub fn seat(&self) -> Option<ValidatorId> {
        self.chain.members().get(self.me).filter(|it| it.vote_key == self.vote_key).map(|_| self.me)
    }

    /// E6: this final block met a challenge that was drawn in this run. A key with no seat has signed nothing in this
    /// epoch, so it can begin a record here, which that block carries into later ones.
    pub fn stand_by(&mut self, met: Checkpoint) -> Result<(), SignerError> {
        if self.seat().is_some() || self.is_witnessed() {
            Ok(())
        } else {
            self.raise_with(self.blank(), Some(met))
        }
    }

    fn is_witnessed(&self) -> bool {
        self.history().is_ok() && self.witness().is_some()
    }

    /// An answer to the roll call binds to nothing, so it needs no record.
    pub fn sign_presence(&self) -> Share {
        self.share(&Statement::Present)
    }

    /// A candidate's answer, once it has a record that will count in the next epoch.
    pub fn sign_readiness(&self) -> Option<SeatRequest> {
        let signature = self.is_witnessed().then(|| self.signature(&Statement::Present))?.ok()?;
        Some(SeatRequest::Ready { vote_key: self.vote_key, epoch: self.chain.epoch().number, signature })
    }
}
