//! What honest operators approve.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tessel_protocol::{Chain, Change, Parameters, Rules, Time, ValidatorId};

use super::{Action, Behaviour, Fault, Scenario};

/// What is left out stays as it was.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Amendment {
    pub blocks_per_slot: Option<u8>,
    pub slot_bytes: Option<u32>,
    pub epoch_slots: Option<u32>,
    pub rules: Option<Rules>,
    /// After so many slots a quorum is enough. The default is 2, since the honest may be no more than that.
    pub deadline_slots: Option<u32>,
}

impl Amendment {
    fn after(self, old: Parameters) -> Parameters {
        Parameters {
            blocks_per_slot: self.blocks_per_slot.unwrap_or(old.blocks_per_slot),
            slot_bytes: self.slot_bytes.unwrap_or(old.slot_bytes),
            epoch_slots: self.epoch_slots.unwrap_or(old.epoch_slots),
            rules: self.rules.unwrap_or(old.rules),
            ..old
        }
        .for_a_handover()
    }
}

impl Scenario {
    /// Each `change`, with the parameters that it and those before it lead to.
    pub fn changes(&self) -> impl Iterator<Item = (&Fault, Amendment, Parameters)> {
        let mut parameters = self.parameters();
        self.faults.iter().filter_map(move |fault| {
            let Action::Change(amendment) = fault.action else { return None };
            parameters = amendment.after(parameters);
            if parameters.rules >= Rules::V6 && self.has_seats() {
                parameters = self.with_seats(parameters);
            }
            Some((fault, amendment, parameters))
        })
    }

    pub fn has_handovers(&self) -> bool {
        self.parameters().epoch_slots > 0 || self.changes().next().is_some()
    }

    /// What an operator approves whose node has this chain, in a run that began at `start`. Twins run honest code, and
    /// approve too, so that each side of a fork can make the change.
    pub fn approved(&self, by: ValidatorId, chain: &Chain, start: Time, now: Time) -> Option<Change> {
        if self.behaviour(by).is_some_and(|it| it != Behaviour::Twins) {
            return None;
        }
        let (fault, amendment, to) = self.changes().take_while(|it| start + it.0.at_ms() <= now).last()?;
        let earliest = chain.slot_at(start + fault.at_ms());
        let deadline = Some(earliest + amendment.deadline_slots.unwrap_or(2));
        Some(Change { from: *chain.parameters(), to, earliest, deadline, share: None })
    }

    pub(super) fn validate_changes(&self) -> Result<()> {
        let mut least = self.parameters().rules;
        for (Fault { at_s, .. }, amendment, to) in self.changes() {
            let is_empty = Amendment { deadline_slots: None, ..amendment } == Amendment::default();
            ensure!(
                !is_empty,
                "the change at {at_s} s names nothing: give `blocks_per_slot`, `slot_bytes`, `epoch_slots` or `rules`"
            );
            ensure!(
                (least..=Rules::NEWEST).contains(&to.rules),
                "the change at {at_s} s needs `rules` from {least} to {}",
                Rules::NEWEST
            );
            to.check().with_context(|| format!("the change at {at_s} s is out of range"))?;
            least = to.rules;
        }
        Ok(())
    }
}
