//! Tells each line of a trace what the spec must know of its epoch.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tessel_protocol::{Genesis, Hash};

use super::run::name_of;

const CALENDAR: [&str; 2] = ["blocks_per_slot", "slot_bytes"];

/// A node names its epoch just after its start, and the spec needs it before the record is opened. Whether a record was
/// carried shows a few lines after the handover. And each line gets its epoch's calendar, unless that is the first.
pub fn arrange(lines: Vec<(usize, Value)>, genesis: &Genesis) -> Vec<(usize, Value)> {
    let (mut arranged, mut lines) = (Vec::<(usize, Value)>::new(), lines.into_iter().peekable());
    // By the round of the origin.
    let (mut calendars, mut present) = (BTreeMap::new(), 0);
    let first = json!({ "round": 0, "hash": Hash(genesis.id().0) });
    while let Some((number, mut event)) = lines.next() {
        let opens = name_of(&event) == "started" && event["step"] == 2;
        let found = lines.next_if(|(_, next)| opens && name_of(next) == "entered").map(|(_, next)| next);
        if let Some(entered) = found.as_ref().or(Some(&event).filter(|it| name_of(it) == "entered")) {
            present = entered["origin"]["round"].as_u64().unwrap_or_default();
            calendars.insert(present, entered["parameters"].clone());
        } else if opens {
            present = 0;
        }
        let mut origin_round = present;
        match name_of(&event) {
            "started" if opens => {
                let origin = found.as_ref().map_or(&first, |entered| &entered["origin"]);
                let line = (number, json!({ "event": "found_epoch", "origin": origin }));
                arranged.extend(Some(line).filter(|_| !calendars.is_empty()));
            }
            "next_epoch" => {
                let entered = arranged.iter_mut().rfind(|(_, earlier)| name_of(earlier) == "entered");
                entered.into_iter().for_each(|(_, it)| it["is_carried"] = event["is_carried"].clone());
            }
            "entered" => {
                event = json!({ "event": "entered", "origin": event["origin"], "is_carried": false })
            }
            // Execution may be epochs behind.
            "computed" | "rooted" => {
                origin_round = event["checkpoint"]["round"].as_u64().unwrap_or_default().saturating_sub(1);
            }
            _ => {}
        }
        if let Some((_, parameters)) = calendars.range(..=origin_round.min(present)).next_back() {
            CALENDAR.into_iter().for_each(|name| event[name] = parameters[name].clone());
        }
        arranged.push((number, event));
    }
    arranged
}
