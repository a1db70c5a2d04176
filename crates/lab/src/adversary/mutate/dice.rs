//! The few shapes of chance that plans and messages are drawn with.

use std::collections::VecDeque;

use borsh::BorshSerialize;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_protocol::Hash;

pub struct Dice(Xoshiro256PlusPlus);

impl Dice {
    /// Colluders that name the same thing get the same throws.
    pub fn about(subject: &impl BorshSerialize) -> Self {
        Self(Xoshiro256PlusPlus::from_seed(Hash::of("tessel/lab/mutate", subject).0))
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    /// Zero if `bound` is. It always takes one throw, so that later ones do not depend on the bound.
    pub fn below(&mut self, bound: usize) -> usize {
        (self.number() % bound.max(1) as u64) as usize
    }

    pub fn one_in(&mut self, ways: usize) -> bool {
        self.below(ways) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// How many newer things to pass over. Code seldom looks twice at what is very old.
    pub fn age(&mut self) -> usize {
        self.pick(&[0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 3, 7])
    }

    /// One of the first few of a list that is newest first.
    pub fn recent<'a, T>(&mut self, list: &'a VecDeque<T>) -> Option<&'a T> {
        list.get(self.age()).or(list.back())
    }

    /// Mostly `number` itself, and otherwise a neighbour or an extreme.
    pub fn near(&mut self, number: u32) -> u32 {
        let others = [number.saturating_sub(1), number.saturating_add(1), number / 2, 0, u32::MAX];
        let other = self.pick(&others);
        if self.one_in(4) { other } else { number }
    }
}
