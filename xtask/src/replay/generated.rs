//! `cargo xtask behaviours`: gives the real rules the inputs of behaviours that TLC generates.
//!
//! There the validators answer each other, where random inputs only resemble a chain. What the rules do is written
//! as traces, and Equal.tla requires it to be what the spec's validators did.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use tessel_consensus::{Consensus, Highest, Roster};
use tessel_protocol::fixture::{checkpoint, credulous_chain};
use tessel_protocol::{Chain, Round, Share, Signature, Signers, Time, ValidatorId};

use super::{Judge, Run, Trace};
use crate::checker::{self, Checker, Model};
use crate::shell;

const PLANS: &str = r#"Draws = {1} Begins = {7100} Lengths = {6000} Faults = {"deaf", "mute", "restarted", "rebooted"}
    Slots = 5 Slow = 1999 SlowLinks = {0, 6}"#;
/// More than any of these behaviours comes to.
const DRAWN_ROUNDS: u32 = 200;

/// An input, or else a restart with these certificates.
#[derive(Deserialize)]
struct Line {
    plan: Value,
    me: u16,
    at: Time,
    input: Option<Value>,
    highest: Option<Value>,
}

pub fn check(checker: &Checker) -> Result<()> {
    let chain = credulous_chain(4);
    let mut lives = BTreeMap::<_, Vec<Line>>::new();
    for line in generate(checker, &chain)? {
        lives.entry((line.plan.to_string(), line.me)).or_default().push(line);
    }
    let traces = lives.into_iter().map(|((plan, validator), lines)| {
        let lines = (1..).zip(drive(&chain, ValidatorId(validator), lines)?).collect();
        Ok(Trace {
            file: format!("validator {validator} of {plan}").into(),
            validator,
            is_branch: false,
            lines,
        })
    });
    let run = Run { genesis: chain.genesis().clone(), traces: traces.collect::<Result<_>>()? };
    let verdicts = Judge::Equal.judge(checker, &run)?;
    verdicts.iter().filter(|verdict| verdict.rejection.is_some()).for_each(|verdict| println!("{verdict}"));
    println!("{} inputs", verdicts.iter().map(|verdict| verdict.lines).sum::<usize>());
    shell::conclude("behaviours", verdicts.iter().map(|verdict| verdict.rejection.is_none()))
}

fn generate(checker: &Checker, chain: &Chain) -> Result<Vec<Line>> {
    let roster = Roster::new(chain);
    let leaders = Vec::from_iter((1..DRAWN_ROUNDS).map(|round| roster.leader(Round(round)).to_string()));
    let draw = format!("---- MODULE Draw ----\nDrawnLeaders == <<{}>>\n====\n", leaders.join(", "));
    let config = &format!(
        "INIT Init NEXT Next INVARIANT Written CONSTANTS N = 4 Honest = {{0, 1, 2}} Epoch = 0 SlotLength = 4000 \
         BeatsPerSlot = 4 None = None Dropped = {{}} Leader <- DrawnLeader Sample <- Everyone {PLANS}"
    );
    let model = Model { module: "Behaviours", config, generated: Some(("Draw", &draw)), workers: 1 };
    checker::printed(&checker.run(&model)?, "line")
}

fn drive(chain: &Arc<Chain>, me: ValidatorId, lines: Vec<Line>) -> Result<Vec<Value>> {
    let begin = |clock, highest| {
        let event = json!({ "event": "begun", "clock": clock, "highest": highest });
        (Consensus::new(Arc::clone(chain), me, clock, highest), event)
    };
    let (mut rules, begun) = begin(chain.genesis().start, Highest::default());
    let mut events = vec![begun];
    for Line { at, input, highest, .. } in lines {
        let mut event;
        if let Some(input) = input {
            event = json!(rules.handle_traced(at, serde_json::from_value(in_rust(chain, input))?));
            (event["event"], event["at"]) = (json!("handled"), json!(at));
        } else {
            (rules, event) = begin(at, serde_json::from_value(highest.unwrap_or_default())?);
        }
        events.push(event);
    }
    Ok(events)
}

/// Undoes the spec's spelling: of variants, of hashes, of a finalize vote's source, and of the signatures that it lacks.
fn in_rust(chain: &Chain, value: Value) -> Value {
    match value {
        Value::Array(items) => match &items[..] {
            [Value::String(name)] => json!(name),
            [Value::String(name), contents] => json!({ name: in_rust(chain, contents.clone()) }),
            _ => items.into_iter().map(|item| in_rust(chain, item)).collect(),
        },
        Value::Object(mut fields) => {
            if fields.contains_key("hash") {
                let round = fields["round"].as_u64().unwrap_or_default() as u32;
                return json!(if round == 0 { chain.origin() } else { checkpoint(round, 0) });
            }
            if fields.contains_key("again") {
                fields.insert("share".into(), json!(Share([0; 192])));
            }
            if let Some(Value::Array(signers)) = fields.get("signers") {
                let signers = signers.iter().filter_map(Value::as_u64).map(|it| ValidatorId(it as u16));
                fields["signers"] = json!(Signers::of(chain.size(), signers));
                fields.insert("signature".into(), json!(Signature([0; 96])));
            }
            if fields.get("kind").is_some_and(|kind| kind == "finalize") {
                fields.remove("source");
            }
            fields.into_iter().map(|(key, field)| (key, in_rust(chain, field))).collect()
        }
        other => other,
    }
}
