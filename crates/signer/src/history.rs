//! What a validator must remember, and how it can tell that it has forgotten something.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Checkpoint, Marks, Vote};

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    pub marks: Marks,
    /// The last justify vote and the last finalize vote, which may always be repeated.
    pub votes: [Option<Vote>; 2],
    pub proposal: Option<Checkpoint>,
    pub skipped: Skipped,
    /// The marks of a vote that has turned up, and that this history lacks. Its own are then only a lower bound.
    pub lacks: Option<Marks>,
}

/// The target numbers that the last start passed over. The marks cover them, and yet the record
/// says that no vote has one. Without this, raising the marks would hide that a record was old.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Skipped {
    after: u64,
    through: u64,
}

impl History {
    /// Whether this history denies that `vote` was ever signed. Each vote has a higher target than
    /// the one before, so whatever an old copy lacks is above its target mark.
    pub fn denies(&self, vote: &Vote) -> bool {
        let (target, Skipped { after, through }) = (vote.span().target, self.skipped);
        target > self.marks.target || (after < target && target <= through)
    }

    /// The marks, less the targets that were passed over since the last vote.
    pub fn without_precaution(&self) -> Marks {
        let Skipped { after, through } = self.skipped;
        Marks { target: if through == self.marks.target { after } else { self.marks.target }, ..self.marks }
    }

    /// Raised to a `floor` that is known to cover all that was ever signed.
    pub fn vouched_for(self, floor: Marks) -> Self {
        let skipped = Skipped { after: self.skipped.after.max(floor.target), ..self.skipped };
        Self { marks: self.marks.join(floor), skipped, lacks: None, ..self }
    }

    /// Raised to a `floor` that is only a precaution. Starts with no vote between them count as one.
    pub fn skipping_to(self, floor: Marks) -> Self {
        let mut skipped = self.skipped;
        if floor.target > self.marks.target {
            if skipped.through < self.marks.target {
                skipped.after = self.marks.target;
            }
            skipped.through = floor.target;
        }
        Self { marks: self.marks.join(floor), skipped, ..self }
    }
}
