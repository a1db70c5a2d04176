//! Checks that a list of transfers leads from one proved balance to another. There is no IO here.
//!
//! Nonces and the count of orders leave no room to drop a payment by the account, and the balance then fixes the sum of those to it. Each entry is
//! proved and comes once. So all that a list can lack is transfers to the account of amount 0.

use std::collections::BTreeMap;

use tessel_protocol::{
    Account, AccountNumber, Address, Height, ProofError, Receipt, Serial, StateSummary, Time, merkle,
};

use crate::branch::Mark;
use crate::{Error, Position, ProvedAccount};

/// A verified transfer, as it bears on one account.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Posting {
    /// The sender or the recipient, just after the transfer.
    pub account: Account,
    /// When its block's beat began.
    pub time: Time,
    pub receipt: Receipt,
}

/// Some accounts after one final block, verified.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Standing {
    pub height: Height,
    /// When that block's beat began.
    pub time: Time,
    /// The genesis has none.
    pub(super) mark: Option<Mark>,
    /// How many accounts the chain had.
    opened: u32,
    accounts: BTreeMap<Address, (AccountNumber, Sums)>,
    wanting_tags: Vec<Address>,
}

/// All of an account that its transfers must add up to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Sums {
    account: Account,
    changes: u64,
    orders: u64,
}

impl Sums {
    /// Counts a transfer by the account, and says whether it is the next of its series.
    fn count(&mut self, serial: Serial) -> bool {
        let (count, number) = match serial {
            Serial::Plain(nonce) => (&mut self.account.nonce, Some(nonce)),
            Serial::Settings(number) => (&mut self.changes, Some(number)),
            Serial::Order(_) => (&mut self.orders, None),
        };
        let next = std::mem::replace(count, count.saturating_add(1));
        number.is_none_or(|number| number == next)
    }
}

impl Standing {
    pub(super) fn new(
        mark: Option<Mark>,
        time: Time,
        state: StateSummary,
        proved: Vec<ProvedAccount>,
    ) -> Result<Self, Error> {
        let check = |ProvedAccount { account, settings, number, path }| {
            let root = merkle::climb(account.leaf_with(settings.as_ref()), number, state.accounts, &path);
            let (changes, orders) = settings.map_or((0, 0), |it| (it.changes, it.orders));
            let proved = (account.address, (number, Sums { account, changes, orders }));
            (root == Some(state.root)).then_some(proved).ok_or(ProofError::NotIncluded)
        };
        let wants_tags = |it: &&ProvedAccount| it.settings.is_some_and(|it| it.policy.tags_from.is_some());
        let wanting_tags = proved.iter().filter(wants_tags).map(|it| it.account.address).collect();
        let accounts = proved.into_iter().map(check).collect::<Result<_, _>>()?;
        Ok(Self {
            height: mark.map_or(Height(0), |it| it.height),
            mark,
            time,
            opened: state.accounts,
            accounts,
            wanting_tags,
        })
    }

    /// `None` if the node says that the address had no account.
    pub fn find(&self, address: Address) -> Option<Account> {
        self.accounts.get(&address).map(|(_, sums)| sums.account)
    }

    /// The same, with nothing for an address that had none.
    pub fn of(&self, address: Address) -> Account {
        self.find(address).unwrap_or(Account { address, balance: 0, nonce: 0 })
    }

    /// Whether nodes refuse another account's transfer to it, if that has no tag.
    pub fn requires_tags(&self, address: Address) -> bool {
        self.wanting_tags.contains(&address)
    }

    fn sums(&self, address: Address) -> Sums {
        let unpaid = Sums { account: self.of(address), changes: 0, orders: 0 };
        self.accounts.get(&address).map_or(unpaid, |&(_, sums)| sums)
    }

    /// With an account that was left out here, from other balances of the same block.
    pub(super) fn with(&self, address: Address, other: &Self) -> Self {
        let mut whole = self.clone();
        whole.accounts.extend(other.accounts.get_key_value(&address));
        whole.wanting_tags.extend(other.requires_tags(address).then_some(address));
        whole
    }

    /// Accounts are numbered as they open, and never close. So another proof shows whether one was rightly left out here.
    pub(super) fn check_absences(&self, other: &Self) -> Result<(), Error> {
        let mut existing = other.accounts.iter().filter(|(_, (number, _))| *number < self.opened);
        let hidden = existing.find(|(address, _)| !self.accounts.contains_key(address));
        hidden.map_or(Ok(()), |(&address, _)| Err(Error::Omitted(address)))
    }
}

pub(super) struct Audit {
    opening: Standing,
    accounts: BTreeMap<Address, Sums>,
    /// Each entry must come after the one before.
    last: Position,
}

impl Audit {
    pub fn new(addresses: &[Address], opening: Standing) -> Self {
        let accounts = addresses.iter().map(|&address| (address, opening.sums(address))).collect();
        Self { last: Position::end_of(opening.height), opening, accounts }
    }

    /// Takes the next receipt, which has been verified. It makes a posting for each of the accounts that it names.
    pub fn add(&mut self, time: Time, receipt: Receipt, mut post: impl FnMut(Posting)) -> Result<(), Error> {
        let (transfer, position) =
            (receipt.transfer, Position { height: receipt.finality.header.height, index: receipt.index });
        let is_named = self.accounts.contains_key(&transfer.from) || self.accounts.contains_key(&transfer.to);
        if std::mem::replace(&mut self.last, position) >= position || !is_named {
            return Err(Error::nonsense("a transfer is out of order, or of another account"));
        }
        for address in
            [transfer.from].into_iter().chain((transfer.to != transfer.from).then_some(transfer.to))
        {
            let Some(sums) = self.accounts.get_mut(&address) else { continue };
            let mut balance = Some(sums.account.balance);
            if address == transfer.from {
                let left = transfer.cost().and_then(|cost| sums.account.balance.checked_sub(cost));
                balance = left.filter(|_| sums.count(transfer.serial()));
            }
            let received = if address == transfer.to { transfer.amount } else { 0 };
            sums.account.balance =
                balance.and_then(|it| it.checked_add(received)).ok_or(Error::Omitted(address))?;
            post(Posting { account: sums.account, time, receipt: receipt.clone() });
        }
        Ok(())
    }

    /// Returns the opening, if the entries lead from there to `closing`.
    pub fn close(self, closing: &Standing) -> Result<Standing, Error> {
        if closing.height < self.last.height {
            return Err(Error::nonsense("a transfer is later than the closing balance"));
        }
        self.opening.check_absences(closing)?;
        closing.check_absences(&self.opening)?;
        let wrong = self.accounts.into_iter().find(|(address, sums)| *sums != closing.sums(*address));
        wrong.map_or(Ok(self.opening), |(address, _)| Err(Error::Omitted(address)))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;
    use tessel_protocol::{AccountProof, BlockPage};

    use super::*;

    fn pinned<T: serde::de::DeserializeOwned>(about: &str) -> T {
        let vectors: Value =
            serde_json::from_str(include_str!("../../../../docs/vectors-settings.json")).unwrap();
        let case = vectors["proofs"].as_array().unwrap().iter().find(|case| case["about"] == about);
        serde_json::from_value(case.unwrap()["proof"].clone()).unwrap()
    }

    #[test]
    fn no_order_can_be_hidden_behind_a_deposit_of_its_cost() {
        let AccountProof { account, settings, number, path, finality, .. } = pinned("with settings");
        let proved = vec![ProvedAccount { account, settings, number, path }];
        let closing = Standing::new(None, Time(0), finality.header.state, proved).unwrap();
        let closing = Standing { height: finality.header.height, ..closing };
        let transfers = &pinned::<BlockPage>("transfers of every kind").blocks[0].transfers[..5];
        for hidden in (0..5).map(Some).chain([None]) {
            // The opening is lower by what is hidden, as if a deposit had been hidden too.
            let balance = 1_000 - hidden.map_or(0, |at: u32| transfers[at as usize].cost().unwrap());
            let first = Account { balance, nonce: 0, ..account };
            let proved = vec![ProvedAccount { account: first, settings: None, number, path: Vec::new() }];
            let state = StateSummary { root: first.leaf(), accounts: 1, burned: 0 };
            let mut audit =
                Audit::new(&[account.address], Standing::new(None, Time(0), state, proved).unwrap());
            let added = (0..).zip(transfers).filter(|&(index, _)| Some(index) != hidden).try_for_each(
                |(index, &transfer)| {
                    audit.add(Time(0), Receipt { transfer, index, ..pinned("a change") }, drop)
                },
            );
            let outcome = added.and_then(|()| audit.close(&closing));
            assert_eq!(
                (outcome.is_ok(), matches!(outcome, Err(Error::Omitted(_)))),
                (hidden.is_none(), hidden.is_some())
            );
        }
    }
}
