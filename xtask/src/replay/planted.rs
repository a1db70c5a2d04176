//! `cargo xtask planted`: shows that replay, and the lab's checker, can fail.
//!
//! Each bug of spec/replay/planted.toml is written into a scratch copy of the source, which is built and
//! simulated. The spec must reject a trace, and name the rule that the bug breaks, or else the lab's
//! report must name the promise that it violates.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use super::Verdict;
use super::fresh::{Lab, Runner};
use crate::checker::Checker;
use crate::shell;

/// All that building the lab reads.
const SOURCE: [&str; 4] = ["Cargo.toml", "Cargo.lock", "crates", "xtask"];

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
    replace: String,
    with: String,
    scenario: PathBuf,
    breaks: Option<String>,
    violates: Option<String>,
}

impl Bug {
    fn all() -> Result<Vec<Self>> {
        let list = fs::read_to_string(shell::root().join("spec/replay/planted.toml"))?;
        Ok(toml::from_str::<List>(&list).context("could not understand planted.toml")?.bug)
    }

    /// The text of its file, with the bug in it.
    fn plant(&self) -> Result<String> {
        let source = fs::read_to_string(shell::root().join(&self.file))?;
        ensure!(
            source.matches(&self.replace).count() == 1,
            "{} no longer holds `{}` exactly once; update \"{}\" in spec/replay/planted.toml",
            self.file.display(),
            self.replace,
            self.name
        );
        Ok(source.replace(&self.replace, &self.with))
    }

    fn is_caught(&self, checker: &Checker, scratch: &Path) -> Result<bool> {
        let copy = scratch.join("source");
        copy_source(&copy)?;
        fs::write(copy.join(&self.file), self.plant()?)?;
        let lab = Lab::build(&copy, scratch.join("target"))?;
        let scenario = shell::root().join("spec/replay").join(&self.scenario);
        match (&self.breaks, &self.violates) {
            (Some(rule), None) => Ok(self.is_rejected(rule, &lab.run(checker, Runner::Sim, &scenario)?)),
            (None, Some(promise)) => self.is_reported(promise, &lab.record(Runner::Sim, &scenario)?),
            _ => bail!("give \"{}\" either `breaks` or `violates`", self.name),
        }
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

    fn is_rejected(&self, rule: &str, verdicts: &[Verdict]) -> bool {
        let rejections = || verdicts.iter().filter_map(|verdict: &Verdict| verdict.rejection.as_ref());
        let caught = rejections().filter(|rejection| rejection.rule == rule).count();
        if caught > 0 {
            println!("ok      {}: {caught} of {} traces break \"{rule}\"", self.name, verdicts.len());
        } else {
            let rules: Vec<_> = rejections().map(|rejection| &rejection.rule).collect();
            println!("FAILED  {}: no trace breaks \"{rule}\"; they break {rules:?}", self.name);
        }
        caught > 0
    }
}

pub fn check(checker: &Checker, filter: Option<&str>) -> Result<()> {
    let scratch = shell::target().join("planted");
    let bugs = Bug::all()?.into_iter().filter(|bug| bug.name.contains(filter.unwrap_or("")));
    shell::conclude("planted", bugs.map(|bug| bug.is_caught(checker, &scratch)).collect::<Result<Vec<_>>>()?)
}

pub fn copy_source(copy: &Path) -> Result<()> {
    SOURCE.iter().try_for_each(|part| mirror(&shell::root().join(part), &copy.join(part)))
}

/// Makes `to` a copy of `from`. Files that are equal already are left alone, so Cargo rebuilds no more
/// than it must.
fn mirror(from: &Path, to: &Path) -> Result<()> {
    if from.is_dir() {
        for entry in fs::read_dir(to).into_iter().flatten().flatten() {
            let (path, gone) = (entry.path(), !from.join(entry.file_name()).exists());
            if gone {
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
            }
        }
        return fs::read_dir(from)?.try_for_each(|entry| {
            let name = entry?.file_name();
            mirror(&from.join(&name), &to.join(&name))
        });
    }
    let bytes = fs::read(from)?;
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
        for bug in super::Bug::all().unwrap() {
            bug.plant().unwrap();
        }
    }
}
