//! Gives each step a process and a log, and reports how each ended.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};

use super::schedule::{Outcome, Schedule};
use super::{Lane, Step};
use crate::shell;

/// After so long without news, the steps that are running are named, so that one that hangs can be told.
const QUIET: Duration = Duration::from_secs(60);
const LINES_OF_A_FAILED_LOG: usize = 60;
/// The summary repeats so much of a failed step's panics, since only the end of the output may be kept.
const LINES_OF_A_PANIC: usize = 4;
const MOST_PANICS: usize = 5;
/// Ends each log with the processor time of its step.
const TIMED: &str =
    r#"TIMEFORMAT="Processor time: %0U s, and %0S s in the kernel"; time bash -euo pipefail -c "$0""#;

pub struct Manner {
    pub logs: PathBuf,
    pub cores: usize,
    pub keeps_going: bool,
    pub needs_tools: bool,
    pub prints_logs: bool,
}

/// A process group that is killed when this is dropped, or when this program ends in any way. Its first member waits
/// for the end of a pipe.
struct Group(Child);

impl Group {
    fn new() -> Result<Self> {
        let mut guard = Command::new("sh");
        Ok(Self(guard.args(["-c", "read _; kill 0"]).stdin(Stdio::piped()).process_group(0).spawn()?))
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        _ = self.0.wait();
    }
}

impl Manner {
    fn log(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{}.log", name.replace('/', "-")))
    }

    fn start(&self, step: &Step, is_shared: bool, seed: u64, group: &Group) -> Result<Child> {
        let priority: &[&str] = match step.lane {
            Lane::Untimed if is_shared => &["chrt", "--idle", "0"],
            Lane::Setup | Lane::Cargo if is_shared => &["nice", "-n", "10"],
            _ => &["env"],
        };
        let log = File::create(self.log(&step.name))?;
        let mut command = Command::new(priority[0]);
        command.args(&priority[1..]).args(["bash", "-c", TIMED, &step.run]).current_dir(shell::root());
        // A build replaces this program's file, and this name stays good meanwhile.
        command.env("XTASK", format!("/proc/{}/exe", std::process::id()));
        // Tests call their own nodes, which a proxy cannot reach.
        let exempt = std::env::var("no_proxy").or(std::env::var("NO_PROXY")).unwrap_or_default();
        let exempt = format!("{exempt},localhost,127.0.0.1,127.0.0.0/8,::1");
        command.envs(["no_proxy", "NO_PROXY"].map(|name| (name, exempt.trim_start_matches(','))));
        command.env("TARGET", shell::target()).env("SEED", seed.to_string());
        command
            .stdin(Stdio::null())
            .stderr(log.try_clone()?)
            .stdout(log)
            .process_group(group.0.id().try_into()?);
        command.spawn().with_context(|| format!("could not start {}", priority[0]))
    }

    /// Why a step cannot start, and what that counts as.
    fn obstacle(&self, schedule: &Schedule, step: &Step) -> Option<(Outcome, String)> {
        if let Some(need) = schedule.lacks(step) {
            return Some((Outcome::NotRun, format!("it needs {need}")));
        }
        let tool = step.tool.as_ref().filter(|tool| Command::new(tool).arg("--version").output().is_err())?;
        Some((if self.needs_tools { Outcome::Failed } else { Outcome::NotRun }, format!("install {tool}")))
    }

    fn failure(&self, name: &str) -> Result<String> {
        let log = self.log(name);
        Ok(format!(": {}{}", log.display(), panics(&String::from_utf8_lossy(&fs::read(&log)?))))
    }

    /// Prints what is worth reading of a log, and returns its notices of checks that did not run.
    fn show_log(&self, name: &str, outcome: Outcome) -> Result<Vec<String>> {
        let log = fs::read(self.log(name))?;
        let log = String::from_utf8_lossy(&log);
        let lines = Vec::from_iter(log.lines());
        let shown = match outcome {
            _ if self.prints_logs => lines.len(),
            Outcome::Failed => lines.len().min(LINES_OF_A_FAILED_LOG),
            _ => 0,
        };
        lines[lines.len() - shown..].iter().for_each(|line| println!("{line}"));
        Ok(lines.iter().filter_map(|line| Some(line[line.find("NOT RUN:")?..].to_owned())).collect())
    }
}

fn panics(log: &str) -> String {
    let lines = Vec::from_iter(log.lines());
    let starts = (0..lines.len()).filter(|&at| lines[at].contains(" panicked at ")).take(MOST_PANICS);
    let shown = starts.flat_map(|at| lines[at..].iter().take(LINES_OF_A_PANIC));
    shown.map(|line| format!("\n    {line:.400}")).collect()
}

fn minutes(time: Duration) -> String {
    format!("{:2}:{:02}", time.as_secs() / 60, time.as_secs() % 60)
}

pub fn run_all(mut schedule: Schedule, manner: &Manner) -> Result<()> {
    fs::create_dir_all(&manner.logs)?;
    let seed = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
    println!("Logs go to {}. Steps that draw a fresh seed get {seed}.", manner.logs.display());
    let (zero, (ending, endings)) = (Instant::now(), mpsc::channel());
    let (mut running, mut rows, mut notices) = (BTreeMap::new(), Vec::<(Outcome, String)>::new(), Vec::new());
    let mut add_row = |name: &str, outcome, detail: String| {
        let word = match outcome {
            Outcome::Passed => "ok",
            Outcome::Failed => "FAILED",
            Outcome::NotRun => "NOT RUN",
        };
        let row = format!("{word:8}{name:24}{detail}");
        println!("{row}");
        rows.push((outcome, row));
    };
    loop {
        while let Some(step) = schedule.take() {
            if let Some((outcome, why)) = manner.obstacle(&schedule, &step) {
                schedule.end(&step.name, outcome);
                add_row(&step.name, outcome, why);
                continue;
            }
            let (group, ending) = (Group::new()?, ending.clone());
            let mut child = manner.start(&step, schedule.is_shared(), seed, &group)?;
            running.insert(step.name.clone(), (group, zero.elapsed()));
            std::thread::spawn(move || ending.send((step.name, child.wait())));
        }
        if running.is_empty() {
            break;
        }
        let Ok((name, status)) = endings.recv_timeout(QUIET) else {
            println!("At {}, still running: {:?}", minutes(zero.elapsed()), running.keys());
            continue;
        };
        let (_, start) = running.remove(&name).context("a step ended twice")?;
        let outcome = if status?.success() { Outcome::Passed } else { Outcome::Failed };
        schedule.end(&name, outcome);
        notices.extend(manner.show_log(&name, outcome)?);
        let times = format!("took {}, from {}", minutes(zero.elapsed() - start), minutes(start));
        let why = if outcome == Outcome::Failed { manner.failure(&name)? } else { "".into() };
        add_row(&name, outcome, times + &why);
        if outcome == Outcome::Failed && !manner.keeps_going {
            break;
        }
    }
    let unfinished = running.len() + schedule.waiting().count();
    drop(running);

    println!("\nAfter {} on {} cores:", minutes(zero.elapsed()).trim(), manner.cores);
    rows.sort_by_key(|(outcome, _)| (*outcome != Outcome::Passed, *outcome == Outcome::Failed));
    notices.iter().chain(rows.iter().map(|(_, row)| row)).for_each(|line| println!("{line}"));
    let failed = rows.iter().filter(|(outcome, _)| *outcome == Outcome::Failed).count();
    ensure!(
        unfinished == 0,
        "{failed} failed, and {unfinished} steps did not end. --keep-going runs them all"
    );
    ensure!(failed == 0, "{failed} failed");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs some steps in a folder of their own, and returns the error and the files that they left.
    fn play(
        steps: &str,
        cores: usize,
        keeps_going: bool,
        needs_tools: bool,
    ) -> (Option<String>, Vec<String>) {
        let folder = tempfile::tempdir().unwrap();
        let text = format!("steps = [{steps}]").replace("HERE", folder.path().to_str().unwrap());
        let steps = toml::from_str::<BTreeMap<String, Vec<Step>>>(&text).unwrap().remove("steps").unwrap();
        let logs = folder.path().join("logs");
        let manner = Manner { logs, cores, keeps_going, needs_tools, prints_logs: false };
        let error = run_all(Schedule::new(steps, &[], cores), &manner).err().map(|error| error.to_string());
        let made = ["first", "second"].into_iter().filter(|name| folder.path().join(name).exists());
        (error, made.map(String::from).collect())
    }

    const ONE_FAILS: &str = r#"
        { name = "bad", lane = "timed", run = "false | cat\ntrue" },
        { name = "first", lane = "timed", run = "touch HERE/first", needs = ["bad"] },
        { name = "second", lane = "timed", run = "touch HERE/second" }"#;

    #[test]
    fn a_failure_ends_the_run_unless_it_is_to_keep_going() {
        let (error, made) = play(ONE_FAILS, 2, false, false);
        assert!(error.unwrap().starts_with("1 failed, and 2 steps did not end") && made.is_empty());
        assert_eq!(play(ONE_FAILS, 2, true, false), (Some("1 failed".into()), vec!["second".into()]));
    }

    #[test]
    fn the_summary_has_a_panics_words_however_much_follows_them() {
        let log = format!("ok\nthread 'a' panicked at a.rs:1:\nno marks\n{}", "a node's log\n".repeat(100));
        let shown = panics(&log);
        assert!(shown.starts_with("\n    thread 'a' panicked at a.rs:1:\n    no marks") && shown.len() < 100);
    }

    #[test]
    fn a_missing_tool_fails_only_ci() {
        let step = r#"{ name = "a", lane = "setup", run = "touch HERE/first", tool = "no-such-tool" }"#;
        assert_eq!(play(step, 2, false, false), (None, vec![]));
        assert_eq!(play(step, 2, false, true), (Some("1 failed".into()), vec![]));
    }

    #[test]
    fn a_group_ends_with_all_its_members() {
        let group = Group::new().unwrap();
        let mut member = Command::new("sleep").arg("inf").process_group(group.0.id() as i32).spawn().unwrap();
        drop(group);
        assert!(!member.wait().unwrap().success());
    }
}
