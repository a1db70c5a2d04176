//! A follower's pool, and upstreams that answer as each test says.

use tessel_ledger::Draft;
use tessel_protocol::{Verified, WalletSignature};

use super::*;
use crate::peers::Peers;

struct Follower {
    mempool: Mempool,
    bench: Bench,
}

struct Call {
    to: u16,
    serial: u32,
    nonces: Vec<u64>,
}

impl Follower {
    /// The upstreams are so far from a validator, and so it prefers the nearest.
    fn new(hops: &[u8]) -> Self {
        let (mut mempool, mut bench) = mempool();
        bench.at(1, 0);
        bench.cx.peers = Peers::new(hops.len(), None);
        mempool.carry_by(&bench.cx, &bench.blocks, Some(Carrier::Upstreams));
        mempool.on_upstreams(hops.iter().copied().map(Some).collect());
        Self { mempool, bench }
    }

    fn submit(&mut self, nonces: std::ops::Range<u64>, tip: u64) {
        let like = Transfer { amount: 0, ..transfer(&self.bench, tip).transfer };
        let sign = |nonce| SignedTransfer::new(Transfer { nonce, ..like }, WalletSignature([0; 64]));
        let transfers = nonces.map(sign).map(Verified::from_own_disk).collect();
        self.mempool.submit(&mut self.bench.cx, Phase::Running, 0, transfers);
    }

    /// The calls that it makes so much later.
    fn calls(&mut self, ms: u64) -> Vec<Call> {
        self.bench.cx.now = self.bench.cx.now + ms;
        self.mempool.release(&mut self.bench.cx);
        let call = |output| match output {
            Output::Forward { to, serial, transfers } => Some(Call {
                to: to.0,
                serial,
                nonces: transfers.iter().map(|it| it.transfer.nonce).collect(),
            }),
            _ => None,
        };
        self.bench.effects().outputs.into_iter().filter_map(call).collect()
    }

    /// Each of those is answered at once. Returns who was sent which nonce.
    fn exchange(&mut self, ms: u64, takes: impl Fn(u16, u64) -> bool) -> Vec<(u16, u64)> {
        let mut sent = Vec::new();
        for Call { to, serial, nonces } in self.calls(ms) {
            let taken = Vec::from_iter(nonces.iter().map(|&nonce| takes(to, nonce)));
            self.mempool.on_forwarded(&self.bench.cx, serial, Some(&taken));
            sent.extend(nonces.into_iter().map(|nonce| (to, nonce)));
        }
        sent
    }

    fn take_all(&mut self, ms: u64) -> Vec<(u16, u64)> {
        self.exchange(ms, |_, _| true)
    }

    /// Half a slot passes, with four blocks that have room and pay nothing.
    fn leave_out(&mut self) {
        let Bench { cx, blocks, .. } = &mut self.bench;
        let empty = Draft::new(blocks.state_at(blocks.head()).unwrap(), &cx.chain, Slot(1)).finish();
        for _ in 0..4 {
            cx.now = cx.now + cx.chain.slot_ms() / 8;
            self.mempool.settle(cx, Slot(0), cx.now, &empty);
        }
    }
}

/// B119. However long a round trip takes, nothing is lost or repeated, and calls grow with what the link carries.
#[test]
fn a_burst_goes_once_and_in_order_to_one_upstream() {
    let mut follower = Follower::new(&[0, 0, 0]);
    follower.submit(0..7_000, 0);
    let sent = Vec::from_iter((0..9).flat_map(|_| follower.take_all(100)));
    assert!(sent.iter().copied().eq((0..7_000).map(|nonce| (sent[0].0, nonce))), "{}", sent.len());
    assert_eq!(follower.mempool.deadline(&follower.bench.cx), None);
}

#[test]
fn more_is_under_way_only_while_the_upstream_takes_it_within_a_second() {
    let mut follower = Follower::new(&[0]);
    follower.submit(0..7_000, 0);
    let counts = [0, 100, 100, 100, 1_100].map(|ms| follower.take_all(ms).len());
    assert_eq!(counts, [112, 112, 224, 448, 112]);
}

#[test]
fn b151_a_backlog_waits_in_the_pool_where_a_higher_fee_passes_it() {
    let mut follower = Follower::new(&[0]);
    follower.submit(0..5_000, 0);
    let [first] = &follower.calls(0)[..] else { panic!("one call is all that an unknown link is given") };
    assert!(first.nonces.len() < 200 && follower.calls(500).is_empty());
    follower.submit(0..1, 9);
    follower.leave_out();
    follower.mempool.on_forwarded(&follower.bench.cx, first.serial, Some(&vec![true; first.nonces.len()]));
    assert_eq!(follower.take_all(0)[0], (0, 0), "the replacement goes first");
}

#[test]
fn b1011_a_follower_is_not_held_to_the_pace_of_crowded_lanes_since_the_wait_begins_at_the_upstream() {
    let mut follower = Follower::new(&[0]);
    follower.mempool.pool.on_packed(follower.bench.cx.now, &[], true);
    follower.submit(0..100, 0);
    follower.submit(200..201, 0);
    assert_eq!(follower.take_all(0).len(), 101);
}

#[test]
fn a_frozen_upstream_costs_a_second_once_and_its_late_answer_counts_for_nothing() {
    let mut follower = Follower::new(&[0, 1]);
    follower.submit(0..2, 0);
    let frozen = follower.calls(0).remove(0);
    assert_eq!(follower.mempool.deadline(&follower.bench.cx), Some(follower.bench.cx.now + 1_000));
    assert!(frozen.to == 0 && follower.calls(999).is_empty());
    assert_eq!(follower.take_all(1), [(1, 0), (1, 1)]);
    follower.mempool.on_forwarded(&follower.bench.cx, frozen.serial, None);
    follower.submit(2..3, 0);
    assert_eq!(follower.take_all(5_000), [(1, 2)]);
}

#[test]
fn the_only_upstream_is_called_again_after_a_rest_and_given_longer_each_time_that_it_is_silent() {
    let mut follower = Follower::new(&[0]);
    follower.submit(0..1, 0);
    let mut calls_at = Vec::new();
    while calls_at.len() < 4 {
        let wait =
            follower.mempool.deadline(&follower.bench.cx).map_or(0, |it| it.since(follower.bench.cx.now));
        calls_at.extend(follower.calls(wait).iter().map(|_| follower.bench.cx.now.0));
    }
    assert_eq!(calls_at, [0, 1_250, 3_500, 7_750].map(|ms| calls_at[0] + ms));
}

#[test]
fn an_answer_for_another_number_of_transfers_is_a_failed_call() {
    let mut follower = Follower::new(&[0, 1]);
    follower.submit(0..2, 0);
    let serial = follower.calls(0)[0].serial;
    follower.mempool.on_forwarded(&follower.bench.cx, serial, Some(&[true]));
    assert_eq!(follower.take_all(0), [(1, 0), (1, 1)]);
}

#[test]
fn what_one_upstream_refuses_goes_to_the_next_and_what_all_refuse_goes_again_only_after_some_blocks() {
    let mut follower = Follower::new(&[0, 1]);
    follower.submit(0..3, 0);
    assert_eq!(follower.exchange(0, |_, nonce| nonce == 2), [(0, 0), (0, 1), (0, 2)]);
    assert_eq!(follower.exchange(0, |_, nonce| nonce == 1), [(1, 0), (1, 1)]);
    assert_eq!(follower.take_all(1_000), []);
    follower.leave_out();
    assert!(follower.take_all(250).contains(&(0, 0)));
}

#[test]
fn to_refuse_a_transfer_behind_a_gap_is_no_failure() {
    let mut follower = Follower::new(&[0, 1]);
    follower.submit(5..6, 0);
    assert_eq!(follower.exchange(0, |_, _| false), [(0, 5)]);
    follower.submit(0..1, 0);
    assert_eq!(follower.take_all(0), [(0, 0)]);
}

/// Such an upstream may censor, or be a follower whose own upstream is this node.
#[test]
fn each_upstream_that_takes_a_transfer_and_never_has_it_paid_costs_half_a_slot() {
    let mut follower = Follower::new(&[0, 1, 2]);
    follower.submit(0..1, 0);
    let turns = [(); 5].map(|()| {
        let sent = follower.take_all(0);
        follower.leave_out();
        sent
    });
    assert_eq!(turns, [0, 1, 2, 0, 1].map(|to| vec![(to, 0)]));
}

#[test]
fn b1344_a_validator_comes_before_a_follower_that_may_lead_back_and_before_an_upstream_that_is_unwell() {
    for (hops, to) in
        [([Some(1), Some(0), None], 1), ([None, Some(2), Some(1)], 2), ([Some(200), None, None], 0)]
    {
        let mut follower = Follower::new(&[0; 3]);
        follower.mempool.on_upstreams(hops.into());
        follower.submit(0..1, 0);
        assert_eq!(follower.take_all(0), [(to, 0)]);
    }
}

/// An upstream that follows this node hands its transfers back.
#[test]
fn a_transfer_that_comes_back_is_not_sent_round_again() {
    let mut follower = Follower::new(&[1]);
    follower.submit(0..1, 0);
    assert_eq!(follower.take_all(0), [(0, 0)]);
    follower.submit(0..1, 0);
    assert_eq!(follower.take_all(0), []);
}

#[test]
fn a_node_that_has_had_a_seat_meanwhile_sends_everything_anew_and_ignores_older_answers() {
    let mut follower = Follower::new(&[0, 1]);
    follower.submit(0..1, 0);
    let old = follower.calls(0)[0].serial;
    for carrier in [Carrier::Lanes, Carrier::Upstreams] {
        follower.mempool.carry_by(&follower.bench.cx, &follower.bench.blocks, Some(carrier));
    }
    assert_eq!(follower.calls(0).len(), 1);
    follower.mempool.on_forwarded(&follower.bench.cx, old, None);
    assert!(follower.calls(0).is_empty());
}
