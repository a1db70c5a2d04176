//! The accounts that a block has looked at so far, side by side, so that only the first look at each waits for memory.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use tessel_protocol::{Account, AccountNumber};

use crate::tree::{Change, Tree};

#[derive(Clone, Default)]
pub(crate) struct Touched {
    places: HashMap<AccountNumber, u32>,
    accounts: Vec<Account>,
    numbers: Vec<AccountNumber>,
    are_changed: Vec<bool>,
}

/// Where an account is among the touched.
#[derive(Clone, Copy)]
pub(crate) struct Place(usize);

impl Touched {
    pub fn reserve(&mut self, accounts: usize) {
        self.places.reserve(accounts);
        self.accounts.reserve(accounts);
    }

    /// Reads those of these accounts that the tree has, in a fraction of the time that it takes one by one.
    pub fn load(&mut self, tree: &Tree, numbers: impl Iterator<Item = AccountNumber>) {
        for number in numbers.filter(|&number| number < tree.len()) {
            if let Entry::Vacant(place) = self.places.entry(number) {
                place.insert(self.numbers.len() as u32);
                self.numbers.push(number);
            }
        }
        tree.get_all(&self.numbers[self.accounts.len()..], &mut self.accounts);
        self.are_changed.resize(self.accounts.len(), false);
    }

    #[inline]
    pub fn place_of(&self, number: AccountNumber) -> Option<Place> {
        self.places.get(&number).map(|&place| Place(place as usize))
    }

    /// For an account that is not here yet.
    pub fn add(&mut self, number: AccountNumber, account: Account) -> Place {
        self.places.insert(number, self.accounts.len() as u32);
        self.accounts.push(account);
        self.numbers.push(number);
        self.are_changed.push(false);
        Place(self.accounts.len() - 1)
    }

    #[inline]
    pub fn get(&self, Place(place): Place) -> &Account {
        &self.accounts[place]
    }

    #[inline]
    pub fn change(&mut self, Place(place): Place) -> &mut Account {
        self.are_changed[place] = true;
        &mut self.accounts[place]
    }

    pub fn into_changes(self) -> Vec<Change> {
        let changed = self.numbers.iter().zip(0..).filter(|&(_, place)| self.are_changed[place as usize]);
        // As one word, they are compared without a branch.
        let mut order = Vec::from_iter(changed.map(|(&number, place)| u64::from(number) << 32 | place));
        order.sort_unstable();
        order.into_iter().map(|it| ((it >> 32) as u32, self.accounts[it as u32 as usize])).collect()
    }
}
