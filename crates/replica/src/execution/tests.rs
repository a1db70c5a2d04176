use super::*;
use crate::testing::Ledger;

/// A chain with a payment in slot 1.
fn ledger() -> Ledger {
    let mut ledger = Ledger::new();
    ledger.grow(1, &[Ledger::payment(9)]);
    ledger
}

fn preview(ahead: &mut Ahead, proposer: u16, parent: Checkpoint, parts: &[Part]) {
    let (slot, names) = (parent.slot + 1, parts.iter().map(Part::name).collect());
    assert!(ahead.follow(ValidatorId(proposer), Inputs { parent, slot, parts: names }));
    parts.iter().for_each(|part| ahead.fill(slot, part));
}

/// Starts the next job on the block at height `head`, and gives its result.
fn job(ahead: &mut Ahead, ledger: &Ledger, head: usize) -> Option<Option<Execution>> {
    let (execution, parts) =
        ahead.next_parts(ledger.checkpoint(head), |slot| Some(ledger.start(head, slot.0)))?;
    Some(execution.apply(&ledger.chain, parts))
}

#[test]
fn a_block_goes_on_from_its_previewed_parts() {
    let (ledger, mut ahead) = (ledger(), Ahead::default());
    let parts = [1, 2, 3].map(Ledger::payment);
    let header = ledger.child(1, 2, &parts);
    for named in 1..=2 {
        preview(&mut ahead, 0, header.parent, &parts[..named]);
        let done = job(&mut ahead, &ledger, 1).unwrap();
        assert!(ahead.is_working_on(&header) && job(&mut ahead, &ledger, 1).is_none());
        ahead.applied(done);
    }
    assert_eq!(ahead.hand_over(&header).unwrap().inputs().parts, header.parts[..2]);
}

#[test]
fn a_job_that_outlives_its_preview_is_not_taken_for_the_next_one() {
    let (ledger, mut ahead) = (ledger(), Ahead::default());
    let parent = ledger.checkpoint(1);
    preview(&mut ahead, 0, parent, &[Ledger::payment(1)]);
    let done = job(&mut ahead, &ledger, 1).unwrap();
    preview(&mut ahead, 1, parent, &[]);
    preview(&mut ahead, 0, parent, &[]);
    ahead.applied(done);
    assert!(ahead.hand_over(&ledger.child(1, 2, &[])).is_none());
}

#[test]
fn a_preview_for_the_next_slot_displaces_nothing() {
    let (ledger, mut ahead) = (ledger(), Ahead::default());
    let parts = [Ledger::payment(1)];
    let header = ledger.child(1, 2, &parts);
    preview(&mut ahead, 0, header.parent, &parts);
    let done = job(&mut ahead, &ledger, 1).unwrap();
    ahead.applied(done);
    preview(&mut ahead, 1, header.checkpoint(), &[Ledger::payment(2)]);
    assert!(job(&mut ahead, &ledger, 1).is_none());
    assert_eq!(ahead.part(header.slot, &header.parts[0]), Some(&parts[0]));
    assert!(ahead.hand_over(&header).is_some());
}

#[test]
fn an_invalid_part_is_executed_once() {
    let (ledger, mut ahead) = (ledger(), Ahead::default());
    preview(&mut ahead, 0, ledger.checkpoint(1), &[Part::new(vec![0xff; 80].into())]);
    let done = job(&mut ahead, &ledger, 1).unwrap();
    assert!(done.is_none());
    ahead.applied(done);
    assert!(job(&mut ahead, &ledger, 1).is_none());
}
