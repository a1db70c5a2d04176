//! The development wallets that a workload names by number.

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;
use tessel_protocol::{Account, Address, Chain, Slot, Transfer, Wallet};

use crate::workload::Row;

pub use tessel_node::devnet::FIRST_BALANCE;

/// Wallets' addresses, which are slow to derive.
pub struct Wallets {
    funded: Vec<Address>,
    others: HashMap<u32, Address>,
}

impl Wallets {
    pub fn derive(funded: u32) -> Self {
        Self::new((0..funded).into_par_iter().map(|number| Wallet::dev(number).address()).collect())
    }

    /// Takes the addresses of the funded wallets, in order.
    pub fn new(funded: Vec<Address>) -> Self {
        Self { funded, others: HashMap::new() }
    }

    /// Derives at once the other wallets that these rows pay, for a caller that will ask for each many times.
    pub fn with_payees(mut self, rows: impl Iterator<Item = Row>) -> Self {
        let numbers: HashSet<_> = rows
            .flat_map(|row| [row.to, row.key.unwrap_or(0)])
            .filter(|&it| it as usize >= self.funded.len())
            .collect();
        self.others = numbers.into_par_iter().map(|number| (number, Wallet::dev(number).address())).collect();
        self
    }

    /// The address of any wallet, funded or not.
    pub fn address(&self, number: u32) -> Address {
        self.funded
            .get(number as usize)
            .or_else(|| self.others.get(&number))
            .copied()
            .unwrap_or_else(|| Wallet::dev(number).address())
    }

    /// The accounts of the genesis.
    pub fn accounts(&self) -> Vec<Account> {
        self.funded.iter().map(|&address| Account { address, balance: FIRST_BALANCE, nonce: 0 }).collect()
    }

    /// The spending key that signs a row, if one does.
    pub fn key(&self, row: &Row) -> Option<Address> {
        row.key.map(|key| self.address(key))
    }

    pub fn transfer(&self, row: &Row, chain: &Chain, last_valid_slot: Slot) -> Transfer {
        Transfer {
            chain: chain.id(),
            from: self.address(row.from),
            to: self.address(row.to),
            amount: row.amount,
            fee: row.whole_fee(chain.genesis()),
            nonce: row.nonce,
            last_valid_slot,
            tag: row.tag,
        }
    }
}
