//! What the settings of its two accounts demand of a transfer. Blocks and the nodes that admit it share these rules.

use tessel_protocol::{AccountNumber, Address, Chain, Fees, Rules, Serial, SignedTransfer, Slot, Transfer};

use super::{Record, Records};
use crate::{Refusal, State};

/// For a transfer that is not plain, or that a spending key has signed. `needed` is what its fee must be in any case, and
/// `left` what the sender has without its amount and fee.
pub(crate) fn check_sender(
    (rules, fees): (Rules, Fees),
    transfer: &Transfer,
    signer: Option<Address>,
    record: Option<&Record>,
    (needed, left): (u64, u64),
) -> Result<(), Refusal> {
    if rules < Rules::V9 {
        return Err(Refusal::OldRules);
    }
    let adds_record = match (transfer.serial(), record) {
        (Serial::Plain(_), _) => false,
        (Serial::Settings(number), _) => match record.map_or(0, |it| it.changes) {
            next if number < next => return Err(Refusal::NonceUsed),
            next if number > next => return Err(Refusal::Stalled),
            _ => record.is_none(),
        },
        (Serial::Order(number), Some(record)) if record.used.contains(number) => {
            return Err(Refusal::NonceUsed);
        }
        (Serial::Order(number), Some(record)) if record.policy.takes_orders => {
            record.used.grows_by(number) && record.used.count_pieces() >= fees.pieces_paid_by(record.fees)
        }
        (Serial::Order(_), _) => return Err(Refusal::NoOrders),
    };
    if signer.is_some() && signer != record.and_then(|it| it.policy.spending_key) {
        return Err(Refusal::NotSpendingKey);
    }
    if signer.is_some() && left < fees.reserve() {
        return Err(Refusal::Reserve { least: fees.reserve() });
    }
    let needed = needed.saturating_add(fees.record());
    if adds_record && transfer.fee < needed { Err(Refusal::RecordFeeMissing { needed }) } else { Ok(()) }
}

/// In a block of this slot. The recipient's requirement is looked up only if it matters.
#[inline]
pub(crate) fn check_tag(
    transfer: &Transfer,
    slot: Slot,
    tags_from: impl FnOnce() -> Option<Slot>,
) -> Result<(), Refusal> {
    let is_missing = transfer.tag.is_none()
        && tags_from().is_some_and(|from| from <= slot)
        && transfer.from != transfer.to;
    if is_missing { Err(Refusal::TagMissing) } else { Ok(()) }
}

impl Records {
    /// Whether the account has made this change or paid this order. Its plain nonce is not kept here.
    pub(crate) fn has_used(&self, account: AccountNumber, serial: Serial) -> bool {
        self.get(account).is_some_and(|record| match serial {
            Serial::Plain(_) => false,
            Serial::Settings(number) => number < record.changes,
            Serial::Order(number) => record.used.contains(number),
        })
    }
}

impl State {
    /// Whether a transfer of the account has taken this place in its series, which no other then ever can.
    #[inline]
    pub fn has_used(&self, account: AccountNumber, serial: Serial) -> bool {
        match serial {
            Serial::Plain(nonce) => self.get(account).is_some_and(|it| nonce < it.nonce),
            _ => self.records().has_used(account, serial),
        }
    }

    /// Why accounts' settings keep a node from taking a transfer, if this is the final state. Its slot, a plain nonce,
    /// and whether it covers the least fees are for the caller. A tag is demanded at once, though blocks give notice.
    pub fn check_settings(&self, chain: &Chain, signed: &SignedTransfer) -> Result<(), Refusal> {
        let (SignedTransfer { transfer, signer, .. }, fees) = (signed, chain.fees());
        let record_of = |address| self.records().get(self.number_of(address)?);
        if signer.is_some() || !matches!(transfer.serial(), Serial::Plain(_)) {
            let needed =
                if self.number_of(&transfer.to).is_some() { fees.least } else { fees.with_opening() };
            let balance = self.find(&transfer.from).map_or(0, |(_, account)| account.balance);
            let left = transfer.cost().and_then(|cost| balance.checked_sub(cost));
            // A repeat must hear that it is one, also once the money has gone.
            let sums = (needed, left.unwrap_or(u64::MAX));
            check_sender((chain.rules(), fees), transfer, *signer, record_of(&transfer.from), sums)?;
            left.ok_or(Refusal::InsufficientFunds)?;
        }
        check_tag(transfer, Slot(u32::MAX), || record_of(&transfer.to)?.policy.tags_from)
    }
}
