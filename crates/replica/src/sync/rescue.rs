//! While an archive goes back for bodies from the newest, its peers prune from the oldest. So it works from that end too.
//!
//! It asks some peers where their bodies begin. From the one whose are oldest it fetches upward, with their nonces, as a
//! `sweep` does. Nothing waits for this. A peer that lies about that, or is slow, wastes its turn, and may get the next too.

use std::collections::BTreeMap;

use tessel_protocol::{Height, Round, Time, ValidatorId};

use super::asking::Want;
use super::sweep::Fetch;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Fault, Step};
use crate::message::{MAX_PIECES, Piece, Source};
use crate::notice::Notice;

/// How many are asked, beside one that is giving.
const DRAWN_PEERS: usize = 7;
/// Each takes two of the requests that a follower's link has room for.
const WINDOW_BLOCKS: usize = 4;
/// After this many denials in a row, the peer's bodies no longer begin near here.
const MOST_DENIALS: u32 = 16;
/// A turn ends after the first of these, or after a silence of the second.
const TURN_SLOTS: u32 = 30;
const SILENT_SLOTS: u32 = 3;
/// It steps over the bodies that it has by these many at a time, and by the first only once in a review, since votes wait.
const STRIDES: [u32; 3] = [1_024, 32, 1];

/// One turn.
pub(super) struct Rescue {
    /// Those whose bodies may be the oldest. In the end the first is asked for them.
    peers: Vec<ValidatorId>,
    since: Time,
    heard_at: Time,
    /// The lowest height that they may have, and that has not been asked for.
    next: Height,
    search: Option<Search>,
    fetches: Vec<Fetch>,
    denials: u32,
}

/// Some blocks, and which of them each peer has.
struct Search {
    probes: BTreeMap<Round, Height>,
    answers: BTreeMap<ValidatorId, BTreeMap<Height, bool>>,
    /// When a peer had first answered for all.
    answered_at: Option<Time>,
}

impl Search {
    /// Spreads probes from `first` to `last`, unless those are close. A peer that has the first block does not prune.
    fn new(blocks: &Blocks, first: Height, last: Height) -> Result<Option<Self>, Fault> {
        let (span, mut probes) = (last.0.saturating_sub(first.0) as usize, BTreeMap::new());
        if span >= WINDOW_BLOCKS {
            let spread = (first.0..=last.0).rev().step_by(span.div_ceil(MAX_PIECES - 2));
            for height in spread.chain([1]).map(Height) {
                probes.extend(blocks.store().final_header(height)?.map(|header| (header.round, height)));
            }
        }
        Ok((!probes.is_empty()).then_some(Self { probes, answers: BTreeMap::new(), answered_at: None }))
    }

    fn answers_of(&self, peer: ValidatorId) -> Option<&BTreeMap<Height, bool>> {
        self.answers.get(&peer).filter(|answers| answers.len() == self.probes.len())
    }

    /// The last probe that this peer has pruned.
    fn pruned_by(&self, peer: ValidatorId) -> Option<Height> {
        self.answers_of(peer)?.iter().take_while(|(_, has)| !**has).map(|(height, _)| *height).last()
    }

    /// Nothing, once all have answered, or the others have had a quarter of a slot more than the first.
    fn want(&mut self, cx: &Context, peers: &[ValidatorId]) -> Option<Want> {
        let silent = Vec::from_iter(peers.iter().copied().filter(|&peer| self.answers_of(peer).is_none()));
        if silent.len() < peers.len() {
            let waited = cx.now.distance_to(*self.answered_at.get_or_insert(cx.now));
            if silent.is_empty() || waited >= cx.chain.slot_duration() / 4 {
                return None;
            }
        }
        let rounds = Vec::from_iter(self.probes.keys().map(|round| round.0));
        let avoided = cx.peers.all().filter(|peer| !silent.contains(peer)).collect();
        let number = rounds.iter().fold(0, |sum: u32, round| sum.wrapping_add(*round));
        Some(Want { avoided, ..Want::all(Source::Held, number, rounds, silent.len()) })
    }
}

impl Rescue {
    /// Sets about these heights, unless they are few.
    pub fn begin(
        cx: &mut Context,
        blocks: &Blocks,
        giver: ValidatorId,
        first: Height,
        top: Height,
    ) -> Result<Option<Self>, Fault> {
        let search @ Some(_) = Search::new(blocks, first, top)? else { return Ok(None) };
        let mut peers = vec![giver];
        peers.extend(cx.some_peers(DRAWN_PEERS).into_iter().filter(|&peer| peer != giver));
        Ok(Some(Self {
            peers,
            since: cx.now,
            heard_at: cx.now,
            next: first,
            search,
            fetches: Vec::new(),
            denials: 0,
        }))
    }

    /// Takes the next step, with no body above `top`. Returns what to ask for, or `None` if the turn is over.
    pub fn review(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        top: Height,
        is_follower: bool,
    ) -> Result<Option<Vec<Want>>, Fault> {
        let has_lasted = |since, slots| cx.now.distance_to(since) >= slots * cx.chain.slot_duration();
        if has_lasted(self.since, TURN_SLOTS)
            || has_lasted(self.heard_at, SILENT_SLOTS)
            || self.denials >= MOST_DENIALS
        {
            return Ok(None);
        }
        while let Some(search) = &mut self.search {
            if let Some(want) = search.want(cx, &self.peers) {
                return Ok(Some(vec![want]));
            }
            let Some(pruned) = self.peers.iter().filter_map(|&peer| search.pruned_by(peer)).min() else {
                return Ok(None);
            };
            self.peers.retain(|&peer| search.pruned_by(peer) == Some(pruned));
            let held = search.probes.values().copied().find(|&height| height > pruned);
            self.next = self.next.max(pruned + 1);
            self.search = Search::new(blocks, self.next, held.unwrap_or(pruned))?;
        }
        self.fetches.retain(|fetch| fetch.header().height <= top);
        self.move_window(cx, blocks, top)?;
        let mut wants = Vec::new();
        for fetch in &mut self.fetches {
            let lacking = fetch.wants(cx, is_follower);
            if lacking.is_empty() && !blocks.is_writing_recovered() {
                fetch.start_job(cx, blocks);
            }
            wants.extend(lacking);
        }
        Ok((!self.fetches.is_empty() || self.next <= top).then_some(wants))
    }

    fn move_window(&mut self, cx: &mut Context, blocks: &Blocks, top: Height) -> Step {
        let store = blocks.store();
        while self.fetches.len() < WINDOW_BLOCKS
            && self.next <= top
            && let Some(header) = store.final_header(self.next)?
        {
            if !store.has_body(&header.checkpoint())? {
                self.fetches.push(Fetch::new(cx, self.peers[0], header));
                self.next = self.next + 1;
                continue;
            }
            let first = self.next;
            for stride in STRIDES {
                if stride == 1 || store.first_body_of_run(first + stride - 1, stride as usize)? <= first {
                    self.next = first + stride;
                    break;
                }
            }
            if self.next == first + STRIDES[0] {
                cx.notify(Notice::Changed);
                break;
            }
        }
        Ok(())
    }

    /// Takes a piece that this peer was asked for.
    pub fn on_piece(&mut self, cx: &mut Context, from: ValidatorId, round: Round, piece: &Piece) {
        let place = self.fetches.iter().position(|fetch| fetch.awaits(from, round));
        match (piece, &mut self.search, place) {
            (&Piece::Held { last, .. }, Some(search), _) => {
                let Some(&height) = search.probes.get(&round).filter(|_| self.peers.contains(&from)) else {
                    return;
                };
                search.answers.entry(from).or_default().insert(height, last == height);
                if search.answers_of(from).is_some() {
                    cx.notify(Notice::Changed);
                }
            }
            (Piece::Pruned(_), _, Some(place)) => {
                self.fetches.remove(place);
                self.denials += 1;
                cx.notify(Notice::Changed);
            }
            (_, _, Some(place)) => self.fetches[place].on_piece(cx, piece),
            _ => return,
        }
        self.heard_at = cx.now;
    }

    pub fn on_salvaged(&mut self, height: Height) {
        self.fetches.retain(|fetch| fetch.header().height != height);
        self.denials = 0;
    }
}
