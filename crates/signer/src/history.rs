//! What a validator must remember, and how it can tell that it has forgotten something.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Checkpoint, Marks, Vote};

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    pub marks: Marks,
    /// The last justify vote and the last finalize vote, which may always be repeated.
    pub votes: [Option<Vote>; 2],
    pub proposal: Option<Checkpoint>,
    /// The marks of a vote that has turned up, and that this history lacks. Its own are then only a lower bound.
    pub lacks: Option<Marks>,
}

impl History {
    /// Whether this history denies that `vote` was ever signed. Each vote has a higher target than
    /// the one before, so whatever an old copy lacks is above its target mark.
    pub fn denies(&self, vote: &Vote) -> bool {
        vote.span().target > self.marks.target
    }

    /// Raised to a `floor` that is said to cover all that was ever signed, and above the vote that it lacked.
    pub fn vouched_for(self, floor: Marks) -> Self {
        Self { marks: self.marks.join(floor).join(self.lacks.unwrap_or_default()), lacks: None, ..self }
    }
}
