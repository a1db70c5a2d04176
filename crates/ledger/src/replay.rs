//! Catching a state up with blocks that this node checked before it stored them.
//!
//! Looking accounts up and hashing them is most of what a block costs. So the blocks are only added up,
//! and each account is visited once. No rule is applied: the result must be checked against its header.

use tessel_protocol::{Account, AccountNumber, Slot};

use crate::compact::{Compact, Recipient};
use crate::{InvalidBlock, State};

/// One side of a transfer. Sums wrap, and come out right in the end.
struct Posting {
    account: AccountNumber,
    is_sender: bool,
    credit: u64,
}

pub struct Replay {
    start: State,
    postings: Vec<Posting>,
    opened: Vec<Account>,
    burned: u64,
}

impl Replay {
    pub fn new(start: State) -> Self {
        Self { burned: start.summary().burned, start, postings: Vec::new(), opened: Vec::new() }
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
            let debit = amount.wrapping_add(fee).wrapping_neg();
            self.postings.push(Posting { account: from, is_sender: true, credit: debit });
            self.postings.push(Posting { account: to, is_sender: false, credit: amount });
            self.burned = self.burned.wrapping_add(fee);
        }
        Ok(())
    }

    /// `None` if a block named an account that does not exist.
    pub fn finish(self) -> Option<State> {
        let Self { start, mut postings, opened, burned } = self;
        postings.sort_unstable_by_key(|posting| posting.account);
        let change = |own: &[Posting]| {
            let number = own[0].account;
            let new = || opened.get((number - start.tree.len()) as usize).copied();
            let mut account = start.get(number).or_else(new)?;
            for posting in own {
                account.balance = account.balance.wrapping_add(posting.credit);
                account.nonce = account.nonce.wrapping_add(posting.is_sender.into());
            }
            Some((number, account))
        };
        let changes: Vec<_> =
            postings.chunk_by(|a, b| a.account == b.account).map(change).collect::<Option<_>>()?;
        drop(postings);
        Some(start.with(&changes, burned))
    }
}
