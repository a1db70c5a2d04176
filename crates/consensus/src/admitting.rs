//! S10: upon entering a round after a skip, say so. Vote for its block only once a quorum has.
//!
//! A skip certificate may be known to one validator alone, and lie eight rounds past any that the others hold. Had it
//! voted on the strength of that, and lost its disk, it would have to sit out all those rounds. By this rule it has voted
//! in no round past the one that a quorum's answers show (L12). After a justified block, the keep votes say as much (S9).

use tessel_protocol::{EntryCertificate, Round, ValidatorId};

use crate::{Action, Consensus, Signal, View};

impl Consensus {
    /// Whether a quorum is known to have entered this round.
    pub(crate) fn is_admitted(&self, round: Round) -> bool {
        self.is_held(round - 1) || self.admission.as_ref().is_some_and(|proof| proof.round >= round)
    }

    /// Colluders may have shown it a certificate that the others lack, so it votes even then.
    pub(crate) fn vote_to_enter(&mut self, view: &View) {
        let round = self.present.round;
        if self.present.follows_skip() && !self.present.has_said_so && round <= view.synced_round {
            self.present.has_said_so = true;
            let to = self.audience(round - 1);
            self.say(Action::Enter { round, to, again: false });
        }
    }

    /// It may be the only one to have counted its own vote. So that is repeated for as long as its justify vote is.
    pub(crate) fn unanswered_entry(&self) -> Option<Round> {
        let (round, has_voted) = (self.present.round, self.present.justifying.is_some());
        (self.present.has_said_so && (has_voted || !self.is_admitted(round))).then_some(round)
    }

    pub(crate) fn on_admitted(&mut self, from: ValidatorId, proof: Box<EntryCertificate>) {
        if proof.round < self.present.round || self.is_admitted(proof.round) {
            return;
        }
        if proof.is_valid(&self.chain) { self.admit(proof, false) } else { self.act(Action::Distrust(from)) }
    }

    /// Those who collected the skip pass the certificate on. The round's leader is the first of them.
    pub(crate) fn admit(&mut self, proof: Box<EntryCertificate>, is_news: bool) {
        if is_news || self.collectors(proof.round - 1).contains(&self.me) {
            self.act(Action::Announce(Signal::Admitted(proof.clone())));
        }
        self.admission = Some(proof);
        self.forget_tallies();
        self.poll_at_once();
    }
}
