//! What accounts' settings cost a block of 25,000 transfers, from its body to both roots, on one thread and without
//! signatures. The 400,000 wallets are unevenly busy.

use std::collections::HashMap;

use tessel_ledger::{Draft, State};
use tessel_protocol::{Account, Address, Chain, Choice, Hash, Parameters, Rules, Serial, SignedTransfer};
use tessel_protocol::{Slot, Transfer, Verified, WalletSignature, fixture};

use self::common::{WALLETS, timed, wallet};

mod common;

const BLOCKS: u32 = 15;
const TRANSFERS: u32 = 25_000;
const SLOT: Slot = Slot(1);

#[derive(Clone, Copy)]
enum Traffic {
    Plain,
    /// Each sender's numbers count up.
    Orders,
    OrdersOfOneWallet,
}

fn address(wallet: u32) -> Address {
    Address(Hash::of("wallet", &wallet).0)
}

fn build(chain: &Chain, state: &State, transfers: impl Iterator<Item = Transfer>) -> (Vec<u8>, State) {
    let (mut draft, mut body) = (Draft::new(state, chain, SLOT), Vec::new());
    for transfer in transfers {
        let signed = Verified::from_own_disk(SignedTransfer::new(transfer, WalletSignature([1; 64])));
        assert!(draft.add(&signed, &mut body, usize::MAX));
    }
    (body, draft.finish().state)
}

fn main() {
    let parameters = Parameters { rules: Rules::V9, ..fixture::PARAMETERS };
    let chain = Chain::new(fixture::genesis_with(1, parameters)).expect("the genesis is sound");
    let account = |wallet| Account { address: address(wallet), balance: 1 << 40, nonce: 0 };
    let first = State::new((0..WALLETS).map(account).collect(), 0).expect("the wallets differ");
    let cases = [
        ("plain, and no account has settings", 0, Traffic::Plain),
        ("plain, and one in a hundred has", WALLETS / 100, Traffic::Plain),
        ("plain, and all have", WALLETS, Traffic::Plain),
        ("orders of one wallet", 1, Traffic::OrdersOfOneWallet),
        ("orders of all wallets", WALLETS, Traffic::Orders),
    ];
    for (name, having, traffic) in cases {
        let choice = Choice { takes_orders: true, ..Choice::default() };
        let change = |place| choice.transfer(chain.id(), address(place * (WALLETS / having)), 0, 1_000, SLOT);
        let (_, mut state) = build(&chain, &first, (0..having).filter_map(change));
        let (mut counts, mut times, mut bytes) = (HashMap::new(), Vec::new(), 0);
        for block in 0..BLOCKS {
            let pay = |place| {
                let [from, to] = ["from", "to"].map(|purpose| wallet(purpose, (block, place)));
                let from = if let Traffic::OrdersOfOneWallet = traffic { 0 } else { from };
                let count = *counts.entry(from).and_modify(|count| *count += 1).or_insert(0);
                let nonce =
                    if let Traffic::Plain = traffic { count } else { Serial::Order(count).nonce()? };
                let (chain, from, to) = (chain.id(), address(from), address(to));
                Some(Transfer {
                    chain,
                    from,
                    to,
                    amount: 1_000,
                    fee: 1,
                    nonce,
                    last_valid_slot: SLOT,
                    tag: None,
                })
            };
            let (body, next) = build(&chain, &state, (0..TRANSFERS).filter_map(pay));
            timed(&mut times, || Draft::new(&state, &chain, SLOT).replay(&body))
                .expect("it was built on this state");
            (state, bytes) = (next, body.len());
        }
        times.sort_by(f64::total_cmp);
        let (median, each) = (times[times.len() / 2], bytes as f64 / f64::from(TRANSFERS));
        println!("{name}: {median:.1} ms, and {each:.1} bytes a transfer");
    }
}
