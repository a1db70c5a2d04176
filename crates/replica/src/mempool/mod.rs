//! Transfers on their way to a block: from a client to this node's pool, and from there to each coming proposer.
//!
//! Invariant: a client's transfer that was accepted stays in the pool, and keeps being forwarded,
//! until it is final or the client is told that it failed. Every submission gets exactly one answer.
//!
//! `admitting` answers clients, `forwarding` sends to proposers, and `receiving` is the proposer's end.

mod admitting;
mod forwarding;
mod receiving;
mod unchecked;

use tessel_ledger::{Executed, Pool, Refusal, State};
use tessel_protocol::{Interval, Slot, Time, TransferId};

use self::admitting::Unanswered;
use self::forwarding::Forwarding;
use self::receiving::Receiving;
use crate::context::Context;
use crate::interface::Output;

/// Within this time of a slot's start, transfers are sent and checked without batching.
const HURRY_INTERVAL: Interval = Interval::from_millis(500);

pub struct Mempool {
    pool: Pool,
    unanswered: Unanswered,
    forwarding: Forwarding,
    receiving: Receiving,
}

impl Mempool {
    pub fn new(pool: Pool) -> Self {
        let (unanswered, forwarding, receiving) = Default::default();
        Self { pool, unanswered, forwarding, receiving }
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    /// A block has been reported final.
    pub fn settle(&mut self, cx: &mut Context, slot: Slot, executed: &Executed) {
        tell_of_failures(cx, self.pool.settle(slot, executed));
    }

    /// A snapshot has replaced the final state.
    pub fn skip_to(&mut self, cx: &mut Context, slot: Slot, state: State) {
        tell_of_failures(cx, self.pool.skip_to(slot, state));
    }

    /// When there is next a client to answer, or transfers to send or to check.
    pub fn deadline(&self, cx: &Context) -> Option<Time> {
        [self.unanswered.deadline(cx), self.forwarding_due(), self.receiving.deadline()]
            .into_iter()
            .flatten()
            .min()
    }
}

fn tell_of_failures(cx: &mut Context, failed: Vec<(TransferId, Refusal)>) {
    if !failed.is_empty() {
        cx.output(Output::Failed(failed));
    }
}

/// The end of a pause for batching: the time left until the next slot's hurry, over `divisor`.
fn rest(cx: &Context, divisor: u64) -> Time {
    let hurry = cx.chain.start_of(cx.slot() + 1) - cx.chain.duration_of(HURRY_INTERVAL);
    cx.now + hurry.since(cx.now) / divisor
}

/// No pause ends more than a slot ahead, unless the clock has jumped back.
fn is_rested(cx: &Context, until: Time) -> bool {
    !(cx.now + 1..cx.now + cx.chain.slot_ms()).contains(&until)
}

#[cfg(test)]
mod tests;
