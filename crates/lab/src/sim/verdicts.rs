//! Whether a block is valid depends only on the block and its parent, so honest nodes must agree on it.
//! A node that errs shows here at once, where a final block would show it only if a quorum erred alike.

use std::collections::BTreeMap;

use tessel_protocol::{Checkpoint, ValidatorId};
use tessel_replica::{Event, Output};

struct Verdict {
    judge: ValidatorId,
    valid: bool,
}

/// The first verdict on each block.
#[derive(Default)]
pub struct Verdicts(BTreeMap<Checkpoint, Verdict>);

impl Verdicts {
    /// Takes an honest node's output, and says if it contradicts an earlier one.
    pub fn see(&mut self, judge: ValidatorId, output: &Output) -> Result<(), String> {
        let (block, valid) = match *output {
            Output::Event(Event::Executed { checkpoint, .. }) => (checkpoint, true),
            Output::Event(Event::Invalid { checkpoint }) => (checkpoint, false),
            _ => return Ok(()),
        };
        let first = self.0.entry(block).or_insert(Verdict { judge, valid });
        if first.valid == valid {
            return Ok(());
        }
        let (round, word) = (block.round, if valid { "valid" } else { "invalid" });
        Err(format!("it finds a block of round {round} {word}, and validator {} did not", first.judge))
    }
}
