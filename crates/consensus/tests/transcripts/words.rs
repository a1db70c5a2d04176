//! What the rules do, in words.

use std::collections::BTreeSet;

use tessel_consensus::{Action, Signal};
use tessel_protocol::{Marks, Round, ValidatorId, Vote};

use crate::stage::{Stage, ZERO};

fn name(vote: &Vote) -> String {
    match vote {
        Vote::Justify { source, target } => format!("justify {} on {}", target.round, source.round),
        Vote::Finalize { target } => format!("finalize {}", target.round),
    }
}

fn above(marks: &Marks) -> String {
    format!("with source {}, target {} and proposal {}", marks.source, marks.target, marks.proposal)
}

impl Stage {
    pub fn describe(&self, action: &Action) -> String {
        let verb = |again: &bool| if *again { "repeat" } else { "vote" };
        match action {
            Action::Propose { round, beat, parent, most_bytes } => {
                let seconds = (self.chain.time_of(*beat).0 as f64 - ZERO.0 as f64) / 1e3;
                format!(
                    "propose {round} on {}, for the beat at {seconds}, up to {most_bytes} bytes",
                    parent.round
                )
            }
            Action::Remind(round) => format!("repeat header {round}"),
            Action::Vote { vote, to, again } => {
                format!("{} {}, to {}", verb(again), name(vote), self.list(to, vote.target().round))
            }
            Action::Skip { round, to, again } => {
                let verb = if *again { "repeat skip" } else { "skip" };
                format!("{verb} {round}, to {}", self.list(to, *round))
            }
            Action::Keep { round, to, again } => {
                let verb = if *again { "repeat keep" } else { "keep" };
                format!("{verb} {round}, to {}", self.list(to, *round))
            }
            Action::Announce(Signal::Held(it)) => {
                format!("announce held {}, by {}", it.round, it.signers.count())
            }
            Action::Tell { to, signal: Signal::Urge(it) } => {
                format!("urge {} to skip {}, as {} have", to.len(), it.round, it.signers.count())
            }
            Action::Announce(Signal::Pong { leads_from: Some(first), .. }) => {
                format!("decline before {first}")
            }
            Action::Announce(Signal::Hurry) => "ask for all votes".into(),
            Action::Answer(_, Signal::Held(it)) => format!("answer held {}", it.round),
            Action::Distrust(validator) => format!("distrust {validator}"),
            Action::Announce(Signal::Call { round, quorum_ms: None }) => format!("call {round}"),
            Action::Announce(Signal::Call { round, quorum_ms: Some(ms) }) => {
                format!("call {round}, and claim {ms} ms")
            }
            Action::Announce(Signal::Ready { sent: None }) => "ready".into(),
            Action::Announce(Signal::Ready { sent: Some(_) }) => "ready, and ping everyone".into(),
            Action::Announce(Signal::Certified) => "announce certificates".into(),
            Action::Tell { to, signal: Signal::Certified } => {
                format!("tell {}", self.list(to, self.rules.round()))
            }
            Action::Tell { to, signal: Signal::Held(it) } => {
                format!("tell held {} to {}", it.round, self.list(to, self.rules.round()))
            }
            Action::Tell { to, signal: Signal::Ping(_) } => {
                format!("ping {}", self.list(to, self.rules.round()))
            }
            Action::Answer(_, Signal::Certified) => "answer with certificates".into(),
            Action::Answer(_, Signal::Pong { leads_from, .. }) => match leads_from {
                Some(first) => format!("answer that it can lead from {first}"),
                None => "answer that it cannot lead".into(),
            },
            Action::Enter { round, to, again } => {
                let verb = if *again { "repeat enter" } else { "enter" };
                format!("{verb} {round}, to {}", self.list(to, *round - 1))
            }
            Action::Announce(Signal::Admitted(it)) => {
                format!("announce admitted {}, by {}", it.round, it.signers.count())
            }
            Action::Answer(_, Signal::Admitted(it)) => format!("answer admitted {}", it.round),
            Action::Certify(it) => format!("certify {}, by {}", name(&it.vote), it.signers.count()),
            Action::CertifySkip(it) => format!("certify skip {}, by {}", it.round, it.signers.count()),
            Action::Ask(to) => format!("ask {}", to.len()),
            Action::Rejoin(marks) => format!("rejoin {}", above(marks)),
            Action::Resume(marks) => format!("resume {}", above(marks)),
            other => panic!("there are no words for {other:?}"),
        }
    }

    /// Names the run of leaders from round `first` on, and counts the rest.
    fn list(&self, to: &[ValidatorId], first: Round) -> String {
        if to.len() == self.chain.size() {
            return "everyone".into();
        }
        let leaders = (0..16).map(|ahead| self.roster.leader(first + ahead));
        let run: Vec<_> = leaders.take_while(|leader| to.contains(leader) || *leader == self.me).collect();
        let sample = self.roster.sample(self.chain.beat_at(self.clock()));
        let others: Vec<_> = to.iter().filter(|peer| !run.contains(peer)).collect();
        let turn_of = |peer: &&ValidatorId| (1..=40).find(|&turn| self.roster.leader(Round(turn)) == **peer);
        let turns = others.iter().map(turn_of).collect::<Option<BTreeSet<_>>>();
        let turns = turns.filter(|turns| !turns.is_empty()).map(Vec::from_iter);
        let leaders = format!("the leaders of {first} to {}", first + run.len() as u32 - 1);
        match turns {
            Some(turns) if run.is_empty() => return format!("the leaders of {turns:?}"),
            Some(turns) => return format!("{leaders} and of {turns:?}"),
            None => {}
        }
        match others.len() {
            0 => leaders,
            count if others.iter().all(|peer| sample.contains(peer)) => {
                format!("{leaders} and {count} of the sample")
            }
            count => format!("{leaders} and {count} others"),
        }
    }
}
