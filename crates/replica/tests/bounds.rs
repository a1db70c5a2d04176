//! An empty item takes a few bytes in a message and far more in memory, so every list has a bound.

use bytes::Bytes;
use tessel_ledger::Page;
use tessel_network::{MAX_SHORT_MESSAGE_BYTES, shards::Coded};
use tessel_protocol::fixture::{self, finalize};
use tessel_protocol::{Account, Height, MAX_BODY_BYTES};
use tessel_protocol::{Address, Body, BodyRef, Certificate, Hash, Header, MAX_PARTS, Proposal, Signature};
use tessel_protocol::{SignedTransfer, Signers, Slot, Transfer, WalletSignature, encode};
use tessel_replica::{JustifiedBlock, MAX_PIECES, Message, Piece, Request, Source};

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
fn a_request_is_bounded() {
    holds_at_most(MAX_PIECES, |count| {
        Message::Ask(Request::Pieces { source: Source::Bodies, indices: vec![0; count] })
    });
    holds_at_most(512, |count| {
        Message::Ask(Request::Shards { slot: SLOT, part: PART, indices: vec![0; count] })
    });
}

#[test]
fn an_answer_is_bounded() {
    holds_at_most(MAX_PIECES, |count| Message::Pieces(vec![Piece::Pruned(SLOT); count]));
    holds_at_most(MAX_PARTS, |count| {
        let block = JustifiedBlock {
            header: header(),
            justified: certificate(),
            finalized: None,
            body: Some(body(count)),
        };
        Message::Pieces(vec![Piece::Block(block.into())])
    });
}

/// Of 1,200 validators and 400,000 accounts.
#[test]
fn each_piece_of_history_fits_one_datagram() {
    let certificate =
        Certificate { signers: Signers::none(1_200), vote: fixture::justify(1, 2, 0), ..certificate() };
    let header = Header { parent_certificate: Some(certificate.clone()), parts: vec![PART], ..header() };
    let block =
        JustifiedBlock { header, justified: certificate.clone(), finalized: Some(certificate), body: None };
    let account = Account { address: Address([1; 32]), balance: 0, nonce: 0 };
    let page = Page { index: 0, accounts: vec![account; 16], path: vec![Hash::ZERO; 15] };
    let shards = [1_236, 50_000, MAX_BODY_BYTES]
        .map(|bytes| Piece::Shard(Coded::new(&vec![7; bytes]).shard(0).unwrap()));
    for piece in
        [Piece::Block(block.into()), Piece::Page { height: Height(0), page }].into_iter().chain(shards)
    {
        assert!(encode(&Message::Pieces(vec![piece])).len() <= MAX_SHORT_MESSAGE_BYTES);
    }
}
