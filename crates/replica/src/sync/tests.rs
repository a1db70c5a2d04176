use std::collections::BTreeSet;

use tessel_protocol::{Body, Header, Height, Slot, ValidatorId, fixture};

use super::{CatchUp, Freshness, Holdings, Policy, Serving};
use crate::interface::Phase;
use crate::limits::Limits;
use crate::message::{Request, Segment};
use crate::notice::Notice;
use crate::peers::Peers;
use crate::testing::{Bench, Ledger};
use crate::work::{FetchedBlocks, Outcome};

/// A validator that has the final headers of some blocks, and none of their bodies. It asks for one at a time.
struct Behind {
    bench: Bench,
    catch_up: CatchUp,
    headers: Vec<Header>,
}

impl Behind {
    fn new(blocks: u32, policy: Policy) -> Self {
        let mut ledger = Ledger::new();
        let headers: Vec<_> = (1..=blocks).map(|slot| ledger.grow(slot, &[Ledger::payment(1)]).0).collect();
        let mut bench = Bench::on(&ledger);
        bench.cx.limits = Limits { prefetch_bytes: 1, ..Limits::default() };
        bench.at(blocks + 1, 0);
        headers.iter().for_each(|header| bench.certify(header.link()));
        let fetched =
            FetchedBlocks { headers: headers.iter().map(|it| it.clone().into()).collect(), bodies: vec![] };
        bench.blocks.add_fetched(&mut bench.cx, ValidatorId(1), fetched);
        bench.finalize(headers.last().unwrap());
        bench.sync();
        bench.effects();
        Self { bench, catch_up: CatchUp::new(policy), headers }
    }

    /// Far behind, with 99 peers.
    fn among_many() -> Self {
        let mut node = Self::new(10, Policy::validator(false));
        node.bench.cx.peers = Peers::new(100, Some(ValidatorId(0)));
        node
    }

    /// Lets time pass, and returns what is then asked of whom.
    fn fetch(&mut self, after_ms: u64) -> Vec<(ValidatorId, Request)> {
        let Bench { cx, blocks, .. } = &mut self.bench;
        cx.now = cx.now + after_ms;
        self.catch_up.fetch(cx, Holdings { blocks, arriving_rounds: &[] }, None);
        self.bench.effects().asked()
    }

    fn polled(&mut self, after_ms: u64) -> Vec<ValidatorId> {
        let asked = self.fetch(after_ms).into_iter();
        asked.filter_map(|(peer, request)| matches!(request, Request::Chain(_)).then_some(peer)).collect()
    }

    fn asked_for_bodies(&mut self, after_ms: u64) -> Vec<ValidatorId> {
        let asked = self.fetch(after_ms).into_iter();
        asked.filter_map(|(peer, request)| matches!(request, Request::Bodies(_)).then_some(peer)).collect()
    }

    /// Does with a segment what the router does.
    fn receive(&mut self, from: ValidatorId, segment: &Segment) {
        self.catch_up.on_segment(&mut self.bench.cx, &self.bench.blocks, from, segment).unwrap();
        for outcome in self.bench.effects().run_jobs() {
            let Outcome::Segment { from, segment } = outcome else { panic!("it checks something else") };
            self.catch_up.on_checked_segment(&mut self.bench.cx, from, segment);
            self.route();
            self.catch_up.check_next(&mut self.bench.cx, &self.bench.blocks, from).unwrap();
        }
    }

    fn route(&mut self) {
        for notice in self.bench.effects().notices {
            match notice {
                Notice::Fetched { from, fetched } => {
                    self.bench.blocks.add_fetched(&mut self.bench.cx, from, fetched)
                }
                Notice::Gained { from } => self.catch_up.on_gained(&self.bench.cx, from),
                _ => {}
            }
            self.route();
        }
    }

    fn first_body(&self, fee: u8) -> Segment {
        let body: Body = vec![Ledger::payment(fee).bytes().clone()];
        Segment { bodies: vec![(self.headers[0].checkpoint(), body)], ..Segment::default() }
    }

    fn has_first_body(&self) -> bool {
        self.bench.blocks.final_at(Height(1)).unwrap().is_whole()
    }

    /// Executes the first block, so that the second body is wanted.
    fn execute_first(&mut self) {
        self.bench.execute(&self.headers[0]);
        self.bench.sync();
    }

    fn deny(&mut self, peer: u16, height: u32) {
        self.catch_up.on_denied(&self.bench.cx, &self.bench.blocks, ValidatorId(peer), Height(height));
    }

    fn gives_up_after(&mut self, slots: u64) -> bool {
        let Bench { cx, blocks, .. } = &mut self.bench;
        cx.now = cx.now + slots * cx.chain.slot_ms();
        self.catch_up.gives_up_on_next_body(cx, blocks)
    }
}

#[test]
fn a_body_is_taken_only_from_a_peer_that_was_asked_and_only_if_it_is_true() {
    let mut node = Behind::among_many();
    let liar = node.asked_for_bodies(0)[0];
    node.receive(ValidatorId(liar.0 % 99 + 1), &node.first_body(1));
    node.receive(liar, &node.first_body(2));
    assert!(!node.has_first_body() && !node.bench.cx.peers.trusts(liar));
    let next = node.asked_for_bodies(0)[0];
    node.receive(next, &node.first_body(1));
    assert!(node.has_first_body());
}

#[test]
fn a_peer_that_gave_a_body_is_asked_first_for_the_next_and_is_waited_for_as_long_as_it_took() {
    let mut node = Behind::among_many();
    let helper = node.asked_for_bodies(0)[0];
    node.fetch(2_000);
    node.receive(helper, &node.first_body(1));
    node.execute_first();
    assert_eq!(node.asked_for_bodies(0), [helper]);
    assert_eq!(node.asked_for_bodies(3_499), []);
    assert_ne!(node.asked_for_bodies(1), []);
}

/// From the second round of audits.
#[test]
fn an_answer_with_no_news_earns_neither_preference_nor_patience() {
    let mut node = Behind::among_many();
    let decoy = node.polled(6_000)[0];
    node.bench.cx.now = node.bench.cx.now + 5_500;
    node.receive(decoy, &Segment { headers: vec![node.headers[0].clone()], ..Segment::default() });
    assert!(!node.asked_for_bodies(0).contains(&decoy));
    assert_ne!(node.asked_for_bodies(500), []);
}

/// From the second round of audits. Here the peers that are preferred are those that signed the last block.
#[test]
fn a_piece_that_is_overdue_also_goes_to_a_peer_drawn_at_random() {
    let mut node = Behind::among_many();
    assert_eq!(node.asked_for_bodies(0).len(), 1);
    let retries: Vec<_> = (0..300).map(|_| node.asked_for_bodies(500)).collect();
    assert!(retries.iter().all(|peers| matches!(peers[..], [first, second] if first != second)));
    assert!(retries.iter().map(|peers| peers[1]).collect::<BTreeSet<_>>().len() > 85);
}

#[test]
fn a_slow_answer_is_still_taken_after_many_pieces_have_been_asked_for_again() {
    let mut node = Behind::among_many();
    node.bench.cx.limits = Limits { segment_bodies: 1, ..Limits::default() };
    node.bench.cx.peers = Peers::new(10_000, Some(ValidatorId(0)));
    let slow = node.asked_for_bodies(0)[0];
    assert!((0..8).map(|_| node.asked_for_bodies(500).len()).sum::<usize>() > 100);
    node.receive(slow, &node.first_body(1));
    assert!(node.has_first_body());
}

#[test]
fn an_informant_is_polled_once_and_never_in_place_of_a_peer_drawn_at_random() {
    let (mut node, informant) = (Behind::among_many(), ValidatorId(77));
    let mut polled = BTreeSet::new();
    for _ in 0..300 {
        node.catch_up.on_holder(informant, false);
        let peers = node.polled(2_000);
        assert!(peers.contains(&informant));
        polled.extend(peers);
    }
    assert!(polled.len() > 85);
    assert_eq!(node.polled(499), []);
    assert_eq!(node.polled(1).len(), 1);
}

#[test]
fn a_poll_heads_for_a_certified_block_that_is_missing() {
    let (mut node, missing) = (Behind::among_many(), fixture::justify(10, 11, 1));
    node.bench.certify(missing);
    let asked = node.fetch(0);
    assert!(matches!(&asked[0].1, Request::Chain(poll) if poll.toward == Some(missing.target())));
}

#[test]
fn a_validator_gives_up_on_a_body_two_slots_after_one_denial_or_at_once_after_a_thirds() {
    let mut node = Behind::new(10, Policy::validator(false));
    node.deny(1, 2);
    assert!(!node.gives_up_after(1_000), "only the next body can be denied");
    node.deny(1, 1);
    assert!(!node.gives_up_after(1) && node.gives_up_after(1));

    let mut node = Behind::new(10, Policy::validator(false));
    (1..=2).for_each(|peer| node.deny(peer, 1));
    assert!(node.gives_up_after(0));
}

/// From the second round of audits.
#[test]
fn an_archives_patience_does_not_run_on_the_word_of_fewer_than_a_third() {
    let mut node = Behind::new(10, Policy::validator(true));
    node.deny(1, 1);
    assert!(!node.gives_up_after(1_000));
    node.deny(2, 1);
    assert!(!node.gives_up_after(149) && node.gives_up_after(1));
}

#[test]
fn a_jump_of_the_clock_uses_up_no_patience() {
    let mut node = Behind::new(10, Policy::validator(true));
    (1..=2).for_each(|peer| node.deny(peer, 1));
    node.catch_up.on_clock_jump();
    assert!(!node.gives_up_after(1_000));
}

#[test]
fn a_follower_gives_up_on_a_body_only_when_every_upstream_has_denied_it() {
    let mut node = Behind::new(10, Policy::follower(false));
    (1..=2).for_each(|peer| node.deny(peer, 1));
    assert!(!node.gives_up_after(1_000));
    node.deny(3, 1);
    assert!(node.gives_up_after(0));
}

#[test]
fn a_node_is_fresh_only_once_it_is_oriented_and_level_and_until_its_clock_jumps() {
    let (level, behind) = (Bench::new(), Behind::new(3, Policy::validator(false)).bench);
    let mut freshness = Freshness::default();
    let shortfall = |freshness: &mut Freshness, bench: &Bench| {
        freshness.review(&bench.blocks);
        freshness.shortfall(&bench.blocks)
    };
    assert_eq!(shortfall(&mut freshness, &level), Some(Phase::Starting));
    freshness.on_oriented();
    assert_eq!(shortfall(&mut freshness, &level), None);
    assert_eq!(behind.blocks.anchor().checkpoint.round, Slot(3));
    assert_eq!(shortfall(&mut freshness, &behind), Some(Phase::CatchingUp));
    freshness.on_clock_jump();
    assert_eq!(shortfall(&mut freshness, &level), Some(Phase::Starting));
}

#[test]
fn a_peer_that_asks_once_is_served_before_those_that_ask_without_pause() {
    let (mut bench, mut serving) = (Bench::new(), Serving::default());
    let (request, mut served) = (Request::Bodies(Vec::new()), Vec::new());
    for askers in [1..=3, 1..=3, 1..=3, 4..=4] {
        askers.for_each(|peer| serving.on_request(&mut bench.cx, &bench.blocks, ValidatorId(peer), &request));
    }
    for _ in 0..3 {
        for outcome in bench.effects().run_jobs() {
            let Outcome::Served { to, answer } = outcome else { panic!("it does something else") };
            served.push(to.0);
            serving.on_served(&mut bench.cx, &bench.blocks, to, answer.unwrap());
        }
    }
    assert_eq!(served, [1, 2, 3, 1, 4, 2, 3, 1], "four are read at once, and one more of each peer's waits");
}
