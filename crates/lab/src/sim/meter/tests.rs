use std::sync::Arc;
use std::time::Duration;

use tessel_consensus::Roster;
use tessel_protocol::{Certificate, Round, Share, Signature, Signers, Time, Vote};
use tessel_replica::{Best, Event, Source, inbox::Lane};

use super::*;
use crate::sim::{Funds, scheme::Founding};

const PEER: ValidatorId = ValidatorId(7);

fn chain() -> Chain {
    let state = Funds::new(1).unwrap().state.summary();
    let supply = crate::wallets::FIRST_BALANCE;
    Founding {
        seed: 1,
        validators: 1_200,
        start: Time(0),
        slot_ms: 4_000,
        parameters: tessel_protocol::fixture::PARAMETERS,
        supply,
        state,
    }
    .chain(false)
    .unwrap()
}

/// Two certificates, in some 700 bytes.
fn certified(chain: &Chain, to: Recipients) -> Output {
    let (vote, signers) = (Vote::Finalize { target: chain.origin() }, Signers::none(chain.size()));
    let certificate = Some(Certificate { vote, signers, signature: Signature([0; 96]) });
    let best = Some(Arc::new(Best { justified: certificate.clone(), finalized: certificate, skipped: None }));
    Output::Send { to, message: Arc::new(Message::Signal { signal: Signal::Certified, best }) }
}

/// The excesses, if for a minute a peer's message leads to this output every `gap_ms`.
fn excesses(chain: &Chain, output: &Output, gap_ms: usize) -> Vec<String> {
    let (mut meter, cost) =
        (Meter::default(), Cost::of(chain, Some(Payer { peer: PEER, jobs_between: 0 }), output));
    (0..60_000).step_by(gap_ms).filter_map(|ms| meter.charge(chain, cost?, ms)).collect()
}

#[test]
fn answers_without_end_are_reported_once() {
    let chain = chain();
    let answer = certified(&chain, Recipients::One(PEER));
    assert!(excesses(&chain, &answer, 125).is_empty());
    assert!(matches!(&excesses(&chain, &answer, 10)[..], [words] if words.contains("replies")));
}

#[test]
fn a_broadcast_counts_once_for_each_recipient() {
    let chain = chain();
    let broadcast = certified(&chain, Recipients::Everyone);
    assert!(excesses(&chain, &broadcast, 500).is_empty());
    assert_eq!(excesses(&chain, &broadcast, 20).len(), 1);
}

#[test]
fn everyone_telling_everyone_is_reported() {
    let chain = chain();
    let broadcast = certified(&chain, Recipients::Everyone);
    let reports = |speakers: usize| {
        let (mut deliveries, slots) = (Deliveries::default(), (0..10).map(|slot| 4_000 * slot));
        let times = slots.flat_map(|ms| std::iter::repeat_n(ms, speakers));
        times.filter_map(|ms| deliveries.count(&chain, (ValidatorId(0), &broadcast), |_| false, ms)).count()
    };
    assert_eq!((reports(64), reports(1_200)), (0, 1));
}

#[test]
fn votes_to_everyone_are_reported_unless_a_hurry_accounts_for_them() {
    let chain = chain();
    let say = |signal, to| Output::Send { to, message: Arc::new(Message::Signal { signal, best: None }) };
    let vote = Signal::Keep { round: Round(1), share: Share([0; 192]), again: false };
    let vote = say(vote, Recipients::Some(chain.validators().collect()));
    let hurry = say(Signal::Hurry, Recipients::Everyone);
    // In each of 20 slots, 64 validators cast so many votes. They say that they are in a hurry in the first few.
    let is_reported = |votes: usize, hurried_slots: u64| {
        let mut deliveries = Deliveries::default();
        (0..20).flat_map(|slot| (0..64).map(move |by| (slot, ValidatorId(by)))).any(|(slot, by)| {
            let said = (slot < hurried_slots).then_some(&hurry);
            let mut outputs = said.into_iter().chain(std::iter::repeat_n(&vote, votes));
            outputs.any(|it| deliveries.count(&chain, (by, it), |_| false, 4_000 * slot).is_some())
        })
    };
    assert!(!is_reported(12, 20));
    assert!(is_reported(12, 0) && is_reported(12, 1) && is_reported(20, 20));
}

#[test]
fn only_one_that_honest_voters_chose_may_tell_everyone_and_only_once() {
    let chain = chain();
    let (roster, round, broadcast) = (Roster::new(&chain), Round(5), certified(&chain, Recipients::Everyone));
    let is_reported = |repeats: &Repeats, me, announcements| {
        let accepted = Output::Event(Event::AcceptedSkip { round, signers: Signers::none(chain.size()) });
        let (mut announcer, mut outputs) = (Announcer::default(), vec![&accepted]);
        outputs.extend(std::iter::repeat_n(&broadcast, announcements));
        outputs.into_iter().any(|output| announcer.see(&roster, repeats, me, output).is_some())
    };
    let (mut repeats, collector) = (Repeats::default(), *roster.collectors(round).first().unwrap());
    assert!(!is_reported(&repeats, collector, 1) && is_reported(&repeats, collector, 2));
    assert!(is_reported(&repeats, PEER, 1));
    let signal = Signal::Skip { round, share: Share([0; 192]), again: true };
    let message = Arc::new(Message::Signal { signal, best: None });
    repeats.see(collector, &Output::Send { to: Recipients::Some(vec![PEER]), message });
    assert!(!is_reported(&repeats, PEER, 1));
}

#[test]
fn b504_a_collector_may_announce_once_more_between_its_epochs_close_and_the_next() {
    let (chain, repeats) = (chain(), Repeats::default());
    let (roster, broadcast) = (Roster::new(&chain), certified(&chain, Recipients::Everyone));
    let counts = |round, me| roster.collectors(Round(round)).contains(&me);
    let collector = chain.validators().find(|&it| counts(6, it) && !counts(5, it)).unwrap();
    let accepted =
        Output::Event(Event::AcceptedSkip { round: Round(5), signers: Signers::none(chain.size()) });
    let (origin, parameters) = (chain.origin(), *chain.parameters());
    let closed = Output::Event(Event::Closed { checkpoint: origin });
    let entered = Output::Event(Event::Entered { epoch: 1, origin, parameters, members: None });
    let is_reported = |me, outputs: &[&Output]| {
        let mut announcer = Announcer::default();
        [&accepted].iter().chain(outputs).any(|output| announcer.see(&roster, &repeats, me, output).is_some())
    };
    assert!(!is_reported(collector, &[&closed, &broadcast]));
    assert!(is_reported(collector, &[&broadcast]) && is_reported(PEER, &[&closed, &broadcast]));
    assert!(is_reported(collector, &[&closed, &broadcast, &broadcast]));
    assert!(is_reported(collector, &[&closed, &entered, &broadcast]));
}

#[test]
fn a_request_excuses_one_answer() {
    let mut meter = Meter::default();
    let request = Arc::new(Message::Ask(Request::Pieces { source: Source::Bodies, indices: vec![1] }));
    meter.note_request(&Output::Send { to: Recipients::One(PEER), message: request });
    let answer = Input::Message { from: PEER, message: Arc::new(Message::Pieces(Vec::new())) };
    assert!(meter.payer_of(&answer).is_none());
    assert!(meter.payer_of(&answer).is_some());
}

#[test]
fn checks_that_piled_up_in_a_pause_count_from_when_their_messages_came() {
    let chain = chain();
    let is_reported = |each_slot: u64| {
        let (mut meter, now_ms) = (Meter::default(), 1_000_000);
        (0..now_ms).step_by(4_000).any(|came_ms| {
            let cost =
                Cost { peer: PEER, account: Account::Checks, amount: each_slot, waited_ms: now_ms - came_ms };
            meter.charge(&chain, cost, now_ms).is_some()
        })
    };
    assert_eq!([40, 60].map(is_reported), [false, true]);
}

#[test]
fn colluders_may_each_forge_once_while_they_are_ignored_but_not_in_every_slot() {
    let chain = chain();
    let is_reported = |gap_slots: usize| {
        let mut together = Together::default();
        (0..4_096).step_by(gap_slots).any(|slot| together.on_failed(&chain, 399, 4_000 * slot).is_some())
    };
    assert_eq!([256, 1].map(is_reported), [false, true]);
}

#[test]
fn a_shard_may_wait_for_less_of_the_colluders_time_than_a_vote() {
    let is_reported = |(lane, ms): (Lane, u64)| {
        let mut together = Together::default();
        together.spent = Duration::from_millis(9_000 + ms);
        together.on_served(lane, Duration::from_millis(9_000), 1).is_some()
    };
    let waits = [(Lane::Light, 500), (Lane::Light, 501), (Lane::Signed, 501), (Lane::Signed, 4_001)];
    assert_eq!(waits.map(is_reported), [false, true, false, true]);
}
