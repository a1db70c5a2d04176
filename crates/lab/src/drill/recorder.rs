//! Stands between a replica and its node, and logs what passes before the node acts on it. So no
//! signature can leave a validator and be missing from the record.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, mpsc};
use std::{fs, io, path::PathBuf, time::Instant};

use anyhow::Result;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use tessel_protocol::{Chain, Header, Round, Time, ValidatorId, encode};
use tessel_replica::{Event, Fault, Input, Machine, Output, Status};
use tessel_store::Store;

use super::log::{Line, Log};
use super::{gate::Gate, probes::NodeProbe, site::Site, stores::Shelf, wire::SharedSeating};
use crate::record::{Entry, Fact, Sample, Stage, is_consensus};
use crate::{clock, conditions::Instance, scenario::Scenario, seating::Seating, watch::Watch};

const SAMPLE_MS: u64 = 4000;

pub struct Recorder {
    me: ValidatorId,
    log: Log,
    evidence_file: PathBuf,
    watch: Watch,
    scenario: Scenario,
    seating: Arc<SharedSeating>,
    meter: Meter,
    probe: NodeProbe,
    last_entry: Time,
    /// Only an honest validator has one.
    shelf: Option<Shelf>,
    /// Blocks that were reported in the last step. They are copied before the next, which is the first
    /// that could prune them, so that no receipt waits for the copy.
    uncopied: Vec<Header>,
    /// Where no block can be pruned or lost, a thread copies them instead, so that no vote waits either.
    copier: Option<mpsc::Sender<Header>>,
    /// The last block that was reported, and whether a snapshot has passed over others since.
    reported: Round,
    has_skipped: bool,
}

struct Recorded {
    inner: Box<dyn Machine>,
    seating: Seating,
    gate: Gate,
    store: Store,
    recorder: Recorder,
}

impl Recorder {
    pub fn open(site: &Site, me: Instance, probe: NodeProbe) -> Result<Self> {
        let file = |kind| site.records.join(format!("{}.{kind}", Site::name(me)));
        let (log, now) = (Log::open(&file("log"))?, clock::now());
        log.write(&[Line::Entry(Entry { at: now, validator: me.validator, fact: Fact::Started })])?;
        // A node that still holds its evidence gives it out again. One that lost it must not seem to.
        match fs::remove_file(file("evidence")) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
        let meter = Meter { since: now, ..Meter::default() };
        let shelf = site.scenario.is_honest(me.validator).then(|| Shelf::open(site)).transpose()?;
        Ok(Self {
            me: me.validator,
            log,
            evidence_file: file("evidence"),
            watch: Watch::of_every_stage(),
            scenario: site.scenario.clone(),
            seating: Arc::default(),
            meter,
            probe,
            last_entry: now,
            shelf,
            uncopied: Vec::new(),
            copier: None,
            reported: Round(0),
            has_skipped: false,
        })
    }

    /// The counter that the wire adds to.
    pub fn sent_bytes(&self) -> Arc<AtomicU64> {
        Arc::clone(&self.meter.sent_bytes)
    }

    /// What the wire reads.
    pub fn seating(&self) -> Arc<SharedSeating> {
        Arc::clone(&self.seating)
    }

    pub fn around(mut self, inner: Box<dyn Machine>, store: &Store, mut gate: Gate) -> Box<dyn Machine> {
        let keeps_all = self.scenario.faults.is_empty() && self.scenario.keep_bodies.is_none();
        self.copier =
            self.shelf.clone().filter(|_| keeps_all).map(|shelf| start_copier(shelf, store.clone()));
        gate.is_following = inner.status().validator.is_none();
        Box::new(Recorded {
            seating: self.reseat(&inner.status().chain),
            inner,
            gate,
            store: store.clone(),
            recorder: self,
        })
    }

    fn reseat(&self, chain: &Chain) -> Seating {
        let seating = || Seating::new(chain, &self.scenario);
        *self.seating.lock().unwrap_or_else(PoisonError::into_inner) = Some(seating());
        seating()
    }

    fn copy_final_blocks(&mut self, store: &Store) -> Result<()> {
        let headers = std::mem::take(&mut self.uncopied);
        let Some(shelf) = &self.shelf else { return Ok(()) };
        if std::mem::take(&mut self.has_skipped) {
            shelf.copy_skipped(store, self.reported)?;
        }
        self.reported = headers.last().map_or(self.reported, |header| header.round);
        if let Some(copier) = &self.copier {
            return headers.into_iter().try_for_each(|header| Ok(copier.send(header)?));
        }
        headers.iter().try_for_each(|header| self.probe.time_own("copy_block", || shelf.copy(store, header)))
    }

    fn record(
        &mut self,
        seating: &Seating,
        began: Instant,
        heard: Option<Fact>,
        outputs: &[Output],
    ) -> Result<()> {
        let at = clock::now();
        for output in outputs {
            match output {
                Output::Reported(block) => self.uncopied.push(block.proof.header.clone()),
                Output::Skipped { .. } => self.has_skipped = true,
                Output::Event(Event::Started { reported, .. }) => self.reported = reported.round,
                _ => {}
            }
        }
        let facts =
            outputs.iter().flat_map(|output| self.watch.see(&seating.chain, seating.seat(self.me), output));
        let facts = heard.into_iter().chain(facts).chain(self.meter.sample(at).map(Fact::Sampled));
        let mut entries: Vec<_> = facts.map(|fact| Entry { at, validator: self.me, fact }).collect();
        // A block holds what the pool did when the step began.
        if let Some(cut) = entries.iter().position(|entry| matches!(entry.fact, Fact::Reached(_, Stage::Cut)))
        {
            entries[cut].at = self.last_entry.max(at - began.elapsed().as_millis() as u64);
            entries[..=cut].rotate_right(1);
        }
        self.last_entry = at;
        if let Some(evidence) = self.watch.evidence.take() {
            let draft = self.evidence_file.with_extension("draft");
            fs::write(&draft, encode(&evidence))?;
            fs::rename(draft, &self.evidence_file)?;
        }
        self.log.write(&Vec::from_iter(entries.into_iter().map(Line::Entry)))
    }
}

/// What it has not copied when the node stops is found in the store.
fn start_copier(shelf: Shelf, store: Store) -> mpsc::Sender<Header> {
    let (copier, headers) = mpsc::channel();
    let copy =
        move || headers.iter().try_for_each(|header| shelf.copy(&store, &header)).unwrap_or_else(give_up);
    std::thread::Builder::new().name("lab-copier".into()).spawn(copy).expect("a thread can be started");
    copier
}

/// To go on unrecorded would make the drill prove less than it says.
fn give_up(error: anyhow::Error) {
    eprintln!("error: {error:#}");
    std::process::exit(2);
}

impl Machine for Recorded {
    fn handle(&mut self, now: Time, input: Input, out: &mut Vec<Output>) -> Result<(), Fault> {
        let Some(step) = self.recorder.probe.before(&input) else { return Ok(()) };
        let input = if self.gate.admits(&input) { input } else { Input::Tick };
        let is_vote = matches!(&input, Input::Message { message, .. } if is_consensus(message));
        self.recorder.meter.vote_deliveries += u32::from(is_vote);
        let heard = self.recorder.watch.hear(&self.seating.chain, &input);
        let (first, copied) = (out.len(), self.recorder.copy_final_blocks(&self.store));
        let (began, result) = (Instant::now(), self.inner.handle(now, input, out));
        self.recorder.probe.after(step, began, &out[first..]);
        if out[first..].iter().any(|output| matches!(output, Output::Event(Event::Entered { .. }))) {
            self.seating = self.recorder.reseat(&self.inner.status().chain);
        }
        if let Err(error) =
            copied.and_then(|()| self.recorder.record(&self.seating, began, heard, &out[first..]))
        {
            give_up(error);
        }
        self.gate.narrow(&mut out[first..]);
        // Twins are an attack, and an attacker would not stop for this.
        out.retain(|output| self.recorder.shelf.is_some() || !matches!(output, Output::SignedElsewhere(_)));
        result
    }

    fn deadline(&self) -> Time {
        self.inner.deadline()
    }

    fn broadcast_order(&self) -> Option<Vec<ValidatorId>> {
        self.inner.broadcast_order()
    }

    fn payer(&self, sender: ValidatorId) -> Option<ValidatorId> {
        self.inner.payer(sender)
    }

    fn check(&self) -> Result<(), String> {
        self.inner.check()
    }

    fn status(&self) -> Status {
        self.inner.status()
    }
}

/// What the whole process has used, the lab's own hooks included.
#[derive(Default)]
struct Meter {
    since: Time,
    cpu_ms: i64,
    sent_bytes: Arc<AtomicU64>,
    vote_deliveries: u32,
}

impl Meter {
    fn sample(&mut self, now: Time) -> Option<Sample> {
        let span_ms = Some(now.since(self.since)).filter(|&span| span >= SAMPLE_MS)?;
        let usage = getrusage(UsageWho::RUSAGE_SELF).ok()?;
        let cpu_ms = (usage.user_time() + usage.system_time()).num_milliseconds();
        let sent_kb = self.sent_bytes.load(Relaxed) / 1000;
        self.sent_bytes.fetch_sub(1000 * sent_kb, Relaxed);
        self.since = now;
        Some(Sample {
            span_ms: span_ms as u32,
            cpu_ms: (cpu_ms - std::mem::replace(&mut self.cpu_ms, cpu_ms)) as u32,
            rss_mb: (peak_kib().unwrap_or(usage.max_rss() as u64) * 1024).div_ceil(1_000_000) as u32,
            sent_kb: sent_kb as u32,
            vote_deliveries: std::mem::take(&mut self.vote_deliveries),
        })
    }
}

/// The most memory held since the last call.
fn peak_kib() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    // This resets the kernel's high-water mark. Where it cannot, the peak is that of the whole life.
    let _ = fs::write("/proc/self/clear_refs", "5");
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()
}
