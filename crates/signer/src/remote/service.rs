//! The signer's end, which checks what a signer inside a node takes on trust.
//!
//! Invariant (promise 4): no call lowers the marks within an epoch, or takes the record to an earlier one. And none
//! makes a record, or makes it sure, but by a proof of `freshness`. So S5 holds whatever nodes say.

use std::sync::Arc;

use tessel_protocol::{Certificate, Handover, Hash, Marks, Round};

use super::roster::{Caller, Cause, Roster, Stock, Word};
use super::{Briefing, Call, Ending, Errand, Fork, IsStamped, Notice, Order, Reply, Report, Served};
use crate::{Answer, Assurance, Loss, Request, Signer, SignerError};

const NO_WORD: &str = "no node's word begins a signing record, or makes it sure";

pub struct Service {
    pub(super) signer: Signer,
    pub(super) roster: Roster,
    /// It was drawn after all that the record may lack was signed.
    pub(super) challenge: Hash,
    pub(super) is_stamped: IsStamped,
    draw: fn() -> Hash,
    /// See [`Briefing`].
    votes: u64,
    closing: Option<Certificate>,
    fork: Option<Fork>,
}

impl Service {
    /// No honest node asks for anything further beyond the last certificate: S8's longest run of skips, and one.
    pub const REACH: u32 = 9;

    /// Nobody must be able to foresee what `draw` gives, and it must never give the same twice.
    pub fn new(signer: Signer, draw: fn() -> Hash, is_stamped: IsStamped) -> Self {
        let run = draw().0.first_chunk().copied().map_or(0, u64::from_le_bytes);
        Self {
            signer,
            roster: Roster::new(run),
            challenge: draw(),
            is_stamped,
            draw,
            votes: 0,
            closing: None,
            fork: None,
        }
    }

    pub fn signer(&self) -> &Signer {
        &self.signer
    }

    /// Why the active node has the session.
    pub fn cause(&self) -> Option<Cause> {
        self.roster.cause()
    }

    /// `caller` numbers the connection. An error is fatal, and a refusal is a reply.
    pub fn handle(&mut self, caller: Caller, call: Call) -> Result<Reply, SignerError> {
        let session = self.roster.hear(caller);
        let done = match call {
            Call::Errand(errand) if session == Some(errand.session) => {
                let answer = unless_fatal(self.run(*errand))?;
                let (epoch, view) = (self.signer.chain.epoch().id(), self.signer.view());
                return Ok(Reply::Served(Served { answer, epoch, view }.into()));
            }
            Call::Report(report) => return Ok(Reply::Briefing(self.on_report(caller, *report).into())),
            // Such a node cannot be told of a fork.
            Call::Pulse(pulse) => {
                self.on_word(caller, Word { pulse, kept: None, is_unable: self.standing_fork().is_some() });
                Ok(())
            }
            Call::Follow(handover) if self.roster.is_free() => self.follow(&handover),
            Call::Prove(proof) => self.on_proof(*proof),
            Call::Errand(_) | Call::Follow(_) => Ok(()),
        };
        _ = unless_fatal(done)?;
        Ok(Reply::Notice(self.notice(caller)))
    }

    fn on_word(&mut self, caller: Caller, word: Word) {
        if !self.roster.is_free() || word.pulse.epoch <= self.signer.chain.epoch().number {
            self.roster.on_pulse(caller, word, Stock::promised_by(&self.signer));
        }
    }

    fn on_report(&mut self, caller: Caller, Report { pulse, kept, is_unable, fork }: Report) -> Briefing {
        self.on_word(caller, Word { pulse, kept: Some(kept), is_unable });
        let (notice, chain) = (self.notice(caller), &self.signer.chain);
        self.fork = fork.filter(|it| it.offence.halts(it.epoch, chain)).or(self.fork.take());
        let is_left_behind = notice.session.is_some() && notice.epoch.checked_sub(1) == Some(pulse.epoch);
        Briefing {
            notice,
            votes: self.votes,
            closing: self.closing.as_ref().filter(|_| is_left_behind).cloned(),
            fork: self.standing_fork().cloned(),
        }
    }

    /// A node that is far behind cannot tell that a fork is spent, and nor can a signer that has yet to be shown the handovers.
    fn standing_fork(&self) -> Option<&Fork> {
        let chain = Some(&self.signer.chain).filter(|it| it.epoch().number >= self.signer.record_epoch())?;
        self.fork.as_ref().filter(|it| it.offence.halts(it.epoch, chain))
    }

    fn notice(&mut self, caller: Caller) -> Notice {
        Notice {
            session: self.roster.hear(caller),
            standbys: self.roster.standbys(),
            epoch: self.signer.chain.epoch().number,
            challenge: self.open_challenge(),
        }
    }

    /// That connection has closed.
    pub fn on_gone(&mut self, caller: Caller) {
        self.roster.on_gone(caller);
    }

    fn run(&mut self, Errand { epoch, ending, order, .. }: Errand) -> Result<Answer, SignerError> {
        let is_level = epoch == self.signer.chain.epoch().id();
        if let Some(ending) = ending.filter(|it| is_level && it.round() > self.signer.ended) {
            self.see(ending)?;
        }
        match order {
            Order::Look => {}
            Order::Follow(handover) => self.follow(&handover)?,
            _ if !is_level => return Err(refusal("the node is in another epoch than the signer")),
            Order::Carry => self.carry()?,
            Order::GiveUp(proof) => self.give_up(&proof)?,
            Order::Ask(request) => return self.ask(request),
        }
        Ok(Answer::Done)
    }

    fn see(&mut self, ending: Ending) -> Result<(), SignerError> {
        let (chain, signer) = (Arc::clone(&self.signer.chain), &mut self.signer);
        let seen = match ending {
            Ending::Certified(it) => it.verify(&chain).ok().map(|it| signer.see_certificate(&it)),
            Ending::Skipped(it) => it.verify(&chain).map(|it| signer.see_skip(&it)),
        };
        require(seen.is_some(), "no quorum has signed that certificate")
    }

    fn follow(&mut self, handover: &Handover) -> Result<(), SignerError> {
        let chain = self.signer.chain.after(handover).map_err(|error| refusal(&error.to_string()))?;
        self.closing = Some(handover.finality.certificate.clone());
        self.signer.enter(chain.into(), false)
    }

    /// The witness and the origin are both final. So unless the chain has forked, the lower is an ancestor of the higher.
    fn carry(&mut self) -> Result<(), SignerError> {
        let chain = Arc::clone(&self.signer.chain);
        let is_witnessed = self.signer.witness().is_some_and(|it| it.round <= chain.origin().round);
        let is_sure = self.signer.assurance() == Assurance::Sure && self.signer.record_is_earlier();
        self.signer.enter(chain, is_witnessed)?;
        // E5: a sure record that has not been in this epoch has signed nothing here.
        if is_sure && is_witnessed { self.signer.vouch(Assurance::Sure) } else { Ok(()) }
    }

    fn give_up(&mut self, proof: &Certificate) -> Result<(), SignerError> {
        let is_proof = self.signer.seat().is_some_and(|me| proof.signers.contains(me))
            && self.signer.denies(&proof.vote)
            && proof.check_signature(&self.signer.chain).is_ok();
        require(is_proof, "that certificate has no vote that the record lacks")?;
        self.challenge = (self.draw)();
        self.signer.give_up_record(&proof.vote)
    }

    fn ask(&mut self, request: Request) -> Result<Answer, SignerError> {
        match request {
            Request::SignSkip(round) | Request::NoteSkip(round) => self.reaches(round)?,
            Request::MirrorFloor(floor) => self.reaches_marks(floor)?,
            Request::Rejoin { floor, kept } => {
                require(self.signer.marks().is_some(), NO_WORD)?;
                self.reaches(kept).and(self.reaches_marks(floor))?;
            }
            // Its operator has said on this machine that the chain has never run.
            Request::Raise(floor) if self.signer.loss() == Some(Loss::FoundedLate) => {
                require(self.signer.chain.epoch().number == 0, NO_WORD).and(self.reaches_marks(floor))?
            }
            Request::Raise(_)
            | Request::NoteHeld(_)
            | Request::NoteWitness(_)
            | Request::StandBy(_)
            | Request::Cross(_) => return Err(refusal(NO_WORD)),
            // The signer itself holds these to S5 and S8.
            Request::SignVote(_)
            | Request::SignProposal(_)
            | Request::SignKeep(_)
            | Request::SignEntry(_) => {}
            Request::SignApproval(_) | Request::SignPresence | Request::SignReadiness => {}
        }
        let before = self.signer.marks();
        self.signer.serve(request).inspect(|_| self.note_signed(request, self.signer.marks() != before))
    }

    fn note_signed(&mut self, request: Request, is_new: bool) {
        let kept = match request {
            Request::SignKeep(round) => round,
            Request::SignVote(vote) => vote.source().round,
            _ => return,
        };
        self.votes += u64::from(is_new && matches!(request, Request::SignVote(_)));
        self.roster.on_kept((self.signer.chain.epoch().number, kept));
    }

    /// Otherwise one request could silence the seat for the rest of the epoch.
    fn reaches(&self, round: Round) -> Result<(), SignerError> {
        let ended = self.signer.ended;
        let is_near = round.0.saturating_sub(ended.0) <= Self::REACH;
        if is_near { Ok(()) } else { Err(SignerError::TooEarly { round: round - Self::REACH, ended }) }
    }

    fn reaches_marks(&self, marks: Marks) -> Result<(), SignerError> {
        let furthest = Marks { source: marks.source.max(marks.target), ..marks }.lock();
        self.reaches(furthest.max(marks.proposal))
    }
}

/// A refusal becomes its reason.
fn unless_fatal<T>(done: Result<T, SignerError>) -> Result<Result<T, String>, SignerError> {
    match done {
        Err(error) if error.is_fatal() => Err(error),
        done => Ok(done.map_err(|refusal| refusal.to_string())),
    }
}

pub(super) fn refusal(reason: &str) -> SignerError {
    SignerError::Refused(reason.into())
}

pub(super) fn require(holds: bool, reason: &str) -> Result<(), SignerError> {
    if holds { Ok(()) } else { Err(refusal(reason)) }
}
