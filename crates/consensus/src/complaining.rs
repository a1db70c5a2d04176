//! L18: upon the incumbent being overdue, vote to skip the round before the next opening, and go on voting for blocks.
//!
//! That certificate ends the term, and the successor leads at once. A complaint stands for the rest of its term, or the
//! incumbent could wrong the validators in turn. One that loses a round is complained of too, or it could leave the rounds up
//! to the opening to a run of allies.

use std::collections::BTreeSet;
use std::time::Duration;

use tessel_protocol::{Interval, Round, Term, Time};

use crate::{Action, Consensus, View};

/// The patience is this, a millisecond for each validator, and two beats. While a third abstain, an honest incumbent takes
/// 1.5 s from a batch to its finality among 40, and 2.9 s among 1,200. It takes a second more if it has to fetch the batch.
const LEAST_PATIENCE_MS: u64 = 2_560;
const PATIENT_BEATS: u32 = 2;
/// On links that are neither quick nor slow, it takes so many hops.
const PATIENT_HOPS: u32 = 12;
/// A term that is lost within so many slots adds this to the patience, which then fades by a millisecond in so many.
const SHORT_SLOTS: u32 = 8;
const UNREST: Interval = Interval::from_millis(1_000);
const FADING: u32 = 128;
const MOST_UNRESTS: u32 = 3;
/// Slower links, strain and unrest add no more than this.
const MOST_PATIENCE: Interval = Interval::from_millis(6_000);
/// An incumbent could prolong its period by dating its blocks early.
const BACKDATED_SLOTS: u32 = 2;

#[derive(Default)]
pub(crate) struct Complaint {
    /// The last term that it has seen in office, and since when.
    term: Option<(Term, Time)>,
    stands: bool,
    /// When the unrest will have faded.
    calm_at: Time,
    /// The round before the opening, if the incumbent has lost one before that.
    vacant_until: Round,
    /// The round that it last voted to skip for this, and when to repeat that.
    cast: Option<(Round, Time)>,
    /// The last round of which it has shown the complaints to the rest (L16).
    pub urged: Round,
}

impl Consensus {
    /// How long an incumbent may take.
    pub fn patience(&self) -> Duration {
        let least = Interval::from_millis(LEAST_PATIENCE_MS + self.chain.size() as u64);
        let [least, most] = [least, MOST_PATIENCE].map(|it| self.chain.duration_of(it));
        let links = (PATIENT_HOPS * self.answered_hop()).max(least) + self.strain() + self.unrest();
        links.min(most) + PATIENT_BEATS * self.chain.beat_duration()
    }

    fn unrest(&self) -> Duration {
        Duration::from_millis(self.complaint.calm_at.0.saturating_sub(self.now.0) / u64::from(FADING))
    }

    /// The present term, and when this validator entered it. A successor that gets a second opening begins afresh.
    pub fn tenure(&self) -> Option<(Term, Time)> {
        self.term().and(self.complaint.term)
    }

    /// L8. A lost round would end an honest term, so once its header has come an incumbent's round may take the patience.
    pub(crate) fn incumbents_end(&self) -> Time {
        let has_begun = self.term().is_some() && self.present.seen_at.is_some();
        if has_begun { self.present.entered + self.patience() } else { Time(0) }
    }

    /// The round whose skip would end the present term. An opening has none: until a block is justified the next opening
    /// is the same successor's, so a complaint would only pass over the drawn leaders, who are to replace it.
    pub(crate) fn ousting_round(&self) -> Option<Round> {
        let round = self.present.round;
        (self.incumbent_goes_on() || round <= self.complaint.vacant_until).then(|| round.next_opening() - 1)
    }

    /// Colluders who hold both certificates of each round could keep some voters with the incumbent for ever.
    pub(crate) fn has_given_up_on(&self, term: Term) -> bool {
        let since = self.complaint.term.filter(|&(known, _)| known == term).map(|(_, since)| since);
        since.is_some_and(|since| since.max(self.hurry.last_finality()) + 2 * self.patience() <= self.now)
    }

    /// The present round is being left by a skip. A successor may get a second opening, and then begins afresh.
    pub(crate) fn end_term(&mut self) {
        if self.incumbent_goes_on() && !self.links_are_slow() {
            (self.complaint.vacant_until, self.complaint.stands) =
                (self.present.round.next_opening() - 1, true);
            if self
                .complaint
                .term
                .is_some_and(|(_, since)| self.now < since + SHORT_SLOTS * self.chain.slot_duration())
            {
                let step = FADING * self.chain.duration_of(UNREST);
                self.complaint.calm_at =
                    (self.complaint.calm_at.max(self.now) + step).min(self.now + MOST_UNRESTS * step);
            }
        }
        self.complaint.term = None;
    }

    pub(crate) fn join_complaint(&mut self) {
        self.complaint.stands = true;
        self.poll_at_once();
    }

    pub(crate) fn is_complaining(&self) -> bool {
        self.complaint.stands
    }

    /// Whoever has just entered a term has had no time to be wronged in it.
    pub(crate) fn begin_term(&mut self) {
        let is_new = |term| self.complaint.term.is_none_or(|(known, _)| known != term);
        if let Some(term) = self.term().filter(|&term| is_new(term)) {
            self.complaint =
                Complaint { term: Some((term, self.now)), stands: false, cast: None, ..self.complaint };
        }
    }

    pub(crate) fn complain(&mut self, view: &View) {
        let Some(round) = self.ousting_round() else { return };
        if let Some((_, began)) = self.complaint.term.filter(|_| !self.complaint.stands) {
            let backdating = BACKDATED_SLOTS * self.chain.slot_duration();
            let dated = self.when(self.chain.time_of(view.head.beat)) + backdating;
            let since = self.hurry.last_finality().min(dated).max(began);
            self.complaint.stands = view.is_owed || self.has_come(since + self.patience());
        }
        if !self.complaint.stands || self.present.round > view.synced_round {
            return;
        }
        let repeat_at = self.complaint.cast.filter(|&(cast, _)| cast == round).map(|(_, at)| at);
        if repeat_at.is_none_or(|at| self.has_come(at)) {
            // Hubs may be the incumbent's allies, and so may all the drawn collectors.
            let helpers = repeat_at.map(|_| self.roster.helpers(self.chain.beat_at(self.clock)));
            let to = &self.roster.collectors(round) | &BTreeSet::from_iter(helpers.into_iter().flatten());
            self.act(Action::Skip { round, to: to.into_iter().collect(), again: repeat_at.is_some() });
            let next = self.next_repeat();
            self.complaint.cast = Some((round, next));
            self.has_come(next);
        }
    }
}
