//! Asking a quorum where the chain is, and what time it is.

use rand::RngExt;
use tessel_protocol::{Chain, Signers, Slot, Time, ValidatorId};

use crate::context::Context;
use crate::message::PeerStatus;

/// Those who have not answered are asked again after this long, and then less often.
const REPEAT_MS: u64 = 500;
const SLOWEST_REPEAT_MS: u64 = 2_000;

/// Clocks further apart than this disagree. It is under a slot, because a vote may be signed just
/// before its slot, and must still fall within the silence that follows a start. The floor, which
/// only the short slots of tests reach, keeps a busy machine from seeming wrong.
pub fn clock_tolerance_ms(chain: &Chain) -> u64 {
    chain.scaled(3_000).max(1_000)
}

/// Whether a peer's clock, read between the question and now, is far from this node's.
pub fn disagrees(cx: &Context, status: &PeerStatus) -> bool {
    let tolerance_ms = clock_tolerance_ms(&cx.chain);
    !(status.asked - tolerance_ms..=cx.now + tolerance_ms).contains(&status.clock)
}

pub struct Survey {
    nonce: u64,
    answered: Signers,
    /// This node's slot when it began to ask.
    own_slot: Slot,
    /// The slot that each answer gave, this node's own included.
    slots: Vec<Slot>,
    /// Some answer was so far ahead that it was cut down to this node's own time.
    cut_down: bool,
    /// Those whose clock agreed with this node's. The others are asked again.
    agreeing: Signers,
    next: Time,
    pause_ms: u64,
}

/// What a quorum said.
pub struct Findings {
    /// An earlier life had not passed this slot, by its peers' clocks or by its own.
    pub start_slot: Slot,
    /// No majority of all validators has agreed with this node's clock yet. A majority of the quorum
    /// would not do: then two halves with different clocks could each think that theirs is right.
    pub clock_is_off: bool,
}

impl Survey {
    pub fn new(cx: &mut Context, me: ValidatorId) -> Self {
        Self {
            nonce: cx.rng.random(),
            answered: cx.chain.only(me),
            own_slot: cx.slot(),
            slots: vec![cx.slot()],
            cut_down: false,
            agreeing: cx.chain.only(me),
            next: cx.now,
            pause_ms: REPEAT_MS,
        }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn deadline(&self) -> Time {
        self.next
    }

    /// Whom to ask now, if it is time.
    pub fn due(&mut self, cx: &Context) -> Option<Vec<ValidatorId>> {
        (cx.now >= self.next).then(|| {
            self.next = cx.now + cx.chain.scaled(self.pause_ms);
            self.pause_ms = SLOWEST_REPEAT_MS.min(2 * self.pause_ms);
            cx.chain.validators().filter(|&peer| !self.agreeing.contains(peer)).collect()
        })
    }

    pub fn hear(&mut self, cx: &Context, from: ValidatorId, status: &PeerStatus) {
        if status.nonce != self.nonce {
            return;
        }
        if self.answered.insert(from) {
            // Clocks far ahead must not set the start slot, which would silence this node until then.
            let latest = cx.now + clock_tolerance_ms(&cx.chain);
            self.slots.push(cx.chain.slot_at(status.clock.min(latest)));
            self.cut_down |= status.clock > latest;
        }
        if !disagrees(cx, status) {
            self.agreeing.insert(from);
        }
    }

    pub fn findings(&mut self, cx: &Context) -> Option<Findings> {
        (self.slots.len() >= cx.chain.quorum()).then(|| {
            self.slots.sort_unstable_by(|a, b| b.cmp(a));
            let clock_is_off = 2 * self.agreeing.count() <= cx.chain.size();
            // It may be this node's clock that was behind, and has crept right since. Then every slot so
            // far is too early, and only the present one, which a majority agrees with, can be trusted.
            let own_slot = if self.cut_down { cx.slot() } else { self.own_slot };
            Findings { start_slot: self.slots[cx.chain.overlap() - 1].max(own_slot), clock_is_off }
        })
    }
}
