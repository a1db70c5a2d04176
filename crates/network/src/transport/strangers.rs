//! Senders whose numbers lie beyond every validator's that this node knows of.
//!
//! Their datagrams cannot be opened, so this is a hint that anyone could forge. It may only ever make a node more careful.

use std::collections::BTreeMap;

use tessel_protocol::{MAX_VALIDATORS, ValidatorId};

use super::seal::Header;
use crate::Versions;

#[derive(Default)]
pub(super) struct Strangers {
    /// The run that each number bore last. Noise does not bear the same one twice.
    runs: BTreeMap<ValidatorId, u64>,
    pub highest: Option<ValidatorId>,
}

impl Strangers {
    /// This datagram did not open, at a node that knows so many numbers.
    pub fn note(&mut self, Header { from, run, version, .. }: Header, known: usize) {
        if (known..MAX_VALIDATORS).contains(&from.index())
            && Versions::OWN.reads(version)
            && self.runs.insert(from, run) == Some(run)
        {
            self.highest = self.highest.max(Some(from));
        }
    }
}
