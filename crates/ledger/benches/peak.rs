//! What a block at peak load costs the ledger: 12,000 transfers among 400,000 unevenly busy wallets.
//! Signatures are left out, since they cost the same however the ledger is built.

mod common;
#[path = "../tests/ledger/fixture.rs"]
#[allow(dead_code)]
mod fixture;

use common::{WALLETS, timed, wallet};
use fixture::{Node, RICH_BALANCE};
use tessel_ledger::Pool;
use tessel_protocol::{MAX_BODY_BYTES, Slot, Transfer};

const TRANSFERS: u32 = 12_000;
const BLOCKS: u32 = 21;

fn resident_mb() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kb =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB")?.parse().ok());
    kb.unwrap_or(f64::NAN) / 1_000.0
}

/// The worst case: all the room is taken, each transfer by a different sender.
fn full_pool(node: &mut Node) {
    let before = resident_mb();
    for wallet in 0..Pool::DEFAULT_LIMIT as u32 {
        let nonce = node.state.get(wallet).expect("the wallet exists").nonce;
        node.now = node.now + u64::from(wallet % 8 == 0);
        node.admit(node.transfer(wallet, 0, 1, nonce)).expect("the pool has room");
    }
    let (grown, mut times) = (resident_mb() - before, Vec::new());
    timed(&mut times, || node.drain());
    timed(&mut times, || node.pass());
    println!("a full pool: {grown:.0} MB, {:.0} ms to release, {:.0} ms to settle", times[0], times[1]);
}

fn main() {
    let mut times: [Vec<f64>; 6] = Default::default();
    let [load, admit, fill, execute, hash, settle] = &mut times;
    let before = resident_mb();
    let mut node = timed(load, || Node::new(WALLETS, RICH_BALANCE));
    println!("state: {:.1} MB", resident_mb() - before);
    let (mut nonces, mut kept, mut warm) = (vec![0; WALLETS as usize], Vec::new(), 0.0);
    for block in 0..BLOCKS {
        let offer = |i| {
            let from = wallet("from", (block, i));
            let transfer = node.transfer(from, wallet("to", (block, i)), 1_000, nonces[from as usize]);
            nonces[from as usize] += 1;
            node.verified(Transfer { last_valid_slot: Slot(900), ..transfer })
        };
        let offers: Vec<_> = (0..TRANSFERS).map(offer).collect();
        timed(admit, || offers.into_iter().try_for_each(|signed| node.pool.admit(signed, node.now)))
            .expect("the pool has room");
        let released = node.drain();
        let (batch, mut draft, mut body) = (node.batch(&released), node.draft(), Vec::new());
        timed(fill, || draft.take(&[&batch], &mut body, MAX_BODY_BYTES));
        timed(hash, || draft.finish());
        let executed =
            timed(execute, || node.draft().replay(&body)).expect("the body was built on this state");
        timed(settle, || node.settle(&executed));
        kept.push(executed.state);
        if block == 0 {
            println!("a transfer: {:.1} bytes", body.len() as f64 / f64::from(TRANSFERS));
            warm = resident_mb();
        }
    }
    println!("each further state that is kept: {:.1} MB", (resident_mb() - warm) / f64::from(BLOCKS - 1));
    for (step, mut times) in
        ["load", "admit", "fill", "execute and hash", "hash", "settle"].into_iter().zip(times)
    {
        times.sort_by(f64::total_cmp);
        println!("{step}: {:.1} ms", times[times.len() / 2]);
    }
    full_pool(&mut node);
}
