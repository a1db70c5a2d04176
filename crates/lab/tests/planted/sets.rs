//! Where the validators change, what one set can do excuses nothing in another's epochs.

use std::ops::Range;

use serde_json::json;
use tessel_lab::check::Promise;
use tessel_lab::record::{Entry, Fact};
use tessel_lab::scenario::Action;
use tessel_protocol::{Checkpoint, Hash, Height, Marks, Round, ValidatorId, Vote};

use crate::Case;

/// Three of four change their keys. The checker is then told that the new ones were Byzantine, and so a quorum.
fn taken_over() -> Case {
    let faults = json!([{"at_s": 4, "do": "rotate", "validators": ["0-2"]}]);
    let mut case = Case::simulate(
        json!({"validators": 4, "duration_s": 16, "slot_ms": 1_000, "epoch_slots": 2, "faults": faults}),
        vec![],
    );
    assert_eq!(case.record.handovers().iter().flat_map(|it| &it.terms.seated).count(), 3);
    case.scenario.byzantine =
        serde_json::from_value(json!([{"validators": ["4-6"], "behaviour": "silent"}])).unwrap();
    assert!(
        case.keeps(Promise::Finality) && case.keeps(Promise::HonestSigning) && case.keeps(Promise::Validity)
    );
    case
}

#[test]
fn a_later_byzantine_quorum_excuses_no_early_report() {
    let mut case = taken_over();
    case.reports().filter(|(.., block)| block.height == Height(5)).for_each(|(at, ..)| *at = *at - 1_000);
    case.breaks(Promise::Finality, "with no quorum for that");
    case.breaks(Promise::Validity, "and its beat is at");
}

#[test]
fn later_offenders_excuse_no_fork_among_the_founders() {
    let mut case = taken_over();
    for (node, fill) in [(4, 1), (4, 2), (5, 1), (5, 2)] {
        let target = Checkpoint { round: Round(9_999), hash: Hash([fill; 32]) };
        case.add(node, Fact::Voted(Vote::Finalize { target }));
    }
    case.reports().find(|(.., block)| block.height == Height(5)).unwrap().2.checkpoint.hash = Hash::ZERO;
    case.breaks(Promise::Finality, "yet only 0 signed conflicting votes");
}

#[test]
fn a_later_byzantine_quorum_excuses_no_founder_that_resumes_too_low_or_runs_ahead() {
    let mut case = taken_over();
    let votes = |it: &Entry| it.validator == ValidatorId(3) && matches!(it.fact, Fact::Voted(_));
    let place = case.record.entries.iter().position(votes).unwrap();
    for fact in
        [Fact::Resumed { marks: Marks::default(), from_record: false }, Fact::VotedToSkip(Round(9_999))]
    {
        let entry = Entry { at: case.record.entries[place].at, validator: ValidatorId(3), fact };
        case.record.entries.insert(place + 1, entry);
    }
    case.breaks(Promise::HonestSigning, "and had signed up to");
    case.breaks(Promise::HonestSigning, "before any quorum had ended round");
}

fn lose(case: &mut Case, height: Height, is_meant: impl Fn(ValidatorId) -> bool) {
    for entry in case.record.entries.iter_mut().filter(|entry| is_meant(entry.validator)) {
        if let Fact::Holds(bodies) = &mut entry.fact {
            let around =
                |run: &Range<Height>| [run.start..run.end.min(height), run.start.max(height + 1)..run.end];
            bodies.finals = bodies.finals.iter().flat_map(around).filter(|run| !run.is_empty()).collect();
        }
    }
}

#[test]
fn a_later_byzantine_quorum_excuses_no_loss_of_the_founders_blocks() {
    let mut case = taken_over();
    lose(&mut case, Height(5), |_| true);
    case.breaks(Promise::BlocksKept, "no honest store holds 1 final");
}

#[test]
fn a_newcomer_must_keep_the_bodies_of_its_own_time() {
    let mut case = Case::simulate(
        json!({"validators": 4, "duration_s": 16, "slot_ms": 1_000, "epoch_slots": 2, "keep_bodies": 4,
            "faults": [{"at_s": 0, "do": "rotate", "validators": [0]}]}),
        vec![],
    );
    let seated = case.at(12);
    let height = case.reports().find(|(at, node, _)| **at > seated && node.0 == 4).unwrap().2.height;
    lose(&mut case, height, |node| node.0 == 4);
    case.breaks(Promise::BlocksKept, "validator 4 had, and no longer holds");
}

/// Validator 0's owner claims its seat, changes its key, and leaves.
#[test]
fn only_an_owners_own_wish_to_leave_excuses_a_lost_seat() {
    let faults = [(0, "claim"), (2, "rotate"), (10, "leave")]
        .map(|(at_s, it)| json!({"at_s": at_s, "do": it, "validators": [0]}));
    let mut case = Case::simulate(
        json!({"validators": 5, "duration_s": 16, "slot_ms": 1_000, "epoch_slots": 2, "faults": faults,
            "expect": {"voting_at_end": [0], "members_at_end": ["1-4"]}}),
        vec![],
    );
    case.scenario.faults.retain(|fault| !matches!(fault.action, Action::Leave { .. }));
    case.breaks(Promise::Expectation, "validator 0 did not vote");
    case.breaks(Promise::Seats, "removes node 5");
}
