//! An empty item takes a few bytes in a message and far more in memory, so every list has a bound.

use bytes::Bytes;
use tessel_protocol::fixture::{self, finalize};
use tessel_protocol::{Address, Body, BodyRef, Certificate, Hash, Header, MAX_PARTS, Proposal, Signature};
use tessel_protocol::{SignedTransfer, Signers, Slot, Transfer, WalletSignature, encode};
use tessel_replica::{ChainRequest, Limits, Message, Request, Segment};

const PART: BodyRef = BodyRef { root: Hash::ZERO, bytes: 1 };
const SLOT: Slot = Slot(1);

#[track_caller]
fn holds_at_most(most: usize, message: impl Fn(usize) -> Message) {
    let decode = |items| borsh::from_slice::<Message>(&encode(&message(items)));
    assert_eq!(encode(&decode(most).unwrap()), encode(&message(most)));
    assert!(decode(most + 1).is_err(), "{} items decode", most + 1);
}

fn header() -> Header {
    fixture::header(&fixture::credulous_chain(1), None, 1)
}

fn certificate() -> Certificate {
    Certificate { vote: finalize(1, 0), signers: Signers::none(1), signature: Signature([0; 96]) }
}

fn body(parts: usize) -> Body {
    vec![Bytes::new(); parts]
}

#[test]
fn what_spreads_a_block_is_bounded() {
    let proposal = Box::new(Proposal { header: header(), signature: Signature([0; 96]) });
    holds_at_most(MAX_PARTS, |count| Message::Proposal {
        proposal: proposal.clone(),
        parts: body(count),
        reached: None,
    });
    let parent = header().parent;
    holds_at_most(MAX_PARTS, |count| Message::Preview { slot: SLOT, parent, parts: vec![PART; count] });
    let passed = |blocks| Message::Passed { certificate: certificate().into(), blocks };
    holds_at_most(2, |count| passed(vec![(header(), None); count]));
    holds_at_most(MAX_PARTS, |count| passed(vec![(header(), Some(body(count)))]));
}

#[test]
fn a_batch_of_transfers_is_bounded() {
    let (chain, from) = (fixture::credulous_chain(1).id(), Address([1; 32]));
    let transfer =
        Transfer { chain, from, to: from, amount: 0, fee: 0, nonce: 0, last_valid_slot: SLOT, tag: None };
    let signed = SignedTransfer { transfer, signature: WalletSignature([0; 64]) };
    holds_at_most(64, |count| Message::Transfers {
        batch: 0,
        transfers: vec![signed; count],
        waited_cs: Vec::new(),
    });
    holds_at_most(64, |count| Message::Transfers {
        batch: 0,
        transfers: Vec::new(),
        waited_cs: vec![0; count],
    });
}

#[test]
fn a_request_is_bounded_by_the_real_limits() {
    let (limits, block) = (Limits::default(), header().checkpoint());
    let poll = |justified, held| {
        let (justified, held) = (vec![block; justified], vec![block; held]);
        let request = ChainRequest { anchored: SLOT, bodies_after: None, justified, held, toward: None };
        Message::Ask(Request::Chain(request))
    };
    holds_at_most(limits.listed_blocks, |count| poll(count, 0));
    holds_at_most(limits.listed_blocks, |count| poll(0, count));
    holds_at_most(limits.segment_bodies, |count| Message::Ask(Request::Bodies(vec![block; count])));
    holds_at_most(MAX_PARTS, |count| {
        Message::Ask(Request::Proposal { slot: SLOT, parts: vec![PART; count] })
    });
    holds_at_most(512, |count| {
        Message::Ask(Request::Shards { slot: SLOT, part: PART, indices: vec![0; count] })
    });
}

/// An answer holds a run of final headers, each with its finalize certificate, and a run of unfinalized ones.
#[test]
fn a_segment_is_bounded_by_the_real_limits() {
    let (limits, block) = (Limits::default(), header().checkpoint());
    holds_at_most(2 * limits.segment_headers, |count| {
        Message::Segment(Segment { headers: vec![header(); count], ..Segment::default() })
    });
    holds_at_most(limits.segment_headers + 2, |count| {
        Message::Segment(Segment { certificates: vec![certificate(); count], ..Segment::default() })
    });
    let with_bodies = |bodies| Message::Segment(Segment { bodies, ..Segment::default() });
    holds_at_most(limits.segment_bodies, |count| with_bodies(vec![(block, body(0)); count]));
    holds_at_most(MAX_PARTS, |count| with_bodies(vec![(block, body(count))]));
}
