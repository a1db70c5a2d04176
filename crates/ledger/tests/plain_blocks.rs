//! Large blocks of batches, beside a plain list of accounts that knows nothing of prefetching, places or versions.

use std::cmp::Reverse;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tessel_ledger::{Batch, Draft, Entry, State, Threads};
use tessel_protocol::{Account, Address, Fees, Hash, MAX_BODY_BYTES, SignedTransfer, Slot, Transfer};
use tessel_protocol::{WalletSignature, fixture, merkle};

fn address(wallet: u32) -> Address {
    Address(Hash::of("wallet", &wallet).0)
}

/// One hash at a time, by the library.
fn root(mut level: Vec<Hash>) -> Hash {
    while level.len() > 1 {
        let above = |pair: &[Hash]| pair.get(1).map_or(pair[0], |right| merkle::parent(&pair[0], right));
        level = level.chunks(2).map(above).collect();
    }
    level.pop().unwrap_or(Hash::ZERO)
}

/// Says whether the transfer could run.
fn run(accounts: &mut Vec<Account>, transfer: &Transfer, fees: Fees) -> bool {
    let [from, to] = [transfer.from, transfer.to].map(|it| accounts.iter().position(|all| all.address == it));
    let (cost, least_fee) = (transfer.amount + transfer.fee, to.map_or(fees.with_opening(), |_| fees.least));
    let Some(from) = from.filter(|&it| accounts[it].balance >= cost && transfer.fee >= least_fee) else {
        return false;
    };
    (accounts[from].balance, accounts[from].nonce) = (accounts[from].balance - cost, transfer.nonce + 1);
    match to {
        Some(to) => accounts[to].balance += transfer.amount,
        None => accounts.push(Account { address: transfer.to, balance: transfer.amount, nonce: 0 }),
    }
    true
}

fn nonce_of(accounts: &[Account], address: Address) -> u64 {
    accounts.iter().find(|it| it.address == address).map_or(0, |it| it.nonce)
}

/// C2, by searching. Returns those that are paid.
fn run_all(accounts: &mut Vec<Account>, all: &[Transfer], fees: Fees) -> Vec<Transfer> {
    let (mut paid, mut ahead, mut was_early) = (Vec::new(), Vec::new(), vec![false; all.len()]);
    let dearest =
        |places: &mut dyn Iterator<Item = usize>| places.min_by_key(|&it| (Reverse(all[it].fee), it));
    for (place, transfer) in all.iter().enumerate() {
        if accounts.iter().all(|it| it.address != transfer.from) {
            continue;
        }
        ahead.push(place);
        let is_due = |it: usize, nonce| (all[it].nonce, all[it].from) == (nonce, transfer.from);
        let mut nonce = nonce_of(accounts, transfer.from);
        while let Some(next) = dearest(&mut ahead.iter().copied().filter(|&it| is_due(it, nonce))) {
            let is_dearer = |&it: &usize| is_due(it, nonce) && all[it].fee > all[next].fee && !was_early[it];
            let tried = dearest(&mut (0..all.len()).filter(is_dearer)).unwrap_or(next);
            was_early[tried] |= tried != next;
            ahead.retain(|&it| tried != next || it != next);
            if run(accounts, &all[tried], fees) {
                paid.push(all[tried]);
                nonce += 1;
            }
        }
    }
    paid
}

/// A few wallets are far busier than the rest, and some have no account.
fn wallet(wallets: u32, draw: u32) -> Address {
    address((draw % (wallets + wallets / 4 + 2)) >> (draw >> 29))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(0), ..Default::default() })]

    /// Each block is built on any earlier one.
    #[test]
    fn blocks_pay_and_hash_as_a_plain_list_does(
        wallets in prop_oneof![1..70u32, 1..5_000u32],
        blocks in prop::collection::vec(
            (any::<usize>(), 1..400usize, prop::collection::vec((any::<[u32; 2]>(), 0..900u64, 0..9u64), 0..3_000)),
            1..5,
        ),
    ) {
        let chain = fixture::credulous_chain(1);
        let (fees, balance) = (chain.fees(), 20 * chain.fees().with_opening() + 2_000);
        let first = Vec::from_iter((0..wallets).map(|it| Account { address: address(it), balance, nonce: 0 }));
        let mut versions = vec![(State::new(first.clone(), 0).unwrap(), first)];
        for (choice, batch_size, draws) in blocks {
            let (parent, mut accounts) = versions[choice % versions.len()].clone();
            // A transfer that cannot run leaves its nonce to a rival.
            let (mut signed, mut in_turn) = (Vec::new(), accounts.clone());
            for (parties, amount, fee) in draws {
                let [from, to] = parties.map(|draw| wallet(wallets, draw));
                let nonce = nonce_of(&in_turn, from);
                let fee = [0, fees.least, fees.with_opening()][(fee as usize).min(2)];
                let (last_valid_slot, tag) = (Slot(9), (amount % 5 == 0).then_some(amount));
                let transfer = Transfer { chain: chain.id(), from, to, amount, fee, nonce, last_valid_slot, tag };
                run(&mut in_turn, &transfer, fees);
                signed.push(SignedTransfer::new(transfer, WalletSignature([7; 64])));
            }
            let paid = run_all(&mut accounts, &Vec::from_iter(signed.iter().map(|it| it.transfer)), fees);
            let numbered = wallets - wallets / 8;
            let entries = Entry::all(signed.iter(), &parent, numbered);
            prop_assert!(signed.iter().map(|&it| Entry::new(it, &parent, numbered)).eq(entries.iter().cloned()));
            let batches = Batch::check_all(entries.chunks(batch_size).map(<[_]>::to_vec).collect(), &chain);
            let draft = || Draft::new(&parent, &chain, Slot(1)).on(Threads::new(choice % 4));
            let (mut made, mut body) = (draft(), Vec::new());
            made.take(&Vec::from_iter(batches.iter().flatten()), &mut body, MAX_BODY_BYTES);
            let ids = root(paid.iter().map(|it| merkle::leaf(&[&it.id().0])).collect());
            for executed in [made.finish(), draft().apply(&body, &chain).unwrap()] {
                prop_assert!(executed.transfers.list() == paid);
                prop_assert_eq!(executed.transfers.root(), ids);
                versions.push((executed.state, accounts.clone()));
            }
        }
        for (state, accounts) in versions {
            prop_assert_eq!(state.summary().root, root(accounts.iter().map(|it| it.leaf_with(None)).collect()));
            prop_assert!(state.accounts().eq(accounts));
        }
    }
}
