use super::*;

fn peers(numbers: std::ops::Range<u16>) -> Vec<ValidatorId> {
    numbers.map(ValidatorId).collect()
}

fn message(bytes: usize) -> Bytes {
    vec![7; bytes].into()
}

/// Everything that waits, with the time at which it left.
fn drain(outbox: &mut Outbox, start: Instant) -> Vec<(Duration, u16)> {
    let (mut now, mut sent) = (start, Vec::new());
    while let Some(pause) = outbox.pause(now) {
        now += pause;
        sent.extend(std::iter::from_fn(|| outbox.pop(now)).map(|(to, _)| (now - start, to.0)));
    }
    sent
}

#[test]
fn an_urgent_message_overtakes_all_that_waits() {
    let now = Instant::now();
    let mut outbox = Outbox::new(16, 200, now);
    outbox.push(peers(1..2), Priority::Bulk, message(100));
    outbox.push(peers(2..4), Priority::Block, message(100));
    assert_eq!(outbox.pop(now).unwrap().0, ValidatorId(2));
    outbox.push(peers(4..5), Priority::Urgent, message(100));
    assert_eq!(drain(&mut outbox, now).iter().map(|sent| sent.1).collect::<Vec<_>>(), [4, 3, 1]);
}

#[test]
fn shards_leave_at_the_pace() {
    let now = Instant::now();
    let mut outbox = Outbox::new(1_200, 120, now);
    outbox.push(peers(0..1_200), Priority::Block, message(1_417));
    let sent = drain(&mut outbox, now);
    assert_eq!(sent.len(), 1_200);
    assert!((110..125).contains(&sent[1_199].0.as_millis()), "1,200 packets of 12,000 bits take 120 ms");
}

#[test]
fn a_greedy_peer_delays_neither_a_broadcast_nor_another_peer() {
    let now = Instant::now();
    let mut outbox = Outbox::new(16, 200, now);
    outbox.push(peers(1..2), Priority::Block, message(2_000_000));
    outbox.push(peers(2..3), Priority::Block, message(100));
    outbox.push(peers(3..13), Priority::Block, message(100));
    let last_of_others = drain(&mut outbox, now).iter().rposition(|sent| sent.1 != 1).unwrap();
    assert!(last_of_others < 21);
}

#[test]
fn a_full_lane_refuses_more_but_keeps_room_for_everyone() {
    let now = Instant::now();
    let mut outbox = Outbox::new(1_200, 200, now);
    let mut accepted = 0;
    for bytes in [2_000_000, 1_000] {
        for peer in 0..399 {
            while outbox.push(peers(peer..peer + 1), Priority::Block, message(bytes)) {
                accepted += bytes;
            }
        }
    }
    assert!(accepted <= MAX_LANE_BYTES + RESERVED_BYTES);
    assert!(outbox.push(peers(500..501), Priority::Block, message(1_400)));
    assert!(outbox.push(peers(0..1_200), Priority::Block, message(1_400)));
    assert!(!outbox.push(peers(500..501), Priority::Bulk, message(MAX_MESSAGE_BYTES + 1)));
}

#[test]
fn a_peer_that_asks_for_history_without_end_is_rationed() {
    let (start, greedy) = (Instant::now(), ValidatorId(1));
    let (mut outbox, mut now, mut answers) = (Outbox::new(16, 200, start), start, 0);
    while outbox.may_answer(greedy, now) {
        outbox.push(vec![greedy], Priority::Bulk, message(3_000_000));
        assert!(!outbox.may_answer(greedy, now) && outbox.may_answer(ValidatorId(2), now));
        now += drain(&mut outbox, now).last().unwrap().0;
        answers += 1;
    }
    assert!((18..24).contains(&answers), "{answers} answers");
    assert!(outbox.may_answer(greedy, now + Duration::from_secs(4)));
}

#[test]
fn a_spread_broadcast_leaves_evenly_and_reaches_everyone_once() {
    for validators in [2, 15, 1_200] {
        let now = Instant::now();
        let mut outbox = Outbox::new(1_200, 200, now);
        outbox.spread(peers(0..validators), message(1_417), Duration::from_millis(600), now);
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
    outbox.spread(peers(0..600), message(1_417), Duration::from_secs(1), now);
    outbox.push(peers(600..1_000), Priority::Block, message(1_417));
    outbox.push(peers(1_000..1_001), Priority::Block, message(1_417));
    outbox.push(peers(1_001..1_002), Priority::Bulk, message(1_417));
    let last_of_others = drain(&mut outbox, now).into_iter().rfind(|sent| sent.1 >= 600).unwrap();
    assert!(last_of_others.0.as_millis() < 30, "400 packets of 12,000 bits take 24 ms");
}

#[test]
fn a_spread_broadcast_keeps_to_the_pace_and_is_not_lost_among_too_many() {
    let now = Instant::now();
    let mut outbox = Outbox::new(1_200, 120, now);
    for _ in 0..200 {
        assert!(outbox.spread(peers(0..250), message(1_417), Duration::from_secs(1), now));
    }
    let sent = drain(&mut outbox, now);
    assert_eq!(sent.len(), 50_000);
    assert!(sent[49_999].0.as_millis() > 4_900, "50,000 packets of 12,000 bits take 5 s");
}
