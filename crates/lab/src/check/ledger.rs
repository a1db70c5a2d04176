//! The checker's own ledger: a list of accounts, and the rules for one payment. It is written from
//! docs/protocol/formats.md, and shares no code with the nodes' ledger.

use std::collections::HashMap;

use sha2::{Digest, Sha256};
use tessel_protocol::{Account, Address, Fees, Hash, Transfer};

#[derive(Clone)]
pub struct Ledger {
    /// In the order of their numbers.
    accounts: Vec<Account>,
    numbers: HashMap<Address, usize>,
    pub fees: Fees,
    burned: u64,
}

/// Why a transfer cannot be paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unpayable {
    NonceUsed,
    WrongNonce,
    Overdraft,
    FeeTooLow,
    WeakRecipient,
}

impl Ledger {
    pub fn new(accounts: Vec<Account>, fees: Fees) -> Self {
        let numbers = accounts.iter().map(|account| account.address).zip(0..).collect();
        Self { accounts, numbers, fees, burned: 0 }
    }

    pub fn accounts(&self) -> &[Account] {
        &self.accounts
    }

    pub fn burned(&self) -> u64 {
        self.burned
    }

    pub fn number(&self, address: &Address) -> Option<usize> {
        self.numbers.get(address).copied()
    }

    /// The number of the sender's account, if the transfer can be paid from it now.
    pub fn payer(&self, transfer: &Transfer) -> Result<usize, Unpayable> {
        let number = self.number(&transfer.from).ok_or(Unpayable::Overdraft)?;
        let Account { balance, nonce, .. } = self.accounts[number];
        let opening = if self.numbers.contains_key(&transfer.to) { 0 } else { self.fees.opening };
        if transfer.nonce < nonce {
            Err(Unpayable::NonceUsed)
        } else if transfer.nonce > nonce {
            Err(Unpayable::WrongNonce)
        } else if !covers(balance, transfer) {
            Err(Unpayable::Overdraft)
        } else if transfer.to.is_weak() {
            Err(Unpayable::WeakRecipient)
        } else if transfer.fee < self.fees.least + opening {
            Err(Unpayable::FeeTooLow)
        } else {
            Ok(number)
        }
    }

    /// The number of an address's account, which is opened if there is none.
    fn open(&mut self, address: Address) -> usize {
        let number = *self.numbers.entry(address).or_insert(self.accounts.len());
        if number == self.accounts.len() {
            self.accounts.push(Account { address, balance: 0, nonce: 0 });
        }
        number
    }

    /// Returns the numbers of the two accounts that have changed. A wage changes one, and gives it twice.
    pub fn pay(&mut self, transfer: &Transfer) -> Result<[usize; 2], Unpayable> {
        if is_wage(transfer) {
            self.burned = self.burned.checked_sub(transfer.amount).ok_or(Unpayable::Overdraft)?;
            let payee = self.open(transfer.to);
            self.accounts[payee].balance += transfer.amount;
            return Ok([payee; 2]);
        }
        let (payer, payee) = (self.payer(transfer)?, self.open(transfer.to));
        self.accounts[payer].balance -= transfer.amount + transfer.fee;
        self.accounts[payer].nonce += 1;
        self.accounts[payee].balance += transfer.amount;
        self.burned += transfer.fee;
        Ok([payer, payee])
    }

    pub fn leaf(&self, number: usize) -> Hash {
        let Account { address, balance, nonce } = &self.accounts[number];
        leaf(&[&address.0, &balance.to_le_bytes(), &nonce.to_le_bytes()])
    }

    pub fn tree(&self) -> Tree {
        Tree::new((0..self.accounts.len()).map(|number| self.leaf(number)))
    }
}

pub fn is_wage(transfer: &Transfer) -> bool {
    transfer.from == Address([0; 32])
}

pub fn covers(balance: u64, transfer: &Transfer) -> bool {
    u128::from(transfer.amount) + u128::from(transfer.fee) <= u128::from(balance)
}

pub fn leaf(content: &[&[u8]]) -> Hash {
    hash(0, content)
}

fn hash(prefix: u8, content: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new_with_prefix([prefix]);
    content.iter().for_each(|piece| hasher.update(piece));
    Hash(hasher.finalize().into())
}

/// A Merkle tree with every level kept, leaves first, so that a block costs only what it changes.
#[derive(Clone, Default)]
pub struct Tree(Vec<Vec<Hash>>);

impl Tree {
    pub fn new(leaves: impl Iterator<Item = Hash>) -> Self {
        let mut tree = Self::default();
        tree.set(leaves.enumerate().collect());
        tree
    }

    /// Replaces or appends leaves, given in the order of their places.
    pub fn set(&mut self, mut nodes: Vec<(usize, Hash)>) {
        for depth in 0.. {
            if depth == self.0.len() {
                self.0.push(Vec::new());
            }
            let level = &mut self.0[depth];
            for &(place, node) in &nodes {
                level.resize(level.len().max(place + 1), node);
                level[place] = node;
            }
            if level.len() <= 1 {
                return;
            }
            nodes.dedup_by_key(|(place, _)| *place / 2);
            for (place, node) in &mut nodes {
                *place /= 2;
                let (left, right) = (level[2 * *place], level.get(2 * *place + 1));
                *node = right.map_or(left, |right| hash(1, &[&left.0, &right.0]));
            }
        }
    }

    pub fn root(&self) -> Hash {
        self.0.last().and_then(|top| top.first()).copied().unwrap_or(Hash::ZERO)
    }
}
