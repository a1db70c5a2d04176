//! Those who only read the chain. Only the simulator runs them.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessel_protocol::ValidatorId;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Exchange {
    pub kind: ExchangeKind,
    /// The validators whose API it calls, in the order of its list.
    pub nodes: Vec<ValidatorId>,
    /// Until then it reaches only the Byzantine ones.
    #[serde(default)]
    pub eclipsed_until_s: f64,
    /// When it loses power, and starts again at once.
    #[serde(default)]
    pub restarts_s: Vec<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExchangeKind {
    Follower,
    /// A client of the feed of final blocks.
    Feed,
}

impl Exchange {
    pub(super) fn validate(&self, validators: usize) -> Result<()> {
        let are_known = self.nodes.iter().all(|node| node.index() < validators);
        ensure!(are_known && !self.nodes.is_empty(), "an exchange's `nodes` must be one or more validators");
        Ok(())
    }
}
