//! Eras, and who keeps each for good.

use std::ops::Range;

use tessel_protocol::{Chain, Hash, Height, ValidatorId};

use crate::limits::Limits;

/// If a random third of 1,200 validators vanish, one era in 14 billion loses all of so many.
const MOST_KEEPERS: usize = 21;

/// A run of final blocks whose bodies are kept and pruned together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Era {
    number: u32,
    blocks: u32,
}

impl Era {
    pub fn of(limits: &Limits, height: Height) -> Self {
        Self { number: (height - 1).0 / limits.era_blocks, blocks: limits.era_blocks }
    }

    /// The eras that have any of these heights.
    pub fn covering(limits: &Limits, heights: Range<Height>) -> impl Iterator<Item = Self> + use<> {
        let eras = std::iter::successors(Some(Self::of(limits, heights.start)), |era| Some(era.next()));
        eras.take_while(move |era| era.start().max(heights.start) < heights.end)
    }

    pub fn next(self) -> Self {
        Self { number: self.number.saturating_add(1), ..self }
    }

    pub fn start(self) -> Height {
        Height(self.number.saturating_mul(self.blocks)) + 1
    }

    pub fn heights(self) -> Range<Height> {
        self.start()..self.next().start()
    }

    /// Those with the lowest lots. A validator that comes or goes therefore moves only its own eras.
    pub fn keepers(self, chain: &Chain) -> Vec<ValidatorId> {
        let mut validators = self.by_lot(chain);
        validators.truncate(keeper_count(chain));
        validators
    }

    /// All validators, from the lowest lot up. Any two are in the same order in every epoch.
    pub fn by_lot(self, chain: &Chain) -> Vec<ValidatorId> {
        let mut validators = chain.members().numbers().to_vec();
        validators.sort_by_cached_key(|&validator| self.lot(chain, validator));
        validators
    }

    /// Among 1,200, this takes a tenth of the hashes that [`Self::keepers`] does.
    pub fn is_kept_by(self, chain: &Chain, validator: ValidatorId) -> bool {
        let own = self.lot(chain, validator);
        chain
            .members()
            .numbers()
            .iter()
            .filter(|&&other| self.lot(chain, other) < own)
            .nth(keeper_count(chain) - 1)
            .is_none()
    }

    fn lot(self, chain: &Chain, validator: ValidatorId) -> Hash {
        Hash::of("tessel/keeper", &(chain.id(), self.number, validator))
    }
}

pub fn keeper_count(chain: &Chain) -> usize {
    chain.members().quorum().min(MOST_KEEPERS)
}

/// How many validators must prove that they have an era before another prunes it. That is more than can lie, as far as
/// an era has so many keepers.
pub(crate) fn proofs_needed(chain: &Chain) -> usize {
    chain.size().div_ceil(3).min(keeper_count(chain))
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture::{self, Credulous};

    use super::*;

    #[test]
    fn each_era_has_21_keepers_or_a_quorum_and_each_validator_an_even_share() {
        for (size, count) in [(1, 1), (4, 3), (7, 5), (31, 21), (100, 21)] {
            let chain = Chain::with_scheme(fixture::genesis(size), Box::new(Credulous)).unwrap();
            let mut kept = vec![0; chain.size()];
            for era in Era::covering(&Limits { era_blocks: 2, ..Limits::default() }, Height(2)..Height(800)) {
                let mut keepers = era.keepers(&chain);
                keepers.sort();
                assert_eq!(
                    keepers,
                    Vec::from_iter(chain.validators().filter(|&it| era.is_kept_by(&chain, it)))
                );
                assert_eq!(keepers.len(), count);
                keepers.iter().for_each(|keeper| kept[keeper.index()] += 1);
            }
            assert_eq!(kept.iter().sum::<usize>(), 400 * count);
            let share = 400 * count / chain.size();
            assert!(kept.iter().all(|eras| eras.abs_diff(share) < 45), "{kept:?}");
        }
    }
}
