//! The checker's own reckoning of a block's time and room, as docs/protocol/safety.md gives them.

use anyhow::{Result, ensure};
use tessel_protocol::{Beat, Chain, Header, Parameters, Slot, encode};

const BLOCK_BYTES: usize = 2_000_000;
/// What each block sets aside for its header.
const HEADER_BYTES: usize = 2_000;
const SIGNATURE_BYTES: usize = 96;
/// Leaders fill no more than this, or two beats' share, unless the links are slow (L3).
const USUAL_BYTES: usize = 1_000_000;

/// The last beat that a chain has used, and what its blocks have taken of that beat's slot.
#[derive(Clone, Copy)]
pub struct Room {
    beats: u32,
    slot_bytes: usize,
    last: u32,
    spent_bytes: usize,
}

impl Room {
    /// After the block of `beat`, or the genesis, which has the last beat of slot 0.
    pub fn after(chain: &Chain, beat: Option<Beat>) -> Self {
        let (beats, slot_bytes) =
            (chain.parameters().blocks_per_slot.into(), chain.parameters().slot_bytes as usize);
        Self { beats, slot_bytes, last: beat.map_or(beats - 1, |beat| beat.0), spent_bytes: 0 }
    }

    /// A handover brings these. The first new beat begins no earlier than the last old one ends, and the rest of that
    /// slot has the new beats' shares, whatever the old ones took.
    pub fn change(&mut self, parameters: &Parameters) {
        let beats = u32::from(parameters.blocks_per_slot);
        let first = ((u64::from(self.last) + 1) * u64::from(beats)).div_ceil(self.beats.into());
        *self = Self {
            beats,
            slot_bytes: parameters.slot_bytes as usize,
            last: first as u32 - 1,
            spent_bytes: 0,
        };
    }

    /// Takes the next block, and says which slot it is in.
    pub fn spend(&mut self, header: &Header, body_bytes: usize) -> Result<Slot> {
        let (beat, slot) = (header.beat.0, header.beat.0 / self.beats);
        ensure!(beat > self.last, "its beat is {beat}, and its parent's {}", self.last);
        let earlier_bytes = if self.last / self.beats == slot { self.spent_bytes } else { 0 };
        let spent_bytes = earlier_bytes + encode(header).len() + SIGNATURE_BYTES + body_bytes;
        ensure!(spent_bytes <= self.slot_bytes, "it brings its slot to {spent_bytes} bytes");
        let room = self.of(header.beat);
        ensure!(body_bytes <= room, "its body has {body_bytes} bytes, and room for {room}");
        *self = Self { last: beat, spent_bytes, ..*self };
        Ok(Slot(slot))
    }

    /// The most that an honest leader is sure to put in the next block.
    pub fn usual(self, beat: Beat) -> usize {
        self.of(beat).min(USUAL_BYTES.max(2 * (self.slot_bytes / self.beats as usize)))
    }

    /// The shares of the beats up to this one that are in its slot, and after the parent's.
    fn of(self, Beat(beat): Beat) -> usize {
        let unused = (beat % self.beats + 1).min(beat.saturating_sub(self.last));
        (unused as usize * (self.slot_bytes / self.beats as usize))
            .min(BLOCK_BYTES)
            .saturating_sub(HEADER_BYTES)
    }
}
