//! The public HTTP API, which `docs/use/api.md` describes for its users.
//!
//! A submitted transfer goes through these stages, and leaves at the first that can answer for it:
//!
//! 1. A route takes a [`callers::Permit`] for it, or says "busy". Permits bound every later queue.
//! 2. The [`intake`] checks its signature, in a batch with those of other requests.
//! 3. The [`desk`] hands it to the core, and holds its waiter until a final block settles it.
//! 4. If the core says that its time or its nonce has passed, it may be final already, and the
//!    [`judge`] asks the [`history`].
//!
//! Each stage answers into the request's [`mailbox`]. Routes that only read take the state that the
//! core last published, or go to the store. So all that a flood can make the core do is admit
//! well-signed transfers, and record genuine offences.
//!
//! Clients are kept from harming each other in two ways. Whatever they hold is part of a [`quota`], and
//! whatever they wait for is behind a fair [`queue`]. When either is full, whoever has most of it gives way.
//! The threads themselves are shared in [`turns`].

mod address;
mod callers;
mod damage;
mod desk;
mod disk;
mod earnings;
mod errands;
mod extract;
mod forecast;
mod history;
mod intake;
mod judge;
mod kernel;
mod limits;
mod mailbox;
mod metrics;
mod queue;
mod quota;
mod readers;
mod rejection;
mod routes;
mod served;
mod server;
mod socket;
mod statements;
mod status;
mod stretches;
mod timeline;
mod turns;
mod waits;
mod watches;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tessel_ledger::{Refusal, Transfers};
use tessel_protocol::Height;
use tessel_replica::{Errand, Found};

pub use address::Proxy;
pub use history::History;
pub use limits::Limits;
pub use mailbox::{Answer, Proof};
pub use rejection::Rejection;
pub use routes::sync::withholds_answer;
pub use server::Server;

use crate::handle::{Handle, Tip};
use callers::Caller;
use readers::Kind;

const LEAST_QUEUED_READS: usize = 4_096;

/// What the routes and the stages share.
struct Api {
    node: Handle,
    callers: Arc<callers::Callers>,
    readers: readers::Readers,
    errands: errands::Errands,
    intake: intake::Intake,
    desk: desk::Desk,
    watches: watches::Watches,
    judge: judge::Judge,
    history: History,
    timeline: timeline::Timeline,
    metrics: metrics::Metrics,
    damage: damage::Damage,
    wages: Mutex<Option<earnings::Wages>>,
}

enum LookUp {
    Paid(Box<Proof>),
    /// Every block that the node holds, or should, was searched.
    Absent,
    /// Some are still to be fetched.
    Unsure,
}

impl Api {
    /// Starts the stages on the current runtime.
    fn start(node: Handle, limits: &Limits) -> Arc<Self> {
        let (notices, events) = (node.notices(), node.events());
        let seats = Limits::default().capacity(&node.chain()).waiting_per_client;
        let api = Arc::new(Self {
            callers: callers::Callers::new(limits),
            readers: readers::Readers::new(limits.connections.max(LEAST_QUEUED_READS)),
            errands: errands::Errands::start(),
            intake: intake::Intake::new(seats),
            desk: desk::Desk::new(node.tip().height),
            watches: watches::Watches::new(node.tip().height),
            judge: judge::Judge::new(seats),
            history: History::abridging(node.store().clone(), callers::MOST_DESCENDANTS),
            timeline: timeline::Timeline::default(),
            metrics: metrics::Metrics::new(),
            damage: damage::Damage::default(),
            wages: Mutex::default(),
            node,
        });
        api.callers.follow(&api.node.chain());
        tokio::spawn(intake::run(Arc::clone(&api)));
        tokio::spawn(desk::run(Arc::clone(&api), notices));
        tokio::spawn(earnings::run(Arc::clone(&api)));
        tokio::spawn(judge::run(Arc::clone(&api)));
        tokio::spawn(statements::run(Arc::clone(&api)));
        tokio::spawn(timeline::run(Arc::clone(&api), events));
        api
    }

    /// Does slow work for a client, at its expense. Its rate is checked when its turn comes, so that
    /// it cannot take the readers from others by queueing much at once.
    async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        kind: Kind,
        caller: &Arc<Caller>,
        work: impl FnOnce(&Self, &Tip) -> Result<T, Rejection> + Send + 'static,
    ) -> Result<T, Rejection> {
        let (api, client, caller) = (Arc::clone(self), caller.client(), Arc::clone(caller));
        let noted = move || work(&api, &api.node.tip()).inspect_err(|rejection| api.note(rejection));
        self.readers.run(kind, client, move || caller.spend(0).and_then(|()| caller.pay_for(noted))).await
    }

    /// The same for a proof. The node may halt while the work waits for its turn.
    async fn prove<T: Send + 'static>(
        self: &Arc<Self>,
        kind: Kind,
        caller: &Arc<Caller>,
        work: impl FnOnce(&Self, &Tip) -> Result<T, Rejection> + Send + 'static,
    ) -> Result<T, Rejection> {
        let proof = self.read(kind, caller, work).await;
        self.check_branch().and(proof)
    }

    /// Proves something from a final block. If the store lacks that, it is fetched from a peer that keeps it, and
    /// `work` is done again with its transfers.
    async fn prove_from<T: Send + 'static>(
        self: &Arc<Self>,
        kind: Kind,
        caller: &Arc<Caller>,
        height: Height,
        work: impl FnOnce(&Self, &Tip, Option<Arc<Transfers>>) -> Result<T, Rejection> + Clone + Send + 'static,
    ) -> Result<T, Rejection> {
        let mut fetched = None;
        loop {
            let (work, transfers) = (work.clone(), fetched.clone());
            match self.prove(kind, caller, move |api, tip| work(api, tip, transfers)).await {
                Err(Rejection::Refused(Refusal::HistoryUnavailable)) if fetched.is_none() => {}
                answer => return answer,
            }
            let Found::Block(block) = self.run_errand(caller, Errand::Block(height)).await? else {
                return Err(Refusal::HistoryUnavailable.into());
            };
            fetched = Some(Arc::clone(&block.transfers));
        }
    }

    /// Call this on both sides of a search, during which a block may come, or be found damaged.
    fn check_not_filling(&self, tip: &Tip) -> Result<(), Rejection> {
        let is_filling = self.node.status().history.is_filling(self.node.store(), tip.height);
        if is_filling { Err(errands::FETCHING) } else { Ok(()) }
    }

    /// Only this may lead to a `not_found` for a transfer's id.
    fn look_up(
        &self,
        tip: &Tip,
        find: impl FnOnce(&History) -> Result<Option<mailbox::Proof>, Rejection>,
    ) -> Result<LookUp, Rejection> {
        let is_searchable = || self.node.status().history.is_searchable(self.node.store(), tip.height);
        let was_searchable = is_searchable()?;
        if let Some(proof) = self.search(tip, find)? {
            return Ok(LookUp::Paid(proof.into()));
        }
        self.check_current(tip)?;
        Ok(if was_searchable && is_searchable()? { LookUp::Absent } else { LookUp::Unsure })
    }

    fn fate(&self, tip: &Tip, transfer: &tessel_protocol::Transfer) -> Result<mailbox::Proof, Rejection> {
        self.search(tip, |history| history.fate(tip, transfer))
    }

    /// A node that lacks a block which the search needs is busy, for as long as it may yet fetch one.
    fn search<T>(
        &self,
        tip: &Tip,
        search: impl FnOnce(&History) -> Result<T, Rejection>,
    ) -> Result<T, Rejection> {
        let whole = self.check_not_filling(tip);
        match search(&self.history) {
            unknown @ Err(Rejection::Refused(Refusal::HistoryUnavailable)) => {
                whole.and(self.check_not_filling(tip)).and(unknown)
            }
            found => found,
        }
    }

    /// The node does not stop for damage that only a client has met: it would be started again, and anyone
    /// could then stop a validator at will. It stays unhealthy instead.
    fn note(&self, rejection: &Rejection) {
        self.damage.note(&self.node, rejection);
    }

    fn check_not_damaged(&self) -> Result<(), Rejection> {
        if self.damage.lasts(&self.node) { Err(Rejection::Damaged) } else { Ok(()) }
    }

    fn check_not_halted(&self) -> Result<(), Rejection> {
        if self.node.is_halted() { Err(Refusal::Halted.into()) } else { Ok(()) }
    }

    /// Proofs stay true while a node is behind. So only a fork stops them, or a checkpoint that may be of another branch.
    fn check_branch(&self) -> Result<(), Rejection> {
        self.check_not_halted()?;
        let is_in_doubt = self.node.status().doubt.is_some_and(tessel_replica::Doubt::is_of_the_branch);
        if is_in_doubt { Err(Refusal::CatchingUp.into()) } else { Ok(()) }
    }

    /// Guards an answer from a tip that was taken earlier, since the node may have caught up only in between.
    fn check_current(&self, tip: &Tip) -> Result<(), Rejection> {
        self.check_serving()?;
        if self.node.was_behind_at(tip) { Err(Refusal::CatchingUp.into()) } else { Ok(()) }
    }

    /// Guards every answer that would be stale if the node were behind.
    fn check_serving(&self) -> Result<(), Rejection> {
        self.check_branch()?;
        self.node.status().phase.refusal().map_or(Ok(()), |refusal| Err(refusal.into()))
    }
}

/// No lock here guards anything that a panic could leave half changed in a harmful way.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
