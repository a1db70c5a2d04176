//! L6: upon a quorum of votes, make the certificate and tell everyone. Answer a repeated vote that has one.
//!
//! Any validator counts what it is sent. Only one that honest voters chose can reach a quorum, so colluders
//! cannot pick who broadcasts. Each sender counts once in a tally, and tallies are for a few rounds only.

use std::collections::BTreeMap;

use tessel_protocol::{Certificate, Round, Share, SkipCertificate, Statement, ValidatorId, Vote};

use crate::tally::Tally;
use crate::{Action, Consensus, LONGEST_RUN, Signal};

/// The kinds of vote, of which an honest validator signs one in a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Justify,
    Finalize,
    Skip,
}

#[derive(Default)]
pub(crate) struct Collector {
    tallies: BTreeMap<(Round, Kind), Tally>,
    /// There is a certificate that this validator has yet to tell everyone of.
    pub has_news: bool,
}

impl Consensus {
    pub(crate) fn on_vote(&mut self, from: ValidatorId, vote: Vote, share: Share, again: bool) {
        self.hear(from);
        let kind = if vote.is_finalize() { Kind::Finalize } else { Kind::Justify };
        if vote.is_well_formed() {
            self.count(from, (vote.target().round, kind), Statement::Vote(vote), share, again);
        }
    }

    pub(crate) fn on_skip_vote(&mut self, from: ValidatorId, round: Round, share: Share, again: bool) {
        self.count(from, (round, Kind::Skip), Statement::Skip(round), share, again);
    }

    fn count(
        &mut self,
        from: ValidatorId,
        key: (Round, Kind),
        statement: Statement,
        share: Share,
        again: bool,
    ) {
        if self.is_settled(key) && again {
            self.act(Action::Answer(from, Signal::Certified));
        }
        if !self.is_open(key) {
            return;
        }
        let (chain, mut liars) = (&*self.chain, Vec::new());
        let certify = |signers, signature| match statement {
            Statement::Vote(vote) => {
                Certificate { vote, signers, signature }.verify(chain).ok().map(Action::Certify)
            }
            _ => SkipCertificate { round: key.0, signers, signature }.verify(chain).map(Action::CertifySkip),
        };
        let tally = self.collector.tallies.entry(key).or_insert_with(|| Tally::new(chain));
        let certified = tally.add(chain, (from, share), statement, certify, &mut liars);
        self.collector.has_news |= certified.is_some();
        liars.into_iter().map(Action::Distrust).chain(certified).for_each(|action| self.act(action));
    }

    /// Whether this validator holds that certificate, or one that makes it needless. A justify certificate that
    /// came just after a skip certificate would lock a few voters, and so spoil the next block.
    fn is_settled(&self, (round, kind): (Round, Kind)) -> bool {
        if kind == Kind::Finalize { round <= self.finalized } else { round < self.present.round }
    }

    /// The highest justified block can be finalized however many rounds have been skipped since.
    fn is_open(&self, key @ (round, _): (Round, Kind)) -> bool {
        let near = self.present.round - LONGEST_RUN..=self.present.round + LONGEST_RUN;
        !self.is_settled(key) && (near.contains(&round) || round == self.justified)
    }

    pub(crate) fn forget_tallies(&mut self) {
        let mut tallies = std::mem::take(&mut self.collector.tallies);
        tallies.retain(|&key, _| self.is_open(key));
        self.collector.tallies = tallies;
    }

    /// A leader that calls in time belies the votes that passed over it as absent. They may date from a partition,
    /// and be one short of a quorum. Whoever still means its vote repeats it.
    pub(crate) fn forget_skip_votes(&mut self) {
        self.collector.tallies.retain(|&(_, kind), _| kind != Kind::Skip);
    }

    /// A new certificate of `round` has come. Its collectors pass it on even if it came from another, who may have
    /// told nobody else.
    pub(crate) fn pass_on(&mut self, round: Round) {
        self.collector.has_news |= self.roster.collectors(round).contains(&self.me);
        self.poll_at_once();
    }

    pub(crate) fn announce(&mut self) {
        if std::mem::take(&mut self.collector.has_news) {
            self.act(Action::Announce(Signal::Certified));
        }
    }
}
