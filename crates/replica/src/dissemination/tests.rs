use tessel_consensus::timetable::PRESENT;
use tessel_consensus::{Call, Consensus, Signal};
use tessel_protocol::{Header, fixture};

use super::repairing::SILENCE_INTERVAL;
use super::*;
use crate::context::Context;
use crate::interface::{Output, Recipients};
use crate::message::{Message, Request};
use crate::notice::Notice;
use crate::testing::{Bench, Effects, Ledger};
use crate::work::{Inputs, Outcome};

const SILENCE_MS: u64 = SILENCE_INTERVAL.as_millis();

const ME: ValidatorId = ValidatorId(0);

/// This part, with the chain and the rules that it reads, at the start of a round that others lead.
struct Rig {
    part: Dissemination,
    bench: Bench,
    rules: Consensus,
    round: Round,
    /// The round's two best leaders, and a validator that is neither.
    first: ValidatorId,
    second: ValidatorId,
    other: ValidatorId,
}

impl Rig {
    fn new() -> Self {
        let mut bench = Bench::new();
        let rules = Consensus::new(Arc::clone(&bench.cx.chain), ME);
        let round = (10..).map(Round).find(|&round| !rules.leaders(round)[..2].contains(&ME)).unwrap();
        let (first, second) = (rules.leaders(round)[0], rules.leaders(round)[1]);
        let other = (1..).map(ValidatorId).find(|id| ![first, second].contains(id)).unwrap();
        bench.at(round.0, 0);
        Self { part: Dissemination::new(&bench.cx.chain, ME), bench, rules, round, first, second, other }
    }

    /// Makes a call and passes its notices on, as the router would. Returns the effects that are left.
    fn call(&mut self, call: impl FnOnce(&mut Dissemination, &mut Context, Outlook)) -> Effects {
        let outlook = Outlook { blocks: &self.bench.blocks, rules: &self.rules, reached: None };
        call(&mut self.part, &mut self.bench.cx, outlook);
        let mut effects = self.bench.effects();
        for notice in std::mem::take(&mut effects.notices) {
            match notice {
                Notice::Proposal(proposal) => self.admit(*proposal),
                Notice::Candidate(header) => self.bench.blocks.add_candidate(header),
                Notice::Part { round, part } => self.bench.blocks.add_part(round, &part),
                Notice::PassedOver(checkpoint) => self.bench.blocks.pass_over(checkpoint),
                other => effects.notices.push(other),
            }
        }
        effects
    }

    fn admit(&mut self, proposal: Proposal) {
        self.call(|it, cx, outlook| it.admit(cx, outlook, proposal));
    }

    fn present(&mut self, leader: ValidatorId) {
        let signal = Signal::Present { round: self.round, call: Call::First, head: Round(0) };
        self.rules.receive(self.bench.cx.now, leader, &signal, &mut Vec::new());
    }

    fn header(&self, proposer: ValidatorId, part: &Part) -> Header {
        Header { proposer, ..self.bench.child(None, self.round.0, std::slice::from_ref(part)) }
    }

    fn propose(&mut self, header: &Header) -> Effects {
        let proposal = fixture::proposal(&self.bench.cx.chain, header.clone());
        self.call(|it, cx, outlook| it.on_proposal(cx, outlook, header.proposer, &proposal))
    }

    fn holds(&self, header: &Header) -> bool {
        self.bench.blocks.get(&header.checkpoint()).is_some()
    }

    fn preview(&mut self, from: ValidatorId, part: &Part) {
        let named = Inputs { parent: self.bench.blocks.head(), round: self.round, parts: vec![part.name()] };
        self.call(|it, cx, outlook| it.on_preview(cx, outlook, from, named));
    }

    /// Has every shard of a leader's part come from its relay, or from the leader if that is this node.
    fn shards(&mut self, proposer: ValidatorId, part: &Part) -> Effects {
        let (_, shards) = Part::with_shards(&self.bench.cx.chain, self.round, proposer, part.bytes().clone());
        self.call(|it, cx, outlook| {
            for (relay, shard) in shards {
                let from = if relay == ME { proposer } else { relay };
                it.on_shard(cx, outlook, from, &Arc::new(Message::Shard(shard)));
            }
        })
    }

    /// Whether a whole part from this peer goes to a worker.
    fn takes_whole(&mut self, from: ValidatorId, header: &Header, part: &Part) -> bool {
        let effects = self.call(|it, cx, seen| it.on_parts(cx, seen, from, header, &[part.bytes().clone()]));
        matches!(effects.outputs[..], [Output::Work(_)])
    }

    fn repair_after(&mut self, ms: u64) -> Vec<(ValidatorId, Request)> {
        self.bench.at(self.round.0, ms);
        self.call(|it, cx, outlook| it.repair(cx, outlook)).asked()
    }
}

fn rebuilds(effects: Effects, part: &Part) -> bool {
    let is_it = |outcome: &Outcome| matches!(outcome, Outcome::Parts { parts, .. } if parts.contains(part));
    effects.run_jobs().iter().any(is_it)
}

#[test]
fn nothing_is_taken_or_relayed_for_a_slot_that_is_not_current_or_from_a_stand_in_too_early() {
    let (mut rig, part) = (Rig::new(), Ledger::large_part(1));
    let (firsts, seconds) = (rig.header(rig.first, &part), rig.header(rig.second, &part));
    for round in [rig.round.0 - 2, rig.round.0 + CURRENT_ROUNDS + 1] {
        rig.bench.at(round, 0);
        rig.propose(&firsts);
        assert!(!rig.holds(&firsts) && rig.shards(rig.first, &part).is_empty());
    }
    rig.bench.at(rig.round.0 - 1, rig.bench.cx.chain.slot_ms() - PRESENT.as_millis().unsigned_abs() - 300);
    rig.propose(&seconds);
    rig.propose(&firsts);
    assert!(rig.holds(&firsts) && !rig.holds(&seconds));
}

#[test]
fn a_named_part_is_rebuilt_from_its_shards_and_this_nodes_share_is_relayed_once() {
    let (mut rig, part) = (Rig::new(), Ledger::large_part(1));
    rig.propose(&rig.header(rig.first, &part));
    let effects = rig.shards(rig.first, &part);
    assert!(matches!(effects.sent()[..], [(Recipients::Everyone, Message::Shard(_)), ..]));
    assert!(rebuilds(effects, &part));
    assert!(rig.shards(rig.first, &part).is_empty());
}

#[test]
fn a_better_steward_has_a_worse_ones_block_passed_over_unless_it_is_valid_or_certified() {
    let part = Ledger::large_part(1);
    for (is_valid, is_certified) in [(false, false), (true, false), (false, true)] {
        let mut rig = Rig::new();
        let worse = rig.header(rig.second, &part);
        rig.propose(&worse);
        if is_valid {
            rig.bench.blocks.add_part(rig.round, &part);
            rig.bench.execute(&worse);
        }
        if is_certified {
            rig.bench.certify(worse.link());
        }
        rig.present(rig.first);
        rig.propose(&rig.header(rig.first, &Ledger::large_part(2)));
        assert_eq!(rig.holds(&worse), is_valid || is_certified);
        assert!(rig.shards(rig.second, &part).is_empty());
    }
}

#[test]
fn a_stewards_second_header_is_an_offence_and_is_not_held() {
    let mut rig = Rig::new();
    let headers = [1, 2].map(|fee| rig.header(rig.first, &Ledger::payment(fee)));
    rig.propose(&headers[0]);
    assert!(rig.propose(&headers[0]).is_empty());
    assert!(matches!(rig.propose(&headers[1]).notices[..], [Notice::Conflict { .. }]));

    // Nor after the clock has jumped away and back, which makes this part forget the first.
    rig.part.enter(rig.round + 100);
    rig.propose(&headers[1]);
    assert!(rig.holds(&headers[0]) && !rig.holds(&headers[1]));
}

#[test]
fn a_whole_part_is_taken_once_from_its_proposer_and_once_from_a_peer_that_was_asked() {
    let (mut rig, part) = (Rig::new(), Ledger::large_part(1));
    let header = rig.header(rig.first, &part);
    rig.propose(&header);
    assert!(!rig.takes_whole(rig.other, &header, &part));
    assert!(rig.takes_whole(rig.first, &header, &part) && !rig.takes_whole(rig.first, &header, &part));
    assert!(rig.repair_after(SILENCE_MS).iter().any(|(peer, _)| *peer == rig.other));
    assert!(rig.takes_whole(rig.other, &header, &part) && !rig.takes_whole(rig.other, &header, &part));
}

#[test]
fn missing_parts_are_asked_for_after_each_silence_until_they_are_here() {
    let (mut rig, part) = (Rig::new(), Ledger::large_part(1));
    let round = rig.round;
    rig.propose(&rig.header(rig.first, &part));
    for due_ms in [SILENCE_MS, 2 * SILENCE_MS] {
        assert_eq!(rig.repair_after(due_ms - 1), []);
        assert_eq!(rig.repair_after(due_ms)[0].1, Request::Proposal { round, parts: vec![part.name()] });
    }
    rig.call(|it, cx, _| it.on_part(cx, round, part));
    assert_eq!((rig.repair_after(3 * SILENCE_MS), rig.part.deadline()), (vec![], None));
}

#[test]
fn each_peer_is_sent_a_slots_body_once() {
    let (mut rig, part) = (Rig::new(), Ledger::large_part(1));
    let (round, wanted) = (rig.round, [part.name()]);
    rig.propose(&rig.header(rig.first, &part));
    rig.call(|it, cx, _| it.on_part(cx, round, part));
    let answers = [rig.other, rig.other, rig.second]
        .map(|peer| rig.call(|it, cx, seen| it.tell_proposal(cx, seen, peer, round, &wanted)).sent().len());
    assert_eq!(answers, [1, 0, 1]);
}

#[test]
fn parts_are_gathered_for_one_preview_of_the_best_steward_that_is_present() {
    let (mut rig, parts) = (Rig::new(), [1, 2, 3].map(Ledger::large_part));
    rig.present(rig.first);
    rig.preview(rig.second, &parts[0]);
    assert_eq!(rig.part.previews.proposer(rig.round), None);
    rig.preview(rig.first, &parts[1]);
    rig.preview(rig.first, &parts[2]);
    assert!(rebuilds(rig.shards(rig.first, &parts[1]), &parts[1]));
    assert!(!rebuilds(rig.shards(rig.first, &parts[2]), &parts[2]), "a preview can only grow");
}

#[test]
fn a_header_gets_the_parts_that_came_for_its_preview() {
    let (mut rig, part) = (Rig::new(), Ledger::large_part(1));
    let (round, header) = (rig.round, rig.header(rig.first, &part));
    rig.present(rig.first);
    rig.preview(rig.first, &part);
    rig.call(|it, cx, _| it.on_part(cx, round, part));
    rig.propose(&header);
    assert!(rig.bench.blocks.get(&header.checkpoint()).unwrap().is_whole());
}
