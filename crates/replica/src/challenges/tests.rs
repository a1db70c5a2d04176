use tessel_protocol::fixture::credulous_chain;

use super::*;
use crate::limits::Limits;
use crate::peers::Peers;
use crate::testing::{Effects, context};

const BLOCK: Checkpoint = Checkpoint { round: tessel_protocol::Round(1), hash: Hash::ZERO };
const LIAR: ValidatorId = ValidatorId(0);
const HONEST: ValidatorId = ValidatorId(1);

fn hash(number: u32) -> Hash {
    Hash::of("challenge", &number)
}

/// With two upstreams.
struct Follower {
    cx: Context,
    challenges: Challenges,
}

impl Follower {
    fn drawing(own: Hash, others: Vec<Hash>) -> Self {
        let cx = Context::new(credulous_chain(4), Limits::default(), Peers::new(2, None), 0, Time(0));
        let mut follower = Self { cx, challenges: Challenges::default() };
        follower.challenges.on_drawn(&mut follower.cx, own, others);
        follower
    }

    /// What it next asks of this upstream.
    fn asks(&mut self, upstream: ValidatorId) -> Vec<Hash> {
        self.cx.now = self.cx.now + 500;
        self.challenges.ask_upstreams(&mut self.cx);
        let roots = Effects::take(&mut self.cx).asked().into_iter().find_map(|asked| match asked {
            (to, Request::Challenges(roots)) if to == upstream => Some(roots),
            _ => None,
        });
        roots.unwrap_or_default()
    }

    /// Takes an answer, and then reports the block that it leads to.
    fn hear(&mut self, from: ValidatorId, trail: &Trail) {
        self.challenges.on_trail(&mut self.cx, from, trail);
        self.challenges.on_final(&mut self.cx, BLOCK, trail.stamp().unwrap());
    }
}

/// Through so many batches that hold nothing else.
fn trail(challenge: Hash, legs: usize) -> Trail {
    Trail { challenge, legs: vec![Leg { index: 0, count: 1, siblings: Vec::new() }; legs] }
}

#[test]
fn only_a_trail_from_its_own_batch_to_a_reported_stamp_meets_a_challenge() {
    let (old, beside) =
        (hash(7), |challenge| Batch::new([challenge, hash(7)]).trail(challenge, &[]).unwrap());
    let crooked = Trail { legs: vec![Leg { index: 1, count: 1, siblings: vec![old] }], ..trail(hash(0), 0) };
    for (lie, is_block_first) in [(trail(old, 0), true), (beside(hash(0)), false), (crooked, true)] {
        let mut follower = Follower::drawing(hash(0), Vec::new());
        assert_eq!(follower.asks(LIAR), [hash(0)]);
        let Follower { cx, challenges } = &mut follower;
        challenges.on_final(cx, BLOCK, old);
        challenges.on_trail(cx, LIAR, &lie);
        challenges.on_final(cx, BLOCK, old);
        assert_eq!((challenges.met(), challenges.doubt().is_some()), (None, true));

        assert_eq!(follower.asks(HONEST), [hash(0)]);
        let (Follower { cx, challenges }, truth) = (&mut follower, trail(hash(0), 2));
        if is_block_first {
            challenges.on_final(cx, BLOCK, hash(0));
            challenges.on_trail(cx, HONEST, &truth);
        } else {
            follower.hear(HONEST, &truth);
        }
        assert_eq!((follower.challenges.met(), follower.challenges.doubt()), (Some(hash(0)), None));
        assert_eq!(follower.asks(HONEST), []);
    }
}

#[test]
fn a_liar_that_pads_its_trails_starves_nobody_further_down() {
    let mut middle = Follower::drawing(hash(1), vec![hash(2)]);
    let mut top = Follower::drawing(hash(0), middle.asks(HONEST));
    let root = top.asks(LIAR)[0];
    for (from, legs, is_passed_on) in [(LIAR, 15, false), (HONEST, 2, true)] {
        top.hear(from, &trail(root, legs));
        let answer = top.challenges.trails().first_of(&middle.asks(HONEST)).unwrap();
        middle.hear(HONEST, &answer);
        assert_eq!(middle.challenges.met(), Some(hash(1)));
        let passed_on = middle.challenges.trails().first_of(&[hash(2)]);
        assert_eq!(passed_on.and_then(|trail| trail.stamp()), is_passed_on.then_some(root));
    }
}

#[test]
fn a_leader_gives_each_of_1_200_validators_one_place_and_one_datagram() {
    let chain = credulous_chain(1_200);
    let (mut cx, mut leader) = (context(&chain), Challenges::default());
    assert_eq!(leader.stamp(), None);
    for (from, number) in chain.validators().zip(0..).skip(1).chain((2_000..9_000).map(|it| (HONEST, it))) {
        leader.on_request(from, &[hash(number), hash(0)]);
    }
    let stamp = leader.stamp().unwrap();
    assert_eq!(leader.stamp(), None);
    [stamp; 2].into_iter().for_each(|stamp| leader.on_final(&mut cx, BLOCK, stamp));
    let effects = Effects::take(&mut cx);
    assert_eq!(effects.sent().len(), 1_199);
    for (_, message) in effects.sent() {
        assert!(matches!(message, Message::Trail(trail) if trail.stamp() == Some(stamp)));
        assert!(tessel_protocol::encode(message).len() < 500);
    }
}
