//! Validators that come back after handovers which they have missed.

use std::cell::Cell;

use tessel_consensus::Signal;
use tessel_protocol::ValidatorId;
use tessel_replica::{Event, Input, Message, Phase, Piece, Wait};

use crate::harness::{Cluster, MINUTE_MS};

const SLOT_MS: u64 = 4_000;

fn epoch(cluster: &Cluster) -> u32 {
    cluster.status(0).chain.epoch().number
}

/// Runs until a second after the next handover.
fn hand_over(cluster: &mut Cluster) {
    let before = epoch(cluster);
    let has_begun = |it: &Cluster| it.status(0).finalized.round > it.status(0).chain.origin().round;
    assert!(cluster.run_until(MINUTE_MS, |it| epoch(it) > before && has_begun(it)));
    cluster.run(1_000);
}

fn draw_a_challenge(cluster: &mut Cluster, me: usize) {
    crate::challenges::draw(cluster, me, Vec::new());
}

/// As a host does, so that validators cross each handover at once (E5).
fn run_with_challenges(cluster: &mut Cluster, slots: u32) {
    for _ in 0..slots {
        (0..4).for_each(|me| draw_a_challenge(cluster, me));
        cluster.run(SLOT_MS);
    }
}

/// Gives validator 3 the last final block as its checkpoint, unless it has one.
fn give_a_checkpoint(cluster: &mut Cluster) {
    let checkpoint = cluster.store(0).checkpoint().unwrap().unwrap();
    cluster.nodes[3].settings.checkpoint.get_or_insert(checkpoint.verify(&cluster.chain).unwrap());
}

/// Validator 3 loses its store, misses a handover, and starts from a checkpoint when the chain needs it.
fn expect_a_return_by_checkpoint(cluster: &mut Cluster) {
    cluster.lose_store(3);
    hand_over(cluster);
    cluster.cut_power(2);
    cluster.run(SLOT_MS);
    let height = cluster.status(0).height;
    give_a_checkpoint(cluster);
    cluster.start(3);
    let has_resumed = cluster.run_until(5 * SLOT_MS, |it| it.status(0).height > height + 1);
    assert!(!cluster.nodes[3].events.iter().any(|it| matches!(it, Event::Distrusted { .. })));
    assert!(has_resumed, "validator 3 is {:?}", cluster.status(3).phase);
}

/// Its new record's witness is a block of the present epoch.
fn rejoin_from_an_empty_disk(cluster: &mut Cluster) {
    cluster.wipe(3);
    cluster.start(3);
    assert!(cluster.run_until(MINUTE_MS, |it| it.status(3).phase == Phase::Running));
    draw_a_challenge(cluster, 3);
    assert!(cluster.run_until(SLOT_MS, |it| it.status(3).met.is_some()));
    cluster.run(1_000);
    assert_eq!(epoch(cluster), 0);
}

#[test]
fn b670_old_votes_in_the_headers_before_a_checkpoint_make_no_liar_of_their_sender() {
    expect_a_return_by_checkpoint(&mut Cluster::with_epochs(8));
}

#[test]
fn b671_a_record_counts_once_the_headers_are_filled_in_down_to_its_witness() {
    let mut cluster = Cluster::with_epochs(8);
    rejoin_from_an_empty_disk(&mut cluster);
    expect_a_return_by_checkpoint(&mut cluster);
}

#[test]
fn b671_a_record_that_has_been_through_a_handover_counts_before_any_old_header_has_come() {
    let mut cluster = Cluster::with_epochs(8);
    rejoin_from_an_empty_disk(&mut cluster);
    hand_over(&mut cluster);
    expect_a_return_by_checkpoint(&mut cluster);
    let started = cluster.nodes[3].events.iter().rfind(|it| matches!(it, Event::Started { .. }));
    assert!(matches!(started, Some(Event::Started { marks: Some(_), .. })), "{started:?}");
}

/// The closing block is from before the reboot, so it has met nobody's challenge (E5).
fn cut_power_as_an_epoch_closes() -> Cluster {
    let mut cluster = reboot_as_an_epoch_closes();
    (0..3).for_each(|me| cluster.start(me));
    cluster
}

/// Validator 3 was down before.
fn reboot_as_an_epoch_closes() -> Cluster {
    let mut cluster = Cluster::with_epochs(4);
    cluster.cut_power(3);
    let closes = cluster.chain.start_of(cluster.chain.closing_slot().unwrap());
    assert!(cluster.run_until(MINUTE_MS, |it| it.now >= closes));
    cluster.link = Box::new(
        |_, _, message| !matches!(message, Message::Signal { signal: Signal::Vote { vote, .. }, .. } if vote.is_finalize()),
    );
    cluster.run(2_000);
    assert_eq!(epoch(&cluster), 0);
    (0..3).for_each(|me| cluster.reboot(me));
    cluster.link = Box::new(|_, _, _| true);
    cluster
}

fn goes_on(cluster: &Cluster) -> bool {
    epoch(cluster) > 0 && cluster.status(0).finalized.round > cluster.status(0).chain.origin().round
}

/// It rejoins on a trailing block, so its new record has no witness and is not carried.
#[test]
fn b1052_an_image_that_is_found_out_as_an_epoch_closes_keeps_nobody_waiting() {
    let mut cluster = reboot_as_an_epoch_closes();
    cluster.reboot(3);
    let mut signer = cluster.signer(1);
    signer.give_up_record(&signer.last_votes()[0]).unwrap();
    drop(signer);
    (0..4).for_each(|me| cluster.start(me));
    assert!(cluster.run_until(5 * SLOT_MS, goes_on));
}

#[test]
fn known_b850_a_power_cut_as_an_epoch_closes_ends_in_a_wait() {
    cut_power_as_an_epoch_closes().expect_a_wait(&[0, 1, 2]);
}

#[test]
fn b825_a_power_cut_as_an_epoch_closes_costs_under_five_slots() {
    let mut cluster = cut_power_as_an_epoch_closes();
    (0..3).for_each(|me| cluster.vouch(me));
    assert!(cluster.run_until(5 * SLOT_MS, goes_on));
}

#[test]
fn b671_a_record_counts_if_the_handover_comes_before_its_witness() {
    let mut cluster = Cluster::with_epochs(8);
    rejoin_from_an_empty_disk(&mut cluster);
    let witnessed = cluster.status(3).finalized.round;
    cluster.run(SLOT_MS);
    give_a_checkpoint(&mut cluster);
    let has_crossed = Cell::new(false);
    let is_early = move |piece: &Piece| matches!(piece, Piece::Block(it) if it.header.round <= witnessed);
    cluster.link = Box::new(move |from, to, message| {
        has_crossed.set(has_crossed.get() || (from == 3 && message.tag().is_some()));
        to != 3 || has_crossed.get() || !matches!(message, Message::Pieces(all) if all.iter().any(is_early))
    });
    expect_a_return_by_checkpoint(&mut cluster);
}

#[test]
fn b674_a_validator_gives_no_answer_from_the_epochs_that_it_passes_through() {
    let mut cluster = Cluster::with_epochs(2);
    assert!(cluster.run_until(MINUTE_MS, |it| it.status(3).phase.refusal().is_none()));
    cluster.link = Box::new(|from, to, _| from != 3 && to != 3);
    run_with_challenges(&mut cluster, 20);
    assert!(epoch(&cluster) >= 8);
    let (left_at, long_ago) = (cluster.status(3).height, cluster.status(0).height);
    run_with_challenges(&mut cluster, 5);
    cluster.link = Box::new(|_, _, _| true);
    let answers = |it: &Cluster| it.status(3).height > left_at && it.status(3).phase.refusal().is_none();
    assert!(cluster.run_until(MINUTE_MS, answers));
    let height = cluster.status(3).height;
    assert!(height >= long_ago, "it answers from height {height} of {}", cluster.status(0).height);
}

#[test]
fn b676_a_store_that_is_behind_its_records_epoch_is_not_called_a_missing_record() {
    let mut cluster = Cluster::with_epochs(4);
    hand_over(&mut cluster);
    (0..4).for_each(|me| cluster.lose_store(me));
    (0..4).for_each(|me| cluster.start(me));
    cluster.run(10 * SLOT_MS);
    assert_eq!(cluster.status(0).wait, Some(Wait::StoreBehind));
}

/// By their clocks the epoch is not over, but those may be the images' too.
fn after_a_power_cut() -> Cluster {
    let mut cluster = Cluster::with_seats(10_000);
    (0..4).for_each(|me| cluster.reboot(me));
    (0..4).for_each(|me| cluster.start(me));
    cluster
}

#[test]
fn b1050_disks_that_a_later_validator_calls_do_not_go_on_by_themselves() {
    let (mut cluster, stranger) = (after_a_power_cut(), ValidatorId(4));
    cluster.run(SLOT_MS - 100);
    (0..4).for_each(|me| cluster.take(me, Input::Stranger(Some(stranger))));
    cluster.expect_a_wait(&[0, 1, 2, 3]);
    let status = cluster.status(0);
    assert_eq!(status.few_witnesses.as_ref().unwrap().unheard, [stranger]);
    assert!(status.explain_doubt().unwrap().contains("`upstreams`"));
    // Anyone can pass for a stranger, so the operators can overrule that.
    (0..2).for_each(|me| cluster.vouch(me));
    let height = status.height;
    assert!(cluster.run_until(5 * SLOT_MS, |it| it.status(0).height > height + 1));
}

#[test]
fn b01_disks_from_before_the_chain_had_seats_listen_too() {
    let mut cluster = Cluster::with_epochs(10_000);
    (0..4).for_each(|me| cluster.reboot(me));
    (0..4).for_each(|me| cluster.start(me));
    cluster.run(SLOT_MS - 100);
    (0..4).for_each(|me| cluster.take(me, Input::Stranger(Some(ValidatorId(4)))));
    cluster.expect_a_wait(&[0, 1, 2, 3]);
}

#[test]
fn b1050_the_slot_of_listening_begins_only_once_the_socket_is_open() {
    let mut cluster = after_a_power_cut();
    cluster.now = cluster.now + 2 * SLOT_MS;
    (0..4).for_each(|me| cluster.take(me, Input::Listening));
    cluster.run(SLOT_MS - 100);
    (0..4).for_each(|me| cluster.take(me, Input::Stranger(Some(ValidatorId(4)))));
    cluster.expect_a_wait(&[0, 1, 2, 3]);
}

#[test]
fn b1063_a_pause_does_not_count_as_listening() {
    let mut cluster = after_a_power_cut();
    cluster.run(100);
    cluster.now = cluster.now + 2 * SLOT_MS;
    cluster.run(SLOT_MS - 100);
    (0..4).for_each(|me| cluster.take(me, Input::Stranger(Some(ValidatorId(4)))));
    cluster.expect_a_wait(&[0, 1, 2, 3]);
}

#[test]
fn b1050_with_no_such_call_they_go_on_within_two_slots() {
    let mut cluster = after_a_power_cut();
    (0..4).for_each(|me| cluster.take(me, Input::Stranger(Some(ValidatorId(3)))));
    let height = cluster.status(0).height;
    assert!(cluster.run_until(2 * SLOT_MS, |it| it.status(0).height > height + 1));
}
