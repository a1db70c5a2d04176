//! Who may sign, and how many of them make a quorum.

use std::sync::Arc;

use crate::{Seat, Signers, ValidatorEntry, ValidatorId, bls};

/// The validators of one epoch, by number. A number may be vacant, so that nobody's changes when another leaves.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Members {
    /// The last is never vacant. Epochs with one set share them, and all epochs share each entry.
    seats: Arc<[Option<Arc<ValidatorEntry>>]>,
    /// The numbers in use, ascending.
    numbers: Vec<ValidatorId>,
    everyone: Signers,
}

impl Members {
    /// From what each number holds, from 0 on.
    pub fn new(seats: Vec<Option<ValidatorEntry>>) -> Self {
        Self::sharing(seats.into_iter().map(|seat| seat.map(Arc::new)).collect())
    }

    fn sharing(mut seats: Vec<Option<Arc<ValidatorEntry>>>) -> Self {
        while seats.pop_if(|seat| seat.is_none()).is_some() {}
        let numbered = (0..=u16::MAX).map(ValidatorId).zip(&seats);
        let numbers: Vec<_> = numbered.filter_map(|(number, seat)| seat.as_ref().map(|_| number)).collect();
        Self { everyone: Signers::of(seats.len(), numbers.iter().copied()), seats: seats.into(), numbers }
    }

    /// The same without the first, and with the second at their numbers, which are ascending.
    pub(crate) fn changed(&self, left: &[ValidatorId], seated: &[Seat]) -> Self {
        if left.is_empty() && seated.is_empty() {
            return self.clone();
        }
        let mut seats = self.seats.to_vec();
        seats.resize(self.width().max(seated.last().map_or(0, |last| last.number.index() + 1)), None);
        left.iter().for_each(|number| seats[number.index()] = None);
        seated.iter().for_each(|seat| seats[seat.number.index()] = Some(seat.validator.clone().into()));
        Self::sharing(seats)
    }

    /// How many members there are.
    pub fn size(&self) -> usize {
        self.numbers.len()
    }

    /// One more than the highest number in use: the length of a bitmap, or of a table by number.
    pub fn width(&self) -> usize {
        self.seats.len()
    }

    /// S1: two thirds, rounded up.
    pub fn quorum(&self) -> usize {
        (2 * self.size()).div_ceil(3)
    }

    /// S1: how many members any two quorums share, and so the fewest that a fork convicts.
    pub fn overlap(&self) -> usize {
        2 * self.quorum() - self.size()
    }

    pub fn get(&self, number: ValidatorId) -> Option<&ValidatorEntry> {
        self.seats.get(number.index())?.as_deref()
    }

    /// The numbers that were vacant in `earlier`, or had another holder.
    pub fn newer_than(&self, earlier: &Self) -> impl Iterator<Item = ValidatorId> {
        self.iter().filter(|&(number, entry)| earlier.get(number) != Some(entry)).map(|(number, _)| number)
    }

    pub fn number_of(&self, vote_key: &bls::PublicKey) -> Option<ValidatorId> {
        self.iter().find(|(_, entry)| entry.vote_key == *vote_key).map(|(number, _)| number)
    }

    pub fn contains(&self, number: ValidatorId) -> bool {
        self.get(number).is_some()
    }

    /// The numbers in use, ascending. Draw from these, so that no lot falls on a vacant one.
    pub fn numbers(&self) -> &[ValidatorId] {
        &self.numbers
    }

    pub fn iter(&self) -> impl Iterator<Item = (ValidatorId, &ValidatorEntry)> {
        self.numbers.iter().copied().zip(self.seats.iter().flatten().map(Arc::as_ref))
    }

    /// The bitmap of these members.
    pub fn set_of(&self, members: impl IntoIterator<Item = ValidatorId>) -> Signers {
        Signers::of(self.width(), members)
    }

    /// Whether a bitmap has this epoch's length, and names only members.
    pub fn fits(&self, signers: &Signers) -> bool {
        signers.is_within(&self.everyone)
    }

    /// S1.
    pub fn is_quorum(&self, signers: &Signers) -> bool {
        self.fits(signers) && signers.count() >= self.quorum()
    }
}
