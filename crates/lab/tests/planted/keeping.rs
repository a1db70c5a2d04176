//! Final blocks that are gone from stores.

use std::ops::Range;

use tessel_lab::record::Bodies;
use tessel_replica::Era;

use super::*;

impl Case {
    /// Takes the final block of a height out of these validators' stores.
    pub fn lose(&mut self, validators: Range<u16>, height: u32) {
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

    case.scenario.keep_bodies = Some(2);
    case.breaks(Promise::BlocksKept, "no honest store holds 1 final blocks of heights 3 to 3");
}

/// On a chain that keeps two bodies: the second era's keepers, and the one validator that is none of them.
fn second_era() -> (Case, Vec<ValidatorId>, ValidatorId) {
    let mut case = Case::good();
    case.scenario.keep_bodies = Some(2);
    let keepers = Era::of(&case.scenario.shared_limits(), Height(3)).keepers(&case.chain);
    let other = case.chain.validators().find(|it| !keepers.contains(it)).unwrap();
    (case, keepers, other)
}

#[test]
fn an_era_that_is_pruned_before_most_of_its_keepers_have_it_or_by_one_of_them() {
    let (_, keepers, other) = second_era();
    let pruned = |validator, holders: &[ValidatorId]| {
        let (mut case, ..) = second_era();
        let fact = Fact::Pruned { heights: Height(3)..Height(5), holders: holders.to_vec() };
        case.record.entries.push(Entry { at: case.record.end, validator, fact });
        case
    };
    assert!(pruned(other, &keepers[1..]).keeps(Promise::BlocksKept));
    pruned(other, &[keepers[0], other]).breaks(Promise::BlocksKept, "when 1 of their 3 keepers had them");
    pruned(keepers[0], &keepers).breaks(Promise::BlocksKept, "pruned heights 3 to 4, which it keeps");
    let mut archive = pruned(other, &keepers);
    archive.scenario.archives = serde_json::from_value(json!([other.0])).unwrap();
    archive.breaks(Promise::BlocksKept, "pruned heights 3 to 4, which it keeps");
}

#[test]
fn an_old_block_that_one_of_its_keepers_has_dropped() {
    let (mut case, keepers, other) = second_era();
    case.lose(other.0..other.0 + 1, 3);
    assert!(case.keeps(Promise::BlocksKept));
    case.lose(keepers[0].0..keepers[0].0 + 1, 3);
    case.breaks(Promise::BlocksKept, "had, and no longer holds, 1 final blocks of heights 3");
}

#[test]
fn a_window_counts_from_unreported_blocks_only_after_a_restart() {
    let (mut case, _, other) = second_era();
    let is_hidden = |fact: &Fact| matches!(fact, Fact::Finalized(block) if block.height > Height(4));
    case.record.entries.retain(|entry| entry.validator != other || !is_hidden(&entry.fact));
    case.lose(other.0..other.0 + 1, 3);
    case.breaks(Promise::BlocksKept, "had, and no longer holds, 1 final blocks of heights 3");
    case.record.entries.push(Entry { at: case.record.end, validator: other, fact: Fact::Started });
    assert!(case.keeps(Promise::BlocksKept));
    let tip = case.stores(other.0..other.0 + 1).next().unwrap().finals.last().unwrap().end - 1;
    case.lose(other.0..other.0 + 1, tip.0 - 1);
    case.breaks(Promise::BlocksKept, "had, and no longer holds, 1 final blocks");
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
