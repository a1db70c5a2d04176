//! Builds of `tessel` that really differ: an earlier commit, the present source, and the two releases that would change its wire.
//!
//! Those two are made up, by edits to a copy of the source. Their wire has each message backwards.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::refind::Edit;
use crate::replay::planted::copy_source;
use crate::shell;

pub struct Builds {
    scratch: PathBuf,
    source: PathBuf,
}

impl Builds {
    pub fn new(scratch: &Path) -> Self {
        Self { scratch: scratch.into(), source: scratch.join("source") }
    }

    pub fn present(&self) -> Result<PathBuf> {
        copy_source(&self.source)?;
        self.build("present")
    }

    pub fn of_commit(&self, commit: &str) -> Result<PathBuf> {
        let archive = self.scratch.join("commit.tar");
        shell::run(
            Command::new("git").current_dir(shell::root()).args(["archive", commit, "-o"]).arg(&archive),
        )?;
        fs::remove_dir_all(&self.source)?;
        fs::create_dir(&self.source)?;
        // With the time of now, or Cargo would take the files for unchanged.
        shell::run(Command::new("tar").current_dir(&self.source).arg("-xmf").arg(archive))?;
        self.build(&name_of(commit))
    }

    /// Builds the SDK of the commit that was built last.
    pub fn sdk(&self) -> Result<PathBuf> {
        let sdk = self.source.join("sdk");
        for words in [["ci", "--no-audit"], ["run", "build"]] {
            shell::run(Command::new("npm").current_dir(&sdk).args(words))?;
        }
        Ok(sdk)
    }

    /// The release that reads the next wire, or the one after it, which writes it. Both have the next rules.
    pub fn next(&self, writes: bool) -> Result<PathBuf> {
        copy_source(&self.source)?;
        for edit in edits(writes) {
            fs::write(self.source.join(&edit.file), edit.apply(&self.source)?)?;
        }
        self.build(if writes { "writer" } else { "reader" })
    }

    fn build(&self, name: &str) -> Result<PathBuf> {
        println!("        building the {name} program");
        let (target, copy, mut cargo) =
            (self.scratch.join("target"), self.scratch.join(name), shell::cargo());
        cargo.current_dir(&self.source).args([
            "build",
            "--quiet",
            "--workspace",
            "--bin",
            "tessel",
            "--target-dir",
        ]);
        shell::run(cargo.arg(&target))?;
        fs::copy(target.join("debug/tessel"), &copy)?;
        Ok(copy)
    }
}

/// The story `upgrade_stalled` tells by this name which release it leaves.
fn name_of(commit: &str) -> String {
    format!("earlier-{}", commit.replace('/', "-"))
}

fn edits(writes: bool) -> [Edit; 5] {
    let edit = |file: &str, replace: &str, with: &str| Edit {
        file: file.into(),
        replace: replace.into(),
        with: with.into(),
    };
    let backwards = |version| {
        format!("if {version} == 6 {{ message.iter().rev().copied().collect() }} else {{ message }}")
    };
    let (version, name) = if writes { (6, "\"next-writer\"") } else { (5, "\"next-reader\"") };
    [
        edit("crates/protocol/src/parameters.rs", "NEWEST: Self = Self::V10", "NEWEST: Self = Self(11)"),
        edit("crates/node/src/runtime/peers.rs", "env!(\"CARGO_PKG_VERSION\")", name),
        edit(
            "crates/network/src/version.rs",
            "writes: 5, oldest: 5, newest: 5",
            &format!("writes: {version}, oldest: 5, newest: 6"),
        ),
        edit(
            "crates/network/src/transport/threads.rs",
            "let is_shard =",
            &format!("let message: Bytes = {}; let is_shard =", backwards("crate::Versions::OWN.writes")),
        ),
        edit(
            "crates/network/src/transport/intake.rs",
            "version: opened.version, message",
            &format!("version: opened.version, message: {}", backwards("opened.version")),
        ),
    ]
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_stories_know_the_release_with_no_mirror_by_its_name() {
        let stories = std::fs::read_to_string(crate::shell::root().join("blackbox/stories/upgrades.py"));
        let line = format!("NO_MIRROR = {:?}\n", super::name_of(crate::operate::EARLIER[0].0));
        assert!(stories.unwrap().contains(&line), "the stories lack {line}");
    }

    #[test]
    fn the_next_releases_still_fit_the_source() {
        super::edits(true).iter().for_each(|edit| drop(edit.apply(&crate::shell::root()).unwrap()));
    }
}
