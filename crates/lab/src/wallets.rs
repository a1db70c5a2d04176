//! The development wallets that a workload names by number.

use rayon::prelude::*;
use tessel_protocol::{Account, Address, Chain, Slot, Transfer, Wallet};

use crate::workload::Row;

pub use tessel_node::devnet::FIRST_BALANCE;

/// The funded wallets' addresses, which are slow to derive.
pub struct Wallets(Vec<Address>);

impl Wallets {
    pub fn derive(funded: u32) -> Self {
        Self((0..funded).into_par_iter().map(|number| Wallet::dev(number).address()).collect())
    }

    /// Takes the addresses of the funded wallets, in order.
    pub fn new(funded: Vec<Address>) -> Self {
        Self(funded)
    }

    /// The address of any wallet, funded or not.
    pub fn address(&self, number: u32) -> Address {
        self.0.get(number as usize).copied().unwrap_or_else(|| Wallet::dev(number).address())
    }

    /// The accounts of the genesis.
    pub fn accounts(&self) -> Vec<Account> {
        self.0.iter().map(|&address| Account { address, balance: FIRST_BALANCE, nonce: 0 }).collect()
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
            tag: None,
        }
    }
}
