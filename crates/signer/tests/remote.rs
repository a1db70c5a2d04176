//! A remote signer, against nodes that lie, repeat themselves and overlap.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tessel_protocol::fixture::{self, Credulous, checkpoint, finalize, justify};
use tessel_protocol::{
    Chain, Handover, Hash, Marks, Offence, Parameters, Round, Statement, ValidatorId, Vote,
};
use tessel_signer::remote::{
    Briefing, Call, Ending, Errand, Fork, Notice, Order, Proof, Pulse, Reply, Report, Served, Service,
    Session,
};
use tessel_signer::{Answer, Assurance, MemoryMedium, Request, Signer};

const ME: ValidatorId = ValidatorId(0);

struct Rig {
    service: Service,
    chain: Arc<Chain>,
    disk: MemoryMedium,
}

fn genesis() -> Arc<Chain> {
    Chain::new(fixture::genesis_with(4, Parameters::DEFAULT.with_epoch_slots(5))).unwrap().into()
}

fn open(chain: &Arc<Chain>, disk: &MemoryMedium) -> Signer {
    Signer::open(chain.at_genesis().clone().into(), ME, Box::new(fixture::key(0)), Box::new(disk.clone()))
        .unwrap()
}

/// Here the challenge itself stands for the way from it to a block.
fn serving(signer: Signer) -> Service {
    Service::new(signer, || Hash(rand::random()), |_, _, challenge, stamping| challenge.0 == stamping)
}

fn closing(chain: &Chain, round: u32) -> Handover {
    fixture::handover(chain, fixture::header(chain, None, round), chain.next_terms(), 0)
}

impl Rig {
    fn on(chain: Arc<Chain>, has_record: bool) -> Self {
        let disk = MemoryMedium::default();
        let mut signer = open(&chain, &disk);
        if has_record {
            signer.found().unwrap();
        }
        Self { service: serving(signer), chain, disk }
    }

    fn founded() -> Self {
        Self::on(genesis(), true)
    }

    /// With no mirror, as after a reboot.
    fn restart(&mut self) {
        self.service = serving(open(&self.chain, &self.disk));
    }

    fn pulse(&mut self, node: u64, pulse: Pulse) -> Option<Session> {
        self.call(node, Call::Pulse(pulse)).session
    }

    fn call(&mut self, node: u64, call: Call) -> Notice {
        let Ok(Reply::Notice(notice)) = self.service.handle(node, call) else { panic!() };
        notice
    }

    /// A block of this round, and a certificate of that one.
    fn proof(&mut self, chain: &Chain, round: u32, later: u32) -> Proof {
        let challenge = self.call(0, Call::Pulse(Pulse::default())).challenge.unwrap_or(Hash::ZERO);
        let block = fixture::feed_block(chain, &[fixture::header(chain, None, round)]).finality;
        Proof { block, stamping: challenge.0.into(), later: Some(fixture::quorum(chain, finalize(later, 0))) }
    }

    fn prove(&mut self, proof: &Proof) -> bool {
        self.call(0, Call::Prove(proof.clone().into())).challenge.is_none()
    }

    fn seize(&mut self, node: u64) -> Session {
        (0..100).find_map(|_| self.pulse(node, Pulse::default())).unwrap()
    }

    fn errand(&self, session: Session, ended: Option<u32>, order: Order) -> Errand {
        let ending = ended.map(|round| Ending::Certified(fixture::quorum(&self.chain, finalize(round, 0))));
        Errand { session, epoch: self.chain.epoch().id(), ending, order }
    }

    fn send(&mut self, node: u64, errand: Errand) -> Option<Served> {
        match self.service.handle(node, Call::Errand(errand.into())).unwrap() {
            Reply::Served(served) => Some(*served),
            _ => None,
        }
    }

    fn order(&mut self, ended: Option<u32>, order: Order) -> Result<Answer, String> {
        let session = self.seize(0);
        self.send(0, self.errand(session, ended, order)).unwrap().answer
    }

    fn ask(&mut self, ended: Option<u32>, request: Request) -> Result<Answer, String> {
        self.order(ended, Order::Ask(request))
    }

    fn marks(&self) -> Option<Marks> {
        self.service.signer().marks()
    }
}

#[test]
fn an_errand_of_an_earlier_session_is_not_served_even_if_its_node_is_active_again() {
    let mut rig = Rig::founded();
    let first = rig.seize(0);
    let late = rig.errand(first, None, Order::Ask(Request::SignVote(justify(0, 1, 0))));
    rig.seize(1);
    assert_eq!(rig.send(0, late.clone()), None);
    rig.seize(0);
    assert_eq!(rig.send(0, late.clone()), None);
    rig.restart();
    rig.seize(0);
    assert_eq!((rig.send(0, late), rig.marks()), (None, Some(Marks::default())));
}

#[test]
fn a_standby_takes_over_only_from_a_node_that_is_silent_behind_or_unheard() {
    let at = |round| Pulse { round: Round(round), ..Pulse::default() };
    let pulses_until_it_does = |active: &dyn Fn(u32) -> Option<Pulse>, standby: &dyn Fn(u32) -> Pulse| {
        let mut rig = Rig::founded();
        rig.seize(0);
        (1..1_000).find(|&beat| {
            active(beat).into_iter().for_each(|pulse| _ = rig.pulse(0, pulse));
            rig.pulse(1, standby(beat)).is_some()
        })
    };
    let unheard = |beat| Some(Pulse { is_unheard: true, ..at(beat) });
    assert_eq!(pulses_until_it_does(&|beat| Some(at(beat)), &|beat| at(beat + 3)), None);
    assert_eq!(pulses_until_it_does(&|_| None, &at), Some(20));
    assert_eq!(pulses_until_it_does(&|beat| Some(at(beat.min(300))), &at), Some(307));
    assert_eq!(pulses_until_it_does(&unheard, &at), Some(80), "peers need time to move");
    assert_eq!(pulses_until_it_does(&|_| unheard(5), &|_| at(5)), Some(80), "the chain may need the seat");
}

#[test]
fn two_nodes_that_are_both_unheard_get_ever_longer_turns() {
    let (mut rig, mut active) = (Rig::founded(), 0);
    rig.seize(active);
    let mut turn = |well_for: u32| {
        let pulses = (1..).find(|&beat| {
            rig.pulse(active, Pulse { is_unheard: beat > well_for, ..Pulse::default() });
            rig.pulse(1 - active, Pulse::default()).is_some()
        });
        active = 1 - active;
        pulses.unwrap()
    };
    assert_eq!([0, 0, 0, 100, 0].map(&mut turn), [80, 160, 320, 104, 160]);
}

fn report(kept: u32, round: u32) -> Report {
    Report {
        pulse: Pulse { round: Round(round), ..Pulse::default() },
        kept: Round(kept),
        ..Report::default()
    }
}

fn unable(report: Report) -> Report {
    Report { is_unable: true, ..report }
}

impl Rig {
    /// Node 0 is active, and has had a keep vote of this round signed.
    fn that_keeps(round: u32) -> Self {
        let mut rig = Self::founded();
        rig.ask(Some(round), Request::SignKeep(Round(round))).unwrap();
        rig
    }

    fn brief(&mut self, node: u64, report: &Report) -> Briefing {
        let Ok(Reply::Briefing(it)) = self.service.handle(node, Call::Report(report.clone().into())) else {
            panic!()
        };
        *it
    }

    /// After how many of its pulses the other node has the session, while the two go on saying the same.
    fn turn(&mut self, active: u64, calls: &[Call; 2]) -> Option<u32> {
        let mut session =
            |node: u64| self.service.handle(node, calls[node as usize].clone()).unwrap().notice()?.session;
        (1..3_000).find(|_| {
            assert!(session(active).is_some());
            session(1 - active).is_some()
        })
    }
}

fn reports(both: [Report; 2]) -> [Call; 2] {
    both.map(|it| Call::Report(it.into()))
}

#[test]
fn b2042_the_node_with_the_kept_block_takes_over_and_stays_though_skips_have_taken_the_other_ahead() {
    let (mut rig, both) = (Rig::that_keeps(10), reports([report(10, 11), report(9, 30)]));
    rig.seize(1);
    assert_eq!([1, 0].map(|active| rig.turn(active, &both)), [Some(80), None]);
}

#[test]
fn b2042_nodes_that_each_have_a_part_of_the_promise_take_turns_until_one_has_all() {
    let (mut rig, both) = (Rig::that_keeps(10), reports([report(10, 11), report(9, 30)]));
    rig.ask(Some(29), Request::NoteSkip(Round(37))).unwrap();
    assert_eq!(
        [0, 1, 0, 1, 0, 1].map(|active| rig.turn(active, &both).unwrap()),
        [80, 160, 320, 640, 640, 640]
    );
    assert_eq!(rig.turn(0, &reports([report(10, 30), report(9, 30)])), None);
}

#[test]
fn b2042_a_standby_that_has_more_than_was_promised_or_no_more_of_it_waits() {
    let turn = |both| Rig::that_keeps(10).turn(0, &reports(both));
    assert_eq!(turn([report(10, 11), report(13, 14)]), None);
    assert_eq!(turn([report(8, 11), report(8, 11)]), None);
    assert_eq!(turn([report(8, 11), report(9, 11)]), Some(80));
}

#[test]
fn b2042_nodes_that_do_not_say_what_they_keep_take_turns_until_one_has_voted_to_keep_it() {
    let (mut rig, both) = (Rig::that_keeps(10), [11, 11].map(|round| Call::Pulse(report(0, round).pulse)));
    rig.seize(1);
    assert_eq!(rig.turn(1, &both), Some(80));
    rig.ask(None, Request::SignKeep(Round(10))).unwrap();
    assert_eq!(rig.turn(0, &both), None);
}

#[test]
fn b2044_a_node_that_the_signer_has_left_behind_gets_the_closing_certificate_or_gives_way() {
    let (mut rig, behind) = (Rig::founded(), report(7, 12));
    let handover = closing(&rig.chain, 7);
    rig.order(None, Order::Follow(handover.clone().into())).unwrap();
    rig.seize(1);
    assert_eq!(rig.brief(1, &behind).closing, Some(handover.finality.certificate));
    let level = Report { pulse: Pulse { epoch: 1, ..report(7, 8).pulse }, ..report(7, 8) };
    let both = reports([level, behind]);
    assert_eq!([1, 0].map(|active| rig.turn(active, &both)), [Some(80), None]);
}

#[test]
fn b2045_a_node_that_is_stuck_or_executes_nothing_gives_way_but_only_to_one_that_can_vote() {
    let turn = |both| Rig::that_keeps(10).turn(0, &reports(both));
    assert_eq!(turn([unable(report(10, 11)), report(10, 11)]), Some(80));
    assert_eq!(turn([report(10, 99), report(98, 99)]), Some(80));
    assert_eq!(turn([unable(report(10, 11)), unable(report(10, 11))]), None);
    assert_eq!(turn([report(10, 11), unable(report(98, 99))]), None);

    let mut rig = Rig::that_keeps(10);
    assert_eq!(rig.brief(1, &unable(report(10, 11))).notice.standbys, 0);
    rig.service.on_gone(0);
    assert_eq!(rig.brief(1, &unable(report(10, 11))).notice.session, None);
    assert!(rig.brief(2, &report(10, 11)).notice.session.is_some());
}

#[test]
fn b2045_a_node_that_lags_keeps_the_seat_while_it_keeps_new_blocks() {
    let mut rig = Rig::that_keeps(10);
    for round in 11..20 {
        for _ in 0..40 {
            rig.brief(0, &report(round - 1, round + 9));
            assert_eq!(rig.brief(1, &report(round + 8, round + 9)).notice.session, None);
        }
        rig.ask(Some(round), Request::SignKeep(Round(round))).unwrap();
    }
}

#[test]
fn b2051_a_node_that_is_unheard_never_has_a_long_turn() {
    let (mut rig, unheard) =
        (Rig::that_keeps(1), Call::Pulse(Pulse { is_unheard: true, ..Pulse::default() }));
    let both = [unheard.clone(), unheard];
    assert_eq!(
        [0, 1, 0, 1, 0, 1].map(|active| rig.turn(active, &both).unwrap()),
        [80, 160, 320, 320, 320, 320]
    );
}

#[test]
fn b2140_a_fork_is_passed_on_after_its_node_has_gone_and_a_lone_offence_is_not() {
    let mut rig = Rig::that_keeps(10);
    let halted = |rig: &Rig, signers: &[u16]| {
        let [first, second] =
            [0, 1].map(|branch| fixture::certificate(&rig.chain, finalize(10, branch), signers.to_vec()));
        Report {
            fork: Some(Fork { epoch: 0, offence: Offence::votes(first, second) }),
            ..unable(report(10, 11))
        }
    };
    let (lone, fork) = (halted(&rig, &[1]), halted(&rig, &[1, 2, 3]));
    assert_eq!(rig.brief(0, &lone).fork, None);
    assert_eq!(rig.turn(0, &[Call::Report(fork.clone().into()), Call::Pulse(report(10, 11).pulse)]), None);
    rig.service.on_gone(0);
    assert_eq!(rig.brief(2, &report(10, 11)).fork, fork.fork);
}

#[test]
fn a_node_that_hangs_up_is_followed_at_once() {
    let mut rig = Rig::founded();
    rig.seize(0);
    rig.service.on_gone(0);
    assert!(rig.pulse(1, Pulse::default()).is_some());
}

#[test]
fn handovers_are_shown_before_a_session_and_never_behind_the_active_nodes_back() {
    let mut rig = Rig::founded();
    let (first, ahead) = (closing(&rig.chain, 7), Pulse { epoch: 1, was_active: true, ..Pulse::default() });
    let second = closing(&rig.chain.after(&first).unwrap(), 14);
    assert_eq!(rig.pulse(0, ahead), None);
    assert_eq!(rig.call(0, Call::Follow(first.into())).epoch, 1);
    assert!(rig.pulse(0, ahead).is_some());
    assert_eq!(rig.call(1, Call::Follow(second.into())).epoch, 1);
}

#[test]
fn after_a_restart_the_node_that_peers_send_to_goes_first() {
    let mut rig = Rig::founded();
    assert_eq!(rig.pulse(1, Pulse::default()), None);
    assert!(rig.pulse(0, Pulse { was_active: true, ..Pulse::default() }).is_some());
    assert_eq!(rig.pulse(1, Pulse { was_active: true, ..Pulse::default() }), None);
}

#[test]
fn only_a_true_certificate_ends_a_round() {
    let mut rig = Rig::founded();
    let (session, vote) = (rig.seize(0), Request::SignVote(justify(0, 6, 0)));
    let ending = Some(Ending::Certified(fixture::certificate(&rig.chain, finalize(5, 0), [0, 1])));
    let errand = Errand { ending, ..rig.errand(session, None, Order::Ask(vote)) };
    assert!(rig.send(0, errand).unwrap().answer.is_err() && rig.ask(None, vote).is_err());
    assert!(rig.ask(Some(5), vote).is_ok());
}

#[test]
fn no_request_takes_the_record_far_beyond_the_last_certificate() {
    let requests = |round| {
        let (round, none) = (Round(round), Marks::default());
        [
            Request::NoteSkip(round),
            Request::SignSkip(round),
            Request::Rejoin { floor: none, kept: round },
            Request::Rejoin { floor: Marks { source: round.number(), ..none }, kept: Round(0) },
            Request::MirrorFloor(Marks { target: round.number(), ..none }),
            Request::MirrorFloor(Marks { proposal: round, ..none }),
        ]
    };
    for (round, is_served) in [(14, true), (15, false), (u32::MAX, false)] {
        for request in requests(round) {
            assert_eq!(Rig::founded().ask(Some(5), request).is_ok(), is_served, "{request:?}");
        }
    }
}

#[test]
fn no_nodes_word_begins_a_record_or_makes_it_sure() {
    let (floor, met) = (Marks::floor(Round(5), Round(5)), checkpoint(4, 0));
    let (mut wiped, mut rebooted) = (Rig::on(genesis(), false), Rig::founded());
    rebooted.restart();
    for request in [
        Request::Rejoin { floor, kept: Round(5) },
        Request::MirrorFloor(floor),
        Request::NoteHeld(Round(5)),
        Request::Raise(floor),
        Request::Cross(met),
        Request::StandBy(met),
    ] {
        assert!(wiped.ask(Some(5), request).is_err() && wiped.marks().is_none(), "{request:?}");
        let is_refused = rebooted.ask(Some(5), request).is_err();
        assert!(is_refused || !matches!(request, Request::Cross(_) | Request::NoteHeld(_)), "{request:?}");
        assert_eq!(rebooted.service.signer().assurance(), Assurance::Unsure, "{request:?}");
    }
}

#[test]
fn a_record_begins_nine_rounds_after_a_final_block_that_meets_the_signers_challenge() {
    let (mut rig, chain) = (Rig::on(genesis(), false), genesis());
    let of_an_earlier_run = rig.proof(&chain, 5, 14);
    rig.restart();
    let (session, true_one) = (rig.seize(0), rig.proof(&chain, 5, 14));
    let later = |certificate| Proof { later: certificate, ..true_one.clone() };
    let mut not_final = true_one.clone();
    not_final.block.certificate = fixture::certificate(&chain, not_final.block.certificate.vote, [0, 1]);
    for proof in [
        of_an_earlier_run,
        not_final,
        later(None),
        later(Some(fixture::quorum(&chain, finalize(13, 0)))),
        later(Some(fixture::quorum(&chain, justify(5, 14, 0)))),
        later(Some(fixture::certificate(&chain, finalize(14, 0), [0, 1]))),
    ] {
        assert!(!rig.prove(&proof) && rig.marks().is_none(), "{proof:?}");
    }
    assert!(rig.prove(&true_one));
    assert_eq!(rig.marks(), Some(Marks { source: 28, target: 28, proposal: Round(14) }));
    assert_ne!(rig.seize(0), session, "its node must look at the record again");

    rig.order(None, Order::GiveUp(fixture::quorum(&chain, finalize(20, 0)))).unwrap();
    assert!(!rig.prove(&true_one) && rig.marks().is_none(), "that vote may be newer than the challenge");
}

#[test]
fn a_block_of_an_earlier_epoch_makes_a_blank_record_and_one_of_a_later_epoch_none() {
    let (mut rig, earlier) = (Rig::on(genesis(), false), genesis());
    let handover = closing(&earlier, 7);
    let too_late = rig.proof(&earlier.after(&handover).unwrap(), 8, 17);
    assert!(!rig.prove(&too_late));
    rig.order(None, Order::Follow(handover.into())).unwrap();
    let proof = Proof { later: None, ..rig.proof(&earlier, 5, 5) };
    assert!(rig.prove(&proof) && rig.marks() == Some(Marks::default()));
}

#[test]
fn a_record_is_given_up_only_for_a_true_signature_that_it_lacks() {
    let mut rig = Rig::founded();
    let (chain, lacked) = (Arc::clone(&rig.chain), finalize(8, 0));
    rig.ask(None, Request::SignVote(justify(0, 1, 0))).unwrap();
    let others = fixture::certificate(&chain, lacked, [1, 2, 3]);
    let mut forged = fixture::quorum(&chain, lacked);
    forged.signature = others.signature;
    for proof in [others, forged, fixture::quorum(&chain, justify(0, 1, 0))] {
        assert!(rig.order(None, Order::GiveUp(proof)).is_err() && rig.marks().is_some());
    }
    rig.order(None, Order::GiveUp(fixture::quorum(&chain, lacked))).unwrap();
    assert_eq!(rig.marks(), None);
}

#[test]
fn a_node_that_is_an_epoch_behind_has_nothing_signed_in_the_next() {
    let mut rig = Rig::founded();
    let (earlier, handover) = (Arc::clone(&rig.chain), closing(&rig.chain, 7));
    let mut false_one = handover.clone();
    false_one.terms.left.push(ValidatorId(3));
    assert!(rig.order(None, Order::Follow(false_one.into())).is_err());
    rig.order(None, Order::Follow(handover.clone().into())).unwrap();
    rig.chain = earlier.after(&handover).unwrap().into();
    rig.order(None, Order::Carry).unwrap();

    // Rounds go on after a closing block, and the next epoch counts them again.
    let (later, vote) = (std::mem::replace(&mut rig.chain, earlier), Request::SignVote(justify(7, 8, 0)));
    assert!(rig.ask(None, vote).is_err());
    rig.chain = later;
    assert!(rig.ask(None, vote).is_ok());
}

/// Both nodes are hostile, and any certificate that they show is believed.
#[test]
fn no_two_signatures_conflict_whatever_two_nodes_ask_across_restarts_lost_disks_and_handovers() {
    let founding = fixture::genesis_with(1, Parameters::DEFAULT.with_epoch_slots(5));
    let mut chains = vec![Arc::new(Chain::with_scheme(founding, Box::new(Credulous)).unwrap())];
    let mut handovers = Vec::new();
    for epoch in 0..2 {
        handovers.push(closing(&chains[epoch], 20 * (epoch as u32 + 1)));
        chains.push(chains[epoch].after(&handovers[epoch]).unwrap().into());
    }
    let mut counts = [0; 3];
    for seed in 0..20 {
        let (mut rng, mut rig) = (StdRng::seed_from_u64(seed), Rig::on(Arc::clone(&chains[0]), true));
        let (mut signed, mut sent) = (Vec::<(u32, Statement)>::new(), Vec::<Errand>::new());
        let mut highest = 0;
        for step in 0..600u32 {
            let (node, epoch) = (rng.random_range(0..2), rng.random_range(0..=step as usize / 200));
            let (round, branch) = (step / 10 + rng.random_range(1..5), rng.random_range(0..2));
            let (source, met) = (rng.random_range(round.saturating_sub(4)..round), checkpoint(round, branch));
            let floor = Marks::floor(Round(source / 2), Round(source / 2));
            highest = highest.max(round);
            let order = match rng.random_range(0..17) {
                0 if rng.random_bool(0.3) => {
                    rig.disk = if rng.random_bool(0.3) { MemoryMedium::default() } else { rig.disk.clone() };
                    rig.restart();
                    continue;
                }
                // A block that is made now is in the newest epoch, and at most a run of skips back.
                16 => {
                    let (chain, block) = (&chains[step as usize / 200], highest.saturating_sub(8));
                    let proof = rig.proof(
                        chain,
                        block.max(chain.origin().round.0 + 1),
                        round + rng.random_range(0..4),
                    );
                    rig.prove(&proof);
                    continue;
                }
                1 | 2 if epoch > 0 => Order::Follow(handovers[epoch - 1].clone().into()),
                3 => Order::Carry,
                4 => Order::Ask(Request::Rejoin { floor, kept: Round(source) }),
                5 => Order::Ask(
                    *[Request::Raise(floor), Request::Cross(met), Request::StandBy(met)]
                        .choose(&mut rng)
                        .unwrap(),
                ),
                6 | 7 => Order::Ask(Request::SignProposal(met)),
                8 | 9 => Order::Ask(Request::SignVote(finalize(round, branch))),
                _ => Order::Ask(Request::SignVote(justify(source, round, branch))),
            };
            let session = rig.seize(node);
            let ending = Some(Ending::Certified(fixture::quorum(&chains[epoch], finalize(round, 0))));
            sent.push(Errand { session, epoch: chains[epoch].epoch().id(), ending, order });
            let errand = if rng.random_bool(0.2) { sent.choose(&mut rng) } else { sent.last() }.unwrap();
            let served = rig.send(node, Errand { session, ..errand.clone() }).unwrap();
            let statement = match (&errand.order, served.answer) {
                (&Order::Ask(Request::SignVote(vote)), Ok(_)) => Statement::Vote(vote),
                (&Order::Ask(Request::SignProposal(block)), Ok(_)) => Statement::Proposal(block),
                _ => continue,
            };
            let same_epoch = signed.iter().filter(|it| it.0 == served.epoch.number);
            same_epoch
                .for_each(|(_, earlier)| assert!(!conflict(earlier, &statement), "seed {seed}, step {step}"));
            signed.push((served.epoch.number, statement));
            counts[served.epoch.number as usize] += 1;
        }
    }
    assert!(counts.iter().all(|&count| count > 50), "too little was signed: {counts:?}");
}

fn conflict(a: &Statement, b: &Statement) -> bool {
    match (a, b) {
        (Statement::Vote(a), Statement::Vote(b)) => Vote::conflict(a, b).is_some(),
        (Statement::Proposal(a), Statement::Proposal(b)) => a.round == b.round && a != b,
        _ => false,
    }
}
