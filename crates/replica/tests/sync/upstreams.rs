//! A follower that has started answers only once it has a block that was made since, whatever its clock shows.

use tessel_protocol::{Slot, Time};
use tessel_replica::{Doubt, Machine, Phase};

use crate::follower::{Follower, PRUNING};
use crate::history::History;
use crate::usual;

/// The chain has a block in each slot, and has this many when the follower starts with an empty disk.
const PAST: u32 = 30;
const SLOTS: u32 = 8;

/// How far an upstream is, or claims to be, in a slot. `None` is silence.
type Upstream = fn(u32) -> Option<u32>;

const WELL: Upstream = Some;
const DEAD: Upstream = |_| None;
const CUT_OFF: Upstream = |_| Some(5);
/// It is cut off together with a node that was two blocks further, and gets those late.
const GAINING: Upstream = |slot| Some(5 + (slot - PAST).min(2));
const SILENT_AT_FIRST: Upstream = |slot| (slot > PAST + 3).then_some(slot);
/// It shows the first blocks one by one, as if they were new.
const REPLAYING: Upstream = |slot| Some(slot - PAST);

fn doubt_with(upstreams: &[Upstream], clock_ahead_slots: i64) -> Option<Doubt> {
    follow(upstreams, clock_ahead_slots).unwrap_or_else(|height| panic!("it answers at height {height}"))
}

/// Returns the follower's doubt at the end, or the height from which it answered if that is in the past.
fn follow(upstreams: &[Upstream], clock_ahead_slots: i64) -> Result<Option<Doubt>, u32> {
    let history = History::new(usual(), PAST + SLOTS, |_| true);
    let stores =
        Vec::from_iter(upstreams.iter().map(|_| History { blocks: Vec::new(), ..history.clone() }.store()));
    let slot_ms = history.chain.slot_ms();
    let start =
        history.chain.start_of(Slot(PAST)).0.saturating_add_signed(clock_ahead_slots * slot_ms as i64);
    let mut follower = Follower::starting_at(Time(start), &history, upstreams.len() as u16, PRUNING);
    follower.round_trips_ms = (0..upstreams.len() as u64).map(|place| 10 + 300 * place).collect();
    for slot in PAST..=PAST + SLOTS {
        follower.draw_for(slot + 1);
        for (upstream, store) in upstreams.iter().zip(&stores) {
            history.publish(store, Slot(upstream(slot).unwrap_or(0)));
        }
        for _ in 0..slot_ms / 10 {
            follower.run(10, |peer, request| {
                upstreams[usize::from(peer)](slot)?;
                history.answer(&stores[usize::from(peer)], request)
            });
            if follower.replica.status().phase.refusal().is_none() && follower.height() < PAST {
                return Err(follower.height());
            }
        }
    }
    let status = follower.replica.status();
    assert_eq!(status.doubt.is_some(), status.phase.refusal().is_some());
    Ok(status.doubt)
}

#[test]
fn one_upstream_that_is_well_is_enough_whatever_a_quicker_one_says() {
    for other in [WELL, DEAD, CUT_OFF, REPLAYING] {
        assert_eq!(doubt_with(&[other, WELL], 0), None);
        assert_eq!(doubt_with(&[other, SILENT_AT_FIRST], 0), None);
    }
}

#[test]
fn a_follower_that_cannot_know_says_why() {
    assert_eq!(doubt_with(&[DEAD, DEAD], 0), Some(Doubt::Unheard));
    assert_eq!(doubt_with(&[CUT_OFF], 0), Some(Doubt::Unmet));
    assert_eq!(doubt_with(&[CUT_OFF, DEAD], 0), Some(Doubt::Unmet));
    assert_eq!(doubt_with(&[REPLAYING, DEAD], 0), Some(Doubt::Unmet));
}

#[test]
fn an_upstream_that_is_cut_off_does_not_vouch_by_gaining_old_blocks() {
    assert_eq!(doubt_with(&[GAINING], 0), Some(Doubt::Unmet));
    assert_eq!(doubt_with(&[GAINING, CUT_OFF], 0), Some(Doubt::Unmet));
}

/// B19.
#[test]
fn old_blocks_are_not_believed_however_long_they_keep_coming() {
    assert_eq!(doubt_with(&[REPLAYING], 0), Some(Doubt::Unmet));
    assert_eq!(doubt_with(&[REPLAYING, REPLAYING], 2), Some(Doubt::Unmet));
}

/// B19. Each of these blocks was made after the start, by that clock.
#[test]
fn a_clock_that_is_behind_vouches_for_nothing() {
    let past = i64::from(PAST);
    assert_eq!(doubt_with(&[GAINING], -past), Some(Doubt::Unmet));
    assert_eq!(doubt_with(&[CUT_OFF, DEAD], -past), Some(Doubt::Unmet));
    // The clock has passed these by the time that the second comes.
    let gaining_late: Upstream = |slot| Some(if slot < PAST + SLOTS { 2 } else { 3 });
    assert_eq!(doubt_with(&[gaining_late], -past), Some(Doubt::Unmet));
}

/// B19. But for its challenge, the follower gets just what it would have got at the time that its clock shows.
#[test]
fn a_replay_in_step_with_a_slow_clock_is_not_believed() {
    assert_eq!(doubt_with(&[REPLAYING], -i64::from(PAST)), Some(Doubt::Unmet));
}

#[test]
fn a_wrong_clock_costs_no_wait() {
    for ahead_slots in [-i64::from(PAST), -10, 5, 1_000] {
        assert_eq!(doubt_with(&[CUT_OFF, WELL], ahead_slots), None);
        assert_eq!(doubt_with(&[REPLAYING, WELL], ahead_slots), None);
    }
}

#[test]
fn a_clock_that_is_set_meanwhile_costs_no_wait() {
    let history = History::new(usual(), PAST + 1, |_| true);
    for starts_in in [PAST + 1_000, PAST - 5] {
        let store = History { blocks: Vec::new(), ..history.clone() }.store();
        let mut follower =
            Follower::starting_at(history.chain.start_of(Slot(starts_in)), &history, 1, PRUNING);
        follower.draw_for(PAST + 1);
        for (slot, phase) in [(PAST, Phase::CatchingUp), (PAST + 1, Phase::Running)] {
            history.publish(&store, Slot(slot));
            follower.run(history.chain.slot_ms(), |_, request| history.answer(&store, request));
            assert_eq!(follower.replica.status().phase, phase);
            follower.set_clock(history.chain.start_of(Slot(slot + 1)));
        }
    }
}
