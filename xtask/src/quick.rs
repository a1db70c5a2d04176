//! `cargo xtask quick`: the Rust tests, less the few programs that take most of the time.
//!
//! The slow ones are listed, and not the quick ones, so that a new test runs here unless someone decides
//! otherwise. Whatever runs, runs exactly as it does in `cargo xtask test`.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::shell;

/// Test programs, by their names in a crate's tests/ folder: the store's `faults`, and the lab's long runs.
pub const SLOW: [&str; 8] =
    ["faults", "audits", "catching_up", "drills", "halts", "lateness", "links", "sim"];

#[derive(Deserialize)]
struct Workspace {
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    targets: Vec<Target>,
}

#[derive(Deserialize)]
struct Target {
    name: String,
    kind: Vec<String>,
    /// Whether a plain `cargo test` runs it.
    test: bool,
}

pub fn test() -> Result<()> {
    shell::run(all_but(&SLOW)?.arg("--quiet"))?;
    println!("Left for `cargo xtask test`: {}, the SDK, the model checks and the replay.", SLOW.join(", "));
    Ok(())
}

/// The command that runs the unit tests, and every test program but these.
pub fn all_but(left_out: &[&str]) -> Result<Command> {
    let mut programs = test_programs()?;
    for &name in left_out {
        ensure!(programs.remove(name), "no test program is called {name}: take it off its list in xtask/src");
    }
    let mut cargo = shell::cargo();
    cargo.args(["test", "--workspace", "--lib", "--bins"]);
    cargo.args(programs.iter().flat_map(|name| ["--test", name]));
    Ok(cargo)
}

fn test_programs() -> Result<BTreeSet<String>> {
    let output = shell::cargo().args(["metadata", "--no-deps", "--format-version", "1"]).output()?;
    let workspace: Workspace = serde_json::from_slice(&output.stdout)
        .with_context(|| format!("cargo metadata failed:\n{}", String::from_utf8_lossy(&output.stderr)))?;
    let targets = workspace.packages.into_iter().flat_map(|package| package.targets);
    Ok(targets.filter(|target| target.test && target.kind == ["test"]).map(|target| target.name).collect())
}
