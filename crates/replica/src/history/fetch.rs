//! One block's record, from one peer, so that a false one shows who lied.
//!
//! The next requests leave when the last page of those before has come.

use std::time::Duration;

use bytes::Bytes;
use tessel_protocol::{Header, Time, ValidatorId};

use crate::context::Context;
use crate::message::{MAX_PIECES, RecordPage, Request, Source};

/// The longest spelling of a nonce.
const MOST_NONCE_BYTES: usize = 10;
const SILENT_SLOTS: u32 = 3;
/// An upstream may have to fetch the block itself.
const FOLLOWER_SILENT_SLOTS: u32 = 12;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    UnderWay,
    Whole,
    Denied,
    /// The peer is silent or too slow, or has sent what cannot be the record.
    Failed,
}

pub(super) struct Fetch {
    pub peer: ValidatorId,
    source: Source,
    page_bytes: usize,
    /// As many as the header allows, until the peer has said how many there are.
    pages: Vec<Option<Bytes>>,
    /// How many requests leave together.
    width: usize,
    /// The last page of the last request.
    awaited: usize,
    began_at: Time,
    heard_at: Time,
    asked_at: Time,
    /// How long a silence leads to another request. It doubles each time, since the round trip may be long.
    patience: Duration,
}

impl Fetch {
    pub fn start(cx: &mut Context, peer: ValidatorId, header: &Header, width: usize) -> Self {
        let (page_bytes, patience) = match cx.peers.me() {
            Some(_) => (RecordPage::DATAGRAM_BYTES, cx.chain.slot_duration() / 4),
            None => (RecordPage::STREAM_BYTES, cx.chain.slot_duration()),
        };
        let most_bytes = header.body.size() + header.transfers as usize * MOST_NONCE_BYTES;
        let most_pages = most_bytes.min(RecordPage::STREAM_BYTES).div_ceil(page_bytes).max(1);
        let mut fetch = Self {
            peer,
            source: Source::Record { height: header.height, block: header.checkpoint() },
            page_bytes,
            pages: vec![None; most_pages],
            width: width.min(most_pages.div_ceil(MAX_PIECES)),
            awaited: 0,
            began_at: cx.now,
            heard_at: cx.now,
            asked_at: cx.now,
            patience,
        };
        fetch.ask(cx);
        fetch
    }

    fn ask(&mut self, cx: &mut Context) {
        let lacking = (0..).zip(&self.pages).filter(|(_, page)| page.is_none());
        let indices = Vec::from_iter(lacking.map(|(index, _)| index).take(self.width * MAX_PIECES));
        (self.awaited, self.asked_at) = (indices.last().map_or(0, |&last| last as usize), cx.now);
        for indices in indices.chunks(MAX_PIECES) {
            cx.ask(self.peer, Request::Pieces { source: self.source, indices: indices.into() });
        }
    }

    pub fn on_page(&mut self, cx: &mut Context, page: &RecordPage) -> Progress {
        let (index, count) = (page.index as usize, page.count as usize);
        if count == 0 {
            return Progress::Denied;
        }
        if index >= count || count > self.pages.len() || page.bytes.len() > self.page_bytes {
            return Progress::Failed;
        }
        self.pages.truncate(count);
        let is_new = self.pages[index].replace(page.bytes.clone()).is_none();
        if self.pages.iter().all(Option::is_some) {
            return Progress::Whole;
        }
        if is_new {
            self.heard_at = cx.now;
            if index == self.awaited.min(count - 1) {
                self.ask(cx);
            }
        }
        Progress::UnderWay
    }

    /// A peer that drips pages has a slot for each round trip, which is the longest that the promises allow.
    pub fn review(&mut self, cx: &mut Context) -> Progress {
        let slot = cx.chain.slot_duration();
        let silence = if cx.peers.me().is_some() { SILENT_SLOTS } else { FOLLOWER_SILENT_SLOTS } * slot;
        if cx.now.distance_to(self.heard_at) >= silence
            || cx.now.distance_to(self.began_at) >= 2 * silence + self.round_trips() * slot
            || !cx.peers.trusts(self.peer)
        {
            return Progress::Failed;
        }
        if cx.now.distance_to(self.asked_at.max(self.heard_at)) >= self.patience {
            self.patience = (2 * self.patience).min(silence / 3);
            self.ask(cx);
        }
        Progress::UnderWay
    }

    /// A request that is older takes no place in the window, or a slow peer could hold that.
    pub fn recent_requests(&self, cx: &Context) -> usize {
        if cx.now.distance_to(self.asked_at) < cx.chain.slot_duration() / 4 { self.width } else { 0 }
    }

    fn round_trips(&self) -> u32 {
        self.pages.len().div_ceil(self.width * MAX_PIECES) as u32
    }

    pub fn time_per_round_trip(&self, cx: &Context) -> Duration {
        cx.now.distance_to(self.began_at) / self.round_trips()
    }

    pub fn into_pages(self) -> Vec<Bytes> {
        self.pages.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{BodyRef, Parameters, fixture};

    use super::*;
    use crate::history::window::Window;
    use crate::testing::{Bench, Ledger};

    /// For a body of 400 kB, once peers have been prompt for long.
    fn round_trips(parameters: Parameters) -> usize {
        let (mut bench, mut window) = (Bench::on(&Ledger::with(parameters)), Window::default());
        (0..1_000).for_each(|_| window.on_job(&bench.cx.chain, true));
        let header =
            Header { body: BodyRef { bytes: 400_000, ..BodyRef::EMPTY }, ..bench.child(None, 1, &[]) };
        let mut fetch = Fetch::start(&mut bench.cx, ValidatorId(1), &header, window.width());
        let mut trips = 0;
        while let asked @ [_, ..] = &bench.effects().asked()[..] {
            trips += 1;
            for (_, request) in asked {
                let Request::Pieces { indices, .. } = request else { panic!("it asked for {request:?}") };
                assert!(indices.len() <= MAX_PIECES);
                for &index in indices {
                    let page = RecordPage { height: header.height, index, count: 298, bytes: Bytes::new() };
                    fetch.on_page(&mut bench.cx, &page);
                }
            }
        }
        assert_eq!((fetch.round_trips() as usize, fetch.into_pages().len()), (trips, 298));
        trips
    }

    #[test]
    fn a_chain_with_larger_slots_fetches_more_of_a_block_in_each_round_trip() {
        assert_eq!(
            [
                fixture::PARAMETERS,
                Parameters { slot_bytes: 8_000_000, ..Parameters::DEFAULT },
                Parameters::DEFAULT
            ]
            .map(round_trips),
            [19, 5, 3]
        );
    }
}
