//! Losses that an excuse of the checker's once covered.

use super::*;

const NEW_ROW: u32 = 4;

fn with_a_new_row() -> Case {
    let mut case = Case::good();
    case.scenario.transfers.push(row(21_000, 7, 5, Kind::Ok));
    case
}

#[test]
fn a_transfer_that_nobody_ever_answers() {
    with_a_new_row().breaks(Promise::NotLost, "validator 0 never answered row 4");
    for (restart_s, is_owed) in [(10, true), (22, false)] {
        let mut case = with_a_new_row();
        let restart = json!({"at_s": restart_s, "do": "restart", "validators": [0]});
        case.scenario.faults.insert(0, serde_json::from_value(restart).unwrap());
        assert_eq!(case.keeps(Promise::NotLost), !is_owed);
    }
}

#[test]
fn a_transfer_that_is_refused_for_ever_once_its_first_node_has_been_restarted() {
    let mut case = with_a_new_row();
    let restart = json!({"at_s": 61, "do": "restart", "validators": [0]});
    case.scenario.faults.push(serde_json::from_value(restart).unwrap());
    case.say(NEW_ROW, 21, Reply::Pending);
    assert!(case.keeps(Promise::NotLost));
    case.say(NEW_ROW, 130, Reply::Refused(Reason::NoHistory));
    case.breaks(Promise::NotLost, "still refused row 4");
}

#[test]
fn a_transfer_that_is_refused_for_want_of_funds_that_it_has() {
    let refused = |amount| {
        let mut case = with_a_new_row();
        case.scenario.transfers[NEW_ROW as usize].amount = amount;
        case.say(NEW_ROW, 21, Reply::Refused(Reason::InsufficientFunds));
        case
    };
    refused(999_999_999).breaks(Promise::Acknowledgment, "for want of funds that it had");
    assert!(refused(1_000_000_000).keeps(Promise::Acknowledgment));
}

/// Its nonce is ahead, so no block has left it payable.
#[test]
fn b1820_a_plain_transfer_that_is_refused_for_a_setting_that_nobody_has() {
    let mut case = with_a_new_row();
    case.scenario.transfers[NEW_ROW as usize].nonce = 1;
    case.say(NEW_ROW, 21, Reply::Refused(Reason::Forbidden));
    case.breaks(Promise::Acknowledgment, "for a setting, and none bears on it");
}

#[test]
fn b1820_a_transfer_that_is_taken_for_a_repeat_and_was_never_paid() {
    let mut case = with_a_new_row();
    case.say(NEW_ROW, 21, Reply::Refused(Reason::Repeat));
    case.breaks(Promise::Acknowledgment, "as a repeat");
}

/// B1501. Another transfer has taken the nonce, in a block whose report a power cut has cost.
#[test]
fn a_refusal_may_rest_on_a_block_that_a_crash_kept_from_being_reported_and_on_no_later_one() {
    let mut case =
        Case::simulate(json!({"validators": 4, "duration_s": 50}), vec![row(20_000, 7, 5, Kind::Ok)]);
    case.scenario.transfers.push(row(20_000, 7, 6, Kind::Ok));
    let is_own = |entry: &Entry| entry.validator == ValidatorId(0);
    let pays = |it: &Entry| is_own(it) && matches!(it.fact, Fact::Finalized(block) if block.transfers > 0);
    let place = case.record.entries.iter().position(pays).unwrap();
    let at = case.record.entries[place].at;
    let reply = Reply::Refused(Reason::InsufficientFunds);
    case.record.answers.push(Answer { row: 1, at: at - 1, node: ValidatorId(0), reply });
    let start = Entry { at: at - 1, validator: ValidatorId(0), fact: Fact::Started };

    let report = case.record.entries.remove(place);
    case.breaks(Promise::Acknowledgment, "for want of funds that it had");
    case.record.entries.insert(place, start);
    let violations = check(&case.scenario, &case.chain, &FUNDS.wallets, &case.record).violations;
    assert!(!violations.iter().any(|it| it.detail.contains("for want of")), "{violations:?}");
    case.record.entries.insert(place + 1, report);
    case.breaks(Promise::Acknowledgment, "for want of funds that it had");
}

/// The refusal is right when it is given. The funds come later, and the client reads later still.
#[test]
fn known_b1130_a_node_is_blamed_for_a_refusal_that_its_client_read_late() {
    let funding = Row { to: 7, ..row(20_000, 8, 900_000_000, Kind::Ok) };
    let rows = vec![row(0, 7, 1_500_000_000, Kind::Ok), funding];
    let mut case = Case::simulate(json!({"validators": 4, "duration_s": 50}), rows);
    let refusal = case.record.answers.iter_mut().find(|answer| answer.row == 0).unwrap();
    assert_eq!(refusal.reply, Reply::Refused(Reason::InsufficientFunds));
    refusal.at = refusal.at + 30_000;
    case.breaks(Promise::Acknowledgment, "for want of funds that it had");
}

#[test]
fn a_node_that_reports_a_height_again() {
    let mut case = Case::good();
    let block = case.block(3);
    case.add(1, Fact::Finalized(block));
    case.breaks(Promise::BlocksKept, "validator 1 went back to height 3");
}

#[test]
fn a_block_that_was_in_no_store_even_before_it_could_be_pruned() {
    let mut case = Case::simulate(json!({"validators": 4, "duration_s": 600, "keep_bodies": 2}), vec![]);
    case.record.executions.retain(|execution| execution.block.height < Height(3));
    case.lose(0..4, 3);
    case.breaks(Promise::BlocksKept, "no honest store was seen to hold height 3");
}

/// A third can sign two justifications, which halts the chain with no block final on either side.
#[test]
fn evidence_that_is_lost_or_not_passed_on_although_the_reports_do_not_conflict() {
    let mut case = Case::forked();
    case.drop_reports(|_| true);
    assert!(case.keeps(Promise::Evidence));
    case.record.evidence.retain(|(holder, _)| holder.0 != 1);
    case.breaks(Promise::Evidence, "validator 1 had proof of a fork");
    case.record.entries.retain(|entry| entry.validator.0 != 1 || !matches!(entry.fact, Fact::Accused { .. }));
    case.breaks(Promise::Evidence, "validator 1 has no evidence");
}
