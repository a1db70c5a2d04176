//! Tells each line of a trace what the spec must know of its epoch.

use std::collections::BTreeMap;

use serde_json::{Map, Value, json};
use tessel_consensus::LONGEST_RUN;
use tessel_protocol::{Genesis, Hash, Rules, Signers};

use super::run::name_of;

/// A node names its epoch just after its start, and the spec needs it before the record is opened. Whether a record was
/// carried shows a few lines after the handover. And each line gets its epoch's [`particulars`], unless that is the first.
pub fn arrange(lines: Vec<(usize, Value)>, genesis: &Genesis) -> Vec<(usize, Value)> {
    let (mut arranged, mut lines) = (Vec::<(usize, Value)>::new(), lines.into_iter().peekable());
    // By the round of the origin.
    let (mut epochs, mut present) = (BTreeMap::from([(0, Map::new())]), 0);
    let (first, mut has_seat) = (json!({ "round": 0, "hash": Hash(genesis.id().0) }), false);
    while let Some((number, mut event)) = lines.next() {
        let opens = name_of(&event) == "started" && event["step"] == 2;
        let found = lines.next_if(|(_, next)| opens && name_of(next) == "entered").map(|(_, next)| next);
        if let Some(entered) = found.as_ref().or(Some(&event).filter(|it| name_of(it) == "entered")) {
            (present, has_seat) = (entered["origin"]["round"].as_u64().unwrap_or_default(), false);
            let mut epoch = particulars(entered, genesis);
            if let Some((_, before)) = epochs.range(..present).next_back() {
                add_veterans(&mut epoch, present, before, genesis);
            }
            if entered["parameters"]["rules"].as_u64() >= json!(Rules::V7).as_u64() {
                let all = epochs.range(..present).map(|(_, it)| it).chain([&epoch]);
                let mut sets = Vec::from_iter(all.map(|it| members(it, genesis)));
                sets.dedup();
                epoch.insert("sets".into(), json!(sets[1..]));
            }
            epochs.insert(present, epoch);
        } else if opens {
            (present, has_seat) = (0, false);
        }
        let building_on = |round: u64| epochs.range(..=round.min(present)).next_back().map(|(_, it)| it);
        let mut epoch = building_on(present);
        match name_of(&event) {
            "started" if opens && epochs.len() > 1 => {
                let origin = found.as_ref().map_or(&first, |entered| &entered["origin"]);
                arranged.push((number, json!({ "event": "found_epoch", "origin": origin })));
            }
            "begun" => has_seat = true,
            "next_epoch" => {
                let entered = arranged.iter_mut().rfind(|(_, earlier)| name_of(earlier) == "entered");
                entered.into_iter().for_each(|(_, it)| it["is_carried"] = event["is_carried"].clone());
                let [old, new] =
                    [present.saturating_sub(1), present].map(|it| building_on(it)?.get("members"));
                if old != new {
                    event["is_reseated"] = json!(true);
                }
                has_seat = true;
            }
            "entered" => {
                event = json!({ "event": "entered", "origin": event["origin"], "is_carried": false })
            }
            // Execution may be epochs behind.
            "computed" | "rooted" => {
                epoch =
                    building_on(event["checkpoint"]["round"].as_u64().unwrap_or_default().saturating_sub(1));
            }
            // The number is that of an upstream.
            "distrusted" if !has_seat => continue,
            _ => {}
        }
        epoch.into_iter().flatten().for_each(|(name, value)| event[name] = value.clone());
        arranged.push((number, event));
    }
    arranged
}

/// Its calendar, and its members unless those are the founders.
fn particulars(entered: &Value, genesis: &Genesis) -> Map<String, Value> {
    let members = entered["members"].as_str().and_then(|bitmap| bitmap.parse::<Signers>().ok());
    let members = members.filter(|it| it.iter().map(|seat| seat.index()).ne(0..genesis.validators.len()));
    let calendar =
        ["blocks_per_slot", "slot_bytes"].map(|name| (name.into(), entered["parameters"][name].clone()));
    calendar
        .into_iter()
        .chain(members.map(|it| ("members".into(), json!(Vec::from_iter(it.iter())))))
        .collect()
}

fn members(epoch: &Map<String, Value>, genesis: &Genesis) -> Vec<Value> {
    match epoch.get("members") {
        Some(Value::Array(members)) => members.clone(),
        _ => (0..genesis.validators.len()).map(Value::from).collect(),
    }
}

/// Where some have joined, the others alone lead the first rounds after the origin.
fn add_veterans(epoch: &mut Map<String, Value>, origin: u64, before: &Map<String, Value>, genesis: &Genesis) {
    let old = members(before, genesis);
    let (veterans, newcomers): (Vec<_>, Vec<_>) =
        members(epoch, genesis).into_iter().partition(|it| old.contains(it));
    if !veterans.is_empty() && !newcomers.is_empty() {
        epoch.insert("veterans".into(), json!(veterans));
        epoch.insert("veterans_lead_to".into(), json!(origin + u64::from(LONGEST_RUN)));
    }
}

/// A trace is named after its node, and the spec knows it by its seat. One that never had a seat gets a number that none has.
pub fn seat(lines: &[(usize, Value)], node: u16) -> u16 {
    match lines.iter().find(|(_, event)| name_of(event) == "begun") {
        Some((_, begun)) => begun["seat"].as_u64().map_or(node, |seat| seat as u16),
        None => u16::MAX - node,
    }
}
