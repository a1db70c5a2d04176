//! What the pool costs the core thread in each round of a chain with 20 beats and 8 MB in a slot.
//! One node takes every transfer, and releases it to the lanes.

mod common;
#[path = "../tests/ledger/fixture.rs"]
#[allow(dead_code)]
mod fixture;

use std::time::Duration;

use common::{WALLETS, timed, wallet};
use fixture::Node;
use tessel_ledger::Draft;
use tessel_protocol::{Slot, Transfer};

const ROUNDS: u32 = 100;
const ROUND: Duration = Duration::from_millis(200);

/// `sender` gives that of a round's nth transfer, as long as there are more. With `has_gaps`, the node never sees the
/// first of each sender's.
fn run(name: &str, has_gaps: bool, sender: impl Fn(u32, u32) -> Option<u32>) {
    let mut times: [Vec<f64>; 3] = Default::default();
    let [admit, release, settle] = &mut times;
    let (mut node, mut nonces) = (Node::quick(WALLETS), vec![u64::from(has_gaps); WALLETS as usize]);
    // Freeing a state is not the pool's cost.
    let (mut most, mut states) = (0, Vec::new());
    for round in 20..20 + ROUNDS {
        let offer = |i| {
            let from = sender(round, i)?;
            let transfer = node.transfer(from, wallet("to", (round, i)), 100, nonces[from as usize]);
            nonces[from as usize] += 1;
            Some(node.verified(Transfer { last_valid_slot: Slot(900), ..transfer }))
        };
        let offers = Vec::from_iter((0..).map_while(offer));
        for chunk in offers.chunks(200) {
            timed(admit, || chunk.iter().for_each(|it| _ = node.pool.admit(it.clone(), node.now)));
        }
        most = most.max(node.pool.len());
        timed(release, || node.drain());
        node.now = node.now + ROUND;
        let mut draft = Draft::new(&node.state, &node.chain, Slot(round / 20));
        node.fill(&mut draft, node.chain.beat_bytes());
        let executed = draft.finish();
        timed(settle, || node.pool.settle(Slot((round + 1) / 20 - 1), &executed));
        states.push(std::mem::replace(&mut node.state, executed.state));
    }
    print!("{name}, with up to {most} held. Median and longest, in ms:");
    for (step, mut times) in ["admit 200", "release", "settle"].into_iter().zip(times) {
        times.sort_by(f64::total_cmp);
        print!(" {step} {:.1}, {:.1};", times[times.len() / 2], times[times.len() - 1]);
    }
    println!();
}

fn main() {
    let uneven = |count| move |round, i| (i < count).then(|| wallet("from", (round, i)));
    run("10,000 a second", false, uneven(2_000));
    run("twice the capacity", false, uneven(11_000));
    run("a payroll every 2 s", false, |round, i| (round % 10 == 0 && i < 50_000).then_some(round));
    run("nothing payable", true, uneven(2_000));
}
