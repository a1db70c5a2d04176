//! Asking a quorum where the chain is, and what time it is.

use tessel_protocol::{Chain, Signers, Slot, Time, ValidatorId};

use crate::Standing;

/// Those who have not answered are asked again after this long, and then less often.
const REPEAT_MS: u64 = 500;
const SLOWEST_REPEAT_MS: u64 = 2_000;

/// Clocks further apart than this disagree. It is under a slot, because a vote may be signed just
/// before its slot, and must still fall within the silence that follows a start. The floor, which
/// only the short slots of tests reach, keeps a busy machine from seeming wrong.
pub fn clock_tolerance(chain: &Chain) -> u64 {
    chain.scaled(3_000).max(1_000)
}

/// Whether a peer's clock, read between the question and now, is far from this node's.
pub fn disagrees(chain: &Chain, now: Time, standing: &Standing) -> bool {
    let tolerance = clock_tolerance(chain);
    !(standing.asked - tolerance..=now + tolerance).contains(&standing.clock)
}

pub struct RollCall {
    pub nonce: u64,
    answered: Signers,
    /// This node's slot when it began to ask, and then each answer's.
    own_slot: Slot,
    slots: Vec<Slot>,
    /// Some answer was so far ahead that it was cut down to this node's own time.
    cut_down: bool,
    /// Those whose clock agreed with this node's. The others are asked again.
    agreeing: Signers,
    pub next: Time,
    pause: u64,
}

/// What a quorum said.
pub struct Tally {
    /// An earlier life had not passed this slot, by its peers' clocks or by its own.
    pub start_slot: Slot,
    /// No majority of all validators has agreed with this node's clock yet. A majority of the quorum
    /// would not do: then two halves with different clocks could each think that theirs is right.
    pub clock_off: bool,
}

impl RollCall {
    pub fn new(chain: &Chain, me: ValidatorId, nonce: u64, from: Time) -> Self {
        let own_slot = chain.slot_at(from);
        Self {
            nonce,
            answered: chain.only(me),
            own_slot,
            slots: vec![own_slot],
            cut_down: false,
            agreeing: chain.only(me),
            next: from,
            pause: REPEAT_MS,
        }
    }

    /// Whom to ask now, if it is time.
    pub fn due(&mut self, chain: &Chain, now: Time) -> Option<Vec<ValidatorId>> {
        (now >= self.next).then(|| {
            self.next = now + chain.scaled(self.pause);
            self.pause = SLOWEST_REPEAT_MS.min(2 * self.pause);
            chain.validators().filter(|&peer| !self.agreeing.contains(peer)).collect()
        })
    }

    pub fn hear(&mut self, chain: &Chain, now: Time, from: ValidatorId, standing: &Standing) {
        if standing.nonce != self.nonce {
            return;
        }
        if self.answered.insert(from) {
            // Clocks far ahead must not set the start slot, which would silence this node until then.
            let latest = now + clock_tolerance(chain);
            self.slots.push(chain.slot_at(standing.clock.min(latest)));
            self.cut_down |= standing.clock > latest;
        }
        if !disagrees(chain, now, standing) {
            self.agreeing.insert(from);
        }
    }

    pub fn tally(&mut self, chain: &Chain, now: Time) -> Option<Tally> {
        (self.slots.len() >= chain.quorum()).then(|| {
            self.slots.sort_unstable_by(|a, b| b.cmp(a));
            let clock_off = 2 * self.agreeing.count() <= chain.size();
            // It may be this node's clock that was behind, and has crept right since. Then every slot so
            // far is too early, and only the present one, which a majority agrees with, can be trusted.
            let own_slot = if self.cut_down { chain.slot_at(now) } else { self.own_slot };
            Tally { start_slot: self.slots[chain.overlap() - 1].max(own_slot), clock_off }
        })
    }
}
