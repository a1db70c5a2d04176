//! Spells a trace's JSON as TLA+ values. No rule is known here: the spec does all the judging.
//!
//! An object is a record with the same fields, `null` is `None`, and a variant of an enum is `<<"Name", contents>>`.
//! So a field that is added to the code's inputs reaches the spec with no change here. Hashes are numbered,
//! and numbers are brought within TLC's 32 bits.

use std::collections::{BTreeSet, HashMap};
use std::fmt::Write;

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value};
use tessel_protocol::{Genesis, Hash, Signers};

/// A Byzantine vote may name any round. Those from here on are renumbered in order, which is all that matters of them.
const FAR: u64 = 1 << 29;
/// Times are counted from this long before the earliest, so that none falls below zero.
const MARGIN_MS: u64 = 1_000_000;
/// The lists whose order means nothing.
const SETS: [&str; 13] = [
    "branches",
    "to",
    "Ask",
    "forged",
    "absent",
    "certificates",
    "blocks",
    "holders",
    "seats",
    "present",
    "escrows",
    "left",
    "seated",
];
/// The texts that are only compared.
const NUMBERED: [&str; 3] = ["hash", "previous_origin", "name"];
/// The numbers that JSON has as text.
const DECIMALS: [&str; 8] = ["amount", "balance", "deposit", "fee", "least", "nonce", "opening", "settled"];

pub struct Speller {
    zero: u64,
    last_beat: u64,
    /// The spec gives the genesis 0.
    hashes: HashMap<String, usize>,
    far: BTreeSet<u64>,
    /// Times that no clock showed. Only a peer's ping or pong has one, and it is only compared.
    odd_times: HashMap<u64, usize>,
    /// Reading the module is most of TLC's work, so each value is written once and named.
    names: HashMap<String, usize>,
    pub definitions: String,
}

impl Speller {
    pub fn new<'a>(genesis: &Genesis, lines: impl Iterator<Item = &'a Value> + Clone) -> Result<Self> {
        let clocks = lines.clone().filter_map(|line| line["at"].as_u64()).chain([genesis.start.0]);
        let zero = clocks.clone().min().unwrap_or_default().saturating_sub(MARGIN_MS);
        ensure!(
            clocks.max().unwrap_or_default() - zero < FAR / 4,
            "the clocks span over 36 hours, too long for TLC"
        );
        let mut far = BTreeSet::new();
        lines.for_each(|line| find_far(line, &mut far));
        Ok(Self {
            zero,
            last_beat: 2 * FAR / u64::from(genesis.slot_ms),
            hashes: HashMap::from([(Hash(genesis.id().0).to_string(), 0)]),
            far,
            odd_times: HashMap::new(),
            names: HashMap::new(),
            definitions: String::new(),
        })
    }

    pub fn time(&mut self, time: u64) -> String {
        match time.checked_sub(self.zero).filter(|&time| time < FAR) {
            Some(time) => time.to_string(),
            None => {
                let next = self.odd_times.len() + 1;
                format!("-{}", self.odd_times.entry(time).or_insert(next))
            }
        }
    }

    pub fn line(&mut self, line: &Value) -> Result<String> {
        self.record(line.as_object().context("a line is not an object")?)
    }

    fn record(&mut self, fields: &Map<String, Value>) -> Result<String> {
        let mut spelled = Vec::new();
        for (key, value) in fields.iter().filter(|(key, _)| *key != "signature") {
            spelled.push(format!("{key} |-> {}", self.value(key, value)?));
        }
        // In the spec, a finalize vote's source is its target.
        if fields.get("kind").is_some_and(|kind| kind == "finalize") {
            spelled.push(format!("source |-> {}", self.value("source", &fields["target"])?));
        }
        Ok(format!("[{}]", spelled.join(", ")))
    }

    fn value(&mut self, key: &str, value: &Value) -> Result<String> {
        let text = match value {
            Value::Null => return Ok("None".into()),
            Value::Bool(value) => return Ok(value.to_string().to_uppercase()),
            Value::Number(number) => {
                return Ok(self.number(key, number.as_u64().context("a number is not whole")?));
            }
            Value::String(decimal) if DECIMALS.contains(&key) => {
                ensure!(decimal.parse::<u64>()? < FAR, "the {key} {decimal} is too large for TLC");
                return Ok(decimal.clone());
            }
            Value::String(hash) if NUMBERED.contains(&key) => {
                let next = self.hashes.len();
                return Ok(self.hashes.entry(hash.clone()).or_insert(next).to_string());
            }
            Value::String(signers) if key == "signers" || key == "culprits" => {
                members(signers.parse::<Signers>()?.iter().map(|signer| signer.0.into()))
            }
            Value::String(name) if is_variant(name) => format!("<<{name:?}>>"),
            Value::String(text) => return Ok(format!("{text:?}")),
            Value::Array(items) if SETS.contains(&key) && items.iter().all(Value::is_u64) => {
                members(items.iter().filter_map(Value::as_u64))
            }
            Value::Array(items) => {
                let items =
                    items.iter().map(|item| self.value("", item)).collect::<Result<Vec<_>>>()?.join(", ");
                if SETS.contains(&key) { format!("{{{items}}}") } else { format!("<<{items}>>") }
            }
            Value::Object(fields) => match fields.iter().next() {
                Some((name, contents)) if is_variant(name) => {
                    format!("<<{name:?}, {}>>", self.value(name, contents)?)
                }
                _ => self.record(fields)?,
            },
        };
        let next = self.names.len();
        let name = self.names.entry(text).or_insert_with_key(|text| {
            _ = writeln!(self.definitions, "V{next} == {text}");
            next
        });
        Ok(format!("V{name}"))
    }

    fn number(&mut self, key: &str, number: u64) -> String {
        match key {
            "at" | "clock" | "deadline" | "sent" | "Ping" => self.time(number),
            // Any beat beyond this is as far off as any other.
            "beat" => number.min(self.last_beat).to_string(),
            _ if number >= FAR => (FAR + self.far.range(..number).count() as u64).to_string(),
            _ => number.to_string(),
        }
    }
}

fn is_variant(name: &str) -> bool {
    name.starts_with(char::is_uppercase)
}

fn find_far(value: &Value, far: &mut BTreeSet<u64>) {
    match value {
        Value::Array(items) => items.iter().for_each(|item| find_far(item, far)),
        Value::Object(fields) => fields.values().for_each(|item| find_far(item, far)),
        _ => far.extend(value.as_u64().filter(|number| (FAR..=u32::MAX.into()).contains(number))),
    }
}

/// A large set is written as a union of ranges, which TLC reads far faster than 800 numbers.
fn members(members: impl Iterator<Item = u64>) -> String {
    let members = Vec::from_iter(BTreeSet::from_iter(members));
    if members.len() < 32 {
        return format!("{members:?}").replace('[', "{").replace(']', "}");
    }
    let runs = members.chunk_by(|a, b| a + 1 == *b).map(|run| format!("{}..{}", run[0], run[run.len() - 1]));
    format!("UNION {{{}}}", runs.collect::<Vec<_>>().join(", "))
}
