//! What another validator can send.

use std::sync::{Arc, LazyLock};
use std::time::Instant;

use tessel_lanes::BatchId;
use tessel_ledger::{Draft, Page, State, Transfers};
use tessel_network::shards::{Assembler, Gathered};
use tessel_network::transport::{Intake, Seals, cut};
use tessel_network::{MAX_MESSAGE_BYTES, Priority, transport::Width};
use tessel_protocol::{Hash, Height, Round, Time, ValidatorId, encode};
use tessel_replica::{Input, Leg, Message, Outline, Piece, Request, Source, Trail, serve};

use super::{binary, sequence};
use crate::host::Host;
use crate::sample::{ME, SAMPLE, network_secret};

const PEER: ValidatorId = ValidatorId(1);

/// Up to eight frames. Each comes once as it is, as a stranger might send it, and once sealed by a peer.
pub fn datagram(input: &[u8]) -> bool {
    static SEALS: LazyLock<[Arc<Seals>; 2]> = LazyLock::new(|| {
        [ME, PEER].map(|id| Seals::new(&SAMPLE.chain, id, &network_secret(id.0 as u8), 1 << 50).into())
    });
    let (now, mut delivered) = (Instant::now(), false);
    let mut intake = Intake::new(Arc::clone(&SEALS[0]), Arc::default(), now);
    for mut frame in sequence::<Vec<u8>>(input).take(8) {
        let mut sealed = SEALS[1].seal(ME, &frame).expect("the two are peers");
        assert!(intake.receive(&mut frame, now).is_none(), "a forgery was delivered");
        if let Some(delivery) = intake.receive(&mut sealed, now) {
            assert!(delivery.message.len() <= MAX_MESSAGE_BYTES);
            delivered = true;
        }
    }
    delivered
}

pub fn datagram_seeds() -> Vec<Vec<u8>> {
    let frames =
        |bytes, count| cut(Priority::Block, &vec![9; bytes]).iter().take(count).flat_map(encode).collect();
    let wide = Width::Wide.cut(Priority::Block, &[9; 1_418]).iter().flat_map(encode).collect();
    vec![frames(0, 1), frames(200, 1), frames(1_418, 2), frames(2_900, 3), wide]
}

/// One message, with each check that needs no replica.
pub fn message(input: &[u8]) -> bool {
    let (Some(message), chain) = (binary::<Message>(input), &SAMPLE.chain) else { return false };
    message.priority();
    match message {
        Message::Shard(shard) => {
            let mut assembler = Assembler::new(Arc::clone(chain));
            assembler.receive(shard.proposer, &shard, tessel_protocol::MAX_BODY_BYTES);
            assembler.want(shard.round, shard.proposer, shard.body).map(|gathered| gathered.rebuild());
        }
        Message::Proposal { proposal, .. } => drop(proposal.verify(chain)),
        Message::Ask(request) => {
            drop(serve(&SAMPLE.store, &SAMPLE.chain, &request).expect("no request is a store error"))
        }
        Message::Pieces(pieces) => pieces.into_iter().for_each(piece),
        Message::Signal { best: Some(best), .. } => drop(best.skipped.clone().map(|it| it.verify(chain))),
        Message::Outline(outline) => _ = outline.batches.ids().count(),
        Message::Trail(trail) => _ = trail.stamp(),
        Message::Offence(offence) => drop(offence.verify(chain)),
        _ => {}
    }
    true
}

fn piece(piece: Piece) {
    let chain = &SAMPLE.chain;
    match piece {
        Piece::Block(block) => {
            _ = block.header.is_well_formed(chain)
                && block.header.extends(chain, Some(&SAMPLE.blocks[0].proof.header));
            let certificates = [block.justified].into_iter().chain(block.finalized).collect();
            drop(tessel_protocol::Certificate::verify_all(certificates, chain));
        }
        Piece::Shard(shard) => _ = Gathered::none_of(chain.rules(), shard.body).add(&shard),
        Piece::Page { page, .. } => {
            let summary = SAMPLE.blocks[0].state.summary();
            let is_all = page.verify(&summary) && Page::count(&summary) == 1;
            assert!(State::from_chunks(&summary, [page], Default::default()).is_ok() || !is_all);
        }
        Piece::Chunk { chunk, .. } => _ = chunk.verify(&SAMPLE.blocks[0].state.summary()),
        Piece::Balances { balances, .. } => {
            let state = &SAMPLE.blocks[0].state;
            _ = balances.with_addresses_of(state).map(|chunk| chunk.verify(&state.summary()));
        }
        Piece::Holding(holding) => _ = holding.heights(),
        Piece::Handover { handover, .. } => _ = handover.map(|it| chain.after(&it)),
        Piece::Terms(terms) => _ = terms.hash(),
        // The target `settings` has a state to check it against.
        Piece::Run { .. } => {}
        Piece::Bundle { account, bundle, .. } => _ = bundle.read(account),
        Piece::Best(_) | Piece::Audited { .. } | Piece::Pruned(_) | Piece::Record(_) | Piece::Registry(_) => {
        }
    }
}

pub fn requests() -> [Request; 7] {
    let header = &SAMPLE.block().proof.header;
    let pieces = |source, first: u32| Request::Pieces { source, indices: vec![first, first + 1] };
    [
        Request::Poll { after: Round(0), bodies_after: Some(Round(0)) },
        pieces(Source::Pages { height: Height(1) }, 0),
        Request::Offence { charge: 1 },
        pieces(Source::Bodies, header.round.0),
        pieces(Source::Shards { block: header.checkpoint(), body: header.body }, 0),
        Request::Holding { start: Height(1), end: Height(9) },
        pieces(Source::Record { height: header.height, block: header.checkpoint() }, 0),
    ]
}

/// What a healthy run never sends.
fn catching_up() -> impl Iterator<Item = Message> {
    let answer = |request| {
        serve(&SAMPLE.store, &SAMPLE.chain, &request).ok().flatten().expect("the sample has an answer")
    };
    let legs = vec![Leg { index: 1, count: 2, siblings: vec![Hash::ZERO] }];
    let challenges = [
        Message::Ask(Request::Challenges(vec![Hash::ZERO])),
        Message::Trail(Trail { challenge: Hash::ZERO, legs }),
    ];
    requests().map(answer).into_iter().chain(requests().map(Message::Ask)).chain(challenges)
}

fn outline() -> Message {
    let header = &SAMPLE.block().proof.header;
    let (round, parent, beat, bytes) = (header.round, header.parent, header.beat, header.body.bytes);
    let batches = [3, 4, 300].map(|number| BatchId { packer: PEER, run: 1, number }).into_iter().collect();
    Message::Outline(Outline { round, parent, beat, bytes, preamble: Default::default(), batches }.into())
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let healthy = SAMPLE.mail.iter().map(|(.., message)| encode(message));
    healthy.chain(catching_up().chain([outline()]).map(|message| encode(&message))).collect()
}

/// A body, and the nonces that the store keeps beside it.
pub fn body(input: &[u8]) -> bool {
    let Some((&nonce_bytes, rest)) = input.split_first() else { return false };
    let Some((nonces, body)) = rest.split_at_checked(nonce_bytes.into()) else { return false };
    let (chain, block) = (&SAMPLE.chain, SAMPLE.block());
    let slot = chain.slot_of(block.proof.header.beat);
    let _ = Transfers::expand(body, nonces, slot, chain.id(), &block.state);
    let Ok(executed) = Draft::new(&SAMPLE.first_state, chain, slot).apply(body, chain) else { return false };
    let state = executed.state.summary();
    let balances =
        (0..state.accounts).filter_map(|number| executed.state.get(number)).map(|account| account.balance);
    assert_eq!(balances.sum::<u64>() + state.burned, chain.genesis().supply, "money was made or lost");
    let again = Transfers::expand(body, &executed.transfers.nonces(), slot, chain.id(), &executed.state);
    assert_eq!(again.expect("a valid block expands").root(), executed.transfers.root());
    true
}

pub fn body_seeds() -> Vec<Vec<u8>> {
    let block = SAMPLE.block();
    let body =
        SAMPLE.store.body(&block.proof.header.checkpoint()).ok().flatten().expect("the body is stored");
    let nonces = block.transfers.nonces();
    vec![[&[nonces.len() as u8][..], &nonces, &body].concat()]
}

/// All that a validator hears from its start: for each message the tenths of a second since the
/// last, and the sender. Far slower than the other targets.
pub fn replica(input: &[u8]) -> bool {
    let (mut host, mut now) = (Host::new(&SAMPLE.chain, &SAMPLE.first_state, ME), Time(0));
    let hear = |(tenths, from, message): (u8, u8, Message)| {
        now = now + 100 * u64::from(tenths);
        host.take(
            now,
            Input::Message { from: ValidatorId(1 + u16::from(from) % 3), message: message.into() },
        );
    };
    sequence(input).map(hear).count() > 0
}

pub fn replica_seeds() -> Vec<Vec<u8>> {
    let mut last = Time(0);
    let heard = |(at, from, message): &(Time, ValidatorId, Arc<Message>)| {
        encode(&((at.since(std::mem::replace(&mut last, *at)) / 100) as u8, from.0 as u8 - 1, message))
    };
    let healthy: Vec<_> = SAMPLE.mail.iter().map(heard).collect();
    let late: Vec<_> = catching_up().flat_map(|message| encode(&(u8::MAX, 0u8, message))).collect();
    vec![healthy.concat(), healthy[..healthy.len() / 2].concat(), [healthy[..6].concat(), late].concat()]
}
