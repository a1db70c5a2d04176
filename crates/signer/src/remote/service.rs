//! The signer's end, which checks what a signer inside a node takes on trust.
//!
//! Invariant (promise 4): no call lowers the marks within an epoch, or takes the record to an earlier one. Nor does any
//! make a record where there is none, unless the operator has allowed that. So S5 holds whatever nodes say.

use std::sync::Arc;

use tessel_protocol::{Certificate, Handover, Marks, Round};

use super::roster::{Caller, Roster};
use super::{Call, Ending, Errand, Order, Reply, Served};
use crate::{Answer, Assurance, Request, Signer, SignerError};

pub struct Service {
    signer: Signer,
    roster: Roster,
    run: u64,
    may_rejoin: bool,
}

impl Service {
    /// No honest node asks for anything further beyond the last certificate: S8's longest run of skips, and one.
    pub const REACH: u32 = 9;

    /// `run` is drawn at random. With `may_rejoin`, a node's start (L12) may make a record, until there is one that has a witness.
    pub fn new(signer: Signer, run: u64, may_rejoin: bool) -> Self {
        Self { signer, roster: Roster::new(run), run, may_rejoin }
    }

    pub fn signer(&self) -> &Signer {
        &self.signer
    }

    /// `caller` numbers the connection. An error is fatal, and a refusal is a reply.
    pub fn handle(&mut self, caller: Caller, call: Call) -> Result<Reply, SignerError> {
        let errand = match call {
            Call::Hello => return Ok(Reply::Hello(self.run)),
            Call::Pulse(pulse) => return Ok(Reply::Session(self.roster.on_pulse(caller, pulse))),
            Call::Errand(errand) if self.roster.hear(caller) == Some(errand.session) => errand,
            Call::Errand(_) => return Ok(Reply::Session(None)),
        };
        self.may_rejoin &= self.signer.record_marks().and(self.signer.witness()).is_none();
        let answer = match self.run(*errand) {
            Err(error) if error.is_fatal() => return Err(error),
            answer => answer.map_err(|refusal| refusal.to_string()),
        };
        Ok(Reply::Served(
            Served { answer, epoch: self.signer.chain.epoch().id(), view: self.signer.view() }.into(),
        ))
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
        self.signer.enter(chain.into(), false)
    }

    /// The witness and the origin are both final. So unless the chain has forked, the lower is an ancestor of the higher.
    fn carry(&mut self) -> Result<(), SignerError> {
        let chain = Arc::clone(&self.signer.chain);
        let is_witnessed = self.signer.witness().is_some_and(|it| it.round <= chain.origin().round);
        self.signer.enter(chain, is_witnessed)
    }

    fn give_up(&mut self, proof: &Certificate) -> Result<(), SignerError> {
        let is_proof = self.signer.seat().is_some_and(|me| proof.signers.contains(me))
            && self.signer.denies(&proof.vote)
            && proof.check_signature(&self.signer.chain).is_ok();
        require(is_proof, "that certificate has no vote that the record lacks")?;
        self.signer.give_up_record(&proof.vote)
    }

    fn ask(&mut self, request: Request) -> Result<Answer, SignerError> {
        let has_record = self.signer.marks().is_some();
        let on_trust = || {
            require(
                self.may_rejoin,
                "no node's word begins a signing record, unless the signer runs with --rejoin",
            )
        };
        match request {
            Request::SignSkip(round) | Request::NoteSkip(round) | Request::NoteHeld(round) => {
                self.reaches(round)?
            }
            Request::MirrorFloor(floor) => self.reaches_marks(floor)?,
            Request::Rejoin { floor, kept } => {
                self.reaches(kept).and(self.reaches_marks(floor))?;
                if !has_record {
                    on_trust()?;
                }
            }
            Request::Raise(floor) => on_trust().and(self.reaches_marks(floor))?,
            Request::NoteWitness(_) | Request::StandBy(_) => on_trust()?,
            // E5 speaks of one run, and the node's is not the signer's. But a sure record needs no such proof.
            Request::Cross(_) => {
                let is_sure = has_record && self.signer.assurance() == Assurance::Sure;
                return require(is_sure, "the signer is not sure of its record").map(|()| Answer::Done);
            }
            // The signer itself holds these to S5 and S8.
            Request::SignVote(_)
            | Request::SignProposal(_)
            | Request::SignKeep(_)
            | Request::SignEntry(_) => {}
            Request::SignApproval(_) | Request::SignPresence | Request::SignReadiness => {}
        }
        self.signer.serve(request)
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

fn refusal(reason: &str) -> SignerError {
    SignerError::Refused(reason.into())
}

fn require(holds: bool, reason: &str) -> Result<(), SignerError> {
    if holds { Ok(()) } else { Err(refusal(reason)) }
}
