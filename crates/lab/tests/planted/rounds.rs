//! Signatures that come too early, blocks ahead of their time, and starts that forget.

use tessel_protocol::Beat;

use super::*;

impl Case {
    fn last_round(&mut self) -> Round {
        self.reports().map(|(.., block)| block.checkpoint.round).max().unwrap()
    }
}

/// The last round may have its certificate and no report yet, so three ahead is the nearest that is surely too early.
#[test]
fn a_signature_before_a_certificate_of_the_round_before() {
    let mut case = Case::good();
    let (source, last) = (case.block(3).checkpoint, case.last_round());
    for (too_early, fact) in [
        (true, Fact::Proposed(made_up(last.0 + 3))),
        (true, Fact::Voted(Vote::Justify { source, target: made_up(last.0 + 3) })),
        (true, Fact::Voted(Vote::Finalize { target: made_up(last.0 + 2) })),
        (true, Fact::VotedToSkip(last + 10)),
        (false, Fact::VotedToSkip(last + 8)),
    ] {
        case.add(1, fact);
        match too_early {
            true => case.breaks(Promise::HonestSigning, "before any quorum had ended round"),
            false => assert!(case.keeps(Promise::HonestSigning)),
        }
        case.record.entries.pop();
    }
}

#[test]
fn a_round_that_too_few_voted_to_skip() {
    let scenario =
        json!({"validators": 4, "duration_s": 40, "faults": [{"at_s": 0, "do": "kill", "validators": [3]}]});
    let mut case = Case::simulate(scenario, vec![]);
    case.record.entries.retain(|entry| entry.validator.0 != 2 || !matches!(entry.fact, Fact::VotedToSkip(_)));
    case.breaks(Promise::HonestSigning, "before any quorum had ended round");
}

#[test]
fn a_block_that_is_final_before_its_beat() {
    let mut case = Case::good();
    let chain = case.chain.clone();
    case.reports().for_each(|(.., block)| block.beat = Beat(block.beat.0 + chain.long_beat()));
    case.breaks(Promise::Validity, "and its beat is at");
}

#[test]
fn a_start_that_does_not_cover_an_earlier_life_or_is_not_waited_for() {
    let restarted = |fault| {
        let faults = json!([{"at_s": 1, "do": "snapshot_disk", "validators": [0]}, {"at_s": 10, "do": fault, "validators": [0]}]);
        Case::simulate(json!({"validators": 4, "duration_s": 20, "faults": faults}), vec![])
    };
    let resume = |case: &mut Case, from_record| {
        let is_it = |entry: &&mut Entry| entry.validator.0 == 0 && matches!(entry.fact, Fact::Resumed { .. });
        case.record.entries.iter_mut().rfind(is_it).unwrap().fact =
            Fact::Resumed { marks: Marks::floor(Round(2), Round(2)), from_record };
    };
    for (fault, from_record) in [("wipe", false), ("restore_disk", false), ("restart", true)] {
        let mut case = restarted(fault);
        resume(&mut case, from_record);
        case.breaks(Promise::HonestSigning, "and had signed up to");
    }
    let mut case = restarted("restart");
    let start = case.record.start;
    case.record.entries.retain(|entry| entry.at < start || !matches!(entry.fact, Fact::Resumed { .. }));
    case.breaks(Promise::HonestSigning, "voted before it had resumed");
}
