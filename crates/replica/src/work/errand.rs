//! What a host asks of its replica when the store cannot answer a client or a follower.

use std::ops::Range;
use std::sync::Arc;

use tessel_protocol::Height;
use tessel_store::{Store, StoreError};

use super::OldBlock;
use crate::message::{Holding, Message, Piece, RecordPage, Request, Source};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Errand {
    /// Get this final block, from peers unless the store has it undamaged.
    Block(Height),
    /// Find out which of these heights, all of one era, this node or its peers have.
    Holding(Range<Height>),
}

#[derive(Debug, Clone)]
pub enum Found {
    Block(Arc<OldBlock>),
    Holding(Holding),
    /// No peer that answered has it.
    Nothing,
    /// There were too many errands, this one ran out of time, or the peers that may have it are out of reach.
    Busy,
}

impl Errand {
    /// The errand that a follower's request calls for, unless [`serve`](super::serve()) can answer it as well.
    pub fn for_request(store: &Store, request: &Request) -> Result<Option<Self>, StoreError> {
        Ok(match *request {
            Request::Holding { start, end } if start < end => {
                let passed = start..end.min(store.history_start()?);
                let lacks_any = !passed.is_empty() && store.held()?.gaps(&passed).next().is_some();
                lacks_any.then_some(Self::Holding(start..end))
            }
            Request::Pieces { source: Source::Record { height, block }, .. } => {
                let is_final = store.final_header(height)?.is_some_and(|it| it.checkpoint() == block);
                (is_final && !store.held()?.contains(&height)).then_some(Self::Block(height))
            }
            _ => None,
        })
    }
}

impl Found {
    /// What to tell the follower whose request led to the errand.
    pub fn answer(&self, request: &Request) -> Option<Message> {
        let record = match self {
            Self::Block(block) => Some(block.record()),
            Self::Holding(holding) => return Some(Message::Pieces(vec![Piece::Holding(holding.clone())])),
            Self::Nothing => None,
            Self::Busy => return None,
        };
        let Request::Pieces { source: Source::Record { height, .. }, indices } = request else { return None };
        Some(Message::Pieces(RecordPage::cut(
            Piece::Record,
            *height,
            record,
            RecordPage::STREAM_BYTES,
            indices,
        )))
    }
}
