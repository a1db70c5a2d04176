//! Taking clients' transfers in, also while this node is behind.
//!
//! A node that is behind can neither answer a client nor judge its transfer: that may be final already, its sender may have
//! been paid since, or its recipient may have come to demand a tag. But a refusal sends the client away for a while. So the
//! node holds the transfer, outside the pool, until it has caught up or a slot has passed.

use std::collections::VecDeque;

use tessel_ledger::{PREFETCHED_TRANSFERS, Refusal};
use tessel_protocol::{SignedTransfer, Time, Verified};

use super::{Mempool, tell_of_failures};
use crate::context::Context;
use crate::interface::{Output, Phase};

/// The most transfers whose answers are held back, for each 2 MB of a slot: about what that holds.
const MOST_HELD_TRANSFERS: usize = 24_000;

type Transfers = Vec<Verified<SignedTransfer>>;

/// Submissions that have had no answer yet, oldest first.
#[derive(Default)]
pub(super) struct Unanswered {
    submissions: VecDeque<Submission>,
    transfers: usize,
}

struct Submission {
    ticket: u64,
    transfers: Transfers,
    came: Time,
}

impl Unanswered {
    pub fn deadline(&self, cx: &Context) -> Option<Time> {
        self.submissions.front().map(|oldest| oldest.came + cx.chain.slot_duration())
    }
}

impl Mempool {
    pub fn submit(&mut self, cx: &mut Context, phase: Phase, ticket: u64, transfers: Transfers) {
        let has_room = self.unanswered.transfers + transfers.len()
            <= MOST_HELD_TRANSFERS * cx.chain.parameters().byte_scale() as usize;
        if !is_behind(phase) || transfers.is_empty() || !has_room {
            return self.answer(cx, phase, ticket, transfers);
        }
        self.unanswered.transfers += transfers.len();
        self.unanswered.submissions.push_back(Submission { ticket, transfers, came: cx.now });
    }

    /// Answers those who have waited for a slot, or everyone if this node is no longer behind.
    /// The pool must have settled every block that was reported.
    pub fn answer_held(&mut self, cx: &mut Context, phase: Phase) {
        while let Some(oldest) = self.unanswered.submissions.front()
            && (cx.now.distance_to(oldest.came) >= cx.chain.slot_duration() || !is_behind(phase))
            && let Some(Submission { ticket, transfers, .. }) = self.unanswered.submissions.pop_front()
        {
            self.unanswered.transfers -= transfers.len();
            self.answer(cx, phase, ticket, transfers);
        }
    }

    fn answer(&mut self, cx: &mut Context, phase: Phase, ticket: u64, transfers: Transfers) {
        let (mut results, mut rest) = (Vec::with_capacity(transfers.len()), transfers.into_iter());
        while rest.len() > 0 {
            self.pool.prefetch(rest.as_slice().iter().take(PREFETCHED_TRANSFERS).map(|it| &**it));
            for transfer in rest.by_ref().take(PREFETCHED_TRANSFERS) {
                results.push(phase.refusal().map_or_else(|| self.pool.admit(transfer, cx.now), Err));
            }
        }
        cx.output(Output::Admitted { ticket, results });
        tell_of_failures(cx, self.pool.take_evicted());
    }
}

fn is_behind(phase: Phase) -> bool {
    phase.refusal() == Some(Refusal::CatchingUp)
}
