//! Catching a state up with blocks that this node checked before it stored them.
//!
//! Looking accounts up and hashing them is most of what a block costs. So the blocks are only added up,
//! and each account is visited once. No rule is applied: the result must be checked against its header.

use tessel_protocol::{Account, AccountNumber, Slot};

use crate::compact::{Compact, Recipient};
use crate::{InvalidBlock, State, Threads};

/// So many take tens of milliseconds to hash.
const MANY_CHANGES: usize = 1 << 16;

/// Its memory goes with the accounts that change, and not with the blocks, of which there may be hours.
pub struct Replay {
    start: State,
    /// What an account has gained, and how many transfers it has sent. Sums wrap, and come out right in the end.
    postings: Vec<(AccountNumber, (u64, u64))>,
    /// How many there were when those of each account were last added up.
    merged: usize,
    opened: Vec<Account>,
    burned: u64,
}

impl Replay {
    pub fn new(start: State) -> Self {
        Self { burned: start.summary().burned, start, postings: Vec::new(), merged: 0, opened: Vec::new() }
    }

    /// Adds the next block.
    pub fn push(&mut self, slot: Slot, body: &[u8]) -> Result<(), InvalidBlock> {
        for compact in Compact::read_all(slot, body) {
            let Compact { from, to, amount, fee, .. } = compact?;
            let to = match to {
                Recipient::Known(number) => number,
                Recipient::New(address) => {
                    let number = self.start.new_number(self.opened.len()).ok_or(InvalidBlock::Exhausted)?;
                    self.opened.push(Account { address, balance: 0, nonce: 0 });
                    number
                }
            };
            self.post(from, amount.wrapping_add(fee).wrapping_neg(), 1)?;
            self.post(to, amount, 0)?;
            self.burned = self.burned.wrapping_add(fee);
        }
        Ok(())
    }

    fn post(&mut self, account: AccountNumber, credit: u64, transfers: u64) -> Result<(), InvalidBlock> {
        if account as usize >= self.start.tree.len() as usize + self.opened.len() {
            return Err(InvalidBlock::UnknownAccount);
        }
        self.postings.push((account, (credit, transfers)));
        if self.postings.len() >= 2 * self.merged + MANY_CHANGES {
            self.merge();
        }
        Ok(())
    }

    /// Sorting goes through memory in order, where a table by account would wait for it at each posting.
    fn merge(&mut self) {
        self.postings.sort_unstable_by_key(|&(number, _)| number);
        self.postings.dedup_by(|(number, (credit, transfers)), (kept, (gained, sent))| {
            if number == kept {
                (*gained, *sent) = (gained.wrapping_add(*credit), *sent + *transfers);
            }
            number == kept
        });
        self.merged = self.postings.len();
    }

    pub fn finish(mut self) -> State {
        self.merge();
        let Self { start, postings, opened, burned, .. } = self;
        let known = start.tree.len();
        let change = |(number, (gained, sent)): (AccountNumber, (u64, u64))| {
            let mut account = start.get(number).unwrap_or_else(|| opened[(number - known) as usize]);
            account.balance = account.balance.wrapping_add(gained);
            account.nonce = account.nonce.wrapping_add(sent);
            (number, account)
        };
        let threads = if postings.len() < MANY_CHANGES { Threads::ONE } else { Threads::for_loading() };
        start.with(&postings.into_iter().map(change).collect::<Vec<_>>(), burned, threads)
    }
}
