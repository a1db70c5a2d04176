//! The moments of a slot, in milliseconds from its start T, for slots of 4 s.

use tessel_protocol::{Chain, Slot, Time};

/// The longest that a message takes on a network for which recovery is promised.
pub const HOP: i64 = 2000;

/// L1: the first steward says that it is present. On a fast network that spares the others the trouble.
pub const FIRST_PRESENT: i64 = -2500;
/// L1: the other stewards do, in time to be heard by T.
pub const PRESENT: i64 = -HOP;
/// L3: justify votes may start, which allows for a proposer whose clock is ahead.
pub const VOTE_FROM: i64 = -500;
/// L7, in a strong slot: the last pair closes. The quarter second is for executing a full block.
pub const CLOSE: i64 = 250;
/// L1, L2, in a strong slot: on a fast network, the second calls and every honest timeout are in.
pub const STRONG_SOON: i64 = CLOSE + FAST_MS as i64;
/// L2, in a strong slot: every honest timeout is in.
pub const STRONG_LATE: i64 = CLOSE + HOP;
/// L1, in a strong slot: a sound leader's block has come.
pub const OVERDUE: i64 = STRONG_LATE + HOP;
/// L2, in a strong slot: a leader stops waiting for a full block that it lacks.
const STRONG_WAIT: i64 = STRONG_LATE + 2 * HOP;
/// L4, in a strong slot: justify votes from now on go to all the witnesses.
pub const WITNESSED: i64 = 2000;
/// L6, in a strong slot: a sound block has had two hops since it was due, and a little more.
pub const VERDICT: i64 = STRONG_LATE + 2 * HOP + 150;
/// L2, L3: on a fast network, a block has been cut and has arrived by now.
pub const PROMPT: i64 = 1000;
/// L2, in a quick slot: on a fast network, the misses and then the timeouts have arrived.
pub const QUICK_LATE: i64 = 3000;
/// L2, in a quick slot: a block cut after this would not be justified before the pair closes.
const QUICK_WAIT: i64 = 3500;

/// L8: how long an unanswered message waits before it is repeated.
pub const REPEAT_MS: u64 = 500;
/// L2: a block that has not come so long after its certificate may be one that nobody has.
pub const FETCH_MS: u64 = 2 * HOP as u64 + 250;
/// L2: timeouts within so long show that a full block has time.
pub const FAST_MS: u64 = 500;
/// L2, L3: with nothing final for more slots than this, the chain is stalled.
const STALL_SLOTS: u32 = 4;
/// L9: the most slots from one proposal to the next, which allows for hops of 8 s.
pub const LONGEST_STRIDE_SLOTS: u32 = 8;
/// A block is still put together, and voted for, so many slots after its own.
pub const CURRENT_SLOTS: u32 = 5;

pub fn is_strong(slot: Slot) -> bool {
    slot.0.is_multiple_of(2)
}

/// The strong slot of the pair that `slot` belongs to.
pub fn pair(slot: Slot) -> Slot {
    Slot(slot.0 & !1)
}

/// The time of a moment of `slot`.
pub fn at(chain: &Chain, slot: Slot, moment: i64) -> Time {
    let (start, distance) = (chain.start_of(slot), chain.scaled(moment.unsigned_abs()));
    if moment < 0 { start - distance } else { start + distance }
}

/// L2: when a proposer that could not propose early does so.
pub fn late(chain: &Chain, slot: Slot) -> Time {
    at(chain, slot, if is_strong(slot) { STRONG_LATE } else { QUICK_LATE })
}

/// L2: until when a late leader waits for a full block that may be what binds its voters.
pub(crate) fn last_wait(chain: &Chain, slot: Slot) -> Time {
    at(chain, slot, if is_strong(slot) { STRONG_WAIT } else { QUICK_WAIT })
}

/// The last slot that is not stalled, if the last final block is in `slot` and its parent in `parent`.
/// On a network so slow that final blocks are far apart (L9), two such gaps are normal.
pub fn stalls_after(parent: Slot, slot: Slot) -> Slot {
    slot + STALL_SLOTS.max(2 * (slot - parent.0).0.min(LONGEST_STRIDE_SLOTS))
}

/// L9: the shortest stride, in slots, that leaves four hops of `hop_ms` between proposals.
pub(crate) fn stride(chain: &Chain, hop_ms: u64) -> u32 {
    (4 * hop_ms).div_ceil(chain.slot_ms()).clamp(2, LONGEST_STRIDE_SLOTS.into()).next_power_of_two() as u32
}

/// The first time after `now` at which a rule can start to apply with no message arriving.
pub(crate) fn next_moment(chain: &Chain, now: Time) -> Time {
    let slot = chain.slot_at(now);
    let coming = [FIRST_PRESENT, PRESENT, VOTE_FROM, 0].map(|moment| at(chain, slot + 1, moment));
    let paired =
        [CLOSE, STRONG_SOON, OVERDUE, STRONG_WAIT, VERDICT].map(|moment| at(chain, pair(slot), moment));
    let moments = coming.into_iter().chain(paired).chain([late(chain, slot), last_wait(chain, slot)]);
    moments.filter(|&time| time > now).min().unwrap_or(now + chain.slot_ms())
}
