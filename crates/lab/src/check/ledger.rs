//! The checker's own ledger: a list of accounts, and the rules for one payment. It is written from
//! docs/protocol/formats.md, and shares no code with the nodes' ledger.

use std::collections::HashMap;

use sha2::{Digest, Sha256};
use tessel_protocol::{Account, Address, Fees, Hash, Policy, Rules, Slot, Transfer};

use super::settings::{Series, Settings};

#[derive(Clone)]
pub struct Ledger {
    /// In the order of their numbers.
    accounts: Vec<Account>,
    numbers: HashMap<Address, usize>,
    settings: HashMap<usize, Settings>,
    /// These three are those of the block that is being paid.
    pub fees: Fees,
    pub rules: Rules,
    pub slot: Slot,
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
    /// The rules or the sender's settings allow no such transfer.
    Forbidden,
    NotSpendingKey,
    TagMissing,
}

/// What decides whether an account can pay, but for the numbers of its orders.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub balance: u64,
    pub nonce: u64,
    pub changes: u64,
    pub policy: Policy,
    /// Whether an order that is the first of its page pays no more than others.
    pub has_paid_ahead: bool,
}

impl Standing {
    /// `key` is the spending key that has signed, if that is known.
    pub fn allows(&self, transfer: &Transfer, key: Option<Address>, fees: Fees) -> Result<(), Unpayable> {
        let (number, next) = match Series::of(transfer) {
            Series::Plain => (transfer.nonce, self.nonce),
            Series::Change(number)
                if transfer.amount == 0 && matches!(transfer.tag, Some(0..4)) && key.is_none() =>
            {
                (number, self.changes)
            }
            Series::Order(_) if self.policy.takes_orders => (0, 0),
            _ => return Err(Unpayable::Forbidden),
        };
        let reserve = key.map_or(0, |_| fees.least + fees.opening);
        if number < next {
            Err(Unpayable::NonceUsed)
        } else if number > next {
            Err(Unpayable::WrongNonce)
        } else if key.is_some() && key != self.policy.spending_key {
            Err(Unpayable::NotSpendingKey)
        } else if !self.balance.checked_sub(reserve).is_some_and(|left| covers(left, transfer)) {
            Err(Unpayable::Overdraft)
        } else {
            Ok(())
        }
    }
}

impl Ledger {
    pub fn new(accounts: Vec<Account>, fees: Fees) -> Self {
        let numbers = accounts.iter().map(|account| account.address).zip(0..).collect();
        Self { accounts, numbers, settings: HashMap::new(), fees, rules: Rules::V3, slot: Slot(0), burned: 0 }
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

    pub fn standing(&self, number: usize) -> Standing {
        let Account { balance, nonce, .. } = self.accounts[number];
        let plain = Standing { balance, nonce, ..Standing::default() };
        self.settings.get(&number).map_or(plain, |it| Standing {
            changes: it.changes,
            policy: it.policy,
            has_paid_ahead: it.has_paid_ahead(self.record_fee()),
            ..plain
        })
    }

    pub fn record_fee(&self) -> u64 {
        3 * self.fees.opening
    }

    /// The number of the sender's account, if the transfer can be paid from it now.
    pub fn payer(&self, transfer: &Transfer, key: Option<Address>) -> Result<usize, Unpayable> {
        let number = self.number(&transfer.from).ok_or(Unpayable::Overdraft)?;
        let (series, standing, payee) =
            (Series::of(transfer), self.standing(number), self.number(&transfer.to));
        let adds_record = match series {
            Series::Plain => false,
            Series::Change(_) => standing.changes == 0,
            Series::Order(order) => match self.settings.get(&number).and_then(|it| it.has_paid(order)) {
                Some(true) => return Err(Unpayable::NonceUsed),
                known => known.is_none() && !standing.has_paid_ahead,
            },
        };
        standing.allows(transfer, key, self.fees)?;
        let extra = payee.map_or(self.fees.opening, |_| 0) + u64::from(adds_record) * self.record_fee();
        let tags_from = payee.and_then(|it| self.settings.get(&it)?.policy.tags_from);
        if self.rules < Rules::V9 && series != Series::Plain {
            Err(Unpayable::Forbidden)
        } else if is_untagged(transfer) && tags_from.is_some_and(|from| from <= self.slot) {
            Err(Unpayable::TagMissing)
        } else if transfer.to.is_weak() {
            Err(Unpayable::WeakRecipient)
        } else if transfer.fee < self.fees.least + extra {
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
    pub fn pay(&mut self, transfer: &Transfer, key: Option<Address>) -> Result<[usize; 2], Unpayable> {
        if is_wage(transfer) {
            self.burned = self.burned.checked_sub(transfer.amount).ok_or(Unpayable::Overdraft)?;
            let payee = self.open(transfer.to);
            self.accounts[payee].balance += transfer.amount;
            return Ok([payee; 2]);
        }
        let (payer, known) = (self.payer(transfer, key)?, self.accounts.len());
        let (payee, series) = (self.open(transfer.to), Series::of(transfer));
        match series {
            Series::Plain => self.accounts[payer].nonce += 1,
            Series::Change(_) => self.settings.entry(payer).or_default().change(transfer, self.slot),
            Series::Order(order) => self.settings.entry(payer).or_default().pay(order),
        }
        if let Some(settings) =
            self.settings.get_mut(&payer).filter(|_| series != Series::Plain && payee < known)
        {
            settings.fees = settings.fees.wrapping_add(transfer.fee);
        }
        self.accounts[payer].balance -= transfer.amount + transfer.fee;
        self.accounts[payee].balance += transfer.amount;
        self.burned += transfer.fee;
        Ok([payer, payee])
    }

    pub fn leaf(&self, number: usize) -> Hash {
        let Account { address, balance, nonce } = &self.accounts[number];
        let settings = self.settings.get(&number).map(Settings::bytes).unwrap_or_default();
        leaf(&[&address.0, &balance.to_le_bytes(), &nonce.to_le_bytes(), &settings])
    }

    pub fn tree(&self) -> Tree {
        Tree::new((0..self.accounts.len()).map(|number| self.leaf(number)))
    }
}

pub fn is_wage(transfer: &Transfer) -> bool {
    transfer.from == Address([0; 32])
}

/// Whether a recipient that requires tags would refuse it.
pub fn is_untagged(transfer: &Transfer) -> bool {
    transfer.tag.is_none() && transfer.from != transfer.to
}

fn covers(balance: u64, transfer: &Transfer) -> bool {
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
