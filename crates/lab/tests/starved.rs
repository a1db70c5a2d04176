//! Hosts whose processors are full. Nobody lies, and the links are quick.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tessel_lab::check::Promise;
use tessel_lab::report::Report;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_ledger::Refusal;
use tessel_protocol::{Time, ValidatorId};
use tessel_replica::{Event, Message, Output};

const SEED: u64 = 1;

/// Unless the fields say otherwise, taking a transfer in costs a core thread 25 µs, times the `slowdown`.
fn starved(fields: Value) -> Scenario {
    let mut scenario = json!({"validators": 7, "duration_s": 60, "drain_s": 4, "network": "lan",
        "second_node": "never", "transfer_ns": 25_000});
    scenario.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    serde_json::from_value(scenario).unwrap()
}

/// Also returns when the load began.
fn run(scenario: &Scenario, seed: u64, see: impl FnMut(Time, ValidatorId, &Output)) -> (Report, Time) {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let mut simulation = Simulation::new(scenario, seed, &funds, None).unwrap();
    simulation.listen(see);
    simulation.run_until(scenario.end_ms());
    let run = simulation.finish().unwrap();
    (Report::new(&run.scenario, &run.chain, &run.record, &run.check()), run.record.start)
}

/// Whether finality stopped for over five slots, and how many rounds were skipped after the last final block.
fn stall(per_second: u32, seed: u64) -> (bool, u32) {
    let scenario = starved(json!({"slowdown": 320, "load": {"per_second": per_second, "wallets": 3000}}));
    let (mut reported, mut skipped) = (0, 0);
    let (report, _) = run(&scenario, seed, |_, _, output| match output {
        Output::Event(Event::Reported { checkpoint, .. }) => reported = reported.max(checkpoint.round.0),
        Output::Event(Event::AcceptedSkip { round, .. }) => skipped = skipped.max(round.0),
        _ => {}
    });
    (report.violations.iter().any(|it| it.promise == Promise::Recovery), skipped.saturating_sub(reported))
}

/// Live leaders are skipped until finality stops, on about one seed in six.
#[test]
fn known_b828_starved_hosts_keep_finalizing_under_a_light_load_and_only_by_luck_under_a_heavy_one() {
    (1..=4).for_each(|seed| assert_eq!(stall(5, seed), (false, 0), "{seed}"));
    let is_sound = |seed| matches!(stall(100, seed), (false, ..5));
    assert!((1..=12).filter(|&seed| is_sound(seed)).count() >= 6);
    assert!(!(1..=60).all(is_sound), "B828 is mended: make this an ordinary test");
}

/// The longest that a validator which has restarted takes to tell a client `catching_up`.
fn longest_hold_ms(slowdown: u16, per_second: u32, seed: u64) -> Option<u64> {
    const RESTART_S: u32 = 60;
    let faults = json!([{"at_s": 4, "do": "kill", "validators": [0]}, {"at_s": RESTART_S, "do": "restart", "validators": [0]}]);
    let scenario = starved(json!({"slowdown": slowdown, "duration_s": RESTART_S + 20, "faults": faults,
        "load": {"per_second": per_second, "wallets": 3000}}));
    let mut refused = BTreeMap::new();
    let (_, start) = run(&scenario, seed, |at, by, output| {
        if let Output::Admitted { ticket, results, .. } = output
            && (by, &results[..]) == (ValidatorId(0), &[Err(Refusal::CatchingUp)][..])
        {
            refused.entry(*ticket).or_insert(at);
        }
    });
    let rows = (0..)
        .zip(scenario.rows(seed))
        .filter(|(_, row)| row.node == ValidatorId(0) && row.at_ms > RESTART_S * 1000);
    rows.filter_map(|(number, row)| Some(refused.get(&number)?.since(start + u64::from(row.at_ms)))).max()
}

/// The black box allows a slot and two seconds.
#[test]
fn known_b1030_a_node_that_catches_up_on_a_full_core_holds_a_transfer_for_well_over_a_slot() {
    let with_room = longest_hold_ms(32, 500, SEED).expect("none was held");
    assert!((4_000..4_500).contains(&with_room), "{with_room} ms");
    assert!(
        (1..=8).any(|seed| longest_hold_ms(800, 20, seed) > Some(6_000)),
        "B1030 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

/// How many of a load's transfers are paid, and how many are forwarded to other validators, repeats included.
fn paid_and_forwarded(traffic: &str) -> (usize, usize) {
    let load = json!({"per_second": 3000, "wallets": 19_000, "traffic": traffic});
    let scenario = starved(json!({"validators": 4, "duration_s": 30, "drain_s": 1, "slowdown": 4,
        "transfer_ns": 100_000, "load": load}));
    let mut forwarded = 0;
    let (report, _) = run(&scenario, SEED, |_, _, output| {
        if let Output::Send { message, .. } = output
            && let Message::Lane(tessel_lanes::Message::Parcel(parcel)) = &**message
        {
            forwarded += parcel.entries.len() / 70;
        }
    });
    (report.whole.transfers.finalized, forwarded)
}

#[test]
fn b191_full_cores_pay_as_much_if_wallets_do_not_keep_to_one_node() {
    let [(at_home, sent_from_home), (scattered, sent_scattered)] =
        ["home", "scattered"].map(paid_and_forwarded);
    assert!(at_home == 90_000 && sent_from_home < 2 * at_home, "{at_home} paid, {sent_from_home} forwarded");
    assert!(
        scattered > at_home * 19 / 20 && sent_scattered < 2 * at_home,
        "{scattered} paid, {sent_scattered} forwarded"
    );
}

/// Deposits are late, so new wallets are swept before they have funds. These clients hear each answer as it is given.
#[test]
fn b1130_in_an_overload_no_refusal_for_want_of_funds_is_wrong() {
    let scenario =
        starved(json!({"slowdown": 64, "transfer_ns": 1, "load": {"per_second": 2500, "wallets": 3000}}));
    let mut refusals = 0;
    let (report, _) = run(&scenario, SEED, |_, _, output| {
        if let Output::Admitted { results, .. } = output {
            refusals += results.iter().filter(|&&it| it == Err(Refusal::InsufficientFunds)).count();
        }
    });
    assert!(refusals > 100, "only {refusals} were refused");
    assert!(
        report.violations.iter().all(|it| it.promise != Promise::Acknowledgment),
        "{:?}",
        report.violations
    );
}
