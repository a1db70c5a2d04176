//! Forks that a node learns of from far behind, and receipts from a branch that no honest node has seen.

use serde_json::json;
use tessel_lab::check::Promise;
use tessel_lab::explore::{self, WALLETS, WALLETS_WITH_OWNERS, examine, with_seats};
use tessel_lab::record::Fact;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Run, Simulation};
use tessel_protocol::ValidatorId;

const LATE: ValidatorId = ValidatorId(5);

#[test]
fn b2210_the_seed_in_which_twins_gave_a_receipt_first_keeps_every_promise() {
    let seed = 20_510_397;
    let findings = examine(&explore::scenario(seed, false), seed, &Funds::new(WALLETS).unwrap()).unwrap();
    assert!(findings.failures.is_empty(), "{findings}");
}

#[test]
fn b2211_the_seed_in_which_halted_nodes_went_on_keeps_every_promise() {
    let (seed, funds) = (20_282_037, Funds::new(WALLETS_WITH_OWNERS).unwrap());
    let findings = examine(&with_seats(explore::scenario(seed, false), seed, &funds), seed, &funds).unwrap();
    assert!(findings.failures.is_empty(), "{findings}");
}

/// Five validators become four, and two of those fork the chain. A node that has been away halts on that while it is
/// still among the five, of whom the three signers are no quorum. It then loses power.
fn halt_far_behind<T>(leave_s: u64, loses_the_handovers: bool, look: impl FnOnce(Run) -> T) -> T {
    let late = |at_s: u64, action: &str| json!({"at_s": at_s, "do": action, "validators": [LATE]});
    let faults = json!([late(0, "kill"), {"at_s": leave_s, "do": "leave", "validators": [4]},
        {"at_s": leave_s + 10, "do": "partition", "sides": [[0, 4, 5], [1]]}, {"at_s": leave_s + 18, "do": "heal"},
        late(leave_s + 22, "restart"), late(leave_s + 32, "power_loss"), late(leave_s + 33, "restart")]);
    let scenario = json!({"validators": 5, "standby": 1, "slot_ms": 1_000, "epoch_slots": 2, "network": "world", "wallets": 40,
        "duration_s": leave_s + 45, "byzantine": [{"validators": [2, 3], "behaviour": "twins"}], "faults": faults});
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    simulation.run_until(1_000 * (leave_s + 32) + 500);
    let facts = simulation.record().entries.iter().filter(|it| it.validator == LATE).map(|it| &it.fact);
    let reached =
        facts.filter_map(|it| if let Fact::Entered { epoch, .. } = it { Some(*epoch) } else { None });
    let shrunk = simulation.record().handovers().into_iter().find(|it| !it.terms.left.is_empty());
    assert!(reached.max() < shrunk.map(|it| it.terms.epoch), "it caught up before it heard of the fork");
    if loses_the_handovers {
        simulation.erase(LATE, "later-handovers");
    }
    simulation.run_until(1_000 * (leave_s + 45));
    look(simulation.finish().unwrap())
}

#[test]
fn b2211_a_node_that_halted_far_behind_stays_halted_after_a_power_cut() {
    halt_far_behind(60, false, |run| assert_eq!(run.check().violations, []));
}

#[test]
fn b2211_the_checker_sees_such_a_node_go_on_if_it_loses_the_handovers_to_the_fork() {
    let violations = halt_far_behind(60, true, |run| run.check().violations);
    assert!(violations.iter().any(|it| it.promise == Promise::Halting), "{violations:?}");
}

#[test]
fn b2212_a_node_that_has_lost_the_handovers_to_a_fork_halts_again_when_it_comes_to_it() {
    halt_far_behind(44, true, |run| {
        let facts =
            Vec::from_iter(run.record.entries.iter().filter(|it| it.validator == LATE).map(|it| &it.fact));
        let last_life = facts.rsplit(|it| **it == Fact::Started).next().unwrap();
        let knows = last_life.iter().rposition(|it| matches!(it, Fact::Accused { fork: true, .. })).unwrap();
        assert!(!last_life[knows..].iter().any(|it| matches!(it, Fact::Finalized(_))), "it went on");
    });
}
