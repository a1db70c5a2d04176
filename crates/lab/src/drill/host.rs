//! Runs one host's validators, clients and faults by the clock.

use std::collections::HashSet;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{io::IsTerminal, thread, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use tessel_client::{Endpoint, Phase};
use tessel_protocol::{Chain, Height, Time};

use super::archive::{PART_FILE, Part};
use super::fleet::Fleet;
use super::log::{self, Line, Log};
use super::probes::{HostProbe, Sampler};
use super::site::Site;
use crate::caller::Directory;
use crate::gauges::Source;
use crate::load::{Clients, Progress};
use crate::scenario::{Action, Fault};
use crate::{clock, report::write_json, wallets::Wallets};

const TICK: Duration = Duration::from_millis(100);
/// Slots after the last valid one, in which clients can still learn that a transfer has expired.
const EXPIRY_SLOTS: u64 = 2;
/// How much earlier than declared the outside may cut the power.
const OUTSIDE_SLACK_MS: u64 = 10_000;
/// A fault or a row that is later than this is noted in the report.
const NOTABLE_MS: u64 = 500;
/// So is a load average above this for each core, since the figures then say more of the host than of the chain.
const NOTABLE_LOAD: f64 = 1.5;

pub struct Host {
    pub site: Arc<Site>,
    pub chain: Arc<Chain>,
    pub wallets: Arc<Wallets>,
}

impl Host {
    /// Without a `start`, waits for the chain to be live. Returns when the validators were stopped.
    pub fn run(&self, start: Option<Time>, resumed: bool) -> Result<Time> {
        let log = Log::open(&self.site.records.join("host.log"))?;
        let past = start.map_or(Ok(&[][..]), |start| self.join_in(start, resumed, &log))?;
        let mut fleet = Fleet::start(&self.site, past)?;
        let start = match start {
            Some(start) => start,
            None => self.announce(self.await_life(&mut fleet, &log)?)?,
        };
        let progress = Arc::new(Progress::default());
        let clients = self.start_clients(start, Arc::clone(&progress))?;
        super::owners::start(&self.site, &self.chain, start)?;
        let sampler = self.start_sampler(start, &progress)?;

        let mut display = Display::new(start, self.site.scenario.duration_ms());
        let mut faults = self.site.scenario.faults[past.len()..].iter().peekable();
        let (mut latest_fault_ms, mut busiest) = (0, 0.0);
        while clock::now() < self.last_moment(start) && !(clients.is_finished() && self.may_stop(start)) {
            while let Some(fault) = faults.next_if(|fault| start + fault.at_ms() <= clock::now()) {
                latest_fault_ms = clock::now().since(start + fault.at_ms()).max(latest_fault_ms);
                display.say(&format!("{:7.1} s  {}", fault.at_s, fault.action.word()));
                fleet.apply(fault)?;
            }
            fleet.reap(&log)?.iter().for_each(|death| display.say(death));
            display.show(&progress);
            busiest = load_per_core().unwrap_or(0.0).max(busiest);
            let next_fault = faults.peek().map(|fault| clock::until(start + fault.at_ms()));
            thread::sleep(fleet.crowd().into_iter().chain(next_fault).fold(TICK, Duration::min));
        }
        let end = clock::now();
        drop((fleet, display));
        clients.join().map_err(|_| anyhow!("the clients panicked"))??;
        sampler.join().map_err(|_| anyhow!("the sampler panicked"))?;
        self.check_stores(start, end, &log)?;

        let (host, latest_row_ms) = (self.site.host, progress.lateness_ms.load(Relaxed));
        if latest_fault_ms.max(latest_row_ms) > NOTABLE_MS || busiest > NOTABLE_LOAD {
            log.write(&[Line::Note(format!(
                "host {host} was strained: its load reached {busiest:.1} for each core, and it was up to \
                 {latest_fault_ms} ms late with faults and {latest_row_ms} ms with transfers, whose waits include that"
            ))])?;
        }
        Ok(end)
    }

    /// Begins, or begins again, a drill whose start time is given. Returns the faults that it has missed.
    fn join_in(&self, start: Time, resumed: bool, log: &Log) -> Result<&[Fault]> {
        let Site { host, records, .. } = &*self.site;
        let (is_over, late_ms) = (clock::now() >= self.last_moment(start), clock::now().since(start));
        ensure!(!is_over, "the drill is over; any logs in {} can be merged as they are", records.display());
        self.announce(start)?;
        if resumed {
            eprintln!("Carrying on at {} s", late_ms / 1000);
            return Ok(self.past_faults(start));
        }
        if late_ms > 0 {
            log.write(&[Line::Note(format!("host {host} started {late_ms} ms late"))])?;
        }
        Ok(&[])
    }

    /// Tells the validators, and later the merge, when time zero is.
    fn announce(&self, start: Time) -> Result<Time> {
        let Site { layout, host, records, .. } = &*self.site;
        let draft = records.join("draft");
        write_json(&draft, &Part { layout: layout.clone(), host: *host, start })?;
        std::fs::rename(draft, records.join(PART_FILE))?;
        Ok(start)
    }

    /// The faults that a drill which is started again has missed. The power cut that stopped it is
    /// among them, even if that came a little early.
    fn past_faults(&self, start: Time) -> &[Fault] {
        let faults = &self.site.scenario.faults;
        let past = |fault: &Fault| {
            let is_cut =
                fault.outside && matches!(fault.action, Action::Kill { .. } | Action::PowerLoss { .. });
            start + fault.at_ms() <= clock::now() + if is_cut { OUTSIDE_SLACK_MS } else { 0 }
        };
        &faults[..faults.iter().take_while(|fault| past(fault)).count()]
    }

    fn give_up(&self, start: Time) -> Time {
        start + self.site.scenario.end_ms() + EXPIRY_SLOTS * self.chain.slot_ms()
    }

    fn last_moment(&self, start: Time) -> Time {
        self.give_up(start) + 500
    }

    /// Whether all that is left to wait for is the clients. One of many hosts cannot know that.
    fn may_stop(&self, start: Time) -> bool {
        let Site { scenario, layout, .. } = &*self.site;
        let settled = scenario.faults.last().map_or(0, |fault| fault.at_ms() + 7 * self.chain.slot_ms());
        layout.hosts.len() == 1 && clock::now() >= start + scenario.duration_ms().max(settled)
    }

    /// Waits until every honest validator votes and has a final block, and returns a slot's start soon after.
    fn await_life(&self, fleet: &mut Fleet, log: &Log) -> Result<Time> {
        let Site { scenario, layout, logs, .. } = &*self.site;
        let honest = self.chain.validators().filter(|&validator| scenario.is_honest(validator));
        let endpoints = honest.map(|validator| Endpoint::from_address(&layout.url(validator), None));
        let mut waiting = endpoints.collect::<Result<Vec<_>, _>>()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // Every validator checks every other's key, which takes a while when they share a machine.
        let deadline = clock::now() + 60_000 + 30 * self.chain.slot_ms() + 400 * layout.validators as u64;
        eprintln!("Waiting for {} validators to finalize a block", layout.validators);
        while !waiting.is_empty() {
            thread::sleep(TICK * (1 + waiting.len() as u32 / 50));
            if let Some(death) = fleet.reap(log)?.first() {
                bail!("{death}");
            }
            let (count, logs) = (waiting.len(), logs.display());
            ensure!(
                clock::now() < deadline,
                "{count} validators never finalized a block; see their logs in {logs}"
            );
            let unless_live = async |endpoint: Endpoint| {
                let status = endpoint.status().await.ok();
                let live =
                    status.is_some_and(|status| status.phase == Phase::Running && status.height > Height(0));
                (!live).then_some(endpoint)
            };
            let asked = stream::iter(waiting).map(unless_live).buffer_unordered(32);
            waiting = runtime.block_on(asked.filter_map(std::future::ready).collect());
        }
        Ok(self.chain.start_of(self.chain.slot_at(clock::now() + 500) + 1))
    }

    fn start_sampler(&self, start: Time, progress: &Progress) -> Result<thread::JoinHandle<()>> {
        let sampler = Sampler {
            source: Source::Host(self.site.host as u32),
            gauges: progress.gauges.clone(),
            log: Log::open(&self.site.records.join("host-gauges.log"))?,
            start: Arc::new(start.into()),
        };
        let mut probe = HostProbe::default();
        Ok(sampler.start(&self.site.scenario, move |gauges, _| probe.poll(gauges))?)
    }

    fn start_clients(&self, start: Time, progress: Arc<Progress>) -> Result<thread::JoinHandle<Result<()>>> {
        let Site { scenario, layout, host, records, .. } = &*self.site;
        let path = records.join("clients.log");
        let log = Log::open(&path)?;
        let over = |line| if let Line::Over(row) = line { Some(row) } else { None };
        let over: HashSet<u32> = log::read(&path)?.into_iter().filter_map(over).collect();
        let clients = Clients {
            chain: Arc::clone(&self.chain),
            wallets: Arc::clone(&self.wallets),
            directory: Directory::with_second_choices(scenario, &layout.second_choices(scenario, *host)),
            urls: scenario.ids().map(|validator| layout.url(validator)).collect(),
            start,
            last_valid_slot: scenario.last_valid_slot(&self.chain, start),
            give_up: self.give_up(start),
            progress,
        };
        let site = Arc::clone(&self.site);
        Ok(thread::Builder::new().name("signer".into()).spawn(move || {
            let Site { scenario, layout, host, .. } = &*site;
            let client_hosts = layout.client_hosts(scenario);
            let rows = ((0..).zip(scenario.rows(layout.seed))).filter(|(number, row)| {
                client_hosts[layout.host_of(row.node)] == *host && !over.contains(number)
            });
            clients.run(rows, |calls| {
                let lines = calls.iter().flat_map(|(_, call)| {
                    let over = call.is_over().then_some(Line::Over(call.row()));
                    call.answers().map(Line::Answer).chain(call.resent().map(Line::Resent)).chain(over)
                });
                log.write(&lines.collect::<Vec<_>>())
            })
        })?)
    }
}

fn load_per_core() -> Option<f64> {
    let load: f64 = std::fs::read_to_string("/proc/loadavg").ok()?.split(' ').next()?.parse().ok()?;
    Some(load / rayon::current_num_threads() as f64)
}

/// A bar on a terminal, and otherwise a line now and then.
struct Display {
    start: Time,
    bar: Option<ProgressBar>,
    next_line: Time,
}

impl Display {
    fn new(start: Time, duration_ms: u64) -> Self {
        let style = ProgressStyle::with_template("{bar:30} {pos}/{len} s  {msg}").ok();
        let style = style.filter(|_| std::io::stderr().is_terminal());
        let bar = style.map(|style| ProgressBar::new(duration_ms / 1000).with_style(style));
        Self { start, bar, next_line: start }
    }

    fn say(&self, line: &str) {
        match &self.bar {
            Some(bar) => bar.println(line),
            None => eprintln!("{line}"),
        }
    }

    fn show(&mut self, progress: &Progress) {
        let (now, sent, done) = (clock::now(), progress.sent.load(Relaxed), progress.done.load(Relaxed));
        let counts = format!("{sent} transfers sent, {} waiting", sent.saturating_sub(done));
        if let Some(bar) = &self.bar {
            bar.set_position(now.since(self.start) / 1000);
            bar.set_message(counts);
        } else if now >= self.next_line {
            eprintln!("{:7.1} s  {counts}", now.since(self.start) as f64 / 1000.0);
            self.next_line = now + 10_000;
        }
    }
}
