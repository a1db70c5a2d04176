//! Catching a state up with blocks that this node checked before it stored them.
//!
//! Looking accounts up and hashing them is most of what a block costs. So the blocks are only added up,
//! and each account is visited once. No rule is applied: the result must be checked against its header.

use tessel_protocol::{Account, AccountNumber, Slot, StateSummary};

use crate::compact::{Compact, Recipient};
use crate::{BATCH_ACCOUNTS, InvalidBlock, Records, State, Threads};

/// So many take tens of milliseconds to hash.
const MANY_CHANGES: usize = 1 << 16;

/// Its memory is bounded by the accounts, and does not grow with the blocks, of which there may be hours.
pub struct Replay {
    /// How many accounts there were before the first block.
    known: usize,
    /// For each batch of accounts. One table of them all would wait for memory at each posting.
    tallies: Vec<Tally>,
    opened: Vec<Account>,
    burned: u64,
    /// As they are after the last block.
    records: Records,
}

#[derive(Default)]
struct Tally {
    /// A place in the batch, what that account has gained, and whether it has sent a plain transfer.
    postings: Vec<(u16, u64, bool)>,
    /// The earlier postings, added up by place. Empty until there have been as many of those as places.
    sums: Vec<Sum>,
}

/// Both wrap, and come out right in the end.
#[derive(Clone, Copy, Default, PartialEq)]
struct Sum {
    gained: u64,
    sent: u64,
}

impl Tally {
    fn total(&self) -> Vec<Sum> {
        let mut sums = self.sums.clone();
        if !self.postings.is_empty() {
            sums.resize(BATCH_ACCOUNTS, Sum::default());
        }
        for &(place, credit, has_sent) in &self.postings {
            let Sum { gained, sent } = &mut sums[usize::from(place)];
            (*gained, *sent) = (gained.wrapping_add(credit), *sent + u64::from(has_sent));
        }
        sums
    }
}

impl Sum {
    fn added_to(self, Account { address, balance, nonce }: Account) -> Account {
        Account { address, balance: balance.wrapping_add(self.gained), nonce: nonce.wrapping_add(self.sent) }
    }
}

impl Replay {
    /// For the blocks that follow this state.
    pub fn after(start: &StateSummary, records: Records) -> Self {
        Self {
            known: start.accounts as usize,
            tallies: Vec::new(),
            opened: Vec::new(),
            burned: start.burned,
            records,
        }
    }

    /// Adds the next block.
    pub fn push(&mut self, slot: Slot, body: &[u8]) -> Result<(), InvalidBlock> {
        for compact in Compact::read_all(slot, body) {
            let compact = compact?;
            let Compact { from, to, amount, fee, .. } = compact;
            let to = match to {
                Recipient::Known(number) => number as usize,
                Recipient::New(_) if self.accounts() == AccountNumber::MAX as usize => {
                    return Err(InvalidBlock::Exhausted);
                }
                Recipient::New(address) => {
                    self.opened.push(Account { address, balance: 0, nonce: 0 });
                    self.accounts() - 1
                }
            };
            if compact.is_wage() {
                self.burned = self.burned.wrapping_sub(amount);
            } else {
                self.post(from as usize, amount.wrapping_add(fee).wrapping_neg(), compact.nonce().is_none())?;
                self.records.post(&compact);
            }
            self.post(to, amount, false)?;
            self.burned = self.burned.wrapping_add(fee);
        }
        Ok(())
    }

    fn post(&mut self, account: usize, credit: u64, has_sent: bool) -> Result<(), InvalidBlock> {
        if account >= self.accounts() {
            return Err(InvalidBlock::UnknownAccount);
        }
        if account / BATCH_ACCOUNTS >= self.tallies.len() {
            self.tallies.resize_with(account / BATCH_ACCOUNTS + 1, Tally::default);
        }
        let tally = &mut self.tallies[account / BATCH_ACCOUNTS];
        tally.postings.push(((account % BATCH_ACCOUNTS) as u16, credit, has_sent));
        if tally.postings.len() == BATCH_ACCOUNTS {
            tally.sums = tally.total();
            tally.postings.clear();
        }
        Ok(())
    }

    /// How many there are after the last block.
    pub fn accounts(&self) -> usize {
        self.known + self.opened.len()
    }

    pub fn burned(&self) -> u64 {
        self.burned
    }

    pub fn records(&self) -> &Records {
        &self.records
    }

    /// Brings one batch of the first state's accounts up to date, for a state that is yet to be loaded.
    pub fn add_to(&self, batch: usize, accounts: &mut Vec<Account>) {
        let [first, end] = [batch, batch + 1].map(|it| (it * BATCH_ACCOUNTS).saturating_sub(self.known));
        accounts.extend(self.opened.iter().take(end).skip(first));
        let sums = self.tallies.get(batch).map(Tally::total).unwrap_or_default();
        accounts.iter_mut().zip(sums).for_each(|(account, sum)| *account = sum.added_to(*account));
    }

    /// `start` must be the state that it was made [after](Self::after).
    pub fn finish(self, start: &State) -> State {
        let mut changes = Vec::new();
        for (batch, tally) in self.tallies.iter().enumerate() {
            let sums = (batch * BATCH_ACCOUNTS..self.accounts()).zip(tally.total());
            let has_changed = |&(place, sum): &(usize, Sum)| {
                sum != Sum::default()
                    || place >= self.known
                    || !self.records.shares(start.records(), place as AccountNumber)
            };
            for (place, sum) in sums.filter(has_changed) {
                let number = place as AccountNumber;
                let before = start.get(number).unwrap_or_else(|| self.opened[place - self.known]);
                changes.push((number, sum.added_to(before)));
            }
        }
        let threads = if changes.len() < MANY_CHANGES { Threads::ONE } else { Threads::for_loading() };
        start.with(&changes, self.records, self.burned, threads)
    }
}
