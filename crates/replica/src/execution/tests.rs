use tessel_network::shards::Body;
use tessel_protocol::{Header, Round, Rules};

use super::*;
use crate::chain::NEWEST_BLOCKS;
use crate::interface::Output;
use crate::testing::{Bench, Effects, Ledger};
use crate::work::Outcome;

/// Starts whatever is due, and returns what the workers find. The chain is not told of that.
fn run_blocks(bench: &mut Bench) -> Vec<Outcome> {
    start_jobs(bench).run_jobs()
}

fn start_jobs(bench: &mut Bench) -> Effects {
    execute_blocks(&mut bench.cx, &bench.blocks, None);
    let effects = bench.effects();
    for notice in &effects.notices {
        if let Notice::Executing(checkpoint) = notice {
            bench.blocks.on_executing(*checkpoint);
        }
    }
    effects
}

fn valid_rounds(outcomes: Vec<Outcome>) -> Vec<u32> {
    let round = |outcome| match outcome {
        Outcome::Valid(valid) => valid.checkpoint().round.0,
        _ => panic!("a valid block was not found valid"),
    };
    outcomes.into_iter().map(round).collect()
}

fn offer(bench: &mut Bench, round: u32, payments: &[Body]) -> Header {
    let header = bench.child(None, round, payments);
    bench.offer(&header, payments);
    header
}

#[test]
fn of_the_blocks_that_nothing_vouches_for_only_the_present_rounds_is_executed() {
    let mut bench = Bench::new();
    let headers = [1, 2, 4].map(|round| offer(&mut bench, round, &[Ledger::payment(1)]));
    bench.skip(2);
    assert!(run_blocks(&mut bench).is_empty(), "none could be voted for");
    bench.skip(3);
    assert_eq!(valid_rounds(run_blocks(&mut bench)), [4]);
    bench.certify(headers[0].link());
    assert_eq!(valid_rounds(run_blocks(&mut bench)), [1]);
}

#[test]
fn large_blocks_that_nothing_vouches_for_are_executed_one_at_a_time() {
    let mut bench = Bench::new();
    let headers = [1, 2, 3, 5].map(|round| offer(&mut bench, round, &[Ledger::large_body(1)]));
    bench.skip(1);
    assert_eq!(valid_rounds(run_blocks(&mut bench)), [2]);
    bench.skip(2);
    assert!(run_blocks(&mut bench).is_empty());

    // Neither a certified block nor a small one waits, and neither frees the worker when it is back.
    bench.skip(3);
    bench.certify(headers[0].link());
    let small = offer(&mut bench, 4, &[]);
    assert_eq!(valid_rounds(run_blocks(&mut bench)), [1, 4]);
    [&headers[0], &small].into_iter().for_each(|header| bench.execute(header));
    bench.skip(4);
    assert!(run_blocks(&mut bench).is_empty());
    bench.execute(&headers[1]);
    assert_eq!(valid_rounds(run_blocks(&mut bench)), [5]);
}

#[test]
fn an_invalid_block_is_executed_once() {
    let (mut bench, garbage) = (Bench::new(), Body::new(Rules::V4, vec![0xff; 80].into()));
    let header = Header { body: garbage.name(), ..bench.child(None, 1, &[]) };
    bench.offer(&header, &[garbage]);
    assert!(matches!(run_blocks(&mut bench)[..], [Outcome::Invalid(block)] if block == header.checkpoint()));
    assert!(run_blocks(&mut bench).is_empty());
    bench.blocks.on_invalid(&mut bench.cx, header.checkpoint());
    bench.offer(&header, &[]);
    assert!(run_blocks(&mut bench).is_empty());
}

/// A hundred justified blocks, none of them final, on a node with room for the fewest results.
fn stalled() -> (Bench, Vec<Header>) {
    let (mut bench, mut headers) = (Bench::new(), Vec::new());
    bench.cx.limits.prefetch_bytes = 1;
    for round in 1..=100 {
        headers.push(bench.grow(headers.last(), round, &[Ledger::large_body(1)]));
        bench.sync();
    }
    (bench, headers)
}

/// Works until all is done, with never more than a few blocks in memory. Returns how many were executed and reported.
fn work(bench: &mut Bench) -> (usize, usize) {
    let (mut executed, mut reported) = (0, 0);
    loop {
        bench.sync();
        let has_body = |block: &Block| block.body.is_some() && block.header.body.size() > 0;
        let in_memory = bench.blocks.iter().filter(|it| has_body(it) || it.executed().is_some());
        assert!(in_memory.count() <= NEWEST_BLOCKS + 2);
        reported += bench.effects().outputs.iter().filter(|it| matches!(it, Output::Reported(_))).count();
        let outcomes = run_blocks(bench);
        if outcomes.is_empty() {
            return (executed, reported);
        }
        for outcome in outcomes {
            let Outcome::Valid(valid) = outcome else { panic!("a valid block was not found valid") };
            bench.blocks.on_valid(&mut bench.cx, valid);
            executed += 1;
        }
    }
}

#[test]
fn blocks_that_are_justified_and_not_final_leave_memory_and_stay_kept_and_are_all_reported_in_the_end() {
    let (mut bench, headers) = stalled();
    assert_eq!((work(&mut bench), bench.blocks.backlog_bytes()), ((0, 0), 0));
    let mut bench = bench.restart();
    bench.advance();
    let Some(Outcome::Leapt(leapt)) = bench.effects().run_jobs().pop() else { panic!("it does not leap") };
    bench.blocks.on_leapt(&mut bench.cx, leapt);
    assert_eq!((work(&mut bench), bench.blocks.head()), ((6, 0), headers[99].checkpoint()));
    assert!(headers.iter().all(|header| bench.blocks.is_kept(header.checkpoint())));
    bench.finalize(&headers[99]);
    assert_eq!(work(&mut bench), (100 - NEWEST_BLOCKS, 100));
}

#[test]
fn a_block_is_evicted_only_once_it_is_synced() {
    let (mut bench, mut headers) = stalled();
    (101..=110).for_each(|round| headers.push(bench.grow(headers.last(), round, &[Ledger::payment(1)])));
    assert_eq!(bench.blocks.iter().filter(|block| block.executed().is_some()).count(), 10);
}

#[test]
fn an_evicted_parent_is_executed_again_for_a_justified_block_but_not_on_a_leaders_word() {
    let (mut bench, mut ledger) = (Bench::new(), Ledger::new());
    bench.cx.limits.prefetch_bytes = 1;
    let first = bench.grow(None, 1, &[Ledger::payment(1)]);
    ledger.grow(1, &[Ledger::payment(1)]);
    let late = ledger.child(1, 2, &[]);
    let mut tip = bench.grow(Some(&first), 3, &[Ledger::payment(1)]);
    (4..=20).for_each(|round| tip = bench.grow(Some(&tip), round, &[Ledger::payment(1)]));
    bench.offer(&ledger.child(1, 21, &[]), &[]);
    assert_eq!(work(&mut bench), (0, 0));
    bench.offer(&late, &[]);
    bench.certify(late.link());
    assert!(work(&mut bench).0 >= 2 && bench.blocks.is_kept(late.checkpoint()));
}

#[test]
fn blocks_that_are_never_justified_leave_memory_after_16_rounds_and_the_disk_once_another_is_final() {
    let mut bench = Bench::new();
    for round in 1..=100 {
        let header = offer(&mut bench, round, &[Ledger::large_body(1)]);
        bench.execute(&header);
        bench.skip(round);
        bench.blocks.enter(&bench.cx, bench.blocks.round());
        bench.sync();
    }
    assert_eq!(bench.blocks.iter().count(), 16);
    let last = bench.grow(None, 101, &[]);
    bench.finalize(&last);
    bench.sync();
    assert_eq!(bench.blocks.store().stored_after(Round(0)).unwrap(), [last]);
}
