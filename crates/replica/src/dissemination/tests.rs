use tessel_consensus::{Consensus, Highest, LONGEST_RUN};
use tessel_network::shards::Body;
use tessel_protocol::{Certificate, Header, Rules, fixture};

use super::repairing::SILENCE_INTERVAL;
use super::*;
use crate::context::Context;
use crate::interface::Recipients;
use crate::message::{Message, Request};
use crate::notice::Notice;
use crate::testing::{Bench, Effects, Ledger};
use crate::work::Outcome;

mod chasing;
mod handing;
mod mending;
mod parts;

const SILENCE_MS: u64 = SILENCE_INTERVAL.as_millis();

const ME: ValidatorId = ValidatorId(0);

/// This part, with the chain and the rules that it reads, at the start of a round that another leads.
struct Rig {
    part: Dissemination,
    bench: Bench,
    rules: Consensus,
    round: Round,
    /// The round's leader, and a validator that is neither that nor this one.
    leader: ValidatorId,
    other: ValidatorId,
}

/// The rules of a validator that has just entered `round`.
fn rules_in(bench: &Bench, round: Round) -> Consensus {
    Consensus::new(
        Arc::clone(&bench.cx.chain),
        ME,
        bench.cx.now,
        Highest { skipped: round - 1, ..Highest::default() },
    )
}

impl Rig {
    fn new() -> Self {
        Self::from_round(10)
    }

    fn from_round(first: u32) -> Self {
        let mut bench = Bench::new();
        let round = (first..).map(Round).find(|&round| rules_in(&bench, round).leader(round) != ME).unwrap();
        bench.at(round.0, 0);
        bench.skip(round.0 - 1);
        bench.effects();
        let rules = rules_in(&bench, round);
        let leader = rules.leader(round);
        let other = (1..).map(ValidatorId).find(|&id| id != leader).unwrap();
        Self { part: Dissemination::new(&bench.cx.chain, ME), bench, rules, round, leader, other }
    }

    /// Makes a call and passes its notices on, as the router would. Returns the effects that are left.
    fn call(&mut self, call: impl FnOnce(&mut Dissemination, &mut Context, Outlook)) -> Effects {
        let outlook = Outlook { blocks: &self.bench.blocks, rules: &self.rules };
        call(&mut self.part, &mut self.bench.cx, outlook);
        let mut effects = self.bench.effects();
        for notice in std::mem::take(&mut effects.notices) {
            match notice {
                Notice::Proposal(proposal) => self.admit(*proposal),
                Notice::Candidate(header) => self.bench.blocks.add_candidate(header),
                Notice::Body { round, body } => self.bench.blocks.add_body(round, &body),
                other => effects.notices.push(other),
            }
        }
        effects
    }

    fn admit(&mut self, proposal: Proposal) {
        self.call(|it, cx, outlook| it.admit(cx, outlook, proposal));
    }

    fn header(&self, proposer: ValidatorId, body: &Body) -> Header {
        Header { proposer, ..self.bench.child(None, self.round.0, std::slice::from_ref(body)) }
    }

    fn propose(&mut self, header: &Header) -> Effects {
        let proposal = fixture::proposal(&self.bench.cx.chain, header.clone());
        self.call(|it, cx, outlook| it.on_proposal(cx, outlook, header.proposer, &proposal))
    }

    fn holds(&self, header: &Header) -> bool {
        self.bench.blocks.get(&header.checkpoint()).is_some()
    }

    /// Has every shard of a leader's body come from a relay, but for every third, which is this node's to relay.
    fn shards(&mut self, proposer: ValidatorId, body: &Body) -> Effects {
        let (_, shards) = Body::with_shards(&self.bench.cx.chain, self.round, proposer, body.bytes().clone());
        let relay = self.other;
        self.call(|it, cx, outlook| {
            for shard in shards {
                let from = if shard.index % 3 == 0 { proposer } else { relay };
                it.on_shard(cx, outlook, from, &Arc::new(Message::Shard(shard)));
            }
        })
    }

    /// Has the part do what is overdue at its next deadline.
    fn review(&mut self) -> Effects {
        self.bench.cx.now = self.part.deadline().unwrap();
        self.call(|it, cx, outlook| it.review(cx, outlook))
    }

    fn repair_after(&mut self, ms: u64) -> Effects {
        self.bench.at(self.round.0, ms);
        self.call(|it, cx, outlook| it.repair(cx, outlook))
    }
}

fn rebuilds(effects: Effects, body: &Body) -> bool {
    let is_it =
        |outcome: &Outcome| matches!(outcome, Outcome::Body { body: Some(rebuilt), .. } if rebuilt == body);
    effects.run_jobs().iter().any(is_it)
}

#[test]
fn nothing_is_taken_or_relayed_for_a_round_that_is_not_near_or_from_anyone_but_its_leader() {
    let (run, near) = (LONGEST_RUN as i32, NEAR_ROUNDS as i32);
    for ahead in [-near - 1, -near, near, near + 1, run, run + 1] {
        let (mut rig, body) = (Rig::new(), Ledger::large_body(1));
        rig.rules = rules_in(&rig.bench, Round(rig.round.0.saturating_add_signed(-ahead)));
        let (leaders, others) = (rig.header(rig.leader, &body), rig.header(rig.other, &body));
        rig.propose(&others);
        assert!(!rig.holds(&others) && rig.shards(rig.other, &body).is_empty());
        rig.propose(&leaders);
        assert_eq!(rig.holds(&leaders), (-near..=run).contains(&ahead), "{ahead} ahead");
        assert_eq!(rig.shards(rig.leader, &body).is_empty(), ahead.abs() > near, "{ahead} ahead");
    }
}

#[test]
fn a_named_body_is_rebuilt_from_its_shards_and_this_nodes_share_is_relayed_once() {
    let (mut rig, body) = (Rig::new(), Ledger::large_body(1));
    rig.propose(&rig.header(rig.leader, &body));
    let effects = rig.shards(rig.leader, &body);
    assert!(
        matches!(effects.sent()[..], [(&Recipients::One(back), _), (Recipients::Some(to), Message::Shard(_)), ..]
        if back == rig.leader && to.len() == rig.bench.cx.chain.size() - 2 && !to.contains(&rig.leader))
    );
    assert!(rebuilds(effects, &body));
    assert!(rig.shards(rig.leader, &body).is_empty());
}

#[test]
fn a_relay_serves_the_next_leader_first_and_then_the_signers_of_the_last_certificate() {
    for (slow, turn) in (1..4).map(ValidatorId).flat_map(|slow| (0..20).map(move |turn| (slow, turn))) {
        let mut rig = Rig::new();
        let (chain, round) = (Arc::clone(&rig.bench.cx.chain), rig.round + turn);
        let signers = chain.members().set_of(chain.validators().filter(|&it| it != slow));
        let certificate = Certificate { signers, ..fixture::quorum(&chain, fixture::justify(0, 1, 0)) };
        rig.bench.blocks.accept(&mut rig.bench.cx, certificate.verify(&chain).unwrap()).unwrap();
        (rig.round, rig.rules) = (round, rules_in(&rig.bench, round));
        let next = rig.rules.leader(round + 1);
        let effects = rig.shards(rig.rules.leader(round), &Ledger::large_body(1));
        let Some((Recipients::Some(to), _)) = effects.sent().pop() else { panic!("nothing was relayed") };
        assert!(!to[1..].contains(&next) && (slow == next || !to[..to.len() - 1].contains(&slow)), "{to:?}");
    }
}

#[test]
fn a_leaders_second_header_is_an_offence_and_is_not_held() {
    let mut rig = Rig::new();
    let headers = [1, 2].map(|fee| rig.header(rig.leader, &Ledger::payment(fee)));
    rig.propose(&headers[0]);
    assert!(rig.propose(&headers[0]).is_empty());
    assert!(matches!(rig.propose(&headers[1]).notices[..], [Notice::Conflict { .. }]));
    assert!(rig.holds(&headers[0]) && !rig.holds(&headers[1]));
}

#[test]
fn a_body_is_taken_beside_its_header_only_if_it_is_small_and_true() {
    let (small, large) = (Ledger::payment(1), Ledger::large_body(1));
    for (named, sent, is_taken) in
        [(&small, &small, true), (&small, &Ledger::payment(2), false), (&large, &large, false)]
    {
        let mut rig = Rig::new();
        let header = rig.header(rig.leader, named);
        rig.propose(&header);
        assert!(rig.call(|it, cx, outlook| it.on_inline_body(cx, outlook, &header, sent.bytes())).is_empty());
        assert_eq!(rig.bench.blocks.get(&header.checkpoint()).unwrap().is_whole(), is_taken);
    }
}

#[test]
fn a_missing_body_is_sought_after_each_silence_until_it_is_here() {
    for body in [Ledger::payment(1), Ledger::large_body(1)] {
        let mut rig = Rig::new();
        let (round, header) = (rig.round, rig.header(rig.leader, &body));
        rig.propose(&header);
        let first_ms = rig.rules.hop().as_millis() as u64 + SILENCE_MS;
        for due_ms in [first_ms, first_ms + SILENCE_MS] {
            assert!(rig.repair_after(due_ms - 1).is_empty());
            let effects = rig.repair_after(due_ms);
            if header.body.is_inline() {
                assert_eq!(effects.asked()[0].1, Request::Proposal { round });
            } else {
                assert!(
                    matches!(effects.notices[..], [Notice::Stalled(block)] if block == header.checkpoint())
                );
            }
        }
        rig.call(|it, cx, _| it.on_body(cx, round, body));
        assert!(rig.repair_after(first_ms + 2 * SILENCE_MS).is_empty() && rig.part.deadline().is_none());
    }
}

#[test]
fn a_peer_that_asks_for_a_proposal_gets_no_large_body_and_only_so_many_answers() {
    let (mut rig, body) = (Rig::new(), Ledger::large_body(1));
    let round = rig.round;
    rig.propose(&rig.header(rig.leader, &body));
    rig.call(|it, cx, _| it.on_body(cx, round, body));
    for peer in [rig.other, rig.leader] {
        let effects = rig.call(|it, cx, seen| (0..100).for_each(|_| it.tell_proposal(cx, seen, peer, round)));
        assert_eq!(effects.sent().len(), 8);
        assert!(effects.sent().iter().all(|sent| matches!(sent.1, Message::Proposal { body: None, .. })));
    }
}

#[test]
fn only_the_body_that_the_first_header_names_is_gathered_even_if_its_shards_came_first() {
    let (mut rig, bodies) = (Rig::new(), [1, 2].map(Ledger::large_body));
    let [first, second] =
        bodies.each_ref().map(|body| fixture::proposal(&rig.bench.cx.chain, rig.header(rig.leader, body)));
    assert!(!rebuilds(rig.shards(rig.leader, &bodies[0]), &bodies[0]));
    assert!(rebuilds(rig.call(|it, cx, outlook| it.admit(cx, outlook, first)), &bodies[0]));
    rig.propose(&second.header);
    assert!(!rebuilds(rig.shards(rig.leader, &bodies[1]), &bodies[1]));
}

#[test]
fn a_body_whose_header_came_long_before_its_round_is_sought_once_that_begins() {
    let (mut rig, body) = (Rig::new(), Ledger::large_body(1));
    let round = (rig.round.0 + 3..).map(Round).find(|&round| rig.rules.leader(round) != ME).unwrap();
    let header = Header { proposer: rig.rules.leader(round), ..rig.bench.child(None, round.0, &[body]) };
    rig.propose(&header);
    assert!(rig.holds(&header));
    rig.repair_after(1_000);
    rig.bench.skip(round.0 - 1);
    rig.bench.effects();
    rig.rules = rules_in(&rig.bench, round);
    rig.call(|it, _, _| it.enter(round));
    rig.propose(&header);
    let is_sought = |effects: Effects| matches!(effects.notices[..], [Notice::Stalled(_)]);
    assert!((1_001..3_000).any(|ms| is_sought(rig.repair_after(ms))));
}

#[test]
fn a_body_that_no_block_has_room_for_is_neither_relayed_nor_gathered() {
    for (bytes, beats_since_final, is_relayed, is_gathered) in [
        (498_000, 1, true, true),
        (998_000, 1, true, false),
        (1_998_000, 1, false, false),
        (1_998_000, 4, true, true),
    ] {
        let (mut rig, body) = (Rig::new(), Body::new(Rules::V4, vec![7; bytes].into()));
        let beat = rig.bench.cx.chain.beat_at(rig.bench.cx.now) - 1;
        let parent = Header { beat, ..rig.bench.child(None, rig.round.0 - 1, &[]) };
        rig.bench.offer(&parent, &[]);
        rig.bench.certify(parent.link());
        rig.bench.finalize(&parent);
        rig.bench.effects();
        let child = fixture::header(&rig.bench.cx.chain, Some(&parent), rig.round.0);
        let child =
            Header { proposer: rig.leader, beat: beat + beats_since_final, body: body.name(), ..child };
        rig.bench.cx.now = rig.bench.cx.chain.time_of(child.beat);
        rig.propose(&child);
        let effects = rig.shards(rig.leader, &body);
        assert_eq!(!effects.sent().is_empty(), is_relayed, "{bytes} bytes");
        assert_eq!(rebuilds(effects, &body), is_gathered, "{bytes} bytes");
    }
}
