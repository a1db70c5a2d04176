//! The checker's ledger as the final chain leaves it, with each account's past.

use std::collections::HashMap;
use std::ops::Range;

use tessel_protocol::{Address, Chain, Round, Rules, Slot, Transfer, TransferId};

use super::ledger::{Ledger, Standing, Unpayable, is_untagged};
use super::settings::Series;
use crate::wallets::{FIRST_BALANCE, Wallets};
use crate::workload::Row;

pub struct Books<'a> {
    chain: &'a Chain,
    wallets: &'a Wallets,
    last_valid_slot: Slot,
    ledger: Ledger,
    funded: usize,
    /// By account number, after each block that changed the account.
    pasts: HashMap<usize, Vec<(Round, Standing)>>,
    /// By sender and nonce.
    orders: HashMap<(Address, u64), (Round, Transfer)>,
    /// The last round before the rules had settings.
    settings_since: Option<Round>,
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
        let (orders, settings_since) = (HashMap::new(), None);
        Self {
            chain,
            wallets,
            last_valid_slot,
            ledger,
            funded,
            pasts,
            orders,
            settings_since,
            unreceipted,
            gap: None,
        }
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

    pub fn key(&self, row: &Row) -> Option<Address> {
        self.wallets.key(row)
    }

    /// Before the transfers of a block of this slot, whose parent is of that round.
    pub fn enter(&mut self, parent: Round, slot: Slot, rules: Rules) {
        (self.ledger.slot, self.ledger.rules) = (slot, rules);
        self.settings_since = self.settings_since.or((rules >= Rules::V9).then_some(parent));
    }

    /// After the last block. Nodes demand a tag at once, though blocks give notice.
    pub fn close(&mut self) {
        self.ledger.slot = Slot(u32::MAX);
    }

    pub fn pay(&mut self, transfer: &Transfer, key: Option<Address>, round: Round) -> Result<(), Unpayable> {
        for number in self.ledger.pay(transfer, key)? {
            let past = self.pasts.entry(number).or_default();
            past.pop_if(|last| last.0 == round);
            past.push((round, self.ledger.standing(number)));
        }
        if let Series::Order(_) = Series::of(transfer) {
            self.orders.insert((transfer.from, transfer.nonce), (round, *transfer));
        }
        Ok(())
    }

    /// The transfer that has paid this one's order, and its round.
    pub fn payment_of(&self, order: &Transfer) -> Option<&(Round, Transfer)> {
        self.orders.get(&(order.from, order.nonce))
    }

    /// The round of the last block that changed an account.
    pub fn changed(&self, number: usize) -> Round {
        self.past(number).last().map_or(Round(0), |last| last.0)
    }

    fn past(&self, number: usize) -> &[(Round, Standing)] {
        self.pasts.get(&number).map_or(&[], Vec::as_slice)
    }

    /// From the first block that left a transfer in turn, allowed and affordable, to the next that did not, if any.
    pub fn payable(&self, row: &Row) -> Option<Range<Round>> {
        let (transfer, key) = (&self.transfer(row), self.key(row));
        let (number, series) = (self.ledger.number(&transfer.from)?, Series::of(transfer));
        let first = (number < self.funded)
            .then_some((Round(0), Standing { balance: FIRST_BALANCE, ..Standing::default() }));
        let past = self.past(number);
        let past =
            &past[past.partition_point(|then| series == Series::Plain && then.1.nonce < transfer.nonce)..];
        let covers_a_record = row.fee >= self.ledger.fees.least + self.ledger.record_fee();
        let can_pay = |(_, then): &&(Round, Standing)| {
            let needs_no_record = match series {
                Series::Plain => true,
                Series::Change(_) => then.changes > 0,
                Series::Order(_) => then.has_paid_ahead,
            };
            then.allows(transfer, key, self.ledger.fees).is_ok() && (needs_no_record || covers_a_record)
        };
        let mut stages = first.iter().chain(past);
        let mut from = stages.find(can_pay)?.0;
        if series != Series::Plain {
            from = from.max(self.settings_since?);
        }
        let payee = self
            .ledger
            .number(&transfer.to)
            .filter(|&it| is_untagged(transfer) && self.ledger.standing(it).changes > 0);
        let ends = [
            stages.find(|then| !can_pay(then)).map(|then| then.0),
            self.payment_of(transfer).map(|paid| paid.0),
            payee
                .and_then(|it| self.past(it).iter().find(|then| then.1.policy.tags_from.is_some()))
                .map(|it| it.0),
        ];
        Some(from..ends.into_iter().flatten().min().unwrap_or(Round(u32::MAX))).filter(|it| !it.is_empty())
    }
}
