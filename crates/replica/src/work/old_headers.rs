//! Final headers that fill a hole, from a node that is none of the replica's peers.

use tessel_protocol::{Chain, Header, Vote};

use super::segment::{self, CheckedSegment, Segment};
use crate::message::JustifiedBlock;

/// Ancestors of a final header, newest first, with their verified certificates.
pub struct OldHeaders(pub(crate) Vec<CheckedSegment>);

impl OldHeaders {
    /// Takes those of the blocks that lead down from `child`. So no certificate of another branch comes in this way.
    pub fn check(chain: &Chain, child: &Header, blocks: &[JustifiedBlock]) -> Option<Self> {
        let parent_of = |child: &Header| blocks.iter().find(|it| it.header.checkpoint() == child.parent);
        let line = std::iter::successors(parent_of(child), |block| parent_of(&block.header));
        let check = |block: &JustifiedBlock| {
            let JustifiedBlock { header, justified, finalized, .. } = block.clone();
            let finalize = Vote::Finalize { target: header.checkpoint() };
            let fits = justified.vote == header.link() && finalized.iter().all(|it| it.vote == finalize);
            let (closed_epoch, certificates) =
                (Some(header.epoch()), finalized.into_iter().chain([justified]));
            let certificates = certificates.rev().collect();
            let segment = Segment { closed_epoch, certificates, headers: vec![header], ..Segment::default() };
            fits.then(|| segment::check(chain, segment))?
        };
        line.map(check).collect::<Option<_>>().map(Self)
    }

    pub fn oldest(&self) -> Option<&Header> {
        Some(self.0.last()?.fetched.headers.last()?)
    }
}
