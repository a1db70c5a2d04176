//! Step 1: which answers count, and the start slot that they give.

use super::*;

#[test]
fn it_takes_a_quorum_of_answers_to_its_own_nonce() {
    let mut node = Starter::new(7, None, 0);
    assert_eq!(node.asked, [1, 2, 3, 4, 5, 6]);
    node.hear_truth([1, 2, 3, 3, ME.0]);
    node.hear(4, &status(node.question.nonce ^ 1, node.time, node.time));
    node.pass(500);
    assert_eq!((node.start_slot, &node.asked[..]), (None, &[4, 5, 6][..]));
    node.hear_truth([4]);
    assert_eq!(node.start_slot, Some(Slot(START)));
}

#[test]
fn under_a_third_and_a_slow_clock_cannot_lower_the_start_slot() {
    for validators in 2..=13 {
        let (mut node, liars) = (Starter::new(validators, None, -3_000), (validators - 1) / 3);
        node.hear_lie(1..=liars, node.cx.now);
        node.hear_truth(liars + 1..validators);
        assert_eq!(node.start_slot, Some(Slot(START)), "{validators} validators");
    }
}

#[test]
fn no_number_of_liars_can_take_a_right_clock_back_a_slot() {
    let mut node = Starter::new(4, None, 0);
    node.hear_lie(1..=3, node.time - 3_000);
    assert_eq!(node.start_slot, Some(Slot(START)));
}

#[test]
fn the_time_that_the_question_takes_costs_no_silence() {
    let mut node = Starter::new(4, None, 0);
    node.pass(2_000);
    node.hear_truth(1..=2);
    assert_eq!(node.start_slot, Some(Slot(START)));
}

#[test]
fn a_clock_that_was_fast_when_the_survey_began_does_not_raise_it() {
    let mut node = Starter::new(4, None, 190_000);
    node.creep_to(0);
    (1..=3).for_each(|peer| node.hear(peer, &status(node.question.nonce, node.time, node.time)));
    assert_eq!(node.start_slot, None);
}

/// Finding 1 of the second round of audits.
#[test]
fn a_clock_that_is_slow_and_right_and_slow_again_does_not_lower_it() {
    let mut node = Starter::new(12, None, -40_000);
    node.hear_truth(1..=6);
    node.creep_to(0);
    node.hear_truth(1..=6);
    node.creep_to(-40_000);
    node.hear_truth([7]);
    assert_eq!(node.start_slot, None);
    node.creep_to(0);
    node.hear_truth(1..=7);
    assert_eq!(node.start_slot, Some(Slot(START)));
}

/// The delay makes a clock that is nearly 6 s slow seem right.
#[test]
fn nor_does_a_slow_clock_whose_answers_are_delayed() {
    let mut node = Starter::new(4, None, -5_900);
    let answer = status(node.question.nonce, node.question.asked, node.time);
    node.hear(1, &answer);
    node.pass(3_000);
    (1..=2).for_each(|peer| node.hear(peer, &answer));
    assert_eq!(node.start_slot, Some(Slot(START)));
}

#[test]
fn a_fast_clock_and_a_liar_who_agrees_with_it_do_not_raise_it() {
    let mut node = Starter::new(4, None, 0);
    node.hear_truth([1]);
    node.creep_to(190_000);
    node.hear_lie([2], node.cx.now);
    node.hear_truth([3]);
    assert_eq!(node.wait(), Some(Wait::ClockOff));
    node.jump_to(0);
    node.hear_truth([1, 3]);
    assert_eq!(node.start_slot, Some(Slot(START)));
}

#[test]
fn peers_whose_clocks_are_far_ahead_are_asked_again() {
    let mut node = Starter::new(4, None, 0);
    node.hear_truth([1]);
    node.hear_lie(2..=3, node.time + 3_600_000);
    node.pass(500);
    assert_eq!((node.wait(), &node.asked[..]), (Some(Wait::ClockOff), &[2, 3][..]));
    node.hear_truth([3]);
    assert_eq!(node.start_slot, Some(Slot(START)));
}

#[test]
fn a_certificate_from_later_than_the_clocks_raises_it() {
    let mut node = Starter::new(4, None, 0);
    node.see(all_final(START + 9));
    node.hear_truth(1..=2);
    assert_eq!(node.start_slot, Some(Slot(START + 8)));
}
