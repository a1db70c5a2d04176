//! Spreading a body through relays, some of whom are down or lying.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use common::{chain, noise};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tessel_network::MAX_SHORT_MESSAGE_BYTES;
use tessel_network::shards::{self, Assembler, Audience, Deal, Duty, Misfit, Shard};
use tessel_protocol::{BodyRef, Chain, MAX_BODY_BYTES, Round, Rules, ValidatorId, encode, merkle};

const ROUND: Round = Round(9);
const PROPOSER: ValidatorId = ValidatorId(0);
const RELAY: ValidatorId = ValidatorId(1);
const SIZES: [usize; 9] = [1, 2, 1_236, 1_237, 5_001, 20_000, 125_000, 1_000_000, MAX_BODY_BYTES];

fn spread(chain: &Chain, bytes: usize, seed: u64) -> (BodyRef, Vec<Shard>) {
    shards::encode(chain, ROUND, PROPOSER, &noise(bytes, seed))
}

fn rebuild(chain: &Arc<Chain>, body: BodyRef, shards: &[Shard]) -> Option<Result<Bytes, Misfit>> {
    let mut assembler = Assembler::new(Arc::clone(chain));
    assert!(assembler.want(ROUND, PROPOSER, body).is_none());
    let gathered: Vec<_> =
        shards.iter().filter_map(|shard| assembler.receive(RELAY, shard, MAX_BODY_BYTES).gathered).collect();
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
        assert!(spread(&chain, bytes, 0).1.iter().all(|shard| encode(shard).len() < MAX_SHORT_MESSAGE_BYTES));
    }
}

#[test]
fn under_rules_4_a_shard_is_a_multiple_of_64_bytes() {
    let chain = chain("a", 4);
    for bytes in SIZES.into_iter().chain((1..300_000).step_by(1_913)) {
        assert!(spread(&chain, bytes, 0).1.iter().all(|shard| shard.data.len() % 64 == 0), "{bytes}");
    }
}

fn named(bytes: usize) -> BodyRef {
    BodyRef { bytes: bytes as u32, ..BodyRef::EMPTY }
}

/// The peers that answer a roll call if the last `down` do not. The lowest numbers are the nearest.
fn present(chain: &Chain, down: usize) -> Vec<ValidatorId> {
    chain.validators().take(chain.size() - down).skip(1).collect()
}

/// How many different shards a validator gets by these duties.
fn received<'a>(duties: impl IntoIterator<Item = &'a Duty>, validator: u16) -> usize {
    let heard = duties.into_iter().filter(|duty| duty.audience.includes(ValidatorId(validator)));
    heard.map(|duty| duty.index).collect::<BTreeSet<_>>().len()
}

#[test]
fn relays_share_evenly_and_accept_all_that_an_honest_proposer_deals() {
    let mut rng = StdRng::seed_from_u64(4);
    for validators in [2, 3, 4, 7, 16, 400, 1_200] {
        let chain = chain("a", validators);
        let third = chain.size() - chain.quorum();
        for (body, shards) in SIZES.map(|bytes| spread(&chain, bytes, 0)) {
            for down in [0, third / 2, third, chain.size()] {
                let deal = Deal::new(&chain, PROPOSER, &body, &present(&chain, down), &mut rng);
                let mut loads = BTreeMap::<_, usize>::new();
                deal.first.iter().for_each(|duty| *loads.entry(duty.relay).or_default() += 1);
                assert!(loads.values().max().unwrap() - loads.values().min().unwrap() <= 1);
                let mut relays = BTreeMap::new();
                for Duty { relay, index, audience } in deal.first.into_iter().chain(deal.reserve) {
                    let assembler = relays.entry(relay).or_insert_with(|| Assembler::new(Arc::clone(&chain)));
                    let shard = Shard { audience, ..shards[usize::from(index)].clone() };
                    assert!(relay != PROPOSER && assembler.receive(PROPOSER, &shard, MAX_BODY_BYTES).relay);
                }
            }
        }
    }
}

#[test]
fn a_healthy_chain_gets_two_thirds_of_the_code_by_the_nearest_quorum_and_the_farthest_of_those_first() {
    let (chain, body) = (chain("a", 1_200), named(160_000));
    let deal = Deal::new(&chain, PROPOSER, &body, &present(&chain, 0), &mut StdRng::seed_from_u64(5));
    assert!(
        deal.first.is_sorted_by(|a, b| a.relay >= b.relay) && deal.first[0].relay.index() < chain.quorum()
    );
    assert_eq!(shards::needed(Rules::V4, &body), 157);
    assert_eq!([0, 1, 2, 3].map(|validator| received(&deal.first, validator)), [215; 4]);
    assert_eq!(deal.first.len(), 2 * 215, "each relay serves half of the validators");
}

/// The silent third are the proposer's nearest. They have answered its call, or it knows them to be down, or it has not called.
#[test]
fn bodies_survive_a_third_of_the_relays_down_and_loss_on_both_hops() {
    let (chain, mut rng) = (chain("a", 1_200), StdRng::seed_from_u64(2));
    let all = present(&chain, 0);
    for answered in [&all[..], &all[399..], &[]] {
        for body in [100, 2_000, 10_000, 125_000].map(named) {
            let mut short = 0;
            for _ in 0..300 {
                let Deal { first, reserve } = Deal::new(&chain, PROPOSER, &body, answered, &mut rng);
                let mut relayed = [first, reserve].concat();
                relayed.retain(|duty| duty.relay.0 > 399 && rng.random_bool(0.95));
                let got = |validator| received(relayed.iter().filter(|_| rng.random_bool(0.95)), validator);
                short += (0..20).map(got).filter(|&got| got < shards::needed(Rules::V4, &body)).count();
            }
            assert!(short <= 6, "{short} of 6,000 validators were short of {} bytes", body.bytes);
        }
    }
}

#[test]
fn a_silent_third_cannot_hold_a_body_back_even_if_it_is_half_of_those_who_answered() {
    let (chain, mut rng) = (chain("a", 1_200), StdRng::seed_from_u64(6));
    for body in SIZES.map(named) {
        let Deal { first, reserve } = Deal::new(&chain, PROPOSER, &body, &present(&chain, 399), &mut rng);
        let relayed = first.iter().chain(&reserve).filter(|duty| duty.relay.0 > 399);
        assert!(received(relayed, 1_000) >= shards::needed(Rules::V4, &body), "{} bytes", body.bytes);
    }
}

#[test]
fn shards_that_do_not_fit_are_a_misfit_from_every_half() {
    let (chain, mut rng) = (chain("a", 16), StdRng::seed_from_u64(3));
    for bytes in [100, 20_000] {
        let (_, mut shards) = spread(&chain, bytes, 0);
        shards[5].data = noise(shards[5].data.len(), 1).into();
        let tree = merkle::Tree::new(shards.iter().map(|shard| merkle::leaf(&[&shard.data])).collect());
        let body = BodyRef { root: tree.root(), bytes: bytes as u32 };
        for shard in &mut shards {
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
        let mut shard = shards[3].clone();
        alter(&mut shard);
        let received = Assembler::new(Arc::clone(&chain)).receive(PROPOSER, &shard, MAX_BODY_BYTES);
        assert!(received.invalid && !received.relay);
    }
}

#[test]
fn a_relay_passes_on_only_what_the_proposer_gives_it_and_only_once() {
    let chain = chain("a", 16);
    let mut assembler = Assembler::new(Arc::clone(&chain));
    for shard in spread(&chain, 125_000, 0).1.into_iter().take(10) {
        assert!(!assembler.receive(RELAY, &shard, MAX_BODY_BYTES).relay);
        assert!(
            !assembler
                .receive(PROPOSER, &Shard { audience: Audience::NOBODY, ..shard.clone() }, MAX_BODY_BYTES)
                .relay
        );
        assert!(assembler.receive(PROPOSER, &shard, MAX_BODY_BYTES).relay);
        assert!(!assembler.receive(PROPOSER, &shard, MAX_BODY_BYTES).relay);
    }
}

#[test]
fn no_choice_of_audiences_gets_more_than_one_share_out_of_a_relay() {
    let chain = chain("a", 1_200);
    for (bytes, share) in [(100, 1), (1_000_000, 3)] {
        let shards = spread(&chain, bytes, 0).1;
        for first_parts in 0..8 {
            let (mut assembler, mut sent) = (Assembler::new(Arc::clone(&chain)), 0);
            for (parts, part) in
                (first_parts..8).chain(0..8).flat_map(|it| (0..8).map(move |part| (it, part)))
            {
                let audience = Audience { part, parts };
                for shard in &shards[..15] {
                    if assembler.receive(PROPOSER, &Shard { audience, ..shard.clone() }, MAX_BODY_BYTES).relay
                    {
                        sent += chain.validators().filter(|&to| audience.includes(to)).count();
                    }
                }
            }
            assert_eq!(sent, share * chain.size());
        }
    }
}

#[test]
fn a_proposer_gets_no_more_relayed_in_many_bodies_than_in_its_largest() {
    for chain in [4, 1_200].map(|validators| chain("a", validators)) {
        let relayed = |bytes, bodies| {
            let mut assembler = Assembler::new(Arc::clone(&chain));
            let shards = (0..bodies).flat_map(|seed| spread(&chain, bytes, seed).1);
            Vec::from_iter(
                shards.filter(|it| assembler.receive(PROPOSER, it, 800_000).relay).map(|it| it.body),
            )
        };
        let share = relayed(800_000, 1).len();
        assert!(share > 0 && relayed(800_001, 1).is_empty());
        for bytes in [800_000, 150_000] {
            assert_eq!(relayed(bytes, 10), relayed(bytes, 1));
        }
        let mut small = relayed(100, 10);
        small.dedup();
        assert_eq!(small.len(), 1);
    }
}

#[test]
fn invented_bodies_displace_only_their_inventors_shards() {
    let (chain, liar) = (chain("a", 1_200), ValidatorId(1_199));
    let mut assembler = Assembler::new(Arc::clone(&chain));
    let (body, shards) = spread(&chain, 20_000, 0);
    for (relay, shard) in (1..).map(ValidatorId).zip(&shards) {
        assert!(assembler.receive(relay, shard, MAX_BODY_BYTES).gathered.is_none());
    }
    let inventions: Vec<_> = (1..100).map(|seed| spread(&chain, 20_000, seed)).collect();
    inventions
        .iter()
        .flat_map(|(_, shards)| shards)
        .for_each(|shard| drop(assembler.receive(liar, shard, MAX_BODY_BYTES)));
    assert!(inventions.iter().map(|(body, _)| assembler.held(ROUND, body)).sum::<usize>() <= 36);
    assert_eq!(
        assembler.want(ROUND, PROPOSER, body).unwrap().rebuild(),
        Ok(shards::Body::new(Rules::V4, noise(20_000, 0).into()))
    );
    assert!(assembler.want(ROUND, PROPOSER, body).is_none());
    assembler.forget_before(ROUND + 1);
    assert_eq!(assembler.held(ROUND, &body), 0);
}
