use tessel_protocol::{Slot, fixture};

use super::*;

#[path = "../../tests/stage/status.rs"]
mod status;

const ME: ValidatorId = ValidatorId(0);
const CALL: Duration = Duration::from_secs(1);

/// One validator's attendance, on a chain with slots of 4 s.
struct Watcher {
    attendance: Attendance,
    status: Status,
    now: Instant,
    pings: usize,
}

fn pong(can_lead: bool) -> Message {
    Message::Signal {
        signal: Signal::Pong { sent: MARK, leads_from: can_lead.then_some(Round(0)) },
        best: None,
    }
}

/// Any message that says nothing but that its sender is alive.
const CHATTER: Message = Message::Ask(tessel_replica::Request::Fork);

impl Watcher {
    fn new(validators: u16) -> Self {
        let (chain, now) = (Arc::new(Chain::new(fixture::genesis(validators)).unwrap()), Instant::now());
        assert_eq!(chain.slot_duration(), CALLS_PER_SLOT * CALL);
        let status = Status { validator: Some(ME), ..status::at_genesis(&chain) };
        Self { attendance: Attendance::new(chain, now), status, now, pings: 0 }
    }

    fn stall(&mut self) {
        self.status.slot = Slot(READY_WITHIN_SLOTS + 1);
    }

    /// A second passes. `answer` says whether a peer that is pinged can vote, if it answers at all.
    fn second(&mut self, mut answer: impl FnMut(u16) -> Option<bool>) {
        self.now += CALL;
        for peer in self.attendance.call(self.now, &self.status).unwrap() {
            self.pings += 1;
            answer(peer.0).into_iter().for_each(|it| self.attendance.on_message(self.now, peer, &pong(it)));
        }
    }

    fn certify(&mut self, round: u32, signers: impl IntoIterator<Item = u16>) {
        let signers = Signers::of(self.attendance.peers.len(), signers.into_iter().map(ValidatorId));
        let accepted = Output::Event(Event::Accepted { vote: fixture::finalize(round, 0), signers });
        self.attendance.on_output(self.now, &accepted, &self.status);
    }

    fn hear(&mut self, peers: impl IntoIterator<Item = u16>, message: &Message) {
        peers.into_iter().for_each(|peer| self.attendance.on_message(self.now, ValidatorId(peer), message));
    }

    fn with(&self, presence: Presence) -> Vec<u16> {
        self.attendance.report(self.now, &self.status).with(presence).map(|it| it.0).collect()
    }

    fn own_votes(&self) -> Option<OwnVotes> {
        self.attendance.report(self.now, &self.status).own_votes
    }
}

#[test]
fn the_dead_are_found_in_three_slots_and_are_not_voting_until_they_say_so() {
    let mut it = Watcher::new(4);
    it.certify(1, 0..4);
    (0..12).for_each(|_| it.second(|peer| (peer == 1).then_some(true)));
    assert_eq!((it.with(Presence::Voting), it.with(Presence::Silent)), (vec![0, 1], vec![2, 3]));
    it.hear([2], &CHATTER);
    assert_eq!(it.with(Presence::Up), [2]);
    for _ in 0..4 {
        it.hear([2], &CHATTER);
        it.second(|peer| (peer < 3).then_some(true));
    }
    assert_eq!(it.with(Presence::Voting), [0, 1, 2]);
}

#[test]
fn losing_every_other_answer_makes_nobody_silent() {
    let (mut it, mut is_lost) = (Watcher::new(2), false);
    for _ in 0..100 {
        it.second(|_| {
            is_lost = !is_lost;
            (!is_lost).then_some(true)
        });
        assert_eq!(it.with(Presence::Silent), [0; 0]);
    }
    assert!(it.pings >= 20);
}

#[test]
fn old_certificates_raise_nobody_from_the_dead() {
    let mut it = Watcher::new(4);
    it.certify(5, 0..3);
    (0..12).for_each(|_| it.second(|_| None));
    it.certify(4, 0..4);
    it.status.phase = Phase::CatchingUp;
    it.certify(6, 0..4);
    assert_eq!(it.with(Presence::Silent), [1, 2, 3]);
}

#[test]
fn among_1200_a_stall_is_explained_in_a_minute_with_no_help_from_the_rules() {
    let mut it = Watcher::new(1_200);
    it.hear(1..1_200, &pong(true));
    (0..20).for_each(|_| it.second(|_| None));
    it.stall();
    (0..60).for_each(|_| it.second(|peer| (peer % 3 != 1).then_some(peer != 2)));
    assert_eq!(it.with(Presence::Silent), Vec::from_iter((1..1_200).step_by(3)));
    assert_eq!((it.with(Presence::Up), it.with(Presence::Voting).len()), (vec![2], 799));
    assert!(it.pings <= 60 * 32 + 4);
}

#[test]
fn among_1200_an_idle_chain_costs_four_pings_a_second_and_a_busy_one_one_in_five_slots() {
    let mut it = Watcher::new(1_200);
    for round in 1..=110 {
        it.certify(round, 0..800);
        it.second(|peer| (peer != 1_199).then_some(true));
    }
    assert_eq!((it.with(Presence::Silent), it.with(Presence::Voting).len()), (vec![1_199], 1_199));
    assert!(it.pings <= 110 * 4);
    it.hear([1_199], &pong(true));
    it.pings = 0;
    for second in 0..100 {
        it.hear((1..1_200).filter(|peer| peer % 10 == second % 10), &CHATTER);
        it.pings *= usize::from(second > 10);
        it.second(|_| Some(true));
    }
    assert!(it.pings <= 5);
}

#[test]
fn a_validator_tells_votes_that_are_late_from_votes_that_are_lost() {
    let mut it = Watcher::new(4);
    it.certify(1, 0..3);
    assert_eq!(it.own_votes(), Some(OwnVotes::Counted));
    for round in 2..42 {
        it.certify(round, 1..4);
        it.second(|_| Some(true));
    }
    assert_eq!(it.own_votes(), Some(OwnVotes::Late));
    // As a collector it counts its own vote, though nobody else gets it.
    for round in 42..82 {
        it.certify(round, 0..3);
        it.second(|_| None);
    }
    assert_eq!(it.own_votes(), Some(OwnVotes::Unheard));
    it.hear([1], &pong(true));
    it.stall();
    assert_eq!(it.own_votes(), Some(OwnVotes::NoQuorum));
    it.status.phase = Phase::CatchingUp;
    assert_eq!(it.own_votes(), Some(OwnVotes::NotSigning));
}

#[test]
fn a_follower_asks_nobody_and_forgets_who_signed() {
    let mut it = Watcher::new(4);
    it.status.validator = None;
    it.certify(1, 1..4);
    assert_eq!((it.with(Presence::Voting), it.own_votes()), (vec![1, 2, 3], None));
    (0..20).for_each(|_| it.second(|_| None));
    assert_eq!((it.with(Presence::Unknown).len(), it.pings), (4, 0));
}
