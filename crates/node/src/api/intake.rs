//! Checks wallets' signatures, in batches that span requests, on one thread that is not the core's.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use tessel_ledger::Refusal;
use tessel_protocol::SignedTransfer;

use super::mailbox::Waiter;
use super::queue::FairQueue;
use super::{Api, Rejection};

/// Larger batches are hardly cheaper for each signature, and hold the core longer.
const BATCH_TRANSFERS: usize = 256;
/// The pause after a batch that was not full, so that a steady trickle is batched too.
const GATHER_PAUSE: Duration = Duration::from_millis(4);
/// One bad signature has its batch checked again, and some of that singly, so its sender pays for more than one.
const BAD_SIGNATURE_POINTS: u32 = 20;

type Unchecked = (SignedTransfer, Waiter);

pub struct Intake(FairQueue<Unchecked>);

impl Intake {
    /// With room for all of one client's `seats`, since it may write faster than they are checked.
    pub fn new(seats: usize) -> Self {
        Self(FairQueue::new(seats))
    }

    pub fn push(&self, signed: SignedTransfer, waiter: Waiter) {
        if let Some((_, waiter)) = self.0.push(waiter.caller().client(), (signed, waiter)) {
            waiter.reject(Rejection::Busy(
                "it has too many signatures to check, and most are from this address",
            ));
        }
    }
}

pub async fn run(api: Arc<Api>) {
    loop {
        let (batch, api) = (api.intake.0.pop_mixed(BATCH_TRANSFERS).await, Arc::clone(&api));
        _ = tokio::task::spawn_blocking(move || check_while_they_come(&api, batch)).await;
    }
}

/// Under a steady load this thread keeps its own time, and wakes none of those that serve HTTP.
fn check_while_they_come(api: &Api, first: Vec<Unchecked>) {
    let later = std::iter::from_fn(|| api.intake.0.pop_mixed(BATCH_TRANSFERS).now_or_never());
    for batch in [first].into_iter().chain(later) {
        let is_full = batch.len() == BATCH_TRANSFERS;
        check(api, batch);
        if !is_full {
            std::thread::sleep(GATHER_PAUSE);
        }
    }
}

fn check(api: &Api, batch: Vec<Unchecked>) {
    let (transfers, waiters): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let mut good = Vec::with_capacity(transfers.len());
    for (verdict, waiter) in
        SignedTransfer::verify_all(&transfers, &api.node.chain()).into_iter().zip(waiters)
    {
        match verdict {
            Ok(verified) => good.push((verified, waiter)),
            Err(error) => {
                waiter.caller().charge(BAD_SIGNATURE_POINTS);
                waiter.reject(Refusal::from(error));
            }
        }
    }
    if !good.is_empty() {
        api.desk.submit(&api.node, good);
    }
}
