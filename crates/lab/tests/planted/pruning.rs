//! A final transfer whose client has no receipt, on a chain that keeps two bodies.

use super::*;

const NO_HISTORY: Reply = Reply::Refused(Reason::NoHistory);

/// The transfer is in one of the first three blocks, and nobody has said anything of it.
fn unanswered() -> Case {
    let scenario = json!({"validators": 4, "duration_s": 80, "blocks_per_slot": 1});
    let mut case = Case::simulate(scenario, vec![row(0, 0, 5, Kind::Ok)]);
    case.record.answers.clear();
    (case.scenario.keep_bodies, case.scenario.limits.snapshot_interval_blocks) = (Some(2), 4);
    case
}

impl Case {
    /// When validator 0 reported the block of a height.
    fn first_report(&mut self, height: u32) -> Time {
        *self.reports().find(|(_, who, block)| who.0 == 0 && block.height == Height(height)).unwrap().0
    }
}

#[test]
fn a_block_that_was_executed_at_a_snapshots_height_was_not_skipped() {
    let mut case = unanswered();
    let height = case.reports().find(|(.., block)| block.transfers > 0).unwrap().2.height.0;
    case.scenario.limits.snapshot_interval_blocks = height;
    case.say(PAID, 0, Reply::Pending);
    let executed = case.first_report(height);
    case.say(PAID, executed.since(case.record.start) / 1000 + 1, NO_HISTORY);
    case.breaks(Promise::NotLost, "lost row 0");
}

#[test]
fn only_a_true_word_that_the_block_is_gone_excuses_a_refusal() {
    let refused = |keep_bodies, reply| {
        let mut case = unanswered();
        case.scenario.keep_bodies = Some(keep_bodies);
        case.say(PAID, 60, reply);
        case
    };
    assert!(refused(2, NO_HISTORY).keeps(Promise::NotLost));
    refused(2, Reply::Refused(Reason::Passing)).breaks(Promise::NotLost, "still refused row 0");
    refused(18, NO_HISTORY).breaks(Promise::NotLost, "still refused row 0");

    let mut unshrunk = refused(2, NO_HISTORY);
    unshrunk.scenario.limits = Default::default();
    unshrunk.breaks(Promise::NotLost, "still refused row 0");
}

#[test]
fn a_node_that_held_the_transfer_owes_the_receipt_unless_it_skipped_the_block_and_said_so() {
    let held = |skipped: bool, silent_s: u64| {
        let mut case = unanswered();
        case.drop_reports(|entry| {
            let is_early = matches!(entry.fact, Fact::Finalized(block) if block.height < Height(4));
            skipped && is_early && entry.validator == ValidatorId(0)
        });
        case.say(PAID, 0, Reply::Pending);
        let passed = case.first_report(4);
        if skipped {
            case.record.entries.push(Entry {
                at: passed,
                validator: ValidatorId(0),
                fact: Fact::Skipped(Height(4)),
            });
        }
        case.say(PAID, passed.since(case.record.start) / 1000 + 1 + silent_s, NO_HISTORY);
        case
    };
    assert!(held(true, 0).keeps(Promise::NotLost));
    held(true, 40).breaks(Promise::NotLost, "lost row 0");
    held(false, 0).breaks(Promise::NotLost, "lost row 0");
}

/// Validator 0 is cut off just after it has passed a transfer on, and comes back by a snapshot. Its clients wait for it alone.
#[test]
fn real_nodes_need_no_excuse_since_keepers_have_the_block() {
    let cut = json!({"at_s": 20.3, "do": "partition", "sides": [[0], [1, 2, 3]]});
    let case = Case::simulate(
        json!({"validators": 4, "network": "world", "duration_s": 100, "drain_s": 100, "keep_bodies": 1,
            "limits": {"snapshot_interval_blocks": 2, "snapshot_gap_blocks": 1, "near_blocks": 1},
            "blocks_per_slot": 4, "second_node": "never", "faults": [cut, {"at_s": 100, "do": "heal"}]}),
        (0..19).map(|from| row(5_000 * from, from, 5, Kind::Ok)).collect(),
    );
    let verdict = check(&case.scenario, &case.chain, &FUNDS.wallets, &case.record);
    assert!(case.record.entries.iter().any(|it| it.validator.0 == 0 && matches!(it.fact, Fact::Skipped(_))));
    assert!(verdict.fates.iter().all(|fate| fate.receipt.is_some()));
}
