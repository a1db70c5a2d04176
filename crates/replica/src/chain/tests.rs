mod closing;
mod edges;

use std::sync::Arc;

use tessel_protocol::{BodyRef, Evidence, Time, ValidatorId, Vote, fixture};

use super::advancing::PATIENCE_ROUNDS;
use super::*;
use crate::event::Event;
use crate::interface::Output;
use crate::notice::Notice;
use crate::testing::{Bench, Ledger};

fn place(bench: &Bench, header: &Header) -> Option<Place> {
    bench.blocks.get(&header.checkpoint()).map(|block| block.place)
}

/// The rounds of the blocks that the host has been told are final since the last look.
fn reported(bench: &mut Bench) -> Vec<u32> {
    let round = |output| if let Output::Reported(it) = output { Some(it.proof.header.round.0) } else { None };
    bench.effects().outputs.into_iter().filter_map(round).collect()
}

fn halt(bench: &mut Bench) {
    bench.blocks.on_accused(Arc::new(Evidence::new(&bench.cx.chain)), true);
}

#[test]
fn s3_a_block_is_justified_only_by_its_own_link_from_a_justified_parent() {
    let mut bench = Bench::new();
    let first = fixture::header(&bench.cx.chain, None, 1);
    let second = fixture::header(&bench.cx.chain, Some(&first), 2);
    bench.offer(&second, &[]);
    bench.certify(second.link());
    bench.offer(&first, &[]);
    assert_eq!((place(&bench, &first), place(&bench, &second)), (Some(Place::Linked), Some(Place::Loose)));
    bench.certify(first.link());
    assert_eq!(place(&bench, &second), Some(Place::Justified));

    let third = fixture::header(&bench.cx.chain, Some(&second), 3);
    bench.offer(&third, &[]);
    bench.certify(Vote::Justify { source: fixture::checkpoint(2, 9), target: third.checkpoint() });
    assert_eq!(place(&bench, &third), Some(Place::Linked));
}

#[test]
fn s4_a_finalize_certificate_counts_once_its_block_is_justified_and_covers_the_ancestors() {
    let mut bench = Bench::new();
    let first = bench.grow(None, 1, &[]);
    let second = bench.child(Some(&first), 2, &[]);
    bench.offer(&second, &[]);
    bench.finalize(&second);
    assert_eq!(bench.blocks.anchor().height(), Height(0));
    bench.certify(second.link());
    assert_eq!(bench.blocks.anchor().checkpoint, second.checkpoint());
    bench.sync();
    assert_eq!(reported(&mut bench), [1], "the second has not been executed");
    bench.execute(&second);
    bench.sync();
    assert_eq!(reported(&mut bench), [2]);
}

#[test]
fn s6_a_block_is_reported_by_the_write_that_holds_it_and_by_no_earlier_one() {
    let mut bench = Bench::new();
    let first = bench.grow(None, 1, &[Ledger::payment(1)]);
    let earlier = bench.start_write().unwrap();
    bench.finalize(&first);
    assert!(bench.start_write().is_none(), "one write is outstanding at a time");
    bench.finish_write(earlier);
    let batch = bench.start_write().unwrap();
    assert_eq!((reported(&mut bench), bench.blocks.reported().height()), (vec![], Height(0)));
    bench.finish_write(batch);
    assert_eq!(reported(&mut bench), [1]);
    assert_eq!(bench.restart().blocks.reported().checkpoint, first.checkpoint());
}

#[test]
fn s6_a_snapshot_is_reported_once_it_is_synced() {
    let mut ledger = Ledger::new();
    let (header, _) = ledger.grow(1, &[Ledger::payment(1)]);
    let mut bench = Bench::on(&ledger);
    bench.offer(&header, &[]);
    bench.certify(header.link());
    bench.finalize(&header);
    bench.blocks.skip_to(&mut bench.cx, Arc::new(header.clone()), ledger.state(1).clone());
    let skipped = Event::Skipped { checkpoint: header.checkpoint(), height: Height(1) };
    assert!(!bench.effects().events().contains(&skipped));
    bench.sync();
    assert!(bench.effects().events().contains(&skipped));
}

#[test]
fn s7_a_block_is_kept_once_both_it_and_its_certificate_are_synced() {
    for is_certificate_first in [false, true] {
        let mut bench = Bench::new();
        let header = bench.child(None, 1, &[]);
        bench.offer(&header, &[]);
        for is_certificate in [is_certificate_first, !is_certificate_first] {
            if is_certificate {
                bench.certify(header.link())
            } else {
                bench.execute(&header)
            }
            let batch = bench.start_write().unwrap();
            assert!(!bench.blocks.is_kept(header.checkpoint()));
            bench.finish_write(batch);
        }
        assert!(bench.blocks.is_kept(header.checkpoint()));
        assert!(bench.effects().events().contains(&Event::Kept { checkpoint: header.checkpoint() }));
    }
}

#[test]
fn a_restart_brings_back_what_was_kept_and_nothing_that_was_not_synced() {
    let mut bench = Bench::new();
    let first = bench.grow(None, 1, &[Ledger::payment(1)]);
    bench.sync();
    let second = bench.grow(Some(&first), 2, &[]);
    bench.at(100, 0);
    let mut bench = bench.restart();
    bench.advance();
    assert_eq!((place(&bench, &first), place(&bench, &second)), (Some(Place::Justified), None));
    assert!(bench.blocks.ready().map(|block| block.checkpoint).eq([first.checkpoint()]));
}

#[test]
fn a_branch_that_the_anchor_leaves_behind_is_dropped_and_cannot_come_back() {
    let mut bench = Bench::new();
    let left = bench.grow(None, 1, &[]);
    let on_left = bench.child(Some(&left), 3, &[]);
    bench.offer(&on_left, &[]);
    let right = bench.grow(None, 2, &[]);
    let on_right = bench.grow(Some(&right), 4, &[]);
    bench.finalize(&right);
    assert!(bench.blocks.iter().map(|block| block.checkpoint).eq([on_right.checkpoint()]));
    bench.offer(&on_left, &[]);
    assert_eq!(place(&bench, &on_left), Some(Place::Loose));
    bench.sync();
    assert_eq!(reported(&mut bench), [2]);
}

#[test]
fn only_a_block_that_is_not_justified_is_given_up() {
    let mut bench = Bench::new();
    let justified = bench.grow(None, 1, &[]);
    let proposed = bench.child(Some(&justified), 2, &[]);
    bench.offer(&proposed, &[]);
    bench.blocks.enter(&bench.cx, proposed.round + PATIENCE_ROUNDS + 1);
    assert_eq!((place(&bench, &justified), place(&bench, &proposed)), (Some(Place::Justified), None));
}

#[test]
fn s2_a_block_that_is_no_later_than_its_parent_or_too_large_for_its_beat_is_never_linked() {
    let mut bench = Bench::new();
    let first = bench.grow(None, 1, &[]);
    let good = Header { beat: first.beat + 1, ..bench.child(Some(&first), 2, &[]) };
    let sized = |bytes| Header { body: BodyRef { bytes, ..good.body }, ..good.clone() };
    let early = Header { beat: first.beat, ..good.clone() };
    for (header, expected) in
        [(sized(498_000), Place::Linked), (sized(498_001), Place::Loose), (early, Place::Loose)]
    {
        bench.offer(&header, &[]);
        assert_eq!(place(&bench, &header), Some(expected));
    }
}

#[test]
fn s8_a_round_is_over_for_signing_once_its_certificate_is_synced_and_stays_so_after_a_restart() {
    let rounds = |bench: &Bench| (bench.blocks.round().0, bench.blocks.certificates().synced_round().0);
    let mut bench = Bench::new();
    bench.skip(5);
    assert_eq!(rounds(&bench), (6, 1));
    bench.sync();
    bench.skip(3);
    bench.sync();
    assert_eq!(rounds(&bench), (6, 6));
    bench.skip(7);
    let mut bench = bench.restart();
    assert_eq!(rounds(&bench), (6, 6));
    bench.certify(fixture::justify(0, 8, 0));
    assert_eq!(rounds(&bench), (9, 6));
    bench.sync();
    assert_eq!((rounds(&bench), rounds(&bench.restart())), ((9, 9), (9, 9)));
}

#[test]
fn a_conflicting_certificate_is_announced_and_justifies_nothing() {
    let mut bench = Bench::new();
    let rival = bench.child(None, 1, &[Ledger::payment(1)]);
    let rival = Header { proposer: ValidatorId(1), ..rival };
    bench.grow(None, 1, &[]);
    bench.offer(&rival, &[]);
    bench.effects();
    bench.certify(rival.link());
    assert!(matches!(bench.effects().notices[..], [Notice::Conflict { source: None, .. }]));
    assert_eq!(place(&bench, &rival), Some(Place::Linked));
}

#[test]
fn a_halted_chain_reports_nothing_more_even_what_was_being_written() {
    let mut bench = Bench::new();
    let first = bench.grow(None, 1, &[]);
    let second = bench.child(Some(&first), 2, &[]);
    bench.offer(&second, &[]);
    bench.finalize(&first);
    let batch = bench.start_write().unwrap();
    halt(&mut bench);
    bench.finish_write(batch);
    bench.certify(second.link());
    let outputs = bench.effects().outputs;
    assert!(!outputs.iter().any(|output| matches!(output, Output::Reported(_) | Output::Evidence(_))));
    assert_eq!((place(&bench, &second), bench.blocks.ready().count()), (Some(Place::Linked), 0));
    bench.sync();
    assert!(bench.effects().outputs.iter().any(|output| matches!(output, Output::Evidence(_))));
}

#[test]
fn a_slow_disk_stops_execution() {
    let (mut bench, mut tip) = (Bench::new(), None);
    for round in 1..=MOST_UNREPORTED_BLOCKS + 1 {
        assert!(bench.blocks.may_execute());
        let header = bench.grow(tip.as_ref(), round, &[]);
        bench.finalize(&header);
        tip = Some(header);
    }
    assert!(!bench.blocks.may_execute());
    bench.sync();
    assert!(bench.blocks.may_execute());
}

#[test]
fn a_large_tree_is_checked_at_its_ends_every_time_and_in_between_as_the_clock_moves() {
    let (mut bench, mut tip) = (Bench::new(), None);
    for round in 1..=100 {
        tip = Some(bench.grow(tip.as_ref(), round, &[]));
    }
    for round in (1..=100).map(Round) {
        let set = |blocks: &mut Blocks, place| {
            let checkpoint = blocks.of_round(round).next().unwrap().checkpoint;
            blocks.tree.update(checkpoint, |block| block.place = place);
        };
        set(&mut bench.blocks, Place::Final);
        let found = (0..=100).filter(|&ms| bench.blocks.check(Time(ms)).is_err()).count();
        assert!(if (10..=90).contains(&round.0) { found > 0 } else { found == 101 }, "in round {round}");
        set(&mut bench.blocks, Place::Justified);
    }
}
