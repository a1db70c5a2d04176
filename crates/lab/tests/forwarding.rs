//! A transfer's way to a leader, on a simulated chain of twenty beats on `world`.

use serde_json::{Value, json};
use tessel_lab::messages::Kind;
use tessel_lab::report::{Figures, Report};
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_replica::{Description, Output};

struct Outcome {
    figures: Figures,
    /// For each transfer.
    datagrams: f64,
    checks: f64,
}

fn run(fields: Value) -> Outcome {
    let mut scenario = json!({"validators": 16, "duration_s": 8, "drain_s": 4, "network": "world", "blocks_per_slot": 20,
        "second_node": "never", "transfer_ns": 1, "load": {"per_second": 130, "wallets": 2000}});
    scenario.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let (funds, mut datagrams, mut checks) = (Funds::new(scenario.funded_wallets()).unwrap(), 0, 0);
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    simulation.listen(|_, _, output| match output {
        Output::Send { message, .. } => {
            datagrams += usize::from(matches!(Kind::of(message), Kind::Transfers | Kind::Received))
        }
        Output::Work(job) => {
            if let Description::Lanes { transfers } = job.describe() {
                checks += transfers;
            }
        }
        _ => {}
    });
    simulation.run_until(scenario.end_ms());
    let report =
        simulation.finish().map(|it| Report::new(&it.scenario, &it.chain, &it.record, &it.check())).unwrap();
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    let [datagrams, checks] = [datagrams, checks].map(|it| it as f64 / report.whole.wait_ms.count as f64);
    Outcome { figures: report.whole, datagrams, checks }
}

/// Each node gets as many as one among 1,200 does at 10,000 a second.
#[test]
fn a_transfer_reaches_a_packer_in_under_three_datagrams_and_each_validator_checks_it_once() {
    let Outcome { datagrams, checks, .. } =
        run(json!({"validators": 30, "load": {"per_second": 250, "wallets": 2000}}));
    assert!(datagrams > 0.0 && datagrams < 3.0 && checks < 31.0, "{datagrams} datagrams, {checks} checks");
}

/// A leader that it did not reach would rest for up to a second.
#[test]
fn a_lone_payment_on_an_idle_chain_reaches_the_leader_that_rests() {
    let waits = run(json!({"duration_s": 90, "load": {"per_second": 0.43, "wallets": 100}})).figures.wait_ms;
    assert!(waits.count > 30 && waits.max < 1_100, "{waits:?}");
}

/// Blocks need over four seconds for it.
#[test]
fn others_do_not_wait_for_a_payroll_and_it_is_paid_as_fast_as_blocks_allow() {
    let payroll = json!({"client": 1, "first_wallet": 2000, "from_s": 2, "to_s": 2.3, "per_second": 100_000, "nodes": [3]});
    let figures =
        run(json!({"validators": 7, "slot_bytes": 2_000_000, "wallets": 2001, "crowds": [payroll]})).figures;
    let [others, payroll] = [0, 1].map(|client| &figures.clients[&client].wait_ms);
    assert!(others.max < 2_000, "{others:?}");
    assert!(payroll.count >= 29_999 && payroll.max < 6_000, "{payroll:?}");
}

/// Its node is in Tokyo, so most leaders cut before they could ask for a lost datagram.
#[test]
fn a_busy_wallet_does_not_fall_behind_on_lossy_links() {
    let wallet = json!({"client": 1, "first_wallet": 2000, "per_second": 1_500, "nodes": [14]});
    let loss = json!({"at_s": 0, "do": "delay", "one_way_ms": 15, "jitter_ms": 0, "loss_percent": 4});
    let figures = run(json!({"wallets": 2001, "crowds": [wallet], "faults": [loss]})).figures;
    let [others, busy] = [0, 1].map(|client| &figures.clients[&client].wait_ms);
    assert!(busy.p50 < others.p50 + 200, "{busy:?}, and others {others:?}");
}

/// Blocks need over 70 s for it. Its neighbours are clients of the same node, and all offer the same fee.
#[test]
fn b1060_on_small_blocks_others_neither_wait_for_a_payroll_of_many_slots_nor_are_refused() {
    let payroll = json!({"client": 1, "first_wallet": 2000, "from_s": 2, "to_s": 3, "per_second": 40_000, "nodes": [3]});
    let neighbours =
        json!({"client": 2, "first_wallet": 2001, "wallets": 400, "per_second": 5, "nodes": [3]});
    let figures = run(json!({"validators": 7, "duration_s": 80, "slot_bytes": 200_000, "wallets": 2401,
        "load": {"per_second": 20, "wallets": 2000}, "crowds": [payroll, neighbours]}))
    .figures;
    let [others, payroll, neighbours] = [0, 1, 2].map(|client| &figures.clients[&client].wait_ms);
    assert!(others.max < 4_000 && neighbours.max < 4_000, "{others:?} {neighbours:?}");
    assert!(payroll.count == 40_000 && payroll.max < 76_000, "{payroll:?}");
}
