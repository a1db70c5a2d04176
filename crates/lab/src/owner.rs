//! The owners of seats. Each looks at the final state, and takes the next step toward its latest wish, so it needs no
//! memory, and a step that is lost is taken again.

use std::collections::BTreeMap;

use tessel_protocol::{Account, Address, Chain, Newcomer, Registry, SeatAction, SeatOrder, Slot, Transfer};
use tessel_protocol::{ValidatorId, Wallet, escrow};

use crate::scenario::Scenario;
use crate::scenario::seats::{DEPOSIT, Wish, name_of, node_of};

/// Paid on top of the deposit.
const SPARE_FEES: u64 = 100;
/// An order that has not been made by then may be for an older wish.
const ORDER_SLOTS: u32 = 8;

pub struct Owner {
    pub wallet: Wallet,
    number: ValidatorId,
    wish: Wish,
}

/// What a node shows of its last final block.
pub struct Sight<'a> {
    pub chain: &'a Chain,
    pub registry: &'a Registry,
    pub own: Option<Account>,
    pub escrow: Option<Account>,
    pub slot: Slot,
}

pub enum Step {
    Pay(Transfer),
    Order(Box<SeatOrder>),
}

impl Owner {
    /// Those of the scenario's `owners` who are in `wallets` and have a wish, `ms` into the run.
    pub fn all(scenario: &Scenario, wallets: &BTreeMap<ValidatorId, u32>, ms: u64) -> Vec<Self> {
        let past = scenario.wishes().take_while(|(fault, ..)| fault.at_ms() <= ms);
        let latest = BTreeMap::from_iter(past.map(|(_, number, wish)| (number, wish)));
        Vec::from_iter(latest.into_iter().filter_map(|(number, wish)| {
            Some(Self { wallet: Wallet::dev(*wallets.get(&number)?), number, wish })
        }))
    }

    pub fn escrow(&self, chain: &Chain) -> Address {
        escrow(chain.id(), self.wallet.address())
    }

    /// `introduce` gives a node's entry, with its consent to this owner.
    pub fn step(&self, sight: &Sight, introduce: impl Fn(ValidatorId) -> Option<Newcomer>) -> Option<Step> {
        let (chain, owner, fees) = (sight.chain.id(), self.wallet.address(), sight.chain.fees());
        let action = self.action(sight, introduce)?;
        // It changes seldom, so that a step which is taken again is no rival of the first.
        let last_valid_slot = Slot((sight.slot.0 / ORDER_SLOTS + 2) * ORDER_SLOTS);
        let needed = if matches!(action, SeatAction::Join { .. }) { DEPOSIT } else { 0 };
        Some(match sight.escrow.filter(|escrow| escrow.balance >= needed) {
            Some(Account { nonce, .. }) => Step::Order(
                SeatOrder { chain, owner, fee: fees.least, nonce, last_valid_slot, action }.into(),
            ),
            None => Step::Pay(Transfer {
                chain,
                from: owner,
                to: self.escrow(sight.chain),
                amount: DEPOSIT + SPARE_FEES * fees.least,
                fee: fees.least + fees.opening,
                nonce: sight.own?.nonce,
                last_valid_slot,
                tag: None,
            }),
        })
    }

    fn action(
        &self,
        sight: &Sight,
        introduce: impl Fn(ValidatorId) -> Option<Newcomer>,
    ) -> Option<SeatAction> {
        let (Sight { chain, registry, .. }, owner) = (sight, self.wallet.address());
        if let Some(pending) = registry.queue.iter().find(|pending| pending.owner == owner) {
            let is_a_join =
                pending.leaves.is_none() && pending.candidate.as_ref().is_some_and(|it| !it.cancelled);
            return (is_a_join && self.wish == Wish::NoSeat).then_some(SeatAction::Leave {});
        }
        let holder = |seat| chain.members().get(seat).map(|entry| node_of(seat, entry));
        let owned = registry.seat_of(owner);
        let has_left = |node| registry.departed.iter().any(|departure| departure.name == name_of(node));
        match (owned.and_then(|tenure| holder(tenure.number)), self.wish) {
            (None, _) if holder(self.number) == Some(self.number) => {
                Some(SeatAction::Claim { validator: self.number, consent: introduce(self.number)?.consent })
            }
            (holder, Wish::Seat(node)) if holder == Some(node) || has_left(node) => None,
            (Some(_), Wish::Seat(node)) => Some(SeatAction::Rotate { newcomer: introduce(node)? }),
            (None, Wish::Seat(node)) => Some(SeatAction::Join { newcomer: introduce(node)? }),
            (Some(_), Wish::NoSeat) => Some(SeatAction::Leave {}),
            (None, Wish::NoSeat) => {
                let is_frozen = registry.departed.iter().any(|departure| departure.owner == Some(owner));
                let amount = sight.escrow?.balance.checked_sub(chain.fees().least).filter(|_| !is_frozen)?;
                Some(SeatAction::Withdraw { amount })
            }
        }
    }
}
