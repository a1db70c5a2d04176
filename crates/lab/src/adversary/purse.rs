//! The adversary's own money, with which it makes valid transfers and bodies, on any state it likes.
//!
//! Its wallets are those of [`Scenario::adversary_wallets`](crate::scenario::Scenario::adversary_wallets),
//! which no client touches. There may be none, and then it makes only empty bodies. Signatures are
//! deterministic, so colluders that start from the same state make the same bytes.

use bytes::Bytes;
use tessel_ledger::{Draft, Executed, State};
use tessel_network::shards;
use tessel_protocol::{Chain, Header, SignedTransfer, Slot, Transfer, Wallet};

/// How many slots a transfer stays valid after the one that it is made for. It is spelt in one byte.
const LIFETIME_SLOTS: u32 = 100;

#[derive(Clone)]
pub struct Purse {
    /// Funded development wallets, whose account numbers are their own.
    pub wallets: Vec<u32>,
    /// Signs under the chain's scheme.
    pub sign: fn(&Wallet, Transfer) -> SignedTransfer,
}

/// `count` like transfers in a row. `from` and `to` are places in [`Purse::wallets`], and wrap around.
#[derive(Clone, Copy)]
pub struct Order {
    pub from: usize,
    pub to: usize,
    pub amount: u64,
    pub count: usize,
}

impl Purse {
    /// The transfers of an order, for a block of `slot` on `state`, or as many as the sender can afford.
    pub fn pay(&self, chain: &Chain, state: &State, slot: Slot, order: Order) -> Vec<SignedTransfer> {
        let number = |place: usize| Some(self.wallets[place.checked_rem(self.wallets.len())?]);
        let account = |place| state.get(number(place)?);
        let (Some(from), Some(sender), Some(recipient)) =
            (number(order.from), account(order.from), account(order.to))
        else {
            return Vec::new();
        };
        let wallet = Wallet::dev(from);
        let transfer = |nonce| Transfer {
            chain: chain.id(),
            from: sender.address,
            to: recipient.address,
            amount: order.amount,
            fee: chain.fees().least,
            nonce,
            last_valid_slot: slot + LIFETIME_SLOTS,
            tag: None,
        };
        let affordable = sender.balance / order.amount.saturating_add(chain.fees().least);
        let nonces = (sender.nonce..sender.nonce + affordable).take(order.count);
        nonces.map(|nonce| (self.sign)(&wallet, transfer(nonce))).collect()
    }

    /// Signs any transfer, if its sender is one of these wallets.
    pub fn sign_own(&self, state: &State, transfer: Transfer) -> Option<SignedTransfer> {
        let (number, _) = state.find(&transfer.from).filter(|(number, _)| self.wallets.contains(number))?;
        Some((self.sign)(&Wallet::dev(number), transfer))
    }
}

/// Transfers as a body of `slot`. Nothing is checked, so it need not be valid.
/// Those that have no spelling, between accounts that `state` lacks or past their last slot, are left out.
pub fn spell(state: &State, slot: Slot, transfers: &[SignedTransfer]) -> Bytes {
    let numbers = |transfer: &Transfer| {
        let (from, to) = (state.find(&transfer.from)?.0, state.find(&transfer.to)?.0);
        let lifetime = transfer.last_valid_slot.0.checked_sub(slot.0)?;
        let sender = 2 * u64::from(from) + u64::from(transfer.tag.is_some());
        Some([sender, u64::from(to) + 1, transfer.amount, transfer.fee, lifetime.into()])
    };
    let mut body = Vec::new();
    for SignedTransfer { transfer, signature, .. } in transfers {
        let Some(numbers) = numbers(transfer) else { continue };
        for mut number in numbers.into_iter().chain(transfer.tag) {
            while number >= 0x80 {
                body.push(number as u8 | 0x80);
                number >>= 7;
            }
            body.push(number as u8);
        }
        body.extend(signature.0);
    }
    body.into()
}

/// What a body of `slot` leads to from `state`, if its transfers succeed. Signatures are not checked.
pub fn execute(chain: &Chain, state: &State, slot: Slot, body: &[u8]) -> Option<Executed> {
    Draft::new(state, chain, slot).replay(body).ok()
}

/// A header that names `body` and commits to `executed`, whether or not the one leads to the other.
pub fn commit(chain: &Chain, header: Header, body: &[u8], executed: &Executed) -> Header {
    Header {
        body: shards::commit(chain.rules(), body),
        transfers: executed.transfers.len() as u32,
        transfers_root: executed.transfers.root(),
        state: executed.state.summary(),
        ..header
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{Genesis, fixture};

    use super::*;
    use crate::wallets::{FIRST_BALANCE, Wallets};

    #[test]
    fn a_purse_makes_a_valid_body_of_what_it_can_afford() {
        let state = State::new(Wallets::derive(300).accounts(), 0).unwrap();
        let chain = Chain::new(Genesis { state: state.summary(), ..fixture::genesis(1) }).unwrap();
        let order = Order { from: 0, to: 3, amount: FIRST_BALANCE / 4, count: 9 };
        let pay = |wallets| Purse { wallets, sign: Wallet::sign }.pay(&chain, &state, Slot(7), order);
        let block = Draft::new(&state, &chain, Slot(7))
            .apply(&spell(&state, Slot(7), &pay(vec![299, 298])), &chain)
            .unwrap();
        assert_eq!(block.state.get(298).unwrap().balance, FIRST_BALANCE + 3 * order.amount);
        assert!(pay(Vec::new()).is_empty());
    }
}
