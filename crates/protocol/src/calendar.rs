//! Slots and beats: when they are, and how much a block may hold.
//!
//! Slots never change, since transfers name them. Each epoch has its own beats, and a bare one is this epoch's.

use std::time::Duration;

use crate::block::{HEADER_BYTES, MAX_BLOCK_BYTES};
use crate::{Beat, Chain, Header, Interval, Slot, Time};

/// When a block is. Unlike its beat, this means the same in every epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Date {
    /// When its beat starts.
    pub time: Time,
    pub slot: Slot,
    /// The last slot that can hold none of its descendants.
    pub closed: Slot,
}

impl Chain {
    /// That of a block of this epoch or an earlier one, or of the genesis.
    pub fn date_of<'a>(&self, block: impl Into<Option<&'a Header>>) -> Date {
        let block = block.into();
        let chain = block.map_or_else(|| self.at_genesis().clone(), |block| self.of(block));
        let beat = chain.beat_of(block);
        Date { time: chain.time_of(beat), slot: chain.slot_of(beat), closed: chain.slot_closed_by(beat) }
    }

    pub fn slot_ms(&self) -> u64 {
        self.genesis().slot_ms.into()
    }

    pub fn slot_duration(&self) -> Duration {
        Duration::from_millis(self.slot_ms())
    }

    pub fn slot_at(&self, time: Time) -> Slot {
        self.slot_of(self.beat_at(time))
    }

    pub fn start_of(&self, slot: Slot) -> Time {
        self.genesis().start + u64::from(slot.0) * self.slot_ms()
    }

    pub fn beats_per_slot(&self) -> u32 {
        self.parameters().blocks_per_slot.into()
    }

    /// Rounded up to a millisecond.
    pub fn beat_duration(&self) -> Duration {
        Duration::from_millis(self.slot_ms().div_ceil(self.beats_per_slot().into()))
    }

    /// How many beats make a *long beat:* a quarter of a slot, or one beat if that is longer. An idle chain keeps that pace.
    pub fn long_beat(&self) -> u32 {
        self.beats_per_slot().div_ceil(4)
    }

    pub fn long_beat_duration(&self) -> Duration {
        self.long_beat() * self.beat_duration()
    }

    pub fn beat_at(&self, time: Time) -> Beat {
        let elapsed = time.since(self.genesis().start);
        let beats = elapsed.saturating_mul(self.beats_per_slot().into()) / self.slot_ms();
        Beat(beats.try_into().unwrap_or(u32::MAX))
    }

    /// When a beat starts.
    pub fn time_of(&self, beat: Beat) -> Time {
        self.genesis().start + (u64::from(beat.0) * self.slot_ms()).div_ceil(self.beats_per_slot().into())
    }

    /// A block's beat, or the origin's, as this epoch counts them. The genesis has the last one of slot 0.
    pub fn beat_of(&self, block: Option<&Header>) -> Beat {
        match block {
            None => self.epoch().beat,
            Some(block) if block.epoch() >= self.epoch().number => block.beat,
            Some(block) => self.of(block).recount(block.beat, self.beats_per_slot()),
        }
    }

    /// In slots of so many `beats`, the last one that begins before this one ends. It is in the same slot.
    pub fn recount(&self, beat: Beat, beats: u32) -> Beat {
        let next = ((u64::from(beat.0) + 1) * u64::from(beats)).div_ceil(self.beats_per_slot().into());
        Beat((next - 1).try_into().unwrap_or(u32::MAX))
    }

    pub fn slot_of(&self, beat: Beat) -> Slot {
        Slot(beat.0 / self.beats_per_slot())
    }

    /// The last beat of the slots before this beat's.
    pub fn eve_of(&self, beat: Beat) -> Beat {
        beat - beat.0 % self.beats_per_slot() - 1
    }

    /// The last slot that can hold no descendant of a block with this beat. Once the block is final,
    /// a transfer that was valid only until then has expired.
    pub fn slot_closed_by(&self, beat: Beat) -> Slot {
        self.slot_of(beat + 1) - 1
    }

    /// One beat's share of its slot's bytes, as far as a block can use it.
    pub fn beat_bytes(&self) -> usize {
        MAX_BLOCK_BYTES.min((self.parameters().slot_bytes / self.beats_per_slot()) as usize)
    }

    /// No slot's bodies take more than this together.
    pub fn slot_body_bytes(&self) -> usize {
        (MAX_BLOCK_BYTES * self.beats_per_slot() as usize).min(self.parameters().slot_bytes as usize)
            - HEADER_BYTES
    }

    /// The most bytes in the body of a block at `beat`, whose parent is at `parent`.
    ///
    /// Each beat brings an equal share of its slot's bytes. A block has its own beat's share, and those of the
    /// earlier beats of its slot that no ancestor had. So no slot is overfilled, and no leader can use up the next one's room.
    pub fn room(&self, parent: Beat, beat: Beat) -> usize {
        let beats = beat.0.saturating_sub(parent.max(self.eve_of(beat)).0) as usize;
        MAX_BLOCK_BYTES.min(beats * self.beat_bytes()).saturating_sub(HEADER_BYTES)
    }

    /// How long an interval lasts with this chain's slots, rounded up to a millisecond.
    pub fn duration_of(&self, interval: Interval) -> Duration {
        Duration::from_millis(self.scaled(interval.as_millis()))
    }

    /// The same in bare milliseconds.
    pub fn scaled(&self, ms: u64) -> u64 {
        (ms * self.slot_ms()).div_ceil(4000)
    }
}
