//! Who waits for which transfer.
//!
//! The core's notices come in one ordered stream, and one task applies them. A waiter is filed when
//! the notice of its admission is applied, which is before the notice of any block that can hold
//! it. If a block held it earlier, the admission is a refusal, and the judge finds the receipt. So
//! there is no moment at which finality can slip past a waiter.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tessel_client::Sender;
use tessel_ledger::{Refusal, Transfers};
use tessel_protocol::{FinalityProof, Height, Serial, SignedTransfer, Transfer, TransferId, Verified};
use tessel_replica::Doubt;
use tokio::sync::watch;

use super::mailbox::{Answer, Proof, Waiter};
use super::readers::Kind;
use super::waits::Waits;
use super::{Api, History, Rejection, lock};
use crate::handle::{Handle, Tip};
use crate::notices::{Notice, Receiver};

/// How many failures are kept for clients that poll instead of waiting.
const REMEMBERED_FAILURES: usize = 16_384;
/// How often the permits of clients that have left are freed, and the limits follow the epoch.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// For waiters who may have missed their news. Sending the transfer again gets them the truth.
const LOST_TRACK: Rejection = Rejection::Busy("it lost track of who was waiting");
/// A transfer that so many final blocks had room for is waiting for an earlier nonce, or for money.
const PASSED_OVER_BLOCKS: u64 = 16;
/// What it waits for may be just what its client has no seat to send.
const PASSED_OVER: Rejection = Rejection::Busy(
    "this address waits for too many transfers that cannot be paid yet; this one may still be paid, so send the earlier nonces and then this very transfer again",
);
/// The desk's own lane at the readers.
const LANE: IpAddr = IpAddr::V6(Ipv6Addr::UNSPECIFIED);
const BUSY_READERS_PAUSE: Duration = Duration::from_millis(100);

type Submission = (Verified<SignedTransfer>, Waiter);

pub struct Desk {
    files: Mutex<Files>,
    /// Wakes those who wait for the next block.
    height: watch::Sender<Height>,
}

#[derive(Default)]
struct Files {
    next_ticket: u64,
    submitted: HashMap<u64, Vec<Submission>>,
    /// Bounded by the pool, for those that it holds, and by the permits for the rest.
    watched: HashMap<TransferId, Watch>,
    failures: VecDeque<(TransferId, (Refusal, Option<Sender>))>,
    waits: Waits,
    /// How many final blocks have had room to spare.
    roomy_blocks: u64,
}

#[derive(Default)]
struct Watch {
    /// Whether this node's pool holds the transfer. A client may also wait for one sent elsewhere.
    held: bool,
    accepted: Option<Instant>,
    sender: Option<Sender>,
    /// The transfer, if it is an order.
    order: Option<Box<Transfer>>,
    /// The count of roomy blocks when it was first accepted.
    roomy_blocks: Option<u64>,
    waiters: Vec<Waiter>,
}

impl Watch {
    fn add(&mut self, waiter: Waiter) {
        // Nearly every transfer has one waiter, and a first push would make room for four.
        if self.waiters.is_empty() {
            self.waiters.reserve_exact(1);
        }
        self.waiters.push(waiter);
    }
}

impl Desk {
    pub fn new(height: Height) -> Self {
        Self { files: Mutex::default(), height: watch::Sender::new(height) }
    }

    pub fn submit(&self, node: &Handle, batch: Vec<Submission>) {
        let transfers = batch.iter().map(|(transfer, _)| transfer.clone()).collect();
        // The lock is held throughout, so that the answer cannot be applied before the question is filed.
        let mut files = lock(&self.files);
        let ticket = files.next_ticket;
        files.next_ticket += 1;
        if node.submit(ticket, transfers) {
            files.submitted.insert(ticket, batch);
        } else {
            batch.into_iter().for_each(|(_, waiter)| waiter.reject(Refusal::Busy));
        }
    }

    /// Files a waiter for a transfer that it did not submit, and says whether the pool holds that.
    /// If not, the caller must look in the history *afterwards*.
    pub fn watch(&self, id: TransferId, waiter: Waiter) -> bool {
        let mut files = lock(&self.files);
        let watch = files.watched.entry(id).or_default();
        watch.add(waiter);
        watch.held
    }

    /// Whether the pool holds this transfer. If not, the caller must look in the history *afterwards*.
    pub fn holds(&self, id: &TransferId) -> bool {
        lock(&self.files).watched.get(id).is_some_and(|watch| watch.held)
    }

    /// Why the pool last dropped this transfer, if it did so lately.
    pub fn failure(&self, id: &TransferId) -> Option<(Refusal, Option<Sender>)> {
        lock(&self.files).failures.iter().rfind(|(failed, _)| failed == id).map(|&(_, failure)| failure)
    }

    /// The id of a transfer that the pool holds or has lately dropped, which starts with these bytes.
    pub fn complete(&self, start: &[u8]) -> Option<TransferId> {
        let files = lock(&self.files);
        let held = files.watched.iter().filter(|(_, watch)| watch.held).map(|(id, _)| id);
        held.chain(files.failures.iter().map(|(id, _)| id)).find(|id| id.0.starts_with(start)).copied()
    }

    pub fn recent_waits(&self) -> Vec<Duration> {
        lock(&self.files).waits.recent(Instant::now())
    }

    /// Changes whenever a block is final or the node halts.
    pub fn blocks(&self) -> watch::Receiver<Height> {
        self.height.subscribe()
    }

    fn admitted(&self, api: &Api, ticket: u64, results: Vec<Result<(), Refusal>>) {
        let mut files = lock(&self.files);
        let (batch, now) = (files.submitted.remove(&ticket).unwrap_or_default(), Instant::now());
        let roomy_blocks = Some(files.roomy_blocks);
        for ((signed, waiter), result) in batch.into_iter().zip(results) {
            match result {
                Ok(()) => {
                    waiter.accept();
                    let watch = files.watched.entry(signed.transfer.id()).or_default();
                    watch.held = true;
                    watch.accepted.get_or_insert(now);
                    watch.sender =
                        Some(Sender { address: signed.transfer.from, nonce: signed.transfer.nonce });
                    let is_order = matches!(signed.transfer.serial(), Serial::Order(_));
                    watch.order = is_order.then(|| signed.transfer.into());
                    watch.roomy_blocks = watch.roomy_blocks.or(roomy_blocks);
                    watch.add(waiter);
                }
                Err(refusal) if History::must_decide(refusal) => api.judge.refer(signed.transfer, waiter),
                Err(refusal) => waiter.reject(refusal),
            }
        }
    }

    fn finalized(&self, api: &Api, finality: &Arc<FinalityProof>, transfers: &Transfers) {
        let chain = api.node.chain();
        let beat_bytes = chain.slot_body_bytes() / chain.beats_per_slot() as usize;
        let mut files = lock(&self.files);
        files.roomy_blocks += u64::from(finality.header.body.size() < beat_bytes * 3 / 4);
        let now = Instant::now();
        let found = may_be_watched(&files.watched, transfers.ids()).into_iter().filter_map(|(index, id)| {
            let watch = files.watched.remove(id)?;
            if let Some(accepted) = watch.accepted {
                files.waits.note(accepted, now);
            }
            Some((index, watch.waiters))
        });
        let found: Vec<_> = found.filter(|(_, waiters)| !waiters.is_empty()).collect();
        drop(files);

        // Every proof is made before any is posted, so that a stream finds many under one certificate.
        let mut post = Vec::with_capacity(found.len());
        for (index, waiters) in found {
            let answer = Answer::Final(Proof::new(finality, transfers, index).into());
            let answers = std::iter::repeat_n(answer, waiters.len());
            post.extend(waiters.into_iter().zip(answers));
        }
        post.into_iter().for_each(|(waiter, answer)| waiter.settle(answer));
        self.advance(finality.header.height);
    }

    /// The same for a block that has to be read, since the desk had fallen behind.
    async fn finalized_in_store(&self, api: &Arc<Api>, height: Height) {
        while !lock(&self.files).watched.is_empty() {
            let reader = Arc::clone(api);
            let block = api
                .readers
                .run(Kind::Followers, LANE, move || reader.history.block(&reader.node.tip(), height))
                .await;
            match api.check_branch().and(block) {
                Ok(block) => return self.finalized(api, &block.finality, &block.transfers),
                Err(Rejection::Busy(_)) => tokio::time::sleep(BUSY_READERS_PAUSE).await,
                Err(halted @ Rejection::Refused(Refusal::Halted)) => return self.dismiss_all(&halted),
                Err(rejection) => {
                    api.note(&rejection);
                    self.dismiss_all(&LOST_TRACK);
                }
            }
        }
        self.advance(height);
    }

    fn advance(&self, height: Height) {
        if self.height.send_replace(height) + 1 != height {
            self.dismiss_all(&LOST_TRACK);
        }
    }

    /// Only an order whose number was used needs the judge: see [`History::must_decide`].
    fn failed(&self, api: &Api, failures: Vec<(TransferId, Refusal)>) {
        let mut files = lock(&self.files);
        for (id, refusal) in failures {
            let Watch { waiters, sender, order, .. } = files.watched.remove(&id).unwrap_or_default();
            for waiter in waiters {
                match &order {
                    Some(order) if refusal == Refusal::NonceUsed => api.judge.refer(**order, waiter),
                    _ => waiter.reject(refusal),
                }
            }
            if files.failures.len() == REMEMBERED_FAILURES {
                files.failures.pop_front();
            }
            files.failures.push_back((id, (refusal, sender)));
        }
    }

    fn dismiss_all(&self, rejection: &Rejection) {
        let mut files = lock(&self.files);
        let Files { submitted, watched, .. } = &mut *files;
        let submitted = submitted.drain().flat_map(|(_, batch)| batch).map(|(_, waiter)| waiter);
        let watching = watched.drain().flat_map(|(_, watch)| watch.waiters);
        submitted.chain(watching).for_each(|waiter| waiter.reject(rejection.clone()));
        self.height.send_modify(|_| ());
    }

    fn sweep(&self) {
        let Files { watched, roomy_blocks, .. } = &mut *lock(&self.files);
        // Decided once for each client, since seats come free as this goes on.
        let mut short = HashMap::new();
        let mut is_short = |waiter: &mut Waiter| {
            *short.entry(waiter.caller().client()).or_insert_with(|| waiter.caller().is_short_of_seats())
        };
        watched.retain(|_, watch| {
            watch.waiters.retain(|waiter| !waiter.is_gone());
            if watch.roomy_blocks.is_some_and(|then| *roomy_blocks >= then + PASSED_OVER_BLOCKS) {
                watch.waiters.extract_if(.., &mut is_short).for_each(|waiter| waiter.reject(PASSED_OVER));
            }
            watch.held || !watch.waiters.is_empty()
        });
    }
}

/// A node among many has few waiters, and sees every node's transfers go by. Ids are hashes, so two bytes of each rule out
/// nearly all of those, for a twentieth of the time of a look-up.
fn may_be_watched<'a>(
    watched: &HashMap<TransferId, Watch>,
    ids: &'a [TransferId],
) -> Vec<(u32, &'a TransferId)> {
    if watched.is_empty() {
        return Vec::new();
    }
    if watched.len() >= ids.len() {
        return (0..).zip(ids).collect();
    }
    let (mut bits, place) =
        ([0_u64; 1 << 10], |id: &TransferId| usize::from(u16::from_le_bytes([id.0[0], id.0[1]])));
    watched.keys().map(place).for_each(|at| bits[at / 64] |= 1 << (at % 64));
    (0..).zip(ids).filter(|(_, id)| bits[place(id) / 64] >> (place(id) % 64) & 1 == 1).collect()
}

pub async fn run(api: Arc<Api>, mut notices: Receiver) {
    let desk = &api.desk;
    let mut sweep = tokio::time::interval(SWEEP_INTERVAL);
    sweep.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let notice = tokio::select! {
            notice = notices.recv() => notice,
            _ = sweep.tick() => {
                // With no seat and no upstream, it can neither pass a transfer on nor learn its end.
                if matches!(api.node.status().doubt, Some(Doubt::Unseated | Doubt::OffDuty)) {
                    desk.dismiss_all(&Refusal::CatchingUp.into());
                }
                desk.sweep();
                api.callers.follow(&api.node.chain());
                continue;
            }
        };
        let Some(notice) = notice else { return };
        match notice {
            // A halted node issues no receipt, even for a block that it finalized a moment before.
            _ if api.node.is_halted() => {
                desk.dismiss_all(&Refusal::Halted.into());
                api.watches.wake_all();
            }
            Notice::Halted => {}
            Notice::Admitted { ticket, results } => desk.admitted(&api, ticket, results),
            Notice::Finalized { block, .. } => {
                desk.finalized(&api, &Arc::new(block.proof.clone()), &block.transfers);
                let tip = Arc::new(Tip::of(&api.node.chain(), &block));
                // The tip has its block, so this reads nothing, and leaves it in the cache.
                api.watches.finalized(&tip, &block.transfers, || drop(api.history.block(&tip, tip.height)));
            }
            Notice::Stored(height) => {
                desk.finalized_in_store(&api, height).await;
                api.watches.skip_to(height);
            }
            Notice::Skipped(height) => {
                desk.height.send_replace(height);
                api.watches.skip_to(height);
            }
            Notice::Failed(failures) => desk.failed(&api, failures),
        }
    }
}
