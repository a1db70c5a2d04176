//! Decides the fate of a transfer that comes too late for the pool, and so may be final already.
//!
//! An exchange that hears "expired" or "nonce used" will pay again. So the pool's word is not passed
//! on: the history derives both, from a final state and from blocks known to have no gap.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_protocol::{Height, Serial, Transfer};

use super::mailbox::{Proof, Waiter};
use super::queue::FairQueue;
use super::readers::Kind;
use super::{Api, Rejection, lock};

const BATCH_TRANSFERS: usize = 4_096;
/// For more cases than this in one block, it is quicker to read all of that.
const WHOLE_BLOCK_CASES: usize = 64;
/// After this long on one client's cases, the next client has its turn.
const TURN_TIME: Duration = Duration::from_millis(20);
/// A case that has waited this long is told "busy", since each old block takes a while to read.
const QUEUE_TIME: Duration = Duration::from_secs(8);
/// The judge's own lane at the readers. In a client's, all others would wait out that client's debts.
const LANE: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);
const BUSY: Rejection = Rejection::Busy("it has too many old transfers to look up");

struct Case {
    transfer: Transfer,
    waiter: Waiter,
    since: Instant,
    /// The block that may hold it, once the index was asked.
    place: Option<Option<Height>>,
}

pub struct Judge(FairQueue<Case>);

impl Judge {
    /// With room for a client that lost its connection, and sends the transfers of all its `seats` again.
    pub fn new(seats: usize) -> Self {
        Self(FairQueue::new(seats))
    }

    pub fn refer(&self, transfer: Transfer, waiter: Waiter) {
        self.file(Case { transfer, waiter, since: Instant::now(), place: None });
    }

    fn file(&self, case: Case) {
        if let Some(dropped) = self.0.push(case.waiter.caller().client(), case) {
            dropped.waiter.reject(BUSY);
        }
    }
}

pub async fn run(api: Arc<Api>) {
    loop {
        let (client, cases) = api.judge.0.pop(BATCH_TRANSFERS).await;
        // Shared, so that the cases come back even if no reader does.
        let docket = Arc::new(std::sync::Mutex::new(cases));
        let (court, cases) = (Arc::clone(&api), Arc::clone(&docket));
        let took = api.readers.run(Kind::Receipts, LANE, move || Ok(sit(&court, &mut lock(&cases)))).await;
        for case in std::mem::take(&mut *lock(&docket)) {
            match &took {
                Err(rejection) => case.waiter.reject(rejection.clone()),
                Ok(_) if case.since.elapsed() > QUEUE_TIME => case.waiter.reject(BUSY),
                Ok(_) if case.waiter.is_gone() => {}
                Ok(_) => api.judge.file(case),
            }
        }
        api.judge.0.charge(client, took.unwrap_or_default().as_micros() as u64);
    }
}

/// Settles cases for one turn, block by block so that each block is read once. Says how long it took.
fn sit(api: &Api, cases: &mut Vec<Case>) -> Duration {
    let (tip, arrived) = (api.node.tip(), Instant::now());
    for case in cases.iter_mut().filter(|case| case.place.is_none()) {
        let (store, transfer) = (api.node.store(), &case.transfer);
        let places = match transfer.serial() {
            // Another worker's signing has another id.
            Serial::Order(_) => store.locate_nonce(transfer.from, transfer.nonce),
            _ => store.locate(&transfer.id()),
        };
        case.place = Some(places.ok().and_then(|mut all| all.pop()));
    }
    cases.sort_by_key(|case| case.place);
    let (start, mut settled, mut loaded) = (Instant::now(), Vec::new(), None);
    while start.elapsed() < TURN_TIME
        && let Some(Case { transfer, waiter, place, .. }) = cases.pop()
    {
        let is_crowded = cases.iter().nth_back(WHOLE_BLOCK_CASES).is_some_and(|case| case.place == place);
        let decide = || {
            if let Some(height) = place.flatten().filter(|&it| is_crowded && loaded.replace(it) != Some(it)) {
                // The search meets the same error.
                drop(api.history.block(&tip, height).inspect_err(|it| api.note(it)));
            }
            api.fate(&tip, &transfer)
        };
        let verdict = waiter.caller().pay_for(decide).inspect_err(|it| api.note(it));
        let verdict = verdict.and_then(|proof| with_room(proof, &waiter, settled.last()));
        settled.push((waiter, verdict));
    }
    // They are posted together, so that a stream finds many under one certificate.
    let halted = api.check_branch();
    settled.into_iter().for_each(|(waiter, verdict)| waiter.settle(halted.clone().and(verdict).into()));
    arrived.elapsed()
}

/// Each block that is read brings its own copy of its descendants, which stays until the client takes it.
fn with_room(
    mut proof: Proof,
    waiter: &Waiter,
    previous: Option<&(Waiter, Result<Proof, Rejection>)>,
) -> Result<Proof, Rejection> {
    proof.room = match previous {
        Some((other, Ok(previous)))
            if Arc::ptr_eq(&previous.finality, &proof.finality)
                && Arc::ptr_eq(other.caller(), waiter.caller()) =>
        {
            previous.room.clone()
        }
        _ => Some(Arc::new(waiter.caller().reserve_proof(proof.finality.descendants.len())?)),
    };
    Ok(proof)
}
