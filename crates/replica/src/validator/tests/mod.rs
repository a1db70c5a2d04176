//! A validator that has just started, with a clock that the test moves and no replica around it.

mod any_clock;
mod forgetting;
mod joining;
mod survey;

use std::sync::{Arc, LazyLock};

use tessel_protocol::fixture::{Credulous, checkpoint, credulous_chain};
use tessel_protocol::{Chain, Marks, Slot, Time, ValidatorId};
use tessel_signer::{MemoryMedium, Signer};

use super::joining::{Joining, Progress};
use crate::context::{Context, Effect};
use crate::event::Event;
use crate::interface::{Output, Recipients, Wait};
use crate::message::{Message, PeerStatus, Request};
use crate::peers::Peers;

const ME: ValidatorId = ValidatorId(0);
/// The validator starts in the middle of this slot. Any sooner, and the slot before would do as its start slot.
const START: u32 = 100;
const SLOT_MS: u64 = 4_000;

/// Chains of 1 to 13 validators. Making their keys is slow.
static CHAINS: LazyLock<Vec<Arc<Chain>>> = LazyLock::new(|| (1..=13).map(credulous_chain).collect());

fn context(chain: &Arc<Chain>, now: Time) -> Context {
    Context::new(Arc::clone(chain), Default::default(), Peers::new(chain.size(), Some(ME)), 0, now)
}

fn status(nonce: u64, asked: Time, clock: Time) -> PeerStatus {
    let best = Arc::default();
    PeerStatus { nonce, asked, clock, best, askers_vote: None, charges: 0, culprits: 0, halted: false }
}

#[derive(Clone, Copy)]
struct Question {
    nonce: u64,
    asked: Time,
}

struct Starter {
    cx: Context,
    joining: Joining,
    signer: Signer,
    progress: Progress,
    /// The right time, and how far the validator's clock is ahead of it.
    time: Time,
    skew_ms: i64,
    /// The last question, and whom it went to.
    question: Question,
    asked: Vec<u16>,
    start_slot: Option<Slot>,
}

impl Starter {
    fn new(validators: u16, record: Option<Marks>, skew_ms: i64) -> Self {
        let chain = Arc::clone(&CHAINS[usize::from(validators) - 1]);
        let time = chain.start_of(Slot(START)) + SLOT_MS / 2;
        let mut cx = context(&chain, Time(time.0.saturating_add_signed(skew_ms)));
        let mut signer =
            Signer::open(chain, ME, Box::new(Credulous), Box::<MemoryMedium>::default()).unwrap();
        record.into_iter().for_each(|marks| signer.raise(marks).unwrap());
        let mut starter = Self {
            joining: Joining::new(&mut cx, ME),
            progress: all_final(0),
            question: Question { nonce: 0, asked: cx.now },
            asked: Vec::new(),
            start_slot: None,
            cx,
            signer,
            time,
            skew_ms,
        };
        starter.advance();
        starter
    }

    fn advance(&mut self) {
        self.cx.now = Time(self.time.0.saturating_add_signed(self.skew_ms));
        self.joining.advance(&mut self.cx, &mut self.signer, self.progress).unwrap();
        for output in self.cx.effects().filter_map(Effect::into_output) {
            match output {
                Output::Event(Event::Surveyed { start_slot }) => self.start_slot = Some(start_slot),
                Output::Send { to: Recipients::Some(to), message } => {
                    let Message::Ask(Request::Status { nonce, asked }) = *message else {
                        panic!("{message:?}")
                    };
                    self.question = Question { nonce, asked };
                    self.asked = to.iter().map(|peer| peer.0).collect();
                }
                _ => {}
            }
        }
    }

    fn pass(&mut self, ms: u64) {
        self.time = self.time + ms;
        self.advance();
    }

    /// The clock moves in steps that nobody notices.
    fn creep_to(&mut self, skew_ms: i64) {
        self.skew_ms = skew_ms;
        self.advance();
    }

    fn jump_to(&mut self, skew_ms: i64) {
        self.creep_to(skew_ms);
        self.joining.on_clock_jump(&mut self.cx);
        self.advance();
    }

    fn see(&mut self, progress: Progress) {
        self.progress = progress;
        self.advance();
    }

    fn hear(&mut self, peer: u16, status: &PeerStatus) {
        self.joining.on_status(&mut self.cx, ValidatorId(peer), status);
        self.advance();
    }

    /// These peers answer the last question with the right time.
    fn hear_truth(&mut self, peers: impl IntoIterator<Item = u16>) {
        let Question { nonce, asked } = self.question;
        peers.into_iter().for_each(|peer| self.hear(peer, &status(nonce, asked, self.time)));
    }

    /// These say that it is `clock`, and that the question said so too.
    fn hear_lie(&mut self, peers: impl IntoIterator<Item = u16>, clock: Time) {
        peers.into_iter().for_each(|peer| self.hear(peer, &status(self.question.nonce, clock, clock)));
    }

    fn wait(&self) -> Option<Wait> {
        let wait = self.joining.wait(&self.cx, &self.signer, self.progress.justified);
        assert!(wait.is_none() || !self.joining.may_sign());
        wait
    }
}

/// The block of `slot` is the highest, and is final and kept.
fn all_final(slot: u32) -> Progress {
    Progress { head: checkpoint(slot, 0), head_is_kept: true, justified: Slot(slot), finalized: Slot(slot) }
}
