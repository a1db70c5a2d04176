//! Followers and feeds that are shown a private branch, and what each could get wrong.

use tessel_lab::record::Witness;

use super::*;

const KINDS: [&str; 2] = ["follower", "feed"];

fn with_exchange(kind: &str, byzantine: Value) -> Case {
    let exchange = json!({"kind": kind, "nodes": [0, 3], "eclipsed_until_s": 60});
    let scenario =
        json!({"validators": 4, "duration_s": 150, "byzantine": byzantine, "exchanges": [exchange]});
    Case::simulate(scenario, vec![])
}

fn deceived(kind: &str) -> Case {
    let case =
        with_exchange(kind, json!([{"validators": [0, 1, 2], "behaviour": "private_branch", "from_s": 10}]));
    assert!(case.record.witnesses[0].proof.is_some(), "the {kind} proved no fork");
    case
}

impl Case {
    fn witness(&mut self) -> &mut Witness {
        &mut self.record.witnesses[0]
    }
}

#[test]
fn an_exchange_that_sees_both_sides_and_proves_nothing_or_is_late() {
    for kind in KINDS {
        let mut case = deceived(kind);
        case.witness().proof.as_mut().unwrap().0 = case.record.end;
        case.breaks(Promise::Evidence, "exchange 0 saw both sides of a fork");
        case.witness().proof = None;
        case.breaks(Promise::Evidence, "exchange 0 saw both sides of a fork");
    }
}

#[test]
fn evidence_that_stays_with_the_exchange() {
    for kind in KINDS {
        let mut case = deceived(kind);
        case.record.evidence.clear();
        case.record.entries.retain(|entry| !matches!(entry.fact, Fact::Accused { .. }));
        case.breaks(Promise::Evidence, "validator 3 has no evidence");
    }
}

#[test]
fn an_exchanges_evidence_that_is_false_or_names_the_honest() {
    let mut case = deceived("feed");
    case.scenario.byzantine[0].validators = [ValidatorId(3)].into_iter().collect();
    case.breaks(Promise::Evidence, "exchange 0 accuses an honest validator");
    case.witness().proof.as_mut().unwrap().1.charges[0].culprits.clear();
    case.breaks(Promise::Evidence, "exchange 0 holds invalid evidence");
}

#[test]
fn an_exchange_that_credits_a_block_after_its_proof() {
    let mut case = deceived("follower");
    case.witness().credited.last_mut().unwrap().0 = case.record.end;
    case.breaks(Promise::Halting, "exchange 0 had proof of a fork, and then credited");
}

#[test]
fn an_exchange_that_leaves_a_gap_credits_too_soon_strays_sticks_or_dies() {
    let planted = |plant: fn(&mut Witness)| {
        let mut case = with_exchange("feed", json!([]));
        plant(case.witness());
        case
    };
    planted(|it| _ = it.credited.remove(3)).breaks(Promise::Finality, "credited height 5 out of turn");
    planted(|it| it.credited[3].0 = Time(0)).breaks(Promise::Finality, "credited height 4 with no quorum");
    let strays = |it: &mut Witness| {
        it.credited.truncate(4);
        it.credited[3].1.checkpoint.hash = Hash::ZERO;
    };
    planted(strays).breaks(Promise::Finality, "are on two branches");
    planted(|it| it.credited.truncate(3)).breaks(Promise::Recovery, "exchange 0 is stuck at height 3");
    planted(|it| it.died = Some("no".into())).breaks(Promise::NoCrash, "exchange 0 died");
}
