mod balances;
mod restarts;
mod runs;

use std::collections::BTreeSet;

use tessel_network::shards::{Body, Coded};
use tessel_protocol::{
    Header, Height, MAX_BODY_BYTES, Parameters, Round, StateSummary, ValidatorId, fixture,
};

use super::states::States;
use super::window::FIRST_REQUESTS;
use super::{CatchUp, Freshness, Policy, Serving};
use crate::interface::{Doubt, Phase, Recipients};
use crate::limits::Limits;
use crate::message::{JustifiedBlock, MAX_PIECES, Message, Piece, Request, Source};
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
        let headers: Vec<_> = (1..=blocks).map(|round| ledger.grow(round, &[Ledger::payment(1)]).0).collect();
        let mut bench = Bench::on(&ledger);
        bench.cx.limits = Limits { prefetch_bytes: 1, ..Limits::of(&fixture::PARAMETERS) };
        bench.at(blocks + 1, 0);
        headers.iter().for_each(|header| bench.certify(header.link()));
        let fetched =
            FetchedBlocks { headers: headers.iter().map(|it| it.clone().into()).collect(), bodies: vec![] };
        bench.blocks.add_fetched(&mut bench.cx, ValidatorId(1), fetched);
        bench.finalize(headers.last().unwrap());
        bench.sync();
        bench.effects();
        Self { bench, catch_up: CatchUp::new(policy, 200), headers }
    }

    /// Far behind, with 99 peers.
    fn among_many() -> Self {
        let mut node = Self::new(10, Policy::VALIDATOR);
        node.bench.cx.peers = Peers::new(100, Some(ValidatorId(0)));
        node
    }

    /// Lets time pass, and returns what is then asked of whom.
    fn fetch(&mut self, after_ms: u64) -> Vec<(ValidatorId, Request)> {
        let Bench { cx, blocks, .. } = &mut self.bench;
        cx.now = cx.now + after_ms;
        self.catch_up.fetch(cx, blocks, None).unwrap();
        self.bench.effects().asked()
    }

    /// Leaves out the polls that go with far requests, which ask for no bodies.
    fn polled(&mut self, after_ms: u64) -> Vec<ValidatorId> {
        let asked = self.fetch(after_ms).into_iter();
        asked
            .filter_map(|(peer, request)| {
                matches!(request, Request::Poll { bodies_after: Some(_), .. }).then_some(peer)
            })
            .collect()
    }

    /// Leaves out what is asked for ahead, on the word of the clock.
    fn asked_for_pieces(&mut self, after_ms: u64) -> Vec<(ValidatorId, Vec<u32>)> {
        let justified = self.bench.blocks.certificates().justified_round();
        let pieces = |(peer, request)| match request {
            Request::Pieces { source: Source::Headers { with_bodies: true, .. }, .. } => None,
            Request::Pieces { source: Source::Headers { .. }, indices } if indices[0] > justified.0 => None,
            Request::Pieces { indices, .. } => Some((peer, indices)),
            _ => None,
        };
        self.fetch(after_ms).into_iter().filter_map(pieces).collect()
    }

    /// Does with some pieces what the router does, and says how many jobs that took.
    fn receive(&mut self, from: ValidatorId, pieces: impl IntoIterator<Item = Piece>) -> usize {
        let Bench { cx, blocks, .. } = &mut self.bench;
        pieces.into_iter().for_each(|piece| self.catch_up.on_piece(cx, blocks, from, &piece).unwrap());
        let outcomes = self.bench.effects().run_jobs();
        let jobs = outcomes.len();
        for outcome in outcomes {
            match outcome {
                Outcome::Body { round, body } => {
                    body.iter().for_each(|body| self.bench.blocks.add_body(round, body))
                }
                Outcome::Segment { from, is_urgent, segment } => {
                    self.catch_up.on_checked(&mut self.bench.cx, from, is_urgent, segment)
                }
                _ => panic!("it checks something else"),
            }
        }
        for notice in self.bench.effects().notices {
            match notice {
                Notice::Verified(certificate) => {
                    self.bench.blocks.accept(&mut self.bench.cx, certificate).unwrap()
                }
                Notice::VerifiedOld { epoch, certificate } => {
                    self.bench.blocks.add_old_certificate(epoch, certificate)
                }
                Notice::Fetched { from, fetched } => {
                    self.bench.blocks.add_fetched(&mut self.bench.cx, from, fetched)
                }
                _ => {}
            }
        }
        jobs
    }

    /// Lets time pass, and returns the height of the snapshot that it then aims at.
    fn aim(&mut self, after_ms: u64) -> Option<u32> {
        let Bench { cx, blocks, .. } = &mut self.bench;
        cx.now = cx.now + after_ms;
        let height = self.catch_up.snapshot_wanted(cx, blocks);
        self.catch_up.fetch(cx, blocks, height).unwrap();
        height.map(|height| height.0)
    }

    /// The chain finalizes a block of this slot, with a body like its parent's and so many accounts.
    fn hear_of(&mut self, slot: u32, accounts: u32) {
        let parent = self.headers.last().unwrap();
        let next = fixture::header(&self.bench.cx.chain, Some(parent), slot);
        let next = Header { body: parent.body, state: StateSummary { accounts, ..parent.state }, ..next };
        self.bench.offer(&next, &[]);
        self.bench.certify(next.link());
        self.bench.finalize(&next);
        self.headers.push(next);
    }

    fn has_first_body(&self) -> bool {
        self.bench.blocks.final_at(Height(1)).unwrap().is_whole()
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

fn shards(body: &Body, indices: &[u32]) -> Vec<Piece> {
    let coded = Coded::new(fixture::PARAMETERS.rules, body.bytes());
    indices.iter().map(|&index| Piece::Shard(coded.shard(index).unwrap())).collect()
}

#[test]
fn a_body_is_taken_only_from_a_peer_that_was_asked_and_only_if_it_is_true() {
    let (mut node, body) = (Behind::among_many(), Ledger::payment(1));
    let [(liar, of_liar), (honest, of_honest)] = &node.asked_for_pieces(0)[..] else { panic!("it asks two") };
    let stranger = (1..).map(ValidatorId).find(|peer| ![liar, honest].contains(&peer)).unwrap();
    node.receive(stranger, shards(&body, of_liar));
    node.receive(*liar, shards(&body, of_honest));
    let mut forged = shards(&body, of_liar);
    forged.iter_mut().for_each(|it| {
        if let Piece::Shard(it) = it {
            it.data = vec![7; it.data.len()].into()
        }
    });
    node.receive(*liar, forged);
    assert!(!node.has_first_body() && !node.bench.cx.peers.trusts(*liar));
    node.receive(*honest, shards(&body, of_honest));
    assert!(node.has_first_body());
}

/// Every other peer is silent, as half of a certificate's signers may be.
#[test]
fn one_try_brings_a_withheld_body_of_2_mb_and_no_peer_is_asked_for_more_than_16_shards() {
    fetch_a_withheld_body(Parameters::V3, 400);
    // Its shards are shorter, so it needs 2,230 in place of 2,039.
    fetch_a_withheld_body(fixture::PARAMETERS, 430);
}

fn fetch_a_withheld_body(parameters: Parameters, most_peers: usize) {
    let mut node = Behind {
        bench: Bench::on(&Ledger::with(parameters)),
        catch_up: CatchUp::new(Policy::VALIDATOR, 200),
        headers: Vec::new(),
    };
    node.bench.cx.peers = Peers::new(1_200, Some(ValidatorId(0)));
    let body = Body::new(parameters.rules, (0..MAX_BODY_BYTES).map(|at| (at % 251) as u8).collect());
    let header = Header { body: body.name(), ..fixture::header(&node.bench.cx.chain, None, 1) };
    node.bench.offer(&header, &[]);
    node.bench.certify(header.link());
    let asked: Vec<_> = (0..50).flat_map(|_| node.asked_for_pieces(8)).collect();
    assert_eq!(asked.iter().map(|(peer, _)| peer).collect::<BTreeSet<_>>().len(), asked.len());
    assert!(asked.len() < most_peers && asked.iter().all(|(_, indices)| indices.len() == 16));
    let coded = Coded::new(parameters.rules, body.bytes());
    let answers = asked.iter().filter(|(peer, _)| peer.0 % 2 == 0);
    let answer = |(peer, indices): &(_, Vec<_>)| {
        node.receive(*peer, indices.iter().map(|&it| Piece::Shard(coded.shard(it).unwrap())))
    };
    assert_eq!(answers.map(answer).sum::<usize>(), 1, "it is rebuilt once");
    assert!(node.bench.blocks.get(&header.checkpoint()).unwrap().is_whole());
}

#[test]
fn the_headers_of_1200_rounds_are_asked_for_in_one_try_and_link_up_in_any_order() {
    let (mut node, mut headers) = (Behind::among_many(), Vec::<Header>::new());
    let chain = node.bench.cx.chain.clone();
    (11..=1_210).for_each(|round| {
        headers.push(fixture::header(&chain, headers.last().or(node.headers.last()), round))
    });
    node.bench.certify(headers[1_199].link());
    let mut asked: Vec<_> =
        (0..50).flat_map(|_| node.asked_for_pieces(8)).filter(|it| it.1.len() > 2).collect();
    asked.sort_by_key(|(peer, _)| *peer);
    let block = |round: u32| {
        let header = headers[round as usize - 11].clone();
        let justified = fixture::certificate(&chain, header.link(), 0..3);
        Piece::Block(JustifiedBlock { header, justified, finalized: None, body: None }.into())
    };
    for (peer, rounds) in asked {
        node.bench.blocks.enter(&node.bench.cx, Round(1_211));
        rounds.into_iter().for_each(|round| _ = node.receive(peer, [block(round)]));
    }
    node.bench.advance();
    assert_eq!(node.bench.blocks.frontier(), Round(1_210));
}

/// From the second round of audits. Peers can earn a preference, by signing or by answering.
#[test]
fn what_does_not_come_is_asked_for_again_at_a_fixed_pace_and_in_time_of_every_peer() {
    let (mut node, mut peers) = (Behind::among_many(), BTreeSet::new());
    for _ in 0..600 {
        let asked = node.asked_for_pieces(1);
        assert!((2..=5).contains(&asked.len()) && node.asked_for_pieces(399).is_empty());
        peers.extend(asked.into_iter().map(|(peer, _)| peer));
    }
    assert!(peers.len() > 95);
}

#[test]
fn a_slow_answer_is_still_taken_after_many_pieces_have_been_asked_for_again() {
    let mut node = Behind::among_many();
    node.bench.cx.limits = Limits::of(&fixture::PARAMETERS);
    node.bench.cx.peers = Peers::new(10_000, Some(ValidatorId(0)));
    let (slow, indices) = node.asked_for_pieces(0).swap_remove(0);
    assert!((0..16).map(|_| node.asked_for_pieces(500).len()).sum::<usize>() > 300);
    node.receive(slow, shards(&Ledger::payment(1), &indices));
    assert!(node.has_first_body());
}

#[test]
fn the_last_final_state_is_wanted_only_while_the_chain_stands_still_and_peers_give_it() {
    let wanted = |node: &mut Behind, after_ms| {
        let limits = &mut node.bench.cx.limits;
        (limits.snapshot_interval_blocks, limits.snapshot_gap_blocks) = (4, 4);
        node.aim(after_ms)
    };
    let mut unanswered = Behind::among_many();
    assert_eq!([0, 8_000, 1, 1].map(|ms| wanted(&mut unanswered, ms)), [10, 10, 10, 8].map(Some));

    let mut overtaken = Behind::among_many();
    assert_eq!(wanted(&mut overtaken, 0), Some(10));
    let next = fixture::header(&overtaken.bench.cx.chain, overtaken.headers.last(), 11);
    overtaken.bench.offer(&next, &[]);
    overtaken.bench.certify(next.link());
    overtaken.bench.finalize(&next);
    assert_eq!(wanted(&mut overtaken, 4_000), Some(8));
}

/// B52. It is ten blocks behind, which by their count is near.
#[test]
fn a_chain_that_stands_still_makes_a_validator_take_the_last_state_if_the_bodies_are_more_work() {
    let aim = |policy, prefetch_bytes, accounts| {
        let mut node = Behind::new(10, policy);
        node.bench.cx.limits.prefetch_bytes = prefetch_bytes;
        node.hear_of(11, accounts);
        node.aim(8_000)
    };
    assert_eq!(aim(Policy::VALIDATOR, 100, 1), Some(11));
    assert_eq!(aim(Policy::VALIDATOR, 1_000, 1), None, "one round trip brings the bodies");
    assert_eq!(aim(Policy::VALIDATOR, 100, 100_000), None, "the state is more work");
    assert_eq!(aim(Policy::FOLLOWER, 100, 1), None, "nobody waits for a follower");
}

/// B52. It may come to be needed at any time while it catches up.
#[test]
fn a_validator_makes_no_hole_while_the_chain_moves_and_takes_the_last_state_a_slot_after_it_stops() {
    let mut node = Behind::among_many();
    for slot in 11..20 {
        node.bench.at(slot, 0);
        node.hear_of(slot, 1);
        assert_eq!([0, 3_999].map(|ms| node.aim(ms)), [None; 2]);
    }
    assert_eq!(node.aim(1), Some(19));
}

/// B52. On slow links a chain that moves stands for two slots at each block, and a large state may not come in the time
/// that peers keep it. Should the chain really stop, the last state is still taken.
#[test]
fn a_validator_whose_downloads_the_chain_keeps_overtaking_goes_on_by_bodies() {
    let mut node = Behind::among_many();
    let aims = Vec::from_iter((11..51).step_by(2).flat_map(|slot| {
        node.bench.at(slot + 2, 0);
        node.hear_of(slot, 1);
        [0, 4_000, 3_999].map(|ms| node.aim(ms))
    }));
    assert!(aims[..9].iter().any(Option::is_some));
    assert_eq!(aims[30..], [None; 30]);
    assert_eq!(node.aim(1), Some(30));
}

/// B90. Colluders let the chain move on each time that it asks for pages, and at last they do not.
#[test]
fn a_validator_that_was_often_overtaken_still_takes_the_last_state_after_five_slots() {
    let mut node = Behind::among_many();
    let waits = Vec::from_iter((11..19).map(|height| {
        let slot = node.bench.cx.slot().0 + 1;
        node.bench.at(slot, 0);
        node.hear_of(slot, 1);
        node.aim(0);
        (1..60).find(|_| node.aim(4_000) == Some(height)).unwrap()
    }));
    assert_eq!(waits.iter().max(), Some(&5), "{waits:?}");
}

/// The first peers to answer show an old block as the last, and they alone have its state.
#[test]
fn liars_keep_a_validator_from_the_last_state_for_a_slot_at_most() {
    let mut node = Behind::among_many();
    node.bench.at(100, 0);
    assert_eq!([0, 2_000].map(|ms| node.aim(ms)), [Some(10); 2]);
    node.hear_of(11, 1);
    assert_eq!([0, 4_000].map(|ms| node.aim(ms)), [Some(10), Some(11)]);
}

#[test]
fn bodies_are_fetched_beside_a_last_state_that_does_not_come_which_is_still_asked_for() {
    let mut node = Behind::among_many();
    let mut asks_for_pages_and_shards = |after_ms| {
        (0..20).for_each(|step| _ = node.aim(if step == 0 { after_ms } else { 10 }));
        let asked = node.bench.effects().asked();
        let has = |is_it: fn(&Source) -> bool| {
            asked.iter().any(|(_, it)| matches!(it, Request::Pieces { source, .. } if is_it(source)))
        };
        [has(|it| matches!(it, Source::Pages { .. })), has(|it| matches!(it, Source::Shards { .. }))]
    };
    assert_eq!(asks_for_pages_and_shards(4_000), [true, false]);
    assert_eq!(asks_for_pages_and_shards(8_000), [true, true]);
}

#[test]
fn a_validator_that_has_heard_nothing_for_a_while_asks_for_the_rounds_that_may_have_passed() {
    let mut node = Behind::among_many();
    let mut ahead = |after_ms| {
        let rounds = node.fetch(after_ms).into_iter().flat_map(|(_, request)| match request {
            Request::Pieces { source: Source::Headers { with_bodies: true, .. }, indices } => indices,
            _ => Vec::new(),
        });
        rounds.collect::<BTreeSet<_>>()
    };
    assert!(ahead(0).is_empty());
    assert_eq!(ahead(19_000), (23..=50).collect());
    assert_eq!(ahead(1_000_000), (23..=86).collect());
}

#[test]
fn after_a_long_silence_every_round_is_asked_for_at_once_but_only_of_peers_that_answer_no_poll() {
    let mut node = Behind::among_many();
    let ask = |node: &mut Behind, after_ms| {
        let (mut peers, mut rounds) = (BTreeSet::new(), 0);
        for (peer, request) in node.fetch(after_ms) {
            match request {
                Request::Poll { .. } if peer.0 < 30 => {
                    _ = node.receive(peer, [Piece::Best(Default::default())])
                }
                Request::Pieces { source: Source::Headers { with_bodies: false, .. }, indices } => {
                    peers.insert(peer.0);
                    rounds += indices.len();
                }
                _ => {}
            }
        }
        (peers.first().copied(), rounds)
    };
    let polls = node.fetch(1_200_000).into_iter().filter(|it| matches!(it.1, Request::Poll { .. }));
    assert_eq!((polls.count(), ask(&mut node, 500).1), (3 + 16, 2_048 - 76));
    (0..16).for_each(|_| _ = ask(&mut node, 500));
    assert!((0..20).all(|_| matches!(ask(&mut node, 500), (Some(30..), 1_972))));
}

#[test]
fn a_state_at_which_the_chain_stood_still_is_served_and_fetched_for_a_while_after_it_moves_on() {
    let (mut bench, mut serving) = (Bench::new(), Serving::default());
    let mut tip = None;
    for (round, stands_slots) in [(1, 0), (2, 3), (5, 0)] {
        let header = bench.grow(tip.as_ref(), round, &[Ledger::payment(1)]);
        bench.finalize(&header);
        bench.sync();
        bench.at(round + stands_slots, 0);
        serving.keep_states(&bench.cx, &bench.blocks);
        tip = Some(header);
    }
    let mut is_served = |height, slot| {
        bench.at(slot, 0);
        serving.keep_states(&bench.cx, &bench.blocks);
        let request = Request::Pieces { source: Source::Pages { height: Height(height) }, indices: vec![0] };
        serving.on_request(&mut bench.cx, &bench.blocks, ValidatorId(1), &request);
        let Some(Outcome::Served { to, served: Ok(served) }) = bench.effects().run_jobs().pop() else {
            panic!()
        };
        let is_served = served.answer.is_some();
        serving.on_served(&mut bench.cx, &bench.blocks, to, served);
        is_served
    };
    assert_eq!([is_served(1, 5), is_served(2, 8), is_served(2, 9)], [false, true, false]);

    let mut node = Behind::among_many();
    node.bench.cx.limits.snapshot_gap_blocks = 4;
    node.bench.at(20, 0);
    node.catch_up.fetch(&mut node.bench.cx, &node.bench.blocks, Some(Height(10))).unwrap();
    let next = fixture::header(&node.bench.cx.chain, node.headers.last(), 11);
    node.bench.offer(&next, &[]);
    node.bench.certify(next.link());
    node.bench.finalize(&next);
    node.bench.at(21, 0);
    assert_eq!(node.catch_up.snapshot_wanted(&node.bench.cx, &node.bench.blocks), Some(Height(10)));
}

#[test]
fn a_state_that_the_chain_has_moved_on_from_is_kept_only_if_it_was_asked_for_in_time_and_only_eight() {
    let (mut bench, mut states, mut tip) = (Bench::new(), States::default(), None);
    let mut in_time = Vec::new();
    for round in 1..=10 {
        let header = bench.grow(tip.as_ref(), round, &[Ledger::payment(1)]);
        bench.finalize(&header);
        bench.sync();
        bench.at(round / 10, 300 * u64::from(round % 10));
        states.review(&bench.cx, &bench.blocks);
        (1..round - 1).for_each(|height| drop(states.lend(&bench.cx, &bench.blocks, Height(height))));
        in_time.push(states.lend(&bench.cx, &bench.blocks, Height(round - 1)).is_some());
        tip = Some(header);
    }
    assert_eq!(in_time, [&[false][..], &[true; 8], &[false]].concat());
    let mut kept_in = |slot| {
        bench.at(slot, 0);
        states.review(&bench.cx, &bench.blocks);
        Vec::from_iter(
            (0..=10).filter(|&height| states.lend(&bench.cx, &bench.blocks, Height(height)).is_some()),
        )
    };
    assert_eq!([kept_in(3), kept_in(5)], [vec![1, 2, 3, 4, 5, 6, 7, 8, 10], vec![10]]);
}

#[test]
fn b821_peers_that_keep_asking_for_every_state_leave_each_landmark_its_place() {
    let (mut bench, mut states, mut tip) = (Bench::new(), States::default(), None);
    let mut lent = Vec::new();
    for round in 1..=40 {
        let header = bench.grow(tip.as_ref(), round, &[Ledger::payment(1)]);
        bench.finalize(tip.insert(header));
        bench.sync();
        bench.at(0, 240 * u64::from(round));
        states.review(&bench.cx, &bench.blocks);
        let is_lent = |height: &u32| states.lend(&bench.cx, &bench.blocks, Height(*height)).is_some();
        // The first landmark is not asked for until the second is due.
        lent = Vec::from_iter((1..=round.min(33)).filter(|&it| it != 16 || round > 30).filter(is_lent));
    }
    assert_eq!(lent, Vec::from_iter((1..=8).chain([16, 32])));
}

#[test]
fn a_state_that_nobody_asks_for_any_more_gives_its_place_to_a_later_one() {
    let (mut bench, mut states, mut tip) = (Bench::new(), States::default(), None);
    for round in 1..=12 {
        let header = bench.grow(tip.as_ref(), round, &[Ledger::payment(1)]);
        bench.finalize(&header);
        bench.sync();
        bench.at(0, 300 * u64::from(round));
        states.review(&bench.cx, &bench.blocks);
        // One peer goes on with the first state, and the others are soon done with theirs.
        for height in [1, round] {
            assert!(states.lend(&bench.cx, &bench.blocks, Height(height)).is_some());
        }
        tip = Some(header);
    }
    bench.at(3, 0);
    states.review(&bench.cx, &bench.blocks);
    let kept = (1..=12).filter(|&height| states.lend(&bench.cx, &bench.blocks, Height(height)).is_some());
    assert_eq!(Vec::from_iter(kept), [1, 6, 7, 8, 9, 10, 11, 12]);
}

/// B188. With so many bodies, executing them took longer than all the rest.
#[test]
fn a_validator_with_far_more_bodies_than_state_tries_the_last_state_ever_more_seldom_while_the_chain_moves() {
    let mut node = Behind::among_many();
    node.bench.cx.limits.backlog_bytes = 100;
    let tries = Vec::from_iter((11..64).filter_map(|slot| {
        node.bench.at(slot, 0);
        node.hear_of(slot, 1);
        let [_, aim, _, after_half_a_slot] = [0, 0, 2_001, 0].map(|ms| node.aim(ms));
        assert_eq!(after_half_a_slot.filter(|_| slot > 11), None);
        aim.map(|height| (slot, height))
    }));
    assert_eq!(
        tries,
        [(11, 11), (12, 12), (13, 13), (15, 15), (19, 16), (27, 16), (43, 32), (59, 48)],
        "B821"
    );
}

#[test]
fn among_a_thousand_peers_the_one_that_has_helped_is_asked_first_until_it_has_enough_to_do() {
    let mut node = Behind::new(40, Policy::VALIDATOR);
    node.bench.cx.peers = Peers::new(10_000, Some(ValidatorId(0)));
    let (helper, indices) = node.asked_for_pieces(0).swap_remove(0);
    node.receive(helper, shards(&Ledger::payment(1), &indices));
    node.bench.cx.limits = Limits::of(&fixture::PARAMETERS);
    let asked = (0..20).flat_map(|_| node.asked_for_pieces(8));
    assert_eq!(asked.filter(|(peer, _)| *peer == helper).count(), FIRST_REQUESTS + 1, "its window");
}

#[test]
fn an_informant_is_polled_once_and_never_in_place_of_a_peer_drawn_at_random() {
    let (mut node, informant) = (Behind::among_many(), ValidatorId(77));
    let mut polled = BTreeSet::new();
    for _ in 0..300 {
        node.catch_up.on_holder(informant, false);
        let peers = node.polled(2_001);
        assert!(peers.contains(&informant));
        polled.extend(peers);
    }
    assert!(polled.len() > 85);
    assert!(!node.fetch(499).iter().any(|(_, request)| matches!(request, Request::Poll { .. })));
    assert_eq!(node.polled(1).len(), 3);
}

#[test]
fn a_certified_block_that_is_missing_is_asked_for_at_once() {
    let mut node = Behind::among_many();
    node.bench.certify(fixture::justify(10, 11, 1));
    let request = Request::Pieces {
        source: Source::Headers { with_bodies: true, is_sparse: false },
        indices: vec![11],
    };
    assert_eq!(node.fetch(0).iter().filter(|(_, asked)| *asked == request).count(), 3);
}

#[test]
fn a_validator_gives_up_on_a_body_two_slots_after_one_denial_or_at_once_after_a_thirds() {
    let mut node = Behind::new(10, Policy::VALIDATOR);
    node.deny(1, 2);
    assert!(!node.gives_up_after(1_000), "only the next body can be denied");
    node.deny(1, 1);
    assert!(!node.gives_up_after(1) && node.gives_up_after(1));

    let mut node = Behind::new(10, Policy::VALIDATOR);
    (1..=2).for_each(|peer| node.deny(peer, 1));
    assert!(node.gives_up_after(0));
}

/// B135. No state has been saved since its root, and none will be until it votes.
#[test]
fn a_validator_that_gives_up_on_a_body_in_a_stall_takes_the_last_state_however_near_that_is() {
    let mut node = Behind::new(3, Policy::VALIDATOR);
    node.bench.cx.limits = Limits::of(&fixture::PARAMETERS);
    let wanted = |node: &Behind| node.catch_up.snapshot_wanted(&node.bench.cx, &node.bench.blocks);
    assert!(!node.gives_up_after(2) && wanted(&node).is_none());
    (1..=2).for_each(|peer| node.deny(peer, 1));
    assert!(node.gives_up_after(2));
    assert_eq!(wanted(&node), Some(Height(3)));
}

/// B67. The next body may be a lost block's, and the chain may need this vote for its sibling's descendants.
#[test]
fn only_a_follower_asks_for_a_late_body_alone() {
    for (policy, bodies) in [(Policy::VALIDATOR, 3), (Policy::FOLLOWER, 1)] {
        let mut node = Behind::new(3, policy);
        node.bench.cx.limits = Limits::of(&fixture::PARAMETERS);
        (0..100).for_each(|_| drop(node.fetch(100)));
        let round = |(_, request)| match request {
            Request::Pieces { source: Source::Shards { block, .. }, .. } => Some(block.round.0),
            Request::Pieces { source: Source::Bodies, indices } => Some(indices[0]),
            _ => None,
        };
        let asked: BTreeSet<_> = (0..100).flat_map(|_| node.fetch(100)).filter_map(round).collect();
        assert_eq!(asked.len(), bodies);
    }
}

#[test]
fn a_jump_of_the_clock_uses_up_no_patience() {
    let mut node = Behind::new(10, Policy::VALIDATOR);
    (1..=2).for_each(|peer| node.deny(peer, 1));
    node.catch_up.on_clock_jump();
    assert!(!node.gives_up_after(1_000));
}

#[test]
fn a_follower_gives_up_on_a_body_when_every_upstream_has_denied_it_or_30_slots_after_one_has() {
    let mut node = Behind::new(10, Policy::FOLLOWER);
    node.deny(1, 1);
    assert!(!node.gives_up_after(29) && node.gives_up_after(1));

    let mut node = Behind::new(10, Policy::FOLLOWER);
    (1..=2).for_each(|peer| node.deny(peer, 1));
    assert!(!node.gives_up_after(29));
    node.deny(3, 1);
    assert!(node.gives_up_after(0));
}

#[test]
fn a_node_is_fresh_only_once_it_is_oriented_and_level() {
    let (level, behind) = (Bench::new(), Behind::new(9, Policy::VALIDATOR).bench);
    let mut freshness = Freshness::default();
    let mut shortfall = |bench: &Bench, doubt| {
        freshness.review(&bench.cx, &bench.blocks, doubt, false);
        freshness.shortfall(&bench.cx, &bench.blocks)
    };
    assert_eq!(shortfall(&level, Some(Doubt::Unheard)), Some(Phase::Starting));
    assert_eq!(shortfall(&level, Some(Doubt::FewStores)), Some(Phase::CatchingUp));
    assert_eq!(shortfall(&level, None), None);
    assert_eq!(shortfall(&level, Some(Doubt::Unheard)), None, "a doubt does not return");
    assert_eq!(behind.blocks.anchor().checkpoint.round, Round(9));
    assert_eq!(shortfall(&behind, None), Some(Phase::CatchingUp));
}

/// Runs jobs until there are no more. Returns whom each was for, and how many had to cut a body into shards.
fn serve_all(bench: &mut Bench, serving: &mut Serving) -> (Vec<u16>, usize) {
    let (mut askers, mut cuts) = (Vec::new(), 0);
    loop {
        let effects = bench.effects();
        let is_one_piece =
            |sent: &(&Recipients, &Message)| matches!(sent.1, Message::Pieces(it) if it.len() == 1);
        assert!(effects.sent().iter().all(is_one_piece));
        let outcomes = effects.run_jobs();
        if outcomes.is_empty() {
            return (askers, cuts);
        }
        for outcome in outcomes {
            let Outcome::Served { to, served: Ok(served) } = outcome else {
                panic!("it does something else")
            };
            askers.push(to.0);
            cuts += usize::from(served.coded.is_some());
            serving.on_served(&mut bench.cx, &bench.blocks, to, served);
        }
    }
}

#[test]
fn a_peer_that_asks_once_is_served_before_those_that_ask_without_pause() {
    let (mut bench, mut serving) = (Bench::new(), Serving::default());
    for askers in [1..=3, 1..=3, 1..=3, 4..=4] {
        askers.for_each(|peer| {
            serving.on_request(&mut bench.cx, &bench.blocks, ValidatorId(peer), &Request::Fork)
        });
    }
    assert_eq!(serve_all(&mut bench, &mut serving).0, [1, 2, 3, 4, 1, 2, 3, 1, 2, 3]);
}

/// Each such request is charged as 27 kB that are read, of 70 MB at once and 6 MB a second for each 2 MB in a slot.
#[test]
fn a_peer_that_asks_without_end_is_rationed_even_if_it_finds_nothing() {
    assert_eq!(served_at_once_a_second_later_and_to_another(fixture::PARAMETERS), [2_632, 226, 2_632]);
    for (slot_bytes, later) in [(8_000_000, 902), (32_000_000, 1_253), (40_000_000, 1_253)] {
        let parameters = Parameters { slot_bytes, ..Parameters::DEFAULT };
        assert_eq!(served_at_once_a_second_later_and_to_another(parameters), [2_632, later, 2_632]);
    }
}

fn served_at_once_a_second_later_and_to_another(parameters: Parameters) -> [usize; 3] {
    let (mut bench, mut serving) = (Bench::on(&Ledger::with(parameters)), Serving::default());
    let request = Request::Pieces { source: Source::Bodies, indices: (0..16).collect() };
    let mut served = |peer, ms| {
        bench.cx.now = bench.blocks.anchor().date(&bench.cx.chain).time + ms;
        serving.resume(&mut bench.cx, &bench.blocks);
        let ask = |_| {
            serving.on_request(&mut bench.cx, &bench.blocks, ValidatorId(peer), &request);
            serve_all(&mut bench, &mut serving).0.len()
        };
        (0..3_000).map(ask).sum::<usize>()
    };
    [served(1, 0), served(1, 1_000), served(2, 1_000)]
}

/// B188. They were dropped, so the asker heard nothing and asked again.
#[test]
fn requests_that_wait_cannot_overdraw_the_ration_and_are_answered_as_it_is_paid_off() {
    let (mut bench, mut serving) = (Bench::new(), Serving::default());
    let request = Request::Pieces { source: Source::Bodies, indices: (0..16).collect() };
    let mut served = |at_once, ms| {
        bench.cx.now = bench.blocks.anchor().date(&bench.cx.chain).time + ms;
        (0..at_once).for_each(|_| serving.on_request(&mut bench.cx, &bench.blocks, ValidatorId(1), &request));
        let is_waiting = serving.resume(&mut bench.cx, &bench.blocks).is_some();
        (serve_all(&mut bench, &mut serving).0.len(), is_waiting)
    };
    let (singly, together) = ((0..2_600).map(|_| served(1, 0).0).sum::<usize>(), served(100, 0).0);
    assert_eq!(singly + together, 2_632);
    assert_eq!([0, 100, 1_000].map(|ms| served(0, ms)), [(0, true), (23, false), (45, false)]);
}

#[test]
fn old_blocks_take_half_of_a_burst_at_most_and_hold_up_no_other_request() {
    let (mut bench, mut serving) = (Bench::new(), Serving::default());
    let old = Source::Record { height: Height(1), block: bench.cx.chain.origin() };
    let mut served = |source| {
        let ask = |_| {
            let request = Request::Pieces { source, indices: (0..16).collect() };
            serving.on_request(&mut bench.cx, &bench.blocks, ValidatorId(1), &request);
            serve_all(&mut bench, &mut serving).0.len()
        };
        (0..3_000).map(ask).sum::<usize>()
    };
    assert_eq!([served(old), served(Source::Bodies)], [1_316; 2]);
}

#[test]
fn a_body_that_many_ask_for_is_cut_into_shards_once() {
    let (mut bench, mut serving, body) = (Bench::new(), Serving::default(), Ledger::large_body(1));
    let source = Source::Shards {
        block: bench.grow(None, 1, std::slice::from_ref(&body)).checkpoint(),
        body: body.name(),
    };
    bench.sync();
    let cuts = [1, 2, 3].map(|peer| {
        serving.on_request(
            &mut bench.cx,
            &bench.blocks,
            ValidatorId(peer),
            &Request::Pieces { source, indices: vec![0, 1] },
        );
        serve_all(&mut bench, &mut serving).1
    });
    assert_eq!(cuts, [1, 0, 0]);
}

#[test]
fn on_slow_links_a_node_that_lacks_much_asks_for_it_evenly_and_three_times_in_a_round_trip() {
    let asked_in_a_round_trip = |last_round, hop_ms| {
        let mut node = Behind::among_many();
        node.catch_up.set_hop(std::time::Duration::from_millis(hop_ms));
        node.bench.certify(fixture::justify(last_round - 1, last_round, 0));
        let is_for_headers = |(_, indices): &(_, Vec<u32>)| indices.len() == MAX_PIECES;
        let steps = (0..380).map(|_| node.asked_for_pieces(10).into_iter().filter(is_for_headers).count());
        steps.fold((0, 0), |(sum, most), count| (sum + count, count.max(most)))
    };
    let stripes = 100;
    let (requests, most_at_once) = asked_in_a_round_trip(16 * (stripes + 1), 1_900);
    assert!((5 * stripes / 2..=4 * stripes).contains(&(requests as u32)), "{requests}");
    assert!(most_at_once <= 3, "{most_at_once}");
    assert!(
        asked_in_a_round_trip(16 * (stripes + 1), 100).0 as u32 > 9 * stripes,
        "quick links lose no time"
    );
    assert!(asked_in_a_round_trip(16 * 8, 1_900).0 > 9 * 3 * 7, "nor do the last few");
}

/// B58. The hop is that of the links before a partition, and the node once flooded a thin link by it.
#[test]
fn slow_answers_slow_the_tries_down_but_only_to_the_promised_round_trip() {
    let [quick, slow, promised, dragged] = [100, 3_800, 4_000, 12_000].map(|after_ms| {
        let mut node = Behind::new(40, Policy::VALIDATOR);
        (node.bench.cx.peers, node.bench.cx.limits) =
            (Peers::new(100, Some(ValidatorId(0))), Limits::of(&fixture::PARAMETERS));
        let asked = node.asked_for_pieces(0);
        node.bench.cx.now = node.bench.cx.now + after_ms;
        for (peer, indices) in asked.into_iter().take(3) {
            node.receive(peer, shards(&Ledger::payment(1), &indices));
        }
        (0..300).map(|_| node.asked_for_pieces(10).len()).sum::<usize>()
    });
    assert!(3 * slow < quick, "{slow} requests, and {quick} on quick links");
    assert_eq!(promised, dragged);
}

/// B58. On slow links the pages that peers drop cost a round trip, and a faster pace makes them drop some.
#[test]
fn on_slow_links_a_state_is_asked_for_at_the_pace_of_one_peer() {
    let pages_in_a_second = |hop_ms| {
        let mut node = Behind::among_many();
        // So many that their windows hold nothing back.
        node.bench.cx.peers = Peers::new(1_200, Some(ValidatorId(0)));
        node.catch_up.set_hop(std::time::Duration::from_millis(hop_ms));
        node.hear_of(11, 1_000_000);
        let Bench { cx, blocks, .. } = &mut node.bench;
        for _ in 0..125 {
            cx.now = cx.now + 8;
            node.catch_up.fetch(cx, blocks, Some(Height(11))).unwrap();
        }
        let is_for_pages =
            |it: &(_, Request)| matches!(it.1, Request::Pieces { source: Source::Pages { .. }, .. });
        MAX_PIECES * node.bench.effects().asked().into_iter().filter(is_for_pages).count()
    };
    let mbit_s = [100, 1_900].map(|hop_ms| pages_in_a_second(hop_ms) as u64 * Piece::BYTES / 125_000);
    assert!(matches!(mbit_s, [190..=210, 95..=105]), "{mbit_s:?}");
}

/// B58. On slow links a request to a signer that is down costs a round trip, and one to a busy helper only a wait.
#[test]
fn among_many_helpers_one_that_signed_is_asked_however_busy_it_is() {
    let [few, many] = [7, 8].map(|helpers| {
        let mut node = Behind::new(40, Policy::VALIDATOR);
        node.bench.cx.peers = Peers::new(10_000, Some(ValidatorId(0)));
        let (_, request) = node.fetch(0).into_iter().rfind(|it| is_for_shards(&it.1)).unwrap();
        let Request::Pieces { indices, .. } = &request else { unreachable!() };
        for peer in (1..helpers).map(|it| 100 + it).chain([1]).map(ValidatorId) {
            node.catch_up.asking.ask(&mut node.bench.cx, peer, request.clone());
            node.receive(peer, shards(&Ledger::payment(1), indices));
        }
        node.bench.cx.limits = Limits::of(&fixture::PARAMETERS);
        node.catch_up.set_hop(std::time::Duration::from_millis(1_900));
        (0..150).flat_map(|_| node.asked_for_pieces(8)).filter(|(peer, _)| peer.0 == 1).count()
    });
    assert!(few <= 16 && many > 32, "{few} and {many}");
}

fn is_for_shards(request: &Request) -> bool {
    matches!(request, Request::Pieces { source: Source::Shards { .. }, .. })
}

/// B58. A thin link drops the end of each answer, and news hurries the polls.
#[test]
fn far_rounds_are_asked_for_twice_a_second_at_most_and_each_try_begins_elsewhere() {
    let (mut node, mut firsts) = (Behind::among_many(), Vec::new());
    node.fetch(1_200_000);
    for _ in 0..20 {
        node.catch_up.on_holder(ValidatorId(1), true);
        firsts.extend(node.fetch(100).into_iter().find_map(|(_, request)| match request {
            Request::Pieces { source: Source::Headers { with_bodies: false, .. }, indices } => {
                Some(indices[0])
            }
            _ => None,
        }));
    }
    assert_eq!((firsts.len(), BTreeSet::from_iter(&firsts).len()), (4, 4), "{firsts:?}");
}

/// B58. The next state's pages would crowd out the headers that it waits for.
#[test]
fn a_state_that_is_whole_gives_way_to_a_later_one_only_if_that_is_far_ahead() {
    let (mut node, mut ledger) = (Behind::among_many(), Ledger::new());
    (1..=10).for_each(|round| _ = ledger.grow(round, &[Ledger::payment(1)]));
    assert_eq!(node.aim(8_000), Some(10));
    for page in ledger.state(10).chunk(0).unwrap().pages() {
        let download = node.catch_up.download_of(node.headers[9].checkpoint()).unwrap();
        download.on_page(&mut node.bench.cx, ValidatorId(1), &page);
    }
    let aims = Vec::from_iter((1..=17).map(|later| {
        node.bench.at(10 + 10 * later, 0);
        node.hear_of(10 + 10 * later, 1);
        node.aim(0);
        node.aim(24_000).unwrap()
    }));
    assert_eq!(aims, [vec![10; 16], vec![27]].concat());
}

#[test]
fn b800_a_validator_that_leaves_while_it_joins_a_blocks_parts_fetches_that_block() {
    let mut node = Behind::new(1, Policy::VALIDATOR);
    node.catch_up.set_joining(vec![Round(1)]);
    assert_eq!(node.asked_for_pieces(0), []);
    node.catch_up.relink(Policy::FOLLOWER, 200);
    assert!(node.asked_for_pieces(1_000).iter().any(|(_, rounds)| rounds == &[1]));
}

#[test]
fn b661_a_gap_in_a_closed_epoch_is_filled() {
    let mut bench = Bench::new();
    let (first, mut batch) = (bench.cx.chain.clone(), tessel_store::Batch::default());
    let mut headers = fixture::branch(&first, 1..=100);
    let handover = fixture::handover(&first, headers.pop().unwrap(), first.next_terms(), 0);
    let closing = std::sync::Arc::new(handover.finality.header.clone());
    headers.iter().chain([&*closing]).for_each(|header| batch.anchor(header.clone().into()));
    batch.skip_to(closing, bench.blocks.root_state().clone());
    bench.cx.chain = first.after(&handover).unwrap().into();
    batch.handover(handover.into());
    bench.blocks.store().write(batch).unwrap();

    let mut node = Behind { bench: bench.restart(), catch_up: CatchUp::new(Policy::VALIDATOR, 200), headers };
    node.bench.at(101, 0);
    node.catch_up.fill_gaps(&mut node.bench.cx, &node.bench.blocks).unwrap();
    let Some(&(&Recipients::One(peer), _)) = node.bench.effects().sent().first() else {
        panic!("it asks nobody")
    };
    let header = node.headers[14].clone();
    let vote = tessel_protocol::Vote::Finalize { target: header.checkpoint() };
    let (justified, finalized) =
        (fixture::quorum(&first, header.link()), Some(fixture::quorum(&first, vote)));
    node.receive(peer, [Piece::Block(JustifiedBlock { header, justified, finalized, body: None }.into())]);
    node.bench.sync();
    assert_eq!(node.bench.blocks.store().finality_proof(Height(1)).unwrap().unwrap().certificate.vote, vote);
}

#[test]
fn b540_few_bodies_are_wanted_and_those_after_one_base_keep_out_none_after_another() {
    let mut node = Behind::new(300, Policy::FOLLOWER);
    let Bench { cx, blocks, .. } = &mut node.bench;
    cx.limits.prefetch_bytes = u64::MAX;
    let wants = node.catch_up.bodies_wanted(cx, blocks, &[Height(0), Height(200)]);
    let rounds = Vec::from_iter(wants.iter().map(|want| want.number));
    assert_eq!(rounds, Vec::from_iter((1..=64).chain(201..=264)));
}

#[test]
fn b674_peers_that_are_epochs_ahead_count_only_once_the_last_block_is_seconds_old() {
    let (mut bench, mut freshness) = (Bench::new(), Freshness::default());
    for (ms, expected) in [(3_000, None), (4_000, Some(Phase::CatchingUp))] {
        bench.cx.now = bench.blocks.anchor().date(&bench.cx.chain).time + ms;
        freshness.review(&bench.cx, &bench.blocks, None, true);
        assert_eq!(freshness.shortfall(&bench.cx, &bench.blocks), expected);
    }
}

#[test]
fn a_node_is_behind_by_the_final_blocks_that_it_knows_of_and_never_by_a_stalled_chain() {
    let (mut bench, mut freshness) = (Bench::new(), Freshness::default());
    bench.at(100, 0);
    freshness.review(&bench.cx, &bench.blocks, None, false);
    assert_eq!(freshness.behind_from(), None);

    let (first, began) = (bench.grow(None, 1, &[]), bench.cx.now);
    let second = bench.grow(Some(&first), 2, &[]);
    bench.sync();
    bench.finalize(&first);
    let writing = bench.start_write().unwrap();
    freshness.review(&bench.cx, &bench.blocks, None, false);
    bench.at(100, 200);
    bench.finalize(&second);
    freshness.review(&bench.cx, &bench.blocks, None, false);
    assert_eq!(freshness.behind_from(), Some(began + 300));

    bench.finish_write(writing);
    freshness.review(&bench.cx, &bench.blocks, None, false);
    assert_eq!(freshness.behind_from(), Some(began + 500));
    bench.sync();
    freshness.review(&bench.cx, &bench.blocks, None, false);
    assert_eq!(freshness.behind_from(), None);
}
