//! Metrics for Prometheus. `deploy/alerts.yml` has rules that use them.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use prometheus_client::encoding::text::{encode_eof, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};
use tessel_client::{NodeStatus, OwnVotes, Phase, Presence, RoundSummary, SignerState, SignerStatus};
use tessel_ledger::Refusal;
use tessel_replica::{Event, keeper_count};
use tessel_store::Heights;
use tokio::sync::Mutex;

use super::disk::{Disk, Room};
use super::mailbox::Answer;
use super::{Api, Rejection, status};
use crate::checkup::causes::CAUSES;

type Labelled<M> = Family<[(&'static str, &'static str); 1], M>;

/// Clients that are over their limits share one text for so long.
const SHARED_FOR: Duration = Duration::from_secs(1);
const FINALITY_BUCKETS: [f64; 11] = [0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5, 2.5, 4.0, 12.0, 20.0];

/// What is counted as it happens. Everything else is read when it is scraped.
pub struct Metrics {
    registry: Registry,
    requests: Family<[(&'static str, String); 2], Counter>,
    answers: Labelled<Counter>,
    transfers: Counter,
    finality: Histogram,
    votes: Counter,
    proposals: Counter,
    invalid_blocks: Counter,
    distrusted: Counter,
    /// Apart from `requests`, whose series begin at 1, so that Prometheus sees no rise at the first.
    failures: Counter,
    /// Of the store's own disk, and of the one that its eras are on.
    disks: [Disk; 2],
    /// The text for clients that are over their limits, and when it was made.
    shared: Mutex<Option<(Instant, Bytes)>>,
}

impl Metrics {
    pub fn new() -> Self {
        fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        let mut registry = Registry::with_prefix("tessel");
        let mut counter = |name, help| add(&mut registry, name, help, Counter::default());
        Self {
            transfers: counter("transfers_finalized", "Transfers in the blocks that this node finalized"),
            votes: counter("votes_signed", "Votes that this validator signed"),
            proposals: counter("blocks_proposed", "Blocks that this validator proposed"),
            invalid_blocks: counter("invalid_blocks", "Proposed blocks that failed to execute"),
            distrusted: counter("peers_distrusted", "Times that a peer sent what no honest peer would"),
            failures: counter("api_failures", "Requests that failed by the node's own fault"),
            requests: add(&mut registry, "api_requests", "HTTP requests", Family::default()),
            answers: add(&mut registry, "api_answers", "Answers to submitted transfers", Family::default()),
            finality: add(
                &mut registry,
                "block_finality_seconds",
                "From the start of a block's beat until it was final here",
                Histogram::new(FINALITY_BUCKETS),
            ),
            registry,
            disks: Default::default(),
            shared: Mutex::default(),
        }
    }

    /// `route` must come from the router, so that a client cannot invent labels.
    pub fn count_request(&self, route: &str, status: StatusCode) {
        self.failures.inc_by((status == StatusCode::INTERNAL_SERVER_ERROR).into());
        self.requests
            .get_or_create(&[("route", route.to_owned()), ("status", status.as_str().to_owned())])
            .inc();
    }

    pub fn count_answer(&self, answer: &Answer) {
        self.answers.get_or_create(&[("outcome", answer.label())]).inc();
    }

    pub fn count_block(&self, summary: &RoundSummary) {
        self.transfers.inc_by(summary.transfers.unwrap_or(0).into());
        if let Some(ms) = summary.finalized_ms {
            self.finality.observe(ms as f64 / 1e3);
        }
    }

    pub fn count_event(&self, event: &Event) {
        let counter = match event {
            Event::Recorded { .. } => &self.votes,
            Event::Proposed { .. } => &self.proposals,
            Event::Invalid { .. } => &self.invalid_blocks,
            Event::Distrusted { .. } => &self.distrusted,
            _ => return,
        };
        counter.inc();
    }

    /// For clients that cannot pay. However many of them ask, that costs the work and the memory of one text a second.
    pub async fn render_shared(&self, api: &Api) -> Result<Bytes, Rejection> {
        let mut shared = self.shared.lock().await;
        if let Some((_, text)) = shared.as_ref().filter(|(made, _)| made.elapsed() < SHARED_FOR) {
            return Ok(text.clone());
        }
        let text = Bytes::from(self.render(api).await?);
        *shared = Some((Instant::now(), text.clone()));
        Ok(text)
    }

    pub async fn render(&self, api: &Api) -> Result<String, Rejection> {
        let [own, eras] = [(); 2].map(|()| api.node.store().clone());
        let rooms = futures_util::future::join(
            self.disks[0].room(move || own.room().ok()),
            self.disks[1].room(move || eras.room_for_eras().ok()),
        );
        let (rooms, mut now, mut text) = (rooms.await, readings(api)?, String::new());
        add_disks(&mut now, rooms.into());
        let encoded = encode_registry(&mut text, &now)
            .and_then(|()| encode_registry(&mut text, &self.registry))
            .and_then(|()| encode_eof(&mut text));
        encoded.map(|()| text).map_err(|error| Rejection::internal(&error))
    }
}

fn readings(api: &Api) -> Result<Registry, Rejection> {
    let (status, mut registry) = (status::of(api)?, Registry::with_prefix("tessel"));
    let since_final =
        (status.since_final_ms.unwrap_or(0) / status.slot_ms).max(status.slots_behind_clock().into());
    let gauges: [(_, _, u64); _] = [
        ("slot", "The current slot, by this node's clock", status.slot.0.into()),
        ("justified_round", "The latest round seen justified", status.justified.round.0.into()),
        ("finalized_round", "The round of the latest block reported final", status.finalized.round.0.into()),
        ("finalized_slot", "The slot of that block", status.final_slot.0.into()),
        ("slots_since_final", "The last final block's age, even if the clock is behind", since_final),
        ("round", "The first round that no certificate ends", status.round.0.into()),
        ("known_round", "The latest round with a finalize certificate", status.known_round.0.into()),
        ("height", "The height of the latest block reported final", status.height.0.into()),
        ("history_start", "The first height from which all blocks are held", status.history_start.0.into()),
        ("is_validator", "1 for a validator, 0 for a follower", status.validator.is_some().into()),
        ("quorum", "How many validators must vote", status.quorum as u64),
        ("culprits", "Validators that this node holds evidence against", status.culprits as u64),
        (
            "seat_in_trouble",
            "1 if this validator is convicted, or a copy of its key has its seat",
            status.seat_trouble.is_some().into(),
        ),
        (
            "sure",
            "1 if this validator knows that its disk is no old image",
            (status.sure == Some(true)).into(),
        ),
        (
            "awaited_validators",
            "Validators that it waits for, for want of witnesses",
            status.awaited.len() as u64,
        ),
        ("accounts", "Accounts in the final state", api.node.tip().state.summary().accounts.into()),
        ("pool_transfers", "Transfers in the pool", api.node.status().pending as u64),
        ("pending_transfers", "Transfers in the pool from this node's clients", status.pending as u64),
        (
            "api_connections",
            "Open HTTP connections, and requests over HTTP/2",
            (api.callers.connections.used() + api.callers.multiplexed.used()) as u64,
        ),
        ("api_waiting", "Transfers that requests are waiting on", api.callers.seats.used() as u64),
        ("api_buffer_bytes", "Memory held for requests and large answers", api.callers.bytes.used() as u64),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    let slot_seconds = ConstGauge::new(api.node.chain().slot_duration().as_secs_f64());
    registry.register("slot_seconds", "How long a slot lasts", slot_seconds);
    let phases = Labelled::<Gauge>::default();
    for (phase, name) in [
        (Phase::Starting, "starting"),
        (Phase::CatchingUp, "catching_up"),
        (Phase::Waiting, "waiting"),
        (Phase::Running, "running"),
        (Phase::Halted, "halted"),
    ] {
        phases.get_or_create(&[("phase", name)]).set((phase == status.phase).into());
    }
    registry.register("phase", "1 for the phase that the node is in", phases);
    if let Some(SignerStatus { state, standbys }) = status.signer {
        let states = Labelled::<Gauge>::default();
        for each in [SignerState::Active, SignerState::Standby, SignerState::Unreachable] {
            states.get_or_create(&[("state", each.name())]).set((each == state).into());
        }
        registry.register("signer", "1 for how this node stands with its remote signer", states);
        let help = "Nodes of this seat that are ready to take over";
        registry.register("signer_standbys", help, ConstGauge::new(u64::from(standbys)));
    }
    add_attendance(&mut registry, api);
    add_history(&mut registry, api);
    add_slowness(&mut registry, &status);
    let (evictions, all) = (Labelled::<Counter>::default(), &api.callers);
    for (name, quota) in [
        ("connections", &all.connections),
        ("multiplexed", &all.multiplexed),
        ("waiting", &all.seats),
        ("buffers", &all.bytes),
    ] {
        evictions.get_or_create(&[("quota", name)]).inc_by(quota.evictions());
    }
    registry.register("api_evictions", "Connections closed to make room for other clients", evictions);
    for counter in api.node.counters() {
        registry.register(counter.name, counter.help, ConstCounter::new(counter.value));
    }
    Ok(registry)
}

/// What the node cannot measure has no series.
fn add_slowness(registry: &mut Registry, NodeStatus { readings, slow, .. }: &NodeStatus) {
    let (seconds, ratio) =
        (|ms: Option<u32>| Some(f64::from(ms?) / 1e3), |it: Option<u32>| Some(f64::from(it?) / 1e2));
    let gauges = [
        ("vote_seconds", "From reading a proposal until its vote has left", seconds(readings.vote_ms)),
        ("sync_seconds", "A sync of the signing record", seconds(readings.sync_ms)),
        ("write_seconds", "A write to the store", seconds(readings.write_ms)),
        ("round_trip_seconds", "To the median of a few validators", seconds(readings.round_trip_ms)),
        ("jitter_seconds", "From one round trip to the next", seconds(readings.jitter_ms)),
        (
            "clock_ahead_seconds",
            "Of other validators' clocks",
            readings.clock_ahead_ms.map(|ms| ms as f64 / 1e3),
        ),
        ("loss_ratio", "Round trips that are lost", ratio(readings.loss_percent)),
        ("busy_ratio", "Time for which the main thread runs", ratio(readings.busy_percent)),
        ("waiting_ratio", "Time for which the main thread waits for a core", ratio(readings.waiting_percent)),
        (
            "throttled_ratio",
            "Time for which a processor quota holds the node",
            ratio(readings.throttled_percent),
        ),
        ("stolen_ratio", "Processor time that the hypervisor steals", ratio(readings.stolen_percent)),
    ];
    for (name, help, value) in gauges {
        value.into_iter().for_each(|value| registry.register(name, help, ConstGauge::new(value)));
    }
    let causes = Labelled::<Gauge>::default();
    for cause in &CAUSES {
        let is_worst = slow.as_ref().is_some_and(|it| it.cause == cause.name);
        causes.get_or_create(&[("cause", cause.name)]).set(is_worst.into());
    }
    registry.register("slow", "1 for the worst cause of this node's slowness", causes);
}

fn add_history(registry: &mut Registry, api: &Api) {
    let (status, store) = (api.node.status(), api.node.store());
    let history = &status.history;
    let count = |heights: &Heights| heights.iter().map(|run| u64::from(run.end.0 - run.start.0)).sum::<u64>();
    let mut lacking = count(&history.lacking(store, status.height));
    // Operators wait for 0 before they replace the next disk, and a node that is behind cannot know that it lacks nothing.
    if status.phase.refusal() == Some(Refusal::CatchingUp) {
        lacking = (lacking + u64::from(status.anchored.0.saturating_sub(status.height.0))).max(1);
    }
    let gauges = [
        ("held_blocks", "Final blocks whose bodies this node has", Some(count(&store.inventory().held))),
        (
            "lacking_blocks",
            "Final blocks whose bodies it should keep, and lacks; at least 1 until it has caught up",
            Some(lacking),
        ),
        (
            "unfit_blocks",
            "Recent blocks whose bodies it has given up for want of room",
            Some(history.unfit_blocks()),
        ),
        (
            "era_keepers",
            "How many validators are to keep each era",
            Some(keeper_count(&api.node.chain()) as u64),
        ),
        (
            "era_fewest_copies",
            "The fewest validators that keep an era whole, of the eras that this validator has asked about",
            history.fewest_copies().map(u64::from),
        ),
    ];
    for (name, help, value) in gauges {
        value.into_iter().for_each(|value| registry.register(name, help, ConstGauge::new(value)));
    }
}

/// A disk that does not answer has no series, so that the other metrics still come.
fn add_disks(registry: &mut Registry, rooms: [Option<Room>; 2]) {
    let (free, days) = (Labelled::<Gauge>::default(), Labelled::<Gauge<f64, AtomicU64>>::default());
    for (disk, room) in ["store", "eras"].into_iter().zip(rooms) {
        let Some(Room { free_bytes, days_left }) = room else { continue };
        free.get_or_create(&[("disk", disk)]).set(free_bytes.try_into().unwrap_or(i64::MAX));
        days.get_or_create(&[("disk", disk)]).set(days_left);
    }
    registry.register("disk_free_bytes", "Free room on the disk of the store, and on that of its eras", free);
    registry.register("disk_days_left", "Days until it is full, at the rate of the last day", days);
}

/// Only counts: a series for each validator, at each of 1,200, would swamp a shared Prometheus.
fn add_attendance(registry: &mut Registry, api: &Api) {
    let (attendance, counts, own) =
        (api.node.validators(), Labelled::<Gauge>::default(), Labelled::<Gauge>::default());
    for presence in Presence::ALL {
        counts.get_or_create(&[("presence", presence.name())]).set(attendance.with(presence).count() as i64);
    }
    registry.register("validators", "Validators by what this node last learnt of them", counts);
    let (Some(state), Some(me)) = (attendance.own_votes, api.node.status().validator) else { return };
    for each in OwnVotes::ALL {
        own.get_or_create(&[("state", each.name())]).set((each == state).into());
    }
    let incompatible = ConstGauge::new(attendance.incompatible().count() as u64);
    registry.register(
        "incompatible_validators",
        "Validators whose release cannot talk with this one",
        incompatible,
    );
    registry.register("own_votes", "1 for what becomes of this validator's votes", own);
    let signed = attendance.validators.iter().find(|it| it.validator == me).map_or(0, |it| it.signed);
    let share = f64::from(signed) / f64::from(attendance.certificates.max(1));
    registry.register(
        "signed_ratio",
        "The share of the last 64 certificates that it signed",
        ConstGauge::new(share),
    );
}
