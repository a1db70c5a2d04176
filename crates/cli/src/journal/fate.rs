//! What an answer about one try means for its payment.

use anyhow::Result;
use tessel_client::{Outcome, Settlement};
use tessel_protocol::{FailureReason, Receipt, Transfer};

use super::spent::{Purpose, Spender};
use super::{Journal, Owner, Terms, Try, is_plain};

pub enum Fate {
    Paid(Box<Receipt>),
    /// It is proved that this try can never be paid.
    Failed,
    /// The same, and it was another payment of this journal that took its nonce.
    Outrun,
    /// An equal transfer took its nonce, and may have been a try at this payment from elsewhere.
    Matched(Transfer),
    /// By the nodes' word alone.
    Refused,
    Unknown,
}

impl Spender {
    /// The fate of a try with its nonce. `None` if only a node's receipt can end that.
    pub fn fate_of(&self, tried: &Transfer, owner: &Owner) -> Option<Fate> {
        match &self.purpose {
            Purpose::Id(id) => (*owner != Owner::Id(*id)).then_some(Fate::Outrun),
            Purpose::NoId => None,
            Purpose::Unknown(paid) if **paid == *tried => None,
            Purpose::Unknown(paid) | Purpose::Twin(paid) if self.terms == Terms::of(tried) => {
                Some(Fate::Matched(**paid))
            }
            Purpose::Unknown(_) | Purpose::Twin(_) => Some(Fate::Failed),
        }
    }
}

impl Journal {
    /// `tries` are all of the payment's. `owner` is the command that asks.
    pub fn fate(&self, answer: &Settlement, terms: Terms, tries: &[Try], owner: &Owner) -> Result<Fate> {
        Ok(match (&answer.outcome, answer.failure.as_ref().map(|proof| &proof.reason)) {
            (Outcome::Finalized { receipt }, _) => Fate::Paid(receipt.clone()),
            (_, Some(FailureReason::Expired { .. })) => Fate::Failed,
            (_, Some(FailureReason::Replaced { rival })) => {
                let noted = self.try_of(&rival.transfer)?;
                let is_sibling = |it: &Try| noted.as_ref().is_some_and(|noted| noted.is_for_same_payment(it));
                if tries.iter().any(|it| it.signed.transfer == rival.transfer || is_sibling(it)) {
                    Fate::Paid(rival.clone().into())
                } else if *owner != Owner::Nonce && self.is_a_payment_apart(&rival.transfer)? {
                    Fate::Outrun
                } else if Terms::of(&rival.transfer) == terms {
                    Fate::Matched(rival.transfer)
                } else {
                    Fate::Failed
                }
            }
            // An order's transfer has no proof of that.
            (Outcome::Expired, None) if tries.iter().all(|it| !is_plain(it.signed.transfer.nonce)) => {
                Fate::Failed
            }
            (Outcome::Pending, None) => Fate::Unknown,
            (Outcome::Refused(_) | Outcome::Expired, None) => Fate::Refused,
        })
    }
}
