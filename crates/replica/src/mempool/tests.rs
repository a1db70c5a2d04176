use std::time::Duration;

use tessel_ledger::{Offer, Offers, PoolLimits, Turn};
use tessel_protocol::{Round, SignedTransfer, Transfer, ValidatorId, Wallet};

use super::*;
use crate::interface::{Phase, Recipients};
use crate::message::Message;
use crate::testing::{Bench, Effects, Ledger};
use crate::work::Outcome;

const PEER: ValidatorId = ValidatorId(1);

fn mempool() -> (Mempool, Bench) {
    let bench = Bench::new();
    let state = bench.blocks.state_at(bench.blocks.head()).unwrap().clone();
    (Mempool::new(Pool::new(&bench.cx.chain, PoolLimits::default(), state, Slot(0))), bench)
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

fn aim(mempool: &mut Mempool, bench: &Bench, round: u32, leader: ValidatorId) {
    mempool.pool.aim(bench.cx.now, Round(round), &[Turn { round: Round(round), leader }], Duration::MAX);
    mempool.pool.renew(bench.blocks.state_at(bench.blocks.head()).unwrap(), |_| None);
}

fn offers(transfers: &[SignedTransfer], is_due: bool) -> Offers {
    Offers(transfers.iter().map(|&signed| Offer { is_due, ..signed.into() }).collect())
}

/// Runs through a round that lasts a slot, in which each batch is acknowledged. Returns who was sent transfers.
fn forward_in(mempool: &mut Mempool, bench: &mut Bench, slot: u32, next: ValidatorId) -> Vec<ValidatorId> {
    let mut recipients = Vec::new();
    for ms in (0..bench.cx.chain.slot_ms()).step_by(100) {
        bench.at(slot, ms);
        aim(mempool, bench, slot + 1, next);
        mempool.forward(&mut bench.cx, &bench.blocks);
        for sent in bench.effects().sent() {
            let (&Recipients::One(to), &Message::Transfers { batch, .. }) = sent else { panic!("{sent:?}") };
            mempool.acknowledged(&bench.cx, to, batch.unwrap());
            recipients.push(to);
        }
    }
    recipients
}

fn receive(mempool: &mut Mempool, bench: &mut Bench, phase: Phase, signed: SignedTransfer) -> Effects {
    mempool.on_transfers(&mut bench.cx, &bench.blocks, phase, PEER, Some(7), &offers(&[signed], true));
    mempool.check_next(&mut bench.cx);
    bench.effects()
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
fn a_node_that_is_behind_forwards_at_once_and_answers_once_when_it_has_caught_up_or_a_slot_has_passed() {
    let (mut mempool, mut bench) = mempool();
    submit(&mut mempool, &mut bench, Phase::CatchingUp, 1);
    assert_eq!(forward_in(&mut mempool, &mut bench, 0, PEER), [PEER]);
    submit(&mut mempool, &mut bench, Phase::CatchingUp, 2);
    mempool.answer_held(&mut bench.cx, Phase::CatchingUp);
    assert_eq!(answers(&mut bench), []);
    bench.at(1, 0);
    assert!(mempool.deadline(&bench.cx).is_some_and(|deadline| deadline <= bench.cx.now));
    mempool.answer_held(&mut bench.cx, Phase::CatchingUp);
    assert_eq!(answers(&mut bench), [(1, Err(Refusal::CatchingUp))]);
    (0..2).for_each(|_| mempool.answer_held(&mut bench.cx, Phase::Running));
    assert_eq!(answers(&mut bench), [(2, Ok(()))]);
}

#[test]
fn b173_a_refusal_names_the_transfers_that_stay_in_the_pool() {
    let (mut mempool, mut bench) = mempool();
    let (payable, too_dear) = (transfer(&bench, 0), transfer(&bench, u64::MAX / 2));
    let both = [payable, too_dear].map(|it| it.verify(&bench.cx.chain).unwrap());
    mempool.submit(&mut bench.cx, Phase::CatchingUp, 1, both.into());
    bench.at(1, 0);
    mempool.answer_held(&mut bench.cx, Phase::CatchingUp);
    let outputs = bench.effects().outputs;
    assert!(matches!(&outputs[..], [Output::Admitted { kept, .. }] if *kept == [payable.transfer.id()]));
}

#[test]
fn an_accepted_transfer_goes_to_each_coming_leader_until_its_client_is_told_that_it_failed() {
    let (mut mempool, mut bench) = mempool();
    submit(&mut mempool, &mut bench, Phase::Running, 1);
    bench.effects();
    for slot in 0..6 {
        let next = ValidatorId(1 + slot as u16 % 3);
        assert_eq!(forward_in(&mut mempool, &mut bench, slot, next), [next], "in slot {slot}");
    }
    let (_, rival) = Ledger::new().grow(6, &[Ledger::payment(1)]);
    mempool.settle(&mut bench.cx, Slot(6), rival.executed());
    let failure = (transfer(&bench, 0).transfer.id(), Refusal::NonceUsed);
    assert!(matches!(&bench.effects().outputs[..], [Output::Failed(failed)] if *failed == [failure]));
    assert_eq!(forward_in(&mut mempool, &mut bench, 6, PEER), []);
}

#[test]
fn a_peers_transfer_is_acknowledged_and_checked_once_unless_this_node_is_behind() {
    let (mut mempool, mut bench) = mempool();
    let signed = transfer(&bench, 0);
    assert!(receive(&mut mempool, &mut bench, Phase::CatchingUp, signed).is_empty());
    let effects = receive(&mut mempool, &mut bench, Phase::Running, signed);
    assert!(matches!(effects.sent()[..], [(Recipients::One(PEER), Message::Received { batch: 7 })]));
    assert!(mempool.pool().is_empty());
    let Some(Outcome::Transfers(checked)) = effects.run_jobs().pop() else { panic!("it was not checked") };
    mempool.on_checked(&mut bench.cx, checked);
    assert!(mempool.pool().contains(&signed.transfer.id()));
    bench.at(1, 0);
    assert!(receive(&mut mempool, &mut bench, Phase::Running, signed).run_jobs().is_empty());
}

#[test]
fn one_batch_is_checked_at_a_time_and_a_bad_signature_costs_its_peer_its_trust() {
    let (mut mempool, mut bench) = mempool();
    let [first, second] = [0, 1].map(|tip| transfer(&bench, tip));
    assert_eq!(receive(&mut mempool, &mut bench, Phase::Running, first).run_jobs().len(), 1);
    bench.at(1, 0);
    assert!(receive(&mut mempool, &mut bench, Phase::Running, second).run_jobs().is_empty());
    mempool.on_checked(&mut bench.cx, vec![(PEER, None)]);
    assert!(mempool.pool().is_empty() && !bench.cx.peers.trusts(PEER));
}

#[test]
fn a_transfer_is_forwarded_with_its_age_and_a_full_batch_fits_one_datagram() {
    let (mut mempool, mut bench) = mempool();
    let tagged = |nonce| Transfer { nonce, tag: Some(1), ..transfer(&bench, 0).transfer };
    let batch =
        (0..20).map(|nonce| Wallet::dev(0).sign(tagged(nonce)).verify(&bench.cx.chain).unwrap()).collect();
    bench.at(0, 0);
    mempool.submit(&mut bench.cx, Phase::Running, 1, batch);
    bench.at(0, 300);
    aim(&mut mempool, &bench, 1, PEER);
    mempool.forward(&mut bench.cx, &bench.blocks);
    let effects = bench.effects();
    let (_, first) = effects.sent()[0];
    assert!(
        matches!(first, Message::Transfers { offers, .. } if offers.0.iter().map(|it| it.waited_cs).eq([30; 12]))
    );
    let empty = Message::Transfers { serial: 0, batch: Some(1), offers: Offers::default() };
    assert!(
        borsh::to_vec(&empty).unwrap().len() + Offers::MOST_BYTES <= tessel_network::MAX_SHORT_MESSAGE_BYTES
    );
}

#[test]
fn a_peer_whose_signature_is_false_has_no_more_of_its_transfers_checked() {
    let (mut mempool, mut bench) = mempool();
    let genuine = transfer(&bench, 0);
    let forged = |nonce| SignedTransfer { transfer: Transfer { nonce, ..genuine.transfer }, ..genuine };
    let forgeries: Vec<_> = (1..3_000).map(forged).collect();
    mempool.on_transfers(
        &mut bench.cx,
        &bench.blocks,
        Phase::Running,
        PEER,
        None,
        &offers(&forgeries, false),
    );
    let mut checks = 0;
    for slot in 0..4 {
        bench.at(slot, 0);
        mempool.check_next(&mut bench.cx);
        if let Some(Outcome::Transfers(checked)) = bench.effects().run_jobs().pop() {
            checks += checked.len();
            // The bench takes any signature.
            mempool.on_checked(&mut bench.cx, checked.into_iter().map(|(peer, _)| (peer, None)).collect());
        }
    }
    assert_eq!(checks, 1_024);
}

/// An honest node forwards what its clients park, and says that it is not due. A Byzantine one says what it likes.
#[test]
fn fees_that_cannot_be_paid_do_not_keep_a_busy_wallet_from_being_checked() {
    for (floods, due, least_checked) in [(60, false, 700), (3, true, 250)] {
        let (mut mempool, mut bench) = mempool();
        let [honest, parked] = [1, 1_000].map(|tip| transfer(&bench, tip));
        let mut send = |peer, like: SignedTransfer, due| {
            let at = |nonce| SignedTransfer { transfer: Transfer { nonce, ..like.transfer }, ..like };
            for chunk in Vec::from_iter((1..1_000).map(at)).chunks(7) {
                mempool.on_transfers(
                    &mut bench.cx,
                    &bench.blocks,
                    Phase::Running,
                    peer,
                    None,
                    &offers(chunk, due),
                );
            }
        };
        (0..floods).for_each(|peer| send(ValidatorId(2 + peer), parked, due));
        send(PEER, honest, true);
        mempool.check_next(&mut bench.cx);
        let Some(Outcome::Transfers(checked)) = bench.effects().run_jobs().pop() else { panic!("no check") };
        assert!(checked.iter().filter(|(peer, _)| *peer == PEER).count() >= least_checked);
    }
}

#[test]
fn a_node_says_which_of_its_clients_transfers_it_expects_to_run() {
    let (mut mempool, mut bench) = mempool();
    let sign = |nonce| Wallet::dev(0).sign(Transfer { nonce, ..transfer(&bench, 0).transfer });
    let batch = [0, 1, 3].map(|nonce| sign(nonce).verify(&bench.cx.chain).unwrap()).into();
    mempool.submit(&mut bench.cx, Phase::Running, 1, batch);
    bench.at(0, 300);
    aim(&mut mempool, &bench, 1, PEER);
    mempool.forward(&mut bench.cx, &bench.blocks);
    assert!(matches!(bench.effects().sent()[..], [(_, Message::Transfers { offers, .. })]
        if offers.0.iter().map(|it| it.is_due).eq([true, true, false])));
}

#[test]
fn a_former_leader_spends_nothing_on_transfers_until_it_leads_soon_again() {
    let (mut mempool, mut bench) = mempool();
    let signed = transfer(&bench, 0);
    mempool.on_transfers(&mut bench.cx, &bench.blocks, Phase::Running, PEER, None, &offers(&[signed], true));
    bench.effects();
    mempool.await_turn(&bench.cx, &bench.blocks, None);
    assert!(receive(&mut mempool, &mut bench, Phase::Running, signed).is_empty());
    mempool.await_turn(&bench.cx, &bench.blocks, Some(Round(1)));
    assert_eq!(receive(&mut mempool, &mut bench, Phase::Running, signed).run_jobs().len(), 1);
}

#[test]
fn a_spare_is_checked_only_once_no_block_is_to_come_before_this_nodes_own() {
    let (mut mempool, mut bench) = mempool();
    let spare = Offers(vec![Offer { is_spare: true, ..transfer(&bench, 0).into() }]);
    mempool.await_turn(&bench.cx, &bench.blocks, Some(Round(2)));
    mempool.on_transfers(&mut bench.cx, &bench.blocks, Phase::Running, PEER, None, &spare);
    mempool.check_next(&mut bench.cx);
    assert!(bench.effects().is_empty());
    mempool.await_turn(&bench.cx, &bench.blocks, Some(Round(1)));
    mempool.check_next(&mut bench.cx);
    assert_eq!(bench.effects().run_jobs().len(), 1);
}

#[test]
fn a_transfer_whose_nonce_is_used_while_it_waits_is_not_checked() {
    let (mut mempool, mut bench) = mempool();
    let offers = offers(&[transfer(&bench, 0)], true);
    mempool.on_transfers(&mut bench.cx, &bench.blocks, Phase::Running, PEER, None, &offers);
    bench.grow(None, 1, &[Ledger::payment(1)]);
    bench.effects();
    mempool.await_turn(&bench.cx, &bench.blocks, Some(Round(2)));
    mempool.check_next(&mut bench.cx);
    assert!(bench.effects().is_empty());
}

#[test]
fn two_batches_of_a_backlog_are_under_way_at_once() {
    let (mut mempool, mut bench) = mempool();
    let first = transfer(&bench, 0);
    let at = |nonce| SignedTransfer { transfer: Transfer { nonce, ..first.transfer }, ..first };
    let backlog = offers(&Vec::from_iter((0..4_000).map(at)), true);
    mempool.on_transfers(&mut bench.cx, &bench.blocks, Phase::Running, PEER, None, &backlog);
    (0..4).for_each(|_| mempool.check_next(&mut bench.cx));
    assert_eq!((bench.effects().run_jobs().len(), mempool.deadline(&bench.cx)), (2, None));
}
