//! What a block costs on one thread once its signatures are checked, in microseconds for each transfer.
//!
//! `cargo bench -p tessel-ledger --bench state -- [ACCOUNTS [TRANSFERS]]`

use std::collections::VecDeque;

use tessel_ledger::{Draft, State};
use tessel_protocol::{Account, Address, Hash, Slot, fixture};

use self::common::{WALLETS, timed, wallet_among};

#[allow(dead_code)]
mod common;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const BLOCKS: u32 = 200;
/// A node keeps the states of the blocks that are not final, and the last that is.
const KEPT_STATES: usize = 4;

fn body(block: u32, transfers: u32, accounts: u32) -> Vec<u8> {
    let mut body = Vec::new();
    for place in 0..transfers {
        let [from, to] = ["from", "to"].map(|purpose| wallet_among(accounts, purpose, (block, place)));
        for mut number in [2 * from, to + 1, 1_000, 1, 9] {
            while number >= 0x80 {
                body.push(number as u8 | 0x80);
                number >>= 7;
            }
            body.push(number as u8);
        }
        body.extend([0; 64]);
    }
    body
}

fn main() {
    let mut numbers = std::env::args().filter_map(|word| word.parse().ok());
    let (accounts, transfers) = (numbers.next().unwrap_or(WALLETS), numbers.next().unwrap_or(7_000));
    let account = |it| Account { address: Address(Hash::of("bench", &it).0), balance: 1 << 34, nonce: 0 };
    let state = State::load((0..accounts).map(account), 0).expect("the addresses differ");
    let (chain, mut kept) = (fixture::chain(1), VecDeque::from([state]));
    let mut times: [Vec<f64>; 4] = Default::default();
    for block in 0..BLOCKS {
        let body = body(block, transfers, accounts);
        let draft = Draft::new(&kept[0], &chain, Slot(1));
        let executed = timed(&mut times[0], || draft.replay(&body)).expect("every sender has the money");
        timed(&mut times[1], || executed.transfers.nonces());
        timed(&mut times[2], || executed.transfers.position(&executed.transfers.ids()[0]));
        kept.push_front(executed.state);
        timed(&mut times[3], || kept.truncate(KEPT_STATES));
    }
    let steps = ["execute and hash", "list the nonces", "sort the ids", "drop an old state"];
    for (step, mut times) in steps.into_iter().zip(times) {
        times.sort_by(f64::total_cmp);
        let [median, worse] =
            [5, 9].map(|tenths| times[times.len() * tenths / 10] * 1e3 / f64::from(transfers));
        println!("{step}: {median:.3}, and {worse:.3} at p90");
    }
    println!("the last root: {}", kept[0].summary().root);
}
