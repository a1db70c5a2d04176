//! A steward's count of signatures: add first, and check once.

use std::collections::BTreeMap;

use tessel_protocol::{Certificate, Chain, Reached, Share, Signature, Signers, Slot, Statement};
use tessel_protocol::{Time, ValidatorId, Verified, Vote};

/// The kinds of vote, of which an honest validator signs one a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Justify,
    Finalize,
}

impl Kind {
    pub fn of(vote: &Vote) -> Self {
        if vote.is_finalize() { Self::Finalize } else { Self::Justify }
    }
}

/// The signatures of one kind for one slot. Each sender counts once, which bounds the whole.
pub struct Tally {
    heard: Signers,
    piles: BTreeMap<Vote, Pile>,
    done: bool,
}

pub type Tallies = BTreeMap<(Slot, Kind), Tally>;

#[derive(Default)]
struct Pile {
    shares: Vec<(ValidatorId, Share)>,
    /// How many of the shares, from the first on, are known to add up correctly.
    checked: usize,
}

impl Tally {
    pub fn new(chain: &Chain) -> Self {
        Self { heard: Signers::none(chain.size()), piles: BTreeMap::new(), done: false }
    }

    /// How many have cast this vote. Their shares may not have been checked yet.
    pub fn count(&self, vote: &Vote) -> usize {
        self.piles.get(vote).map_or(0, |pile| pile.shares.len())
    }

    /// Counts a share. Returns the certificate if it completes a quorum, and adds the senders of
    /// any bad shares to `liars`.
    pub fn add(
        &mut self,
        chain: &Chain,
        from: ValidatorId,
        vote: Vote,
        share: Share,
        liars: &mut Vec<ValidatorId>,
    ) -> Option<Verified<Certificate>> {
        if self.done || !self.heard.insert(from) {
            return None;
        }
        let verify = |signers, signature| Certificate { vote, signers, signature }.verify(chain).ok();
        let pile = self.piles.entry(vote).or_default();
        pile.shares.push((from, share));
        let accepted = pile.add_up(chain, &Statement::Vote(vote), verify, liars)?;
        (self.done, self.piles) = (true, BTreeMap::new());
        Some(accepted)
    }
}

/// L7: the timeouts of one slot.
pub struct Timeouts {
    slot: Slot,
    heard: Signers,
    pile: Pile,
    done: bool,
    /// L9: when nine tenths of a quorum were in. The last few say more about loss than about delay.
    mostly_in_at: Time,
}

impl Timeouts {
    pub fn new(chain: &Chain, slot: Slot) -> Self {
        let heard = Signers::none(chain.size());
        Self { slot, heard, pile: Pile::default(), done: false, mostly_in_at: Time(0) }
    }

    /// Counts a timeout, as [`Tally::add`] does a vote.
    pub fn add(
        &mut self,
        chain: &Chain,
        now: Time,
        from: ValidatorId,
        share: Share,
        liars: &mut Vec<ValidatorId>,
    ) -> Option<Verified<Reached>> {
        if self.done || !self.heard.insert(from) {
            return None;
        }
        if self.heard.count() + chain.quorum().div_ceil(10) <= chain.quorum().max(2) {
            self.mostly_in_at = now;
        }
        let slot = self.slot;
        let verify = |signers, signature| Reached { slot, signers, signature }.verify(chain);
        self.pile.shares.push((from, share));
        let reached = self.pile.add_up(chain, &Statement::Reached(slot), verify, liars);
        self.done = reached.is_some();
        reached
    }

    /// When most of the timeouts were in, once a quorum is.
    pub fn complete_at(&self) -> Option<Time> {
        self.done.then_some(self.mostly_in_at)
    }
}

impl Pile {
    /// Once the shares are a quorum, has their sum verified. One that fails is searched for bad shares.
    fn add_up<T>(
        &mut self,
        chain: &Chain,
        statement: &Statement,
        verify: impl FnOnce(Signers, Signature) -> Option<T>,
        liars: &mut Vec<ValidatorId>,
    ) -> Option<T> {
        if self.shares.len() < chain.quorum() {
            return None;
        }
        let accepted = sum(chain, &self.shares).and_then(|(signers, signature)| verify(signers, signature));
        if accepted.is_some() {
            *self = Self::default();
        } else {
            let suspects = self.shares.split_off(self.checked);
            sift(chain, statement, &suspects, &mut self.shares, liars);
            self.checked = self.shares.len();
        }
        accepted
    }
}

fn sum(chain: &Chain, shares: &[(ValidatorId, Share)]) -> Option<(Signers, Signature)> {
    let signature = chain.scheme().aggregate(&shares.iter().map(|(_, share)| share).collect::<Vec<_>>())?;
    Some((Signers::of(chain.size(), shares.iter().map(|(signer, _)| *signer)), signature))
}

/// Bisects shares whose sum is known to be bad. If the first half is good, the second cannot be.
fn sift(
    chain: &Chain,
    statement: &Statement,
    spoiled: &[(ValidatorId, Share)],
    good: &mut Vec<(ValidatorId, Share)>,
    liars: &mut Vec<ValidatorId>,
) {
    if spoiled.len() <= 1 {
        return liars.extend(spoiled.iter().map(|(sender, _)| *sender));
    }
    let adds_up = |shares| {
        sum(chain, shares).is_some_and(|(signers, total)| chain.is_signed_by(&signers, statement, &total))
    };
    let (first, second) = spoiled.split_at(spoiled.len() / 2);
    if adds_up(first) {
        good.extend(first);
        return sift(chain, statement, second, good, liars);
    }
    sift(chain, statement, first, good, liars);
    if adds_up(second) {
        good.extend(second);
    } else {
        sift(chain, statement, second, good, liars);
    }
}
