//! Making a whole state from its accounts, on all cores, with no second copy of them.
//!
//! Each thread takes a batch, reads it, and hashes it into a subtree while it is in the processor's cache.

use tessel_protocol::{Account, AccountNumber};

use crate::directory::Unsorted;
use crate::tree::{Branch, Tree};
use crate::{Records, State, StateError, Threads};

/// How many accounts are loaded together.
pub const BATCH_ACCOUNTS: usize = Branch::ACCOUNTS;
/// No thread is started for a state of no more batches than this.
const FEW_BATCHES: usize = 8;

impl State {
    /// The state in which these accounts are numbered from 0.
    pub fn new(accounts: Vec<Account>, burned: u64) -> Result<Self, StateError> {
        Self::load(accounts.into_iter(), burned)
    }

    /// The same, with no need to hold them all first.
    pub fn load(accounts: impl Iterator<Item = Account> + Send, burned: u64) -> Result<Self, StateError> {
        Self::load_with(accounts, Records::default(), burned)
    }

    /// The same, where some have settings.
    pub fn load_with(
        accounts: impl Iterator<Item = Account> + Send,
        records: Records,
        burned: u64,
    ) -> Result<Self, StateError> {
        let mut accounts = accounts.fuse();
        let next =
            || Some(Vec::from_iter(accounts.by_ref().take(BATCH_ACCOUNTS))).filter(|it| !it.is_empty());
        Self::from_batches(std::iter::from_fn(next), Ok, records, burned, Threads::for_loading())?
    }

    /// The same, where any thread can `read` a batch. Each but the last must have [`BATCH_ACCOUNTS`] accounts.
    pub fn from_batches<Batch, E: Send>(
        batches: impl Iterator<Item = Batch> + Send,
        read: impl Fn(Batch) -> Result<Vec<Account>, E> + Sync,
        records: Records,
        burned: u64,
        threads: Threads,
    ) -> Result<Result<Self, StateError>, E> {
        let unsorted = Unsorted::default();
        let grow = |(place, batch)| grow(place, &read(batch).map_err(Err)?, &records, &unsorted).map_err(Ok);
        match threads.try_map(FEW_BATCHES, batches.enumerate(), grow) {
            Ok(grown) => Ok(join(grown, unsorted, records, burned, threads)),
            Err(failure) => failure.map(Err),
        }
    }
}

/// A batch's subtree, and the sum of its balances.
fn grow(
    place: usize,
    accounts: &[Account],
    records: &Records,
    unsorted: &Unsorted,
) -> Result<(Branch, u128), StateError> {
    if let Some(weak) = accounts.iter().find(|account| account.address.is_weak()) {
        return Err(StateError::WeakAddress(weak.address));
    }
    if !(1..=BATCH_ACCOUNTS).contains(&accounts.len()) {
        return Err(StateError::WrongChunks);
    }
    let first = place * BATCH_ACCOUNTS;
    let end = AccountNumber::try_from(first + accounts.len()).map_err(|_| StateError::TooManyAccounts)?;
    unsorted.add(accounts.iter().map(|account| &account.address).zip(first as AccountNumber..end));
    Ok((
        Branch::of(first as AccountNumber, accounts, records),
        accounts.iter().map(|account| u128::from(account.balance)).sum(),
    ))
}

fn join(
    grown: Vec<(Branch, u128)>,
    unsorted: Unsorted,
    records: Records,
    burned: u64,
    threads: Threads,
) -> Result<State, StateError> {
    let (branches, sums): (Vec<_>, Vec<_>) = grown.into_iter().unzip();
    u64::try_from(sums.iter().sum::<u128>() + u128::from(burned)).map_err(|_| StateError::SupplyOverflow)?;
    let threads = if branches.len() > FEW_BATCHES { threads } else { Threads::ONE };
    let tree = Tree::of(branches, records);
    // No leaf would cover such a record, until somebody opened that account.
    let tree = tree.filter(|it| it.records.within(it.len()..AccountNumber::MAX).next().is_none());
    let tree = tree.ok_or(StateError::WrongChunks)?;
    let directory =
        unsorted.sort(|number| tree.addresses.get(number), threads).map_err(StateError::RepeatedAddress)?;
    Ok(State { tree, directory, burned })
}
