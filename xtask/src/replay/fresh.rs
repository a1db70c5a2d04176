//! `cargo xtask traces`: runs the scenarios of spec/replay/scenarios, and replays what they wrote.
//!
//! Each runs twice. Real processes show that the program as shipped keeps to the spec. The simulator
//! runs the same on any machine, so every action is exercised however slow this one is.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::{Run, Verdict, replay};
use crate::checker::Checker;
use crate::shell;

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
pub struct Lab {
    target: PathBuf,
}

impl Lab {
    pub fn build(source: &Path, target: PathBuf) -> Result<Self> {
        let mut cargo = shell::cargo();
        cargo.current_dir(source).args(["build", "--quiet", "--package", "tessel-lab", "--target-dir"]);
        shell::run(cargo.arg(&target))?;
        Ok(Self { target })
    }

    /// Runs a scenario, and replays its traces. Whether the promises held is for the lab's own tests to
    /// judge: with slots this short a busy machine may be late, which the spec allows.
    pub fn run(&self, checker: &Checker, runner: Runner, scenario: &Path) -> Result<Vec<Verdict>> {
        replay(checker, &Run::read(&self.record(runner, scenario)?)?)
    }

    /// Runs a scenario, and returns the folder with its report and traces.
    pub fn record(&self, runner: Runner, scenario: &Path) -> Result<PathBuf> {
        let out = self.target.join("spec").join(title(runner, scenario).replace(' ', "-"));
        if out.exists() {
            fs::remove_dir_all(&out)?;
        }
        let mut lab = Command::new(self.target.join("debug/tessel-lab"));
        lab.arg(runner.name()).arg(scenario).arg("--out").arg(&out);
        let output = lab.args(["--seed", "1"]).output().context("could not start tessel-lab")?;
        ensure!(
            out.join("report.json").exists(),
            "{lab:?} failed:\n{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(out)
    }
}

fn title(runner: Runner, scenario: &Path) -> String {
    format!("{} {}", runner.name(), scenario.file_stem().unwrap_or_default().display())
}

pub fn check(checker: &Checker) -> Result<()> {
    let lab = Lab::build(&shell::root(), shell::target())?;
    let mut runs = Vec::new();
    for entry in fs::read_dir(shell::root().join("spec/replay/scenarios"))? {
        let scenario = entry?.path();
        runs.extend([Runner::Drill, Runner::Sim].map(|runner| (runner, scenario.clone())));
    }
    let verdicts = checker.each(&runs, |(runner, scenario)| {
        let verdicts = lab.run(checker, *runner, scenario)?;
        let rejected: Vec<_> = verdicts.iter().filter(|verdict| verdict.rejection.is_some()).collect();
        rejected.iter().for_each(|verdict| println!("{verdict}"));
        if rejected.is_empty() {
            let steps: usize = verdicts.iter().map(|verdict| verdict.lines).sum();
            println!("ok      {}: {} traces, {steps} steps", title(*runner, scenario), verdicts.len());
        }
        Ok(verdicts)
    })?;
    let verdicts: Vec<Verdict> = verdicts.into_iter().flatten().collect();
    let accepted = verdicts.iter().map(|verdict| verdict.rejection.is_none());
    shell::conclude("traces", accepted)
}
