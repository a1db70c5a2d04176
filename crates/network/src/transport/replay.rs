//! Which of a peer's sequence numbers have been seen: the sliding window of RFC 6479.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Freshness {
    New,
    Seen,
    /// Behind the window or its floor: an old replay, or a peer that restarted with its clock set back.
    Stale,
}

pub(super) struct Window {
    highest: u64,
    /// Nothing below this is new, since an earlier run of this node may have taken it. The first number sets it.
    floor: Option<u64>,
    /// A ring of bits, in which the word that holds `highest` is the newest.
    words: Box<[u64]>,
}

impl Window {
    pub fn new(words: usize) -> Self {
        Self { highest: 0, floor: None, words: vec![0; words].into() }
    }

    pub fn highest(&self) -> u64 {
        self.highest
    }

    pub fn raise_floor(&mut self, sequence: u64) {
        self.floor = self.floor.max(Some(sequence));
    }

    pub fn record(&mut self, sequence: u64) -> Freshness {
        let (word, newest, ring) = (sequence / 64, self.highest / 64, self.words.len() as u64);
        if sequence < *self.floor.get_or_insert(sequence) || word + ring <= newest {
            return Freshness::Stale;
        }
        for reused in newest + 1..=word.min(newest + ring) {
            self.words[(reused % ring) as usize] = 0;
        }
        self.highest = self.highest.max(sequence);
        let (word, bit) = (&mut self.words[(word % ring) as usize], 1 << (sequence % 64));
        let seen = *word & bit != 0;
        *word |= bit;
        if seen { Freshness::Seen } else { Freshness::New }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn nothing_is_new_twice_and_recent_numbers_are_new_once(steps in prop::collection::vec(-300i64..340, 1..300)) {
            let (mut window, mut accepted) = (Window::new(4), std::collections::BTreeSet::new());
            let mut sequence = 1_000_000u64;
            window.raise_floor(0);
            for step in steps {
                sequence = sequence.saturating_add_signed(step);
                let recent = sequence + 3 * 64 >= window.highest();
                match window.record(sequence) {
                    Freshness::New => prop_assert!(accepted.insert(sequence)),
                    Freshness::Seen => prop_assert!(accepted.contains(&sequence)),
                    Freshness::Stale => prop_assert!(!recent),
                }
            }
        }
    }
}
