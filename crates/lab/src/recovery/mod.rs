//! The recovery table, which measures promise 5: the time from the network settling until every
//! honest validator has finalized a new block. That one is often justified already, so a run goes on for a minute, and
//! counts as stalling if nothing is final for over five slots in it.

mod row;

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rayon::prelude::*;
use serde::Serialize;

pub use self::row::{Before, Faulty, GIVE_UP_MS, Links, Row, Setting, WALLETS};
use crate::check::{Promise, Violation, recovery_after};
use crate::record::{Fact, Record};
use crate::report::Spread;
use crate::scenario::{Fault, Scenario};
use crate::sim::{Funds, Simulation};

const FIVE_SLOTS_MS: u64 = 20_000;
/// How long a run of the table goes on after it has recovered.
pub const WATCHED_MS: u64 = 60_000;
/// How often a run looks whether it is over.
const GLANCE_MS: u64 = 1_000;
/// How many of a row's slowest seeds are listed.
const LISTED_SEEDS: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    setting: Setting,
    /// How many runs each row gets
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Only these rows
    #[arg(long, value_enum, value_delimiter = ',')]
    before: Vec<Before>,
    #[arg(long, value_enum, value_delimiter = ',')]
    faulty: Vec<Faulty>,
    #[arg(long, value_enum, value_delimiter = ',')]
    network: Vec<Links>,
    /// Also write each run's scenario in OUT, which `sim` replays, with traces, from the same seed
    // It lets a late run be replayed, which has no figure. Off, since it writes a file for each of thousands
    // of runs. Turn it on for the seeds to be traced. See journal/281.
    #[arg(long)]
    scenarios: bool,
    /// Where recovery.json goes
    #[arg(long)]
    out: PathBuf,
}

/// One run.
pub struct Trial {
    pub seed: u64,
    pub recovery_ms: u64,
    /// The longest time after that in which no block became final.
    pub longest_gap_ms: u64,
    /// Promises other than the one measured that did not hold.
    pub violations: Vec<Violation>,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    row: Row,
    runs: usize,
    over_five_slots: usize,
    stalling: usize,
    p50_ms: u64,
    p99_ms: u64,
    max_ms: u64,
    /// Runs that were given up, and are counted as having taken two minutes.
    unrecovered: usize,
    /// The seeds of the runs over five slots, slowest first.
    slowest_seeds: Vec<u64>,
}

/// Prints the table and writes it. Returns whether every run recovered, and kept the other promises.
pub fn run(options: &Options) -> Result<bool> {
    let funds = Funds::new(WALLETS)?;
    fs::create_dir_all(&options.out).with_context(|| format!("cannot make {}", options.out.display()))?;
    println!(
        "before   faulty     network       runs  over 5 slots  stalling   p50 s   p99 s   max s  slowest seeds"
    );
    let (mut lines, mut held) = (Vec::new(), true);
    for row in options.rows() {
        let seeds = options.first_seed..options.first_seed.saturating_add(options.seeds);
        let one = |seed| {
            options
                .write_scenario(row, seed)
                .and_then(|()| trial(row, options.setting, seed, WATCHED_MS, &funds))
        };
        let trials = seeds.into_par_iter().map(one).collect::<Result<Vec<_>>>()?;
        for Trial { seed, violations, .. } in &trials {
            violations
                .iter()
                .for_each(|found| println!("seed {seed} broke {:?}: {}", found.promise, found.detail));
            held &= violations.is_empty();
        }
        let line = Line::new(row, trials);
        println!("{line}");
        held &= line.unrecovered == 0;
        lines.push(line);
        fs::write(options.out.join("recovery.json"), serde_json::to_vec_pretty(&lines)?)?;
    }
    summarize(&lines);
    Ok(held)
}

/// Runs one seed of one row until it has recovered, and then for `watched_ms`, as far as its load lasts.
pub fn trial(row: Row, setting: Setting, seed: u64, watched_ms: u64, funds: &Funds) -> Result<Trial> {
    let scenario = row.scenario(setting, seed);
    let settled = scenario.faults.last().map_or(0, Fault::at_ms);
    let mut simulation = Simulation::new(&scenario, seed, funds, None)?;
    let recovery_ms = (GLANCE_MS..=GIVE_UP_MS).step_by(GLANCE_MS as usize).find_map(|waited| {
        simulation.run_until(settled + waited);
        recovery_after(&scenario, simulation.record(), settled)
    });
    let recovery_ms = recovery_ms.unwrap_or(GIVE_UP_MS);
    let watched = settled + recovery_ms..settled + (recovery_ms + watched_ms).min(GIVE_UP_MS);
    if !watched.is_empty() {
        simulation.run_until(watched.end);
    }
    let longest_gap_ms = longest_gap_ms(&scenario, simulation.record(), watched);
    let mut violations = simulation.finish()?.check().violations;
    violations.retain(|violation| violation.promise != Promise::Recovery);
    Ok(Trial { seed, recovery_ms, longest_gap_ms, violations })
}

/// Between two moments, or a block's first report by an honest validator and the next's.
fn longest_gap_ms(scenario: &Scenario, record: &Record, within: Range<u64>) -> u64 {
    let mut highest = None;
    let firsts =
        record.entries.iter().filter(|it| scenario.is_honest(it.validator)).filter(|it| match &it.fact {
            Fact::Finalized(block) if Some(block.height) > highest => {
                highest = Some(block.height);
                true
            }
            _ => false,
        });
    let times = firsts.map(|it| it.at.since(record.start)).filter(|ms| within.contains(ms));
    let times = Vec::from_iter([within.start].into_iter().chain(times).chain([within.end]));
    times.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap_or_default()
}

impl Options {
    fn rows(&self) -> Vec<Row> {
        fn chosen<T: ValueEnum>(named: &[T]) -> &[T] {
            if named.is_empty() { T::value_variants() } else { named }
        }
        let mut rows = Vec::new();
        for &faulty in chosen(&self.faulty) {
            for &network in chosen(&self.network) {
                rows.extend(chosen(&self.before).iter().map(|&before| Row { before, faulty, network }));
            }
        }
        rows
    }

    fn write_scenario(&self, row: Row, seed: u64) -> Result<()> {
        if self.scenarios {
            let name = format!("{row} {seed}").split_whitespace().collect::<Vec<_>>().join("-");
            row.scenario(self.setting, seed).write(&self.out.join(name))?;
        }
        Ok(())
    }
}

impl Line {
    fn new(row: Row, mut trials: Vec<Trial>) -> Self {
        trials.sort_by_key(|trial| trial.recovery_ms);
        let spread = Spread::of(trials.iter().map(|trial| trial.recovery_ms));
        let over = || trials.iter().rev().take_while(|trial| trial.recovery_ms > FIVE_SLOTS_MS);
        Self {
            row,
            runs: trials.len(),
            over_five_slots: over().count(),
            stalling: trials.iter().filter(|trial| trial.longest_gap_ms > FIVE_SLOTS_MS).count(),
            p50_ms: spread.p50,
            p99_ms: spread.p99,
            max_ms: spread.max,
            unrecovered: over().filter(|trial| trial.recovery_ms >= GIVE_UP_MS).count(),
            slowest_seeds: over().map(|trial| trial.seed).take(LISTED_SEEDS).collect(),
        }
    }
}

impl std::fmt::Display for Line {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { row, runs, over_five_slots, stalling, slowest_seeds, .. } = self;
        let [p50, p99, max] = [self.p50_ms, self.p99_ms, self.max_ms].map(|ms| ms as f64 / 1000.0);
        write!(f, "{row} {runs:6} {over_five_slots:13} {stalling:9} {p50:7.1} {p99:7.1} {max:7.1}")?;
        slowest_seeds.iter().take(3).try_for_each(|seed| write!(f, "  {seed}"))
    }
}

/// The share of runs over five slots, in the three classes that the documents give odds for.
fn summarize(lines: &[Line]) {
    let class = |line: &Line| match (line.row.faulty, line.row.network) {
        (Faulty::None | Faulty::Crash, _) => 0,
        (Faulty::Byzantine, Links::World) => 1,
        (Faulty::Byzantine, _) => 2,
    };
    for (number, name) in
        ["none or crash", "Byzantine, world", "Byzantine, slow links"].into_iter().enumerate()
    {
        let lines = lines.iter().filter(|line| class(line) == number);
        let (runs, over) =
            lines.fold((0, 0), |(runs, over), line| (runs + line.runs, over + line.over_five_slots));
        if runs > 0 {
            println!(
                "{name}: {over} of {runs} runs over five slots ({:.2}%)",
                100.0 * over as f64 / runs as f64
            );
        }
    }
}
