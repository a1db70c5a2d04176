//! What a run writes: `report.json`, `outcomes.csv`, `blocks.csv`, `returns.csv`, `gauges.csv`, `time.md`, `genesis.json`, `evidence/` and `timeline.svg`.

mod breakdown;
mod distance;
mod figures;
mod gauges;
mod plot;
mod returns;
mod time;

use std::collections::{BTreeSet, HashMap};
use std::{fmt, fs, ops::Range, path::Path};

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::Serialize;
use tessel_protocol::{Chain, Rules, Slot, Time, ValidatorId};

use self::breakdown::Journeys;
pub use self::figures::{Counts, Extra, Figures, NEVER_MS, Spread};
use self::returns::{ReturnFigures, Returns};
use crate::check::{Fate, Outcome, Verdict, Violation, check};
use crate::record::{Block, Fact, Record};
use crate::scenario::{Scenario, ms, seats::node_of};
use crate::wallets::Wallets;

#[derive(Debug, Clone, Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub validators: usize,
    pub violations: Vec<Violation>,
    /// The figures for as long as the load lasted.
    #[serde(flatten)]
    pub whole: Figures,
    pub recoveries_ms: Vec<u64>,
    /// From each later start of an honest validator to its first vote.
    pub rejoin_ms: Spread,
    pub returns: ReturnFigures,
    pub forked: bool,
    pub culprits: Vec<ValidatorId>,
    pub epochs: Vec<EpochFigures>,
    pub phases: Vec<PhaseFigures>,
    pub notes: Vec<String>,
}

#[derive(Debug, Clone, Serialize)]
pub struct EpochFigures {
    pub number: u32,
    /// When an honest validator first entered it.
    pub from_s: f64,
    /// By the scenario's numbers, which a rotation keeps.
    pub members: BTreeSet<ValidatorId>,
    pub blocks_per_slot: u8,
    pub slot_bytes: u32,
    pub rules: Rules,
}

#[derive(Debug, Clone, Serialize)]
pub struct PhaseFigures {
    pub name: String,
    #[serde(flatten)]
    pub figures: Figures,
}

/// A record, with all that is needed to read it.
struct Subject<'a> {
    scenario: &'a Scenario,
    chain: &'a Chain,
    record: &'a Record,
    verdict: &'a Verdict<'a>,
}

/// Checks a run, writes its files and prints a summary. Returns whether every promise held.
pub fn write(
    out: &Path,
    scenario: &Scenario,
    chain: &Chain,
    wallets: &Wallets,
    record: &Record,
) -> Result<bool> {
    let verdict = check(scenario, chain, wallets, record);
    let subject = Subject { scenario, chain, record, verdict: &verdict };
    let journeys = Journeys::of(&subject);
    let report = subject.report(&journeys);
    subject
        .write_files(out, &report, &journeys)
        .with_context(|| format!("cannot write the report in {}", out.display()))?;
    println!("{report}The report is in {}", out.display());
    Ok(report.violations.is_empty())
}

impl Report {
    pub fn new(scenario: &Scenario, chain: &Chain, record: &Record, verdict: &Verdict) -> Self {
        let subject = Subject { scenario, chain, record, verdict };
        subject.report(&Journeys::of(&subject))
    }
}

#[derive(Serialize)]
struct OutcomeLine {
    row: u32,
    due_ms: u32,
    answered_ms: Option<u64>,
    outcome: Outcome,
    slot: Option<Slot>,
}

impl Subject<'_> {
    /// When a block was due.
    fn time_of(&self, block: &Block) -> Time {
        self.verdict.history.epochs.time_of(block)
    }

    /// Each one's name, and its stretch of the scenario's time.
    fn phases(&self) -> impl Iterator<Item = (&str, Range<u64>)> {
        let scenario = self.scenario;
        let ends = scenario.phases.iter().skip(1).map(|phase| ms(phase.at_s)).chain([scenario.duration_ms()]);
        scenario.phases.iter().zip(ends).map(|(phase, end)| (&*phase.name, ms(phase.at_s)..end))
    }

    /// The last phase also has the rows that are due as the load ends.
    fn is_due(&self, fate: &Fate, span_ms: &Range<u64>) -> bool {
        let at_ms = u64::from(fate.row.at_ms);
        span_ms.start <= at_ms && (at_ms < span_ms.end || span_ms.end >= self.scenario.duration_ms())
    }

    fn fates_due(&self, span_ms: &Range<u64>) -> impl Iterator<Item = &Fate<'_>> {
        self.verdict.fates.iter().filter(|fate| self.is_due(fate, span_ms))
    }

    fn report(&self, journeys: &Journeys) -> Report {
        let Self { scenario, record, verdict, .. } = self;
        let phases = Vec::from_iter(self.phases()).into_par_iter().map(|(name, span_ms)| PhaseFigures {
            name: name.into(),
            figures: Figures::of(self, journeys, span_ms),
        });
        let (whole, phases) =
            rayon::join(|| Figures::of(self, journeys, 0..scenario.duration_ms()), || phases.collect());
        let unknown =
            scenario.unknown.keys().map(|field| format!("the scenario's field `{field}` was ignored"));
        let returns = Returns::of(self);
        Report {
            scenario: scenario.name.clone(),
            seed: record.seed,
            validators: scenario.validators,
            violations: verdict.violations.clone(),
            whole,
            recoveries_ms: verdict.recoveries_ms.clone(),
            rejoin_ms: returns.until_first_vote_ms(),
            returns: returns.figures(),
            forked: verdict.history.fork.is_some(),
            culprits: verdict.culprits.clone(),
            epochs: self.epochs(),
            phases,
            notes: record.notes.iter().chain(&verdict.notes).cloned().chain(unknown).collect(),
        }
    }

    /// After a fork, those of every branch.
    fn epochs(&self) -> Vec<EpochFigures> {
        let mut began = HashMap::from([(self.chain.origin(), self.record.start)]);
        for entry in self.record.entries.iter().filter(|entry| self.scenario.is_honest(entry.validator)) {
            if let Fact::Entered { origin, .. } = entry.fact {
                began.entry(origin).and_modify(|at| *at = entry.at.min(*at)).or_insert(entry.at);
            }
        }
        let figures = |chain: &Chain| {
            Some(EpochFigures {
                number: chain.epoch().number,
                from_s: began.get(&chain.origin())?.since(self.record.start) as f64 / 1_000.0,
                members: chain
                    .members()
                    .iter()
                    .map(|(seat, it)| self.scenario.number_of(node_of(seat, it)))
                    .collect(),
                blocks_per_slot: chain.parameters().blocks_per_slot,
                slot_bytes: chain.parameters().slot_bytes,
                rules: chain.rules(),
            })
        };
        self.verdict.history.epochs.chains().filter_map(figures).collect()
    }

    fn write_gauges(&self, path: &Path) -> Result<()> {
        let (mut table, Record { start, readings, .. }) = (csv::Writer::from_path(path)?, self.record);
        for (name, ms) in [("", 0..self.scenario.duration_ms())].into_iter().chain(self.phases()) {
            let stretch = gauges::Stretch::of(readings, &(*start + ms.start..*start + ms.end));
            stretch.lines(name).try_for_each(|line| table.serialize(line))?;
        }
        Ok(table.flush()?)
    }

    fn write_files(&self, out: &Path, report: &Report, journeys: &Journeys) -> Result<()> {
        fs::create_dir_all(out.join("evidence"))?;
        journeys.write(self, &out.join("blocks.csv"))?;
        Returns::of(self).write(self.record.start, &out.join("returns.csv"))?;
        if !self.record.readings.is_empty() {
            self.write_gauges(&out.join("gauges.csv"))?;
            fs::write(out.join("time.md"), time::page(self, report, journeys))?;
        }
        write_json(&out.join("report.json"), report)?;
        write_json(&out.join("genesis.json"), self.chain.genesis())?;
        let epochs = &self.verdict.history.epochs;
        for (holder, evidence) in self.record.evidence.iter().filter(|(id, _)| self.scenario.is_honest(*id)) {
            write_json(&out.join(format!("evidence/{holder}.json")), &epochs.for_saving(evidence))?;
        }
        let mut table = csv::WriterBuilder::new().has_headers(false).from_path(out.join("outcomes.csv"))?;
        table.write_record(["row", "due_ms", "answered_ms", "outcome", "slot"])?;
        let reported = self.record.entries.iter().filter_map(|entry| match &entry.fact {
            Fact::Finalized(block) => Some(block),
            _ => None,
        });
        let stored = self.record.executions.iter().map(|execution| &execution.block);
        let slots: HashMap<_, _> =
            reported.chain(stored).map(|block| (block.checkpoint, epochs.slot_of(block))).collect();
        for fate in &self.verdict.fates {
            let (outcome, answer) = fate.outcome();
            let answered_ms = answer.map(|answer| answer.at.since(self.record.start));
            let slot = fate.place().and_then(|(block, _)| slots.get(&block)).copied();
            table.serialize(OutcomeLine {
                row: fate.number,
                due_ms: fate.row.at_ms,
                answered_ms,
                outcome,
                slot,
            })?;
        }
        table.flush()?;
        Ok(fs::write(out.join("timeline.svg"), plot::timeline(self))?)
    }
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {} validators, seed {}", self.scenario, self.validators, self.seed)?;
        write!(f, "{}", self.whole)?;
        for PhaseFigures { name, figures } in &self.phases {
            write!(f, "Phase {name}\n{figures}")?;
        }
        for (old, new) in self.epochs.iter().zip(self.epochs.iter().skip(1)) {
            let &EpochFigures { number, from_s, blocks_per_slot, slot_bytes, rules, .. } = new;
            if (old.blocks_per_slot, old.slot_bytes, old.rules) != (blocks_per_slot, slot_bytes, rules) {
                writeln!(
                    f,
                    "From epoch {number}, at {from_s} s: rules {rules}, and {blocks_per_slot} blocks and {slot_bytes} bytes in a slot"
                )?;
            }
            for (verb, from, to) in
                [("joined", &new.members, &old.members), ("left", &old.members, &new.members)]
            {
                let changed = Vec::from_iter(from.difference(to).map(|it| it.0));
                if !changed.is_empty() {
                    writeln!(f, "From epoch {number}, at {from_s} s: {changed:?} {verb}")?;
                }
            }
        }
        if !self.recoveries_ms.is_empty() {
            writeln!(f, "Recoveries: {:?} ms", self.recoveries_ms)?;
        }
        if self.rejoin_ms.count > 0 {
            writeln!(f, "From restart to first vote: {}\n  p50/p99 ms  {}", self.rejoin_ms, self.returns)?;
        }
        if self.forked || !self.culprits.is_empty() {
            let fork = if self.forked { "The chain forked" } else { "No fork among honest validators" };
            writeln!(f, "{fork}, and the evidence convicts {} validators", self.culprits.len())?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "Note: {note}"))?;
        for Violation { promise, detail } in &self.violations {
            writeln!(f, "VIOLATION of {promise:?}: {detail}")?;
        }
        if self.violations.is_empty() {
            writeln!(f, "Every promise held.")?;
        }
        Ok(())
    }
}
