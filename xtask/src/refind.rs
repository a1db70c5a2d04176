//! `cargo xtask refind`: measures whether `explore` would have found what the audits did.
//!
//! For each finding in xtask/refind.toml, a few replacements take its fix out of a scratch copy of the
//! source. That is built, and explored, with no scripted adversary unless the finding asks for one, until a seed breaks a promise.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::replay::planted::copy_source;
use crate::shell;

/// The search stops after the first batch that holds a failure.
const BATCH_SEEDS: u64 = 200;

#[derive(clap::Args)]
pub struct Options {
    /// Take out only the fixes of these findings.
    findings: Vec<u32>,
    /// Give up on a finding after this many seeds.
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// The adversary was tuned on seeds below the default.
    #[arg(long, default_value_t = 1_000_000)]
    first_seed: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    finding: Vec<Finding>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Finding {
    number: u32,
    name: String,
    guard: Option<String>,
    /// No run can show it, so none is made.
    #[serde(default)]
    is_guard_only: bool,
    /// An option of `explore` that says what to draw. The seeds that `--sieges` passes over count all the same.
    only: Option<String>,
    edit: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    pub file: PathBuf,
    pub replace: String,
    pub with: String,
}

/// The part of explore.json that is read here.
#[derive(Deserialize)]
struct Explored {
    failures: Vec<Failure>,
}

#[derive(Deserialize)]
struct Failure {
    seed: u64,
    violations: Vec<Violation>,
}

#[derive(Deserialize)]
struct Violation {
    promise: String,
    detail: String,
}

pub fn run(options: &Options) -> Result<()> {
    let scratch = shell::target().join("refind");
    let mended = build(&scratch, &[], "mended")?;
    let is_chosen =
        |finding: &Finding| options.findings.is_empty() || options.findings.contains(&finding.number);
    for Finding { number, name, guard, is_guard_only, only, edit } in
        findings()?.into_iter().filter(is_chosen)
    {
        let broken = build(&scratch, &edit, "broken")?;
        if let Some(test) = guard {
            ensure!(
                fails(&scratch, &test)?,
                "{test} does not fail with the fix of finding {number} taken out"
            );
            println!("guarded {number} by {test}");
        }
        if is_guard_only {
            continue;
        }
        match search(&broken, &mended, only.as_deref(), options)? {
            Some(Failure { seed, violations }) => {
                let count = seed - options.first_seed + 1;
                println!("found   {number} ({name}) after {count} seeds, by seed {seed}");
                violations.iter().take(1).for_each(|it| println!("        {}: {}", it.promise, it.detail));
            }
            None => println!("missed  {number} ({name}) in {} seeds", options.seeds),
        }
    }
    Ok(())
}

fn findings() -> Result<Vec<Finding>> {
    let list = fs::read_to_string(shell::root().join("xtask/refind.toml"))?;
    Ok(toml::from_str::<List>(&list).context("could not understand refind.toml")?.finding)
}

impl Edit {
    pub fn apply(&self, root: &Path) -> Result<String> {
        let source = fs::read_to_string(root.join(&self.file))?;
        ensure!(
            source.matches(&self.replace).count() == 1,
            "{} no longer holds `{}` exactly once; update the edit that quotes it, in xtask",
            self.file.display(),
            self.replace
        );
        Ok(source.replace(&self.replace, &self.with))
    }
}

/// Whether one of the replica's unit tests runs, and fails, in the source that was last built.
fn fails(scratch: &Path, test: &str) -> Result<bool> {
    let mut cargo = shell::cargo();
    cargo.current_dir(scratch.join("source"));
    cargo.args(["test", "--release", "--package", "tessel-replica", "--lib", test, "--target-dir"]);
    let run = cargo.arg(scratch.join("target")).output().context("could not start cargo")?;
    Ok(String::from_utf8_lossy(&run.stdout).contains(&format!("{test} ... FAILED")))
}

/// Builds the lab with these edits, and returns a copy of the program under this name.
fn build(scratch: &Path, edits: &[Edit], name: &str) -> Result<PathBuf> {
    let (source, target, program) = (scratch.join("source"), scratch.join("target"), scratch.join(name));
    copy_source(&source)?;
    for edit in edits {
        fs::write(source.join(&edit.file), edit.apply(&source)?)?;
    }
    // Taking a fix out leaves code unused, which is no news.
    let mut cargo = shell::cargo();
    cargo.current_dir(&source).args(["build", "--release", "--package", "tessel-lab", "--target-dir"]);
    let built = cargo.arg(&target).output().context("could not start cargo")?;
    ensure!(built.status.success(), "the build failed:\n{}", String::from_utf8_lossy(&built.stderr));
    fs::copy(target.join("release/tessel-lab"), &program)?;
    Ok(program)
}

/// The first seed that fails with the fix out, and passes with it in.
fn search(broken: &Path, mended: &Path, only: Option<&str>, options: &Options) -> Result<Option<Failure>> {
    let end = options.first_seed + options.seeds;
    for first in (options.first_seed..end).step_by(BATCH_SEEDS as usize) {
        for failure in explore(broken, first, BATCH_SEEDS.min(end - first), only)? {
            if explore(mended, failure.seed, 1, only)?.is_empty() {
                return Ok(Some(failure));
            }
            println!("        seed {} fails with every fix in, and is not counted", failure.seed);
        }
    }
    Ok(None)
}

fn explore(program: &Path, first: u64, seeds: u64, only: Option<&str>) -> Result<Vec<Failure>> {
    let out = program.with_extension("out");
    if out.exists() {
        fs::remove_dir_all(&out)?;
    }
    let mut lab = Command::new(program);
    lab.args(["explore", "--unscripted", "--first-seed", &first.to_string(), "--seeds", &seeds.to_string()]);
    lab.args(only);
    let output = lab.arg("--out").arg(&out).output().context("could not start tessel-lab")?;
    let failed = || format!("{lab:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
    let explored: Explored =
        serde_json::from_slice(&fs::read(out.join("explore.json")).with_context(failed)?)?;
    Ok(explored.failures)
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_edit_still_fits_the_source() {
        for edit in super::findings().unwrap().iter().flat_map(|finding| &finding.edit) {
            edit.apply(&crate::shell::root()).unwrap();
        }
    }
}
