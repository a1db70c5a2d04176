//! Decides the fate of a transfer that comes too late for the pool, and so may be final already.
//!
//! An exchange that hears "expired" or "nonce used" will pay again. So the pool's word is not passed
//! on: the history derives both, from a final state and from blocks known to have no gap.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_protocol::Transfer;
use tokio::sync::mpsc;

use super::callers::Caller;
use super::mailbox::{Proof, Waiter};
use super::{Api, Rejection};

/// Room for a client that lost its connection at twice the peak load, and sends everything again.
const QUEUED_TRANSFERS: usize = 50_000;
const BATCH_TRANSFERS: usize = 4_096;
/// After this long on one batch the rest is told "busy", since each old block takes a while to read.
const BATCH_TIMEOUT: Duration = Duration::from_secs(2);
const BUSY: Rejection = Rejection::Busy("it has too many old transfers to look up");

type Case = (Transfer, Waiter);

pub struct Judge(mpsc::Sender<Case>);

impl Judge {
    pub fn new() -> (Self, mpsc::Receiver<Case>) {
        let (sender, queue) = mpsc::channel(QUEUED_TRANSFERS);
        (Self(sender), queue)
    }

    pub fn refer(&self, transfer: Transfer, waiter: Waiter) {
        if let Err(full) = self.0.try_send((transfer, waiter)) {
            full.into_inner().1.reject(BUSY);
        }
    }
}

pub async fn run(api: Arc<Api>, mut queue: mpsc::Receiver<Case>) {
    let mut cases = Vec::new();
    while queue.recv_many(&mut cases, BATCH_TRANSFERS).await > 0 {
        let claim = |(transfer, waiter): Case| ((transfer, Arc::clone(waiter.caller())), waiter);
        let (claims, waiters): (Vec<_>, Vec<_>) = cases.drain(..).map(claim).unzip();
        let court = Arc::clone(&api);
        let verdicts = api.budget.read(move || Ok(sit(&court, &claims))).await;
        match verdicts.and_then(|verdicts| api.check_not_halted().map(|()| verdicts)) {
            Ok(verdicts) => {
                waiters.into_iter().zip(verdicts).for_each(|(w, verdict)| w.settle(verdict.into()))
            }
            Err(rejection) => waiters.into_iter().for_each(|waiter| waiter.reject(rejection.clone())),
        }
    }
}

/// Takes the cases block by block, so that each block is read once.
fn sit(api: &Api, claims: &[(Transfer, Arc<Caller>)]) -> Vec<Result<Proof, Rejection>> {
    let (tip, start) = (api.node.tip(), Instant::now());
    let place = |transfer: &Transfer| api.node.store().locate(&transfer.id()).ok()?.pop();
    let mut order: Vec<_> = claims.iter().enumerate().collect();
    order.sort_by_cached_key(|(_, (transfer, _))| std::cmp::Reverse(place(transfer)));
    let mut verdicts = vec![Err(BUSY); claims.len()];
    let mut previous = None;
    for (case, (transfer, caller)) in order.into_iter().take_while(|_| start.elapsed() < BATCH_TIMEOUT) {
        let verdict = caller.pay_for(|| api.history.fate(&tip, transfer));
        verdicts[case] = verdict.and_then(|proof| with_room(api, proof, previous.as_ref()));
        previous = verdicts[case].as_ref().ok().cloned().or(previous);
    }
    verdicts
}

/// Each block that is read brings its own copy of its descendants, which stays until the client takes it.
fn with_room(api: &Api, mut proof: Proof, previous: Option<&Proof>) -> Result<Proof, Rejection> {
    proof.room = match previous.filter(|previous| Arc::ptr_eq(&previous.finality, &proof.finality)) {
        Some(previous) => previous.room.clone(),
        None => Some(Arc::new(api.budget.reserve_proof(proof.finality.descendants().len())?)),
    };
    Ok(proof)
}
