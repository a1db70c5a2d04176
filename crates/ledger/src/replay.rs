//! Catching a state up with blocks that this node checked before it stored them.
//!
//! Looking accounts up and hashing them is most of what a block costs. So the blocks are only added up,
//! and each account is visited once. No rule is applied: the result must be checked against its header.

use std::collections::HashMap;

use tessel_protocol::{Account, AccountNumber, Slot};

use crate::compact::{Compact, Recipient};
use crate::{InvalidBlock, State, Threads};

/// Its memory goes with the accounts that change, and not with the blocks, of which there may be hours.
pub struct Replay {
    start: State,
    /// For each account, what it has gained and how many transfers it has sent. Sums wrap, and come out right in the end.
    sums: HashMap<AccountNumber, (u64, u64)>,
    opened: Vec<Account>,
    burned: u64,
}

impl Replay {
    pub fn new(start: State) -> Self {
        Self { burned: start.summary().burned, start, sums: HashMap::new(), opened: Vec::new() }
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
        let (gained, sent) = self.sums.entry(account).or_default();
        (*gained, *sent) = (gained.wrapping_add(credit), *sent + transfers);
        Ok(())
    }

    pub fn finish(self) -> State {
        let Self { start, sums, opened, burned } = self;
        let known = start.tree.len();
        let change = |(number, (gained, sent)): (AccountNumber, (u64, u64))| {
            let mut account = start.get(number).unwrap_or_else(|| opened[(number - known) as usize]);
            account.balance = account.balance.wrapping_add(gained);
            account.nonce = account.nonce.wrapping_add(sent);
            (number, account)
        };
        let mut sums = Vec::from_iter(sums);
        sums.sort_unstable_by_key(|&(number, _)| number);
        start.with(&sums.into_iter().map(change).collect::<Vec<_>>(), burned, Threads::ONE)
    }
}
