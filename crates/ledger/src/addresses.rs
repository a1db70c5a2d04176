//! Each account's address, by its number. Those never change, so versions of the list share all but its end.

use std::sync::Arc;

use tessel_protocol::{AccountNumber, Address};

use crate::slabs::{Pool, Shared};

/// A block that opens accounts copies up to this many addresses, and the list of segments if it fills one.
const SEGMENT_ADDRESSES: usize = 1_024;

type Segment = [Address; SEGMENT_ADDRESSES];

pub(crate) static SEGMENTS: Pool<Segment> = Pool::new();

/// All that old bodies need of a state. To hold it long costs nothing, unlike a whole state.
#[derive(Clone, Default)]
pub struct Addresses {
    full: Arc<[Shared<Segment>]>,
    rest: Arc<[Address]>,
}

impl AsRef<Self> for Addresses {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl Addresses {
    #[inline]
    pub fn get(&self, number: AccountNumber) -> Option<Address> {
        self.starting_at(number).first().copied()
    }

    /// Whether it has those of a state with so many accounts.
    pub fn covers(&self, accounts: u32) -> bool {
        self.len() >= accounts
    }

    pub(crate) fn len(&self) -> u32 {
        (self.full.len() * SEGMENT_ADDRESSES + self.rest.len()) as u32
    }

    /// From that of an account to the end of its segment. None if there is no such account.
    #[inline]
    pub(crate) fn starting_at(&self, number: AccountNumber) -> &[Address] {
        match self.full.get(number as usize / SEGMENT_ADDRESSES) {
            Some(segment) => &segment[number as usize % SEGMENT_ADDRESSES..],
            None => {
                self.rest.get(number as usize - self.full.len() * SEGMENT_ADDRESSES..).unwrap_or_default()
            }
        }
    }

    /// One list after another. Each but the last must fill its segments.
    pub(crate) fn joined<'a>(lists: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let full = lists.clone().flat_map(|list| list.full.iter().cloned()).collect();
        Self { full, rest: lists.last().map(|last| Arc::clone(&last.rest)).unwrap_or_default() }
    }

    pub(crate) fn with(&self, new: &[Address]) -> Self {
        if new.is_empty() {
            return self.clone();
        }
        let end = [&self.rest[..], new].concat();
        let (filled, rest) = end.as_chunks::<SEGMENT_ADDRESSES>();
        let full = match filled {
            [] => Arc::clone(&self.full),
            _ => {
                let new =
                    SEGMENTS.take(filled.len()).into_iter().zip(filled).map(|(room, it)| room.fill(*it));
                self.full.iter().cloned().chain(new).collect()
            }
        };
        Self { full, rest: rest.into() }
    }
}
