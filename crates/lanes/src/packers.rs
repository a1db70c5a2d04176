//! P1: who packs. It goes by the slot of a final block and not by a clock, so validators that are level agree.

use std::collections::BTreeSet;

use tessel_protocol::{Chain, Hash, MAX_VALIDATORS, Slot, ValidatorId};

pub(crate) const MOST_LANES: usize = 16;
/// Each lane changes hands so often, and never together with another.
const TURN_SLOTS: u32 = 64;
/// Validators greet a packer so long before its turn, and take its batches so long after.
const OVERLAP_SLOTS: u32 = 2;

/// Those who pack once this slot is closed. One may be drawn for two lanes, and then has one.
pub fn packers(chain: &Chain, slot: Slot) -> BTreeSet<ValidatorId> {
    if chain.size() <= MOST_LANES {
        return chain.validators().collect();
    }
    (0..MOST_LANES as u32).filter_map(|lane| draw(chain, lane, slot)).collect()
}

/// Lots are cast for a number until one is in use, so a change of seats moves hardly any lane.
fn draw(chain: &Chain, lane: u32, slot: Slot) -> Option<ValidatorId> {
    let turn = (slot + lane * (TURN_SLOTS / MOST_LANES as u32)).0 / TURN_SLOTS;
    let hashes = (0u32..).map(|attempt| Hash::of("tessel/packer", &(chain.id(), lane, turn, attempt)));
    let lots =
        hashes.flat_map(|hash| Vec::from_iter(hash.0.as_chunks().0.iter().copied().map(u16::from_le_bytes)));
    lots.map(|lot| ValidatorId(lot % MAX_VALIDATORS as u16)).find(|&number| chain.members().contains(number))
}

#[derive(Default)]
pub(crate) struct Packers {
    /// Those to whom transfers go.
    pub present: BTreeSet<ValidatorId>,
    /// With the coming and the last ones.
    pub near: BTreeSet<ValidatorId>,
}

impl Packers {
    pub fn at(chain: &Chain, slot: Slot) -> Self {
        let [last, present, coming] =
            [slot - OVERLAP_SLOTS, slot, slot + OVERLAP_SLOTS].map(|it| packers(chain, it));
        Self { near: &(&last | &present) | &coming, present }
    }
}
