//! Chains with lanes, in the simulator: every promise holds, and blocks are made of batches and not fetched.

use serde_json::{Value, json};
use tessel_lab::report::{Figures, Report};
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_replica::{Description, Output};

const TRANSFER_BYTES: usize = 70;

struct Outcome {
    figures: Figures,
    /// How many blocks were made from an outline, and how many transfers were checked in whole bodies, for each validator.
    assembled: usize,
    checked_whole: usize,
}

fn run(fields: Value) -> Outcome {
    let mut scenario = json!({"validators": 30, "duration_s": 12, "drain_s": 8, "network": "world", "rules": 8,
        "slot_bytes": 40_000_000, "second_node": "never", "transfer_ns": 1, "traces": [],
        "load": {"per_second": 400, "wallets": 2000}});
    scenario.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let (funds, mut assembled, mut checked) = (Funds::new(scenario.funded_wallets()).unwrap(), 0, 0);
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    simulation.listen(|_, _, output| {
        if let Output::Work(job) = output {
            match job.describe() {
                Description::Assemble { .. } => assembled += 1,
                Description::Execute { bytes, .. } => checked += bytes / TRANSFER_BYTES,
                _ => {}
            }
        }
    });
    simulation.run_until(scenario.end_ms());
    let report =
        simulation.finish().map(|it| Report::new(&it.scenario, &it.chain, &it.record, &it.check())).unwrap();
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    let [assembled, checked_whole] = [assembled, checked].map(|it| it / scenario.validators);
    Outcome { figures: report.whole, assembled, checked_whole }
}

#[test]
fn chains_of_every_size_pay_within_a_second_or_so_and_fetch_few_bodies() {
    for validators in [1, 2, 4, 7, 16, 17, 30] {
        let Outcome { figures: Figures { wait_ms: waits, .. }, assembled, checked_whole } =
            run(json!({"validators": validators}));
        assert!(
            waits.count == 4_800 && waits.p50 < 800 && waits.p99 < 2_000,
            "among {validators}: {waits:?}"
        );
        assert!(validators == 1 || assembled > 20, "among {validators}: {assembled}");
        assert!(checked_whole < 480, "among {validators}: {checked_whole}");
    }
}

#[test]
fn a_lone_payment_on_an_idle_chain_reaches_the_leader_that_rests() {
    let waits = run(json!({"duration_s": 90, "load": {"per_second": 0.43, "wallets": 100}})).figures.wait_ms;
    assert!(waits.count > 30 && waits.p99 < 1_300, "{waits:?}");
}

#[test]
fn a_loss_of_one_datagram_in_twenty_costs_little() {
    let loss = json!({"at_s": 0, "do": "delay", "one_way_ms": 0, "jitter_ms": 0, "loss_percent": 5});
    let waits = run(json!({"faults": [loss]})).figures.wait_ms;
    assert!(waits.p50 < 1_000 && waits.p99 < 2_500, "{waits:?}");
}

#[test]
fn a_busy_wallet_whose_transfers_take_several_lanes_does_not_fall_behind() {
    let wallet = json!({"client": 1, "first_wallet": 2000, "per_second": 1_500, "nodes": [14]});
    let loss = json!({"at_s": 0, "do": "delay", "one_way_ms": 15, "jitter_ms": 0, "loss_percent": 4});
    let figures =
        run(json!({"validators": 16, "wallets": 2001, "crowds": [wallet], "faults": [loss]})).figures;
    let [others, busy] = [0, 1].map(|client| &figures.clients[&client].wait_ms);
    assert!(busy.p50 < others.p50 + 200, "{busy:?}, and others {others:?}");
}

#[test]
fn others_do_not_wait_for_a_payroll_and_it_is_paid_as_fast_as_blocks_allow() {
    let payroll = json!({"client": 1, "first_wallet": 2000, "from_s": 2, "to_s": 2.3, "per_second": 100_000, "nodes": [3]});
    let figures = run(json!({"validators": 7, "slot_bytes": 2_000_000, "wallets": 2001, "crowds": [payroll],
            "load": {"per_second": 130, "wallets": 2000}}))
    .figures;
    let [others, payroll] = [0, 1].map(|client| &figures.clients[&client].wait_ms);
    assert!(others.p99 < 1_500 && others.max < 2_500, "{others:?}");
    assert!(payroll.count >= 29_999 && payroll.max < 6_000, "{payroll:?}");
}

/// Blocks hold about 1,570 transfers a second.
#[test]
fn blocks_stay_full_when_more_is_offered_than_they_hold() {
    let load = json!({"per_second": 3_000, "wallets": 100_000});
    let fields =
        json!({"validators": 7, "duration_s": 24, "drain_s": 24, "slot_bytes": 500_000, "load": load});
    let paid = run(fields).figures.transfers.finalized;
    assert!(paid > 64_000, "{paid} of 72,000");
}

/// Blocks hold about 1,600 transfers a second, so they need 45 s for these.
#[test]
fn b1401_an_overload_of_wallets_that_call_every_node_is_all_paid() {
    let load = json!({"per_second": 3_000, "wallets": 2_000, "traffic": "scattered"});
    let fields = json!({"validators": 7, "duration_s": 24, "drain_s": 40, "slot_bytes": 500_000, "load": load,
        "second_node": "soon"});
    assert_eq!(run(fields).figures.transfers.finalized, 72_000);
}

#[test]
fn b1401_wallets_that_call_every_node_catch_up_soon_after_a_partition_of_14_s() {
    let load = json!({"per_second": 1_500, "wallets": 60, "traffic": "scattered"});
    let faults =
        json!([{"at_s": 6, "do": "partition", "sides": [["0-2"], ["3-6"]]}, {"at_s": 20, "do": "heal"}]);
    let fields = json!({"validators": 7, "duration_s": 30, "drain_s": 20, "slot_bytes": 1_000_000, "load": load,
        "faults": faults});
    let waits = run(fields).figures.wait_ms;
    assert!(waits.count == 45_000 && waits.max < 23_000, "{waits:?}");
}

#[test]
fn transfers_go_round_packers_that_die_and_those_that_censor() {
    let third = Vec::from_iter((0..27).step_by(3));
    let others = Vec::from_iter((0..30).filter(|it| !third.contains(it)));
    let crowd = json!({"client": 1, "first_wallet": 10, "wallets": 2000, "per_second": 200, "nodes": others});
    let death = json!({"faults": [{"at_s": 5, "do": "kill", "validators": third}]});
    for mut fields in [death, json!({"byzantine": [{"validators": third, "behaviour": "censor"}]})] {
        (fields["load"], fields["wallets"], fields["crowds"]) =
            (json!({"per_second": 1, "wallets": 10}), json!(2010), json!([crowd]));
        let waits = run(fields.clone()).figures.clients[&1].wait_ms;
        assert!(waits.count == 2_400 && waits.max < 8_000, "{waits:?} with {fields}");
    }
}

#[test]
fn a_chain_takes_lanes_up_at_a_handover_and_loses_no_transfer() {
    let change = json!({"at_s": 2, "do": "change", "rules": 8});
    let Outcome { figures: Figures { wait_ms: waits, .. }, assembled, .. } =
        run(json!({"validators": 7, "duration_s": 40, "rules": 7, "epoch_slots": 3, "faults": [change]}));
    assert!(waits.count == 16_000 && waits.max < 5_000, "{waits:?}");
    assert!(assembled > 50, "{assembled}");
}
