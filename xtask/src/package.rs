//! The Debian package and the OCI image. The scripts in `deploy/package` do the work, with Debian's own tools.

use std::process::Command;

use anyhow::Result;

use crate::shell;

pub fn build(check: bool) -> Result<()> {
    let (scripts, out) = (shell::root().join("deploy/package"), shell::target().join("package"));
    // Alone, so that it is built without what only the simulator needs.
    shell::run(shell::cargo().args(["build", "--release", "--locked", "-p", "tessel-cli"]))?;
    // The check takes whatever is there, so no older version may be.
    _ = std::fs::remove_dir_all(&out);
    shell::run(Command::new(scripts.join("build")).arg(shell::target().join("release/tessel")).arg(&out))?;
    if check {
        shell::run(Command::new(scripts.join("check")).arg(&out))?;
    }
    Ok(())
}
