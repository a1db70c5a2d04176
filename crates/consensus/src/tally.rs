//! A steward's count of signatures: add first, and check once.

use std::collections::BTreeMap;

use tessel_protocol::{Certificate, Chain, Share, Signature, Signers, Slot, Statement};
use tessel_protocol::{ValidatorId, Verified, Vote};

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
pub struct Round {
    heard: Signers,
    piles: BTreeMap<Vote, Pile>,
    done: bool,
}

pub type Rounds = BTreeMap<(Slot, Kind), Round>;

#[derive(Default)]
struct Pile {
    shares: Vec<(ValidatorId, Share)>,
    /// The first so many shares add up correctly.
    checked: usize,
}

impl Round {
    pub fn new(chain: &Chain) -> Self {
        Self { heard: Signers::none(chain.size()), piles: BTreeMap::new(), done: false }
    }

    /// How many have cast this vote. Their shares may not have been checked yet.
    pub fn count(&self, vote: &Vote) -> usize {
        self.piles.get(vote).map_or(0, |pile| pile.shares.len())
    }

    /// Counts a share. If it completes a quorum, checks the sum. One that is not a
    /// certificate is searched for bad shares, whose senders are added to `liars`.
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
        let pile = self.piles.entry(vote).or_default();
        pile.shares.push((from, share));
        if pile.shares.len() < chain.quorum() {
            return None;
        }
        let accepted = sum(chain, &pile.shares)
            .and_then(|(signers, signature)| Certificate { vote, signers, signature }.verify(chain).ok());
        if accepted.is_some() {
            (self.done, self.piles) = (true, BTreeMap::new());
        } else {
            let suspects = pile.shares.split_off(pile.checked);
            sift(chain, &Statement::Vote(vote), &suspects, &mut pile.shares, liars);
            pile.checked = pile.shares.len();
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
