//! A node's handle on its signer, wherever that is.

use std::sync::Arc;

use tessel_protocol::{Approval, Certificate, Chain, Checkpoint, Handover, Marks, Round, SeatRequest, Share};
use tessel_protocol::{Signature, SkipCertificate, Statement, ValidatorId, Verified, Vote, bls};

use crate::remote::{Client, Line, Order};
use crate::{Answer, Assurance, Loss, RecordView, Request, Signer, SignerError};

/// A method with no comment is the [`Signer`]'s of the same name. It returns once the record is synced. No getter makes a call.
pub struct Signatory {
    place: Place,
    /// The node's epoch. A remote signer may be in another, and then has no record for this one.
    chain: Arc<Chain>,
    me: ValidatorId,
    vote_key: bls::PublicKey,
    /// As of the last call.
    view: RecordView,
}

enum Place {
    Here(Box<Signer>),
    Remote(Box<Client>),
}

impl From<Signer> for Signatory {
    fn from(signer: Signer) -> Self {
        let (chain, me, vote_key, view) =
            (Arc::clone(&signer.chain), signer.me, signer.vote_key, signer.view());
        Self { place: Place::Here(signer.into()), chain, me, vote_key, view }
    }
}

impl Signatory {
    /// It is off duty until it [takes up a session](Self::take_up_session).
    pub fn remote(chain: Arc<Chain>, vote_key: bls::PublicKey, line: Arc<dyn Line>) -> Self {
        let me = chain.members().number_of(&vote_key).unwrap_or(ValidatorId(u16::MAX));
        Self {
            place: Place::Remote(Client::new(line).into()),
            chain,
            me,
            vote_key,
            view: RecordView::default(),
        }
    }

    pub fn is_remote(&self) -> bool {
        matches!(self.place, Place::Remote(_))
    }

    /// Whether this node acts for the key. With a remote signer, that ends with the session that it has taken up.
    pub fn is_on_duty(&self) -> bool {
        match &self.place {
            Place::Here(_) => true,
            Place::Remote(client) => client.is_in_session(),
        }
    }

    /// Takes up a new session, if the line has one, and says so. The record may have changed in any way since the last
    /// one. So the caller must [enter](Self::enter) its epoch, and start as after a restart (L12).
    pub fn take_up_session(&mut self) -> bool {
        let Place::Remote(client) = &mut self.place else { return false };
        client.take_up_session(&self.chain, &mut self.view)
    }

    /// Whether no other node has had anything signed, up to a moment within this call.
    pub fn confirm_duty(&mut self) -> bool {
        let Place::Remote(client) = &mut self.place else { return true };
        client.order(&self.chain, Order::Look, &mut self.view).is_ok()
    }

    fn ask(&mut self, request: Request) -> Result<Answer, SignerError> {
        match &mut self.place {
            Place::Here(signer) => {
                let answer = signer.serve(request);
                self.view = signer.view();
                answer
            }
            Place::Remote(client) => client.ask(&self.chain, request, &mut self.view),
        }
    }

    /// For a request that is repeated until it has its effect, so that a refusal is no failure.
    fn offer(&mut self, request: Request) -> Result<Answer, SignerError> {
        self.ask(request).or_else(|error| if error.is_fatal() { Err(error) } else { Ok(Answer::Done) })
    }

    pub fn id(&self) -> ValidatorId {
        self.me
    }

    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    pub fn vote_key(&self) -> bls::PublicKey {
        self.vote_key
    }

    /// The number that this node validates under. It has none while it is off duty.
    pub fn seat(&self) -> Option<ValidatorId> {
        let is_seated = self.chain.members().get(self.me).is_some_and(|it| it.vote_key == self.vote_key);
        (is_seated && self.is_on_duty()).then_some(self.me)
    }

    pub fn marks(&self) -> Option<Marks> {
        self.view.marks
    }

    pub fn mirrored(&self) -> Option<Marks> {
        self.view.mirrored
    }

    pub fn assurance(&self) -> Assurance {
        self.view.assurance
    }

    pub fn loss(&self) -> Option<Loss> {
        self.view.loss
    }

    pub fn last_votes(&self) -> Vec<Vote> {
        self.view.last_votes()
    }

    pub fn skipped(&self) -> Round {
        self.view.skipped
    }

    pub fn kept(&self) -> Round {
        self.view.kept
    }

    pub fn witness(&self) -> Option<Checkpoint> {
        self.view.witness
    }

    pub fn witness_to_carry(&self) -> Option<Checkpoint> {
        self.view.witness_to_carry()
    }

    pub fn record_lacks_a_witness(&self) -> bool {
        self.view.lacks_a_witness()
    }

    pub fn record_is_ahead(&self) -> bool {
        self.view.is_ahead
    }

    pub fn record_is_behind(&self) -> bool {
        self.view.is_behind()
    }

    pub fn denies(&self, vote: &Vote) -> bool {
        self.view.denies(self.chain.origin(), vote)
    }

    /// Of a statement that has just been signed. A remote signer's disk cannot be seen from here.
    pub fn has_synced(&self, statement: &Statement) -> bool {
        match &self.place {
            Place::Here(signer) => signer.has_synced(statement),
            Place::Remote(_) => true,
        }
    }

    pub fn check(&self) -> Result<(), String> {
        match &self.place {
            Place::Here(signer) => signer.check(),
            Place::Remote(_) => Ok(()),
        }
    }

    pub fn see_certificate(&mut self, certificate: &Verified<Certificate>) {
        match &mut self.place {
            Place::Here(signer) => signer.see_certificate(certificate),
            Place::Remote(client) => client.see(certificate.into()),
        }
    }

    pub fn see_skip(&mut self, certificate: &Verified<SkipCertificate>) {
        match &mut self.place {
            Place::Here(signer) => signer.see_skip(certificate),
            Place::Remote(client) => client.see(certificate.into()),
        }
    }

    pub fn sign_vote(&mut self, vote: Vote) -> Result<Share, SignerError> {
        self.ask(Request::SignVote(vote))?.share()
    }

    pub fn sign_proposal(&mut self, block: Checkpoint) -> Result<Signature, SignerError> {
        match self.ask(Request::SignProposal(block))? {
            Answer::Signature(signature) => Ok(signature),
            _ => Err(SignerError::NoAnswer),
        }
    }

    pub fn sign_keep(&mut self, round: Round) -> Result<Share, SignerError> {
        self.ask(Request::SignKeep(round))?.share()
    }

    pub fn sign_skip(&mut self, round: Round) -> Result<Share, SignerError> {
        self.ask(Request::SignSkip(round))?.share()
    }

    pub fn sign_entry(&mut self, round: Round) -> Result<Share, SignerError> {
        self.ask(Request::SignEntry(round))?.share()
    }

    pub fn sign_approval(&self, approval: &Approval) -> Option<Share> {
        match &self.place {
            Place::Here(signer) => Some(signer.sign_approval(approval)),
            Place::Remote(client) => {
                client.consult(&self.chain, Request::SignApproval(*approval))?.share().ok()
            }
        }
    }

    pub fn sign_presence(&self) -> Option<Share> {
        match &self.place {
            Place::Here(signer) => Some(signer.sign_presence()),
            Place::Remote(client) => client.consult(&self.chain, Request::SignPresence)?.share().ok(),
        }
    }

    pub fn sign_readiness(&self) -> Option<SeatRequest> {
        match &self.place {
            Place::Here(signer) => signer.sign_readiness(),
            Place::Remote(client) => match client.consult(&self.chain, Request::SignReadiness)? {
                Answer::Ready(request) => Some(*request),
                _ => None,
            },
        }
    }

    pub fn note_skip(&mut self, round: Round) -> Result<(), SignerError> {
        self.ask(Request::NoteSkip(round)).map(drop)
    }

    pub fn note_held(&mut self, round: Round) -> Result<Option<Marks>, SignerError> {
        Ok(if let Answer::Sure(floor) = self.offer(Request::NoteHeld(round))? { Some(floor) } else { None })
    }

    pub fn note_witness(&mut self, met: Checkpoint) -> Result<(), SignerError> {
        let is_news = self.view.marks.is_some() && self.view.witness.is_none();
        if is_news { self.offer(Request::NoteWitness(met)).map(drop) } else { Ok(()) }
    }

    pub fn raise(&mut self, floor: Marks) -> Result<(), SignerError> {
        self.ask(Request::Raise(floor)).map(drop)
    }

    pub fn rejoin(&mut self, floor: Marks, kept: Round) -> Result<(), SignerError> {
        self.ask(Request::Rejoin { floor, kept }).map(drop)
    }

    pub fn mirror_floor(&mut self, floor: Marks) -> Result<(), SignerError> {
        self.ask(Request::MirrorFloor(floor)).map(drop)
    }

    pub fn cross(&mut self, met: Checkpoint) -> Result<(), SignerError> {
        self.ask(Request::Cross(met)).map(drop)
    }

    pub fn stand_by(&mut self, met: Checkpoint) -> Result<(), SignerError> {
        self.ask(Request::StandBy(met)).map(drop)
    }

    /// A remote signer takes that word only on its own machine.
    pub fn vouch(&mut self, word: Assurance) -> Result<(), SignerError> {
        let Place::Here(signer) = &mut self.place else { return Err(SignerError::NoAnswer) };
        let vouched = signer.vouch(word);
        self.view = signer.view();
        vouched
    }

    /// Gives up a record that lacks this certificate's vote. Says whether this node must [retire](Signer::retire), since the
    /// vote `is_of_this_run`. A remote signer may have been put back under a running node, so there that shows no second copy.
    pub fn give_up(&mut self, proof: &Certificate, is_of_this_run: bool) -> Result<bool, SignerError> {
        match &mut self.place {
            Place::Here(signer) => {
                let given_up = if is_of_this_run {
                    signer.retire(&proof.vote)
                } else {
                    signer.give_up_record(&proof.vote)
                };
                self.view = signer.view();
                given_up.map(|()| is_of_this_run)
            }
            Place::Remote(client) => {
                client.order(&self.chain, Order::GiveUp(proof.clone()), &mut self.view).map(|_| false)
            }
        }
    }

    /// `handover` gives the one that closed an epoch, for a remote signer to verify.
    pub fn enter(
        &mut self,
        chain: Arc<Chain>,
        is_witnessed: bool,
        handover: impl Fn(u32) -> Option<Arc<Handover>>,
    ) -> Result<(), SignerError> {
        match &mut self.place {
            Place::Here(signer) => {
                let entered = signer.enter(chain, is_witnessed);
                (self.chain, self.me, self.view) = (Arc::clone(&signer.chain), signer.me, signer.view());
                entered
            }
            Place::Remote(client) => {
                self.me = chain.members().number_of(&self.vote_key).unwrap_or(self.me);
                self.chain = chain;
                client.enter(&self.chain, is_witnessed, handover, &mut self.view);
                Ok(())
            }
        }
    }
}
