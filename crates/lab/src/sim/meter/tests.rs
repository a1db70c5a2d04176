use std::sync::Arc;

use tessel_consensus::Roster;
use tessel_protocol::{Certificate, Round, Share, Signature, Signers, Time, Vote};
use tessel_replica::{Best, Event, Source};

use super::*;
use crate::sim::{Funds, scheme::Founding};

const PEER: ValidatorId = ValidatorId(7);

fn chain() -> Chain {
    let state = Funds::new(1).unwrap().state.summary();
    let supply = crate::wallets::FIRST_BALANCE;
    Founding { seed: 1, validators: 1_200, start: Time(0), slot_ms: 4_000, blocks_per_slot: 4, supply, state }
        .chain()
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
        times.filter_map(|ms| deliveries.count(&chain, &broadcast, ms)).count()
    };
    assert_eq!((reports(64), reports(1_200)), (0, 1));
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
fn a_request_excuses_one_answer() {
    let mut meter = Meter::default();
    let request = Arc::new(Message::Ask(Request::Pieces { source: Source::Bodies, indices: vec![1] }));
    meter.note_request(&Output::Send { to: Recipients::One(PEER), message: request });
    let answer = Input::Message { from: PEER, message: Arc::new(Message::Pieces(Vec::new())) };
    assert!(meter.payer_of(&answer).is_none());
    assert!(meter.payer_of(&answer).is_some());
}
