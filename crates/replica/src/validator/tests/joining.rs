//! Steps 2 and 3, and what stops a validator that has joined.

use super::*;

const RECORD: Option<Marks> = Some(Marks { source: 20, target: 21, proposal: Slot(10) });

/// One of four, which has ended its survey in slot `START`.
fn surveyed(record: Option<Marks>, progress: Progress) -> Starter {
    let mut node = Starter::new(4, record, 0);
    node.see(progress);
    assert_eq!(node.wait(), Some(Wait::Rejoining));
    node.hear_truth(1..=2);
    node
}

#[test]
fn on_a_live_chain_it_waits_for_a_kept_block_three_slots_on_whatever_its_record() {
    for record in [None, RECORD] {
        let mut node = surveyed(record, all_final(START - 1));
        node.see(all_final(START + 2));
        node.see(Progress { head_is_kept: false, ..all_final(START + 3) });
        assert_eq!((node.wait(), node.signer.marks()), (Some(Wait::Rejoining), record));
        node.see(all_final(START + 3));
        let last = 2 * u64::from(START + 3);
        assert_eq!(
            node.signer.marks(),
            Some(Marks { source: last, target: last, proposal: Slot(START + 3) })
        );
        assert!(node.joining.may_sign());
    }
}

#[test]
fn on_a_stalled_chain_it_goes_on_from_its_record_after_the_next_slot() {
    let node = surveyed(RECORD, all_final(50));
    assert_eq!(node.signer.marks(), Some(Marks::floor(Slot(50), Slot(START + 1))));
    assert!(node.joining.may_sign());
}

#[test]
fn it_goes_on_from_its_record_when_a_live_chain_misses_a_second_slot() {
    let mut node = surveyed(RECORD, all_final(START));
    node.pass(SLOT_MS / 2 + SLOT_MS);
    node.hear_truth(1..=2);
    node.pass(1_199);
    assert_eq!(node.wait(), Some(Wait::Rejoining));
    node.pass(1);
    assert!(node.joining.may_sign());
}

/// From the third round of audits: it was cut off after its survey, and took the silence for a stall.
#[test]
fn neither_silence_nor_its_own_clock_nor_a_few_peers_make_a_stall() {
    let mut node = surveyed(RECORD, all_final(START));
    node.creep_to(60_000);
    node.hear_truth(1..=3);
    node.creep_to(0);
    node.pass(100 * SLOT_MS);
    assert_eq!(node.asked, [1, 2, 3]);
    node.hear_truth([3]);
    assert_eq!(node.wait(), Some(Wait::Rejoining));
    node.hear_truth([1]);
    assert!(node.joining.may_sign());
}

/// From the fourth round of audits.
#[test]
fn one_reading_of_a_peers_fast_clock_shows_no_later_stall() {
    let mut node = surveyed(RECORD, all_final(START));
    node.hear_lie(1..=2, node.time + 1_000 * SLOT_MS);
    node.pass(100 * SLOT_MS);
    assert_eq!(node.wait(), Some(Wait::Rejoining));
}

#[test]
fn a_higher_certificate_outdates_the_word_of_a_stall() {
    let mut node = surveyed(RECORD, all_final(START));
    node.pass(SLOT_MS / 2 + SLOT_MS);
    node.hear_truth(1..=2);
    node.see(all_final(START + 1));
    node.pass(100 * SLOT_MS);
    assert_eq!(node.wait(), Some(Wait::Rejoining));
}

#[test]
fn without_a_record_it_waits_out_any_stall() {
    let mut node = surveyed(None, all_final(50));
    node.pass(1_000 * SLOT_MS);
    assert_eq!((node.wait(), node.signer.marks()), (Some(Wait::NoRecord), None));
}

#[test]
fn it_first_fetches_all_that_is_final_and_waits_two_slots_for_the_highest_block() {
    let mut node = surveyed(RECORD, Progress { head: checkpoint(40, 0), ..all_final(50) });
    node.pass(10 * SLOT_MS);
    node.see(Progress { justified: Slot(51), ..all_final(50) });
    node.pass(2 * SLOT_MS);
    assert_eq!(node.wait(), Some(Wait::Rejoining));
    node.pass(SLOT_MS);
    assert!(node.joining.may_sign());
}

#[test]
fn no_wait_counts_from_a_slot_that_a_fast_clock_showed() {
    let mut node = Starter::new(4, RECORD, 0);
    node.see(Progress { head: checkpoint(40, 0), ..all_final(50) });
    let answer = status(node.question.nonce, node.question.asked, node.time);
    node.creep_to(16_000);
    (1..=2).for_each(|peer| node.hear(peer, &answer));
    node.see(Progress { justified: Slot(51), ..all_final(50) });
    assert_eq!(node.start_slot, Some(Slot(START)));
    node.jump_to(0);
    node.hear_truth(1..=2);
    node.pass(3 * SLOT_MS);
    assert!(node.joining.may_sign());
}

#[test]
fn after_a_jump_it_signs_nothing_until_a_majority_agrees_with_its_clock() {
    let mut node = surveyed(RECORD, all_final(50));
    let marks = node.signer.marks();
    node.jump_to(60_000);
    assert!(!node.joining.may_sign());
    node.hear_truth(1..=3);
    assert_eq!(node.wait(), Some(Wait::ClockOff));
    node.jump_to(0);
    node.hear_truth(1..=2);
    assert!(node.joining.may_sign() && node.signer.marks() == marks);
}

#[test]
fn eight_polls_that_disagree_call_for_a_survey_and_a_repeated_answer_counts_once() {
    let mut node = surveyed(RECORD, all_final(50));
    node.creep_to(60_000);
    for _ in 0..8 {
        assert_eq!(node.joining.deadline(), None);
        let answer = status(node.joining.next_poll_nonce(&mut node.cx), node.cx.now, node.time);
        (0..2).for_each(|_| node.hear(1, &answer));
    }
    node.hear_truth(1..=2);
    assert_eq!(node.wait(), Some(Wait::ClockOff));
}

#[test]
fn a_record_that_is_given_up_after_step_3_means_a_new_start() {
    let mut node = surveyed(RECORD, all_final(50));
    node.pass(5 * SLOT_MS);
    node.signer.give_up_record(&tessel_protocol::fixture::finalize(60, 0)).unwrap();
    node.joining.start_over(&mut node.cx);
    node.advance();
    node.hear_truth(1..=2);
    node.see(all_final(START + 3));
    assert_eq!((node.wait(), node.start_slot), (Some(Wait::RecordBehind), Some(Slot(START + 5))));
}
