//! Which lines of a trace each module of spec/replay is given.

use std::collections::HashSet;

use serde_json::{Value, json};

use super::judging::Judge;
use super::run::{Trace, name_of};

/// What Together.tla looks at, besides what the rules were sent and which blocks were computed.
const SHARED: [&str; 12] = [
    "seated",
    "signalled",
    "answered",
    "sent",
    "voted_to_skip",
    "accepted",
    "accepted_skip",
    "invalid",
    "reported",
    "skipped",
    "accused",
    "distrusted",
];

pub fn of(trace: &Trace, judge: Judge) -> Trace {
    let named = |names: &[&str], are_kept| {
        trace.lines.iter().filter(|(_, it)| names.contains(&name_of(it)) == are_kept).cloned().collect()
    };
    let lines = match judge {
        Judge::Equal | Judge::Node => named(&["seated", "enacted", "invalid"], false),
        Judge::Seats => named(&["seated", "enacted", "accused", "invalid"], true),
        Judge::Together => shared(trace),
    };
    Trace { file: trace.file.clone(), lines, ..*trace }
}

/// What concerns other nodes, each thing once, with the origin of its epoch.
fn shared(trace: &Trace) -> Vec<(usize, Value)> {
    let (mut seen, mut lines, mut origin) = (HashSet::new(), Vec::new(), &Value::Null);
    for (number, event) in &trace.lines {
        let input = &event["input"];
        origin = event["sitting"].get("origin").filter(|_| name_of(event) == "seated").unwrap_or(origin);
        let mut event = match name_of(event) {
            name if SHARED.contains(&name) => event.clone(),
            "computed" => json!({ "event": "computed", "checkpoint": event["checkpoint"] }),
            _ if ["Signal", "Answer"].iter().all(|name| input[name].is_null()) => continue,
            _ => json!({ "event": "received", "input": input }),
        };
        event["origin"] = origin.clone();
        if seen.insert(event.to_string()) {
            lines.push((*number, event));
        }
    }
    lines
}
