//! Reads the folder that a drill, a simulation or the driver of random inputs wrote.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tessel_protocol::{Genesis, Offence, Proposal, Signers};

/// Events that are only for logs and the status page.
const IGNORED: [&str; 3] = ["seen", "executed", "kept"];

pub struct Run {
    pub genesis: Genesis,
    pub traces: Vec<Trace>,
}

#[derive(Clone)]
pub struct Trace {
    pub file: PathBuf,
    pub validator: u16,
    /// It goes on from the line of another trace that lists it under `branches`.
    pub is_branch: bool,
    /// Each event, with the number of its line.
    pub lines: Vec<(usize, Value)>,
}

impl Run {
    pub fn genesis(out: &Path) -> Result<Genesis> {
        let path = out.join("genesis.json");
        let genesis = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&genesis).context("genesis.json is not a genesis")
    }

    pub fn read(out: &Path) -> Result<Self> {
        let genesis = Self::genesis(out)?;
        let folder = out.join("traces");
        let entries = fs::read_dir(&folder).with_context(|| format!("cannot read {}", folder.display()))?;
        let mut files = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        files.retain(|file| file.extension().is_some_and(|extension| extension == "jsonl"));
        ensure!(!files.is_empty(), "{} holds no traces", folder.display());
        files.sort_by_key(|file| (file.as_os_str().len(), file.clone()));
        let traces =
            files.into_iter().map(|file| Trace::read(file, &genesis, usize::MAX)).collect::<Result<_>>()?;
        Ok(Self { genesis, traces })
    }
}

impl Trace {
    pub fn read(file: PathBuf, genesis: &Genesis, most_lines: usize) -> Result<Self> {
        let text = fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        let validator = name.split('.').next().and_then(|number| number.parse().ok());
        let validator =
            validator.with_context(|| format!("{} is not named after a validator", file.display()))?;
        let whole = whole_steps(&text).with_context(|| format!("{} is no whole trace", file.display()))?;
        let mut lines = Vec::new();
        for (line, number) in whole.into_iter().take(most_lines) {
            let event =
                parse(line).with_context(|| format!("{}:{number} is not an event", file.display()))?;
            lines.extend(event.into_iter().flat_map(steps).map(|event| (number, event)));
        }
        let lines = join_details(lines);
        let validator = super::epochs::seat(&lines, validator);
        Ok(Self { file, validator, is_branch: false, lines: super::epochs::arrange(lines, genesis) })
    }

    pub fn events(&self) -> impl Iterator<Item = &Value> + Clone {
        self.lines.iter().map(|(_, event)| event)
    }
}

pub fn name_of(event: &Value) -> &str {
    event["event"].as_str().unwrap_or_default()
}

/// The lines and their numbers, without those of a step that a kill cut short. Nothing of such a step was carried out.
/// A real node begins each step with a line that counts its events.
fn whole_steps(text: &str) -> Result<Vec<(&str, usize)>> {
    let lines = Vec::from_iter(text.split_inclusive('\n').filter(|line| line.ends_with('\n')).zip(1..));
    let (mut whole, mut cut_short) = (Vec::new(), None);
    for step in lines.chunk_by(|_, (next, _)| count_in(next).is_none()) {
        let (first, number) = step[0];
        let Some(count) = count_in(first) else {
            whole.extend(step);
            continue;
        };
        let events = &step[1..];
        if let Some(((event, _), short)) = events.first().zip(cut_short) {
            let is_new_life =
                event.contains(r#""event":"started""#) || event.contains(r#""event":"disk_replaced""#);
            ensure!(is_new_life, "the step at line {short} lacks events, and no start follows");
            cut_short = None;
        }
        ensure!(events.len() <= count, "the step at line {number} has too many events");
        match events.len() == count {
            true => whole.extend(events),
            false => cut_short = Some(number),
        }
    }
    Ok(whole)
}

fn count_in(line: &str) -> Option<usize> {
    let (at, count) = line.strip_prefix(r#"{"at":"#)?.split_once(r#","event":"step","events":"#)?;
    at.parse::<u64>().ok().and(count.strip_suffix("}\n")?.parse().ok())
}

fn parse(line: &str) -> Result<Option<Value>> {
    let mut event: Value = serde_json::from_str(line)?;
    match name_of(&event) {
        "handled" => return Ok(Some(event)),
        "accused" => event["offence"] = halves(serde_json::from_value(event["offence"].take())?),
        name if IGNORED.contains(&name) => return Ok(None),
        _ => {}
    }
    // Only the rules read the clock.
    event.as_object_mut().context("it is not an object")?.remove("at");
    Ok(Some(event))
}

/// A few events stand for several steps of the spec.
fn steps(event: Value) -> Vec<Value> {
    let count = match name_of(&event) {
        "started" | "disk_replaced" => 2,
        _ => return vec![event],
    };
    let numbered = |step: u8| {
        let mut event = event.clone();
        event["step"] = json!(step);
        event
    };
    (1..=count).map(numbered).collect()
}

/// Some events are also for logs, so what only the spec needs of them comes in the line before.
fn join_details(lines: Vec<(usize, Value)>) -> Vec<(usize, Value)> {
    let mut joined = Vec::<(usize, Value)>::new();
    for (number, mut event) in lines {
        if let Some((_, mut detail)) = joined.pop_if(|(_, it)| ["judged", "presuming"].contains(&name_of(it)))
        {
            match name_of(&detail) {
                "judged" => event["by"] = detail,
                _ => event["role"] = detail["role"].take(),
            }
        }
        joined.push((number, event));
    }
    joined
}

/// The spec has a proposal as a vote with one signer, and cannot hash a header.
fn halves(offence: Offence) -> Value {
    let signed = |Proposal { header, .. }: &Proposal| {
        let vote = json!({ "kind": "proposal", "source": header.parent, "target": header.checkpoint() });
        json!({ "vote": vote, "signers": Signers::of(header.proposer.index() + 1, [header.proposer]) })
    };
    match offence {
        Offence::Votes { first, second } => json!([first, second]),
        Offence::Proposals { first, second } => json!([signed(&first), signed(&second)]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn b154_only_a_step_that_a_kill_cut_short_is_left_out() {
        let numbers = |steps: &[&str]| {
            whole_steps(&steps.concat())
                .ok()
                .map(|it| Vec::from_iter(it.into_iter().map(|(_, number)| number)))
        };
        let [one, two] = [1, 2].map(|it| format!("{{\"at\":7,\"event\":\"step\",\"events\":{it}}}\n"));
        let (start, other) = ("{\"event\":\"started\"}\n", "{}\n");
        assert_eq!(numbers(&[other, other, "{"]), Some(vec![1, 2]));
        assert_eq!(numbers(&[&one, start, &two, other, &one, &one, start, &two, other]), Some(vec![2, 7]));
        assert_eq!(numbers(&[&two, other, &one, other]), None);
        assert_eq!(numbers(&[&one, other, other]), None);
        assert_eq!(numbers(&[&one, other, "{\"at\":6,\"ev", &one, start]), None);
    }
}
