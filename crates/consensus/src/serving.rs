//! L17: upon an opening, let the term's incumbent lead, and go on with it until it loses a round.
//!
//! With a new leader in each round, the slowest hundredth of payments waits out four bad ones. An honest incumbent stays for
//! minutes, and a bad one only while it pays promptly (L18). Like deputies this is an overlay: from a skip to the next opening
//! the drawn leaders lead, so the argument for progress needs none of it.
//!
//! An opening's leader does not depend on how the round before it ended. Otherwise a colluder who led that round could show
//! its two certificates to different voters, and so cost an honest successor its term.

use std::cell::Cell;

use tessel_protocol::{Chain, Incumbency, Incumbents, Office, Round, Term, Time, ValidatorId};

use crate::entering::Lead;
use crate::{Action, Consensus, Signal, View};

/// An incumbent that has shown no sign for so many hops of its round is taken for dead.
const SILENT_HOPS: u32 = 5;

pub(crate) struct Serving {
    incumbents: Incumbents,
    /// The last draw, since a leader is looked up for every shard.
    drawn: Cell<Option<(Term, ValidatorId)>>,
    /// Of the highest justified block whose header is known, and of the last block that was proposed.
    /// The first is `None` until the first poll, and under earlier rules.
    justified: Option<Office>,
    proposed: Option<Office>,
    /// The last round that it has seen skipped.
    skipped: Round,
    /// The present round's incumbent, if it has one.
    pub present: Option<Term>,
    successor: Option<Successor>,
}

/// The incumbent of the next opening.
struct Successor {
    term: Term,
    /// Since when its answer is due, if it is.
    pinged: Option<Time>,
    asked_in: Round,
}

impl Serving {
    pub fn new(chain: &Chain) -> Self {
        let (drawn, justified, proposed, skipped, present, successor) = Default::default();
        Self { incumbents: Incumbents::of(chain), drawn, justified, proposed, skipped, present, successor }
    }

    pub fn has_terms(&self) -> bool {
        self.justified.is_some()
    }

    /// All whose incumbents it may look up, with those. The specification takes the draw as given.
    pub fn draws(&self) -> Vec<(Term, ValidatorId)> {
        let around = |it: Office| [it.term, it.due_in(it.round), it.due_in(Round(u32::MAX))];
        let terms = self.justified.into_iter().chain(self.proposed).flat_map(around);
        let terms = terms.chain(self.present).chain(self.successor.as_ref().map(|it| it.term));
        terms.map(|term| (term, self.incumbent(term))).collect()
    }

    pub fn incumbent(&self, term: Term) -> ValidatorId {
        let known = self.drawn.get().filter(|&(drawn, _)| drawn == term);
        let drawn = known.unwrap_or_else(|| (term, self.incumbents.draw(term)));
        self.drawn.set(Some(drawn));
        drawn.1
    }
}

impl Consensus {
    pub fn incumbents(&self) -> &Incumbents {
        &self.serving.incumbents
    }

    /// The term whose incumbent leads the present round.
    pub fn term(&self) -> Option<Term> {
        self.serving.present
    }

    /// For a coming round that is a forecast, in which the rounds before it go well.
    pub(crate) fn incumbent(&self, round: Round) -> Option<ValidatorId> {
        self.term_in(round).map(|term| self.serving.incumbent(term))
    }

    fn term_in(&self, round: Round) -> Option<Term> {
        let (term, opening) = self.claim_to(round)?;
        let may_open = !self.links_are_slow() && !self.is_unready(term);
        (opening.is_none() || may_open).then_some(term)
    }

    /// Whose round this is by the last block, and the opening that it has yet to take.
    fn claim_to(&self, round: Round) -> Option<(Term, Option<Round>)> {
        let Serving { justified, proposed, skipped, .. } = self.serving;
        let justified = justified?;
        let last = proposed.filter(|it| justified.round < it.round && skipped < it.round && it.round < round);
        let last = last.unwrap_or(justified);
        let goes_on = last.incumbency == Incumbency::Serving
            && skipped.next_opening() < last.round.next_opening()
            && !(last.has_run_out() && last.round.next_opening() <= round)
            && !self.has_given_up_on(last.term);
        if goes_on {
            return Some((last.term, None));
        }
        let opening = last.round.max(skipped).next_opening();
        (opening <= round).then(|| (last.due_in(opening), Some(opening)))
    }

    /// Whether an incumbent would lead this opening if the rounds before it were skipped.
    pub(crate) fn may_open(&self, opening: Round) -> bool {
        self.serving
            .justified
            .is_some_and(|last| !self.links_are_slow() && !self.is_unready(last.due_in(opening)))
    }

    fn is_unready(&self, term: Term) -> bool {
        let successor = self.serving.successor.as_ref().filter(|it| it.term == term);
        match self.serving.incumbent(term) == self.me {
            true => !self.can_lead(self.present.round),
            false => {
                successor.and_then(|it| it.pinged).is_some_and(|since| since + 2 * self.hop() <= self.now)
            }
        }
    }

    /// Settles whether the present round has an incumbent, and returns that.
    pub(crate) fn seat_incumbent(&mut self) -> Option<ValidatorId> {
        self.serving.present = self.term_in(self.present.round);
        self.serving.present.map(|term| self.serving.incumbent(term))
    }

    pub(crate) fn note_skip(&mut self, round: Round) {
        self.end_term();
        self.serving.skipped = round;
    }

    /// A round's certificate may come before its header, and then the next leader was only a guess.
    pub(crate) fn notice_offices(&mut self, view: &View) {
        let Some((justified, proposed)) = view.offices else { return };
        if !self.serving.has_terms() {
            self.serving.skipped =
                if self.present.follows_skip() { self.present.round - 1 } else { Round(0) };
        }
        let is_news = self.serving.justified.replace(justified) != Some(justified);
        self.serving.proposed = proposed.or(self.serving.proposed);
        if is_news && self.term_in(self.present.round) != self.serving.present && view.proposed.is_none() {
            self.present.lead = Lead::Silent;
            self.appoint();
        }
    }

    /// Once in a round, until it answers. A dead successor would cost a skip.
    pub(crate) fn sound_out_successor(&mut self) {
        let round = self.present.round;
        let Some((term, Some(_))) = self.claim_to(round.next_opening()) else { return };
        let (incumbent, now) = (self.serving.incumbent(term), self.now);
        self.serving.successor.take_if(|it| it.term != term);
        let successor =
            self.serving.successor.get_or_insert(Successor { term, pinged: Some(now), asked_in: Round(0) });
        if successor.pinged.is_some()
            && incumbent != self.me
            && std::mem::replace(&mut successor.asked_in, round) != round
        {
            self.act(Action::Tell { to: vec![incumbent], signal: Signal::Ping(now) });
        }
    }

    /// This validator has shown that it can lead from that round on.
    pub(crate) fn note_successor(&mut self, from: ValidatorId, first: Round) {
        let term = self.serving.successor.as_ref().map(|it| it.term);
        if term.is_some_and(|term| self.serving.incumbent(term) == from)
            && first <= (self.present.round - 1).next_opening()
        {
            self.serving.successor.iter_mut().for_each(|it| it.pinged = None);
        }
    }

    /// Whether the present round's leader has led the last, so that nobody is in doubt of it.
    pub(crate) fn incumbent_goes_on(&self) -> bool {
        self.term().is_some()
            && self.claim_to(self.present.round).is_some_and(|(_, opening)| opening.is_none())
    }

    /// An incumbent that declines its turns (L14) still leads one round, to resign in.
    pub(crate) fn may_serve(&self) -> bool {
        self.term().is_some() && self.leads_from().is_some() && !self.is_just_starting()
    }

    /// L15: hubs are chosen among the drawn, whoever leads.
    pub(crate) fn claim_beside_incumbent(&mut self) {
        let (round, quorum_ms) = (self.present.round, self.hubs.quorum_ms);
        let is_drawn = self.term().is_some() && self.roster.leader(round) == self.me;
        if is_drawn && quorum_ms.is_some() && self.own_claim(round).is_none() && self.can_lead(round) {
            self.note_claim(self.me, round, quorum_ms);
            self.owed_call = Some(round);
        }
    }

    pub(crate) fn incumbent_is_silent(&mut self) -> bool {
        self.present.lead == Lead::Silent && self.has_come(self.present.entered + SILENT_HOPS * self.hop())
    }

    /// Whether this validator's next block as incumbent is to be its last.
    pub fn resigns(&self) -> bool {
        self.links_are_slow() || self.declines_before() > self.present.round
    }
}
