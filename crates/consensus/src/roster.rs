//! Who the stewards of each slot are.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use tessel_protocol::{Chain, ChainId, Hash, Slot, ValidatorId};

/// How many stewards a slot has. If a third of all validators are faulty, all sixteen are about
/// once in forty million slots.
pub const STEWARDS: usize = 16;

const REMEMBERED_SLOTS: usize = 12;

/// Draws each slot's stewards, and remembers the last few draws.
pub struct Roster {
    chain: ChainId,
    validators: usize,
    drawn: RefCell<VecDeque<(Slot, Arc<[ValidatorId]>)>>,
}

impl Roster {
    pub fn new(chain: &Chain) -> Self {
        Self { chain: chain.id(), validators: chain.size(), drawn: RefCell::default() }
    }

    /// The slot's stewards, best-ranked first.
    pub fn stewards(&self, slot: Slot) -> Arc<[ValidatorId]> {
        let mut drawn = self.drawn.borrow_mut();
        let position = drawn.iter().position(|(drawn, _)| *drawn == slot).unwrap_or_else(|| {
            drawn.truncate(REMEMBERED_SLOTS - 1);
            drawn.push_front((slot, self.draw(slot).into()));
            0
        });
        Arc::clone(&drawn[position].1)
    }

    /// A steward's rank, 0 being the best.
    pub fn rank(&self, slot: Slot, validator: ValidatorId) -> Option<usize> {
        self.stewards(slot).iter().position(|&steward| steward == validator)
    }

    /// Draws without replacement from a stream of hashes of the chain id and the slot.
    fn draw(&self, slot: Slot) -> Vec<ValidatorId> {
        let wanted = STEWARDS.min(self.validators);
        let mut stewards = Vec::with_capacity(wanted);
        for draw in 0u32.. {
            for word in Hash::of("tessel/stewards", &(self.chain, slot, draw)).0.as_chunks::<4>().0 {
                let drawn = ValidatorId((u32::from_le_bytes(*word) as usize % self.validators) as u16);
                if stewards.len() < wanted && !stewards.contains(&drawn) {
                    stewards.push(drawn);
                }
            }
            if stewards.len() == wanted {
                break;
            }
        }
        stewards
    }
}
