//! What the pool costs the core thread in each round of a chain with 20 beats and 8 MB in a slot.
//! One node takes every transfer, forwards it, and also cuts every block.

mod common;
#[path = "../tests/ledger/fixture.rs"]
#[allow(dead_code)]
mod fixture;

use std::time::Duration;

use common::{WALLETS, timed, wallet};
use fixture::Node;
use tessel_ledger::{Draft, Origin, Turn};
use tessel_protocol::{Round, Slot, Transfer, ValidatorId};

const ROUNDS: u32 = 100;
const ROUND: Duration = Duration::from_millis(200);

/// `sender` gives that of a round's nth transfer, as long as there are more. With `has_gaps`, the node never sees the
/// first of each sender's.
fn run(name: &str, has_gaps: bool, sender: impl Fn(u32, u32) -> Option<u32>) {
    let mut times: [Vec<f64>; 6] = Default::default();
    let [admit, renew, send, cut, top_up, settle] = &mut times;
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
        let (early, late) = offers.split_at(offers.len().saturating_sub(200));
        for chunk in early.chunks(200) {
            timed(admit, || {
                chunk.iter().for_each(|it| _ = node.pool.admit(it.clone(), Origin::Client, node.now))
            });
        }
        let (mut ahead, mut filled) =
            (Draft::new(&node.state, &node.chain, Slot(round / 20)), Default::default());
        node.pool.fill_further(&mut ahead, &mut filled, node.chain.beat_bytes());
        late.iter().for_each(|it| _ = node.pool.admit(it.clone(), Origin::Client, node.now));
        let room = node.chain.beat_bytes() - ahead.bytes();
        timed(top_up, || node.pool.fill_further(&mut ahead, &mut filled, room));
        most = most.max(node.pool.len());
        timed(renew, || {
            node.pool.aim(
                node.now,
                Round(round),
                &[Turn { round: Round(round), leader: ValidatorId(1) }],
                ROUND,
            );
            node.pool.renew(&node.state, |_| None);
        });
        for _ in 0..20 {
            timed(send, || node.pool.forward(node.now));
            node.now = node.now + ROUND / 20;
        }
        let mut draft = Draft::new(&node.state, &node.chain, Slot(round / 20));
        timed(cut, || node.pool.fill(&mut draft, node.chain.beat_bytes()));
        let executed = draft.finish();
        timed(settle, || node.pool.settle(Slot((round + 1) / 20 - 1), &executed));
        states.push(std::mem::replace(&mut node.state, executed.state));
    }
    print!("{name}, with up to {most} held. Median and longest, in ms:");
    for (step, mut times) in
        ["admit 200", "renew", "send", "cut", "add the last 200", "settle"].into_iter().zip(times)
    {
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
