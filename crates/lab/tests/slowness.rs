//! Open bugs that cost only time. Each test has a control, which differs in the bug's trigger alone.

use serde_json::{Value, json};
use tessel_lab::check::Promise;
use tessel_lab::record::{Fact, Reply};
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds, Run};
use tessel_lab::workload::Row;
use tessel_protocol::ValidatorId;

const MENDED: &str = "is mended: make this an ordinary test, and take it out of docs/known-issues.md";

fn measure(mut scenario: Value, transfers: Vec<Row>, seed: u64, figure: impl FnOnce(&Run) -> u64) -> u64 {
    (scenario["network"], scenario["traces"]) = (json!("world"), json!([]));
    let scenario = Scenario { transfers, ..serde_json::from_value(scenario).unwrap() };
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(&scenario, seed, &funds, None).unwrap();
    let violations = run.check().violations;
    assert!(violations.iter().all(|it| it.promise == Promise::Recovery), "{violations:?}");
    figure(&run)
}

fn last_receipt_ms(Run { record, .. }: &Run) -> u64 {
    let receipts = record.answers.iter().filter(|it| matches!(it.reply, Reply::Receipt { .. }));
    receipts.map(|it| it.at.since(record.start)).max().unwrap()
}

/// Nothing is final for ten seconds. In the control every node stays up, and only votes are lost.
#[test]
fn known_b2035_a_backlog_drains_slowly_after_a_third_have_restarted() {
    let drain_ms = |faults: Value| {
        let scenario = json!({"validators": 10, "slot_bytes": 400_000, "duration_s": 12, "drain_s": 16, "second_node": "real",
            "load": {"per_second": 350, "wallets": 1_000, "traffic": "scattered"}, "faults": faults});
        measure(scenario, vec![], 1, last_receipt_ms) - 12_000
    };
    let mute =
        |at_s, kinds: &[&str]| json!({"at_s": at_s, "do": "mute", "validators": ["0-9"], "kinds": kinds});
    let third = |at_s, action| json!({"at_s": at_s, "do": action, "validators": ["0-3"]});
    let muted = drain_ms(json!([mute(2, &["justify_vote", "skip"]), mute(12, &[])]));
    let restarted = drain_ms(json!([third(2, "kill"), third(12, "restart")]));
    assert!(2 * restarted > 3 * muted, "B2035 {MENDED}: {restarted} ms, for {muted}");
}

/// A wallet sends 1,000 a second for seven seconds, and one nonce leaves four seconds late.
#[test]
fn known_b2036_a_wallet_that_uses_several_nodes_starts_slowly_after_a_gap() {
    let drain_ms = |nodes: u32| {
        let row = |nonce: u32| {
            let at_ms = if nonce == 2_000 { 6_000 } else { nonce };
            Row::new(at_ms, 0, 1, 1, nonce.into(), ValidatorId((nonce % nodes) as u16))
        };
        let mut rows = Vec::from_iter((0..7_000).map(row));
        rows.sort_by_key(|row| row.at_ms);
        let scenario =
            json!({"validators": 10, "duration_s": 7, "drain_s": 16, "wallets": 10, "second_node": "never"});
        measure(scenario, rows, 1, last_receipt_ms) - 7_000
    };
    let (one, eight) = (drain_ms(1), drain_ms(8));
    assert!(eight > one + 2_000, "B2036 {MENDED}: {eight} ms, for {one}");
}

#[test]
fn known_b2063_rounds_are_lost_after_a_partition_in_which_an_epoch_ends() {
    let recovery_ms = |epoch_slots: u32, seed| {
        let faults = json!([{"at_s": 5, "do": "partition", "sides": [["0-19"], ["20-39"]]}, {"at_s": 28, "do": "heal"}]);
        let scenario = json!({"validators": 40, "rules": 9, "epoch_slots": epoch_slots, "duration_s": 32, "drain_s": 8,
            "load": {"per_second": 30, "wallets": 20_000}, "second_node": "never", "faults": faults});
        // Until a transfer that was sent in the partition has its receipt.
        measure(scenario, vec![], seed, |Run { record, .. }| {
            let paid = record
                .answers
                .iter()
                .filter(|it| it.row > 10 * 30 && matches!(it.reply, Reply::Receipt { .. }));
            paid.map(|it| it.at.since(record.start)).min().unwrap() - 28_000
        })
    };
    let control = recovery_ms(1_000, 1);
    assert!((1..=6).any(|seed| recovery_ms(5, seed) > control + 1_500), "B2063 {MENDED}");
}

/// Every clock is a minute ahead until it is put right at 4 s. Two thirds of the pace are promised.
#[test]
fn known_b2203_a_busy_chain_that_is_ahead_of_the_clocks_runs_at_under_half_its_pace() {
    let beats = |ahead_ms: u32| {
        let skew = |at_s, ms| json!({"at_s": at_s, "do": "clock_skew", "validators": ["0-3"], "ms": ms});
        let scenario = json!({"validators": 4, "duration_s": 28, "drain_s": 70, "unseen_skew": true,
            "load": {"per_second": 25, "wallets": 300}, "faults": [skew(0, ahead_ms), skew(4, 0)]});
        measure(scenario, vec![], 1, |Run { record, .. }| {
            let beat_at = |ms| {
                let beats = record.entries.iter().filter(|it| it.at < record.start + ms).filter_map(|it| {
                    match it.fact {
                        Fact::Finalized(block) => Some(block.beat.0),
                        _ => None,
                    }
                });
                u64::from(beats.max().unwrap())
            };
            beat_at(28_000) - beat_at(8_000)
        })
    };
    let (right, ahead) = (beats(0), beats(60_000));
    assert!(ahead > 0 && 2 * ahead < right, "B2203 {MENDED}: {ahead} beats, for {right}");
}
