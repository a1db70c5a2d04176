//! Every place where a vote that the record lacks can turn up. The signatures are real.

use tessel_ledger::State;
use tessel_protocol::fixture::{self, certificate, finalize, justify};
use tessel_protocol::{Account, Certificate, Chain, Evidence, Genesis, Header, Offence, Wallet};
use tessel_store::{Batch, MemoryFs, Store};

use super::*;
use crate::chain::Blocks;
use crate::context::Context;
use crate::message::{Best, JustifiedBlock, Piece};
use crate::testing::context;

const PEER: ValidatorId = ValidatorId(1);

fn state() -> State {
    State::new(vec![Account { address: Wallet::dev(0).address(), balance: 0, nonce: 0 }], 0).unwrap()
}

fn chain() -> Arc<Chain> {
    Arc::new(Chain::new(Genesis { state: state().summary(), ..fixture::genesis(4) }).unwrap())
}

/// Its record ends at round 10, and its store holds `stored`.
fn start(chain: &Arc<Chain>, stored: Batch) -> (Validator, Context) {
    let mut cx = context(chain);
    let store = Store::new(Arc::new(MemoryFs::default()), chain.id()).unwrap();
    store.write(stored).unwrap();
    let blocks = Blocks::open(&cx, store, state(), false).unwrap();
    let (key, medium) = (Box::new(fixture::key(0)), Box::<MemoryMedium>::default());
    let mut signer = Signer::open(Arc::clone(chain), ME, key, medium).unwrap();
    signer.raise(Marks::floor(Round(10), Round(10))).unwrap();
    (Validator::start(&mut cx, &blocks, signer).unwrap(), cx)
}

fn forgotten(chain: &Chain) -> Certificate {
    certificate(chain, justify(0, 16, 0), [0, 1, 3])
}

fn forged(chain: &Chain) -> Certificate {
    Certificate { vote: justify(0, 17, 0), ..forgotten(chain) }
}

fn carrying(chain: &Chain, parent: Certificate) -> Header {
    let header = fixture::header(chain, Some(&fixture::header(chain, None, 16)), 20);
    Header {
        proposer: ValidatorId(3),
        parent: parent.vote.target(),
        parent_certificate: Some(parent),
        ..header
    }
}

/// Validator 3 has voted twice, once with this validator.
fn double_vote(chain: &Chain) -> Offence {
    Offence::votes(certificate(chain, justify(0, 16, 1), [3]), forgotten(chain))
}

fn double_proposal(chain: &Chain, parents: [Certificate; 2]) -> Offence {
    let [first, second] = parents.map(|parent| fixture::proposal(chain, carrying(chain, parent)).into());
    Offence::Proposals { first, second }
}

fn evidence(chain: &Chain, offence: Offence) -> Arc<Evidence> {
    let mut evidence = Evidence::new(chain);
    assert!(evidence.add(&offence.verify(chain).unwrap(), chain));
    Arc::new(evidence)
}

fn messages_with(chain: &Chain, proof: &Certificate) -> Vec<Message> {
    let (header, empty) = (carrying(chain, proof.clone()), status(0, Standing::Moving));
    let best = Arc::new(Best { justified: Some(proof.clone()), ..Best::default() });
    vec![
        Message::Signal { signal: tessel_consensus::Signal::Certified, best: Some(Arc::clone(&best)) },
        Message::Status(PeerStatus { best, ..empty.clone() }),
        Message::Status(PeerStatus { askers_vote: Some(proof.clone().into()), ..empty }),
        Message::Justified {
            certificate: proof.clone().into(),
            header: fixture::header(chain, None, 16).into(),
            body: None,
        },
        Message::Justified {
            certificate: certificate(chain, header.link(), 1..=3).into(),
            header: header.clone().into(),
            body: None,
        },
        piece(fixture::header(&fixture::credulous_chain(4), None, 1), proof.clone()),
        piece(header.clone(), fixture::certificate(&fixture::credulous_chain(4), header.link(), 1..4)),
        Message::Proposal { proposal: fixture::proposal(chain, header).into(), body: None },
        Message::Offence(Offence::votes(certificate(chain, justify(0, 16, 1), [3]), proof.clone())),
    ]
}

#[test]
fn any_message_can_prove_the_record_behind_and_a_forgery_only_costs_its_sender() {
    let chain = chain();
    let (recorded, of_others) =
        (certificate(&chain, justify(0, 10, 0), [0, 1, 3]), certificate(&chain, justify(0, 16, 0), 1..=3));
    for shown in [forgotten(&chain), forged(&chain), recorded, of_others] {
        for message in messages_with(&chain, &shown) {
            let (mut validator, mut cx) = start(&chain, Batch::default());
            validator.compare_with_record(&mut cx, PEER, &message).unwrap();
            assert_eq!(validator.signer.record_is_behind(), shown == forgotten(&chain), "{message:?}");
            assert_eq!(cx.peers.trusts(PEER), shown != forged(&chain), "{message:?}");
        }
    }
}

#[test]
fn a_stored_certificate_proves_it_at_the_start() {
    let (chain, mut batch) = (chain(), Batch::default());
    batch.certificate(certificate(&chain, finalize(16, 0), [0, 1, 3]).verify(&chain).unwrap());
    assert!(start(&chain, batch).0.signer.record_is_behind());
}

#[test]
fn so_does_evidence_whether_stored_or_new() {
    let chain = chain();
    for offence in [double_vote(&chain), double_proposal(&chain, [forged(&chain), forgotten(&chain)])] {
        let (evidence, mut batch) = (evidence(&chain, offence), Batch::default());
        let (mut validator, mut cx) = start(&chain, Batch::default());
        validator.on_accused(&mut cx, &evidence).unwrap();
        batch.evidence(evidence);
        assert!(validator.signer.record_is_behind() && start(&chain, batch).0.signer.record_is_behind());
    }
}

#[test]
fn a_forgery_inside_a_double_proposal_costs_neither_the_record_nor_whoever_passes_it_on() {
    let chain = chain();
    let offence = double_proposal(&chain, [forged(&chain), certificate(&chain, justify(0, 9, 0), 1..=3)]);
    let (mut validator, mut cx) = start(&chain, Batch::default());
    validator.compare_with_record(&mut cx, PEER, &Message::Offence(offence.clone())).unwrap();
    validator.on_accused(&mut cx, &evidence(&chain, offence)).unwrap();
    assert!(cx.peers.trusts(PEER) && !validator.signer.record_is_behind());
}

fn piece(header: Header, justified: tessel_protocol::Certificate) -> Message {
    Message::Pieces(vec![Piece::Block(
        JustifiedBlock { header, justified, finalized: None, body: None }.into(),
    )])
}

/// Whether the validator, shown its own signature on this vote, tells its host to stop.
fn stops_at(node: &mut Starter, vote: Vote) -> bool {
    let certificate = certificate(&node.bench.cx.chain, vote, [0, 1, 3]);
    let best = Arc::new(Best { justified: Some(certificate), ..Best::default() });
    let message = Message::Signal { signal: tessel_consensus::Signal::Certified, best: Some(best) };
    node.validator.compare_with_record(&mut node.bench.cx, PEER, &message).unwrap();
    node.advance();
    std::mem::take(&mut node.signed_elsewhere)
}

#[test]
fn only_a_vote_that_no_earlier_life_can_have_signed_stops_the_node() {
    let mut node = Starter::new(Some(Marks::floor(Round(10), Round(10))));
    // It goes on from an old record, and is then shown what it forgot.
    node.hear(1..=3, Standing::Stalled(Round(START)));
    assert!(node.may_sign());
    assert!(!stops_at(&mut node, justify(START, START + 5, 0)));
    assert!(node.validator.signer.record_is_behind());

    node.hear(1..=3, Standing::Moving);
    node.keep(START + 9);
    assert!(node.may_sign());
    for replayed in [justify(START, START + 5, 0), justify(START, START + 9, 0), finalize(START + 9, 0)] {
        assert!(!stops_at(&mut node, replayed) && node.may_sign());
    }
    assert!(stops_at(&mut node, justify(START + 9, START + 10, 0)) && !node.may_sign());
}

#[test]
fn b1303_so_does_one_from_a_block_that_met_a_challenge_of_this_run_though_it_never_rejoined() {
    for (source, is_of_this_run) in [(START - 1, false), (START, true), (START + 1, true)] {
        let mut node = Starter::new(Some(Marks::floor(Round(10), Round(10))));
        node.hear(1..=3, Standing::Stalled(Round(START)));
        node.bench.cx.challenge_met_in = Some(Round(START));
        assert_eq!(stops_at(&mut node, justify(source, START + 5, 0)), is_of_this_run);
        assert!(node.validator.signer.record_is_behind());
    }
}
