//! `time.md`: where a drill's time went, with a column for each phase of its load.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::ops::Range;

use tessel_protocol::{Time, ValidatorId};

use super::breakdown::{Journeys, Legs, Progress};
use super::distance::Limits;
use super::figures::wait_ms;
use super::gauges::Stretch;
use super::{Figures, NEVER_MS, Report, Spread, Subject};
use crate::conditions::Conditions;
use crate::gauges::{HOST_STATES, Source};
use crate::scenario::{Network, REGIONS};

/// Hosts are put in classes that begin at these percentages of stolen time.
const STOLEN_CLASSES: [u32; 4] = [0, 5, 15, 30];
const LAGGARDS_SHOWN: usize = 5;
/// A gauge that stays below this many ms a second is left to `gauges.csv`.
const LEAST_MS: f64 = 0.5;

struct Phase<'a> {
    subject: &'a Subject<'a>,
    name: &'a str,
    span_ms: Range<u64>,
    figures: &'a Figures,
    progress: Progress,
    gauges: Stretch<'a>,
    /// By host, its percentage of time in each of [`HOST_STATES`].
    hosts: BTreeMap<u32, [f64; HOST_STATES.len()]>,
}

struct Page<'a> {
    text: String,
    phases: Vec<Phase<'a>>,
}

pub(super) fn page(subject: &Subject, report: &Report, journeys: &Journeys) -> String {
    let named = subject.phases().zip(&report.phases).map(|((name, span), it)| (name, span, &it.figures));
    let whole =
        report.phases.is_empty().then(|| ("The load", 0..subject.scenario.duration_ms(), &report.whole));
    let phases = named.chain(whole).map(|(name, span, it)| Phase::new(subject, journeys, name, span, it));
    let mut page = Page { text: String::new(), phases: phases.collect() };
    let hosts = BTreeSet::from_iter(&subject.record.hosts).len();
    page.say(&format!(
        "# Where the time went: {}\n\nValidators: {}. Hosts: {hosts}. Seed: {}. Violations: {}.",
        report.scenario,
        report.validators,
        report.seed,
        report.violations.len()
    ));
    page.waits();
    page.blocks();
    page.hosts();
    page.validators();
    page.laggards();
    page.text
}

impl<'a> Page<'a> {
    fn say(&mut self, line: &str) {
        _ = writeln!(self.text, "{line}");
    }

    fn table(&mut self, title: &str, legend: &str) {
        self.say(&format!("\n## {title}\n\n{legend}\n"));
        self.row("", |phase| Some(phase.name.replace('|', "\\|")));
        self.say(&format!("|{}", "---|".repeat(self.phases.len() + 1)));
    }

    /// A row that no phase has a value for is left out.
    fn row(&mut self, label: &str, cell: impl Fn(&Phase<'a>) -> Option<String>) {
        let cells = Vec::from_iter(self.phases.iter().map(cell));
        if cells.iter().any(Option::is_some) {
            let cells = Vec::from_iter(cells.into_iter().map(Option::unwrap_or_default));
            self.say(&format!("| {label} | {} |", cells.join(" | ")));
        }
    }

    fn waits(&mut self) {
        self.table(
            "The wait",
            "Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances \
             between the honest validators that were up in the middle of it.",
        );
        self.row("Offered a second", |it| Some(it.per_second(it.figures.transfers.submitted)));
        self.row("Paid a second", |it| {
            let (span, fates) = (it.span(), it.subject.verdict.fates.iter());
            Some(it.per_second(
                fates.filter(|fate| fate.receipt.is_some_and(|it| span.contains(&it.at))).count(),
            ))
        });
        self.row("Without a receipt", |it| {
            Some((it.figures.transfers.submitted - it.figures.transfers.finalized).to_string())
        });
        self.row("**The wait**", |it| Some(format!("**{}**", pair(it.figures.wait_ms))));
        let both = |[p50, p99]: [u64; 2]| format!("{p50} / {p99}");
        self.row("Limit: three votes through a hub", |it| Some(both(it.limits()?.through_a_hub)));
        self.row("Limit: any three votes", |it| Some(both(it.limits()?.any_three_votes)));
        let legs = |legs: &Legs| [legs.due_to_cut_ms, legs.cut_to_reported_ms, legs.reported_to_verified_ms];
        let names =
            ["until its block is cut", "until its node reports the block", "until the receipt is verified"];
        for (whose, is_slowest) in [("A paid transfer", false), ("The slowest 1%", true)] {
            for (leg, name) in names.iter().enumerate() {
                self.row(&format!("{whose}, {name}"), |it| {
                    let all = it.figures.breakdown.as_ref()?;
                    Some(pair(legs(if is_slowest { &all.slowest_transfers } else { &all.transfers })[leg]))
                });
            }
        }
    }

    fn blocks(&mut self) {
        self.table(
            "A block's stages",
            "These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done \
             so, in the median block. How many they were is in brackets.",
        );
        let stages =
            BTreeSet::from_iter(self.phases.iter().flat_map(|it| it.progress.stages.keys().copied()));
        for stage in stages {
            self.row(&format!("{stage:?}"), |it| {
                let [half, most, last, count] = it.progress.stages.get(&stage)?;
                Some(format!("{half}, {most}, {last} ({count})"))
            });
        }
        self.row("Between cuts, p50 / p99", |it| Some(pair(it.figures.breakdown.as_ref()?.between_cuts_ms)));
        self.row("Transfers, p50 / p99", |it| Some(pair(it.figures.breakdown.as_ref()?.block_transfers)));
    }

    fn hosts(&mut self) {
        self.table(
            "What the hosts did",
            "These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. \
             `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.",
        );
        for (place, state) in HOST_STATES.iter().enumerate() {
            self.row(state, |it| {
                let [median, most, top] = ranks(it.hosts.values().map(|shares| shares[place]).collect())?;
                Some(format!("{median:.0}, {most:.0}, {top:.0}"))
            });
        }
        self.row("The lab's clients, ms a second", |it| it.mean_and_most("client_thread_us.all", 1e-3));
        self.row("They sent late, p50 / p99 ms", |it| {
            let late = it.gauges.all("from_due_ms.sent")?;
            Some(format!("{} / {}", late.percentile(50), late.percentile(99)))
        });
    }

    fn validators(&mut self) {
        self.table(
            "What a validator did",
            "Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over \
             the threads of one name. Threads named `lab-` are the drill's own.",
        );
        self.row("**All threads run**", |it| it.mean_and_most("thread_us.all", 1e-3));
        self.family("thread_us.", |name| format!("`{name}` runs"));
        self.row("Threads too brief to name run", |it| {
            let named = it.gauges.members("thread_us.").filter(|&name| name != "all");
            let named: f64 = named.filter_map(|name| Some(it.rates(&format!("thread_us.{name}"))?.0)).sum();
            Some(format!("{:.0}", (it.rates("thread_us.all")?.0 - named).max(0.0) / 1e3))
        });
        self.family("thread_wait_us.", |name| format!("`{name}` waits for a core"));
        for name in ["core", "udp-receive", "udp-send", "lanes", "api"] {
            let gauge = format!("thread_turns.{name}");
            self.row(&format!("Times a second that `{name}` gets a core"), |it| {
                it.mean_and_most(&gauge, 1.0)
            });
        }
        self.family("sync_us.", |name| format!("Syncing: {name}"));
        self.family("job_us.", |name| format!("Job: {name}"));
        self.family("step_us.", |name| format!("Step: {name}"));
        self.family("lab_us.", |name| format!("The lab, on the core thread: {name}"));
        for way in ["sent", "received"] {
            self.row(&format!("Mbit/s {way}"), |it| {
                it.mean_and_most(&format!("counted.udp_{way}_bytes"), 8e-6)
            });
            self.row(&format!("Datagrams {way} a second"), |it| {
                it.mean_and_most(&format!("counted.udp_{way}_datagrams"), 1.0)
            });
        }
        self.row("Most memory, MB", |it| Some(it.figures.validator.rss_mb_max.to_string()));
    }

    /// A row for each member of a family of times, the greatest first.
    fn family(&mut self, prefix: &str, label: impl Fn(&str) -> String) {
        let members = BTreeSet::from_iter(self.phases.iter().flat_map(|it| it.gauges.members(prefix)));
        let most_ms = |name: &str| {
            let means = self.phases.iter().filter_map(|it| it.rates(&format!("{prefix}{name}")));
            means.map(|(mean, _)| mean / 1e3).fold(0.0, f64::max)
        };
        let mut members = Vec::from_iter(members.into_iter().map(|name| (most_ms(name), name)));
        members.retain(|&(ms, name)| ms >= LEAST_MS && name != "all");
        members.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (_, name) in members {
            self.row(&label(name), |it| it.mean_and_most(&format!("{prefix}{name}"), 1e-3));
        }
    }

    fn laggards(&mut self) {
        self.table(
            "Who was last",
            "These had the most places among the last 1% of the validators to report a block.",
        );
        for rank in 0..LAGGARDS_SHOWN {
            self.row(&(rank + 1).to_string(), |it| it.laggards().into_iter().nth(rank));
        }
        self.table(
            "The wait, by the time stolen from the host where a transfer entered",
            "Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.",
        );
        let classes =
            Vec::from_iter(self.phases.iter().map(|it| (it.span_ms.start, it.waits_by_stolen_time())));
        for (class, least) in STOLEN_CLASSES.iter().enumerate() {
            let label = STOLEN_CLASSES
                .get(class + 1)
                .map_or(format!("{least}% or more"), |to| format!("{least} to {to}%"));
            self.row(&label, |it| {
                classes.iter().find(|(from, _)| *from == it.span_ms.start)?.1[class].clone()
            });
        }
    }
}

impl<'a> Phase<'a> {
    fn new(
        subject: &'a Subject,
        journeys: &Journeys,
        name: &'a str,
        span_ms: Range<u64>,
        figures: &'a Figures,
    ) -> Self {
        let span = subject.record.start + span_ms.start..subject.record.start + span_ms.end;
        let gauges = Stretch::of(&subject.record.readings, &span);
        let mut hosts = BTreeMap::<_, [f64; HOST_STATES.len()]>::new();
        for (place, state) in HOST_STATES.iter().enumerate() {
            for (source, rate) in gauges.rates(&format!("host_us.{state}")) {
                hosts.entry(source.number()).or_default()[place] = rate;
            }
        }
        for rates in hosts.values_mut() {
            let sum = rates.iter().sum::<f64>().max(1.0);
            *rates = rates.map(|rate| 100.0 * rate / sum);
        }
        Self { subject, name, span_ms, figures, progress: journeys.progress(&span), gauges, hosts }
    }

    fn span(&self) -> Range<Time> {
        self.subject.record.start + self.span_ms.start..self.subject.record.start + self.span_ms.end
    }

    fn per_second(&self, count: usize) -> String {
        format!(
            "{:.0}",
            1e3 * count as f64 / self.span_ms.end.saturating_sub(self.span_ms.start).max(1) as f64
        )
    }

    fn limits(&self) -> Option<Limits> {
        let (scenario, middle) = (self.subject.scenario, self.span_ms.start.midpoint(self.span_ms.end));
        let (mut conditions, mut voters) = (Conditions::new(scenario), [0; REGIONS.len()]);
        scenario.faults.iter().filter(|it| it.at_ms() <= middle).for_each(|it| conditions.apply(&it.action));
        for validator in scenario.ids().take(scenario.validators) {
            let lot = conditions.of(validator);
            voters[Network::region(validator, scenario.validators)] +=
                usize::from(scenario.is_honest(validator) && !lot.down && !lot.paused);
        }
        Limits::of(scenario.network, voters, scenario.quorum())
    }

    /// A gauge's sum in a second: the mean and the highest, among hosts or honest validators.
    fn rates(&self, gauge: &str) -> Option<(f64, f64)> {
        let is_hostile =
            |source| matches!(source, Source::Validator(it) if !self.subject.scenario.is_honest(it));
        let rates = Vec::from_iter(self.gauges.rates(gauge).filter(|it| !is_hostile(it.0)).map(|it| it.1));
        Some((rates.iter().sum::<f64>() / rates.len() as f64, rates.iter().copied().reduce(f64::max)?))
    }

    fn mean_and_most(&self, gauge: &str, scale: f64) -> Option<String> {
        let (mean, most) = self.rates(gauge)?;
        let decimals = usize::from(mean * scale < 10.0);
        Some(format!("{:.decimals$} ({:.decimals$})", mean * scale, most * scale))
    }

    fn host_of(&self, validator: ValidatorId) -> Option<u32> {
        self.subject.record.hosts.get(validator.index()).copied()
    }

    fn share(&self, validator: ValidatorId, state: &str) -> Option<f64> {
        Some(self.hosts.get(&self.host_of(validator)?)?[HOST_STATES.iter().position(|&it| it == state)?])
    }

    /// Hosts, or on one host validators.
    fn laggards(&self) -> Vec<String> {
        let Subject { scenario, record, .. } = self.subject;
        let mut places = BTreeMap::<_, (ValidatorId, Vec<u64>)>::new();
        for &(validator, ms) in &self.progress.last {
            let who = match self.host_of(validator).filter(|_| record.is_of_many_hosts()) {
                Some(host) => format!("Host {host}"),
                None => format!("Validator {validator}"),
            };
            places.entry(who).or_insert((validator, Vec::new())).1.push(ms.into());
        }
        let mut places = Vec::from_iter(places);
        places.sort_by_key(|(_, (_, times))| std::cmp::Reverse(times.len()));
        let describe = |(who, (validator, times)): (String, (ValidatorId, Vec<u64>))| {
            let region = REGIONS[Network::region(validator, scenario.validators)].0;
            let place =
                if scenario.network == Network::World { format!(" in {region}") } else { String::new() };
            let (percent, ms) = (100 * times.len() / self.progress.last.len(), Spread::of(times).p50);
            let shares = ["stolen", "idle"].map(|state| {
                self.share(validator, state).map_or(String::new(), |it| format!(", {it:.0}% {state}"))
            });
            format!("{who}{place}: {percent}% of them, after {ms} ms{}", shares.concat())
        };
        places.into_iter().take(LAGGARDS_SHOWN).map(describe).collect()
    }

    fn waits_by_stolen_time(&self) -> [Option<String>; STOLEN_CLASSES.len()] {
        let Subject { scenario, record, .. } = self.subject;
        let class = |node| {
            Some(self.share(node, "stolen")?)
                .and_then(|it| STOLEN_CLASSES.iter().rposition(|&least| it >= least.into()))
        };
        let classes = Vec::from_iter(scenario.ids().map(class));
        let mut waits = STOLEN_CLASSES.map(|_| Vec::new());
        for fate in self.subject.fates_due(&self.span_ms) {
            if let Some(class) = classes[fate.row.node.index()] {
                waits[class].extend(wait_ms(fate, record.start));
            }
        }
        let Spread { count, p99, .. } = self.figures.wait_ms;
        let slowest = waits.each_ref().map(|waits| waits.iter().filter(|&&ms| ms >= p99).count());
        let all_slowest = slowest.iter().sum::<usize>().max(1);
        std::array::from_fn(|class| {
            let own = Some(Spread::of(std::mem::take(&mut waits[class]))).filter(|it| it.count > 0)?;
            let (of_all, of_slowest) =
                (100.0 * own.count as f64 / count as f64, 100 * slowest[class] / all_slowest);
            Some(format!("{}; {of_all:.1}%, {of_slowest}%", pair(own)))
        })
    }
}

fn pair(spread: Spread) -> String {
    [spread.p50, spread.p99]
        .map(|ms| if ms == NEVER_MS { "never".into() } else { ms.to_string() })
        .join(" / ")
}

/// The median, the 90th percentile and the highest, by nearest rank.
pub(super) fn ranks<T: PartialOrd + Copy>(mut values: Vec<T>) -> Option<[T; 3]> {
    values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
    let at = |percent: usize| values.get((values.len() * percent).div_ceil(100).checked_sub(1)?).copied();
    Some([at(50)?, at(90)?, at(100)?])
}
