//! Spreading a body through relays, some of whom are down or lying.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{chain, noise};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tessel_network::MAX_SHORT_MESSAGE_BYTES;
use tessel_network::shards::{self, Assembler, Misfit, Shard};
use tessel_protocol::{BodyRef, Chain, MAX_BODY_BYTES, Round, Rules, ValidatorId, encode, merkle};

const ROUND: Round = Round(9);
const PROPOSER: ValidatorId = ValidatorId(0);
const ME: ValidatorId = ValidatorId(1);
const SIZES: [usize; 9] = [1, 2, 1_236, 1_237, 5_001, 20_000, 125_000, 1_000_000, MAX_BODY_BYTES];

type Spread = Vec<(ValidatorId, Shard)>;

fn spread(chain: &Chain, bytes: usize, seed: u64) -> (BodyRef, Spread) {
    shards::encode(chain, ROUND, PROPOSER, &noise(bytes, seed))
}

fn rebuild(
    chain: &Arc<Chain>,
    body: BodyRef,
    shards: &[(ValidatorId, Shard)],
) -> Option<Result<Bytes, Misfit>> {
    let mut assembler = Assembler::new(Arc::clone(chain), ME);
    assert!(assembler.want(ROUND, body).is_none());
    let gathered: Vec<_> =
        shards.iter().filter_map(|(from, shard)| assembler.receive(*from, shard).gathered).collect();
    assert!(gathered.len() <= 1);
    gathered.into_iter().next().map(|gathered| gathered.rebuild().map(|body| body.bytes().clone()))
}

#[test]
fn any_half_rebuilds_a_body_and_too_few_do_not() {
    let (chain, mut rng) = (chain("a", 16), StdRng::seed_from_u64(1));
    for bytes in SIZES {
        let (body, mut shards) = spread(&chain, bytes, 0);
        assert_eq!(body, shards::commit(Rules::V4, &noise(bytes, 0)));
        let needed = shards::needed(Rules::V4, &body);
        assert!(2 * needed <= shards.len());
        assert_eq!(rebuild(&chain, body, &shards[..needed]), Some(Ok(noise(bytes, 0).into())));
        shards.shuffle(&mut rng);
        assert_eq!(rebuild(&chain, body, &shards), Some(Ok(noise(bytes, 0).into())));
        assert_eq!(rebuild(&chain, body, &shards[..needed - 1]), None);
    }
}

#[test]
fn a_shard_fits_a_datagram_whatever_the_body() {
    let chain = chain("a", 4);
    for bytes in SIZES.into_iter().chain((1..300_000).step_by(1_913)) {
        assert!(
            spread(&chain, bytes, 0).1.iter().all(|(_, shard)| encode(shard).len() < MAX_SHORT_MESSAGE_BYTES)
        );
    }
}

#[test]
fn under_rules_4_a_shard_is_a_multiple_of_64_bytes() {
    let chain = chain("a", 4);
    for bytes in SIZES.into_iter().chain((1..300_000).step_by(1_913)) {
        assert!(spread(&chain, bytes, 0).1.iter().all(|(_, shard)| shard.data.len() % 64 == 0), "{bytes}");
    }
}

#[test]
fn relays_share_evenly_and_differ_by_body() {
    for validators in [1, 2, 4, 7, 16, 1_200] {
        let chain = chain("a", validators);
        let relays =
            |bytes, seed| spread(&chain, bytes, seed).1.iter().map(|(relay, _)| *relay).collect::<Vec<_>>();
        for bytes in SIZES {
            let mut load = vec![0; validators.into()];
            relays(bytes, 0).iter().for_each(|relay| load[relay.index()] += 1);
            assert!(load.iter().max().unwrap() - load.iter().min().unwrap() <= 1);
        }
        assert!(validators < 7 || relays(100, 1) != relays(100, 2));
    }
}

#[test]
fn bodies_survive_a_third_of_the_relays_down_and_loss_on_both_hops() {
    let (chain, mut rng) = (chain("a", 1_200), StdRng::seed_from_u64(2));
    for bytes in [100, 2_000, 10_000, 125_000] {
        let mut short = 0;
        for seed in 0..300 {
            let (body, shards) = spread(&chain, bytes, seed);
            let relayed = shards.iter().filter(|(relay, _)| relay.0 >= 399 && rng.random_bool(0.95)).count();
            let received = |_| (0..relayed).filter(|_| rng.random_bool(0.95)).count();
            short += (0..20).map(received).filter(|&got| got < shards::needed(Rules::V4, &body)).count();
        }
        assert!(short <= 6, "{short} of 6,000 validators were short of a body of {bytes} bytes");
    }
}

#[test]
fn shards_that_do_not_fit_are_a_misfit_from_every_half() {
    let (chain, mut rng) = (chain("a", 16), StdRng::seed_from_u64(3));
    for bytes in [100, 20_000] {
        let (_, mut shards) = spread(&chain, bytes, 0);
        shards[5].1.data = noise(shards[5].1.data.len(), 1).into();
        let tree = merkle::Tree::new(shards.iter().map(|(_, shard)| merkle::leaf(&[&shard.data])).collect());
        let body = BodyRef { root: tree.root(), bytes: bytes as u32 };
        for (_, shard) in &mut shards {
            shard.body = body;
            shard.path = tree.path(shard.index.into()).iter().flat_map(|hash| hash.0).collect();
        }
        for _ in 0..30 {
            assert_eq!(rebuild(&chain, body, &shards), Some(Err(Misfit)));
            shards.shuffle(&mut rng);
        }
    }
}

#[test]
fn an_altered_shard_is_invalid() {
    let chain = chain("a", 16);
    let (_, shards) = spread(&chain, 20_000, 0);
    let alterations: [fn(&mut Shard); 6] = [
        |shard| shard.index += 1,
        |shard| shard.index = u16::MAX,
        |shard| shard.body.bytes = u32::MAX,
        |shard| shard.body.bytes = 0,
        |shard| shard.path.truncate(33),
        |shard| shard.data = noise(shard.data.len(), 1).into(),
    ];
    for alter in alterations {
        let mut shard = shards[3].1.clone();
        alter(&mut shard);
        let received = Assembler::new(Arc::clone(&chain), shards[3].0).receive(PROPOSER, &shard);
        assert!(received.invalid && !received.relay);
    }
}

#[test]
fn a_relay_passes_on_only_its_own_shards_from_the_proposer_and_only_once() {
    let chain = chain("a", 16);
    let mut assembler = Assembler::new(Arc::clone(&chain), ME);
    for (relay, shard) in spread(&chain, 125_000, 0).1 {
        assert!(!assembler.receive(ValidatorId(2), &shard).relay);
        assert_eq!(assembler.receive(PROPOSER, &shard).relay, relay == ME);
        assert!(!assembler.receive(PROPOSER, &shard).relay);
    }
}

#[test]
fn a_proposer_gets_one_block_relayed() {
    let chain = chain("a", 4);
    for bytes in [100, 900_000] {
        let mut assembler = Assembler::new(Arc::clone(&chain), ME);
        let is_relayed = |&seed: &u64| {
            spread(&chain, bytes, seed).1.iter().any(|(_, shard)| assembler.receive(PROPOSER, shard).relay)
        };
        assert_eq!((0..10).filter(is_relayed).count(), 1);
    }
}

#[test]
fn invented_bodies_displace_only_their_inventors_shards() {
    let (chain, liar) = (chain("a", 1_200), ValidatorId(1_199));
    let mut assembler = Assembler::new(Arc::clone(&chain), ME);
    let (body, shards) = spread(&chain, 20_000, 0);
    for (relay, shard) in &shards {
        assert!(assembler.receive(*relay, shard).gathered.is_none());
    }
    let inventions: Vec<_> = (1..100).map(|seed| spread(&chain, 20_000, seed)).collect();
    inventions
        .iter()
        .flat_map(|(_, shards)| shards)
        .for_each(|(_, shard)| drop(assembler.receive(liar, shard)));
    assert!(inventions.iter().map(|(body, _)| assembler.held(ROUND, body)).sum::<usize>() <= 36);
    assert_eq!(
        assembler.want(ROUND, body).unwrap().rebuild(),
        Ok(shards::Body::new(Rules::V4, noise(20_000, 0).into()))
    );
    assert!(assembler.want(ROUND, body).is_none());
    assembler.forget_before(ROUND + 1);
    assert_eq!(assembler.held(ROUND, &body), 0);
}
