//! Forwarded transfers that an earlier block is expected to hold. They are checked only if it turns out not to.

use std::collections::BTreeMap;

use tessel_ledger::Offer;
use tessel_protocol::{Time, TransferId, ValidatorId};

/// The most that wait, from one peer and in all. Any more are checked at once, so a flood costs others no transfer.
const MOST_SPARES_PER_PEER: usize = 8_192;
const MOST_SPARES: usize = 32_768;

pub(super) struct Forwarded {
    pub id: TransferId,
    pub offer: Offer,
    /// When its client is said to have sent it.
    pub since: Time,
}

#[derive(Default)]
pub(super) struct Spares {
    held: BTreeMap<ValidatorId, Vec<Forwarded>>,
    len: usize,
}

impl Spares {
    pub fn has_room(&self, peer: ValidatorId) -> bool {
        self.len < MOST_SPARES && self.held.get(&peer).is_none_or(|held| held.len() < MOST_SPARES_PER_PEER)
    }

    pub fn push(&mut self, peer: ValidatorId, forwarded: Forwarded) {
        self.held.entry(peer).or_default().push(forwarded);
        self.len += 1;
    }

    pub fn take(&mut self) -> impl Iterator<Item = (ValidatorId, Forwarded)> + use<> {
        std::mem::take(self)
            .held
            .into_iter()
            .flat_map(|(peer, held)| held.into_iter().map(move |it| (peer, it)))
    }
}
