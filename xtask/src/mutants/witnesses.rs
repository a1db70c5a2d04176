//! The checks that hold the code to the spec, run on a mutant.
//!
//! Each is a program that writes the same files every time. Where a mutant leaves them as they were, the spec
//! accepts them as it did, and TLC need not run.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use super::running::Program;
use crate::checker::Checker;
use crate::replay::fresh::{Lab, Runner};
use crate::replay::random::Options;
use crate::replay::{Judge, Run, Trace};
use crate::{proof, shell};

/// A changed trace is replayed this far past its first change. That can only miss a rejection.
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
}

/// The cheapest first.
pub fn all(target: &Path, scratch: &Path) -> Result<Vec<Witness>> {
    let mut cases = Command::new(target.join("debug/xtask"));
    cases.arg("cases");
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
        let program = Program::measure(name.clone(), command, Some(&sound))?;
        Ok(Witness { kind, program: program.with_context(|| format!("{name} fails with no mutant"))?, sound })
    };
    commands.into_iter().map(witness).collect()
}

impl Witness {
    /// Why this check fails with the mutant, if it does.
    pub fn objection(&self, checker: &Checker, mutant: usize) -> Result<Option<String>> {
        if !self.program.reaches(mutant) {
            return Ok(None);
        }
        let scratch = tempfile::tempdir()?;
        let out = scratch.path().join("out");
        let succeeded = self.program.succeeds_with(mutant, Some(&out))?;
        // The lab also fails when its own checker objects, which is no merit of the spec's.
        let why = match self.kind {
            _ if !succeeded && !out.join("report.json").exists() => Some("stops or hangs".into()),
            Kind::Definitions => {
                let is_same =
                    fs::read(out.join(proof::TLA_CASES))? == fs::read(self.sound.join(proof::TLA_CASES))?;
                (!is_same && !proof::agrees(checker, &out)?).then(|| "the definitions differ".into())
            }
            Kind::Rules => {
                let chains = fs::read_dir(&self.sound)?.flatten().map(|chain| chain.file_name());
                let changes = chains.map(|chain| first_change(&self.sound.join(&chain), &out.join(&chain)));
                let change = changes.collect::<Result<Vec<_>>>()?.into_iter().flatten().min();
                change.map_or(Ok(None), |(line, file)| rejection(checker, Judge::Equal, &file, line + 1))?
            }
            Kind::Scenario => match first_change(&self.sound, &out)? {
                Some((line, file)) => match rejection(checker, Judge::Node, &file, line + LINES_AFTER)? {
                    None => {
                        first_rejection(Run::read(&out).and_then(|run| Judge::Together.judge(checker, &run)))
                    }
                    rejection => rejection,
                },
                None => None,
            },
        };
        Ok(why.map(|why| format!("{}: {why}", self.program.name)))
    }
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
