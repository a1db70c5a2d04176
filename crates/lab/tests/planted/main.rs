//! Every check must be able to fail. Each test takes the record of a good simulated run, plants in
//! it what one bug would have left there, and expects the checker to name the broken promise.

mod exchanges;
mod inclusion;
mod keeping;
mod losses;
mod pruning;
mod rounds;
mod sets;
mod validity;

use std::sync::{Arc, LazyLock};

use serde_json::{Value, json};
use tessel_lab::check::{Promise, check};
use tessel_lab::record::{Answer, Block, Entry, Fact, Reason, Record, Reply};
use tessel_lab::report::{NEVER_MS, Report};
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds};
use tessel_lab::workload::{Kind, Row};
use tessel_protocol::{Chain, Checkpoint, Hash, Height, Marks, Round, Slot, Time, ValidatorId, Vote};

static FUNDS: LazyLock<Funds> = LazyLock::new(|| Funds::new(20).unwrap());

const PAID: u32 = 0;
const OTHER_PAID: u32 = 1;
const FORGED: u32 = 2;
const LOSER: u32 = 3;

struct Case {
    scenario: Scenario,
    chain: Arc<Chain>,
    record: Record,
}

fn row(at_ms: u32, from: u32, amount: u64, kind: Kind) -> Row {
    Row { kind, ..Row::new(at_ms, from, 19, amount, 0, ValidatorId(0)) }
}

impl Case {
    fn simulate(scenario: Value, transfers: Vec<Row>) -> Self {
        // The sizes that these tests plant are those of full blocks on such a chain.
        let slot_bytes = Some(if scenario["blocks_per_slot"] == 4 { 2_000_000 } else { 8_000_000 });
        let scenario = Scenario {
            wallets: Some(20),
            transfers,
            slot_bytes,
            ..serde_json::from_value(scenario).unwrap()
        };
        let sim::Run { scenario, chain, record, .. } = sim::run(&scenario, 1, &FUNDS, None).unwrap();
        let case = Self { scenario, chain, record };
        assert_eq!(check(&case.scenario, &case.chain, &FUNDS.wallets, &case.record).violations, []);
        case
    }

    /// Two payments, a forgery and a double spend, and later a partition with no quorum.
    fn good() -> Self {
        Self::good_with(None)
    }

    fn good_with(blocks_per_slot: Option<u8>) -> Self {
        let faults =
            json!([{"at_s": 40, "do": "partition", "sides": [[0, 1], [2, 3]]}, {"at_s": 60, "do": "heal"}]);
        let rows = vec![
            row(0, 0, 5, Kind::Ok),
            row(0, 1, 5, Kind::Ok),
            row(0, 2, 5, Kind::Badsig),
            row(20_000, 0, 6, Kind::Ok),
        ];
        let scenario =
            json!({"validators": 4, "duration_s": 140, "blocks_per_slot": blocks_per_slot, "faults": faults});
        Self::simulate(scenario, rows)
    }

    fn forked() -> Self {
        let faults =
            json!([{"at_s": 1, "do": "partition", "sides": [[0], [1]]}, {"at_s": 100, "do": "heal"}]);
        let twins = json!([{"validators": [2, 3], "behaviour": "twins"}]);
        let case = Self::simulate(
            json!({"validators": 4, "duration_s": 110, "faults": faults, "byzantine": twins}),
            vec![],
        );
        assert!(check(&case.scenario, &case.chain, &FUNDS.wallets, &case.record).history.fork.is_some());
        case
    }

    fn keeps(&self, promise: Promise) -> bool {
        let violations = check(&self.scenario, &self.chain, &FUNDS.wallets, &self.record).violations;
        violations.iter().all(|found| found.promise != promise)
    }

    #[track_caller]
    fn breaks(&self, promise: Promise, words: &str) {
        let violations = check(&self.scenario, &self.chain, &FUNDS.wallets, &self.record).violations;
        let found = violations.iter().any(|found| found.promise == promise && found.detail.contains(words));
        assert!(found, "{violations:#?}");
    }

    fn at(&self, seconds: u64) -> Time {
        self.record.start + seconds * 1000
    }

    fn add(&mut self, validator: u16, fact: Fact) {
        self.record.entries.push(Entry { at: self.record.end, validator: ValidatorId(validator), fact });
    }

    fn say(&mut self, row: u32, seconds: u64, reply: Reply) {
        self.record.answers.push(Answer { row, at: self.at(seconds), node: ValidatorId(0), reply });
    }

    fn reports(&mut self) -> impl Iterator<Item = (&mut Time, ValidatorId, &mut Block)> {
        self.record.entries.iter_mut().filter_map(|Entry { at, validator, fact }| match fact {
            Fact::Finalized(block) => Some((at, *validator, block)),
            _ => None,
        })
    }

    fn block(&mut self, height: u32) -> Block {
        *self.reports().find(|(.., block)| block.height == Height(height)).unwrap().2
    }

    fn receipt(&mut self, row: u32) -> &mut Answer {
        let is_it = |answer: &&mut Answer| answer.row == row && matches!(answer.reply, Reply::Receipt { .. });
        self.record.answers.iter_mut().find(is_it).unwrap()
    }

    /// Makes the block of height 5, which was empty, hold one transfer.
    fn slip_in(&mut self) -> Reply {
        self.reports()
            .filter(|(.., block)| block.height == Height(5))
            .for_each(|(.., block)| block.transfers = 1);
        Reply::Receipt { block: self.block(5).checkpoint, index: 0 }
    }

    fn drop_reports(&mut self, dropped: impl Fn(&Entry) -> bool) {
        self.record.entries.retain(|entry| !(matches!(entry.fact, Fact::Finalized(_)) && dropped(entry)));
    }
}

fn made_up(round: u32) -> Checkpoint {
    Checkpoint { round: Round(round), hash: Hash::ZERO }
}

#[test]
fn a_fork_with_no_culprits() {
    let mut case = Case::good();
    let block = case.block(3);
    case.add(1, Fact::Finalized(Block { checkpoint: made_up(block.checkpoint.round.0), ..block }));
    case.breaks(Promise::Finality, "yet only 0 signed conflicting votes");
    case.breaks(Promise::Finality, "validator 1 switched sides");
}

#[test]
fn a_block_that_does_not_build_on_the_last() {
    let mut case = Case::good();
    case.reports()
        .filter(|(.., block)| block.height == Height(4))
        .for_each(|(.., block)| block.parent.hash = Hash::ZERO);
    case.breaks(Promise::Finality, "are both final");
}

#[test]
fn a_quorum_one_short() {
    let mut case = Case::good();
    let is_finalize = |fact: &Fact| matches!(fact, Fact::Voted(vote) if vote.is_finalize());
    case.record.entries.retain(|entry| entry.validator.0 < 2 || !is_finalize(&entry.fact));
    case.breaks(Promise::Finality, "with no quorum");
}

#[test]
fn a_double_vote_a_surround_vote_and_a_second_proposal() {
    let proposal = |entry: &Entry| match entry.fact {
        Fact::Proposed(block) => Some((entry.validator.0, Fact::Proposed(made_up(block.round.0)))),
        _ => None,
    };
    let mut good = Case::good();
    let offences = [
        (1, Fact::Voted(Vote::Finalize { target: made_up(good.block(3).checkpoint.round.0) })),
        (1, Fact::Voted(Vote::Justify { source: good.block(3).checkpoint, target: made_up(1000) })),
        good.record.entries.iter().find_map(proposal).unwrap(),
    ];
    for (validator, fact) in offences {
        good.add(validator, fact);
        good.breaks(Promise::HonestSigning, &format!("validator {validator} "));
        good.record.entries.pop();
    }
}

#[test]
fn evidence_that_is_lost_late_or_forged() {
    let mut case = Case::forked();
    case.record.evidence.retain(|(holder, _)| holder.0 != 1);
    case.breaks(Promise::Evidence, "validator 1 has no evidence");

    let mut case = Case::forked();
    let accusations =
        case.record.entries.iter_mut().filter(|entry| matches!(entry.fact, Fact::Accused { .. }));
    accusations.for_each(|entry| entry.at = case.record.end);
    case.breaks(Promise::Evidence, "not by 120.000 s");

    let mut case = Case::forked();
    case.record.evidence[0].1.charges[0].culprits.push(ValidatorId(1));
    case.breaks(Promise::Evidence, "evidence is invalid");
}

#[test]
fn a_node_that_stops_for_no_fork() {
    let mut case = Case::good();
    case.add(2, Fact::Accused { culprits: 2, fork: true });
    case.breaks(Promise::Evidence, "no evidence proves");
}

#[test]
fn an_honest_validator_among_the_culprits() {
    let mut case = Case::forked();
    case.scenario.byzantine[0].validators = [ValidatorId(2)].into_iter().collect();
    case.breaks(Promise::NoFalseAccusation, "validator 3 is accused");
}

#[test]
fn a_receipt_before_finality_or_for_an_abandoned_block() {
    let mut case = Case::good();
    case.receipt(PAID).at = case.at(0) - 1000;
    case.breaks(Promise::Acknowledgment, "no quorum had finalized");

    let mut case = Case::good();
    let block = made_up(case.block(2).checkpoint.round.0);
    case.say(LOSER, 30, Reply::Receipt { block, index: 0 });
    case.breaks(Promise::Acknowledgment, "not on the final chain");
}

#[test]
fn wrong_answers_from_an_honest_node() {
    let mut case = Case::good();
    let (paid, empty) = (case.receipt(PAID).reply, case.block(5).checkpoint);
    for (row, reply, promise, words) in [
        (PAID, Reply::FalseReceipt, Promise::Acknowledgment, "does not verify"),
        (PAID, Reply::Refused(Reason::NonceUsed), Promise::Acknowledgment, "will never hold"),
        (LOSER, Reply::Refused(Reason::Expired), Promise::Acknowledgment, "too early"),
        (FORGED, Reply::Pending, Promise::Acknowledgment, "accepted the unsigned"),
        (FORGED, paid, Promise::Acknowledgment, "receipt for the unsigned"),
        (LOSER, paid, Promise::Acknowledgment, "no place of its own"),
        (OTHER_PAID, Reply::Receipt { block: empty, index: 0 }, Promise::AppliedOnce, "a second place"),
    ] {
        case.say(row, 39, reply);
        case.breaks(promise, words);
        case.record.answers.pop();
    }
}

#[test]
fn a_double_spend_that_is_paid() {
    let mut case = Case::good();
    let receipt = case.slip_in();
    case.say(LOSER, 39, receipt);
    case.breaks(Promise::AppliedOnce, "its nonce was used");
}

#[test]
fn a_replay_that_no_client_hears_of() {
    let mut case = Case::good();
    case.slip_in();
    case.breaks(Promise::AppliedOnce, "1 transfers with no receipt");
    case.breaks(Promise::Conservation, "as burned");
}

#[test]
fn money_from_nowhere() {
    let mut case = Case::good();
    case.scenario.transfers[PAID as usize].amount -= 1;
    case.breaks(Promise::Conservation, "not what the receipts give");
    case.scenario.transfers[PAID as usize].amount = 1_000_000_000;
    case.breaks(Promise::Conservation, "an overdraft");
}

#[test]
fn a_transfer_that_is_dropped_or_wrongly_refused() {
    let mut case = Case::good();
    case.scenario.transfers.push(row(21_000, 7, 5, Kind::Ok));
    case.say(4, 130, Reply::Refused(Reason::Passing));
    case.breaks(Promise::NotLost, "still refused row 4");
    case.record.answers.pop();
    case.say(4, 21, Reply::Pending);
    case.breaks(Promise::NotLost, "lost row 4");
    let verdict = check(&case.scenario, &case.chain, &FUNDS.wallets, &case.record);
    let wait = Report::new(&case.scenario, &case.chain, &case.record, &verdict).whole.wait_ms;
    assert_eq!((wait.count, wait.p99), (3, NEVER_MS));
    case.say(4, 22, Reply::Refused(Reason::Invalid));
    case.breaks(Promise::Acknowledgment, "as invalid");
    case.say(4, 22, Reply::Refused(Reason::NonceUsed));
    case.breaks(Promise::Acknowledgment, "a nonce that is unused");
}

#[test]
fn a_slow_recovery_a_stall_and_a_straggler() {
    let mut case = Case::good();
    let span = case.at(60)..case.at(81);
    case.drop_reports(|entry| entry.validator.0 == 3 && span.contains(&entry.at));
    case.breaks(Promise::Recovery, "the quorum was back at 60.000 s");
    let restart = json!({"at_s": 60, "do": "restart", "validators": [3]});
    case.scenario.faults.push(serde_json::from_value(restart).unwrap());
    case.breaks(Promise::Recovery, "the quorum was back at 60.000 s");

    let mut case = Case::good();
    let span = case.at(100)..case.at(121);
    case.drop_reports(|entry| span.contains(&entry.at));
    case.breaks(Promise::Recovery, "nothing was finalized");

    let mut case = Case::good();
    let from = case.at(100);
    case.drop_reports(|entry| entry.validator.0 == 2 && entry.at > from);
    case.breaks(Promise::Recovery, "validator 2 is stuck");
}

/// Twins finalize a branch with validator 1, of which the record is then stripped, as if that had crashed first.
#[test]
fn b2210_a_receipt_from_a_private_branch_hides_no_second_place_on_the_chain() {
    let faults = json!([{"at_s": 1, "do": "partition", "sides": [[0], [1]]}]);
    let twins = json!([{"validators": [2, 3], "behaviour": "twins"}]);
    let scenario = json!({"validators": 4, "duration_s": 40, "faults": faults, "byzantine": twins});
    let mut case = Case::simulate(scenario, vec![row(30_000, 0, 5, Kind::Ok)]);
    let (private, second) = (case.at(20), case.block(2).checkpoint);
    let block =
        case.reports().filter(|(at, who, _)| who.0 == 1 && **at < private).last().unwrap().2.checkpoint;
    case.drop_reports(|entry| entry.validator.0 == 1);
    let reply = Reply::Receipt { block, index: 0 };
    case.record.answers.push(Answer { row: PAID, at: private, node: ValidatorId(2), reply });
    assert!(case.keeps(Promise::AppliedOnce));
    case.say(PAID, 39, Reply::Receipt { block: second, index: 0 });
    case.breaks(Promise::AppliedOnce, "validator 0 named a second place");
}

#[test]
fn a_crash() {
    let mut case = Case::good();
    case.add(0, Fact::Died("signal: 6".into()));
    case.breaks(Promise::NoCrash, "validator 0 died");
}

#[test]
fn a_store_that_does_not_reopen() {
    let mut case = Case::good();
    case.add(0, Fact::Unreadable("the body at height 3 is missing".into()));
    case.breaks(Promise::Storage, "validator 0 could not read its store");
}

#[test]
fn a_block_or_a_receipt_after_a_halt() {
    let mut case = Case::forked();
    let block = case.block(1);
    case.add(0, Fact::Finalized(block));
    case.breaks(Promise::Halting, "validator 0 halted at");

    let mut case = Case::forked();
    case.say(0, 130, Reply::Receipt { block: block.checkpoint, index: 0 });
    case.breaks(Promise::Halting, "gave a receipt for row 0");
}

#[test]
fn rows_that_pay_a_new_wallet_add_the_opening_fee_and_equal_rows_stay_one_transfer() {
    let opening = |at_ms| Row { to: 20, ..row(at_ms, 0, 500, Kind::Ok) };
    let all_but_the_fees = Row { to: 21, ..row(20_000, 20, 489, Kind::Ok) };
    let rows = vec![opening(0), all_but_the_fees, opening(24_000)];
    let case = Case::simulate(json!({"validators": 4, "duration_s": 40}), rows);
    let verdict = check(&case.scenario, &case.chain, &FUNDS.wallets, &case.record);
    let state = verdict.history.blocks.last().unwrap().0.state;
    assert_eq!((state.accounts, state.burned), (22, 2 * 11));
}

/// With four beats every block has the same room, 498 kB.
#[test]
fn only_a_full_block_has_no_room_and_a_small_one_is_full_only_after_a_skip() {
    let with_blocks = |body_bytes, skipped_rounds: u32| {
        let mut case = Case::good_with(Some(4));
        case.scenario.transfers.push(row(21_000, 7, 5, Kind::Ok));
        case.say(4, 21, Reply::Pending);
        let spread = |block: &mut Checkpoint| block.round.0 *= 1 + skipped_rounds;
        for (.., block) in case.reports() {
            block.body_bytes = body_bytes;
            [&mut block.checkpoint, &mut block.parent].into_iter().for_each(spread);
        }
        case
    };
    assert!(with_blocks(500, 1).keeps(Promise::NotLost) && with_blocks(380_000, 0).keeps(Promise::NotLost));
    for (body_bytes, skipped_rounds) in [(500, 0), (400, 1), (600, 1), (370_000, 0)] {
        with_blocks(body_bytes, skipped_rounds).breaks(Promise::NotLost, "lost row 4");
    }
}

#[test]
fn a_peer_that_costs_too_much() {
    let mut case = Case::good();
    case.add(0, Fact::Overspent("peer 1 cost it over 9 bytes of replies".into()));
    case.breaks(Promise::Resources, "peer 1 cost it");
}
