//! When a validator that has started may sign.
//!
//! Its disk may be empty or old, and an old one looks healthy. So it never trusts its record while
//! the chain can do without it:
//!
//! 1. A survey of a quorum gives the start slot, and the highest certificates.
//! 2. A certificate may exist for the slot after that, so an earlier life can have signed for two slots
//!    more (S8). Once a block of that slot or a later one is justified and kept, the source mark is
//!    raised to it. No earlier vote can conflict with one above those marks.
//! 3. If a quorum shows a `stall`, the chain may need this validator, which then goes on from its record,
//!    after the slot that follows the start slot. Without one, or if anyone has shown it to be behind
//!    (see `forgetting`), it waits.
//!
//! A clock that jumps calls for a new survey, and so does one that seems to have drifted.

use rand::RngExt;
use tessel_protocol::{Checkpoint, Marks, Slot, Time, ValidatorId};
use tessel_signer::{LEAD_SLOTS, Signer};

use super::stall::Stall;
use super::survey::{Findings, Survey, disagrees};
use crate::context::Context;
use crate::event::Event;
use crate::interface::{Recipients, Step, Wait};
use crate::message::{Message, PeerStatus, Request};
use crate::notice::Notice;

/// Step 2 is given up this far into the second slot in a row with nothing justified. That is in time
/// for the next slot's roll call (L1), without which the slot would have no leader.
const LAST_CHANCE_MS: u64 = 1_200;
/// Step 3 waits this long for the block of the highest certificate, which nobody may have. The wait
/// counts from when all that is final has been fetched, since only then is that block next.
const FETCH_SLOTS: u32 = 2;
/// When the polled peers that disagreed with the clock outnumber the others by this, all are asked.
const DOUBTING_PEERS: u8 = 8;

/// All that joining needs to know of the chain.
#[derive(Clone, Copy)]
pub struct Progress {
    /// The highest justified block that is held, and whether it is kept (S7).
    pub head: Checkpoint,
    pub head_is_kept: bool,
    /// The slots of the highest certificates.
    pub justified: Slot,
    pub finalized: Slot,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Gate {
    Unsurveyed,
    Rejoining(Start),
    Open,
}

/// What step 1 found.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Start {
    slot: Slot,
    /// The slot in which the survey ended. The waits of steps 2 and 3 count from it.
    ended: Slot,
    chain_is_live: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Clock {
    Unchecked,
    Off,
    Agreed,
}

pub struct Joining {
    me: ValidatorId,
    gate: Gate,
    clock: Clock,
    survey: Option<Survey>,
    stall: Stall,
    /// The nonce of this slot's poll of one peer, and how many more have disagreed than agreed.
    poll_nonce: u64,
    doubting: u8,
    /// The last slot in which it was rejoining and lacked a final block.
    lagged: Slot,
}

impl Joining {
    pub fn new(cx: &mut Context, me: ValidatorId) -> Self {
        let (gate, clock, survey) = (Gate::Unsurveyed, Clock::Unchecked, Some(Survey::new(cx, me)));
        Self { me, gate, clock, survey, stall: Stall::default(), poll_nonce: 0, doubting: 0, lagged: Slot(0) }
    }

    pub fn may_sign(&self) -> bool {
        self.gate == Gate::Open && self.clock == Clock::Agreed
    }

    /// When to ask the peers again.
    pub fn deadline(&self) -> Option<Time> {
        self.survey.as_ref().map(Survey::deadline).or(self.stall.deadline())
    }

    /// A long pause looks the same as a jump, and needs the same care.
    pub fn on_clock_jump(&mut self, cx: &mut Context) {
        (self.clock, self.survey) = (Clock::Unchecked, Some(Survey::new(cx, self.me)));
    }

    /// Goes back to step 1, if signing has resumed from a record that is now lost.
    pub fn start_over(&mut self, cx: &mut Context) {
        if self.gate == Gate::Open {
            (self.gate, self.survey) = (Gate::Unsurveyed, Some(Survey::new(cx, self.me)));
            cx.notify(Notice::Changed);
        }
    }

    /// The nonce for this slot's poll of one peer, whose answer is compared with the clock.
    pub fn next_poll_nonce(&mut self, cx: &mut Context) -> u64 {
        self.poll_nonce = cx.rng.random();
        self.poll_nonce
    }

    pub fn on_status(&mut self, cx: &mut Context, from: ValidatorId, status: &PeerStatus) {
        if self.gate != Gate::Open {
            self.stall.hear(cx, from, status.clock);
        }
        if self.stall.deadline().is_some() && self.stall.is_shown(cx) {
            cx.notify(Notice::Changed);
        }
        if let Some(survey) = &mut self.survey {
            survey.hear(cx, from, status);
            if survey.findings(cx).is_some() {
                cx.notify(Notice::Changed);
            }
        } else if status.nonce == self.poll_nonce {
            self.next_poll_nonce(cx);
            self.doubting =
                if disagrees(cx, status) { self.doubting + 1 } else { self.doubting.saturating_sub(1) };
            if self.doubting >= DOUBTING_PEERS {
                (self.doubting, self.survey) = (0, Some(Survey::new(cx, self.me)));
            }
        }
    }

    /// Takes whichever of the steps has become possible.
    pub fn advance(&mut self, cx: &mut Context, signer: &mut Signer, progress: Progress) -> Step {
        if let Some(survey) = &mut self.survey {
            let findings = survey.findings(cx);
            if findings.is_none_or(|findings| findings == Findings::ClockOff)
                && let Some(absent) = survey.due(cx)
            {
                let question = Request::Status { nonce: survey.nonce(), asked: cx.now };
                cx.send(Recipients::Some(absent), Message::Ask(question));
            }
            findings.into_iter().for_each(|findings| self.on_surveyed(cx, findings, progress));
        }
        match self.gate {
            Gate::Rejoining(start) if self.clock == Clock::Agreed => self.rejoin(cx, signer, start, progress),
            _ => Ok(()),
        }
    }

    /// Step 1.
    fn on_surveyed(&mut self, cx: &mut Context, findings: Findings, Progress { justified, .. }: Progress) {
        cx.notify(Notice::Oriented);
        let Findings::StartSlot(start_slot) = findings else { return self.clock = Clock::Off };
        (self.clock, self.survey) = (Clock::Agreed, None);
        match &mut self.gate {
            Gate::Unsurveyed => {
                // Step 2 counts on no certificate being later, even if the clocks have all been set back.
                let slot = start_slot.max(justified - 1);
                let ended = slot.max(cx.slot());
                let chain_is_live = justified > Slot(0) && justified + 2 >= ended;
                self.gate = Gate::Rejoining(Start { slot, ended, chain_is_live });
                cx.emit(Event::Surveyed { start_slot: slot });
            }
            // The clock may have been set back, and no wait is to count from a slot that is yet to come.
            Gate::Rejoining(start) => {
                start.ended = start.ended.min(cx.slot()).max(start.slot);
                self.lagged = self.lagged.min(cx.slot());
            }
            Gate::Open => {}
        }
    }

    /// Steps 2 and 3. Either raises the source mark only to a block that is kept (S7).
    fn rejoin(&mut self, cx: &mut Context, signer: &mut Signer, start: Start, progress: Progress) -> Step {
        let Progress { head, head_is_kept, justified, finalized } = progress;
        if head.slot < finalized {
            self.lagged = cx.slot();
        }
        let last_signed = start.slot + 1 + LEAD_SLOTS;
        let from_record = head.slot < last_signed;
        // An old record may have lost a vote that binds it to the highest justified block.
        let has_waited = cx.slot() > start.ended.max(justified).max(self.lagged) + FETCH_SLOTS;
        let is_level = head.slot >= finalized && (head.slot >= justified || has_waited);
        if signer.marks().is_none() {
            self.stall = Stall::default();
        }
        let has_stalled = signer.marks().is_some() && self.stall.review(cx, self.me, start.slot, justified);
        let may_use_record = is_level && has_stalled && start.is_needed(cx, justified);
        if !head_is_kept || (from_record && !may_use_record) {
            return Ok(());
        }
        if from_record {
            signer.skip_to(Marks::floor(head.slot, start.slot + 1))?;
        } else {
            // Only a justify vote can be for that last slot, so the head may be finalized even there.
            let floor = Marks::floor(head.slot, last_signed);
            signer.raise(Marks { target: floor.target - 1, ..floor })?;
        }
        (self.gate, self.stall) = (Gate::Open, Stall::default());
        cx.emit(Event::Resumed { marks: signer.marks().unwrap_or_default(), from_record, head });
        Ok(())
    }

    /// Why this validator does not sign, if it does not.
    pub fn wait(&self, cx: &Context, signer: &Signer, justified: Slot) -> Option<Wait> {
        match self.gate {
            _ if self.clock == Clock::Off => Some(Wait::ClockOff),
            Gate::Open => None,
            Gate::Rejoining(start) if start.is_needed(cx, justified) && signer.marks().is_none() => {
                Some(if signer.record_is_behind() { Wait::RecordBehind } else { Wait::NoRecord })
            }
            _ => Some(Wait::Rejoining),
        }
    }
}

impl Start {
    /// Whether the chain seems unable to go on without this validator.
    fn is_needed(self, cx: &Context, justified: Slot) -> bool {
        let second_miss = (justified + 2).clamp(self.ended + 1, self.ended + 2 + LEAD_SLOTS);
        !self.chain_is_live || cx.now >= cx.chain.start_of(second_miss) + cx.chain.scaled(LAST_CHANCE_MS)
    }
}
