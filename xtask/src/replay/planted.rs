//! `cargo xtask planted`: shows that the comparison, the replay and the lab's checker can fail.
//!
//! Every bug of spec/replay/planted.toml is written into one scratch copy of the source, each behind a switch, so
//! one build serves for all. With a bug switched on, the spec must reject a trace and name the rule that is broken,
//! or else the lab's report must name the promise that is violated.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};
use serde::Deserialize;

use super::fresh::{Lab, Runner};
use super::judging::{Judge, Verdict};
use super::random::{self, Options};
use super::run::{Run, Trace};
use crate::checker::Checker;
use crate::shell;

/// All that building and testing the crates reads.
const SOURCE: [&str; 8] =
    ["Cargo.toml", "Cargo.lock", "crates", "python", "xtask", "docs", "scenarios", "spec"];
/// The variable that names the bug to switch on.
const SWITCH: &str = "TESSEL_PLANTED";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    bug: Vec<Bug>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Bug {
    name: String,
    file: PathBuf,
    /// Each is a whole expression.
    replace: String,
    with: String,
    /// With none, the rules are given random inputs, or those of seats random operations if it `breaks` a rule.
    scenario: Option<PathBuf>,
    breaks: Option<String>,
    violates: Option<String>,
}

/// The programs that have the bugs in them.
struct Planted {
    lab: Lab,
    driver: PathBuf,
    /// What the driver writes with no bug switched on.
    sound: Vec<Run>,
}

impl Bug {
    fn all() -> Result<Vec<Self>> {
        let list = fs::read_to_string(shell::root().join("spec/replay/planted.toml"))?;
        Ok(toml::from_str::<List>(&list).context("could not understand planted.toml")?.bug)
    }

    /// What to insert before the expression and after it, and where. Of two that start together, the longer is first.
    fn insertions(&self, source: &str) -> Result<[(usize, Reverse<usize>, String); 2]> {
        let Self { name, file, replace, with, .. } = self;
        let [(start, _)] = source.match_indices(replace).collect::<Vec<_>>()[..] else {
            bail!(
                "{} no longer holds `{replace}` exactly once; update \"{name}\" in planted.toml",
                file.display()
            );
        };
        let is_on = format!(
            "static ON: std::sync::OnceLock<bool> = std::sync::OnceLock::new(); \
             *ON.get_or_init(|| std::env::var({SWITCH:?}).is_ok_and(|bug| bug == {name:?}))"
        );
        let before = format!("(if {{ {is_on} }} {{ {with} }} else {{ ");
        Ok([
            (start, Reverse(replace.len()), before),
            (start + replace.len(), Reverse(usize::MAX), " })".into()),
        ])
    }

    fn is_caught(&self, checker: &Checker, planted: &Planted, out: &Path) -> Result<bool> {
        let Some(scenario) = &self.scenario else {
            let Some(rule) = &self.breaks else { return self.differs(checker, planted, out) };
            let verdicts = Options::USUAL.seeds().map(|seed| {
                let mut lab = planted.lab.program();
                lab.env(SWITCH, &self.name);
                Judge::Seats.judge(checker, &Lab::record_orders(lab, seed, out)?)
            });
            return self.is_among(rule, verdicts);
        };
        let mut lab = planted.lab.command(Runner::Sim, &shell::root().join("spec/replay").join(scenario));
        Lab::record(lab.env(SWITCH, &self.name), out)?;
        match (&self.breaks, &self.violates) {
            (Some(rule), None) => self.is_rejected(checker, rule, &Run::read(out)?),
            (None, Some(promise)) => self.is_reported(promise, out),
            _ => bail!("give \"{}\" either `breaks` or `violates`", self.name),
        }
    }

    /// The spec is given the shortest trace that the bug has changed, as far as the change. That may be only a change of
    /// input, since the driver asks the rules what their peers would answer. It then gets the changed traces whole.
    fn differs(&self, checker: &Checker, planted: &Planted, out: &Path) -> Result<bool> {
        let runs =
            random::record(Command::new(&planted.driver).env(SWITCH, &self.name), out, &Options::USUAL)?;
        let mut changed = Vec::new();
        for (run, sound) in runs.iter().zip(&planted.sound) {
            for (trace, sound) in run.traces.iter().zip(&sound.traces) {
                let first = trace.lines.iter().zip(&sound.lines).position(|(line, sound)| line != sound);
                changed.extend(first.map(|first| (first, &run.genesis, trace)));
            }
        }
        changed.sort_by_key(|(first, ..)| *first);
        let Some(&(first, genesis, trace)) = changed.first() else {
            println!("FAILED  {}: no random input shows it", self.name);
            return Ok(false);
        };
        let start = Trace { lines: trace.lines[..=first].to_vec(), ..trace.clone() };
        let tried = [(genesis, &start)]
            .into_iter()
            .chain(changed.iter().map(|&(_, genesis, trace)| (genesis, trace)));
        let mut verdicts = tried.map(|(genesis, trace)| Judge::Equal.check(checker, genesis, &[trace]));
        let rejection =
            verdicts.find_map(|it| it.map(|mut it| it.remove(0).rejection).transpose()).transpose()?;
        match &rejection {
            Some(it) => println!(
                "ok      {}: changes {} traces, and breaks \"{}\"",
                self.name,
                changed.len(),
                it.rule
            ),
            None => println!(
                "FAILED  {}: the spec accepts all {} traces that it changes",
                self.name,
                changed.len()
            ),
        }
        Ok(rejection.is_some())
    }

    fn is_reported(&self, promise: &str, out: &Path) -> Result<bool> {
        let report: serde_json::Value = serde_json::from_slice(&fs::read(out.join("report.json"))?)?;
        let violations = &report["violations"];
        let found = violations.as_array().into_iter().flatten().find(|found| found["promise"] == promise);
        match found {
            Some(found) => println!("ok      {}: violates {promise}: {}", self.name, found["detail"]),
            None => println!("FAILED  {}: {promise} is not among the violations {violations}", self.name),
        }
        Ok(found.is_some())
    }

    fn is_rejected(&self, checker: &Checker, rule: &str, run: &Run) -> Result<bool> {
        let alone = run.traces.iter().map(|trace| Judge::Node.check(checker, &run.genesis, &[trace]));
        let together = [Judge::Seats, Judge::Together].into_iter().map(|judge| judge.judge(checker, run));
        self.is_among(rule, alone.chain(together))
    }

    /// Stops at the first trace that breaks the rule.
    fn is_among(&self, rule: &str, batches: impl Iterator<Item = Result<Vec<Verdict>>>) -> Result<bool> {
        let mut rules = Vec::new();
        for verdicts in batches {
            rules.extend(verdicts?.into_iter().filter_map(|verdict: Verdict| Some(verdict.rejection?.rule)));
            if rules.iter().any(|broken| broken == rule) {
                println!("ok      {}: breaks \"{rule}\"", self.name);
                return Ok(true);
            }
        }
        println!("FAILED  {}: no trace breaks \"{rule}\"; they break {rules:?}", self.name);
        Ok(false)
    }
}

/// The text of each file that has bugs, with all of them in it.
fn plant(bugs: &[Bug]) -> Result<BTreeMap<PathBuf, String>> {
    let mut files = BTreeMap::new();
    for file in bugs.iter().map(|bug| shell::root().join(&bug.file)) {
        let mut source =
            fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let here = bugs.iter().filter(|bug| file.ends_with(&bug.file));
        let mut insertions = here.map(|bug| bug.insertions(&source)).collect::<Result<Vec<_>>>()?.concat();
        insertions.sort();
        insertions.iter().rev().for_each(|(place, _, text)| source.insert_str(*place, text));
        files.insert(file, format!("#![allow(warnings)] {source}"));
    }
    Ok(files)
}

pub fn check(checker: &Checker, filter: Option<&str>) -> Result<()> {
    let (scratch, mut bugs) = (shell::target().join("planted"), Bug::all()?);
    let (copy, target, changed) = (scratch.join("source"), scratch.join("target"), plant(&bugs)?);
    copy_source_with(&copy, &changed)?;
    let (lab, driver) = (Lab::build(&copy, &target)?, random::build(&copy, &target)?);
    let sound = random::record(&mut Command::new(&driver), &scratch.join("runs/sound"), &Options::USUAL)?;
    let planted = Planted { lab, driver, sound };
    bugs.dedup_by(|later, first| later.name == first.name);
    bugs.retain(|bug| bug.name.contains(filter.unwrap_or("")));
    let caught = checker.each(&bugs, |bug| {
        let out = scratch.join("runs").join(bug.name.replace(|c: char| !c.is_alphanumeric(), "-"));
        let is_caught = bug.is_caught(checker, &planted, &out).with_context(|| bug.name.clone())?;
        if is_caught {
            fs::remove_dir_all(out)?;
        }
        Ok(is_caught)
    })?;
    shell::conclude("planted", caught)
}

pub fn copy_source(copy: &Path) -> Result<()> {
    copy_source_with(copy, &BTreeMap::new())
}

pub fn copy_source_with(copy: &Path, changed: &BTreeMap<PathBuf, String>) -> Result<()> {
    SOURCE.iter().try_for_each(|part| mirror(&shell::root().join(part), &copy.join(part), changed))
}

/// Makes `to` a copy of `from`, but for the `changed` files. Files that are equal already are left alone, so Cargo
/// rebuilds no more than it must.
fn mirror(from: &Path, to: &Path, changed: &BTreeMap<PathBuf, String>) -> Result<()> {
    if from.is_dir() {
        for entry in fs::read_dir(to).into_iter().flatten().flatten() {
            let (path, gone) = (entry.path(), !from.join(entry.file_name()).exists());
            if gone {
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
            }
        }
        return fs::read_dir(from)?.try_for_each(|entry| {
            let name = entry?.file_name();
            mirror(&from.join(&name), &to.join(&name), changed)
        });
    }
    let bytes = changed.get(from).map_or_else(|| fs::read(from), |text| Ok(text.clone().into_bytes()))?;
    if fs::read(to).ok().as_ref() != Some(&bytes) {
        to.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(to, bytes)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_bug_still_fits_the_source() {
        super::plant(&super::Bug::all().unwrap()).unwrap();
    }

    #[test]
    fn the_copy_has_every_member_of_the_workspace() {
        let manifest = std::fs::read_to_string(crate::shell::root().join("Cargo.toml")).unwrap();
        let manifest: toml::Table = toml::from_str(&manifest).unwrap();
        for member in manifest["workspace"]["members"].as_array().unwrap() {
            let folder = member.as_str().unwrap().split('/').next().unwrap();
            assert!(super::SOURCE.contains(&folder), "{member} is not copied");
        }
    }
}
