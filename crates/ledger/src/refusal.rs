//! Why a transfer is turned away, and why a block is.

use tessel_protocol::TransferError;

/// Why a node does not, or no longer, hold a transfer. It is that node's word: only a failure proof
/// shows that a well-signed transfer can never be paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum Refusal {
    #[error("the transfer was signed for another chain")]
    WrongChain,
    #[error("the signature is not the sender's")]
    BadSignature,
    #[error("the amount and the fee add up to 2^64 or more")]
    Overflow,
    #[error(
        "the sender or the recipient is a key of low order, for which anyone can sign; check the address"
    )]
    WeakAddress,
    #[error("the fee is under this chain's least; sign the transfer again with a fee of {least} or more")]
    FeeTooLow { least: u64 },
    #[error(
        "the recipient has no final account, and the fee does not pay for opening one; sign the transfer \
         again with the same nonce and a fee of {needed}, or send it again once the account exists"
    )]
    OpeningFeeMissing { needed: u64 },
    #[error("the sender's final balance does not cover the amount and the fee; send it again once it does")]
    InsufficientFunds,
    #[error("another transfer of this sender with this nonce is final")]
    NonceUsed,
    #[error("the transfer's last valid slot has passed")]
    Expired,
    #[error(
        "a change of settings has the amount 0 and a tag from 0 to 3, and is signed by the account's own key"
    )]
    MalformedChange,
    #[error(
        "this chain's rules have no orders, settings or spending keys yet; its validators must change to version 9"
    )]
    OldRules,
    #[error(
        "the sender's account does not take orders; its own key can allow them with `tessel account set --orders`, \
         but a chain that was founded after a fork then pays the old chain's orders again"
    )]
    NoOrders,
    #[error("the key that signed is not the account's spending key; it may have been replaced")]
    NotSpendingKey,
    #[error(
        "a spending key must leave {least} in the account, which pays for replacing it; send less, or add funds"
    )]
    Reserve { least: u64 },
    #[error(
        "the recipient takes only transfers that have a tag; ask it for yours, and sign again with the same nonce"
    )]
    TagMissing,
    #[error(
        "the chain must keep a new record for this, and the fee does not pay for it; sign the transfer again \
         with the same nonce and a fee of {needed}"
    )]
    RecordFeeMissing { needed: u64 },
    #[error("this node has no room for the transfer now; send it again soon, or to another node")]
    Busy,
    #[error(
        "transfers that pay more have this one's place at this node; send it again later or to another node, \
         or sign it again with the same nonce and a fee of {needed} or more"
    )]
    Outbid { needed: u64 },
    #[error(
        "the transfer waits for an earlier nonce or for funds, and this node needs the room; send it again once it has them"
    )]
    Stalled,
    #[error("this node is catching up; repeat the very same request soon, or at another node")]
    CatchingUp,
    #[error("this node has stopped because it holds proof of a fork")]
    Halted,
    #[error("this node lacks the blocks that would tell what became of the transfer; ask an archive")]
    HistoryUnavailable,
}

impl Refusal {
    /// The name by which programs know this refusal.
    pub fn code(&self) -> &'static str {
        match self {
            Self::WrongChain => "wrong_chain",
            Self::BadSignature => "bad_signature",
            Self::Overflow => "overflow",
            Self::WeakAddress => "weak_address",
            Self::FeeTooLow { .. } => "fee_too_low",
            Self::OpeningFeeMissing { .. } => "opening_fee_missing",
            Self::InsufficientFunds => "insufficient_funds",
            Self::NonceUsed => "nonce_used",
            Self::Expired => "expired",
            Self::MalformedChange => "malformed",
            Self::OldRules => "old_rules",
            Self::NoOrders => "no_orders",
            Self::NotSpendingKey => "not_spending_key",
            Self::Reserve { .. } => "reserve",
            Self::TagMissing => "tag_missing",
            Self::RecordFeeMissing { .. } => "record_fee_missing",
            Self::Busy => "busy",
            Self::Outbid { .. } => "outbid",
            Self::Stalled => "stalled",
            Self::CatchingUp => "catching_up",
            Self::Halted => "halted",
            Self::HistoryUnavailable => "history_unavailable",
        }
    }

    /// Whether sending the same transfer later, or to another node, can help.
    pub fn retry(&self) -> bool {
        matches!(
            self,
            Self::InsufficientFunds
                | Self::OpeningFeeMissing { .. }
                | Self::Reserve { .. }
                | Self::RecordFeeMissing { .. }
                | Self::Busy
                | Self::Outbid { .. }
                | Self::Stalled
                | Self::CatchingUp
                | Self::HistoryUnavailable
        )
    }
}

impl From<TransferError> for Refusal {
    fn from(error: TransferError) -> Self {
        match error {
            TransferError::WrongChain => Self::WrongChain,
            TransferError::BadSignature => Self::BadSignature,
            TransferError::WeakAddress => Self::WeakAddress,
            TransferError::MalformedChange => Self::MalformedChange,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvalidBlock {
    #[error("the body is not a row of compact transfers")]
    Malformed,
    #[error("the body is longer than a block allows")]
    TooLong,
    #[error("a transfer names an account number that does not exist")]
    UnknownAccount,
    #[error("a transfer opens an account for an address that has one")]
    RepeatedAddress,
    #[error("a transfer opens an account for a key of low order, for which anyone can sign")]
    WeakAddress,
    #[error("a transfer burns less than the least fee, or opens an account without the fee for that")]
    FeeTooLow,
    #[error("a transfer costs more than its sender has")]
    Overdraft,
    #[error("a transfer needs a nonce or an account number beyond the last")]
    Exhausted,
    #[error("a transfer is not signed by its sender, for this chain and the sender's next nonce")]
    BadSignature,
    #[error("an account's settings do not allow a transfer: {0}")]
    Settings(#[from] Refusal),
    #[error("the body's wages are not those that the block must pay")]
    Wages,
}
