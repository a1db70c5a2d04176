//! Final blocks that are gone from stores.

use std::ops::Range;

use tessel_lab::record::Bodies;

use super::*;

impl Case {
    /// Takes the final block of a height out of these validators' stores.
    fn lose(&mut self, validators: Range<u16>, height: u32) {
        for bodies in self.stores(validators) {
            let held = std::mem::take(&mut bodies.finals).into_iter().flat_map(|run| run.start.0..run.end.0);
            held.filter(|&held| held != height).for_each(|held| bodies.add_final(Height(held)));
        }
    }

    fn stores(&mut self, validators: Range<u16>) -> impl Iterator<Item = &mut Bodies> {
        let entries = self.record.entries.iter_mut().filter(move |it| validators.contains(&it.validator.0));
        entries
            .filter_map(|entry| if let Fact::Holds(bodies) = &mut entry.fact { Some(bodies) } else { None })
    }

    /// Nobody says that it had the block of a height.
    fn hush(&mut self, height: u32) {
        let block = self.block(height);
        let tells = [Fact::Finalized(block), Fact::Voted(Vote::Finalize { target: block.checkpoint })];
        self.record.entries.retain(|entry| !tells.contains(&entry.fact));
    }
}

#[test]
fn a_block_that_no_honest_store_holds() {
    let mut case = Case::good();
    case.hush(3);
    case.lose(0..3, 3);
    assert!(case.keeps(Promise::BlocksKept));
    case.lose(3..4, 3);
    case.breaks(Promise::BlocksKept, "no honest store holds 1 final blocks of heights 3 to 3");

    let tip = case.reports().map(|(.., block)| block.height.0).max().unwrap();
    case.scenario.keep_bodies = Some(tip - 2);
    case.breaks(Promise::BlocksKept, "no honest store holds");
    case.scenario.keep_bodies = Some(tip - 3);
    assert!(case.keeps(Promise::BlocksKept));
}

#[test]
fn only_the_loss_of_a_quorums_disks_excuses_that() {
    let wiped = |validators| {
        let mut case = Case::good();
        case.hush(3);
        case.lose(0..4, 3);
        let wipe = json!({"at_s": 130, "do": "wipe", "validators": validators});
        case.scenario.faults.push(serde_json::from_value(wipe).unwrap());
        case
    };
    wiped(json!([0, 1])).breaks(Promise::BlocksKept, "no honest store holds");
    assert!(wiped(json!([0, 1, 2])).keeps(Promise::BlocksKept));
}

#[test]
fn a_rival_of_the_same_height_is_no_copy() {
    let mut case = Case::good();
    let block = case.block(3);
    case.lose(1..2, 3);
    case.stores(1..2)
        .for_each(|bodies| bodies.others.push((block.height, made_up(block.checkpoint.round.0))));
    case.breaks(Promise::BlocksKept, "validator 1 had, and no longer holds");
    case.stores(1..2).for_each(|bodies| bodies.others.push((block.height, block.checkpoint)));
    assert!(case.keeps(Promise::BlocksKept));
}

#[test]
fn a_block_that_a_node_drops_after_it_reported_it_or_voted_to_finalize_it() {
    for forgets_vote in [true, false] {
        let mut case = Case::good();
        let block = case.block(3);
        let forgotten = if forgets_vote {
            Fact::Voted(Vote::Finalize { target: block.checkpoint })
        } else {
            Fact::Finalized(block)
        };
        case.record.entries.retain(|entry| entry.validator.0 != 1 || entry.fact != forgotten);
        case.lose(1..2, 3);
        case.breaks(Promise::BlocksKept, "validator 1 had, and no longer holds, 1 final blocks of heights 3");
    }
}

#[test]
fn a_store_that_nobody_read() {
    let mut case = Case::good();
    case.record.entries.retain(|entry| entry.validator.0 != 2 || !matches!(entry.fact, Fact::Holds(_)));
    case.breaks(Promise::BlocksKept, "validator 2's store was not read");
}
