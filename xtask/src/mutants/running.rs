//! Runs the programs of the woven copy, and the Rust tests among them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::weaving::{REACHED, SWITCH};
use crate::checker::Checker;
use crate::{shell, steps};

/// Those whose tests are run. The others' need real processes, and a busy machine could fail one by itself.
const PACKAGES: [&str; 5] = ["protocol", "signer", "consensus", "replica", "lab"];

/// A program with its arguments, which succeeds with no mutant.
pub struct Program {
    pub name: String,
    command: Command,
    reached: BTreeSet<usize>,
    pub took: Duration,
}

impl Program {
    /// Runs it once, to see how long it takes and which mutants it comes to. `None` if it fails.
    pub fn measure(
        name: String,
        command: Command,
        last: Option<&Path>,
        most: Duration,
    ) -> Result<Option<Self>> {
        let (reached, started) = (tempfile::NamedTempFile::new()?, Instant::now());
        let mut program = Self { name, command, reached: BTreeSet::new(), took: Duration::ZERO };
        let is_sound = program.bounded(most).args(last).env(REACHED, reached.path()).status()?.success();
        program.reached = fs::read_to_string(reached)?.split_whitespace().flat_map(str::parse).collect();
        program.took = started.elapsed();
        Ok(is_sound.then_some(program))
    }

    pub fn reaches(&self, mutant: usize) -> bool {
        self.reached.contains(&mutant)
    }

    pub fn succeeds_with(&self, mutant: usize, last: Option<&Path>) -> Result<bool> {
        let mut command = self.bounded(Duration::from_secs(3) + 5 * self.took);
        Ok(command.args(last).env(SWITCH, mutant.to_string()).status()?.success())
    }

    /// A mutant may loop or allocate for ever. The limit is on processor time, which a busy machine does not stretch.
    fn bounded(&self, time: Duration) -> Command {
        let (seconds, mut command) = (time.as_secs(), Command::new("timeout"));
        command.arg((10 * seconds).to_string());
        command.args(["prlimit", "--core=0", "--data=4000000000", &format!("--cpu={seconds}")]);
        command.arg(self.command.get_program()).args(self.command.get_args());
        command.current_dir(self.command.get_current_dir().unwrap_or(Path::new(".")));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        command
    }
}

/// Builds everything at once, so that no crate is built twice, and returns each test program with its folder.
pub fn build(copy: &Path, target: &Path) -> Result<Vec<(String, PathBuf, PathBuf)>> {
    let mut cargo = shell::cargo();
    cargo.current_dir(copy).args([
        "build",
        "--quiet",
        "--bins",
        "--examples",
        "--tests",
        "--package",
        "xtask",
    ]);
    cargo.args(PACKAGES.map(|name| format!("--package=tessel-{name}")));
    cargo.args(["--message-format", "json-render-diagnostics", "--target-dir"]).arg(target);
    let output = cargo.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "{} does not build", copy.display());
    let built = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().flatten();
    let long = steps::List::read()?.long;
    let programs = built.filter(|it| it["profile"]["test"] == true).filter_map(|it| {
        let (name, folder) =
            (it["target"]["name"].as_str()?, Path::new(it["manifest_path"].as_str()?).parent()?);
        let name = format!("{}/{name}", folder.file_name()?.display());
        let is_wanted = !long.contains(&name) && !folder.ends_with("xtask");
        is_wanted.then_some((name, it["executable"].as_str()?.into(), folder.into()))
    });
    Ok(programs.collect())
}

/// Each test by itself, the quickest first.
pub fn tests(
    checker: &Checker,
    programs: &[(String, PathBuf, PathBuf)],
    longest: Duration,
) -> Result<Vec<Program>> {
    let mut names = Vec::new();
    for program in programs {
        let list = Command::new(&program.1).arg("--list").output().context("could not list the tests")?;
        let list = String::from_utf8(list.stdout)?;
        names.extend(
            list.lines().filter_map(|line| line.strip_suffix(": test")).map(|it| (program, it.to_owned())),
        );
    }
    let tests = checker.each(&names, |((program, path, folder), name)| {
        let mut command = Command::new(path);
        command.current_dir(folder).args(["--exact", name]);
        let test = Program::measure(format!("{program} {name}"), command, None, longest)?;
        if test.is_none() {
            println!("left out, since it is slow or fails with no mutant: {program} {name}");
        }
        Ok(test)
    })?;
    let mut tests = Vec::from_iter(tests.into_iter().flatten());
    tests.sort_by_key(|test| test.took);
    Ok(tests)
}
