//! What the number of accounts costs the ledger: loading them, and blocks that do nothing but open more,
//! until there are twice as many. Signatures are left out.
//!
//! `cargo bench -p tessel-ledger --bench growth -- [ACCOUNTS]`

#[path = "../tests/ledger/fixture.rs"]
#[allow(dead_code)]
mod fixture;

use std::time::Instant;

use fixture::{Node, RICH_BALANCE, accounts};
use tessel_ledger::State;
use tessel_protocol::{MAX_BODY_BYTES, Transfer};

/// Nearly a whole slot's bytes.
const TRANSFERS: u32 = 18_000;

fn main() {
    let first = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(4_000_000);
    let (list, began) = (accounts(first, RICH_BALANCE), Instant::now());
    let state = State::new(list, 0).expect("the accounts are valid");
    println!("loading {first} accounts: {:.2?}", began.elapsed());
    drop(state);

    let (mut node, mut times) = (Node::new(first, RICH_BALANCE), Vec::new());
    for opened in (first..2 * first).step_by(TRANSFERS as usize) {
        for to in opened..opened + TRANSFERS {
            let from = (u64::from(to) * 104_729 % u64::from(first)) as u32;
            let transfer = node.transfer(from, to, 1, node.state.get(from).expect("it is funded").nonce);
            let fee = node.chain.fees().with_opening();
            node.admit(Transfer { fee, ..transfer }).expect("the pool has room");
        }
        let body = node.fill(&mut node.draft(), MAX_BODY_BYTES);
        let began = Instant::now();
        let executed = node.draft().replay(&body).expect("the body was built on this state");
        times.push(began.elapsed());
        assert_eq!(executed.state.summary().accounts, opened + TRANSFERS);
        node.settle(&executed);
    }
    times.sort();
    let (median, slowest) = (times[times.len() / 2], times[times.len() - 1]);
    println!("{} blocks that open {TRANSFERS} each: median {median:.0?}, slowest {slowest:.0?}", times.len());
}
