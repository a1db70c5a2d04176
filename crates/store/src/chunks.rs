//! The records of one chunk: its accounts as of some snapshot, and what later snapshots changed.
//!
//! Payments land all over the accounts, so a few thousand of them touch most chunks. Writing only the
//! chunks that changed would therefore save nothing but on an idle chain.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Account, Height, encode};

use crate::engine::decode;
use crate::{Change, Engine, Order, StoreError, key};

/// A patch counts as at least this long, since each is one more record to read.
const LEAST_PATCH_BYTES: usize = 384;

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    Whole(Vec<Account>),
    Patch { changed: Vec<Changed>, opened: Vec<Account> },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Changed {
    place: u8,
    balance: u64,
    nonce: u64,
}

/// What a chunk's records add up to. Nothing here has been checked against a root.
#[derive(Default)]
pub(crate) struct Records {
    index: u32,
    pub accounts: Vec<Account>,
    heights: Vec<Height>,
    wholes: Vec<Height>,
    /// Since the last whole record.
    patch_bytes: usize,
}

impl Records {
    pub fn read(engine: &(dyn Engine + 'static), index: u32, up_to: Height) -> Result<Self, StoreError> {
        let mut records = Self { index, ..Self::default() };
        let range = key::chunk(index, Height(0))..=key::chunk(index, up_to);
        for (key, bytes) in engine.scan(range, Order::Ascending, usize::MAX)? {
            let damaged = || StoreError::damaged(format!("a record of chunk {index} does not fit"));
            let height = key::chunk_height(&key).ok_or_else(damaged)?;
            records.heights.push(height);
            match decode(&bytes)? {
                Record::Whole(accounts) => {
                    records.wholes.push(height);
                    (records.accounts, records.patch_bytes) = (accounts, 0);
                }
                Record::Patch { changed, opened } => {
                    for Changed { place, balance, nonce } in changed {
                        let account = records.accounts.get_mut(usize::from(place)).ok_or_else(damaged)?;
                        (account.balance, account.nonce) = (balance, nonce);
                    }
                    records.accounts.extend(opened);
                    records.patch_bytes += bytes.len().max(LEAST_PATCH_BYTES);
                }
            }
        }
        Ok(records)
    }

    /// The record after which these add up to `accounts`.
    pub fn next(&self, height: Height, accounts: Vec<Account>) -> Change {
        let patch = self.patch(&accounts).map(|patch| encode(&patch));
        let patch = patch.filter(|patch| self.patch_bytes + patch.len() <= self.most_patch_bytes());
        let record = patch.unwrap_or_else(|| encode(&Record::Whole(accounts)));
        (key::chunk(self.index, height), Some(record.into()))
    }

    /// Removes the records that no snapshot from `oldest` on is read from.
    pub fn spent(&self, oldest: Height) -> impl Iterator<Item = Change> {
        let base = self.wholes.iter().rfind(|&&height| height <= oldest);
        let spent = self.heights.iter().filter(move |&height| Some(height) < base);
        spent.map(|&height| (key::chunk(self.index, height), None))
    }

    /// From half to one and a half of a whole chunk, so that chunks are not all written anew at once.
    fn most_patch_bytes(&self) -> usize {
        LEAST_PATCH_BYTES * (16 + self.index as usize % 32)
    }

    /// `None` unless `accounts` carry on from the ones here.
    fn patch(&self, accounts: &[Account]) -> Option<Record> {
        let (kept, opened) = accounts.split_at_checked(self.accounts.len())?;
        let mut changed = Vec::new();
        for (place, (old, new)) in (0..=u8::MAX).zip(self.accounts.iter().zip(kept)) {
            if old.address != new.address {
                return None;
            }
            changed.extend((old != new).then_some(Changed { place, balance: new.balance, nonce: new.nonce }));
        }
        (!kept.is_empty()).then(|| Record::Patch { changed, opened: opened.to_vec() })
    }
}
