//! Fetching the root's registry, which a snapshot does not bring. Nothing more is executed until it is here.
//!
//! Its pages can be checked only all together. So each peer is asked for all of them, and another peer joins in at each
//! interval. Nobody's silence or lie holds up another's answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tessel_protocol::{Header, Interval, Registry, Time, ValidatorId};

use crate::chain::Blocks;
use crate::context::Context;
use crate::message::{MAX_PIECES, RecordPage, Request, Source};
use crate::notice::Notice;

const ASK_INTERVAL: Interval = Interval::from_millis(500);
/// So each peer has four slots.
const MOST_ATTEMPTS: usize = 32;
/// What one peer is asked for at once.
const MOST_PAGES: usize = 8 * MAX_PIECES;

struct Attempt {
    peer: ValidatorId,
    /// How many pages it has last said that there are.
    count: u32,
    pages: BTreeMap<u32, Bytes>,
}

#[derive(Default)]
pub struct Fetching {
    /// The block whose registry is missing.
    block: Option<Arc<Header>>,
    /// Oldest first.
    attempts: VecDeque<Attempt>,
    asked_at: Option<Time>,
}

impl Fetching {
    /// Returns when to look again, if it is fetching.
    pub fn review(&mut self, cx: &mut Context, blocks: &Blocks) -> Option<Time> {
        let lacking = blocks.root().header.clone().filter(|it| blocks.registry(Some(it)).is_none());
        if lacking != self.block {
            *self = Self { block: lacking, ..Self::default() };
        }
        let (block, pause) = (self.block.as_ref()?, cx.chain.duration_of(ASK_INTERVAL));
        if self.asked_at.is_none_or(|at| cx.now.distance_to(at) >= pause) {
            self.asked_at = Some(cx.now);
            let is_new = |peer: &ValidatorId| self.attempts.iter().all(|it| it.peer != *peer);
            let new = cx.some_peers(MOST_ATTEMPTS).into_iter().find(is_new);
            self.attempts.extend(new.map(|peer| Attempt {
                peer,
                count: MAX_PIECES as u32,
                pages: BTreeMap::new(),
            }));
            self.attempts.drain(..self.attempts.len().saturating_sub(MOST_ATTEMPTS));
            self.attempts.iter().for_each(|attempt| attempt.ask(cx, block));
        }
        self.asked_at.map(|at| at.min(cx.now) + pause)
    }

    pub fn on_page(&mut self, cx: &mut Context, from: ValidatorId, page: &RecordPage) {
        let Some(block) = self.block.clone().filter(|it| it.height == page.height) else { return };
        let Some(place) = self.attempts.iter().position(|it| it.peer == from) else { return };
        let Attempt { count, pages, .. } = &mut self.attempts[place];
        *count = page.count;
        pages.insert(page.index, page.bytes.clone());
        let bytes: usize = pages.values().map(|page| page.len().max(RecordPage::DATAGRAM_BYTES)).sum();
        if pages.len() < page.count as usize && bytes <= Registry::MOST_BYTES {
            return;
        }
        let whole = Vec::from_iter(pages.values().flatten().copied());
        self.attempts.remove(place);
        if let Some(registry) =
            borsh::from_slice::<Registry>(&whole).ok().filter(|it| it.hash() == block.registry())
        {
            cx.notify(Notice::Registry { block, registry: registry.into() });
        }
    }
}

impl Attempt {
    fn ask(&self, cx: &mut Context, block: &Header) {
        let missing = (0..self.count).filter(|index| !self.pages.contains_key(index));
        for indices in Vec::from_iter(missing.take(MOST_PAGES)).chunks(MAX_PIECES) {
            let source = Source::Registry { height: block.height, hash: block.registry() };
            cx.ask(self.peer, Request::Pieces { source, indices: indices.into() });
        }
    }
}
