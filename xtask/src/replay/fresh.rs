//! `cargo xtask traces`: runs the scenarios of spec/replay/scenarios, and replays what they wrote.
//!
//! Each runs twice. Real processes show that the program as shipped keeps to the spec. The simulator
//! runs the same on any machine, so every action is exercised however slow this one is.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::run::name_of;
use super::{Run, Trace, replay, tampering};
use crate::checker::Checker;
use crate::shell;

/// The run whose first trace is tampered with. It has both skipped and justified rounds early on.
const TAMPERED: &str = "sim partitioned";
/// The scenarios of spec/replay that only the simulator runs, each with the case that some trace must reach.
const SIMULATED: [(&str, Case); 13] = [
    ("leaping", |run| run.traces.iter().all(has_leapt)),
    ("presuming", |run| has(run, |it| name_of(it) == "presumed")),
    ("quick", |_| true),
    ("epochs", |run| has(run, |it| !it["input"]["Cross"].is_null())),
    ("trailing", |run| has(run, |it| name_of(it) == "disk_replaced")),
    ("trailed", |run| run.traces.iter().all(has_closed_by_a_trailing_block)),
    ("latecomers", |run| run.traces.iter().all(has_closed_by_a_trailing_block)),
    ("seats", has_convicted),
    ("places", has_convicted),
    ("changes", |run| has(run, |it| it["operations"][0]["kind"] == "change")),
    ("haunted", |run| {
        has(run, |it| name_of(it) == "accused" && it["fork"] == false && it["by"]["slots"][1].is_u64())
    }),
    ("numbers", |run| run.traces[0].validator == run.traces[2].validator),
    ("ousting", |run| has(run, |it| name_of(it) == "invalid")),
];

type Case = fn(&Run) -> bool;

#[derive(Clone, Copy)]
pub enum Runner {
    Drill,
    Sim,
}

impl Runner {
    fn name(self) -> &'static str {
        match self {
            Self::Drill => "drill",
            Self::Sim => "sim",
        }
    }
}

/// A built `tessel-lab`.
pub struct Lab(PathBuf);

impl Lab {
    pub fn build(source: &Path, target: &Path) -> Result<Self> {
        let mut cargo = shell::cargo();
        cargo.current_dir(source).args(["build", "--quiet", "--package", "tessel-lab", "--target-dir"]);
        shell::run(cargo.arg(target))?;
        Ok(Self::built_in(target))
    }

    pub fn at_hand(is_built: bool) -> Result<Self> {
        if is_built {
            Ok(Self::built_in(&shell::target()))
        } else {
            Self::build(&shell::root(), &shell::target())
        }
    }

    pub fn built_in(target: &Path) -> Self {
        Self(target.join("debug/tessel-lab"))
    }

    pub fn command(&self, runner: Runner, scenario: &Path) -> Command {
        let mut lab = self.program();
        lab.arg(runner.name()).arg(scenario).args(["--seed", "1"]);
        lab
    }

    /// Gives the rules of seats random operations. `lab` is the program, and nothing more.
    pub fn record_orders(mut lab: Command, seed: u64, out: &Path) -> Result<Run> {
        shell::run(lab.args(["orders", "--seed", &seed.to_string(), "--out"]).arg(out))?;
        Run::read(out)
    }

    pub fn program(&self) -> Command {
        Command::new(&self.0)
    }

    /// Runs a scenario, which leaves its report and traces in `out`. Whether the promises held is for the lab's own
    /// tests to judge: with slots this short a busy machine may be late, which the spec allows.
    pub fn record(lab: &mut Command, out: &Path) -> Result<()> {
        if out.exists() {
            fs::remove_dir_all(out)?;
        }
        let output = lab.arg("--out").arg(out).output().context("could not start tessel-lab")?;
        ensure!(
            out.join("report.json").exists(),
            "{lab:?} failed:\n{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }
}

fn title(runner: Runner, scenario: &Path) -> String {
    format!("{} {}", runner.name(), scenario.file_stem().unwrap_or_default().display())
}

pub fn check(checker: &Checker, is_built: bool) -> Result<()> {
    let lab = Lab::at_hand(is_built)?;
    let mut runs = Vec::new();
    for entry in fs::read_dir(shell::root().join("spec/replay/scenarios"))? {
        let scenario = entry?.path();
        runs.extend([Runner::Drill, Runner::Sim].map(|runner| (runner, scenario.clone())));
    }
    runs.extend(SIMULATED.map(|(it, _)| (Runner::Sim, shell::root().join(format!("spec/replay/{it}.json")))));
    let results = checker.each(&runs, |(runner, scenario)| {
        let title = title(*runner, scenario);
        let out = shell::target().join("spec").join(title.replace(' ', "-"));
        Lab::record(&mut lab.command(*runner, scenario), &out)?;
        let run = Run::read(&out)?;
        let verdicts = replay(checker, &run)?;
        let rejected: Vec<_> = verdicts.iter().filter(|verdict| verdict.rejection.is_some()).collect();
        rejected.iter().for_each(|verdict| println!("{verdict}"));
        let mut passed = vec![rejected.is_empty()];
        if rejected.is_empty() {
            let events: usize = verdicts.iter().map(|verdict| verdict.lines).sum();
            println!("ok      {title}: {} traces, {events} events", verdicts.len());
            let case = SIMULATED.iter().find(|(name, _)| title == format!("sim {name}"));
            ensure!(
                case.is_none_or(|(_, is_reached)| is_reached(&run)),
                "{title} no longer reaches its case"
            );
            if title == TAMPERED {
                passed.push(tampering::check(checker, &run)?);
            }
        }
        Ok((passed, kinds(&run)))
    })?;
    let (passed, kinds): (Vec<_>, Vec<_>) = results.into_iter().unzip();
    let is_covered = covers_everything(&kinds.into_iter().flatten().collect())?;
    shell::conclude("traces", passed.into_iter().flatten().chain([is_covered]))
}

fn has(run: &Run, is_wanted: impl Fn(&Value) -> bool) -> bool {
    run.traces.iter().flat_map(Trace::events).any(is_wanted)
}

fn has_convicted(run: &Run) -> bool {
    has(run, |it| it["operations"].as_array().into_iter().flatten().any(|it| it["kind"] == "accuse"))
}

fn has_closed_by_a_trailing_block(trace: &Trace) -> bool {
    let mut pairs = trace.events().zip(trace.events().skip(1));
    pairs.any(|(a, b)| [a, b].map(name_of) == ["finalized", "closed"] && a["checkpoint"] != b["checkpoint"])
}

/// A node is rooted at each start and snapshot, and otherwise only by a leap.
fn has_leapt(trace: &Trace) -> bool {
    // A start is two steps of the spec.
    let events = || trace.events().filter(|event| event["step"] != 2);
    let count = |names: &[&str]| events().filter(|event| names.contains(&name_of(event))).count();
    count(&["rooted"]) > count(&["started", "skipped"])
}

/// The names of a run's events, and of its rules' inputs and actions.
fn kinds(run: &Run) -> BTreeSet<String> {
    let mut kinds = BTreeSet::new();
    for event in run.traces.iter().flat_map(|trace| trace.events()) {
        let variants = event["actions"].as_array().into_iter().flatten().chain([&event["input"]]);
        let names = variants.filter_map(|it| it.as_str().or_else(|| Some(it.as_object()?.keys().next()?)));
        kinds.extend(names.map(str::to_owned));
        kinds.insert(name_of(event).to_owned());
    }
    kinds
}

/// The kinds of event, input and action for which Replay.tla has a case.
pub fn cases() -> Result<BTreeSet<String>> {
    let module = fs::read_to_string(shell::root().join("spec/replay/Replay.tla"))?;
    let cases = ["line.event = \"", "name = \"", "input[1] = \""].map(|before| module.split(before).skip(1));
    Ok(cases.into_iter().flatten().filter_map(|rest| Some(rest.split('"').next()?.to_owned())).collect())
}

fn covers_everything(kinds: &BTreeSet<String>) -> Result<bool> {
    let cases = cases()?;
    let missed: Vec<_> = cases.iter().filter(|case| !kinds.contains(*case)).collect();
    match missed.is_empty() {
        true => println!("ok      all {} kinds of event, input and action occur", cases.len()),
        false => println!("FAILED  no run has any of {missed:?}"),
    }
    Ok(missed.is_empty())
}
