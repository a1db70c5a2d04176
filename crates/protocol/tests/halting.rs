//! E13 on any handovers that a verifier takes, and the vectors for other languages.

use serde_json::{Value, json};
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Certificate, Chain, Evidence, FinalityProof, Handover, Offence, Role};
use tessel_protocol::{Signature, Slot, ValidatorId, Verified, Vote};

const EPOCH_SLOTS: u32 = 10;

/// A handover so many slots after the last, who leave at it, and who sit.
type Step = (u32, Vec<u16>, Vec<u16>);

fn founded(size: u16) -> Chain {
    let genesis = fixture::genesis_with(size, fixture::PARAMETERS.with_seats(EPOCH_SLOTS, 1, size));
    Chain::with_scheme(genesis, Box::new(Credulous)).unwrap()
}

fn after(chain: &Chain, (slots, left, seated): &Step) -> Chain {
    let terms = fixture::terms(chain, *chain.parameters(), left, seated);
    let header = fixture::header(chain, None, chain.epoch().slot().0 + slots);
    let header = fixture::in_role(header, Role::Closing { terms: terms.hash() });
    let certificate = Certificate {
        vote: Vote::Finalize { target: header.checkpoint() },
        signers: chain.members().set_of(chain.validators()),
        signature: Signature([0; 96]),
    };
    let finality = FinalityProof { header, descendants: Vec::new().into(), certificate };
    chain.after(&Handover { finality, terms }).unwrap()
}

fn idle(handovers: usize, slots: u32) -> Vec<Step> {
    vec![(slots, vec![], vec![]); handovers]
}

fn moves(left: &[u16], seated: &[u16]) -> Vec<Step> {
    let one = |of: &[u16], at| Vec::from_iter(of.get(at).copied());
    (0..left.len().max(seated.len())).map(|at: usize| (EPOCH_SLOTS, one(left, at), one(seated, at))).collect()
}

/// Checks that a fork of epoch 0 is live before the epoch `spent_from`, and spent from then on.
fn case(about: &str, size: u16, culprits: &[u16], steps: &[Vec<Step>], spent_from: Option<u32>) -> Value {
    let mut chain = founded(size);
    let signers = chain.members().set_of(culprits.iter().copied().map(ValidatorId));
    assert!(!chain.is_spent(0, &signers));
    let handovers = Vec::from_iter(steps.concat().iter().map(|step| {
        chain = after(&chain, step);
        let epoch = chain.epoch().number;
        assert_eq!(chain.is_spent(0, &signers), spent_from.is_some_and(|it| it <= epoch), "{about}: {epoch}");
        json!({ "slot": chain.epoch().slot(), "left": step.1, "seated": step.2 })
    }));
    json!({
        "about": about, "founders": size, "epoch_slots": EPOCH_SLOTS, "culprits": culprits,
        "handovers": handovers, "spent_from": spent_from,
    })
}

#[test]
fn forks_are_spent_just_when_the_vectors_say() {
    let (month, first) = (|| idle(32, EPOCH_SLOTS), |count: u16| Vec::from_iter(0..count));
    let (one, three) = (|| moves(&[0], &[4]), || moves(&[0, 1, 2], &[7, 8, 9]));
    let sweep = |size: u16| vec![(EPOCH_SLOTS, first(size), Vec::from_iter(size..2 * size))];
    let cases = [
        case("the set never changes", 4, &[0, 1], &[month()], None),
        case("others leave, and the culprits stay", 7, &[4, 5, 6], &[three(), month()], None),
        case("one culprit leaves", 4, &[0, 1], &[one(), month()], Some(32)),
        case("shorter epochs", 4, &[0, 1], &[one(), idle(32, 1), idle(3, 139)], Some(35)),
        case("longer epochs", 4, &[0, 1], &[one(), idle(32, 1_000)], Some(32)),
        case(
            "a culprit's number goes to another key",
            7,
            &[0, 1, 2],
            &[moves(&[0, 7], &[7, 0]), month()],
            Some(32),
        ),
        case("the culprits become a third again", 7, &[0, 1, 2], &[moves(&[0, 6], &[7]), month()], None),
        case(
            "a small set is outlived, and then shrinks",
            7,
            &[0, 1, 2],
            &[three(), moves(&[7, 8], &[])],
            Some(3),
        ),
        case("a small set is outgrown", 3, &[0, 1], &[moves(&[], &[3, 4, 5, 6, 7])], Some(4)),
        case("99 are replaced at once", 99, &first(66), &[sweep(99)], Some(1)),
        case("100 are replaced at once", 100, &first(67), &[sweep(100), month()], Some(32)),
    ];
    fixture::pin("vectors-halting.json", &json!(cases));
}

#[test]
fn handovers_that_are_dated_ahead_spend_no_fork() {
    let first = founded(4);
    let culprits = first.members().set_of([0, 1].map(ValidatorId));
    let chain =
        [moves(&[0], &[4]), idle(31, EPOCH_SLOTS)].concat().iter().fold(first, |it, step| after(&it, step));
    assert_eq!([0, 319, 320].map(|now| chain.as_of(Slot(now)).is_spent(0, &culprits)), [false, false, true]);
}

#[test]
fn a_spent_fork_does_not_mask_a_live_one_whose_culprits_are_all_known() {
    let first = founded(7);
    let chain = moves(&[0, 1, 2], &[7, 8, 9]).iter().fold(first.clone(), |it, step| after(&it, step));
    let by = |a: &[u16], b: &[u16]| {
        let [a, b] = [(0, a), (1, b)]
            .map(|(branch, it)| fixture::certificate(&first, fixture::justify(1, 2, branch), it.to_vec()));
        Verified::from_own_disk(Offence::votes(a, b))
    };
    let mut evidence = Evidence::new(&first);
    for harmless in [by(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]), by(&[5, 6], &[5, 6])] {
        assert!(evidence.add(&harmless, &chain) && !evidence.halts(&chain));
    }
    let live = by(&[0, 1, 4, 5, 6], &[2, 3, 4, 5, 6]);
    assert!(evidence.add(&live, &chain) && !evidence.add(&live, &chain));
    assert_eq!((evidence.halts(&chain), evidence.fork(&chain)), (true, Some(&*live)));
    assert_eq!(evidence.verify(&first).unwrap().count(), 7);
}
