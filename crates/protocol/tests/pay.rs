//! E14: who gets a wage, how much, and how the share changes.

use std::sync::Arc;

use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::*;

const EPOCH_SLOTS: u32 = 8;
const PARAMETERS: Parameters =
    Parameters { rules: Rules::V9, epoch_slots: EPOCH_SLOTS, deposit: 100, seats: 10, ..Parameters::V3 };

fn chain_with(members: u16, parameters: Parameters) -> Chain {
    let genesis = fixture::genesis_with(members, Parameters { rules: Rules::V7, ..parameters });
    let founded = Chain::with_scheme(genesis, Box::new(Credulous)).unwrap();
    let header = Header { beat: Beat(1), ..fixture::header(&founded, None, 1) };
    let state = StateSummary { burned: 1_000, ..header.state };
    fixture::changed(&founded, Header { state, ..header }, parameters)
}

fn owner(number: u16) -> Address {
    Wallet::dev(number.into()).address()
}

/// Every member has an owner, and these have answered the roll call.
fn registry(chain: &Chain, present: impl IntoIterator<Item = u16>) -> Registry {
    let tenure = |number: ValidatorId| Tenure { number, owner: Some(owner(number.0)), ..Tenure::default() };
    let present = present.into_iter().map(ValidatorId).collect();
    Registry { seats: chain.validators().map(tenure).collect(), present, ..Registry::default() }
}

/// A block of this slot, whose parent has seen so many fees since the rules began.
fn block(chain: &Chain, registry: Registry, slot: u32, fees: u64) -> Enactment {
    let mut parent = fixture::header(chain, None, 2);
    parent.state.burned += fees;
    Enactment::new(chain, Some(&parent), Arc::new(registry), fixture::header(chain, None, slot).beat)
}

/// Each wage's payee and amount, and what is then settled.
fn outcome(block: Enactment) -> (Vec<(Address, u64)>, u64) {
    let wages = block.payments().iter().map(|it| (it.to, it.amount)).collect();
    (wages, block.finish().1.unwrap().pay.unwrap().settled)
}

#[test]
fn a_wage_is_the_same_whoever_else_is_left_out() {
    let chain = chain_with(7, PARAMETERS);
    for present in [0..7, 1..7, 2..7] {
        let closing = block(&chain, registry(&chain, present.clone()), EPOCH_SLOTS, 1_413);
        let wages = Vec::from_iter(present.map(|it| (owner(it), 100)));
        assert_eq!(outcome(closing), (wages.clone(), 2_413 - 100 * wages.len() as u64));
    }
}

#[test]
fn a_wage_is_an_order_of_the_mint_that_never_expires() {
    let chain = chain_with(4, PARAMETERS);
    let wage = block(&chain, registry(&chain, 1..4), EPOCH_SLOTS, 80).payments()[0];
    let nonce = (1 << 63) + 2_048 + 1;
    let (from, to, last_valid_slot) = (Address([0; 32]), owner(1), Slot(u32::MAX));
    assert_eq!(
        wage,
        Transfer { chain: chain.id(), from, to, amount: 10, fee: 0, nonce, last_valid_slot, tag: None }
    );
    let forged = SignedTransfer::new(wage, WalletSignature([0; 64]));
    assert_eq!(forged.verify(&chain).err(), Some(TransferError::WeakAddress));
}

#[test]
fn the_convicted_and_the_unowned_get_nothing_and_nobody_gets_more() {
    let chain = chain_with(4, PARAMETERS);
    let mut registry = registry(&chain, 0..4);
    (registry.seats[0].convicted, registry.seats[1].owner) = (true, None);
    let paid = vec![(owner(2), 10), (owner(3), 10)];
    assert_eq!(outcome(block(&chain, registry, EPOCH_SLOTS, 80)), (paid, 1_060));
}

#[test]
fn fees_that_cannot_be_shared_yet_are_kept_for_the_next_epoch() {
    let (chain, kept) = (chain_with(7, PARAMETERS), (vec![], 1_000));
    assert_eq!(outcome(block(&chain, registry(&chain, 0..7), EPOCH_SLOTS - 1, 1_400)), kept, "too early");
    assert_eq!(outcome(block(&chain, registry(&chain, 0..4), EPOCH_SLOTS, 1_400)), kept, "no quorum");
    assert_eq!(outcome(block(&chain, registry(&chain, 0..7), EPOCH_SLOTS, 13)), kept, "under one each");
    let narrow = chain_with(79, Parameters { slot_bytes: 40_000, ..PARAMETERS });
    assert_eq!(outcome(block(&narrow, registry(&narrow, 0..79), EPOCH_SLOTS, 1_400)), kept, "no room");
    assert_eq!(outcome(block(&narrow, registry(&narrow, 0..78), EPOCH_SLOTS, 1_400)).0.len(), 78);

    let unpaid = Registry { pay: Some(Pay { share: 0, settled: 1_000 }), ..registry(&chain, 0..7) };
    assert_eq!(outcome(block(&chain, unpaid, EPOCH_SLOTS, 1_400)), (vec![], 2_400));
}

#[test]
fn earlier_rules_pay_nothing_and_keep_their_registry() {
    let chain = chain_with(4, Parameters { rules: Rules::V7, ..PARAMETERS });
    let closing = block(&chain, registry(&chain, 0..4), EPOCH_SLOTS, 1_000);
    assert_eq!((closing.payments().len(), closing.finish().1.unwrap().pay), (0, None));

    let plain = registry(&chain, 0..4);
    let paying = Registry { pay: Some(Pay { share: 7, settled: 258 }), ..plain.clone() };
    assert_eq!(encode(&paying), [&encode(&plain)[..], &[7, 2, 1, 0, 0, 0, 0, 0, 0]].concat());
    for registry in [plain, paying] {
        assert_eq!(borsh::from_slice::<Registry>(&encode(&registry)).unwrap(), registry);
    }
}

#[test]
fn a_deposit_that_is_burned_is_not_shared() {
    let chain = chain_with(4, PARAMETERS);
    let [first, second] = [0, 1].map(|it| fixture::certificate(&chain, fixture::justify(1, 2, it), [3]));
    let accuse =
        Operation::Accuse { epoch: 1, culprit: ValidatorId(3), offence: Offence::votes(first, second) };
    let mut convicting = block(&chain, registry(&chain, 0..4), 3, 80);
    convicting.verify(&accuse, |&address| Some(Account { address, balance: 5_000, nonce: 0 })).unwrap();
    let after = Registry::clone(&convicting.finish().1.unwrap());
    let paid = Vec::from_iter((0..3).map(|it| (owner(it), 10)));
    assert_eq!(outcome(block(&chain, after, EPOCH_SLOTS, 5_080)), (paid, 6_050));
}

#[test]
fn the_share_changes_once_by_an_approval_and_within_its_bounds() {
    let chain = chain_with(4, PARAMETERS);
    let sharing = |chain: &Chain, from, to| Change {
        share: Some(ShareChange { from, to }),
        ..fixture::change(chain, *chain.parameters())
    };
    let made = |registry, change| {
        let mut block = block(&chain, registry, 3, 80);
        block.verify(&fixture::approved(&chain, Approval::new(change, Slot(3)), &[0, 1, 2, 3]), |_| None)?;
        let (extension, registry) = block.finish();
        assert!(matches!(extension.unwrap().role, Role::Closing { .. }));
        Ok::<_, SeatError>(Registry::clone(&registry.unwrap()))
    };
    let after = made(registry(&chain, 0..4), sharing(&chain, 50, 90)).unwrap();
    assert_eq!(after.pay, Some(Pay { share: 90, settled: 1_000 }));
    assert_eq!(made(after, sharing(&chain, 50, 90)), Err(ChangeError::Stale.into()));
    for to in [50, 91] {
        assert_eq!(sharing(&chain, 50, to).check(&chain), Err(ChangeError::Share));
    }
    let earlier = chain.at_genesis();
    let both = Change { to: PARAMETERS, ..sharing(earlier, 50, 20) };
    assert_eq!(both.check(earlier), Err(ChangeError::NoPay(Rules::V7)));

    for deadline in [None, Some(Slot(9))] {
        let change = Change { deadline, ..sharing(&chain, 50, 20) };
        let flags_at = 2 * encode(&PARAMETERS).len() + 4;
        let mut bytes = encode(&change);
        assert_eq!(
            (bytes[flags_at], &bytes[bytes.len() - 2..]),
            (2 + u8::from(deadline.is_some()), &[50, 20][..])
        );
        assert_eq!(borsh::from_slice::<Change>(&bytes).unwrap(), change);
        bytes[flags_at] += 4;
        assert!(borsh::from_slice::<Change>(&bytes).is_err());
    }
}
