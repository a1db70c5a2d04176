//! Running the fuzz targets under libFuzzer.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::{num::NonZeroUsize, sync::Mutex, thread};

use anyhow::{Result, ensure};

use crate::shell;

/// Runs the `chosen` targets, or all, each until it has had `inputs` inputs or `seconds` seconds.
pub fn run(chosen: &[String], inputs: u64, seconds: u64, threads: Option<NonZeroUsize>) -> Result<()> {
    let folder = shell::target().join("fuzz");
    let mut build = shell::cargo();
    build.args(["build", "--release", "--package", "tessel-fuzz", "--features", "libfuzzer", "--target-dir"]);
    shell::run(
        build.arg(&folder).env("RUSTC_WORKSPACE_WRAPPER", shell::root().join("crates/fuzz/instrument")),
    )?;

    let program = folder.join("release/tessel-fuzz");
    let known = String::from_utf8(Command::new(&program).output()?.stdout)?;
    let names: Vec<_> =
        if chosen.is_empty() { known.lines().collect() } else { chosen.iter().map(String::as_str).collect() };
    ensure!(names.iter().all(|name| known.lines().any(|line| line == *name)), "the targets are:\n{known}");

    let (waiting, passed) = (Mutex::new(names.into_iter()), Mutex::new(Vec::new()));
    let work = || {
        while let Some(name) = waiting.lock().ok().and_then(|mut names| names.next()) {
            let outcome = fuzz(&program, &folder.join(name), name, inputs, seconds);
            match &outcome {
                Ok(summary) => println!("ok      {name}: {summary}"),
                Err(error) => println!("FAILED  {name}: {error:#}"),
            }
            passed.lock().into_iter().for_each(|mut passed| passed.push(outcome.is_ok()));
        }
    };
    let threads = threads.map_or_else(thread::available_parallelism, Ok)?;
    thread::scope(|scope| (0..threads.get()).for_each(|_| drop(scope.spawn(work))));
    shell::conclude("fuzz", passed.into_inner()?)
}

/// The corpus is kept, so each run goes on from the last.
fn fuzz(program: &Path, folder: &Path, name: &str, inputs: u64, seconds: u64) -> Result<String> {
    let (corpus, log) = (folder.join("corpus"), folder.join("log"));
    fs::create_dir_all(&corpus)?;
    let status = Command::new(program)
        .env("TESSEL_FUZZ_TARGET", name)
        .env("TESSEL_FUZZ_CORPUS", &corpus)
        .args([format!("-runs={inputs}"), format!("-max_total_time={seconds}"), "-timeout=60".into()])
        .arg(&corpus)
        .current_dir(folder)
        .stderr(File::create(&log)?)
        .status()?;
    ensure!(status.success(), "the input is in {}, and the log says what it did", folder.display());
    let log = fs::read_to_string(log)?;
    let last: Vec<_> =
        log.lines().rev().filter(|line| line.starts_with("Done") || line.contains("DONE")).collect();
    Ok(last.join(", ").split_whitespace().collect::<Vec<_>>().join(" "))
}
