//! The moments of a slot, counted from its start T, and the rules' intervals. All are written for slots of 4 s.

use std::time::Duration;

use tessel_protocol::{Chain, Interval, Slot, Time};

use crate::Moment;

/// The longest that a message takes on a network for which recovery is promised.
pub const HOP: Interval = Interval::from_millis(2000);

/// L1: the first steward says that it is present. On a fast network that spares the others the trouble.
pub const FIRST_PRESENT: Moment = Moment::from_millis(-2500);
/// L1: the other stewards do, in time to be heard by T.
pub const PRESENT: Moment = Moment::START.minus(HOP);
/// L3: justify votes may start, which allows for a proposer whose clock is ahead.
pub const VOTE_FROM: Moment = Moment::from_millis(-500);
/// L7, in a strong slot: the last pair closes. The quarter second is for executing a full block.
pub const CLOSE: Moment = Moment::from_millis(250);
/// L1, L2, in a strong slot: on a fast network, the second calls and every honest timeout are in.
pub const STRONG_SOON: Moment = CLOSE.plus(FAST_HOP);
/// L2, in a strong slot: every honest timeout is in.
pub const STRONG_LATE: Moment = CLOSE.plus(HOP);
/// L1, in a strong slot: a sound leader's block has come.
pub const OVERDUE: Moment = STRONG_LATE.plus(HOP);
/// L2, in a strong slot: a leader stops waiting for a full block that it lacks.
const STRONG_WAIT: Moment = STRONG_LATE.plus(HOP.times(2));
/// L4, in a strong slot: justify votes from now on go to all the witnesses.
pub const WITNESSED: Moment = Moment::from_millis(2000);
/// L6, in a strong slot: a sound block has had two hops since it was due, and a little more.
pub const VERDICT: Moment = STRONG_LATE.plus(HOP.times(2)).plus(Interval::from_millis(150));
/// L2, L3: on a fast network, a block has been cut and has arrived by now.
pub const PROMPT: Moment = Moment::from_millis(1000);
/// L2, in a quick slot: on a fast network, the misses and then the timeouts have arrived.
pub const QUICK_LATE: Moment = Moment::from_millis(3000);
/// L2, in a quick slot: a block cut after this would not be justified before the pair closes.
const QUICK_WAIT: Moment = Moment::from_millis(3500);

/// L8: how long an unanswered message waits before it is repeated.
pub const REPEAT_INTERVAL: Interval = Interval::from_millis(500);
/// L2: how long after its certificate a block is waited for. One that has not come may be one that nobody has.
pub const FETCH_WAIT: Interval = HOP.times(2).plus(Interval::from_millis(250));
/// L2: the longest hop on a fast network. Timeouts that take no longer show that a full block has time.
pub const FAST_HOP: Interval = Interval::from_millis(500);
/// L2, L3: with nothing final for more slots than this, the chain is stalled.
pub(crate) const STALL_SLOTS: u32 = 4;
/// L9: the most slots from one proposal to the next, which allows for hops of 8 s.
pub const LONGEST_STRIDE_SLOTS: u32 = 8;
/// For how many slots after its own a block is still put together, and voted for.
pub const CURRENT_SLOTS: u32 = 5;

pub fn is_strong(slot: Slot) -> bool {
    slot.0.is_multiple_of(2)
}

/// The strong slot of the pair that `slot` belongs to.
pub fn pair(slot: Slot) -> Slot {
    Slot(slot.0 & !1)
}

/// L2: when a proposer that could not propose early does so.
pub fn late(chain: &Chain, slot: Slot) -> Time {
    let moment = if is_strong(slot) { STRONG_LATE } else { QUICK_LATE };
    moment.of(chain, slot)
}

/// L2: until when a late leader waits for a full block that may be what binds its voters.
pub(crate) fn last_wait(chain: &Chain, slot: Slot) -> Time {
    let moment = if is_strong(slot) { STRONG_WAIT } else { QUICK_WAIT };
    moment.of(chain, slot)
}

/// The last slot that is not stalled, if the last final block is in `slot` and its parent in `parent`.
/// On a network so slow that final blocks are far apart (L9), two such gaps are normal.
pub fn stalls_after(parent: Slot, slot: Slot) -> Slot {
    slot + STALL_SLOTS.max(2 * (slot - parent.0).0.min(LONGEST_STRIDE_SLOTS))
}

/// L9: the shortest stride, in slots, that leaves four hops of length `hop` between proposals.
pub(crate) fn stride(chain: &Chain, hop: Duration) -> u32 {
    let slots = (4 * hop.as_millis()).div_ceil(chain.slot_duration().as_millis());
    slots.clamp(2, LONGEST_STRIDE_SLOTS.into()).next_power_of_two() as u32
}

/// The first time after `now` at which a rule can start to apply with no message arriving.
pub(crate) fn next_moment(chain: &Chain, now: Time) -> Time {
    let slot = chain.slot_at(now);
    let coming = [FIRST_PRESENT, PRESENT, VOTE_FROM, Moment::START].map(|moment| moment.of(chain, slot + 1));
    let paired =
        [CLOSE, STRONG_SOON, OVERDUE, STRONG_WAIT, VERDICT].map(|moment| moment.of(chain, pair(slot)));
    let moments = coming.into_iter().chain(paired).chain([late(chain, slot), last_wait(chain, slot)]);
    moments.filter(|&time| time > now).min().unwrap_or(now + chain.slot_duration())
}
