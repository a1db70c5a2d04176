//! Taking clients' transfers in, also while this node is behind.
//!
//! A node that is behind cannot tell a client anything: the transfer may be final already, or its
//! sender may have been paid since. But a refusal sends the client away for a while, and every
//! later nonce of its wallet waits too. So the node forwards what it can at once, and holds back
//! only its answer, until it has caught up or a slot has passed.

use std::collections::VecDeque;

use tessel_ledger::{Origin, Refusal};
use tessel_protocol::{SignedTransfer, Time, Verified};

use crate::{Output, Replica};

/// The most transfers whose answers are held back: a slot's worth at twice the peak.
const HELD: usize = 24_000;

type Transfers = Vec<Verified<SignedTransfer>>;

/// Submissions that have had no answer yet, oldest first.
#[derive(Default)]
pub struct Unanswered {
    submissions: VecDeque<Submission>,
    transfers: usize,
}

struct Submission {
    ticket: u64,
    transfers: Transfers,
    came: Time,
}

impl Replica {
    pub(crate) fn on_submit(&mut self, ticket: u64, transfers: Transfers) {
        let behind = self.phase().refusal() == Some(Refusal::CatchingUp);
        if !behind || transfers.is_empty() || self.unanswered.transfers + transfers.len() > HELD {
            return self.answer(ticket, transfers);
        }
        // These verdicts come from an old state, so nobody hears them.
        transfers.iter().for_each(|transfer| _ = self.admit(transfer.clone()));
        self.unanswered.transfers += transfers.len();
        self.unanswered.submissions.push_back(Submission { ticket, transfers, came: self.cx.now });
    }

    /// Answers those who have waited for a slot, or everyone if this node is no longer behind.
    pub(crate) fn answer_held(&mut self) {
        // The pool must first have seen every block that was reported.
        while self.blocks.is_settled()
            && let Some(oldest) = self.unanswered.submissions.front()
            && (self.cx.now.0.abs_diff(oldest.came.0) >= self.cx.chain.slot_ms()
                || self.phase().refusal() != Some(Refusal::CatchingUp))
            && let Some(Submission { ticket, transfers, .. }) = self.unanswered.submissions.pop_front()
        {
            self.unanswered.transfers -= transfers.len();
            self.answer(ticket, transfers);
        }
    }

    pub(crate) fn answer_due(&self) -> Option<Time> {
        self.unanswered.submissions.front().map(|oldest| oldest.came + self.cx.chain.slot_ms())
    }

    fn answer(&mut self, ticket: u64, transfers: Transfers) {
        let refusal = self.phase().refusal();
        let verdict = |transfer| refusal.map_or_else(|| self.admit(transfer), Err);
        let results = transfers.into_iter().map(verdict).collect();
        self.cx.output(Output::Admitted { ticket, results });
    }

    fn admit(&mut self, transfer: Verified<SignedTransfer>) -> Result<(), Refusal> {
        self.pool.admit(transfer, Origin::Client, self.cx.now)
    }
}
