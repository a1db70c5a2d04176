use tessel_consensus::{Signal, Standing};
use tessel_protocol::{SigningKey, Statement, Time, fixture};

use super::*;
use crate::testing::{Bench, Effects, context};
use crate::work::Outcome;

const PEER: ValidatorId = ValidatorId(1);

/// Signatures are real here, since the invariant is about them.
fn accuser() -> (Accuser, Context) {
    let mut cx = context(&fixture::chain(4));
    let evidence = Arc::new(Evidence::new(&cx.chain));
    let furthest = Chain::clone(&cx.chain);
    (Accuser::start(&mut cx, evidence, furthest), cx)
}

/// A vote of `PEER` arrives.
fn vote(accuser: &mut Accuser, cx: &mut Context, blocks: &Blocks, vote: Vote) {
    let share = fixture::key(PEER.0).sign(&cx.chain.message(&Statement::Vote(vote)));
    accuser.on_vote(cx, blocks, PEER, vote, share);
}

/// Says how many there were.
fn run_checks(accuser: &mut Accuser, cx: &mut Context) -> usize {
    let check = |outcome| {
        let Outcome::Offence { suspect, offence } = outcome else { panic!("another job") };
        (suspect, offence)
    };
    let checks: Vec<_> = Effects::take(cx).run_jobs().into_iter().map(check).collect();
    checks.into_iter().map(|(suspect, offence)| accuser.on_checked(cx, Some(suspect), offence)).count()
}

fn fork(cx: &Context) -> Offence {
    let [first, second] = [0, 1].map(|branch| fixture::quorum(&cx.chain, fixture::justify(1, 2, branch)));
    Offence::votes(first, second)
}

fn culprits(accuser: &Accuser, cx: &Context) -> Vec<ValidatorId> {
    accuser.evidence.culprits(&cx.chain).iter().collect()
}

#[test]
fn two_conflicting_votes_are_an_offence_once_and_no_fork() {
    let ((mut accuser, mut cx), blocks) = (accuser(), Bench::new().blocks);
    for honest in [fixture::justify(0, 1, 0), fixture::justify(1, 2, 0), fixture::justify(1, 2, 0)] {
        vote(&mut accuser, &mut cx, &blocks, honest);
    }
    assert!(Effects::take(&mut cx).is_empty());
    vote(&mut accuser, &mut cx, &blocks, fixture::justify(1, 2, 1));
    let effects = Effects::take(&mut cx);
    assert!(matches!(effects.notices[..], [Notice::Accused { is_fork: false, .. }]));
    assert!(matches!(effects.sent()[..], [(Recipients::Some(_), Message::Offence(_))]));
    vote(&mut accuser, &mut cx, &blocks, fixture::justify(1, 2, 2));
    assert!(Effects::take(&mut cx).is_empty(), "it names nobody new");
    assert_eq!(culprits(&accuser, &cx), [PEER]);
}

#[test]
fn a_lone_vote_is_compared_with_certificates_that_come_before_or_after_it() {
    let ((mut early, mut cx), mut bench) = (accuser(), Bench::new());
    vote(&mut early, &mut cx, &bench.blocks, fixture::justify(1, 2, 1));
    let certificate = fixture::quorum(&cx.chain, fixture::justify(1, 2, 0));
    early.on_certified(&mut cx, &certificate);
    run_checks(&mut early, &mut cx);
    assert_eq!(culprits(&early, &cx), [PEER]);

    let (mut late, mut cx) = accuser();
    bench.blocks.accept(&mut bench.cx, certificate.verify(&cx.chain).unwrap()).unwrap();
    vote(&mut late, &mut cx, &bench.blocks, fixture::justify(1, 2, 1));
    assert_eq!(culprits(&late, &cx), [PEER]);
}

#[test]
fn a_forged_vote_that_surrounds_every_certificate_is_checked_once_and_by_a_worker() {
    let ((mut accuser, mut cx), blocks) = (accuser(), Bench::new().blocks);
    let share = fixture::key(PEER.0).sign(b"something else");
    accuser.on_vote(&mut cx, &blocks, PEER, fixture::justify(0, u32::MAX, 0), share);
    for round in 1..20 {
        let certificate = fixture::quorum(&cx.chain, fixture::justify(round, round + 1, 0));
        accuser.on_certified(&mut cx, &certificate);
    }
    assert!(cx.peers.trusts(PEER), "nothing has been checked yet");
    assert_eq!(run_checks(&mut accuser, &mut cx), 1);
    assert!(!cx.peers.trusts(PEER) && culprits(&accuser, &cx).is_empty());
}

#[test]
fn a_forged_offence_names_nobody_and_costs_its_sender_its_trust() {
    let (mut accuser, mut cx) = accuser();
    let first = fixture::quorum(&cx.chain, fixture::justify(1, 2, 0));
    let forged = Certificate { vote: fixture::justify(1, 2, 1), ..first.clone() };
    accuser.accuse(&mut cx, Some(PEER), Offence::votes(first, forged));
    let effects = Effects::take(&mut cx);
    assert!(effects.notices.is_empty() && effects.sent().is_empty() && culprits(&accuser, &cx).is_empty());
    assert!(!cx.peers.trusts(PEER));
}

#[test]
fn a_fork_goes_to_everyone_and_then_once_a_slot_to_each_peer_that_has_not_halted() {
    let ((mut accuser, mut cx), blocks) = (accuser(), Bench::new().blocks);
    let (signal, fork) = (Message::Signal { signal: Signal::Certified, best: None }, fork(&cx));
    accuser.warn(&mut cx, PEER, &signal);
    accuser.accuse(&mut cx, None, fork);
    let effects = Effects::take(&mut cx);
    assert!(matches!(effects.notices[..], [Notice::Accused { is_fork: true, .. }]));
    assert!(matches!(effects.sent()[..], [(Recipients::Everyone, Message::Offence(_))]));

    let mut restarted = Accuser::start(&mut cx, Arc::clone(&accuser.evidence), accuser.furthest.clone());
    assert!(matches!(Effects::take(&mut cx).outputs[..], [Output::Evidence(_)]));
    for _slot in 0..2 {
        (0..3).for_each(|_| restarted.warn(&mut cx, PEER, &signal));
        let effects = Effects::take(&mut cx);
        assert!(matches!(effects.sent()[..], [(Recipients::One(PEER), Message::Offence(_))]));
        restarted.enter(&cx, &blocks);
    }
}

#[test]
fn a_node_asks_for_the_fork_that_halted_a_peer_unless_it_has_one() {
    let ((mut halted, mut cx), blocks) = (accuser(), Bench::new().blocks);
    let fork = fork(&cx);
    halted.accuse(&mut cx, None, fork);
    halted.tell_status(&mut cx, &blocks, PEER, 0, Standing::Moving);
    let effects = Effects::take(&mut cx);
    let [.., (_, Message::Status(status))] = effects.sent()[..] else { panic!("it did not answer") };
    halted.on_status(&mut cx, PEER, status);
    accuser().0.on_status(&mut cx, PEER, status);
    assert_eq!(Effects::take(&mut cx).asked(), [(PEER, Request::Fork)]);
}

#[test]
fn a_follower_hands_the_fork_to_each_upstream_in_every_slot_until_that_one_has_halted() {
    let ((mut follower, mut cx), blocks) = (accuser(), Bench::new().blocks);
    let slot = |follower: &mut Accuser, cx: &mut Context| {
        Effects::take(cx);
        follower.enter(cx, &blocks);
        follower.hand_in(cx);
        Effects::take(cx).sent().into_iter().map(|(to, _)| to.clone()).collect::<Vec<_>>()
    };
    let validators = std::mem::replace(&mut cx.peers, crate::peers::Peers::new(2, None));
    assert_eq!(slot(&mut follower, &mut cx), []);

    let fork = fork(&cx).verify(&cx.chain).unwrap();
    follower.on_checked(&mut cx, None, Some(fork));
    cx.distrust(ValidatorId(0));
    for _ in 0..2 {
        assert_eq!(slot(&mut follower, &mut cx), [ValidatorId(0), PEER].map(Recipients::One));
    }
    follower.tell_status(&mut cx, &blocks, PEER, 0, Standing::Moving);
    let effects = Effects::take(&mut cx);
    let [(_, Message::Status(halted))] = effects.sent()[..] else { panic!("it did not answer") };
    follower.on_status(&mut cx, PEER, halted);
    assert_eq!(slot(&mut follower, &mut cx), [Recipients::One(ValidatorId(0))]);

    cx.peers = validators;
    assert_eq!(slot(&mut follower, &mut cx), [], "a validator's peers ask it");
}

/// Its status once in a slot, and what the other sends on hearing it.
fn compare_notes(teller: &Accuser, hearer: &mut Accuser, cx: &mut Context) -> Vec<Message> {
    let blocks = Bench::new().blocks;
    Effects::take(cx);
    teller.tell_status(cx, &blocks, PEER, 0, Standing::Moving);
    let effects = Effects::take(cx);
    let [(_, Message::Status(status))] = effects.sent()[..] else { panic!("it did not answer") };
    hearer.enter(cx, &blocks);
    (0..3).for_each(|_| hearer.on_status(cx, PEER, status));
    Effects::take(cx).sent().into_iter().map(|(_, message)| message.clone()).collect()
}

#[test]
fn b160_a_lone_offence_reaches_a_peer_that_missed_it_or_knows_of_as_many_others() {
    let ((mut knowing, mut cx), blocks) = (accuser(), Bench::new().blocks);
    let (ignorant, mut other) = (accuser().0, accuser().0);
    assert!(compare_notes(&ignorant, &mut knowing, &mut cx).is_empty());
    for (accuser, culprit) in [(&mut knowing, 1), (&mut other, 2)] {
        for vote in [0, 1].map(|branch| fixture::justify(1, 2, branch)) {
            let share = fixture::key(culprit).sign(&cx.chain.message(&Statement::Vote(vote)));
            accuser.on_vote(&mut cx, &blocks, ValidatorId(culprit), vote, share);
        }
    }
    assert!(matches!(compare_notes(&ignorant, &mut knowing, &mut cx)[..], [Message::Offence(_)]));
    let asked = compare_notes(&other, &mut knowing, &mut cx);
    assert!(matches!(asked[..], [Message::Ask(Request::Offence { charge: 0 })]));
}

/// An upstream can answer each request with another such status.
#[test]
fn a_peer_that_keeps_claiming_more_evidence_is_asked_once_in_a_slot() {
    let ((mut accuser, mut cx), blocks) = (accuser(), Bench::new().blocks);
    let (standing, best) = (Standing::NoRecord, Arc::default());
    let mut status = PeerStatus {
        run: 0,
        nonce: 0,
        standing,
        best,
        askers_vote: None,
        charges: 9,
        culprits: 9,
        halted: false,
        time: Time(0),
    };
    for _slot in 0..2 {
        for halted in [false, true] {
            status.halted = halted;
            (0..100).for_each(|_| accuser.on_status(&mut cx, PEER, &status));
            accuser.on_status(&mut cx, ValidatorId(2), &status);
            assert_eq!(Effects::take(&mut cx).sent().len(), 2);
        }
        accuser.enter(&cx, &blocks);
    }
}
