//! L16: upon nearly a quorum having voted to skip the round, do so too. A collector shows their votes to the rest.
//!
//! While a third abstain, a skip needs every other vote. Without this a bad round would last as long as the longest
//! of 800 deadlines, and one validator that is far away or busy would double it for all.
//! It takes three eighths of the honest votes to come so near. Half make a quorum with the colluders anyway.
//! This is only for quick links. On slow ones the last to give up may be right, and there is no time for another round.

use tessel_protocol::{Chain, Round, SkipCertificate, Statement, ValidatorId};

use crate::{Action, Consensus, Signal};

/// The votes that may be lacking are one for every so many validators. Among fewer, a single early vote would weigh too much.
const VALIDATORS_FOR_A_LAGGARD: usize = 12;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urge {
    #[default]
    None,
    /// Another has shown it the votes, and perhaps nobody else.
    Shown,
    Counted,
}

pub fn nearly_a_quorum(chain: &Chain) -> usize {
    chain.quorum() - chain.size() / VALIDATORS_FOR_A_LAGGARD
}

impl Consensus {
    /// A vote to skip this round has been counted.
    pub(crate) fn urge(&mut self, round: Round) {
        let is_complaint = round > self.present.round && Some(round) == self.ousting_round();
        let is_due = match is_complaint {
            true => self.complaint.urged < round,
            false => round == self.present.round && self.present.urge != Urge::Counted && self.is_lean(),
        };
        if !is_due {
            return;
        }
        let (least, is_collector) =
            (nearly_a_quorum(&self.chain), self.roster.collectors(round).contains(&self.me));
        let Some(tally) = self.collector.skip_votes(round) else { return };
        let mut liars = Vec::new();
        let signed = |signers, signature| {
            Some(SkipCertificate { round, signers, signature }).filter(|it| it.has_votes(&self.chain, least))
        };
        let votes = tally.certify(&self.chain, Statement::Skip(round), least, signed, &mut liars);
        liars.into_iter().for_each(|liar| self.act(Action::Distrust(liar)));
        let Some(votes) = votes else { return };
        if is_collector {
            let to = self.others(self.chain.validators().filter(|&it| !votes.signers.contains(it)));
            self.act(Action::Tell { to, signal: Signal::Urge(votes.into()) });
        }
        if is_complaint {
            self.complaint.urged = round;
            return self.join_complaint();
        }
        self.present.urge = Urge::Counted;
        self.poll_at_once();
    }

    pub(crate) fn on_urge(&mut self, from: ValidatorId, votes: &SkipCertificate) {
        let is_complaint = votes.round > self.present.round && Some(votes.round) == self.ousting_round();
        let is_news = match is_complaint {
            true => !self.is_complaining(),
            false => votes.round == self.present.round && !self.present.is_skipping() && !self.is_hurried(),
        };
        if !is_news {
            return;
        }
        if !votes.has_votes(&self.chain, nearly_a_quorum(&self.chain)) {
            self.act(Action::Distrust(from));
        } else if is_complaint {
            self.join_complaint();
        } else {
            self.present.urge = Urge::Shown;
            self.poll_at_once();
        }
    }
}
