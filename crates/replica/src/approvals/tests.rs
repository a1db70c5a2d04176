use tessel_protocol::{Parameters, SigningKey, fixture};

use super::*;
use crate::testing::Bench;
use crate::work::Outcome;

/// Validator 0 of four, with real signatures.
struct Rig {
    bench: Bench,
    approvals: Approvals,
}

impl Rig {
    fn new() -> Self {
        let mut bench = Bench::new();
        bench.cx.chain = fixture::chain(4);
        Self { bench, approvals: Approvals::default() }
    }

    fn change(&self, blocks_per_slot: u8) -> Change {
        fixture::change(&self.bench.cx.chain, Parameters { blocks_per_slot, ..fixture::PARAMETERS })
    }

    fn hear(&mut self, from: u16, change: Change, key: u16) {
        let (approval, cx) = (Approval::new(change, Slot(0)), &self.bench.cx);
        let share = fixture::key(key).sign(&cx.chain.message(&approval.statement()));
        self.approvals.on_approval(cx, ValidatorId(from), approval, share);
    }

    /// Lets a second pass, and returns how many approvals were sent.
    fn review(&mut self) -> usize {
        let Bench { cx, blocks, .. } = &mut self.bench;
        let chain = Arc::clone(&cx.chain);
        cx.now = cx.now + 1_000;
        self.approvals.review(cx, blocks, |it| Some(fixture::key(0).sign(&chain.message(&it.statement()))));
        let effects = self.bench.effects();
        let sent = effects.sent().len();
        for outcome in effects.run_jobs() {
            let Outcome::Approvals { sum, liars } = outcome else { panic!("another job") };
            self.approvals.on_summed(&mut self.bench.cx, sum, liars);
        }
        sent
    }

    fn could_make_a_change(&mut self) -> bool {
        self.review();
        let operations = self.approvals.operations();
        !operations.is_empty() && self.bench.cx.chain.check_operations(&operations, Slot(1)).is_ok()
    }

    fn counts(&self) -> Vec<usize> {
        self.approvals.support().iter().map(|it| it.approvers.count()).collect()
    }
}

#[test]
fn a_validator_counts_once_and_for_its_latest_change() {
    let mut rig = Rig::new();
    let (change, other) = (rig.change(20), rig.change(10));
    rig.approvals.set_own(&rig.bench.cx, Some(change));
    for (from, change) in [(1, change), (1, change), (2, change), (3, change), (3, other)] {
        rig.hear(from, change, from);
    }
    assert!(!rig.could_make_a_change());
    assert_eq!(rig.counts(), [3, 1]);
    rig.hear(3, change, 3);
    assert!(rig.could_make_a_change());
    rig.approvals.set_own(&rig.bench.cx, None);
    assert!(!rig.could_make_a_change());
}

#[test]
fn a_false_share_costs_only_its_senders_voice() {
    for deadline in [None, Some(Slot(0))] {
        let mut rig = Rig::new();
        let change = Change { deadline, ..rig.change(20) };
        rig.approvals.set_own(&rig.bench.cx, Some(change));
        [(1, 2), (2, 2), (3, 3)].into_iter().for_each(|(from, key)| rig.hear(from, change, key));
        assert_eq!(rig.could_make_a_change(), deadline.is_some());
        assert_eq!(rig.bench.cx.caught, [ValidatorId(1)]);
        rig.review();
        assert_eq!(rig.counts(), [3]);
    }
}

#[test]
fn an_approval_is_repeated_once_in_a_slot_and_forgotten_if_it_is_not() {
    let mut rig = Rig::new();
    rig.approvals.set_own(&rig.bench.cx, Some(rig.change(20)));
    rig.hear(1, rig.change(20), 1);
    assert_eq!(((0..11).map(|_| rig.review()).sum(), rig.counts()), (3usize, vec![2]));
    rig.review();
    assert_eq!(rig.counts(), [1]);
}

#[test]
fn nothing_is_signed_for_rules_that_this_release_lacks_or_a_change_that_is_void() {
    let mut rig = Rig::new();
    let good = rig.change(20);
    let later = Change { to: Parameters { rules: Rules::NEWEST + 1, ..good.to }, ..good };
    for change in [later, rig.change(4), Change { from: rig.change(10).to, ..good }, good] {
        rig.approvals.set_own(&rig.bench.cx, Some(change));
        assert_eq!(rig.review(), usize::from(change == good));
    }
}

#[test]
fn b666_no_validator_approves_more_beats_than_an_old_chain_can_number() {
    for (blocks_per_slot, sent) in [(40, 0), (20, 1)] {
        let mut rig = Rig::new();
        rig.bench.cx.now = rig.bench.cx.chain.start_of(Slot(u32::MAX / 40));
        rig.approvals.set_own(&rig.bench.cx, Some(rig.change(blocks_per_slot)));
        assert_eq!(rig.review(), sent);
    }
}
