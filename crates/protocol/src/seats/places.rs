//! L1: what lots are drawn from, so that no change of seat can win anybody a turn.
//!
//! Every draw is known in advance. If a lot fell on a rank or on a number, colluders could choose who rotates by the turns
//! that it brings them. So it falls on a *place,* and a newcomer takes the place of one who has left. A change of seat then
//! moves only the turns of the places that it fills or empties.

use crate::{Chain, Hash, ValidatorId};

/// Who holds each place. A founder's is its number, and a place is added only when none is empty.
pub struct Places {
    holders: Vec<Option<ValidatorId>>,
    founders: u64,
}

impl Places {
    pub fn of(chain: &Chain) -> Self {
        let founders = chain.genesis().validators.len();
        let (mut holders, mut size) =
            (Vec::from_iter((0..founders as u16).map(|it| Some(ValidatorId(it)))), founders);
        for epoch in chain.epochs_from(1) {
            if std::mem::replace(&mut size, epoch.members.size()) == size && epoch.newcomers.is_empty() {
                continue;
            }
            // The leavers' places go first, or a rotation could trade its place for one that was empty.
            let mut newcomers = epoch.newcomers.iter().copied();
            for holder in holders.iter_mut().filter(|it| it.is_some_and(|it| !epoch.members.contains(it))) {
                *holder = newcomers.next();
            }
            holders.iter_mut().filter(|it| it.is_none()).for_each(|holder| *holder = newcomers.next());
            holders.extend(newcomers.map(Some));
        }
        Self { holders, founders: founders as u64 }
    }

    /// Draws until the lot falls on one `among` these members, who are sorted, and at least one.
    pub fn draw(&self, among: &[ValidatorId], mut lot: Hash) -> ValidatorId {
        loop {
            match self.holders[self.place_of(lot)] {
                Some(holder) if among.binary_search(&holder).is_ok() => return holder,
                _ => lot = Hash::of("tessel/lot-again", &lot),
            }
        }
    }

    /// Lamping and Veach's jump hash, begun among the founders: each later place takes an equal part from all before it.
    fn place_of(&self, mut lot: Hash) -> usize {
        let number = |lot: Hash| u64::from_le_bytes(lot.0.as_chunks().0[0]);
        let (mut place, mut passed) = (number(lot) % self.founders, self.founders);
        while passed < self.holders.len() as u64 {
            lot = Hash::of("tessel/lot-onward", &lot);
            let next = (passed << 32) / ((number(lot) >> 32) + 1);
            if next < self.holders.len() as u64 {
                place = next;
            }
            passed = next + 1;
        }
        place as usize
    }
}
