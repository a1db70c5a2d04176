//! Checks wallets' signatures, in batches that span requests, on threads that are not the core's.
//!
//! A bad signature spoils its batch, and costs ten times as much as a good one. So a client that has lately sent one is a
//! *suspect*, whose transfers have a queue and a thread apart, and share no batch with another's.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tessel_ledger::Refusal;
use tessel_protocol::{SignedTransfer, TransferError};

use super::mailbox::Waiter;
use super::queue::FairQueue;
use super::{Api, Rejection};

/// Larger batches are hardly cheaper for each signature, and hold the core longer.
const BATCH_TRANSFERS: usize = 256;
/// The pause after a batch that was not full, so that a steady trickle is batched too.
const GATHER_PAUSE: Duration = Duration::from_millis(4);
/// The same if no sender waits for its answer before it sends more. Each batch wakes five threads, here and at the packer.
const STREAMS_PAUSE: Duration = Duration::from_millis(12);
/// One bad signature has its batch checked again, and some of that singly, so its sender pays for more than one.
const BAD_SIGNATURE_POINTS: u32 = 20;
/// For how long a client is a suspect.
const SUSPICION: Duration = Duration::from_secs(60);

type Unchecked = (SignedTransfer, Waiter);

pub struct Intake {
    trusted: FairQueue<Unchecked>,
    suspects: FairQueue<Unchecked>,
}

impl Intake {
    /// With room for all of one client's `seats`, since it may write faster than they are checked.
    pub fn new(seats: usize) -> Self {
        Self { trusted: FairQueue::new(seats), suspects: FairQueue::new(seats) }
    }

    pub fn push(&self, signed: SignedTransfer, waiter: Waiter) {
        let queue = if is_suspect(&waiter) { &self.suspects } else { &self.trusted };
        if let Some((_, waiter)) = queue.push(waiter.caller().client(), (signed, waiter)) {
            waiter.reject(Rejection::Busy(
                "it has too many signatures to check, and most are from this address",
            ));
        }
    }
}

fn is_suspect(waiter: &Waiter) -> bool {
    waiter.caller().sent_bad_signature_within(SUSPICION)
}

pub async fn run(api: Arc<Api>) {
    tokio::spawn(check_suspects(Arc::clone(&api)));
    loop {
        let (batch, api) = (api.intake.trusted.pop_mixed(BATCH_TRANSFERS).await, Arc::clone(&api));
        _ = tokio::task::spawn_blocking(move || check_while_they_come(&api, batch)).await;
    }
}

/// They share their thread by time, so one whose signatures are nearly all good still gets far.
async fn check_suspects(api: Arc<Api>) {
    loop {
        let ((client, batch), api) = (api.intake.suspects.pop(BATCH_TRANSFERS).await, Arc::clone(&api));
        let work = move || {
            let began = Instant::now();
            check(&api, batch);
            api.intake.suspects.charge(client, began.elapsed().as_micros() as u64);
        };
        _ = tokio::task::spawn_blocking(work).await;
    }
}

/// Under a steady load this thread keeps its own time, and wakes none of those that serve HTTP.
fn check_while_they_come(api: &Api, first: Vec<Unchecked>) {
    let later = std::iter::from_fn(|| api.intake.trusted.pop_mixed(BATCH_TRANSFERS).now_or_never());
    for mut batch in [first].into_iter().chain(later) {
        let is_full = batch.len() == BATCH_TRANSFERS;
        let are_streams = batch.iter().all(|(_, waiter)| waiter.caller().writes_ahead());
        // These were queued before their clients became suspects.
        batch
            .extract_if(.., |(_, waiter)| is_suspect(waiter))
            .for_each(|(signed, waiter)| api.intake.push(signed, waiter));
        check(api, batch);
        if !is_full {
            std::thread::sleep(if are_streams { STREAMS_PAUSE } else { GATHER_PAUSE });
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
                if matches!(error, TransferError::BadSignature) {
                    waiter.caller().note_bad_signature();
                }
                waiter.reject(Refusal::from(error));
            }
        }
    }
    if !good.is_empty() {
        api.desk.submit(&api.node, good);
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{Slot, Transfer, Wallet, fixture};

    use super::*;
    use crate::api::{Limits, callers::Callers, mailbox};

    #[tokio::test]
    async fn a_suspect_shares_no_batch_with_others_on_any_of_its_connections() {
        let (callers, intake, chain) =
            (Callers::new(&Limits::default()), Intake::new(100), fixture::credulous_chain(4));
        callers.follow(&chain);
        let connect = |client: u8| callers.connect([192, 0, 2, client].into()).caller(&Default::default());
        connect(1).note_bad_signature();
        let (from, to) = (Wallet::dev(0).address(), Wallet::dev(1).address());
        for (nonce, client) in (0..).zip([1, 2, 1, 3]) {
            let transfer = Transfer {
                chain: chain.id(),
                from,
                to,
                amount: 1,
                fee: 1,
                nonce,
                last_valid_slot: Slot(9),
                tag: None,
            };
            intake.push(Wallet::dev(0).sign(transfer), mailbox::open(connect(client)).0.waiter(0).unwrap());
        }
        let nonces =
            |batch: Vec<Unchecked>| Vec::from_iter(batch.iter().map(|(signed, _)| signed.transfer.nonce));
        assert_eq!(nonces(intake.trusted.pop_mixed(9).await), [1, 3]);
        assert_eq!(nonces(intake.suspects.pop(9).await.1), [0, 2]);
    }
}
