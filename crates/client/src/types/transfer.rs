//! Submitting transfers, and what becomes of them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessel_protocol::{Address, FinalityProof, Hash, Receipt, SignedTransfer, Transfer, TransferId, decimal};
use utoipa::ToSchema;

use crate::{Bundle, Problem};

/// The most transfers in a [`Batch`], and the most inclusions in an [`Update`].
pub const MAX_BATCH_TRANSFERS: usize = 1_000;
/// What counts of an id in a look-up by `prefix`. Nobody can make another id start so, nor guess a key from so little.
pub const ID_PREFIX_BYTES: usize = 12;

/// Where a transfer stands. Only `finalized` means that it was paid.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    /// The node holds the transfer, and forwards it until it is final or can never be.
    Pending,
    /// An order's receipt is that of its first payment, whose fee and last valid slot may differ.
    Finalized { receipt: Box<Receipt> },
    /// The node does not hold the transfer. Only the code `nonce_used` means that no block ever will, and only a
    /// failure proof proves that.
    Refused(Problem),
    /// The chain is final up to the transfer's last valid slot, and does not hold it. An order can be signed again.
    Expired,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferStatus {
    /// With a receipt, that of the transfer in it.
    pub id: TransferId,
    #[serde(flatten)]
    pub outcome: Outcome,
    /// Given when a transfer is looked up that this node took, and has dropped lately.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sender: Option<Sender>,
}

/// Another transfer with this sender and nonce may have made the same payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sender {
    pub address: Address,
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub nonce: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    #[schema(max_items = 1000)]
    pub transfers: Vec<SignedTransfer>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchStatus {
    /// One for each transfer submitted, in order.
    pub transfers: Vec<TransferStatus>,
}

/// Asks for proof that a transfer has failed for good.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FailureRequest {
    pub transfer: Transfer,
    /// Accepted and ignored: a node finds the transfer that used the nonce by itself.
    #[schema(deprecated)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rival: Option<TransferId>,
}

/// One line of the answer to a stream of transfers. `line` counts the transfers sent, from 0.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Update {
    /// These transfers were accepted. Each will be named again, once it is settled.
    Pending {
        lines: Vec<u64>,
    },
    /// These transfers are in one final block.
    Finalized {
        finality: Box<FinalityProof>,
        included: Vec<Inclusion>,
    },
    /// The same in the compact form, for a request that asks for that.
    Bundle(Bundle),
    Refused {
        line: u64,
        problem: Problem,
    },
    Expired {
        line: u64,
    },
    /// The node is alive, and has no news.
    Heartbeat,
    /// The node ends the stream. Transfers not yet settled must be sent again.
    Closed {
        problem: Problem,
    },
}

/// What a receipt holds beside the transfer and its block's proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Inclusion {
    pub line: u64,
    pub index: u32,
    pub path: Vec<Hash>,
    /// The one that was paid, if that is another signing of the order that was sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transfer: Option<Box<Transfer>>,
}

impl Inclusion {
    pub fn into_receipt(self, sent: Transfer, finality: Arc<FinalityProof>) -> Receipt {
        Receipt::new(self.paid(sent), self.index, self.path, finality)
    }

    /// A transfer that does not pay what was `sent` is ignored, so that the receipt will not verify.
    pub(super) fn paid(&self, sent: Transfer) -> Transfer {
        self.transfer.as_deref().copied().filter(|paid| paid.pays_as(&sent)).unwrap_or(sent)
    }
}
