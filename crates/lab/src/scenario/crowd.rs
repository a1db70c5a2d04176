//! Regular traffic beside the generator's: a busy customer, or a hostile one.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessel_protocol::ValidatorId;

use super::{Group, Scenario, ms};
use crate::workload::Row;

/// Some wallets that take turns to pay wallet 0. Two crowds of the same wallets and nonces are rivals.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Crowd {
    pub client: u8,
    pub first_wallet: u32,
    pub wallets: u32,
    pub from_s: f64,
    /// The default is the end of the load.
    pub to_s: Option<f64>,
    pub per_second: f64,
    pub fee: u64,
    pub amount: u64,
    pub first_nonce: u64,
    /// From each of a wallet's nonces to its next.
    pub nonce_step: u64,
    /// Each transfer is sent to all of these. The default is its wallet's home node.
    pub nodes: Group,
}

impl Default for Crowd {
    fn default() -> Self {
        Self {
            client: 0,
            first_wallet: 0,
            wallets: 1,
            from_s: 0.0,
            to_s: None,
            per_second: 0.0,
            fee: 1,
            amount: 1,
            first_nonce: 0,
            nonce_step: 1,
            nodes: Group::default(),
        }
    }
}

impl Crowd {
    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        let funded = scenario.free_wallets();
        let is_after_load = scenario.load.is_some_and(|load| load.wallets <= self.first_wallet);
        ensure!(
            is_after_load && (1..=funded.saturating_sub(self.first_wallet)).contains(&self.wallets),
            "a crowd needs a `load`, and funded wallets above those of the load; raise the scenario's `wallets`"
        );
        let to_s = self.to_s.unwrap_or(scenario.duration_s);
        ensure!(
            [0.0, self.from_s, to_s, scenario.duration_s].is_sorted(),
            "a crowd's times must lie within the load's"
        );
        ensure!((0.0..=1e6).contains(&self.per_second), "`per_second` must be from 0 to a million");
        Ok(())
    }

    pub(super) fn rows(&self, scenario: &Scenario) -> impl Iterator<Item = Row> {
        let count =
            ((self.to_s.unwrap_or(scenario.duration_s) - self.from_s) * self.per_second).round() as u64;
        (0..count).flat_map(move |i| {
            let at_ms = (ms(self.from_s) + (i as f64 * 1000.0 / self.per_second) as u64) as u32;
            let (turn, place) = (i / u64::from(self.wallets), i % u64::from(self.wallets));
            let (from, nonce) = (self.first_wallet + place as u32, self.first_nonce + turn * self.nonce_step);
            let home = (self.nodes.count() == 0)
                .then_some(ValidatorId((from as usize % scenario.validators) as u16));
            self.nodes.iter().chain(home).map(move |node| Row {
                fee: self.fee,
                client: self.client,
                ..Row::new(at_ms, from, 0, self.amount, nonce, node)
            })
        })
    }
}
