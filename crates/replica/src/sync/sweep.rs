//! An archive looks for the bodies that lie behind one which nobody gives.
//!
//! A sweep goes down the store's gaps. For each it asks every peer for the last body that it has there, fetches the
//! highest from whoever named it, and goes on down with that peer until it has no more. Nonces cannot be counted
//! across a gap, so they come with the body. They can be checked only all together, so all come from the one peer.
//!
//! What a peer says that it has cannot be checked. One that then fails to give it is left out of the rest of the sweep.
//! One that gives slowly loses its turn to any other that has not been as slow.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessel_protocol::{Header, Height, Round, Time, ValidatorId};

use super::asking::{Asking, Want};
use super::passed::Wanted;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Fault, Lack, Output, Step};
use crate::message::{MAX_PIECES, Piece, Request, Source};
use crate::notice::Notice;
use crate::work::{Salvage, Salvaged, Task};

/// A peer that has not said what it has is asked once in each of this many slots.
const SURVEY_SLOTS: u32 = 3;
/// Twice what a validator among 1,200 takes to serve a full body to a peer that has used up its burst.
const FETCH_SLOTS: u32 = 30;
/// How many of its own bodies it looks over at a time, since votes wait meanwhile.
const SCANNED_BLOCKS: usize = 1_024;
/// The longest spelling of a nonce.
const MOST_NONCE_BYTES: usize = 10;

#[derive(Default)]
pub(super) struct Sweeps {
    sweep: Option<Sweep>,
    /// The first height of each run of bodies that the store is known to have, by its last. An archive loses none.
    runs: BTreeMap<Height, Height>,
    /// What has been logged, by the gap's last height.
    told: BTreeMap<Height, Lack>,
}

struct Sweep {
    /// Where it began, and the highest height that it has not dealt with.
    start: Height,
    top: Height,
    survey: Option<Survey>,
    fetch: Option<Fetch>,
    /// It gave the body after `top`.
    supplier: Option<ValidatorId>,
    /// When the supplier was chosen, and how many bodies it has given since.
    turn: (Time, u32),
    /// How many bodies each gave in its last turn that ran out of time.
    paces: BTreeMap<ValidatorId, u32>,
    failed: BTreeSet<ValidatorId>,
}

/// What peers have of the gap from `first` to `top`, whose last block is of `round`.
struct Survey {
    first: Height,
    round: Round,
    tries: u32,
    asked_at: Time,
    claims: BTreeMap<ValidatorId, Height>,
}

/// One body and its nonces, from one peer.
pub(super) struct Fetch {
    peer: ValidatorId,
    body: Wanted,
    /// How many pages its nonces take, once that is known, and those that have come.
    pages: Option<u32>,
    nonces: BTreeMap<u32, Bytes>,
    is_at_worker: bool,
}

impl Sweeps {
    /// The height at which the present sweep began.
    pub fn start(&self) -> Option<Height> {
        self.sweep.as_ref().map(|sweep| sweep.start)
    }

    pub fn begin(&mut self, start: Height) {
        let failed = BTreeSet::new();
        self.sweep.get_or_insert(Sweep {
            start,
            top: start,
            survey: None,
            fetch: None,
            supplier: None,
            turn: (Time(0), 0),
            paces: BTreeMap::new(),
            failed,
        });
    }

    pub fn stop(&mut self) {
        self.sweep = None;
    }

    /// Takes the next step, and returns what to ask for.
    pub fn review(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        asking: &mut Asking,
        is_follower: bool,
    ) -> Result<Vec<Want>, Fault> {
        let Some(sweep) = self.sweep.as_mut().filter(|_| !blocks.is_writing_recovered()) else {
            return Ok(Vec::new());
        };
        match (&mut sweep.fetch, &mut sweep.survey) {
            (Some(fetch), _) if !fetch.is_overdue(cx) => {
                let wants = fetch.wants(cx, is_follower);
                if wants.is_empty() {
                    fetch.start_job(cx, blocks);
                }
                return Ok(wants);
            }
            (Some(_), _) => sweep.give_up_on_peer(),
            (None, Some(survey)) => {
                if survey.goes_on(cx, asking) {
                    return Ok(Vec::new());
                }
                self.end_survey(cx, blocks)?
            }
            (None, None) if index_next(cx, blocks)? => {}
            (None, None) => self.seek(cx, blocks)?,
        }
        cx.notify(Notice::Changed);
        Ok(Vec::new())
    }

    /// Moves down towards the next gap, and sets about it if it is there.
    fn seek(&mut self, cx: &Context, blocks: &Blocks) -> Step {
        let (Some(sweep), store) = (&mut self.sweep, blocks.store()) else { return Ok(()) };
        let known = self.runs.get(&sweep.top).copied().unwrap_or(sweep.top + 1);
        let first = store.first_body_of_run(known - 1, SCANNED_BLOCKS)?;
        if first < known {
            self.runs.insert(sweep.top, first);
            sweep.supplier = None;
            return Ok(());
        }
        sweep.top = first - 1;
        // Before a trusted checkpoint, headers may have yet to come. A later sweep gets further.
        match (store.final_header(sweep.top)?, sweep.supplier.take()) {
            (None, _) => self.sweep = None,
            (Some(header), Some(peer)) => sweep.fetch = Some(Fetch::new(cx, peer, header)),
            (Some(Header { round, .. }), None) => {
                let first = store.last_body_up_to(round)? + 1;
                sweep.survey =
                    Some(Survey { first, round, tries: 0, asked_at: cx.now, claims: BTreeMap::new() });
            }
        }
        Ok(())
    }

    /// Goes for the highest body that a peer has named, or else past the gap.
    fn end_survey(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        let Some(sweep) = &mut self.sweep else { return Ok(()) };
        let Some(survey) = &sweep.survey else { return Ok(()) };
        let claims = survey.claims.iter().filter(|(peer, _)| !sweep.failed.contains(peer));
        let in_gap = claims.filter(|(_, height)| (survey.first..=sweep.top).contains(height));
        let pace = |peer| sweep.paces.get(peer).copied().unwrap_or(u32::MAX);
        let Some((&peer, &height)) = in_gap.max_by_key(|&(peer, height)| (*height, pace(peer))) else {
            let below = survey.first - 1;
            self.go_on_from(cx, below, below);
            return Ok(());
        };
        match blocks.store().final_header(height)? {
            Some(header) => (sweep.fetch, sweep.turn) = (Some(Fetch::new(cx, peer, header)), (cx.now, 0)),
            None => _ = sweep.failed.insert(peer),
        }
        Ok(())
    }

    /// Logs the part of the surveyed gap that is above `held`.
    fn go_on_from(&mut self, cx: &mut Context, held: Height, top: Height) {
        let Some(sweep) = &mut self.sweep else { return };
        if let Some(survey) = sweep.survey.take().filter(|_| held < sweep.top) {
            let denies = |(peer, height): &(&_, &_)| !sweep.failed.contains(*peer) && **height <= held;
            let unheard = cx.peers.others().saturating_sub(survey.claims.iter().filter(denies).count());
            let lack = Lack { heights: held + 1..=sweep.top, unheard };
            if self
                .told
                .get(&sweep.top)
                .is_none_or(|told| told.heights != lack.heights || told.unheard > unheard)
            {
                self.told.insert(sweep.top, lack.clone());
                cx.output(Output::Lacking(lack));
            }
        }
        sweep.top = top;
    }

    /// Takes a piece that this peer was asked for, if it is about the round of the survey or of the fetch.
    pub fn on_piece(&mut self, cx: &mut Context, from: ValidatorId, round: Round, piece: &Piece) {
        let Some(sweep) = &mut self.sweep else { return };
        if let (Piece::Held { last, .. }, Some(survey)) = (piece, &mut sweep.survey) {
            survey.claims.extend((survey.round == round).then_some((from, *last)));
            if survey.claims.len() >= cx.peers.others() {
                cx.notify(Notice::Changed);
            }
            return;
        }
        let Some(fetch) = sweep.fetch.as_mut().filter(|it| it.awaits(from, round)) else { return };
        match piece {
            // It had only given the body after this one, and never said that it has this.
            Piece::Pruned(_) if sweep.survey.is_none() => sweep.fetch = None,
            Piece::Pruned(_) => sweep.give_up_on_peer(),
            _ => return fetch.on_piece(cx, piece),
        }
        cx.notify(Notice::Changed);
    }

    pub fn on_salvaged(&mut self, cx: &mut Context, Salvaged { from, height, block }: Salvaged) {
        let is_true = block.is_some();
        match block {
            Some(block) => cx.notify(Notice::Recovered(vec![block])),
            None => cx.distrust(from),
        }
        let Some(sweep) = &mut self.sweep else { return };
        if sweep.fetch.take_if(|it| (it.peer, it.body.header.height) == (from, height)).is_none() {
            return;
        }
        if is_true {
            sweep.credit(cx, from);
            self.go_on_from(cx, height, height - 1);
        } else {
            sweep.failed.insert(from);
        }
    }
}

/// Indexes a body that the store had when a snapshot passed over it, if there is one. Behind a gap nothing else would.
fn index_next(cx: &mut Context, blocks: &Blocks) -> Result<bool, Fault> {
    let (store, root) = (blocks.store(), blocks.state_at(blocks.root().checkpoint));
    let Some((header, state)) = store.last_unindexed()?.zip(root) else { return Ok(false) };
    let found = store.body(&header.checkpoint())?.zip(store.transfers(header.height, state)?);
    let Some((body, transfers)) = found else { return Ok(false) };
    cx.notify(Notice::Recovered(vec![(header.into(), body, transfers.into())]));
    Ok(true)
}

impl Sweep {
    /// A peer has given a body. It is asked for the next too, unless its turn is over.
    fn credit(&mut self, cx: &Context, peer: ValidatorId) {
        let (since, bodies) = &mut self.turn;
        *bodies += 1;
        if cx.now.distance_to(*since) < FETCH_SLOTS * cx.chain.slot_duration() {
            self.supplier = Some(peer);
        } else {
            self.paces.insert(peer, *bodies);
        }
    }

    fn give_up_on_peer(&mut self) {
        self.failed.extend(self.fetch.take().map(|fetch| fetch.peer));
    }
}

impl Survey {
    /// Asks those who have not answered, if that is due. Says whether to wait for them.
    fn goes_on(&mut self, cx: &mut Context, asking: &mut Asking) -> bool {
        if self.claims.len() >= cx.peers.others() {
            return false;
        }
        if self.tries > 0 && cx.now.distance_to(self.asked_at) < cx.chain.slot_duration() {
            return true;
        }
        if self.tries == SURVEY_SLOTS {
            return false;
        }
        (self.tries, self.asked_at) = (self.tries + 1, cx.now);
        for peer in cx.peers.all().filter(|peer| !self.claims.contains_key(peer)) {
            asking.ask(cx, peer, Request::Pieces { source: Source::Held, indices: vec![self.round.0] });
        }
        true
    }
}

impl Fetch {
    pub fn new(cx: &Context, peer: ValidatorId, header: Header) -> Self {
        let body = Wanted::new(cx, header, false);
        Self { peer, body, pages: None, nonces: BTreeMap::new(), is_at_worker: false }
    }

    fn is_overdue(&self, cx: &Context) -> bool {
        !self.is_at_worker && cx.now.distance_to(self.body.since) >= FETCH_SLOTS * cx.chain.slot_duration()
    }

    pub fn header(&self) -> &Header {
        &self.body.header
    }

    pub fn awaits(&self, from: ValidatorId, round: Round) -> bool {
        (self.peer, self.body.header.round, self.is_at_worker) == (from, round, false)
    }

    pub fn on_piece(&mut self, cx: &mut Context, piece: &Piece) {
        let &Piece::Nonces { index, pages, ref bytes, .. } = piece else {
            return self.body.on_piece(cx, self.peer, piece);
        };
        let most_pages = self.body.header.transfers as usize * MOST_NONCE_BYTES / Piece::NONCES_BYTES + 1;
        if index < pages && pages as usize <= most_pages && bytes.len() <= Piece::NONCES_BYTES {
            self.pages.get_or_insert(pages);
            self.nonces.insert(index, bytes.clone());
        }
        cx.notify(Notice::Changed);
    }

    /// Nothing, once all is here.
    pub fn wants(&self, cx: &Context, is_follower: bool) -> Vec<Want> {
        let pages = (0..self.pages.unwrap_or(1)).filter(|index| !self.nonces.contains_key(index));
        let pages = Vec::from_iter(pages.take(MAX_PIECES));
        let source = Source::Nonces { round: self.body.header.round };
        let nonces = pages.first().copied().map(|first| Want::all(source, first, pages, 1));
        let others = || cx.peers.all().filter(|peer| *peer != self.peer).collect();
        let wants = nonces.into_iter().chain(self.body.want(is_follower));
        wants.map(|want| Want { avoided: others(), ..want }).collect()
    }

    /// Has a worker check what has come, unless one is at it.
    pub fn start_job(&mut self, cx: &mut Context, blocks: &Blocks) {
        if !self.is_at_worker
            && let Some(state) = blocks.state_at(blocks.root().checkpoint)
        {
            let (from, header, state) = (self.peer, self.body.header.clone(), state.clone());
            let arrival = self.body.take_arrival().map(|(.., arrival)| arrival);
            let nonces = self.nonces.values().flatten().copied().collect();
            cx.work(Task::Salvage(Box::new(Salvage { from, header, arrival, nonces, state })));
            self.is_at_worker = true;
        }
    }
}
