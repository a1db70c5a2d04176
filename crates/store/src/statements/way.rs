//! The way back to an old state, from the nearest later one that is known.

use std::sync::Arc;

use tessel_ledger::{Ranges, State};
use tessel_protocol::{Header, Height};

use super::shelf::Span;
use super::spans::Spans;
use super::weight;
use crate::guides::wrong_body;
use crate::{Store, StoreError};

/// No more than this many spans' worth of bodies are read for a balance. Their spans are then still to be made.
const MOST_SPANS_OF_BODIES: u64 = 4;
/// So many ranges take 25 MB, and up to 70 MB while they are hashed.
pub(super) const RANGES_AT_ONCE: usize = 8;

/// How large sets of orders' numbers are taken back.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sets {
    /// To their hashes, by the spans' trails. That gives a wrong state where a block has no trail, and a later file is sealed.
    ByTrails,
    /// Number by number, from where they are all known.
    Whole,
}

pub(super) struct Way<'a> {
    store: &'a Store,
    spans: &'a Spans,
    later: &'a State,
    /// The saved balances that it starts from, if not from `later`.
    saved: Option<Span>,
    height: Height,
    /// The spans whose trails are followed, lowest first.
    trails: Vec<Span>,
    /// These are taken back by their sums,
    whole: Vec<Span>,
    /// and these by their bodies.
    blocks: Vec<Arc<Header>>,
}

impl<'a> Way<'a> {
    /// To the state after a block. `None` if a body that is needed is not here.
    pub fn to(
        store: &'a Store,
        spans: &'a Spans,
        mut height: Height,
        (tip, later): (Height, &'a State),
        sets: Sets,
    ) -> Result<Option<Self>, StoreError> {
        let mut way = Self {
            store,
            spans,
            later,
            saved: None,
            height,
            trails: Vec::new(),
            whole: Vec::new(),
            blocks: Vec::new(),
        };
        let (held, mut work) = (store.held()?, 0);
        while height < tip {
            way.saved =
                spans.saved.ending_at(height).filter(|it| sets == Sets::ByTrails || !spans.is_sealed(it));
            if way.saved.is_some() {
                break;
            }
            let next = height + 1;
            let span = spans.files.first_ending_from(next).filter(|it| it.start <= next);
            if sets == Sets::ByTrails && later.records().count() > 0 && span.as_ref() != way.trails.last() {
                way.trails.extend(span.clone());
            }
            if let Some(span) = span.filter(|it| it.start == next && it.end <= tip + 1) {
                height = span.end - 1;
                way.whole.push(span);
                continue;
            }
            let Some(header) = store.header_at(next)?.filter(|_| held.contains(&next)) else {
                return Ok(None);
            };
            (height, work) = (next, work + weight(&header));
            if work > MOST_SPANS_OF_BODIES * spans.work {
                // To ask again helps only if all the bodies up to some known state are here.
                let known =
                    spans.saved.first_ending_from(next).map_or(tip + 1, |saved| saved.end.min(tip + 1));
                let is_held = held.gaps(&(next..known)).next().is_none();
                return if is_held { Err(StoreError::Indexing) } else { Ok(None) };
            }
            way.blocks.extend((header.transfers > 0).then_some(header));
        }
        Ok(Some(way))
    }

    /// Some ranges of the old state, which has so many accounts. They have yet to be checked. `None` if a body has gone.
    pub fn follow(&self, wanted: &[u32], accounts: u32) -> Result<Option<Ranges>, StoreError> {
        let mut ranges = Ranges::of(self.later, wanted, accounts);
        if let Some(saved) = &self.saved {
            self.spans.restore(saved, wanted, &mut ranges).ok_or(StoreError::Indexing)?;
        }
        for span in self.trails.iter().rev() {
            self.spans.follow_trail(span, wanted, self.height, &mut ranges).ok_or(StoreError::Indexing)?;
        }
        for span in &self.whole {
            self.spans.take_back(span, wanted, &mut ranges).ok_or(StoreError::Indexing)?;
        }
        for header in &self.blocks {
            let Some((place, body)) = self.store.placed_body(header)? else { return Ok(None) };
            ranges.take_back(place.body.slot, &body).map_err(|_| wrong_body(header.height))?;
        }
        Ok(Some(ranges))
    }

    /// Whether it may be wrong though no file is.
    pub fn may_lack_trails(&self) -> bool {
        !self.trails.is_empty() || self.saved.as_ref().is_some_and(|saved| self.spans.is_sealed(saved))
    }

    /// For a result that does not match its header. Any file on the way may be from a branch that the store has left.
    pub fn blame(&self, height: Height) -> StoreError {
        self.saved.iter().for_each(|saved| self.spans.saved.discard(saved));
        self.whole.iter().for_each(|span| self.spans.files.discard(span));
        if self.saved.is_some() || !self.whole.is_empty() {
            StoreError::Indexing
        } else {
            wrong_state(height)
        }
    }
}

pub(super) fn wrong_state(height: Height) -> StoreError {
    StoreError::damaged(format!("the state at height {height} does not match its header"))
}
