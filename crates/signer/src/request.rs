//! What a node asks of its signer, whether that is in the same process or on another machine.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Approval, Checkpoint, Marks, Round, SeatRequest, Share, Signature, Vote};

use crate::{Signer, SignerError};

/// Each stands for the [`Signer`]'s method of that name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    SignVote(Vote),
    SignProposal(Checkpoint),
    SignKeep(Round),
    SignSkip(Round),
    SignEntry(Round),
    SignApproval(Approval),
    SignPresence,
    SignReadiness,
    NoteSkip(Round),
    NoteHeld(Round),
    NoteWitness(Checkpoint),
    Raise(Marks),
    Rejoin { floor: Marks, kept: Round },
    MirrorFloor(Marks),
    Cross(Checkpoint),
    StandBy(Checkpoint),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Done,
    Share(Share),
    Signature(Signature),
    Ready(Box<SeatRequest>),
    /// The validator has just become sure, above this floor.
    Sure(Marks),
}

impl Request {
    /// Whether it speaks of the node's own start or challenges. A remote signer draws a challenge of its own instead.
    pub(crate) fn rests_on_the_nodes_run(&self) -> bool {
        matches!(self, Self::NoteHeld(_) | Self::NoteWitness(_) | Self::Cross(_) | Self::StandBy(_))
    }
}

impl Signer {
    /// Believes whoever asks. A [`Service`](crate::remote::Service) checks first what it need not believe.
    pub(crate) fn serve(&mut self, request: Request) -> Result<Answer, SignerError> {
        let done = |()| Answer::Done;
        match request {
            Request::SignVote(vote) => self.sign_vote(vote).map(Answer::Share),
            Request::SignProposal(block) => self.sign_proposal(block).map(Answer::Signature),
            Request::SignKeep(round) => self.sign_keep(round).map(Answer::Share),
            Request::SignSkip(round) => Ok(Answer::Share(self.sign_skip(round))),
            Request::SignEntry(round) => self.sign_entry(round).map(Answer::Share),
            Request::SignApproval(approval) => Ok(Answer::Share(self.sign_approval(&approval))),
            Request::SignPresence => Ok(Answer::Share(self.sign_presence())),
            Request::SignReadiness => {
                Ok(self.sign_readiness().map_or(Answer::Done, |it| Answer::Ready(it.into())))
            }
            Request::NoteSkip(round) => self.note_skip(round).map(done),
            Request::NoteHeld(round) => Ok(self.note_held(round)?.map_or(Answer::Done, Answer::Sure)),
            Request::NoteWitness(met) => self.note_witness(met).map(done),
            Request::Raise(floor) => self.raise(floor).map(done),
            Request::Rejoin { floor, kept } => self.rejoin(floor, kept).map(done),
            Request::MirrorFloor(floor) => self.mirror_floor(floor).map(done),
            Request::Cross(met) => self.cross(met).map(done),
            Request::StandBy(met) => self.stand_by(met).map(done),
        }
    }
}

impl Answer {
    pub(crate) fn share(self) -> Result<Share, SignerError> {
        if let Self::Share(share) = self { Ok(share) } else { Err(SignerError::NoAnswer) }
    }
}
