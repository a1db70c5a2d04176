//! The checks that hold the code to the spec, run on a mutant.
//!
//! Each is a program that writes the same files every time. Where a mutant leaves them as they were, the spec
//! accepts them as it did, and TLC need not run.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};

use super::running::Program;
use crate::checker::Checker;
use crate::replay::fresh::{self, Lab, Runner};
use crate::replay::random::Options;
use crate::replay::{Judge, Run, Trace};
use crate::{proof, shell};

/// Of a scenario's traces, the one that changes first is replayed this far past the change. They are replayed together
/// only if they have a new kind of event. These savings can only miss a rejection.
const LINES_AFTER: usize = 2_500;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Definitions,
    Rules,
    Scenario,
}

pub struct Witness {
    kind: Kind,
    program: Program,
    /// What it wrote with no mutant.
    sound: PathBuf,
    events: BTreeSet<String>,
}

/// The cheapest first.
pub fn all(checker: &Checker, target: &Path, scratch: &Path) -> Result<Vec<Witness>> {
    let mut cases = Command::new(target.join("debug/xtask"));
    let behaviours = scratch.join("signatures.json");
    fs::write(&behaviours, serde_json::to_vec(&proof::Generated::by(checker)?)?)?;
    cases.arg("cases").arg(behaviours);
    let mut driver = Command::new(target.join("debug/examples/random_inputs"));
    driver.args(Options::USUAL.arguments());
    let mut commands =
        vec![(Kind::Definitions, "proof".to_owned(), cases), (Kind::Rules, "compare".into(), driver)];
    let mut scenarios = Vec::from_iter(fs::read_dir(shell::root().join("spec/replay/scenarios"))?.flatten());
    scenarios.sort_by_key(|scenario| scenario.metadata().map(|it| it.len()).ok());
    for scenario in scenarios.iter().map(fs::DirEntry::path) {
        let mut lab = Lab::built_in(target).command(Runner::Sim, &scenario);
        lab.arg("--out");
        commands.push((Kind::Scenario, scenario.file_stem().unwrap_or_default().display().to_string(), lab));
    }
    let witness = |(kind, name, command): (Kind, String, Command)| {
        let sound = scratch.join("sound").join(&name);
        _ = fs::remove_dir_all(&sound);
        let program = Program::measure(name.clone(), command, Some(&sound), Duration::from_secs(60))?;
        Ok(Witness {
            events: events_of(&sound)?,
            kind,
            program: program.with_context(|| format!("{name} fails with no mutant"))?,
            sound,
        })
    };
    commands.into_iter().map(witness).collect()
}

/// Why the first check to fail with the mutant does, if any does.
pub fn objection(checker: &Checker, witnesses: &[Witness], mutant: usize) -> Result<Option<String>> {
    let mut events = BTreeSet::new();
    for witness in witnesses {
        if !witness.program.reaches(mutant) {
            events.extend(witness.events.clone());
            continue;
        }
        let scratch = tempfile::tempdir()?;
        let out = scratch.path().join("out");
        // The lab also fails when its own checker objects, which is no merit of the spec's.
        let has_ended =
            witness.program.succeeds_with(mutant, Some(&out))? || out.join("report.json").exists();
        let why = if has_ended { witness.judge(checker, &out)? } else { Some("fails or hangs".into()) };
        if let Some(why) = why {
            return Ok(Some(format!("{}: {why}", witness.program.name)));
        }
        events.extend(events_of(&out)?);
    }
    // As in `cargo xtask traces`.
    let missed = witnesses
        .iter()
        .flat_map(|witness| &witness.events)
        .find(|&event| !events.contains(event) && event != "distrusted");
    Ok(missed.map(|event| format!("no scenario has the event {event}")))
}

impl Witness {
    fn judge(&self, checker: &Checker, out: &Path) -> Result<Option<String>> {
        match self.kind {
            Kind::Definitions => {
                let is_same =
                    fs::read(out.join(proof::TLA_CASES))? == fs::read(self.sound.join(proof::TLA_CASES))?;
                Ok((!is_same && !proof::agrees(checker, out)?).then(|| "the definitions differ".into()))
            }
            Kind::Rules => {
                let chains = fs::read_dir(&self.sound)?.flatten().map(|chain| chain.file_name());
                let changes = chains.map(|chain| first_change(&self.sound.join(&chain), &out.join(&chain)));
                let change = changes.collect::<Result<Vec<_>>>()?.into_iter().flatten().min();
                change.map_or(Ok(None), |(line, file)| rejection(checker, Judge::Equal, &file, line + 1))
            }
            Kind::Scenario => {
                let Some((line, file)) = first_change(&self.sound, out)? else { return Ok(None) };
                let alone = rejection(checker, Judge::Node, &file, line + LINES_AFTER)?;
                let has_news = !events_of(out)?.is_subset(&self.events);
                let together =
                    || first_rejection(Run::read(out).and_then(|run| Judge::Together.judge(checker, &run)));
                Ok(alone.or_else(|| has_news.then(together)?))
            }
        }
    }
}

/// The kinds of event in a run's traces that Replay.tla has a case for.
fn events_of(out: &Path) -> Result<BTreeSet<String>> {
    let (cases, mut events) = (fresh::cases()?, BTreeSet::new());
    for entry in fs::read_dir(out.join("traces")).into_iter().flatten().flatten() {
        let trace = fs::read_to_string(entry.path())?;
        let names = trace.lines().filter_map(|line| line.split_once("\"event\":\"")?.1.split('"').next());
        events.extend(BTreeSet::from_iter(names).into_iter().map(String::from));
    }
    events.retain(|event| cases.contains(event) || event == "distrusted");
    Ok(events)
}

/// The trace that changes soonest, and the line at which it does.
fn first_change(sound: &Path, out: &Path) -> Result<Option<(usize, PathBuf)>> {
    let mut changes = Vec::new();
    for entry in fs::read_dir(sound.join("traces"))?.flatten() {
        let file = out.join("traces").join(entry.file_name());
        let (sound, changed) = (fs::read_to_string(entry.path())?, fs::read_to_string(&file)?);
        if sound != changed {
            changes.push((sound.lines().zip(changed.lines()).take_while(|(a, b)| a == b).count(), file));
        }
    }
    Ok(changes.into_iter().min())
}

fn rejection(checker: &Checker, judge: Judge, file: &Path, lines: usize) -> Result<Option<String>> {
    let genesis = Run::genesis(file.ancestors().nth(2).context("a trace is in no run")?)?;
    let verdicts =
        Trace::read(file.into(), &genesis, lines).and_then(|it| judge.check(checker, &genesis, &[it]));
    Ok(first_rejection(verdicts))
}

/// A trace that was cut short may end in the middle of something.
fn first_rejection(verdicts: Result<Vec<crate::replay::Verdict>>) -> Option<String> {
    match verdicts {
        Ok(verdicts) => {
            verdicts.into_iter().flat_map(|it| it.rejection).find(|it| !it.is_at_end).map(|it| it.rule)
        }
        Err(error) => Some(format!("cannot be replayed ({error})")),
    }
}
