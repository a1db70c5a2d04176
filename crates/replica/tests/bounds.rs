//! An empty item takes a few bytes in a message and far more in memory, so every list has a bound.

use tessel_ledger::Page;
use tessel_network::MAX_SHORT_MESSAGE_BYTES;
use tessel_network::shards::{Audience, Coded, Shard, StoredShard};
use tessel_protocol::fixture::{self, finalize};
use tessel_protocol::{Account, Extension, Height, INLINE_BODY_BYTES, MAX_BODY_BYTES, Proposal, Rules};
use tessel_protocol::{Address, BodyRef, Certificate, Hash, Header, Round, Signature};
use tessel_protocol::{Signers, ValidatorId, encode};
use tessel_replica::{
    Carriage, JustifiedBlock, Leg, MAX_PIECES, Message, Piece, Request, Source, Tag, Trail,
};

const BODY: BodyRef = BodyRef { root: Hash::ZERO, bytes: 1 };
const ROUND: Round = Round(1);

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

#[test]
fn a_request_is_bounded() {
    holds_at_most(MAX_PIECES, |count| {
        Message::Ask(Request::Pieces { source: Source::Bodies, indices: vec![0; count] })
    });
    holds_at_most(512, |count| {
        Message::Ask(Request::Shards { round: ROUND, body: BODY, indices: vec![0; count], most: 1 })
    });
    holds_at_most(64, |count| Message::Ask(Request::Challenges(vec![Hash::ZERO; count])));
}

#[test]
fn a_trail_is_bounded() {
    let trail = |legs, siblings| {
        let leg = Leg { index: 0, count: 1, siblings: vec![Hash::ZERO; siblings] };
        Message::Trail(Trail { challenge: Hash::ZERO, legs: vec![leg; legs] })
    };
    holds_at_most(16, |count| trail(count, 0));
    holds_at_most(12, |count| trail(1, count));
}

#[test]
fn an_answer_is_bounded() {
    holds_at_most(MAX_PIECES, |count| Message::Pieces(vec![Piece::Pruned(ROUND); count]));
}

/// Among 1,200 validators, with its parent's certificate and the bitmap of those who were heard.
fn full_header() -> Header {
    let signers = Signers::none(1_200);
    let extension = Some(Extension { heard: Some(signers.clone()), ..Extension::plain(0) }.into());
    let parent_certificate = Some(Certificate { signers, vote: fixture::justify(1, 2, 0), ..certificate() });
    Header { extension, parent_certificate, body: BODY, ..header() }
}

#[test]
fn a_proposal_with_an_inline_body_fits_one_datagram() {
    let proposal = Proposal { header: full_header(), signature: Signature([0; 96]) }.into();
    let message =
        Message::Proposal { proposal, body: Some(Carriage::Inline(vec![0; INLINE_BODY_BYTES].into())) };
    assert!(encode(&message).len() <= MAX_SHORT_MESSAGE_BYTES);
}

/// Of 1,200 validators and 400,000 accounts.
#[test]
fn each_piece_of_history_fits_one_datagram() {
    let header = full_header();
    let certificate = header.parent_certificate.clone().unwrap();
    let block =
        JustifiedBlock { header, justified: certificate.clone(), finalized: Some(certificate), body: None };
    let account = Account { address: Address([1; 32]), balance: 0, nonce: 0 };
    let page = Page { index: 0, accounts: vec![account; 16], path: vec![Hash::ZERO; 15], ..Page::default() };
    let shard = |rules, bytes| Piece::Shard(Coded::new(rules, &vec![7; bytes]).shard(0).unwrap());
    let shards = [1_216, 1_236, 50_000, MAX_BODY_BYTES]
        .into_iter()
        .flat_map(|bytes| [Rules::V3, Rules::V4].map(|rules| shard(rules, bytes)));
    for piece in [
        Piece::Block(block.into()),
        Piece::Page { height: Height(0), block: fixture::finalize(1, 0).target(), page },
    ]
    .into_iter()
    .chain(shards)
    {
        assert!(encode(&Message::Pieces(vec![piece])).len() <= MAX_SHORT_MESSAGE_BYTES);
    }
}

fn tagged(message: Message) -> Message {
    Message::InEpoch { tag: Tag { number: 1, origin: [7; 15] }, message: message.into() }
}

#[test]
fn a_shard_fits_one_datagram_with_its_epochs_tag() {
    for bytes in [1_216, 1_236, 50_000, 300_000, 1_000_000, MAX_BODY_BYTES] {
        let StoredShard { body, index, path, data } =
            Coded::new(Rules::V5, &vec![7; bytes]).shard(0).unwrap();
        let shard = Shard {
            round: ROUND,
            proposer: ValidatorId(0),
            body,
            index,
            audience: Audience::EVERYONE,
            path,
            data,
        };
        assert!(encode(&tagged(Message::Shard(shard))).len() <= MAX_SHORT_MESSAGE_BYTES, "{bytes}");
    }
}

#[test]
fn a_message_has_at_most_one_tag() {
    let ask = || Message::Ask(Request::Poll { after: ROUND, bodies_after: None });
    holds_at_most(1, |tags| (0..tags).fold(ask(), |message, _| tagged(message)));
}
