//! One of four validators that has just started, with its chain and no other part around it.

mod acting;
mod forgetting;
mod remote;
mod starting;

use std::sync::Arc;

use tessel_consensus::{Signal, Standing};
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Header, KeepCertificate, Marks, Round, Signers, Statement, Time, ValidatorId, Vote};
use tessel_signer::{Loss, MemoryMedium, Signer};

use super::Validator;
use crate::event::Event;
use crate::interface::{Output, Recipients, Wait};
use crate::message::{Message, PeerStatus, Request};
use crate::notice::Notice;
use crate::testing::{Bench, Ledger};

const ME: ValidatorId = ValidatorId(0);
/// The round of the only block on the validator's disk.
const START: u32 = 50;
const SLOT_MS: u64 = 4_000;

fn status(nonce: u64, standing: Standing) -> PeerStatus {
    PeerStatus {
        run: 0,
        nonce,
        standing,
        best: Arc::default(),
        askers_vote: None,
        charges: 0,
        culprits: 0,
        halted: false,
        time: Time(0),
    }
}

struct Starter {
    bench: Bench,
    validator: Validator,
    tip: Header,
    /// The nonce of the last question, and whom it went to.
    nonce: u64,
    asked: Vec<u16>,
    pinged: Time,
    events: Vec<Event>,
    signed_elsewhere: bool,
}

impl Starter {
    /// A validator with a record has its mirror too.
    fn new(record: Option<Marks>) -> Self {
        Self::with(record, record.is_some())
    }

    fn with(record: Option<Marks>, has_mirror: bool) -> Self {
        let ledger = Ledger::new();
        let mut bench = Bench::on(&ledger);
        bench.at(1_000, 0);
        let tip = bench.child(None, START, &[]);
        bench.offer(&tip, &[]);
        // If these named the validator, they would show its record to be an old copy.
        for vote in [tip.link(), Vote::Finalize { target: tip.checkpoint() }] {
            let certificate = fixture::certificate(&ledger.chain, vote, 1..=3).verify(&ledger.chain).unwrap();
            bench.blocks.accept(&mut bench.cx, certificate).unwrap();
        }
        bench.execute(&tip);
        bench.sync();
        bench.effects();
        let [medium, memory] = [(); 2].map(|()| Box::<MemoryMedium>::default());
        let chain = Arc::clone(&ledger.chain);
        let mut signer = Signer::open_mirrored(chain, ME, Box::new(Credulous), medium, Some(memory)).unwrap();
        record.into_iter().for_each(|marks| signer.raise(marks).unwrap());
        if has_mirror {
            signer.mirror_floor(Marks::default()).unwrap();
        }
        let validator = Validator::start(&mut bench.cx, &bench.blocks, signer).unwrap();
        let mut starter = Self {
            bench,
            validator,
            tip,
            nonce: 0,
            asked: Vec::new(),
            pinged: Time(0),
            events: Vec::new(),
            signed_elsewhere: false,
        };
        starter.advance();
        starter
    }

    fn advance(&mut self) {
        self.route();
        self.validator.review_assurance(&mut self.bench.cx, &self.bench.blocks).unwrap();
        self.validator.poll(&mut self.bench.cx, &self.bench.blocks);
        self.route();
        self.validator.check().unwrap();
    }

    /// Does with the effects what the router does.
    fn route(&mut self) {
        let effects = self.bench.effects();
        self.events.extend(effects.events());
        self.signed_elsewhere |= effects.outputs.iter().any(|it| matches!(it, Output::SignedElsewhere(_)));
        let is_retired = self.validator.signer.loss() == Some(Loss::SignedElsewhere);
        assert_eq!(is_retired, self.signed_elsewhere, "the record itself says so, before the host is told");
        for sent in effects.sent() {
            if let (Recipients::Some(to), Message::Ask(Request::Status { nonce, .. })) = sent {
                (self.nonce, self.asked) = (*nonce, to.iter().map(|peer| peer.0).collect());
            }
            if let (_, Message::Signal { signal: Signal::Ping(at), .. }) = sent {
                self.pinged = *at;
            }
        }
        for notice in effects.notices {
            let Bench { cx, blocks, .. } = &mut self.bench;
            match notice {
                Notice::Decided(action) => {
                    self.validator.act(cx, blocks, |_| Default::default(), |_, _| None, action).unwrap()
                }
                Notice::Certified(certificate) => self.validator.on_certified(cx, &certificate),
                Notice::CertifiedSkip(certificate) => self.validator.on_skipped(cx, &certificate),
                _ => {}
            }
            self.route();
        }
    }

    /// Moves the clock, which is all that the validator knows of time.
    fn pass(&mut self, ms: u64) {
        self.bench.cx.now = self.bench.cx.now + ms;
        self.advance();
    }

    /// A block of this round is justified, and the validator has it in memory.
    fn see(&mut self, round: u32) {
        self.tip = self.bench.grow(Some(&self.tip), round, &[]);
        self.advance();
    }

    fn keep(&mut self, round: u32) {
        self.see(round);
        self.sync();
        self.hold();
    }

    fn sync(&mut self) {
        self.bench.sync();
        self.advance();
    }

    /// A quorum keeps the tip too.
    fn hold(&mut self) {
        let signers = Signers::of(4, (1..=3).map(ValidatorId));
        let statement = Statement::Keep(self.tip.round);
        let signature = fixture::signature(&self.bench.cx.chain, &statement, &[1, 2, 3]);
        let proof = KeepCertificate { round: self.tip.round, signers, signature };
        self.validator.on_signal(&mut self.bench.cx, ValidatorId(1), Signal::Held(proof.into()));
        self.advance();
    }

    /// These peers answer the last question.
    fn hear(&mut self, peers: impl IntoIterator<Item = u16>, standing: Standing) {
        for peer in peers {
            self.validator.on_status(&mut self.bench.cx, ValidatorId(peer), &status(self.nonce, standing));
            self.advance();
        }
    }

    /// These peers answer the last ping.
    fn pong(&mut self, peers: impl IntoIterator<Item = u16>) {
        for peer in peers {
            let pong = Signal::Pong { sent: self.pinged, leads_from: None };
            self.validator.on_signal(&mut self.bench.cx, ValidatorId(peer), pong);
            self.advance();
        }
    }

    fn marks(&self) -> Option<Marks> {
        self.validator.signer.marks()
    }

    fn may_sign(&self) -> bool {
        let has_signed = self.events.iter().any(|event| matches!(event, Event::Voted { .. }));
        let may_sign = self.validator.wait().is_none();
        assert!(may_sign || !has_signed || self.validator.signer.record_is_behind());
        may_sign
    }
}
