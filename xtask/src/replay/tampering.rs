//! Shows that a real trace is rejected once any one of its outputs is removed, repeated or altered.
//!
//! An output is an action of the rules, their deadline, or an event that carries an action out. Each change is a
//! branch, which leaves the real trace at the changed line and ends at the next poll, so the rest is replayed only once.

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::judging::Judge;
use super::run::{Run, Trace, name_of};
use crate::checker::Checker;

const CARRYING_OUT: [&str; 8] =
    ["voted", "recorded", "sent", "voted_to_skip", "signalled", "withheld", "asked", "resumed"];
/// Only the start of a longer trace is used.
const MOST_LINES: usize = 1_500;

/// Tampers with the first trace of a run. Returns whether the spec took it as it is, and in no other way.
pub fn check(checker: &Checker, run: &Run) -> Result<bool> {
    let is_poll = |event: &Value| !event["input"]["Poll"].is_null();
    let mut real = run.traces[0].clone();
    let last_poll =
        real.lines.iter().take(MOST_LINES).rposition(|(_, event)| is_poll(event)).unwrap_or_default();
    let (mut branches, mut listed) = (Vec::new(), Vec::new());
    for (place, (number, event)) in real.lines[..last_poll].iter().enumerate() {
        let rest = &real.lines[place + 1..];
        let rest = &rest[..=rest.iter().position(|(_, event)| is_poll(event)).unwrap_or_default()];
        let first = branches.len() + 2;
        for changed in changes(event, place) {
            let lines =
                changed.into_iter().map(|event| (*number, event)).chain(rest.iter().cloned()).collect();
            branches.push(Trace {
                file: real.file.clone(),
                validator: real.validator,
                is_branch: true,
                lines,
            });
        }
        listed.push(Vec::from_iter(first..branches.len() + 2));
    }
    ensure!(!branches.is_empty(), "{} has no outputs", real.file.display());
    real.lines.truncate(last_poll);
    real.lines.iter_mut().zip(listed).for_each(|((_, event), listed)| event["branches"] = json!(listed));
    let batch: Vec<_> = [&real].into_iter().chain(&branches).collect();
    let verdicts = Judge::Node.check(checker, &run.genesis, &batch)?;
    let mut passed = verdicts[0].rejection.is_none();
    for (branch, verdict) in branches.iter().zip(&verdicts[1..]) {
        // A branch that ends with a poll owes that poll's actions, so being rejected for that shows nothing.
        if verdict.rejection.as_ref().is_none_or(|rejection| rejection.is_at_end) {
            println!(
                "FAILED  {}:{} may be changed to {}",
                real.file.display(),
                branch.lines[0].0,
                branch.lines[0].1
            );
            passed = false;
        }
    }
    let word = if passed { "ok" } else { "FAILED" };
    println!("{word:<8}each of {} changes to one output of a trace is rejected", branches.len());
    Ok(passed)
}

/// What may stand in an event's place. `turn` picks the part that is altered.
fn changes(event: &Value, turn: usize) -> Vec<Vec<Value>> {
    let with = |field: &str, value: Value| {
        let mut event = event.clone();
        event[field] = value;
        vec![event]
    };
    if CARRYING_OUT.contains(&name_of(event)) {
        let (removed, repeated) = (Vec::new(), vec![event.clone(), event.clone()]);
        return [removed, repeated]
            .into_iter()
            .chain(altered(event, turn).map(|event| vec![event]))
            .collect();
    }
    let Some(actions) = event["actions"].as_array() else { return Vec::new() };
    let mut changes =
        Vec::from_iter(altered(&event["deadline"], turn).map(|deadline| with("deadline", deadline)));
    for (place, action) in actions.iter().enumerate() {
        let (removed, repeated) = (Vec::new(), vec![action.clone(), action.clone()]);
        for others in [removed, repeated].into_iter().chain(altered(action, turn).map(|action| vec![action]))
        {
            changes
                .push(with("actions", json!([&actions[..place], &others, &actions[place + 1..]].concat())));
        }
    }
    changes
}

/// The value with one of its numbers, flags or hashes changed, if it has any.
fn altered(value: &Value, turn: usize) -> Option<Value> {
    let mut value = value.clone();
    let mut parts = Vec::new();
    find_parts("", &mut value, &mut parts);
    let chosen = turn.checked_rem(parts.len())?;
    match parts.swap_remove(chosen) {
        Value::Bool(flag) => *flag = !*flag,
        Value::String(hex) => hex.replace_range(1..2, if &hex[1..2] == "0" { "1" } else { "0" }),
        number => *number = json!(number.as_u64()? + 1),
    }
    Some(value)
}

fn find_parts<'a>(key: &str, value: &'a mut Value, parts: &mut Vec<&'a mut Value>) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| find_parts("", item, parts)),
        Value::Object(fields) => fields.iter_mut().for_each(|(key, item)| find_parts(key, item, parts)),
        Value::Bool(_) | Value::Number(_) => parts.push(value),
        Value::String(_) if key == "hash" || key == "signers" => parts.push(value),
        Value::String(_) | Value::Null => {}
    }
}
