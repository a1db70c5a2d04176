//! L12: a quorum's answers prove nothing, if those who gave them may be old images.
//!
//! A third of such images, with validators that were away, look just as they would after a power cut. So a starter also
//! waits, with no timeout, for one of these:
//!
//! - **Enough sure answers.** Every forgotten vote rests on a certificate, which all but n − q validators have signed. So of
//!   n − q + 1 whose disks are known to be current, one has that certificate. Each one more allows for a liar.
//! - **Everyone's,** each from a record, and a store that has its lock. One who is unsure must answer twice from the same run, the second time to a question of the present
//!   *turn,* which began after all those runs had. Otherwise answers could add up that were never true together, while
//!   the only current disk passed from one validator to the next.

use std::collections::BTreeMap;

use tessel_protocol::{Chain, Round, ValidatorId};

use crate::Standing;

/// One validator in so many may lie, beside any number of old disks. To allow for a third, a single reboot would have to
/// stop any bare quorum.
const VALIDATORS_FOR_A_LIAR: usize = 12;

/// How many sure validators a starter must hear, itself included.
pub fn witnesses_needed(chain: &Chain) -> usize {
    chain.size() - chain.quorum() + 1 + chain.size() / VALIDATORS_FOR_A_LIAR
}

/// Stands for the head of a peer that has named none. Such an answer bounds the certificates, and not the locks.
pub(crate) const ANY_HEAD: Round = Round(u32::MAX);

/// Each answer that counts is enough by itself, so the lowest head that a peer has named is kept.
#[derive(Default)]
pub(crate) struct Witnesses {
    sure: BTreeMap<ValidatorId, Round>,
    /// Those who have answered this turn's question, from a run that was known before it.
    again: BTreeMap<ValidatorId, Round>,
    runs: BTreeMap<ValidatorId, u32>,
    pub turn: u32,
}

impl Witnesses {
    /// Says whether the answer counts for more than that peer's earlier ones.
    pub fn hear(&mut self, from: ValidatorId, standing: Standing, run: u32, turn: u32) -> bool {
        let heads = if standing.is_sure() {
            &mut self.sure
        } else if self.runs.insert(from, run) != Some(run) {
            self.turn = self.turn.saturating_add(1);
            self.again.clear();
            return false;
        } else if turn == self.turn {
            &mut self.again
        } else {
            return false;
        };
        let head = match standing {
            Standing::Moving => ANY_HEAD,
            Standing::Behind(lock) => lock,
            _ => standing.head().unwrap_or_default(),
        };
        let is_news = heads.get(&from).is_none_or(|&kept| head < kept);
        heads.extend(is_news.then_some((from, head)));
        is_news
    }

    pub fn heads(&self) -> impl Iterator<Item = Round> {
        self.sure.values().chain(self.again.values()).copied()
    }

    /// How many sure peers have named a head that is no higher than this.
    pub fn sure_by(&self, head: Round) -> usize {
        self.sure.values().filter(|&&theirs| theirs <= head).count()
    }

    pub fn is_sure_by(&self, peer: ValidatorId, head: Round) -> bool {
        self.sure.get(&peer).is_some_and(|&theirs| theirs <= head)
    }

    /// Whether this peer counts towards everyone, for a starter with this head.
    pub fn counts_by(&self, peer: ValidatorId, head: Round) -> bool {
        self.is_sure_by(peer, head) || self.again.get(&peer).is_some_and(|&theirs| theirs <= head)
    }
}
