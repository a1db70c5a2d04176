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

#[cfg(test)]
mod tests {
    use tessel_protocol::{Extension, Tenure};

    use super::*;
    use crate::message::Piece;
    use crate::testing::{Bench, Ledger};

    #[test]
    fn after_a_snapshot_the_registry_comes_from_one_honest_peer_and_then_outlasts_a_restart() {
        let seats = (0..2_048).map(|number| Tenure {
            number: ValidatorId(number),
            address: Some(([192, 0, 2, 1], 1).into()),
            ..Tenure::default()
        });
        let (registry, ledger) = (Registry { seats: seats.collect(), ..Registry::default() }, Ledger::new());
        let extension = Some(Extension { registry: registry.hash(), ..Extension::plain(0) }.into());
        let (header, mut bench) = (Header { extension, ..ledger.child(0, 1, &[]) }, Bench::on(&ledger));
        bench.offer(&header, &[]);
        bench.certify(header.link());
        bench.finalize(&header);
        bench.blocks.skip_to(&mut bench.cx, header.clone().into(), ledger.state(0).clone());
        let can_go_on =
            |it: &Bench| it.blocks.start_child(&it.cx.chain, header.checkpoint(), header.beat + 1).is_some();
        let (mut fetching, forged) =
            (Fetching::default(), Registry { seats: registry.seats[1..].into(), ..registry.clone() });
        // It takes two requests. Peer 1 is silent, and peer 2 lies.
        for _ in 0..5 {
            assert_eq!(fetching.review(&mut bench.cx, &bench.blocks).is_none(), can_go_on(&bench));
            for (peer, request) in bench.effects().asked().into_iter().filter(|(peer, _)| peer.0 != 1) {
                let Request::Pieces { indices, .. } = request else { panic!("it asks for {request:?}") };
                let shown =
                    Some(tessel_protocol::encode(if peer.0 == 2 { &forged } else { &registry }).into());
                for piece in RecordPage::cut(
                    Piece::Registry,
                    header.height,
                    shown,
                    RecordPage::DATAGRAM_BYTES,
                    &indices,
                ) {
                    let Piece::Registry(page) = piece else { unreachable!() };
                    fetching.on_page(&mut bench.cx, peer, &page);
                }
            }
            for notice in bench.effects().notices {
                let Notice::Registry { block, registry } = notice else { continue };
                bench.blocks.add_registry(block, registry);
            }
            bench.cx.now = bench.cx.now + 500;
        }
        bench.sync();
        let bench = bench.restart();
        assert!(can_go_on(&bench) && bench.blocks.registry(Some(&header)).as_deref() == Some(&registry));
    }
}
