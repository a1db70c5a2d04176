//! `cargo xtask mutants`: measures how many of cargo-mutants' changes the spec catches, and how many the tests do.
//!
//! `weaving` builds them all at once. `witnesses` holds each to the spec, and `running` gives the rest to the Rust
//! tests. One that survives both must be explained in spec/replay/mutants.toml.

mod running;
mod weaving;
mod witnesses;

use std::collections::BTreeMap;
use std::fs;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use self::running::Program;
use self::weaving::Mutant;
use self::witnesses::objection;
use crate::checker::Checker;
use crate::shell;

#[derive(clap::Args)]
pub struct Options {
    /// Try only the mutants of these areas of spec/replay/mutants.toml.
    areas: Vec<String>,
    /// Keep the last run's verdicts, and give only its survivors to the tests again.
    // It saves trying the caught mutants again, by a time that was not measured. Off, since old verdicts may
    // be of other code. Turn it on when only tests have changed. See journal/76.
    #[arg(long)]
    resume: bool,
    /// With --resume: hold those that the spec missed to it again, if their names contain this.
    #[arg(long)]
    again: Vec<String>,
    /// How many seconds of tests each mutant gets, the quickest first.
    #[arg(long, default_value_t = 60)]
    test_seconds: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    /// The files of each area.
    areas: BTreeMap<String, Vec<String>>,
    survivors: Vec<Explanation>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Explanation {
    why: String,
    mutants: Vec<String>,
}

/// What caught a mutant. The tests are run only if the spec did not.
#[derive(Default, Clone, Serialize, Deserialize)]
struct Outcome {
    spec: Option<String>,
    test: Option<String>,
}

pub fn run(checker: &Checker, options: &Options) -> Result<()> {
    let list = fs::read_to_string(shell::root().join("spec/replay/mutants.toml"))?;
    let mut list: List = toml::from_str(&list).context("could not understand mutants.toml")?;
    list.areas.retain(|area, _| options.areas.is_empty() || options.areas.contains(area));
    let scratch = shell::target().join("mutants");
    let (copy, target, saved) =
        (scratch.join("source"), scratch.join("target"), scratch.join("outcomes.json"));

    let listed = weaving::list(&Vec::from_iter(list.areas.values().flatten()))?;
    let (switchable, constant): (Vec<_>, Vec<_>) = listed.into_iter().partition(Mutant::is_in_a_function);
    println!("{} mutants are in functions. {} in constants are not tried.", switchable.len(), constant.len());
    let mutants = weaving::weave(switchable, &copy, &target)?;
    println!("{} of them compile.", mutants.len());
    let programs = running::build(&copy, &target)?;

    let earlier = if options.resume { serde_json::from_slice(&fs::read(&saved)?)? } else { BTreeMap::new() };
    let outcomes = Mutex::<BTreeMap<String, Outcome>>::new(earlier);
    let outcome = |mutant: &Mutant| outcomes.lock().unwrap().get(&mutant.name).cloned().unwrap_or_default();
    let save = |mutant: &Mutant, outcome: Outcome| {
        let mut outcomes = outcomes.lock().unwrap();
        outcomes.insert(mutant.name.clone(), outcome);
        Ok(fs::write(&saved, serde_json::to_vec_pretty(&*outcomes)?)?)
    };
    let witnesses = witnesses::all(checker, &target, &scratch)?;
    let is_untried = |mutant: &&Mutant| match outcomes.lock().unwrap().get(&mutant.name) {
        Some(earlier) => earlier.spec.is_none() && options.again.iter().any(|it| mutant.name.contains(it)),
        None => true,
    };
    let open = Vec::from_iter(mutants.iter().filter(is_untried));
    checker.each(&open, |it| {
        save(it, Outcome { spec: objection(checker, &witnesses, it.number)?, ..outcome(it) })
    })?;
    let open = Vec::from_iter(mutants.iter().filter(|mutant| outcome(mutant).is_survival()));
    let budget = Duration::from_secs(options.test_seconds);
    let tests = if open.is_empty() { Vec::new() } else { running::tests(checker, &programs, budget / 4)? };
    checker
        .each(&open, |mutant| save(mutant, Outcome { spec: None, test: failure(&tests, mutant, budget)? }))?;

    for (area, files) in &list.areas {
        let is_here = |it: &&Mutant| files.iter().any(|file| it.file.starts_with(file.trim_end_matches('*')));
        let here = Vec::from_iter(mutants.iter().filter(is_here).map(outcome));
        let by_spec = here.iter().filter(|it| it.spec.is_some()).count();
        let by_any = here.iter().filter(|it| !it.is_survival()).count();
        println!("{area}: of {}, the spec alone catches {by_spec}, and with the tests {by_any}", here.len());
    }
    println!("{} says what caught each.", saved.display());
    shell::conclude("mutants", mutants.iter().map(|it| !outcome(it).is_survival() || list.explains(it)))
}

impl Outcome {
    fn is_survival(&self) -> bool {
        self.spec.is_none() && self.test.is_none()
    }
}

impl List {
    fn explains(&self, mutant: &Mutant) -> bool {
        let found = self.survivors.iter().find(|it| it.mutants.contains(&mutant.name));
        match found {
            Some(it) => println!("ok      {} survives: {}", mutant.name, it.why),
            None => println!("FAILED  {} survives, at line {}", mutant.name, mutant.line()),
        }
        found.is_some()
    }
}

fn failure(tests: &[Program], mutant: &Mutant, mut budget: Duration) -> Result<Option<String>> {
    for test in tests.iter().filter(|test| test.reaches(mutant.number)) {
        let Some(left) = budget.checked_sub(test.took) else { break };
        budget = left;
        if !test.succeeds_with(mutant.number, None)? {
            return Ok(Some(test.name.clone()));
        }
    }
    Ok(None)
}
