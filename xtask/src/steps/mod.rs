//! `cargo xtask test`, `quick` and `slow`: chooses steps from xtask/steps.toml, runs them, and reports on each.
//!
//! `schedule` says which step may start, `running` gives it a process and a log, and `programs` makes a step of each
//! Rust test program.

pub mod programs;
mod running;
mod schedule;

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::shell;

#[derive(clap::Args, Default)]
pub struct Options {
    /// Run only these steps, and those that they need. `lab/` names every test program of that crate.
    pub steps: Vec<String>,
    /// Go on after a failure, and list every failure at the end.
    #[arg(long)]
    keep_going: bool,
    /// Print the steps' names, and run nothing.
    #[arg(long)]
    list: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Suite {
    #[serde(skip)]
    Quick,
    #[default]
    Test,
    Ci,
    Slow,
}

/// steps.toml says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Lane {
    Setup,
    Cargo,
    Timed,
    Untimed,
    Alone,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    name: String,
    run: String,
    lane: Lane,
    #[serde(default)]
    suite: Suite,
    #[serde(default)]
    needs: Vec<String>,
    tool: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct List {
    pub long: Vec<String>,
    programs: Vec<(String, Lane)>,
    step: Vec<Step>,
}

impl List {
    pub fn read() -> Result<Self> {
        let text = fs::read_to_string(shell::root().join("xtask/steps.toml"))?;
        let mut list: Self = toml::from_str(&text).context("could not understand xtask/steps.toml")?;
        for name in programs::names()? {
            let fitting = list.programs.iter().find(|(prefix, _)| name.starts_with(prefix));
            list.step.push(Step {
                run: format!("$XTASK program {name}"),
                lane: fitting.map_or(Lane::Timed, |&(_, lane)| lane),
                suite: if list.long.contains(&name) { Suite::Test } else { Suite::Quick },
                needs: vec!["build".into()],
                tool: None,
                name,
            });
        }
        Ok(list)
    }

    /// The named steps, or else the suite's, with all that they need. The long ones are last.
    fn choose(mut self, suite: Suite, names: &[String]) -> Result<Vec<Step>> {
        let suites: &[Suite] = match suite {
            Suite::Quick => &[Suite::Quick],
            Suite::Test => &[Suite::Quick, Suite::Test],
            Suite::Ci => &[Suite::Quick, Suite::Test, Suite::Ci],
            Suite::Slow => &[Suite::Slow],
        };
        let whole = self.step.iter().filter(|step| names.is_empty() && suites.contains(&step.suite));
        let mut wanted = Vec::from_iter(whole.map(|step| &step.name).chain(names));
        let mut chosen = BTreeSet::new();
        while let Some(name) = wanted.pop() {
            let fits =
                |step: &&Step| step.name == *name || name.ends_with('/') && step.name.starts_with(name);
            ensure!(self.step.iter().any(|step| fits(&step)), "no step is called {name}: --list names them");
            for step in self.step.iter().filter(fits) {
                if chosen.insert(step.name.clone()) {
                    wanted.extend(&step.needs);
                }
            }
        }
        self.step.retain(|step| chosen.contains(&step.name));
        self.step.sort_by_key(|step| self.long.contains(&step.name));
        Ok(self.step)
    }
}

pub fn run(suite: Suite, options: &Options) -> Result<()> {
    let list = List::read()?;
    let long = list.long.clone();
    let steps = list.choose(suite, &options.steps)?;
    if options.list {
        steps.iter().for_each(|step| println!("{}", step.name));
        return Ok(());
    }
    let manner = running::Manner {
        logs: shell::target().join("logs"),
        cores: std::thread::available_parallelism()?.get(),
        // What is slow is not worth starting over.
        keeps_going: options.keep_going || suite == Suite::Slow,
        needs_tools: suite == Suite::Ci,
        // The logs of a CI machine are gone when it ends.
        prints_logs: suite == Suite::Ci || !options.steps.is_empty(),
    };
    running::run_all(schedule::Schedule::new(steps, &long, manner.cores), &manner)
}

pub fn run_one(name: &str) -> Result<()> {
    run(Suite::Ci, &Options { steps: vec![name.into()], ..Options::default() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(suite: Suite, names: &[&str]) -> Result<Vec<String>> {
        let names = Vec::from_iter(names.iter().map(|&name| name.to_owned()));
        Ok(List::read()?.choose(suite, &names)?.into_iter().map(|step| step.name).collect())
    }

    #[test]
    fn ci_and_slow_together_run_every_step() {
        let run = [Suite::Ci, Suite::Slow].map(|suite| chosen(suite, &[]).unwrap()).concat();
        let list = List::read().unwrap();
        assert!(list.step.iter().all(|step| run.contains(&step.name)));
        assert!(run.iter().any(|name| name == "xtask/bin") && run.iter().any(|name| name == "protocol/lib"));
    }

    #[test]
    fn a_named_step_brings_what_it_needs_and_no_more() {
        assert_eq!(chosen(Suite::Test, &["sdk"]).unwrap(), ["typescript", "build", "sdk"]);
        assert_eq!(chosen(Suite::Test, &["xtask/"]).unwrap(), ["build", "xtask/bin", "xtask/documents"]);
        assert!(chosen(Suite::Test, &["sd"]).is_err());
    }
}
