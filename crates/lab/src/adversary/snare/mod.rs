//! The attacks on the rounds themselves. [`Tactics`] says what the colluders do, and each file here plays one role:
//! `leading` a colluder's own rounds, `helping` an ally's, `hiding` the collector's, and `steering` the honest timers.
//! `confiding` completes keep certificates, `pleading` says what nobody can check, and `misleading` names false voters.

mod confiding;
mod helping;
mod hiding;
mod leading;
mod misleading;
mod packing;
mod pleading;
mod reigning;
mod steering;

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_protocol::{Hash, Round, ValidatorId};

pub use self::{
    confiding::Confide, helping::Help, hiding::Hide, leading::Lead, misleading::Mislead, packing::Pack,
    pleading::Plead, reigning::Reign, steering::Steer,
};
use super::Hand;
use crate::scenario::tactics::Holders;
use crate::scenario::{Behaviour, Tactics};

/// Drawn tactics last this long, which is ample for strikes to reach their cap.
const ERA_ROUNDS: u32 = 512;
/// How far ahead the colluders look for honest leaders.
const FORESEEN_ROUNDS: u32 = 32;
/// A move that must come just before something comes this long before it.
const MARGIN_MS: u64 = 30;
/// Links are slow if some validator's take longer than this.
const SLOW_MS: u64 = 500;

pub(super) fn tactics(hand: &Hand, round: Round) -> Tactics {
    match hand.behaviour {
        Behaviour::Sabotage if hand.slowest_honest_link_ms() > hand.chain.scaled(SLOW_MS) => {
            Tactics::SABOTAGE_SLOW_LINKS
        }
        Behaviour::Sabotage => Tactics::SABOTAGE,
        Behaviour::Capture => Tactics::CAPTURE,
        Behaviour::Starve => Tactics::STARVE,
        Behaviour::Stall => Tactics::STALL,
        Behaviour::HideCertificates => Tactics::HIDE,
        Behaviour::Withhold => Tactics::WITHHOLD,
        _ => hand.scenario.tactics.unwrap_or_else(|| {
            let seed = Hash::of("tessel/lab/snare", &(hand.chain.id(), round.0 / ERA_ROUNDS));
            Tactics::draw(&mut Xoshiro256PlusPlus::from_seed(seed.0))
        }),
    }
}

/// The honest validators, those who lead soonest after `round` last.
fn by_turn(hand: &Hand, round: Round) -> Vec<ValidatorId> {
    let coming: Vec<_> = (1..=FORESEEN_ROUNDS).map(|ahead| hand.leader(round + ahead)).collect();
    let mut honest = hand.honest();
    honest.sort_by_cached_key(|it| {
        std::cmp::Reverse(coming.iter().position(|leader| leader == it).unwrap_or(usize::MAX))
    });
    honest
}

/// The fewest honest validators that make a quorum with the colluders, and the same ones each time.
fn fewest(hand: &Hand) -> Vec<ValidatorId> {
    let mut honest = hand.honest();
    honest.truncate(hand.chain.quorum().saturating_sub(hand.chain.size() - honest.len()));
    honest
}

/// The honest validators that get a colluder's block.
fn holders(hand: &Hand, round: Round) -> Vec<ValidatorId> {
    let (mut honest, quorum) = (by_turn(hand, round), hand.chain.quorum());
    let fewest = quorum.saturating_sub(hand.chain.size() - honest.len());
    match tactics(hand, round).holders {
        Holders::All => {}
        Holders::Most => honest.truncate(honest.len().saturating_sub(2).min(quorum - 1).max(fewest)),
        Holders::Fewest => honest.truncate(fewest),
        Holders::NotVictims => {
            let victims = hand.victims();
            honest.retain(|it| !victims.contains(it))
        }
    }
    honest
}
