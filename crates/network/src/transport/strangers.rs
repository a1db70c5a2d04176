//! Senders that may have sat down after the latest epoch that this node knows of.
//!
//! Their datagrams cannot be opened, so this is a hint that anyone could forge. It may only ever make a node more careful.

use std::collections::BTreeMap;

use tessel_protocol::{MAX_VALIDATORS, NetworkKey, ValidatorId};

use super::seal::{Header, Seals};
use crate::Versions;

/// A datagram that did not open, under a number with no seat.
#[derive(Clone, Copy, PartialEq)]
struct Call {
    run: u64,
    /// The leaver whose key was tried on it.
    holder: Option<NetworkKey>,
}

#[derive(Default)]
pub(super) struct Strangers {
    last: BTreeMap<ValidatorId, Call>,
    /// Those that named this chain or bore one run twice, neither of which noise does.
    heard: BTreeMap<ValidatorId, Call>,
}

impl Strangers {
    /// This datagram did not open.
    pub fn note(&mut self, seals: &Seals, Header { from, run, version, .. }: Header) {
        let is_ours = seals.is_of_this_chain(run);
        let could_be_ours = Versions::OWN.reads(version) && is_ours != Some(false);
        if could_be_ours && from.index() < MAX_VALIDATORS && !seals.is_seated(from) {
            let call = Call { run, holder: seals.holder(from) };
            if self.last.insert(from, call) == Some(call) || is_ours == Some(true) {
                self.heard.insert(from, call);
            }
        }
    }

    /// A datagram of this run did open, so the others were damaged on their way.
    pub fn recognize(&mut self, from: ValidatorId, run: u64) {
        if self.heard.get(&from).is_some_and(|call| call.run == run) {
            self.heard.remove(&from);
        }
    }

    /// A caller is no stranger once its number has gone to a new key here.
    pub fn highest(&self, seals: &Seals) -> Option<ValidatorId> {
        let mut strange = self.heard.iter().filter(|&(&from, call)| seals.holder(from) == call.holder);
        strange.next_back().map(|(&from, _)| from)
    }
}
