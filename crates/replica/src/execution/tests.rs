use super::*;
use crate::interface::Output;
use crate::testing::{Bench, Ledger};
use crate::work::Outcome;

fn run_blocks(executor: &mut Executor, bench: &mut Bench) -> Vec<Outcome> {
    executor.execute_blocks(&mut bench.cx, &bench.blocks, |_, _| true);
    let effects = bench.effects();
    for notice in &effects.notices {
        if let Notice::Executing { checkpoint, .. } = notice {
            bench.blocks.on_executing(*checkpoint);
        }
    }
    effects.run_jobs()
}

fn valid_slots(outcomes: Vec<Outcome>) -> Vec<u32> {
    let slot = |outcome| match outcome {
        Outcome::Valid(valid) => valid.checkpoint().round.0,
        _ => panic!("a valid block was not found valid"),
    };
    outcomes.into_iter().map(slot).collect()
}

/// The result of the job that these previewed parts lead to, if there is one.
fn run_preview(executor: &mut Executor, bench: &mut Bench, parts: &[Part]) -> Option<Option<Execution>> {
    executor.execute_preview(&mut bench.cx, &bench.blocks, parts.to_vec());
    let applied = |outcome| if let Outcome::Applied(execution) = outcome { Some(execution) } else { None };
    bench.effects().run_jobs().pop().and_then(applied)
}

#[test]
fn full_blocks_that_nothing_vouches_for_are_executed_one_at_a_time_and_the_newest_first() {
    let (mut executor, mut bench) = (Executor::default(), Bench::new());
    let headers = [1, 2, 3].map(|slot| bench.child(None, slot, &[Ledger::large_part(1)]));
    headers.iter().for_each(|header| bench.offer(header, &[Ledger::large_part(1)]));
    executor.execute_blocks(&mut bench.cx, &bench.blocks, |_, _| false);
    assert!(bench.effects().is_empty(), "none could be voted for");
    assert_eq!(valid_slots(run_blocks(&mut executor, &mut bench)), [3]);
    assert!(run_preview(&mut executor, &mut bench, &[Ledger::large_part(2)]).is_none());

    // Neither a certified block nor a small one waits, and neither frees the worker when it is back.
    bench.certify(headers[0].link());
    bench.offer(&bench.child(None, 4, &[]), &[]);
    assert_eq!(valid_slots(run_blocks(&mut executor, &mut bench)), [1, 4]);
    executor.executed(headers[0].checkpoint());
    assert!(run_blocks(&mut executor, &mut bench).is_empty());
    executor.executed(headers[2].checkpoint());
    assert_eq!(valid_slots(run_blocks(&mut executor, &mut bench)), [2]);
}

#[test]
fn a_block_goes_on_from_its_previewed_parts() {
    let (mut executor, mut bench) = (Executor::default(), Bench::new());
    let parts = [1, 2, 3].map(Ledger::payment);
    let done = run_preview(&mut executor, &mut bench, &parts[..1]).unwrap();
    executor.previewed(done);
    let done = run_preview(&mut executor, &mut bench, &parts[..2]).unwrap();
    bench.offer(&bench.child(None, 1, &parts), &parts);
    assert!(run_blocks(&mut executor, &mut bench).is_empty(), "its first parts are being executed");
    executor.previewed(done);
    executor.execute_blocks(&mut bench.cx, &bench.blocks, |_, _| true);
    let effects = bench.effects();
    let [Output::Work(job)] = &effects.outputs[..] else { panic!("there is not one job") };
    assert_eq!(job.checked_bytes(), parts[2].bytes().len());
    assert_eq!(valid_slots(effects.run_jobs()), [1]);
}

/// Finding 1 of the first audits.
#[test]
fn a_job_that_outlives_its_preview_is_not_taken_for_another_body() {
    for body in [vec![], vec![Ledger::payment(2)]] {
        let (mut executor, mut bench) = (Executor::default(), Bench::new());
        let done = run_preview(&mut executor, &mut bench, &[Ledger::payment(1)]).unwrap();
        assert!(run_preview(&mut executor, &mut bench, &body).is_none());
        executor.previewed(done);
        bench.offer(&bench.child(None, 1, &body), &body);
        assert_eq!(valid_slots(run_blocks(&mut executor, &mut bench)), [1]);
    }
}

#[test]
fn a_preview_that_replaces_another_starts_again_from_the_parent() {
    let (mut executor, mut bench) = (Executor::default(), Bench::new());
    let parts = [1, 2, 3].map(Ledger::payment);
    let done = run_preview(&mut executor, &mut bench, &parts[..1]).unwrap();
    executor.previewed(done);
    let done = run_preview(&mut executor, &mut bench, &parts[1..]).unwrap();
    assert_eq!(done.unwrap().inputs().parts, [parts[1].name(), parts[2].name()]);
}

#[test]
fn an_invalid_part_is_executed_once() {
    let (mut executor, mut bench) = (Executor::default(), Bench::new());
    let parts = [Part::new(vec![0xff; 80].into()), Ledger::payment(1)];
    let done = run_preview(&mut executor, &mut bench, &parts[..1]).unwrap();
    assert!(done.is_none());
    executor.previewed(done);
    assert!(run_preview(&mut executor, &mut bench, &parts).is_none());
    assert!(run_preview(&mut executor, &mut bench, &parts[1..]).is_some());
}
