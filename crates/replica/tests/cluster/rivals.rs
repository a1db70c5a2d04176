//! A payment and its cancellation that both wait through a stall.

use tessel_protocol::{Transfer, Wallet};
use tessel_replica::{Input, Message};

use crate::harness::{Cluster, MINUTE_MS};

/// Nothing is final while only these messages pass. Says whether the payment is made once all do again.
fn is_paid(passes: fn(usize, usize, &Message) -> bool, pays_at: usize, cancels_at: usize) -> bool {
    let mut cluster = Cluster::with_lanes();
    cluster.run(5_000);
    cluster.link = Box::new(passes);
    cluster.run(2_000);
    let (wallet, chain) = (Wallet::dev(0), cluster.chain.clone());
    let (from, last_valid_slot) = (wallet.address(), chain.slot_at(cluster.now) + 100);
    let [payment, cancellation] = [(500, 20), (0, 40)].map(|(amount, fee)| {
        wallet.sign(Transfer {
            chain: chain.id(),
            from,
            to: from,
            amount,
            fee,
            nonce: 0,
            last_valid_slot,
            tag: None,
        })
    });
    for (me, signed) in [(pays_at, payment), (cancels_at, cancellation)] {
        cluster.take(me, Input::Submit { ticket: 0, transfers: vec![signed.verify(&chain).unwrap()] });
        cluster.run(3_000);
    }
    cluster.link = Box::new(|_, _, _| true);
    assert!(cluster.run_until(MINUTE_MS, |it| (0..4).all(|me| it.status(me).pending == 0)));
    cluster.nodes[pays_at].failed.is_empty()
}

#[test]
fn b2033_a_cancellation_wins_a_stall_at_whichever_node() {
    for (pays_at, cancels_at) in [(0, 0), (0, 3), (3, 0)] {
        assert!(!is_paid(|_, _, message| matches!(message, Message::Lane(_)), pays_at, cancels_at));
    }
}

/// The first leader after the split has the batches of its own side only.
#[test]
fn known_b2033_a_payment_can_beat_the_cancellation_that_went_to_the_other_side_of_a_split() {
    assert!(
        [(0, 3), (3, 0)].iter().any(|&(pays_at, cancels_at)| is_paid(
            |from, to, _| from / 2 == to / 2,
            pays_at,
            cancels_at
        )),
        "B2033 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}
