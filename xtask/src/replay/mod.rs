//! `cargo xtask replay`: has TLC check a run's traces against spec/Node.tla.

pub mod fresh;
pub mod planted;
mod steps;

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tessel_protocol::Genesis;

use self::steps::Step;
use crate::checker::{self, Checker, Model};

/// Traces are checked together, to share the start of Java. This bounds a batch.
const BATCH_STEPS: usize = 20_000;

struct Trace {
    file: PathBuf,
    /// Each with the number of the line that it came from.
    steps: Vec<(usize, Step)>,
}

/// What the spec made of one node's trace.
pub struct Verdict {
    file: PathBuf,
    /// The action of each step.
    pub actions: Vec<&'static str>,
    pub rejection: Option<Rejection>,
}

pub struct Rejection {
    line: usize,
    action: &'static str,
    pub rule: String,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (node, file) = (self.file.file_stem().unwrap_or_default().display(), self.file.display());
        match &self.rejection {
            None => write!(f, "ok      validator {node}: {} steps", self.actions.len()),
            Some(Rejection { line, action, rule }) => {
                write!(f, "FAILED  validator {node}, {file}:{line}: {action} breaks \"{rule}\"")
            }
        }
    }
}

/// Replays every trace in the folder that a drill or a simulation wrote.
pub fn replay(checker: &Checker, out: &Path) -> Result<Vec<Verdict>> {
    let path = out.join("genesis.json");
    let genesis = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let genesis: Genesis = serde_json::from_slice(&genesis).context("genesis.json is not a genesis")?;
    let folder = out.join("traces");
    let entries = fs::read_dir(&folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let mut files = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "jsonl"));
    ensure!(!files.is_empty(), "{} holds no traces", folder.display());
    files.sort_by_key(|file| (file.as_os_str().len(), file.clone()));

    let mut batches: Vec<Vec<Trace>> = Vec::new();
    for file in files {
        let trace = read(file, &genesis)?;
        let steps = |batch: &[Trace]| batch.iter().map(|trace| trace.steps.len()).sum::<usize>();
        match batches.last_mut() {
            Some(batch) if steps(batch) + trace.steps.len() <= BATCH_STEPS => batch.push(trace),
            _ => batches.push(vec![trace]),
        }
    }
    Ok(checker.each(&batches, |batch| check(checker, &genesis, batch))?.into_iter().flatten().collect())
}

fn read(file: PathBuf, genesis: &Genesis) -> Result<Trace> {
    let text = fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
    // A node that was killed while writing leaves its last line unfinished.
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let parse = |(line, number): (&str, usize)| {
        serde_json::from_str(line).with_context(|| format!("{}:{number} is not an event", file.display()))
    };
    let lines = whole.zip(1..).map(parse).collect::<Result<Vec<_>>>()?;
    let numbered = steps::spell(genesis, &lines).into_iter().zip(1..);
    let steps = numbered.flat_map(|(steps, line)| steps.into_iter().map(move |step| (line, step))).collect();
    Ok(Trace { file, steps })
}

fn check(checker: &Checker, genesis: &Genesis, batch: &[Trace]) -> Result<Vec<Verdict>> {
    let spell = |trace: &Trace| {
        let steps: Vec<String> = trace.steps.iter().map(|(_, step)| step.to_string()).collect();
        format!("<<{}>>", steps.join(",\n"))
    };
    let traces = batch.iter().map(spell).collect::<Vec<_>>().join(",\n");
    let module = format!("---- MODULE Traces ----\nEXTENDS Rules\nTraces == <<{traces}>>\n====\n");
    let config = format!(
        "INIT Init NEXT Next VIEW View CONSTANTS N = {} SlotLength = {} Dropped = {{}} Rule <- LoudRule",
        genesis.validators.len(),
        genesis.slot_ms
    );
    let output =
        checker.run(&Model { module: "Replay", config: &config, generated: Some(("Traces", &module)) })?;
    let verdicts = batch.iter().zip(1..).map(|(trace, number)| verdict(trace, number, &output));
    match verdicts.collect() {
        Some(verdicts) if checker::completed(&output) => Ok(verdicts),
        _ => bail!("TLC did not finish the replay; see {}", checker::save_log("replay", &output)?.display()),
    }
}

/// Reads what Replay.tla printed about a trace. `None` if it neither accepted nor rejected it.
fn verdict(trace: &Trace, number: usize, output: &str) -> Option<Verdict> {
    let said = || output.lines().map(|line| line.trim().trim_matches('"'));
    let rejection = if said().any(|line| line == format!("accepted {number}")) {
        None
    } else {
        let prefix = format!("rejected {number} ");
        let (position, rule) =
            said().filter_map(|line| line.strip_prefix(&prefix)).next_back()?.split_once(' ')?;
        let (line, step) = trace.steps.get(position.parse::<usize>().ok()?.checked_sub(1)?)?;
        Some(Rejection { line: *line, action: step.action, rule: rule.to_owned() })
    };
    let actions = trace.steps.iter().map(|(_, step)| step.action).collect();
    Some(Verdict { file: trace.file.clone(), actions, rejection })
}
