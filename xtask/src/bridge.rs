//! The bridge's tests, which start an EVM and a chain of their own.

use std::process::Command;

use anyhow::{Result, ensure};

use crate::sdk::{NEEDS_NODE, has_npm};
use crate::shell;

fn npm(folder: &str) -> Command {
    let mut command = Command::new("npm");
    command.current_dir(shell::root().join(folder));
    command
}

/// As for the SDK: only a CI machine must have Node.js.
pub fn test_if_possible() -> Result<()> {
    if has_npm() || std::env::var_os("CI").is_some() {
        return test();
    }
    println!("The bridge's tests did NOT run: {NEEDS_NODE}.");
    Ok(())
}

pub fn test() -> Result<()> {
    ensure!(has_npm(), "the bridge's tests cannot run: {NEEDS_NODE}");
    shell::run(shell::cargo().args(["build", "--workspace", "--bin", "tessel"]))?;
    for folder in ["sdk", "bridge"] {
        shell::run(npm(folder).args(["ci", "--no-audit", "--no-fund"]))?;
    }
    shell::run(npm("sdk").args(["run", "build"]))?;
    shell::run(npm("bridge").arg("test").env("TESSEL", shell::target().join("debug/tessel")))
}
