use std::collections::BTreeSet;

use tessel_network::shards;

use super::*;

/// Of four validators, so the first two make a quorum with this one.
const ANSWERS: [u16; 3] = [3, 1, 2];
static BODY: [u8; 100_000] = [7; 100_000];

/// Has these peers answer a call, and then hands out a body.
fn lead(rig: &mut Rig, answers: &[u16]) -> Vec<u16> {
    lead_with_timers_ahead(rig, answers, 0)
}

fn lead_with_timers_ahead(rig: &mut Rig, answers: &[u16], by_ms: u64) -> Vec<u16> {
    let sent = rig.bench.cx.now + by_ms;
    rig.call(|it, cx, _| it.on_roll_call(cx, sent));
    rig.call(|it, cx, _| answers.iter().for_each(|&peer| it.on_pong(cx, ValidatorId(peer), sent)));
    let (_, shards) = shards::encode(&rig.bench.cx.chain, rig.round, ME, &BODY);
    relays(&rig.call(|it, cx, outlook| it.hand_out(cx, outlook, &shards)))
}

fn name() -> BodyRef {
    shards::commit(Rules::V4, &BODY)
}

fn spread_time(rig: &Rig) -> std::time::Duration {
    shards::spread_time(&rig.bench.cx.chain, &name())
}

fn relays(effects: &Effects) -> Vec<u16> {
    let relay = |sent| if let (&Recipients::One(to), &Message::Shard(_)) = sent { Some(to.0) } else { None };
    Vec::from_iter(effects.sent().into_iter().filter_map(relay).collect::<BTreeSet<_>>())
}

#[test]
fn the_quickest_quorum_relays_and_the_rest_do_only_if_the_round_is_late() {
    for (rounds_later, reserve) in [(0, &[2][..]), (1, &[])] {
        let mut rig = Rig::new();
        assert_eq!(lead(&mut rig, &ANSWERS), [1, 3]);
        [1, 3].into_iter().for_each(|relay| rig.part.handing.hear(ValidatorId(relay), rig.round, name()));
        assert_eq!(rig.part.deadline(), Some(rig.bench.cx.now + 300 + spread_time(&rig)));
        rig.bench.skip(rig.round.0 - 1 + rounds_later);
        assert_eq!(relays(&rig.review()), reserve);
    }
}

#[test]
fn the_rest_relay_sooner_if_a_relay_returns_no_shard() {
    let mut rig = Rig::new();
    lead(&mut rig, &ANSWERS);
    rig.part.handing.hear(ValidatorId(1), rig.round, name());
    assert_eq!(rig.part.deadline(), Some(rig.bench.cx.now + 100));
    assert_eq!(relays(&rig.review()), [2]);
}

#[test]
fn a_broadcast_goes_to_the_farthest_first_and_to_the_silent_last() {
    let mut rig = Rig::new();
    lead(&mut rig, &[2, 3]);
    assert_eq!(rig.part.broadcast_order(&rig.bench.cx).unwrap(), [3, 2, 1].map(ValidatorId));
}

#[test]
fn everyone_relays_at_once_after_a_shortage_or_if_no_quorum_has_answered() {
    let mut rig = Rig::new();
    rig.part.handing.on_shortage(rig.bench.cx.now);
    assert_eq!(lead(&mut rig, &ANSWERS), [1, 2, 3]);
    assert_eq!(lead(&mut Rig::new(), &[3, 3, 3]), [1, 2, 3]);
}

/// B291. The rules' timers do not go back with the clock.
#[test]
fn a_call_counts_though_the_clock_has_been_set_back() {
    let mut rig = Rig::new();
    assert_eq!(lead_with_timers_ahead(&mut rig, &ANSWERS, 60_000), [1, 3]);
}
