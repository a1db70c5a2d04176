//! Transfers that wait too long, and each excuse for that.

use tessel_lab::record::Execution;

use super::*;

const LATE: u32 = 1;

/// Wallet 0 pays at 4 s. One more transfer is accepted at 8 s by validator 0, and never paid.
fn unpaid(late: Row, duration_s: u32, faults: Value) -> Case {
    let scenario = json!({"validators": 4, "network": "world", "duration_s": duration_s, "drain_s": 0, "faults": faults});
    let mut case = Case::simulate(scenario, vec![row(4_000, 0, 5, Kind::Ok)]);
    case.scenario.transfers.push(Row { at_ms: 8_000, ..late });
    case.say(LATE, 8, Reply::Pending);
    case
}

fn payable() -> Row {
    row(0, 1, 5, Kind::Ok)
}

#[test]
fn fifteen_slots_are_the_limit_on_world() {
    assert!(unpaid(payable(), 67, json!([])).keeps(Promise::Inclusion));
    unpaid(payable(), 72, json!([])).breaks(Promise::Inclusion, "row 1, payable from 8.000 s");
}

#[test]
fn sixty_are_on_slower_links() {
    let faults = json!([{"at_s": 0, "do": "delay", "one_way_ms": 100}]);
    assert!(unpaid(payable(), 247, faults.clone()).keeps(Promise::Inclusion));
    unpaid(payable(), 252, faults).breaks(Promise::Inclusion, "within 60 slots");
}

#[test]
fn a_receipt_in_the_end_is_no_excuse() {
    let scenario = json!({"validators": 4, "network": "world", "duration_s": 80});
    let mut case = Case::simulate(scenario, vec![row(70_000, 0, 5, Kind::Ok)]);
    case.say(0, 8, Reply::Pending);
    case.breaks(Promise::Inclusion, "row 0, payable from 8.000 s");
}

#[test]
fn only_what_is_next_in_turn_and_affordable_is_owed() {
    let next = Row { from: 0, nonce: 1, ..payable() };
    unpaid(next, 80, json!([])).breaks(Promise::Inclusion, "row 1");
    for unpayable in
        [Row { nonce: 2, ..next }, Row { nonce: 0, amount: 6, ..next }, Row { amount: 1_000_000_000, ..next }]
    {
        assert!(unpaid(unpayable, 80, json!([])).keeps(Promise::Inclusion));
    }
}

#[test]
fn the_clock_needs_the_node_to_stay_up_in_a_quorum() {
    let cut = |sides| json!([{"at_s": 20, "do": "partition", "sides": sides}, {"at_s": 40, "do": "heal"}]);
    let restart = |validator| json!([{"at_s": 20, "do": "restart", "validators": [validator]}]);
    for faults in [cut(json!([[0, 1], [2, 3]])), cut(json!([[0], [1, 2, 3]])), restart(0)] {
        assert!(unpaid(payable(), 99, faults).keeps(Promise::Inclusion));
    }
    unpaid(payable(), 104, cut(json!([[0, 1], [2, 3]]))).breaks(Promise::Inclusion, "from 40.000 s");
    for faults in [cut(json!([[1], [0, 2, 3]])), restart(1)] {
        unpaid(payable(), 99, faults).breaks(Promise::Inclusion, "from 8.000 s");
    }
}

#[test]
fn a_validator_whose_clock_is_a_slot_off_is_no_part_of_the_quorum() {
    let skewed = |ms: i64| {
        let mut case = unpaid(payable(), 280, json!([]));
        let faults = json!([{"at_s": 0, "do": "clock_skew", "validators": [2, 3], "ms": ms}]);
        case.scenario.faults = serde_json::from_value(faults).unwrap();
        case
    };
    for sign in [1, -1] {
        skewed(sign * 3_999).breaks(Promise::Inclusion, "within 60 slots");
        assert!(skewed(sign * 4_000).keeps(Promise::Inclusion));
    }
}

#[test]
fn only_honest_blocks_full_of_transfers_that_pay_as_much_excuse_it() {
    let filled = |least_fee| {
        let mut case = unpaid(payable(), 100, json!([]));
        case.reports().for_each(|(.., block)| block.body_bytes = 1_000_000);
        case.record.executions.iter_mut().for_each(|it: &mut Execution| it.least_fee = least_fee);
        case
    };
    assert!(filled(1).keeps(Promise::Inclusion));
    filled(0).breaks(Promise::Inclusion, "row 1");

    let mut case = filled(1);
    case.scenario.byzantine =
        serde_json::from_value(json!([{"validators": [3], "behaviour": "censor"}])).unwrap();
    assert!(case.keeps(Promise::Inclusion));
    case.reports().for_each(|(.., block)| block.proposer = ValidatorId(3));
    case.breaks(Promise::Inclusion, "row 1");
}
