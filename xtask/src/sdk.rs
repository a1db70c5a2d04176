//! The TypeScript SDK's tests, which start a chain of their own.

use std::process::Command;

use anyhow::{Result, ensure};

use crate::shell;

pub const NEEDS_NODE: &str = "they need Node.js 20.19 or later, and npm";

fn npm() -> Command {
    let mut command = Command::new("npm");
    command.current_dir(shell::root().join("sdk"));
    command
}

/// Someone who works only on the node need not install Node.js, but a CI machine must have it.
pub fn test_if_possible() -> Result<()> {
    if has_npm() || std::env::var_os("CI").is_some() {
        return test();
    }
    println!("The SDK's tests did NOT run: {NEEDS_NODE}.");
    Ok(())
}

pub fn test() -> Result<()> {
    ensure!(has_npm(), "the SDK's tests cannot run: {NEEDS_NODE}");
    shell::run(shell::cargo().args(["build", "--workspace", "--bin", "tessel"]))?;
    shell::run(npm().args(["ci", "--no-audit", "--no-fund"]))?;
    shell::run(npm().arg("test").env("TESSEL", shell::target().join("debug/tessel")))?;
    shell::run(shell::cargo().args([
        "test",
        "--quiet",
        "--workspace",
        "--test",
        "private_fork",
        "--",
        "--ignored",
    ]))
}

/// Every client, through nginx with the configuration in docs/api.md.
pub fn through_proxy() -> Result<()> {
    shell::run(npm().args(["ci", "--no-audit", "--no-fund"]))?;
    shell::run(npm().args(["run", "build"]))?;
    // Debian keeps nginx where only root looks.
    let path = format!("{}:/usr/sbin", std::env::var("PATH")?);
    let test = ["test", "--workspace", "--test", "user", "--", "--ignored", "proxy::"];
    shell::run(shell::cargo().args(test).env("PATH", path))
}

pub fn has_npm() -> bool {
    npm().arg("--version").output().is_ok()
}
