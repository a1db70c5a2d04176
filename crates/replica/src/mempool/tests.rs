use tessel_protocol::{SignedTransfer, Transfer, ValidatorId, Wallet};

use super::*;
use crate::interface::Phase;
use crate::testing::{Bench, Ledger};

mod following;

const PEER: ValidatorId = ValidatorId(1);

fn mempool() -> (Mempool, Bench) {
    let bench = Bench::new();
    let state = bench.blocks.state_at(bench.blocks.head()).unwrap().clone();
    let mut mempool = Mempool::new(Pool::new(&bench.cx.chain, Pool::DEFAULT_LIMIT, state, Slot(0)));
    mempool.carry_by(&bench.cx, &bench.blocks, Some(Carrier::Lanes));
    (mempool, bench)
}

/// The only account's first transfer, with a `tip` above the least fee.
fn transfer(bench: &Bench, tip: u64) -> SignedTransfer {
    let (wallet, chain) = (Wallet::dev(0), &bench.cx.chain);
    let (from, to, last_valid_slot) = (wallet.address(), wallet.address(), Slot(100));
    let fee = chain.genesis().fees.least + tip;
    wallet.sign(Transfer {
        chain: chain.id(),
        from,
        to,
        amount: 5,
        fee,
        nonce: 0,
        last_valid_slot,
        tag: None,
    })
}

fn submit(mempool: &mut Mempool, bench: &mut Bench, phase: Phase, ticket: u64) {
    let verified = transfer(bench, 0).verify(&bench.cx.chain).unwrap();
    mempool.submit(&mut bench.cx, phase, ticket, vec![verified]);
}

fn answers(bench: &mut Bench) -> Vec<(u64, Result<(), Refusal>)> {
    let answers = bench.effects().outputs.into_iter().filter_map(|output| match output {
        Output::Admitted { ticket, results, .. } => Some((ticket, results[0])),
        _ => None,
    });
    answers.collect()
}

/// Has [`PEER`] pack all that is released, and says how many that is.
fn pack(mempool: &mut Mempool, bench: &mut Bench) -> usize {
    mempool.release(&mut bench.cx);
    let carried = bench.effects().notices.into_iter().flat_map(|notice| match notice {
        Notice::ForLanes(Input::Carry(released)) => released,
        _ => Vec::new(),
    });
    let packed = Vec::from_iter(carried.map(|it| (it.ticket, PEER)));
    mempool.pool.on_packed(bench.cx.now, &packed, false);
    packed.len()
}

#[test]
fn a_node_that_is_not_behind_answers_at_once() {
    let (mut mempool, mut bench) = mempool();
    submit(&mut mempool, &mut bench, Phase::Halted, 1);
    assert!(mempool.pool().is_empty());
    submit(&mut mempool, &mut bench, Phase::Running, 2);
    assert_eq!(answers(&mut bench), [(1, Err(Refusal::Halted)), (2, Ok(()))]);
}

#[test]
fn a_node_that_is_behind_answers_once_when_it_has_caught_up_or_a_slot_has_passed() {
    let (mut mempool, mut bench) = mempool();
    submit(&mut mempool, &mut bench, Phase::CatchingUp, 1);
    bench.at(0, 3_900);
    submit(&mut mempool, &mut bench, Phase::CatchingUp, 2);
    mempool.answer_held(&mut bench.cx, Phase::CatchingUp);
    assert_eq!(answers(&mut bench), []);
    bench.at(1, 0);
    assert!(mempool.deadline(&bench.cx).is_some_and(|deadline| deadline <= bench.cx.now));
    mempool.answer_held(&mut bench.cx, Phase::CatchingUp);
    assert_eq!(answers(&mut bench), [(1, Err(Refusal::CatchingUp))]);
    (0..2).for_each(|_| mempool.answer_held(&mut bench.cx, Phase::Running));
    assert_eq!(answers(&mut bench), [(2, Ok(()))]);
    assert_eq!(pack(&mut mempool, &mut bench), 1);
}

#[test]
fn b173_what_a_node_refuses_for_being_behind_does_not_stay_in_its_pool() {
    let (mut mempool, mut bench) = mempool();
    submit(&mut mempool, &mut bench, Phase::CatchingUp, 1);
    bench.at(1, 0);
    mempool.answer_held(&mut bench.cx, Phase::CatchingUp);
    assert_eq!(answers(&mut bench), [(1, Err(Refusal::CatchingUp))]);
    assert!(mempool.pool().is_empty());
}

#[test]
fn b2008_a_node_that_is_behind_neither_sends_nor_judges_a_transfer_by_its_old_state() {
    let (mut mempool, mut bench) = mempool();
    submit(&mut mempool, &mut bench, Phase::CatchingUp, 1);
    assert_eq!(pack(&mut mempool, &mut bench), 0);
    let ((_, rival), now) = (Ledger::new().grow(1, &[Ledger::payment(1)]), bench.cx.now);
    mempool.settle(&mut bench.cx, Slot(0), now, rival.executed());
    mempool.answer_held(&mut bench.cx, Phase::Running);
    assert_eq!(answers(&mut bench), [(1, Err(Refusal::NonceUsed))]);
}

#[test]
fn an_accepted_transfer_goes_to_the_lanes_again_and_again_until_its_client_is_told_that_it_failed() {
    let (mut mempool, mut bench) = mempool();
    submit(&mut mempool, &mut bench, Phase::Running, 1);
    bench.effects();
    let (_, empty) = Ledger::new().grow(1, &[]);
    for slot in 0..6 {
        assert_eq!(pack(&mut mempool, &mut bench), 1, "in slot {slot}");
        bench.at(slot + 2, 0);
        let now = bench.cx.now;
        (0..4).for_each(|_| mempool.settle(&mut bench.cx, Slot(slot), now, empty.executed()));
        assert!(
            matches!(&bench.effects().notices[..], [Notice::ForLanes(Input::Blame(it))] if *it == [PEER])
        );
    }
    let ((_, rival), now) = (Ledger::new().grow(6, &[Ledger::payment(1)]), bench.cx.now);
    mempool.settle(&mut bench.cx, Slot(6), now, rival.executed());
    let failure = (transfer(&bench, 0).transfer.id(), Refusal::NonceUsed);
    assert!(matches!(&bench.effects().outputs[..], [Output::Failed(failed)] if *failed == [failure]));
    assert_eq!(pack(&mut mempool, &mut bench), 0);
}

#[test]
fn a_node_says_which_of_its_clients_transfers_it_expects_to_run() {
    let (mut mempool, mut bench) = mempool();
    let sign = |nonce| Wallet::dev(0).sign(Transfer { nonce, ..transfer(&bench, 0).transfer });
    let batch = [0, 1, 3].map(|nonce| sign(nonce).verify(&bench.cx.chain).unwrap()).into();
    mempool.submit(&mut bench.cx, Phase::Running, 1, batch);
    mempool.release(&mut bench.cx);
    assert!(matches!(&bench.effects().notices[..], [Notice::ForLanes(Input::Carry(released))]
        if released.iter().map(|it| it.ticket.bid().is_some()).eq([true, true, false])));
}
