//! What a validator has and a follower lacks: the rules, the signer, and the making of blocks.
//!
//! Invariant (promise 4): every signature comes from the signer, which records it first. Nothing is
//! signed after a halt, or before `joining` has made sure that the marks cover every earlier life.
//!
//! `voting` carries out what the rules decide, and `proposing` cuts this validator's blocks. `joining`
//! says when a started node may sign, from the answers to a `survey`, and `forgetting` finds out that
//! the signing record is an old copy.

mod forgetting;
mod joining;
mod proposing;
mod speed;
mod stall;
mod survey;
#[cfg(test)]
mod tests;
mod voting;

use std::sync::Arc;

use tessel_consensus::Consensus;
use tessel_protocol::{Reached, Time, ValidatorId, Verified};
use tessel_signer::{Signer, SignerError};

use self::joining::{Joining, Progress};
use self::proposing::Building;
use self::speed::Speed;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Fault, Step, Wait};
use crate::message::PeerStatus;

pub struct Validator {
    signer: Signer,
    rules: Consensus,
    joining: Joining,
    building: Option<Building>,
    speed: Speed,
    /// S8: the latest sum of timeouts that this validator has made or been sent.
    reached: Option<Verified<Reached>>,
}

impl Validator {
    /// Takes up the certificates on the disk, and starts the survey that every start needs.
    pub fn start(cx: &mut Context, blocks: &Blocks, mut signer: Signer) -> Result<Self, Fault> {
        let mut rules = Consensus::new(Arc::clone(&cx.chain), signer.id());
        for certificate in blocks.certificates().recent() {
            signer.see_certificate(certificate);
            rules.certified(cx.now, certificate.vote, &mut Vec::new());
        }
        let joining = Joining::new(cx, signer.id());
        let mut validator =
            Self { signer, rules, joining, building: None, speed: Speed::default(), reached: None };
        validator.compare_store_with_record(cx, blocks)?;
        Ok(validator)
    }

    pub fn id(&self) -> ValidatorId {
        self.signer.id()
    }

    pub fn rules(&self) -> &Consensus {
        &self.rules
    }

    pub fn reached(&self) -> Option<&Reached> {
        self.reached.as_deref()
    }

    /// The next slot's proposer. Until one says that it is present, the first steward is the best guess.
    pub fn next_proposer(&self, cx: &Context) -> ValidatorId {
        let slot = cx.slot() + 1;
        self.rules.expected_proposer(slot).unwrap_or_else(|| self.rules.stewards(slot)[0])
    }

    /// When the rules, or the block in the making, next need a look.
    pub fn next_review(&self, cx: &Context) -> Time {
        self.next_cut(cx).into_iter().fold(self.rules.deadline(cx.now), Time::min)
    }

    /// When to repeat a survey's question.
    pub fn survey_deadline(&self) -> Option<Time> {
        self.joining.deadline()
    }

    pub fn on_clock_jump(&mut self, cx: &mut Context) {
        self.joining.on_clock_jump(cx);
    }

    /// The nonce for this slot's poll of one peer, whose answer is compared with the clock.
    pub fn next_poll_nonce(&mut self, cx: &mut Context) -> u64 {
        self.joining.next_poll_nonce(cx)
    }

    pub fn on_status(&mut self, cx: &mut Context, from: ValidatorId, status: &PeerStatus) {
        self.joining.on_status(cx, from, status);
    }

    /// Goes on with whatever must come before this validator may sign.
    pub fn join(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        let (head, certificates) = (blocks.head(), blocks.certificates());
        let (justified, finalized) = (certificates.justified_slot(), certificates.finalized_slot());
        let progress = Progress { head, head_is_kept: blocks.is_kept(head), justified, finalized };
        self.joining.advance(cx, &mut self.signer, progress)
    }

    /// Why this validator does not sign, if it does not.
    pub fn wait(&self, cx: &Context, blocks: &Blocks) -> Option<Wait> {
        self.joining.wait(cx, &self.signer, blocks.certificates().justified_slot())
    }

    pub fn check(&self) -> Result<(), String> {
        self.signer.check()
    }

    fn may_sign(&self, blocks: &Blocks) -> bool {
        self.joining.may_sign() && !blocks.is_halted()
    }
}

/// A refusal under the signer's rules only costs a vote. A failure of its disk stops the node.
fn unless_refused<T>(signed: Result<T, SignerError>) -> Result<Option<T>, Fault> {
    match signed {
        Err(error) if error.is_fatal() => Err(error.into()),
        signed => Ok(signed.ok()),
    }
}
