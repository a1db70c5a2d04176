use std::sync::Arc;

use tessel_consensus::Signal;
use tessel_protocol::{Certificate, Signature, Signers, Time, Vote};
use tessel_replica::{Best, Source};

use super::*;
use crate::sim::{Funds, scheme::Founding};

const PEER: ValidatorId = ValidatorId(7);

fn chain() -> Chain {
    let state = Funds::new(1).unwrap().state.summary();
    let supply = crate::wallets::FIRST_BALANCE;
    Founding { seed: 1, validators: 1_200, start: Time(0), slot_ms: 4_000, supply, state }.chain().unwrap()
}

/// Two certificates, in some 700 bytes.
fn certified(chain: &Chain, to: Recipients) -> Output {
    let (vote, signers) = (Vote::Finalize { target: chain.origin() }, Signers::none(chain.size()));
    let certificate = Some(Certificate { vote, signers, signature: Signature([0; 96]) });
    let best = Some(Arc::new(Best { justified: certificate.clone(), finalized: certificate }));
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
    assert_eq!((reports(4 * STEWARDS), reports(1_200)), (0, 1));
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
