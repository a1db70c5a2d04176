//! While an archive goes back for bodies from the newest, its peers prune from the oldest. So it works from that end too.
//!
//! It asks a peer that is giving where its bodies begin, and fetches upward from there, with their nonces, as a `sweep` does.
//! Nothing waits for this. A peer that lies about that, or is slow, only wastes its turn.

use std::collections::{BTreeMap, VecDeque};

use tessel_protocol::{Height, Round, Time, ValidatorId};

use super::asking::Want;
use super::sweep::Fetch;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Fault, Step};
use crate::message::{MAX_PIECES, Piece, Source};
use crate::notice::Notice;

/// Each takes two of the requests that a follower's link has room for.
const WINDOW_BLOCKS: usize = 4;
/// After this many denials in a row, the peer's bodies no longer begin near here.
const MOST_DENIALS: u32 = 16;
/// A peer's turn ends after the first of these, or after a silence of the second.
const TURN_SLOTS: u32 = 30;
const SILENT_SLOTS: u32 = 3;

/// One peer's turn.
pub(super) struct Rescue {
    peer: ValidatorId,
    since: Time,
    heard_at: Time,
    /// The lowest height that it may have, and has not been asked for.
    next: Height,
    /// While the start of its bodies is sought: some blocks, and whether it has each.
    probes: BTreeMap<Round, (Height, Option<bool>)>,
    fetches: VecDeque<Fetch>,
    denials: u32,
}

impl Rescue {
    /// Sets about the gap in the store that ends at `top`, unless that is a short one.
    pub fn begin(
        cx: &Context,
        blocks: &Blocks,
        peer: ValidatorId,
        top: Height,
    ) -> Result<Option<Self>, Fault> {
        let Some(header) = blocks.store().final_header(top)? else { return Ok(None) };
        let next = blocks.store().last_body_up_to(header.round)? + 1;
        let (probes, fetches) = Default::default();
        let mut rescue = Self { peer, since: cx.now, heard_at: cx.now, next, probes, fetches, denials: 0 };
        rescue.probe(blocks, top)?;
        Ok((!rescue.probes.is_empty()).then_some(rescue))
    }

    /// Spreads probes from `next` to `last`, unless those are close. A peer that has the first block does not prune.
    fn probe(&mut self, blocks: &Blocks, last: Height) -> Step {
        self.probes.clear();
        let span = last.0.saturating_sub(self.next.0) as usize;
        if span >= WINDOW_BLOCKS {
            let spread = (self.next.0..=last.0).rev().step_by(span.div_ceil(MAX_PIECES - 2));
            for height in spread.chain([1]).map(Height) {
                let header = blocks.store().final_header(height)?;
                self.probes.extend(header.map(|header| (header.round, (height, None))));
            }
        }
        Ok(())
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
        if self.probes.values().all(|(_, has)| has.is_some()) && !self.probes.is_empty() {
            let lacked = self.probes.values().take_while(|(_, has)| *has == Some(false)).last();
            let Some(&(lacked, _)) = lacked else { return Ok(None) };
            self.next = self.next.max(lacked + 1);
            let held = self.probes.values().map(|(height, _)| *height).find(|height| *height > lacked);
            self.probe(blocks, held.unwrap_or(lacked))?;
        }
        let open = Vec::from_iter(
            self.probes.iter().filter(|(_, (_, has))| has.is_none()).map(|(round, _)| round.0),
        );
        if let Some(&last) = open.last() {
            let avoided = cx.peers.all().filter(|peer| *peer != self.peer).collect();
            return Ok(Some(vec![Want { avoided, ..Want::all(Source::Held, last, open, 1) }]));
        }
        self.fetches.retain(|fetch| fetch.header().height <= top);
        while self.fetches.len() < WINDOW_BLOCKS
            && self.next <= top
            && let Some(header) = blocks.store().final_header(self.next)?
        {
            self.fetches.push_back(Fetch::new(cx, self.peer, header));
            self.next = self.next + 1;
        }
        // They are stored in order, since the next turn begins after the highest.
        let mut wants = Vec::new();
        for fetch in &mut self.fetches {
            wants.extend(fetch.wants(cx, is_follower));
            if wants.is_empty() && !blocks.is_writing_recovered() {
                fetch.start_job(cx, blocks);
            }
        }
        Ok((!self.fetches.is_empty()).then_some(wants))
    }

    /// Takes a piece that this peer was asked for.
    pub fn on_piece(&mut self, cx: &mut Context, from: ValidatorId, round: Round, piece: &Piece) {
        let place = self.fetches.iter().position(|fetch| fetch.awaits(from, round));
        match (piece, self.probes.get_mut(&round).filter(|_| from == self.peer), place) {
            (Piece::Held { last, .. }, Some((height, has)), _) => *has = Some(last == height),
            (Piece::Pruned(_), _, Some(place)) => {
                self.fetches.remove(place);
                self.denials += 1;
            }
            (_, _, Some(place)) => self.fetches[place].on_piece(cx, piece),
            _ => return,
        }
        self.heard_at = cx.now;
        if matches!(piece, Piece::Held { .. } | Piece::Pruned(_)) {
            cx.notify(Notice::Changed);
        }
    }

    pub fn on_salvaged(&mut self, height: Height) {
        self.fetches.retain(|fetch| fetch.header().height != height);
        self.denials = 0;
    }
}
