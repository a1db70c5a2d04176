//! What goes into the rules, and what comes out.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Certificate, Checkpoint, Marks, Reached, Share, Slot, ValidatorId, Verified, Vote};

/// What one validator's rules say to another's. The sender's best certificates may travel with it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Signal {
    /// L1: the sender is a steward of `slot`, ready to propose on a block no earlier than `head`.
    Present { slot: Slot, call: Call, head: Slot },
    /// L3, L5: a vote, for the stewards. `again` marks a repeat, which asks for an answer (L8).
    Vote { vote: Vote, share: Share, again: bool },
    /// L4: nothing but the certificates.
    Certified,
    /// L6: the sender is a witness of this strong slot, and has not seen it justified.
    Miss(Slot),
    /// L7: the sender has closed this slot. Its head comes along, and its share of a [`Reached`].
    Timeout { slot: Slot, share: Share },
}

/// L1: the roll is called before every slot, and again in a strong slot that is not under way.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Call {
    First,
    Second,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Size {
    /// The body travels with the header, in one hop.
    Small,
    /// The body may need the relays, and a second hop.
    Full,
}

/// A proposed block that has been executed and found valid, on a justified parent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Candidate {
    pub checkpoint: Checkpoint,
    pub parent: Checkpoint,
    pub proposer: ValidatorId,
    pub size: Size,
}

impl Candidate {
    /// The vote that would justify it.
    pub fn link(&self) -> Vote {
        Vote::Justify { source: self.parent, target: self.checkpoint }
    }
}

/// What the rules need to know of the node around them.
pub trait NodeState {
    /// The signer's marks, or `None` while this node must not sign.
    fn marks(&self) -> Option<Marks>;
    /// The slots of the last final header's parent, and of that header.
    fn last_final_link(&self) -> (Slot, Slot);
    /// The highest justified checkpoint whose block this node holds.
    fn head(&self) -> Checkpoint;
    /// Whether a higher justified block is known to be full, and so takes time to get and to check.
    fn is_fetching(&self) -> bool;
    /// The justify votes that certify blocks which this node holds, and which are not final.
    fn justified(&self) -> impl Iterator<Item = Vote>;
    /// S7: whether a checkpoint's certificate, block and unfinalized ancestors are synced.
    fn is_kept(&self, checkpoint: Checkpoint) -> bool;
    /// The blocks that could be voted for, and that are not too far ahead for the signer (S8).
    fn candidates(&self) -> impl Iterator<Item = Candidate>;
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// L2: build a block, sign it and spread it.
    Propose { slot: Slot, parent: Checkpoint, size: Size },
    /// L8: send this node's signed header for the slot to everyone again.
    Remind(Slot),
    /// Have the signer sign and record a vote, then send it to these stewards.
    Vote { vote: Vote, to: Vec<ValidatorId>, again: bool },
    /// L7: this slot and all before it are closed, with a promise to go no higher than `head`.
    Closed { slot: Slot, head: Checkpoint },
    /// L7: the next proposer has shown a head in this slot, which is higher.
    Released { bound: Slot },
    /// L7: send a [`Signal::Timeout`] to these stewards, with what they need to build on `head`.
    Timeout { slot: Slot, head: Checkpoint, to: Vec<ValidatorId> },
    /// Send a signal to everyone, with this node's best certificates.
    Announce(Signal),
    /// L8: send this node's best certificates to one validator.
    Answer(ValidatorId),
    /// L4: a quorum has voted. Take the certificate in like any other.
    Certify(Verified<Certificate>),
    /// S8: a quorum has timed out. With that the next slot's block can be signed, and it goes out with the block.
    Reached(Verified<Reached>),
    /// This validator sent a signature that no honest one would.
    Distrust(ValidatorId),
}
