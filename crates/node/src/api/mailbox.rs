//! How answers get back to the request that waits for them.
//!
//! A mailbox has no bound of its own. Each transfer puts at most two letters in it, and keeps its
//! [`Permit`] until the last has gone to the socket, so a client that does not read soon cannot submit.

use std::sync::Arc;

use tessel_client::{Inclusion, Outcome, TransferStatus};
use tessel_ledger::{Refusal, Transfers};
use tessel_protocol::{FinalityProof, Hash, Receipt, Transfer, TransferId};
use tessel_store::Proved;
use tokio::sync::mpsc;

use super::Rejection;
use super::callers::{Caller, Permit};
use super::quota::Claim;

pub type Mailbox = mpsc::UnboundedReceiver<Letter>;

#[derive(Clone)]
pub enum Answer {
    Pending,
    Final(Box<Proof>),
    Rejected(Rejection),
}

/// A receipt that shares its block's proof, and keeps nothing else of the block alive.
#[derive(Clone)]
pub struct Proof {
    pub finality: Arc<FinalityProof>,
    /// The room that `finality` takes, if it was read from the store and may wait in a mailbox.
    pub room: Option<Arc<Claim>>,
    pub transfer: Transfer,
    /// Whether that is another signing of the order that was asked about.
    pub is_repeat: bool,
    index: u32,
    path: Vec<Hash>,
}

pub struct Letter {
    /// The transfer's position in its request.
    pub line: u64,
    pub answer: Answer,
    pub permit: Option<Permit>,
}

/// A request's address, from which its waiters are made. The mailbox closes when it and they are gone.
pub struct Sender {
    caller: Arc<Caller>,
    letters: mpsc::UnboundedSender<Letter>,
}

/// One request's interest in one transfer. Settling consumes it, so nothing is settled twice.
pub struct Waiter {
    line: u64,
    permit: Permit,
    letters: mpsc::UnboundedSender<Letter>,
}

pub fn open(caller: Arc<Caller>) -> (Sender, Mailbox) {
    let (letters, mailbox) = mpsc::unbounded_channel();
    (Sender { caller, letters }, mailbox)
}

impl Letter {
    /// For a transfer that was turned down before it had a permit.
    pub fn turned_down(line: u64, rejection: Rejection) -> Self {
        Self { line, answer: Answer::Rejected(rejection), permit: None }
    }
}

impl Sender {
    pub fn waiter(&self, line: u64) -> Result<Waiter, Rejection> {
        Ok(Waiter { line, permit: self.caller.permit()?, letters: self.letters.clone() })
    }
}

impl Waiter {
    pub fn caller(&self) -> &Arc<Caller> {
        &self.permit.caller
    }

    pub fn is_gone(&self) -> bool {
        self.letters.is_closed()
    }

    pub fn accept(&self) {
        let _ = self.letters.send(Letter { line: self.line, answer: Answer::Pending, permit: None });
    }

    pub fn settle(self, answer: Answer) {
        // Sending fails only if the client has left.
        let _ = self.letters.send(Letter { line: self.line, answer, permit: Some(self.permit) });
    }

    pub fn reject(self, rejection: impl Into<Rejection>) {
        self.settle(Answer::Rejected(rejection.into()));
    }
}

impl Proof {
    /// `index` must be a position in `transfers`, the block that `finality` is about.
    pub fn new(finality: &Arc<FinalityProof>, transfers: &Transfers, index: u32) -> Self {
        Self::of(Arc::clone(finality), (transfers.list()[index as usize], index, transfers.path(index)))
    }

    pub fn of(finality: Arc<FinalityProof>, (transfer, index, path): Proved<Transfer>) -> Self {
        Self { finality, room: None, transfer, is_repeat: false, index, path }
    }

    pub fn into_inclusion(self, line: u64) -> Inclusion {
        let transfer = self.is_repeat.then(|| self.transfer.into());
        Inclusion { line, index: self.index, path: self.path, transfer }
    }

    pub fn into_receipt(self) -> Receipt {
        let Self { finality, transfer, index, path, .. } = self;
        Receipt::new(transfer, index, path, finality)
    }
}

impl Answer {
    /// Leaves out the descendants that this caller is to fetch in pages.
    pub fn abridge(&mut self, caller: &Caller) {
        let most = caller.most_descendants();
        if let Self::Final(proof) = self
            && proof.finality.descendants.len() > most
        {
            proof.finality = Arc::new(FinalityProof::clone(&proof.finality).abridged(most));
        }
    }

    /// The answer for the transfer of this id.
    pub fn into_status(self, id: TransferId, sender: Option<tessel_client::Sender>) -> TransferStatus {
        let id = match &self {
            Self::Final(proof) if proof.is_repeat => proof.transfer.id(),
            _ => id,
        };
        TransferStatus { id, outcome: self.into(), sender }
    }

    /// How many headers its receipt carries after its own block's.
    pub fn descendants(&self) -> usize {
        if let Self::Final(proof) = self { proof.finality.descendants.len() } else { 0 }
    }

    /// Whether this is a refusal after which a later block may hold the transfer all the same. An id names no signer,
    /// and settings and fees change, so that is true of most.
    pub fn may_be_overtaken(&self) -> bool {
        use Refusal::{Expired, Halted, HistoryUnavailable, NonceUsed, Overflow, WeakAddress, WrongChain};
        matches!(self, Self::Rejected(Rejection::Refused(refusal))
            if !matches!(refusal, NonceUsed | Expired | WrongChain | Overflow | WeakAddress | Halted | HistoryUnavailable))
    }

    /// A word for the metrics.
    pub fn label(&self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Final(_) => "finalized",
            Self::Rejected(rejection) => rejection.code().0,
        }
    }
}

impl From<Result<Proof, Rejection>> for Answer {
    fn from(result: Result<Proof, Rejection>) -> Self {
        result.map_or_else(Self::Rejected, |proof| Self::Final(proof.into()))
    }
}

impl From<Answer> for Outcome {
    fn from(answer: Answer) -> Self {
        match answer {
            Answer::Pending => Self::Pending,
            Answer::Final(proof) => Self::Finalized { receipt: proof.into_receipt().into() },
            Answer::Rejected(Rejection::Refused(Refusal::Expired)) => Self::Expired,
            Answer::Rejected(rejection) => Self::Refused(rejection.problem()),
        }
    }
}
