//! Check, record, and only then sign.

use std::sync::Arc;

use tessel_protocol::{Certificate, Chain, Checkpoint, Marks, Reached, Share, Signature, SigningKey};
use tessel_protocol::{Slot, Statement, ValidatorId, Verified, Vote};

use crate::history::History;
use crate::record::Record;
use crate::{Medium, SignerError};

/// S8: how far a vote or proposal may be ahead of the last slot that a quorum is known to have reached.
/// With two, a block that skips one failed slot needs no more proof than its parent's certificate.
pub const LEAD_SLOTS: u32 = 2;

/// A validator's key, behind its record. It has no `Debug`, so the key cannot reach a log.
pub struct Signer {
    chain: Arc<Chain>,
    me: ValidatorId,
    key: Box<dyn SigningKey>,
    pub(crate) record: Record,
    /// The signatures of the record's two votes, which are repeated until answered (L8).
    shares: [Option<(Vote, Share)>; 2],
    /// S8: the last slot that a quorum's signatures have shown it to have reached.
    reached: Slot,
    /// For [`Self::check`]: the join of the marks that were found or raised, and of all that was signed.
    owed: Marks,
}

impl Signer {
    /// Reads the record, if there is one, and checks that both it and the key are this validator's.
    pub fn open(
        chain: Arc<Chain>,
        me: ValidatorId,
        key: Box<dyn SigningKey>,
        medium: Box<dyn Medium>,
    ) -> Result<Self, SignerError> {
        let record = Record::open(medium, chain.id(), me)?;
        let owed = record.history().map(|history| history.marks).unwrap_or_default();
        let signer = Self { chain, me, key, record, shares: [None; 2], reached: Slot(0), owed };
        let harmless = Statement::Probe;
        if !signer.chain.is_signed_by(&signer.chain.only(me), &harmless, &signer.signature(&harmless)?) {
            return Err(SignerError::WrongKey(me));
        }
        Ok(signer)
    }

    pub fn id(&self) -> ValidatorId {
        self.me
    }

    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    /// `None` if there is no record to trust. The signer then signs nothing.
    pub fn marks(&self) -> Option<Marks> {
        self.record.history().ok().map(|history| history.marks)
    }

    /// Raises the marks to at least `floor`, durably, and creates the record if there is none.
    /// The caller vouches that `floor` covers all that this key has signed and the record lacks.
    pub fn raise(&mut self, floor: Marks) -> Result<(), SignerError> {
        self.owed = self.owed.join(floor);
        self.record.raise(floor)
    }

    /// Raises the marks of an existing record as a precaution. It still [denies](Self::denies) the
    /// votes that it passes over.
    pub fn skip_to(&mut self, floor: Marks) -> Result<(), SignerError> {
        let history = self.record.history()?.skipping_to(floor);
        self.owed = self.owed.join(floor);
        self.record.save(history)
    }

    /// Whether the record says that `vote` was never signed. If it was, the record is an old copy.
    pub fn denies(&self, vote: &Vote) -> bool {
        self.record.history().is_ok_and(|history| history.denies(vote))
    }

    /// Makes a record that lacks `vote` count as none, durably, until [`Self::raise`].
    pub fn give_up_record(&mut self, vote: &Vote) -> Result<(), SignerError> {
        self.record.save(History { lacks: Some(Marks::default().after(vote)), ..*self.record.history()? })
    }

    /// Whether there is no record because it was given up.
    pub fn record_is_behind(&self) -> bool {
        self.record.lacks().is_some()
    }

    /// S8: the last slot that a quorum is known to have reached.
    pub fn reached(&self) -> Slot {
        self.reached
    }

    /// S8: a quorum that votes in a slot has reached it, or is about to.
    pub fn see_certificate(&mut self, certificate: &Verified<Certificate>) {
        self.reached = self.reached.max(certificate.vote.target().slot);
    }

    pub fn see_reached(&mut self, reached: &Verified<Reached>) {
        self.reached = self.reached.max(reached.slot);
    }

    /// S8: says that this validator's clock has reached `slot`. That binds it to nothing, so it needs no record.
    pub fn sign_reached(&self, slot: Slot) -> Share {
        self.share(&Statement::Reached(slot))
    }

    /// S5: signs a vote that is above the marks, or repeats the last vote of its kind.
    pub fn sign_vote(&mut self, vote: Vote) -> Result<Share, SignerError> {
        let (mut history, kind) = (*self.record.history()?, usize::from(vote.is_finalize()));
        if history.votes[kind] != Some(vote) {
            if !history.marks.permit(&vote) {
                return Err(SignerError::UnsafeVote { vote: vote.span(), marks: history.marks });
            }
            // A finalize vote follows a certificate for its slot, so it needs no lead.
            self.refuse_beyond(if vote.is_finalize() { 0 } else { LEAD_SLOTS }, vote.target().slot)?;
            history.marks = history.marks.after(&vote);
            history.votes[kind] = Some(vote);
            self.record.save(history)?;
        }
        let share = match self.shares[kind] {
            Some((signed, share)) if signed == vote => share,
            _ => self.share(&Statement::Vote(vote)),
        };
        self.shares[kind] = Some((vote, share));
        self.owed = self.owed.after(&vote);
        Ok(share)
    }

    /// Signs a proposal for a slot after the last one's, or repeats the last one.
    pub fn sign_proposal(&mut self, block: Checkpoint) -> Result<Signature, SignerError> {
        let history = *self.record.history()?;
        if history.proposal != Some(block) {
            if block.slot <= history.marks.proposal {
                return Err(SignerError::UnsafeProposal { slot: block.slot, mark: history.marks.proposal });
            }
            self.refuse_beyond(LEAD_SLOTS, block.slot)?;
            let marks = Marks { proposal: block.slot, ..history.marks };
            self.record.save(History { marks, proposal: Some(block), ..history })?;
        }
        self.owed.proposal = self.owed.proposal.max(block.slot);
        self.signature(&Statement::Proposal(block))
    }

    /// What must hold between any two calls: the last write is synced, and the marks have never fallen
    /// and cover every signature given out.
    pub fn check(&self) -> Result<(), String> {
        match self.record.history() {
            Ok(History { marks, .. }) if marks.join(self.owed) != *marks => {
                Err(format!("the signer's marks are {marks:?}, and must cover {:?}", self.owed))
            }
            Ok(_) | Err(SignerError::NoRecord) => Ok(()),
            Err(_) => Err("the signer holds marks that are not synced".into()),
        }
    }

    /// S8.
    fn refuse_beyond(&self, lead_slots: u32, slot: Slot) -> Result<(), SignerError> {
        let reached = self.reached;
        if slot <= reached + lead_slots { Ok(()) } else { Err(SignerError::TooEarly { slot, reached }) }
    }

    fn share(&self, statement: &Statement) -> Share {
        self.key.sign(&self.chain.message(statement))
    }

    fn signature(&self, statement: &Statement) -> Result<Signature, SignerError> {
        self.chain.scheme().aggregate(&[&self.share(statement)]).ok_or(SignerError::WrongKey(self.me))
    }
}
