//! All that a node may know of the record.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Checkpoint, Marks, Round, Vote};

use crate::{Assurance, Loss, Signer};

/// What the [`Signer`]'s methods of the same names returned at one moment. The default is that of no record.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordView {
    pub marks: Option<Marks>,
    pub mirrored: Option<Marks>,
    pub assurance: Assurance,
    pub loss: Option<Loss>,
    /// The last justify vote and the last finalize vote.
    pub votes: [Option<Vote>; 2],
    pub skipped: Round,
    pub kept: Round,
    pub witness: Option<Checkpoint>,
    /// Whether a sound record is of an earlier epoch, or of a later one.
    pub is_earlier: bool,
    pub is_ahead: bool,
}

impl Signer {
    pub fn view(&self) -> RecordView {
        RecordView {
            marks: self.marks(),
            mirrored: self.mirrored(),
            assurance: self.assurance(),
            loss: self.loss(),
            votes: self.history().map(|it| it.votes).unwrap_or_default(),
            skipped: self.skipped(),
            kept: self.kept(),
            witness: self.witness(),
            is_earlier: self.record_is_earlier(),
            is_ahead: self.record_is_ahead(),
        }
    }
}

impl RecordView {
    pub(crate) fn witness_to_carry(&self) -> Option<Checkpoint> {
        self.witness.filter(|_| self.is_earlier)
    }

    pub(crate) fn lacks_a_witness(&self) -> bool {
        self.is_earlier && self.witness.is_none()
    }

    pub(crate) fn is_behind(&self) -> bool {
        matches!(self.loss, Some(Loss::Behind | Loss::SignedElsewhere))
    }

    pub(crate) fn last_votes(&self) -> Vec<Vote> {
        let mut votes = Vec::from_iter(self.votes.into_iter().flatten());
        votes.sort_by_key(|vote| vote.span().target);
        votes
    }

    /// Each vote has a higher target than the one before, so whatever an old copy lacks is above its target mark.
    pub(crate) fn denies(&self, origin: Checkpoint, vote: &Vote) -> bool {
        vote.target().round > origin.round && self.marks.is_some_and(|it| vote.span().target > it.target)
    }
}
