//! The Rust test programs, each named CRATE/PROGRAM. A crate's unit tests are CRATE/lib or CRATE/bin.
//!
//! Cargo runs them one after another, and holds a lock while it looks for what to build. So `build` builds them all
//! once, with one set of features, and `run` starts one directly.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::shell;

#[derive(Deserialize)]
struct Workspace {
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    manifest_path: PathBuf,
    targets: Vec<Target>,
}

#[derive(Deserialize, Serialize)]
struct Target {
    name: String,
    kind: Vec<String>,
    /// Whether a plain `cargo test` runs it.
    test: bool,
    #[serde(default, rename = "required-features")]
    required_features: Vec<String>,
}

/// One of Cargo's messages.
#[derive(Deserialize, Serialize)]
struct Built {
    manifest_path: PathBuf,
    target: Target,
    profile: Profile,
    executable: PathBuf,
}

#[derive(Deserialize, Serialize)]
struct Profile {
    test: bool,
}

impl Target {
    fn step_name(&self, manifest: &Path) -> String {
        let folder = manifest.parent().and_then(Path::file_name).unwrap_or_default();
        let is_unit_tests = self.kind == ["lib"] || self.kind == ["bin"];
        format!("{}/{}", folder.display(), if is_unit_tests { &self.kind[0] } else { &self.name })
    }
}

/// Those that `cargo test --workspace` runs.
pub fn names() -> Result<Vec<String>> {
    let metadata = output_of(shell::cargo().args(["metadata", "--no-deps", "--format-version", "1"]))?;
    let mut names = Vec::new();
    for package in serde_json::from_str::<Workspace>(&metadata)?.packages {
        for target in package.targets.iter().filter(|it| it.test && it.required_features.is_empty()) {
            let name = target.step_name(&package.manifest_path);
            ensure!(!names.contains(&name), "two test programs would both be called {name}");
            names.push(name);
        }
    }
    Ok(names)
}

fn output_of(cargo: &mut Command) -> Result<String> {
    let output = cargo.stderr(Stdio::inherit()).output().context("could not start cargo")?;
    ensure!(output.status.success(), "{cargo:?} ended with {}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}

fn index() -> PathBuf {
    shell::target().join("test-programs.json")
}

/// Builds the test programs, and with them the workspace's programs and examples.
pub fn build() -> Result<()> {
    let mut programs = BTreeMap::new();
    // `outside` is built only when it is named.
    for targets in [&[][..], &["--test", "outside"]] {
        let options =
            ["test", "--workspace", "--no-run", "--locked", "--message-format=json-render-diagnostics"];
        let messages = output_of(shell::cargo().args(options).args(targets))?;
        let built = messages.lines().filter_map(|line| serde_json::from_str::<Built>(line).ok());
        let tests = built.filter(|built| built.profile.test);
        programs.extend(tests.map(|built| (built.target.step_name(&built.manifest_path), built)));
    }
    let names = names()?;
    let missed = programs.iter().find(|(name, built)| built.target.test && !names.contains(name));
    ensure!(missed.is_none(), "no step would run {:?}", missed.map(|(name, _)| name));
    Ok(fs::write(index(), serde_json::to_vec(&programs)?)?)
}

/// Runs one that `build` has built, in its crate's folder, as Cargo would.
pub fn run(name: &str, arguments: &[String]) -> Result<()> {
    let programs: BTreeMap<String, Built> = serde_json::from_slice(&fs::read(index())?)?;
    let built = programs.get(name).with_context(|| format!("{name} has not been built"))?;
    let folder = built.manifest_path.with_file_name("");
    shell::run(
        Command::new(&built.executable)
            .args(arguments)
            .env("CARGO_MANIFEST_DIR", &folder)
            .current_dir(folder),
    )
}
