//! The checker's ledger as the final chain leaves it, with each account's past.

use std::collections::HashMap;
use std::ops::Range;

use tessel_protocol::{Account, Chain, Round, Slot, Transfer, TransferId};

use super::ledger::{Ledger, Unpayable, covers};
use crate::wallets::{FIRST_BALANCE, Wallets};
use crate::workload::Row;

/// An account after the block of a round.
#[derive(Clone, Copy)]
struct PastAccount {
    round: Round,
    balance: u64,
    nonce: u64,
}

pub struct Books<'a> {
    chain: &'a Chain,
    wallets: &'a Wallets,
    last_valid_slot: Slot,
    ledger: Ledger,
    funded: usize,
    /// By account number, for each block that changed the account.
    pasts: HashMap<usize, Vec<PastAccount>>,
    /// What the chain holds that no client has a receipt for, and in which round.
    pub unreceipted: HashMap<TransferId, Round>,
    /// The round of the first final block whose contents are not all known. From there on, the books
    /// are only a lower bound on every nonce.
    pub gap: Option<Round>,
}

impl<'a> Books<'a> {
    pub fn new(chain: &'a Chain, wallets: &'a Wallets, last_valid_slot: Slot) -> Self {
        let ledger = Ledger::new(wallets.accounts(), chain.fees());
        let (funded, pasts, unreceipted) = (ledger.accounts().len(), HashMap::new(), HashMap::new());
        Self { chain, wallets, last_valid_slot, ledger, funded, pasts, unreceipted, gap: None }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn is_funded(&self, wallet: u32) -> bool {
        (wallet as usize) < self.funded
    }

    pub fn transfer(&self, row: &Row) -> Transfer {
        self.wallets.transfer(row, self.chain, self.last_valid_slot)
    }

    pub fn pay(&mut self, transfer: &Transfer, round: Round) -> Result<(), Unpayable> {
        for number in self.ledger.pay(transfer)? {
            let Account { balance, nonce, .. } = self.ledger.accounts()[number];
            let past = self.pasts.entry(number).or_default();
            past.pop_if(|last| last.round == round);
            past.push(PastAccount { round, balance, nonce });
        }
        Ok(())
    }

    /// The round of the last block that changed an account.
    pub fn changed(&self, number: usize) -> Round {
        self.pasts.get(&number).and_then(|past| past.last()).map_or(Round(0), |last| last.round)
    }

    /// From the block that left a transfer next in turn and affordable to the one that used its
    /// nonce, if any did. In between the sender's balance can only grow.
    pub fn payable(&self, transfer: &Transfer) -> Option<Range<Round>> {
        let number = self.ledger.number(&transfer.from)?;
        let past = self.pasts.get(&number).map_or(&[][..], Vec::as_slice);
        let first = (number < self.funded).then_some(PastAccount {
            round: Round(0),
            balance: FIRST_BALANCE,
            nonce: 0,
        });
        let (before, after) = past.split_at(past.partition_point(|then| then.nonce <= transfer.nonce));
        let in_turn = &before[before.partition_point(|then| then.nonce < transfer.nonce)..];
        let can_pay = |then: &&PastAccount| then.nonce == transfer.nonce && covers(then.balance, transfer);
        let from = first.iter().chain(in_turn).find(can_pay)?.round;
        Some(from..after.first().map_or(Round(u32::MAX), |then| then.round))
    }
}
