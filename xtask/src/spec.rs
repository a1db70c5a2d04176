//! `cargo xtask spec`: runs the model checks that spec/checks/checks.toml lists.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::checker::{self, Checker, Model};
use crate::shell;

/// A walk comes to rest well within this.
const WALK_STEPS: &str = "200";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    module: Vec<Module>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Module {
    name: String,
    /// Configuration that all its checks share.
    config: String,
    /// The behaviour, if it is not that of `Init` and `Next`.
    behaviour: Option<String>,
    /// What a check must satisfy, unless it is meant to violate something.
    invariants: String,
    /// A temporal property that it must satisfy too, under the fairness of the module's `Spec`.
    property: Option<String>,
    checks: Vec<Check>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Check {
    name: String,
    #[serde(default)]
    constants: String,
    /// Rules of the spec to ignore, by name.
    #[serde(default)]
    drop: Vec<String>,
    /// The invariant to which TLC must find a counterexample.
    violates: Option<String>,
    /// Where there are too many states, TLC takes this many random walks.
    walks: Option<u32>,
    #[serde(default)]
    large: bool,
}

pub fn check(checker: &Checker, large: bool, filter: Option<&str>) -> Result<()> {
    let path = shell::root().join("spec/checks/checks.toml");
    let list: List = toml::from_str(&fs::read_to_string(&path)?)
        .with_context(|| format!("could not understand {}", path.display()))?;
    let chosen: Vec<(&Module, &Check)> = list
        .module
        .iter()
        .flat_map(|module| module.checks.iter().map(move |check| (module, check)))
        .filter(|(module, check)| {
            (large || !check.large) && title(module, check).contains(filter.unwrap_or(""))
        })
        .collect();
    let passed = checker.each(&chosen, |(module, check)| run(checker, module, check))?;
    println!("Logs and counterexamples are in {}", shell::target().join("spec").display());
    shell::conclude("spec", passed)
}

fn title(module: &Module, check: &Check) -> String {
    format!("{}: {}", module.name, check.name)
}

fn run(checker: &Checker, module: &Module, check: &Check) -> Result<bool> {
    let dropped: Vec<String> = check.drop.iter().map(|rule| format!("{rule:?}")).collect();
    let goal = match (&check.violates, &module.property) {
        (Some(wanted), Some(property)) if wanted == property => {
            format!("SPECIFICATION Spec PROPERTY {property}")
        }
        (None, Some(property)) => {
            format!("SPECIFICATION Spec PROPERTY {property} INVARIANTS {}", module.invariants)
        }
        (wanted, _) => {
            let behaviour = module.behaviour.as_deref().unwrap_or("INIT Init NEXT Next");
            format!("{behaviour} INVARIANTS {}", wanted.as_ref().unwrap_or(&module.invariants))
        }
    };
    let config = format!(
        "{goal}\n{}\nCONSTANTS {} None = None Dropped = {{{}}}\n",
        module.config,
        check.constants,
        dropped.join(", "),
    );
    let started = Instant::now();
    // An invariant's counterexample is found early.
    let is_short = check.violates.is_some() && check.violates != module.property;
    let workers = if is_short || check.walks.is_some() { 1 } else { 8 };
    let model = Model { module: &module.name, config: &config, generated: None, workers };
    let output = match check.walks {
        Some(walks) => checker
            .run_with(&model, &["-simulate", &format!("num={walks}"), "-depth", WALK_STEPS, "-seed", "1"]),
        None => checker.run(&model),
    }?;
    let title = title(module, check);
    let log = checker::save_log(&title, &output)?;
    let seconds = started.elapsed().as_secs_f64();
    let found = outcome(&output, check.violates.as_deref());
    match &found {
        Some(found) => println!("ok      {title:<72} {found:>28} {seconds:6.1} s"),
        None => println!("FAILED  {title}: see {}", log.display()),
    }
    Ok(found.is_some())
}

/// Describes the result if it is the expected one. A variant that fails for any other reason, such as a
/// mistake in its configuration, has shown nothing.
fn outcome(output: &str, violates: Option<&str>) -> Option<String> {
    match violates {
        Some(invariant) => {
            // A run that has a temporal property to violate checks nothing else.
            let is_violated = output.contains("Error: Temporal properties were violated.")
                || output.contains(&format!("Error: Invariant {invariant} is violated."));
            is_violated.then(|| {
                let states = output.lines().filter(|line| line.starts_with("State ")).count();
                format!("counterexample in {} steps", states.saturating_sub(1))
            })
        }
        None if checker::completed(output) => {
            let totals = output.lines().rfind(|line| line.contains("distinct states found"))?;
            Some(format!("{} states", totals.split(", ").nth(1)?.split(' ').next()?))
        }
        // Random walks end with no verdict of their own.
        None if output.contains("Running Random Simulation") && !output.contains("Error:") => {
            let (_, count) = output.rsplit_once("Progress: ").filter(|_| output.contains("Finished in"))?;
            Some(format!("{} states walked", count.split(' ').next()?))
        }
        None => None,
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use walkdir::WalkDir;

    use super::outcome;
    use crate::shell;

    const CLEAN: &str = "Model checking completed. No error has been found.\n\
                         90 states generated, 21 distinct states found, 0 states left on queue.";
    const VIOLATED: &str =
        "Error: Invariant NoFork is violated.\nState 1: <Initial predicate>\nState 2: <Next>";

    /// The strings that come straight after any of these in a file.
    fn quoted_after(file: &std::path::Path, marks: &[&str]) -> Vec<String> {
        let text = fs::read_to_string(shell::root().join(file)).unwrap();
        let rests = marks.iter().flat_map(|mark| text.split(mark).skip(1));
        rests.filter_map(|rest| Some(rest.strip_prefix('"')?.split('"').next()?.to_owned())).collect()
    }

    /// `cargo xtask spec` and `planted` show that what is listed is caught.
    #[test]
    fn every_named_condition_and_numbered_rule_is_broken_somewhere() {
        let broken = [
            quoted_after("spec/checks/checks.toml".as_ref(), &["drop = ["]),
            quoted_after("spec/replay/planted.toml".as_ref(), &["breaks = ", "name = "]),
            quoted_after("spec/checks/Refusals.tla".as_ref(), &["Case("]),
        ]
        .concat();
        let files =
            WalkDir::new(shell::root().join("spec")).into_iter().flatten().map(|entry| entry.into_path());
        let modules = files.filter(|file| file.extension().is_some_and(|extension| extension == "tla"));
        let named = Vec::from_iter(
            modules.flat_map(|it| quoted_after(&it, &["Rule(", "Must(", "Require(", "Same("])),
        );
        let whole = Vec::from_iter(named.iter().filter(|name| !broken.contains(name)));
        assert!(
            named.len() > 50 && whole.is_empty(),
            "drop, plant a bug for, or refuse a trace by: {whole:#?}"
        );

        let pages = ["safety", "liveness", "starting", "epochs"]
            .map(|page| fs::read_to_string(shell::root().join(format!("docs/protocol/{page}.md"))).unwrap());
        let is_number =
            |word: &&str| word.strip_prefix(['S', 'L']).is_some_and(|rest| rest.parse::<u8>().is_ok());
        let rules =
            pages.iter().flat_map(|page| page.split(|c: char| !c.is_alphanumeric())).filter(is_number);
        let whole = Vec::from_iter(
            rules.filter(|rule| !broken.iter().any(|name| name.starts_with(&format!("{rule} ")))),
        );
        assert!(whole.is_empty(), "plant a bug in {whole:?}");
    }

    #[test]
    fn only_the_expected_result_passes() {
        assert_eq!(outcome(CLEAN, None).as_deref(), Some("21 states"));
        assert_eq!(outcome(VIOLATED, Some("NoFork")).as_deref(), Some("counterexample in 1 steps"));
        assert_eq!(outcome(CLEAN, Some("NoFork")), None);
        assert_eq!(outcome(VIOLATED, None), None);
        assert_eq!(outcome(VIOLATED, Some("AccountableSafety")), None);
        assert_eq!(outcome("Error: Parsing or semantic analysis failed.", Some("NoFork")), None);
    }
}
