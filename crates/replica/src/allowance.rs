//! How often each peer is answered from memory. A request is a few bytes, and its answer up to 5 kB.

use std::collections::BTreeMap;

use tessel_protocol::ValidatorId;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Answer {
    Standing,
    /// The highest certificates, for a vote that is repeated.
    Certificates,
    /// A signed header with its small parts.
    Proposal,
}

impl Answer {
    /// What an honest peer could need. One that is refused asks again, and others as well.
    fn most_per_slot(self) -> u8 {
        match self {
            Self::Standing | Self::Proposal => 8,
            Self::Certificates => 16,
        }
    }
}

/// The answers given in this slot.
#[derive(Default)]
pub struct Allowance(BTreeMap<(ValidatorId, Answer), u8>);

impl Allowance {
    /// Charges an answer to a peer, unless it has had its share.
    pub fn spend(&mut self, peer: ValidatorId, answer: Answer) -> bool {
        let given = self.0.entry((peer, answer)).or_default();
        let allowed = *given < answer.most_per_slot();
        *given += u8::from(allowed);
        allowed
    }
}
