//! What a voter spends on a block with real signatures, from its body to both roots, and a leader on the roots.
//! The 400,000 wallets are unevenly busy. Run it under `taskset` to see what it takes on fewer cores.

use tessel_ledger::{Draft, State, Threads};
use tessel_protocol::{
    Account, Chain, Genesis, MAX_BODY_BYTES, SignedTransfer, Slot, Transfer, Wallet, fixture,
};

use self::common::{WALLETS, timed, wallet};

mod common;

const BLOCKS: u32 = 15;

fn main() {
    let wallets: Vec<_> = (0..WALLETS).map(Wallet::dev).collect();
    let account = |wallet: &Wallet| Account { address: wallet.address(), balance: 1 << 40, nonce: 0 };
    let mut state = State::new(wallets.iter().map(account).collect(), 0).expect("the wallets differ");
    // Each remembers only the signatures that it has checked itself.
    let found = || Chain::new(Genesis::clone(fixture::chain(1).genesis())).expect("the genesis is sound");
    let (leader, voter, slot) = (found(), found(), Slot(1));
    for size in [600, 2_000, 25_000] {
        let mut times: [Vec<f64>; 5] = Default::default();
        for block in 0..BLOCKS {
            let mut nonces = std::collections::HashMap::new();
            let sign = |i| {
                let [from, to] = ["from", "to"].map(|purpose| wallet(purpose, (size + block, i)));
                let sender = state.get(from).expect("the wallet exists");
                let nonce = *nonces.entry(from).and_modify(|nonce| *nonce += 1).or_insert(sender.nonce);
                wallets[from as usize].sign(Transfer {
                    chain: leader.id(),
                    from: sender.address,
                    to: wallets[to as usize].address(),
                    amount: 1_000,
                    fee: leader.fees().least,
                    nonce,
                    last_valid_slot: slot + 9,
                    tag: None,
                })
            };
            let draft = |threads| Draft::new(&state, &leader, slot).on(Threads::new(threads));
            let (mut built, mut body) = (draft(1), Vec::new());
            for verified in SignedTransfer::verify_all(&Vec::from_iter((0..size).map(sign)), &leader) {
                built.add(&verified.expect("it was signed here"), &mut body, MAX_BODY_BYTES);
            }
            assert_eq!(built.transfers(), size as usize);
            // Whichever comes first meets cold caches, so they take turns.
            for step in (0..5).map(|step| (step + block as usize) % 5) {
                let built = built.clone();
                let executed = timed(&mut times[step], || match step {
                    0 => draft(1).apply(&body, &voter),
                    1 => draft(4).apply(&body, &voter),
                    2 => draft(1).apply(&body, &leader),
                    3 => Ok(built.finish()),
                    _ => Ok(built.on(Threads::new(4)).finish()),
                });
                executed.expect("the body was built on this state");
            }
            state = built.finish().state;
        }
        let steps =
            ["check", "check, four threads", "check, all from the pool", "roots", "roots, four threads"];
        for (step, mut times) in steps.into_iter().zip(times) {
            times.sort_by(f64::total_cmp);
            let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
            println!("{size} transfers, {step}: {median:.2} ms, and at worst {worst:.2}");
        }
    }
}
