//! Making spans, newest first.
//!
//! A state follows from any later one and the bodies between. So the same steps serve new blocks, a store that had no
//! spans, bodies that were fetched late, and a span that was damaged.

use std::sync::atomic::Ordering::Relaxed;

use tessel_ledger::State;
use tessel_protocol::Height;

use super::spans::{Span, Spans};
use super::weight;
use crate::{Store, StoreError};

/// Goes on until nothing is due. It takes up each newer state that it is given, since an old one holds memory.
pub fn run(store: &Store, spans: &Spans) -> Result<(), StoreError> {
    let mut latest = None;
    loop {
        latest = spans.latest.lock().take().or(latest);
        let Some((tip, state)) = latest.as_ref().filter(|_| !spans.is_closing.load(Relaxed)) else {
            return Ok(());
        };
        if !(Upkeep { store, spans, tip: *tip, state }).make_one()? {
            return Ok(());
        }
    }
}

struct Upkeep<'a> {
    store: &'a Store,
    spans: &'a Spans,
    tip: Height,
    state: &'a State,
}

impl Upkeep<'_> {
    fn make_one(&self) -> Result<bool, StoreError> {
        let mut uncovered = self.spans.fit(&self.store.held()?);
        uncovered.remove(self.tip + 1..Height(u32::MAX));
        self.spans
            .weighed
            .lock()
            .retain(|start, _| uncovered.get(start).is_some_and(|run| run.start == *start));
        for run in uncovered.iter().rev() {
            let is_reachable = run.end > self.tip || self.store.held()?.contains(&run.end);
            if is_reachable && self.is_heavy(run)? && self.make(&self.end_of(run)?)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn weight_at(&self, height: Height) -> Result<u64, StoreError> {
        Ok(self.store.header_at(height)?.map_or(0, |header| weight(&header)))
    }

    fn is_heavy(&self, run: &Span) -> Result<bool, StoreError> {
        let (mut weighed, enough) = (self.spans.weighed.lock(), self.spans.work(self.state));
        let (next, sum) = weighed.entry(run.start).or_insert((run.start, 0));
        while *next < run.end && *sum < enough {
            (*sum, *next) = (*sum + self.weight_at(*next)?, *next + 1);
        }
        Ok(*sum >= enough)
    }

    /// The last span's worth of a run, or all of it if the rest would be too light for another.
    fn end_of(&self, run: &Span) -> Result<Span, StoreError> {
        let (mut sum, mut start, enough) = (0, None, self.spans.work(self.state));
        for height in (run.start.0..run.end.0).rev().map(Height) {
            sum += self.weight_at(height)?;
            match start {
                _ if sum < enough => {}
                None => (start, sum) = (Some(height), 0),
                Some(start) => return Ok(start..run.end),
            }
        }
        Ok(run.clone())
    }

    /// False if a body has gone meanwhile.
    fn make(&self, span: &Span) -> Result<bool, StoreError> {
        let Self { store, spans, tip, state } = *self;
        let Some(last) = store.rewind(spans, span.end - 1, (tip, state), &[])? else { return Ok(false) };
        let mut outlines = Vec::new();
        for height in (span.start.0..span.end.0).map(Height) {
            let header = store.header_at(height)?.filter(|_| !spans.is_closing.load(Relaxed));
            let Some(header) = header else { return Ok(false) };
            let outline = match spans.outline(&header) {
                Some(tree) => Some(tree.level(0).to_vec()),
                None => store.transfers(height, state)?.map(|transfers| transfers.outline().to_vec()),
            };
            let Some(outline) = outline else { return Ok(false) };
            outlines.push(if outline.len() > 1 { outline } else { Vec::new() });
        }
        spans.write(span, &outlines, &last.accounts).map(|()| true)
    }
}
