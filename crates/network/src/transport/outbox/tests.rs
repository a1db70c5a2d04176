use bytes::Bytes;

use super::lane::{MAX_LANE_BYTES, RESERVED_BYTES};
use super::*;
use crate::transport::{Datagrams, Width};

fn peers(numbers: std::ops::Range<u16>) -> Vec<ValidatorId> {
    numbers.map(ValidatorId).collect()
}

impl Parcel for Datagrams {
    type Frame = usize;

    fn bytes(&self) -> usize {
        Datagrams::bytes(self)
    }

    fn cut(self) -> Vec<usize> {
        vec![self.frame_bytes; self.total]
    }

    fn frame_bytes(frame: &usize) -> usize {
        *frame
    }
}

/// What is too long for a message stands for as many bytes of them, queued at once.
fn message(bytes: usize) -> Datagrams {
    let total = bytes.div_ceil(1_417);
    Width::Wide.datagrams(Priority::Bulk, bytes).unwrap_or(Datagrams {
        needed: total,
        total,
        frame_bytes: 1_418,
    })
}

/// A shard of a body, as a peer of this width gets it.
fn shard(width: Width) -> Datagrams {
    width.datagrams(Priority::Block, 1_417).unwrap()
}

fn relay(proposer: u16, over: Duration) -> Purpose {
    Purpose::Relay { proposer: ValidatorId(proposer), over }
}

/// Everything that waits, with the time at which it left.
fn drain(outbox: &mut Outbox<Datagrams>, start: Instant) -> Vec<(Duration, u16)> {
    let (mut now, mut sent) = (start, Vec::new());
    while let Some(pause) = outbox.pause(now) {
        now += pause;
        sent.extend(std::iter::from_fn(|| outbox.pop(now)).map(|left| (now - start, left.to.0)));
    }
    sent
}

#[test]
fn an_urgent_message_overtakes_all_that_waits() {
    let now = Instant::now();
    let mut outbox = Outbox::new(16, 200, now);
    outbox.push(peers(1..2), Priority::Bulk, Purpose::Answer, message(100), now);
    outbox.push(peers(2..4), Priority::Block, Purpose::Own, message(100), now);
    assert_eq!(outbox.pop(now).unwrap().to, ValidatorId(2));
    outbox.push(peers(4..5), Priority::Urgent, Purpose::Own, message(100), now);
    assert_eq!(drain(&mut outbox, now).iter().map(|sent| sent.1).collect::<Vec<_>>(), [4, 3, 1]);
}

#[test]
fn a_header_for_many_lets_the_leaders_shards_go_first_for_a_while() {
    for (shards, ahead) in [(0, 0..1), (500, 500..501), (5_000, 1_000..1_100)] {
        let now = Instant::now();
        let mut outbox = Outbox::new(1_200, 200, now);
        (0..shards)
            .for_each(|_| _ = outbox.push(peers(0..1), Priority::Block, Purpose::Own, message(1_417), now));
        outbox.push(peers(1..1_200), Priority::Urgent, Purpose::Header, message(800), now);
        let first = outbox.pop(now).map(|left| (Duration::ZERO, left.to.0));
        let sent: Vec<_> = first.into_iter().chain(drain(&mut outbox, now)).collect();
        assert_eq!(sent.len(), shards + 1_199);
        assert!(ahead.contains(&sent.iter().position(|sent| sent.1 > 0).unwrap()));
    }
}

#[test]
fn shards_leave_at_the_pace() {
    let now = Instant::now();
    let mut outbox = Outbox::new(1_200, 120, now);
    outbox.push(peers(0..1_200), Priority::Block, Purpose::Own, message(1_417), now);
    let sent = drain(&mut outbox, now);
    assert_eq!(sent.len(), 1_200);
    assert!((110..125).contains(&sent[1_199].0.as_millis()), "1,200 packets of 12,000 bits take 120 ms");
}

#[test]
fn both_halves_of_a_narrow_shard_are_paced_and_reach_each_peer() {
    for (purpose, last_ms) in [(Purpose::Own, 120..135), (relay(0, Duration::from_millis(600)), 594..606)] {
        let now = Instant::now();
        let mut outbox = Outbox::new(1_200, 120, now);
        assert!(outbox.push(peers(0..1_200), Priority::Block, purpose, shard(Width::Narrow), now));
        let sent = drain(&mut outbox, now);
        let mut reached = Vec::from_iter(sent.iter().map(|sent| sent.1));
        reached.sort_unstable();
        assert!(reached.into_iter().eq((0..1_200).flat_map(|peer| [peer; 2])));
        let ms = sent[2_399].0.as_millis();
        assert!(last_ms.contains(&ms), "2,400 packets of 6,400 bits take 128 ms, and not {ms}");
    }
}

#[test]
fn a_greedy_peer_delays_neither_a_broadcast_nor_another_peer() {
    let now = Instant::now();
    let mut outbox = Outbox::new(16, 200, now);
    outbox.push(peers(1..2), Priority::Block, Purpose::Own, message(2_000_000), now);
    outbox.push(peers(2..3), Priority::Block, Purpose::Own, message(100), now);
    outbox.push(peers(3..13), Priority::Block, Purpose::Own, message(100), now);
    let last_of_others = drain(&mut outbox, now).iter().rposition(|sent| sent.1 != 1).unwrap();
    assert!(last_of_others < 21);
}

#[test]
fn a_full_lane_refuses_more_but_keeps_room_for_everyone() {
    let now = Instant::now();
    let full = || {
        let mut outbox = Outbox::new(1_200, 200, now);
        let mut accepted = 0;
        for bytes in [2_000_000, 1_000] {
            for peer in 0..399 {
                while outbox.push(peers(peer..peer + 1), Priority::Block, Purpose::Own, message(bytes), now) {
                    accepted += bytes;
                }
            }
        }
        assert!(accepted <= MAX_LANE_BYTES + RESERVED_BYTES);
        outbox
    };
    for parcel in [message(1_400), shard(Width::Narrow)] {
        let mut outbox = full();
        assert!(outbox.push(peers(500..501), Priority::Block, Purpose::Own, parcel, now));
        assert!(outbox.push(peers(0..1_200), Priority::Block, Purpose::Own, parcel, now));
    }
}

#[test]
fn a_spread_broadcast_leaves_evenly_and_reaches_everyone_once() {
    for validators in [2, 15, 1_200] {
        let now = Instant::now();
        let mut outbox = Outbox::new(1_200, 200, now);
        outbox.push(
            peers(0..validators),
            Priority::Block,
            relay(0, Duration::from_millis(600)),
            message(1_417),
            now,
        );
        let sent = drain(&mut outbox, now);
        assert!(sent.iter().map(|sent| sent.1).eq(0..validators));
        for (left, peer) in sent {
            let due = 600 * u128::from(peer) / u128::from(validators);
            assert!(left.as_millis().abs_diff(due) <= 6, "{peer} of {validators} after {left:?}");
        }
    }
}

#[test]
fn nothing_waits_for_a_spread_broadcast() {
    let now = Instant::now();
    let mut outbox = Outbox::new(1_200, 200, now);
    outbox.push(peers(0..600), Priority::Block, relay(0, Duration::from_secs(1)), message(1_417), now);
    outbox.push(peers(600..1_000), Priority::Block, Purpose::Own, message(1_417), now);
    outbox.push(peers(1_000..1_001), Priority::Block, Purpose::Own, message(1_417), now);
    outbox.push(peers(1_001..1_002), Priority::Bulk, Purpose::Answer, message(1_417), now);
    let last_of_others = drain(&mut outbox, now).into_iter().rfind(|sent| sent.1 >= 600).unwrap();
    assert!(last_of_others.0.as_millis() < 30, "400 packets of 12,000 bits take 24 ms");
}

#[test]
fn a_spread_broadcast_keeps_to_the_pace_and_is_not_lost_among_too_many() {
    let now = Instant::now();
    let mut outbox = Outbox::new(1_200, 120, now);
    for _ in 0..200 {
        assert!(outbox.push(
            peers(0..250),
            Priority::Block,
            relay(0, Duration::from_secs(1)),
            message(1_417),
            now
        ));
    }
    let sent = drain(&mut outbox, now);
    assert_eq!(sent.len(), 50_000);
    assert!(sent[49_999].0.as_millis() > 4_900, "50,000 packets of 12,000 bits take 5 s");
}

#[test]
fn a_message_is_weighed_by_the_frames_that_it_is_cut_into() {
    for width in [Width::Narrow, Width::Wide] {
        for bytes in [0, 1_197, 1_198, 1_417, 1_418, 5_000, 5_640] {
            let frames: Vec<_> = width.cut(Priority::Bulk, &vec![7; bytes]).iter().map(Bytes::len).collect();
            assert_eq!(width.datagrams(Priority::Bulk, bytes).unwrap().cut(), frames);
        }
    }
}

/// Peers 0 to `askers` each have an answer queued every millisecond for two seconds. After one, the
/// node `acts`. Returns when each frame left since then, and for whom.
fn amid_answers(
    validators: usize,
    askers: u16,
    priority: Priority,
    bytes: usize,
    acts: impl Fn(&mut Outbox<Datagrams>, Instant),
) -> Vec<(u64, u16)> {
    let start = Instant::now();
    let (mut outbox, mut sent) = (Outbox::new(validators, 200, start), Vec::new());
    for ms in 0..2_000 {
        let now = start + Duration::from_millis(ms);
        for asker in 0..askers {
            outbox.push(peers(asker..asker + 1), priority, Purpose::Answer, message(bytes), now);
        }
        if ms == 1_000 {
            acts(&mut outbox, now);
        }
        let left = std::iter::from_fn(|| outbox.pop(now));
        sent.extend(left.filter(|_| ms >= 1_000).map(|left| (ms - 1_000, left.to.0)));
    }
    sent
}

/// Finding 9 of the first audits.
#[test]
fn no_flood_of_answers_delays_or_displaces_a_proposers_shards() {
    for (width, frames) in [(Width::Narrow, 6_400), (Width::Wide, 3_200)] {
        let hand_out = |outbox: &mut Outbox<_>, now| {
            for relay in (400..1_200).cycle().take(3_200) {
                assert!(outbox.push(
                    peers(relay..relay + 1),
                    Priority::Block,
                    Purpose::Own,
                    shard(width),
                    now
                ));
            }
        };
        let undisturbed = amid_answers(1_200, 0, Priority::Urgent, 0, hand_out);
        assert_eq!(undisturbed.len(), frames);
        for priority in [Priority::Urgent, Priority::Block, Priority::Bulk] {
            for bytes in [1_000, 5_000, 2_000_000] {
                let mut sent = amid_answers(1_200, 399, priority, bytes, hand_out);
                sent.retain(|sent| sent.1 >= 400);
                assert!(sent == undisturbed, "{} left amid answers of {bytes} at {priority:?}", sent.len());
            }
        }
    }
}

#[test]
fn a_flood_of_answers_leaves_room_for_a_reply_to_another_peer() {
    let reply = |outbox: &mut Outbox<_>, now| {
        assert!(outbox.push(peers(500..501), Priority::Urgent, Purpose::Answer, message(600), now));
    };
    let sent = amid_answers(1_200, 399, Priority::Urgent, 5_000, reply);
    assert!(sent.iter().any(|&(ms, to)| to == 500 && ms <= 50), "399 packets of 12,000 bits take 48 ms");
}

#[test]
fn a_peer_that_asks_for_replies_without_end_is_rationed() {
    let frames = amid_answers(1_200, 1, Priority::Urgent, 999, |_, _| {}).len();
    assert!((22..=23).contains(&frames), "{frames} kB in a second");
}

#[test]
fn shards_leave_while_the_urgent_lane_is_out_of_pace() {
    let now = Instant::now();
    let mut outbox = Outbox::new(1_200, 200, now);
    outbox.push(peers(1..1_200), Priority::Urgent, Purpose::Own, message(10_000), now);
    outbox.push(peers(0..1), Priority::Block, Purpose::Own, message(1_417), now);
    assert!(std::iter::from_fn(|| outbox.pop(now)).any(|left| left.to == ValidatorId(0)));
}

#[test]
fn a_hostile_leaders_shards_take_only_its_share_from_the_next() {
    let now = Instant::now();
    let mut outbox = Outbox::new(16, 200, now);
    for _ in 0..300 {
        outbox.push(peers(0..8), Priority::Block, relay(1, Duration::ZERO), message(1_417), now);
    }
    outbox.push(peers(8..16), Priority::Block, relay(2, Duration::ZERO), message(1_417), now);
    assert!(drain(&mut outbox, now).iter().rposition(|sent| sent.1 >= 8).unwrap() < 16);
}

/// The colluders keep the lane full, whatever the replica's rations would allow them.
#[test]
fn amid_a_third_that_crowds_the_history_lane_an_answer_leaves_whole_and_a_frame_in_each_turn() {
    let (start, honest) = (Instant::now(), ValidatorId(1_000));
    let (mut outbox, mut left) = (Outbox::new(1_200, 200, start), Vec::new());
    for ms in 0..3_000 {
        let now = start + Duration::from_millis(ms);
        for colluder in 0..399 {
            outbox.push(peers(colluder..colluder + 1), Priority::Bulk, Purpose::Answer, message(1_417), now);
        }
        for _ in 0..if ms == 1_000 { 16 } else { 0 } {
            assert!(outbox.push(vec![honest], Priority::Bulk, Purpose::Answer, message(1_417), now));
        }
        left.extend(std::iter::from_fn(|| outbox.pop(now)).filter(|_| ms >= 1_000).map(|it| it.to));
    }
    assert_eq!(left[..16 * 400].iter().filter(|&&to| to == honest).count(), 16);
}

/// The uplink needs five seconds for the transfers, and a tenth of one for the shards.
#[test]
fn b268_a_backlog_of_transfers_neither_keeps_shards_back_nor_outlasts_its_round() {
    let start = Instant::now();
    let mut outbox = Outbox::new(4, 10, start);
    for (purpose, count, frame_bytes) in [(Purpose::Forward, 4_500, 1_400), (Purpose::Own, 90, 1_300)] {
        let parcel = Datagrams { needed: 1, total: 1, frame_bytes };
        assert!((0..count).all(|_| outbox.push(peers(1..2), Priority::Block, purpose, parcel, start)));
    }
    let mut last_ms = [0; 2];
    for ms in 0..6_000 {
        while let Some(left) = outbox.pop(start + Duration::from_millis(ms)) {
            last_ms[usize::from(left.frame == 1_400)] = ms;
        }
    }
    assert!(matches!(last_ms, [100..150, 990..1_000]), "{last_ms:?}");
}
