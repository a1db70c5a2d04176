//! Taking in certificates, and turning conflicts into evidence.

use std::{collections::BTreeSet, sync::Arc};

use tessel_protocol::{Certificate, Offence, Share, Slot, ValidatorId, Vote};

use crate::interface::Step;
use crate::{Best, Event, Message, Recipients, Replica, Request, Standing};

/// Each node tells so many others of an offence that is news to it, and polling reaches the rest.
/// The one that halts it goes to everyone, since few may be left to pass it on.
const FANOUT: usize = 4;
/// A steward remembers the votes that it collected until a block this many slots later is final. In a
/// stall it keeps them, since a voter that returns with an old record needs to be shown them.
const WATCHED_SLOTS: u32 = 8;

/// All that is kept of a vote's message. The rest is unchecked, and as large as the sender likes.
struct Signed {
    vote: Vote,
    share: Share,
}

/// The last justify vote and the last finalize vote that each validator sent here, unverified.
#[derive(Default)]
pub struct Watch {
    votes: Vec<[Option<Box<Signed>>; 2]>,
    last_used: Slot,
    /// The peers that were shown the fork in this slot.
    warned: BTreeSet<ValidatorId>,
}

impl Watch {
    pub fn forget_before(&mut self, finalized: Slot) {
        self.warned.clear();
        if self.last_used + WATCHED_SLOTS < finalized {
            self.votes = Vec::new();
        }
    }

    fn votes_of(&self, voter: ValidatorId) -> impl Iterator<Item = (Vote, &Share)> {
        self.votes
            .get(voter.index())
            .into_iter()
            .flatten()
            .flatten()
            .map(|signed| (signed.vote, &signed.share))
    }
}

impl Replica {
    /// Takes in the certificates that a peer attached to a message.
    pub(crate) fn take_best(&mut self, from: ValidatorId, best: &Best) -> Step {
        self.blocks.check_best(&mut self.cx, from, best)?;
        self.route()
    }

    /// Compares a lone vote with its sender's last votes, and with the newest certificates.
    pub(crate) fn watch_vote(&mut self, from: ValidatorId, vote: Vote, share: &Share) -> Step {
        let conflicts = |other: &Vote| other.conflict(&vote).is_some();
        let rival = match self.watch.votes_of(from).find(|(other, _)| conflicts(other)) {
            Some((other, share)) => self.lone(from, other, share),
            None => self
                .blocks
                .certificates()
                .recent()
                .rev()
                .take(2 * WATCHED_SLOTS as usize)
                .filter(|other| conflicts(&other.vote) && other.signers.contains(from))
                .map(|other| Certificate::clone(other))
                .next(),
        };
        self.watch.votes.resize_with(self.cx.chain.size(), Default::default);
        self.watch.last_used = self.cx.slot();
        if let Some(last) = self.watch.votes.get_mut(from.index()) {
            last[usize::from(vote.is_finalize())] = Some(Box::new(Signed { vote, share: *share }));
        }
        match rival.and_then(|rival| Some((rival, self.lone(from, vote, share)?))) {
            Some((first, second)) => self.accuse(Some(from), Offence::votes(first, second)),
            None => Ok(()),
        }
    }

    /// Catches those who sent this steward one vote, and other stewards another.
    pub(crate) fn compare_watched(&mut self, certificate: &Certificate) -> Step {
        if self.watch.votes.is_empty() {
            return Ok(());
        }
        for signer in certificate.signers.iter() {
            let rival =
                self.watch.votes_of(signer).find(|(vote, _)| vote.conflict(&certificate.vote).is_some());
            if let Some(rival) = rival.and_then(|(vote, share)| self.lone(signer, vote, share)) {
                self.accuse(Some(signer), Offence::votes(rival, certificate.clone()))?;
            }
        }
        Ok(())
    }

    /// The last vote that a validator sent here.
    pub(crate) fn last_vote_of(&self, voter: ValidatorId) -> Option<Certificate> {
        let (vote, share) = self.watch.votes_of(voter).max_by_key(|(vote, _)| vote.span().target)?;
        self.lone(voter, vote, share)
    }

    fn lone(&self, voter: ValidatorId, vote: Vote, share: &Share) -> Option<Certificate> {
        let signature = self.cx.chain.scheme().aggregate(&[share])?;
        Some(Certificate { vote, signers: self.cx.chain.only(voter), signature })
    }

    /// Records and spreads an offence, if it is news and its signatures are good. If they are not,
    /// `source` is to blame.
    pub(crate) fn accuse(&mut self, source: Option<ValidatorId>, offence: Offence) -> Step {
        if !self.evidence.would_grow(&offence, &self.cx.chain) {
            return Ok(());
        }
        let Ok(verified) = offence.clone().verify(&self.cx.chain) else {
            return source.map_or(Ok(()), |source| self.distrust(source));
        };
        Arc::make_mut(&mut self.evidence).add(&verified, &self.cx.chain);
        let (culprits, fork) = (offence.culprits(&self.cx.chain), offence.is_fork(&self.cx.chain));
        let halts = fork && !self.blocks.is_halted();
        self.blocks.on_accused(Arc::clone(&self.evidence), fork);
        self.cx.emit(Event::Accused { offence: offence.clone(), culprits, fork });
        if self.validator.is_some() {
            let listeners =
                if halts { Recipients::Everyone } else { Recipients::Some(self.cx.some_peers(FANOUT)) };
            self.cx.send(listeners, Message::Offence(offence));
        }
        Ok(())
    }

    /// Shows the fork to a peer whose message shows that it has not halted, at most once a slot.
    pub(crate) fn warn(&mut self, peer: ValidatorId, message: &Message) {
        let unaware = match message {
            Message::Signal { .. } | Message::Ask(Request::Chain(_)) => true,
            Message::Standing(standing) => !standing.halted,
            _ => false,
        };
        if unaware
            && self.validator.is_some()
            && self.watch.warned.insert(peer)
            && let Some(fork) = self.evidence.fork(&self.cx.chain).cloned()
        {
            self.cx.send(Recipients::One(peer), Message::Offence(fork));
        }
    }

    /// Asks a peer that has found more than this node for one of its offences.
    pub(crate) fn compare_evidence(&mut self, peer: ValidatorId, standing: &Standing) {
        let knows_more = usize::from(standing.culprits) > self.evidence.culprits(&self.cx.chain).count();
        if standing.halted && !self.blocks.is_halted() {
            self.cx.ask(peer, Request::Fork);
        } else if standing.charges > 0 && knows_more {
            let charge = self.cx.random_below(standing.charges.into()) as u16;
            self.cx.ask(peer, Request::Offence { charge });
        }
    }
}
