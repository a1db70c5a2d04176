//! When a validator that has started may sign.
//!
//! Its disk may be empty or old, and an old one looks healthy. So it never trusts its record while
//! the chain can do without it:
//!
//! 1. A roll call of a quorum gives the start slot, and the highest certificates.
//! 2. A certificate may exist for the slot after that, so an earlier life can have signed for two slots
//!    more (S8). Once a block of that slot or a later one is justified and kept, the source mark is
//!    raised to it. No earlier vote can conflict with one above those marks.
//! 3. If the chain is not advancing, it may need this validator, which then goes on from its record,
//!    after the slot that follows the start slot. Without one, or if anyone has shown it to be behind
//!    (see `forgetting`), it waits.
//!
//! A clock that jumps calls for a new roll call, and so does one that seems to have drifted.

use rand::RngExt;
use tessel_protocol::{Marks, Slot, Time, ValidatorId};
use tessel_signer::LEAD_SLOTS;

use crate::interface::Step;
use crate::roll_call::{RollCall, Tally, clock_tolerance, disagrees};
use crate::{Event, Message, Phase, Recipients, Replica, Request, Standing, Wait};

/// Step 2 is given up so long into the second slot in a row with nothing justified. That is in time
/// for the next slot's roll call (L1), without which the slot would have no leader.
const LAST_CHANCE_MS: u64 = 1_200;
/// Step 3 waits so many slots for the block of the highest certificate, which nobody may have.
/// They count from when all that is final has been fetched, since only then is that block next.
const FETCH_SLOTS: u32 = 2;
/// When so many more polled peers have disagreed with the clock than agreed, all are asked.
const DOUBT: u8 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Gate {
    Unsurveyed,
    Rejoining(Survey),
    Open,
}

/// What step 1 found.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Survey {
    start_slot: Slot,
    /// The slot in which the roll call ended. The waits of steps 2 and 3 count from it.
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
    gate: Gate,
    clock: Clock,
    roll_call: Option<RollCall>,
    /// The nonce of this slot's poll of one peer, and how many more have disagreed than agreed.
    poll: u64,
    doubt: u8,
    /// The last slot in which it was rejoining and lacked a final block.
    lagged: Slot,
}

impl Joining {
    pub fn new() -> Self {
        Self {
            gate: Gate::Unsurveyed,
            clock: Clock::Unchecked,
            roll_call: None,
            poll: 0,
            doubt: 0,
            lagged: Slot(0),
        }
    }

    pub fn may_sign(&self) -> bool {
        self.gate == Gate::Open && self.clock == Clock::Agreed
    }

    pub fn deadline(&self) -> Option<Time> {
        self.roll_call.as_ref().map(|roll_call| roll_call.next)
    }
}

impl Replica {
    /// Notices a jump of the clock. A long pause looks the same, and needs the same care.
    pub(crate) fn set_clock(&mut self, now: Time) {
        let jumped = now.0.abs_diff(self.cx.now.0) > clock_tolerance(&self.cx.chain);
        self.cx.now = now;
        if jumped {
            (self.joining.clock, self.stale) = (Clock::Unchecked, true);
            self.freshness.on_clock_jump();
            self.call_roll();
        }
    }

    pub(crate) fn call_roll(&mut self) {
        let nonce = self.cx.rng.random();
        self.joining.roll_call = self.me().map(|me| RollCall::new(&self.cx.chain, me, nonce, self.cx.now));
    }

    /// Goes back to step 1, if signing has resumed from a record that is now lost.
    pub(crate) fn start_over(&mut self) {
        if self.joining.gate == Gate::Open {
            (self.joining.gate, self.stale) = (Gate::Unsurveyed, true);
            self.call_roll();
        }
    }

    /// Once a slot: compares notes with one peer. This is also how forks and evidence are found.
    pub(crate) fn poll_a_peer(&mut self) {
        self.joining.poll = self.cx.rng.random();
        for peer in self.cx.some_peers(1) {
            self.cx.ask(peer, Request::Standing { nonce: self.joining.poll, asked: self.cx.now });
        }
    }

    pub(crate) fn on_standing(&mut self, from: ValidatorId, standing: &Standing) -> Step {
        let finalized = self.best_slots().1;
        self.take_best(from, &standing.best)?;
        if self.best_slots().1 > finalized {
            // It is up and ahead. After a fork, it may be the only holder of its branch within reach.
            self.catch_up.on_holder(from, false);
        }
        self.accuser.on_standing(&mut self.cx, from, standing);
        if self.validator.is_none() {
            (self.joining.gate, self.joining.clock, self.stale) = (Gate::Open, Clock::Agreed, true);
            self.freshness.on_oriented();
        } else if let Some(roll_call) = &mut self.joining.roll_call {
            roll_call.hear(&self.cx.chain, self.cx.now, from, standing);
            self.stale |= roll_call.tally(&self.cx.chain, self.cx.now).is_some();
        } else if standing.nonce == self.joining.poll {
            self.joining.poll = self.cx.rng.random();
            let doubt = &mut self.joining.doubt;
            *doubt = if disagrees(&self.cx.chain, self.cx.now, standing) {
                *doubt + 1
            } else {
                doubt.saturating_sub(1)
            };
            if *doubt >= DOUBT {
                *doubt = 0;
                self.call_roll();
            }
        }
        Ok(())
    }

    pub(crate) fn join(&mut self) -> Step {
        if let Some(roll_call) = &mut self.joining.roll_call {
            let (nonce, tally) = (roll_call.nonce, roll_call.tally(&self.cx.chain, self.cx.now));
            if tally.as_ref().is_none_or(|tally| tally.clock_off)
                && let Some(absent) = roll_call.due(&self.cx.chain, self.cx.now)
            {
                self.cx.send(
                    Recipients::Some(absent),
                    Message::Ask(Request::Standing { nonce, asked: self.cx.now }),
                );
            }
            tally.into_iter().for_each(|tally| self.on_roll_called(tally));
        }
        self.freshness.review(&self.blocks);
        match self.joining.gate {
            Gate::Rejoining(survey) if self.joining.clock == Clock::Agreed => self.rejoin(survey),
            _ => Ok(()),
        }
    }

    /// Step 1.
    fn on_roll_called(&mut self, Tally { start_slot, clock_off }: Tally) {
        self.freshness.on_oriented();
        if clock_off {
            self.joining.clock = Clock::Off;
            return;
        }
        (self.joining.clock, self.joining.roll_call) = (Clock::Agreed, None);
        if self.joining.gate == Gate::Unsurveyed {
            // Step 2 counts on no certificate being later, even if the clocks have all been set back.
            let justified = self.best_slots().0;
            let start_slot = start_slot.max(justified - 1);
            let ended = start_slot.max(self.cx.slot());
            let chain_is_live = justified > Slot(0) && justified + 2 >= ended;
            self.joining.gate = Gate::Rejoining(Survey { start_slot, ended, chain_is_live });
            self.cx.emit(Event::Surveyed { start_slot });
        }
    }

    /// Steps 2 and 3. Either raises the source mark only to a block that is kept (S7).
    fn rejoin(&mut self, survey @ Survey { start_slot, ended, .. }: Survey) -> Step {
        let (head, (justified, finalized)) = (self.blocks.head(), self.best_slots());
        let last_signed = start_slot + 1 + LEAD_SLOTS;
        let from_record = head.slot < last_signed;
        if head.slot < finalized {
            self.joining.lagged = self.cx.slot();
        }
        // An old record may have lost a vote that binds it to the highest justified block.
        let given_up = self.cx.slot() > ended.max(justified).max(self.joining.lagged) + FETCH_SLOTS;
        let needed = self.is_needed(survey) && head.slot >= finalized && (head.slot >= justified || given_up);
        let Some(validator) = &mut self.validator else { return Ok(()) };
        let allowed = !from_record || (needed && validator.signer.marks().is_some());
        if allowed && self.blocks.is_kept(head) {
            if from_record {
                validator.signer.skip_to(Marks::floor(head.slot, start_slot + 1))?;
            } else {
                // Only a justify vote can be for that last slot, so the head may be finalized even there.
                let floor = Marks::floor(head.slot, last_signed);
                validator.signer.raise(Marks { target: floor.target - 1, ..floor })?;
            }
            let marks = validator.signer.marks().unwrap_or_default();
            self.joining.gate = Gate::Open;
            self.cx.emit(Event::Resumed { marks, from_record, head });
        }
        Ok(())
    }

    fn is_needed(&self, Survey { ended, chain_is_live, .. }: Survey) -> bool {
        let second_miss = (self.best_slots().0 + 2).clamp(ended + 1, ended + 2 + LEAD_SLOTS);
        !chain_is_live
            || self.cx.now >= self.cx.chain.start_of(second_miss) + self.cx.chain.scaled(LAST_CHANCE_MS)
    }

    pub(crate) fn phase(&self) -> Phase {
        let signer = self.validator.as_ref().map(|validator| &validator.signer);
        let lack = signer
            .filter(|signer| signer.marks().is_none())
            .map(|signer| if signer.record_is_behind() { Wait::RecordBehind } else { Wait::NoRecord });
        match (self.joining.clock, self.joining.gate) {
            _ if self.blocks.is_halted() => Phase::Halted,
            _ if let Some(phase) = self.freshness.shortfall(&self.blocks) => phase,
            (Clock::Off, _) => Phase::Waiting(Wait::ClockOff),
            (_, Gate::Open) => Phase::Running,
            (_, Gate::Rejoining(survey)) if self.is_needed(survey) => {
                Phase::Waiting(lack.unwrap_or(Wait::Rejoining))
            }
            _ => Phase::Waiting(Wait::Rejoining),
        }
    }
}
