use tessel_network::shards::Body;
use tessel_protocol::Header;

use super::*;
use crate::testing::{Bench, Ledger};
use crate::work::Outcome;

/// Starts whatever is due, and returns what the workers find. The chain is not told of that.
fn run_blocks(bench: &mut Bench) -> Vec<Outcome> {
    execute_blocks(&mut bench.cx, &bench.blocks);
    let effects = bench.effects();
    for notice in &effects.notices {
        if let Notice::Executing(checkpoint) = notice {
            bench.blocks.on_executing(*checkpoint);
        }
    }
    effects.run_jobs()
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
    let (mut bench, garbage) = (Bench::new(), Body::new(vec![0xff; 80].into()));
    let header = Header { body: garbage.name(), ..bench.child(None, 1, &[]) };
    bench.offer(&header, &[garbage]);
    assert!(matches!(run_blocks(&mut bench)[..], [Outcome::Invalid(block)] if block == header.checkpoint()));
    assert!(run_blocks(&mut bench).is_empty());
    bench.blocks.on_invalid(&mut bench.cx, header.checkpoint());
    bench.offer(&header, &[]);
    assert!(run_blocks(&mut bench).is_empty());
}
