//! What an epoch fixes besides its validators.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::block::MAX_BLOCK_BYTES;
use crate::{Fees, Rules, decimal};

impl Rules {
    /// Those of a chain that was founded with version 3 of the formats, until its first handover.
    pub const V3: Self = Self(3);
    /// Headers have an [`Extension`](crate::Extension), and shards are multiples of 64 bytes.
    pub const V4: Self = Self(4);
    /// An epoch closes after `epoch_slots`, and hands over to the same validators and parameters.
    pub const V5: Self = Self(5);
    /// Validators join, leave and change their keys, and lose their seats for an offence or a long absence.
    pub const V6: Self = Self(6);
    /// A deposit stays frozen for its count of epochs, however their length changes. A newcomer takes over a leaver's turns,
    /// and no order is refused for a network key that a waiting candidate has named.
    pub const V7: Self = Self(7);
    /// Every validator has lanes, so a leader only cites their batches. Nothing that is signed or stored changes.
    pub const V8: Self = Self(8);
    /// An account can take orders, require tags and name a spending key, and validators are paid.
    pub const V9: Self = Self(9);
    /// An incumbent leads every round of its term, which each header names.
    pub const V10: Self = Self(10);
    /// The latest that this release can validate under. Verifiers follow any.
    pub const NEWEST: Self = Self::V10;
    /// Those that a new chain comes to, and that the lab runs unless it is told otherwise.
    // Version 10 halves the wait while a third lie. It is off, since most of the lab's suite has yet to run under it, and a
    // lone liar or a flooded leader costs more for minutes. Approve it on a chain that is under attack. See journal/565.
    pub const USUAL: Self = Self::V9;

    /// Whether a leader spreads every body whole, since validators without lanes may be on the chain.
    pub fn pushes_bodies(self) -> bool {
        self < Self::V8
    }

    /// The version of the formats that these rules use.
    pub fn format(self) -> u32 {
        self.min(Self::V4).0
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    pub rules: Rules,
    /// How many blocks a slot may hold, and so how many beats it has.
    pub blocks_per_slot: u8,
    /// The most that the blocks of one slot may take together, headers included.
    pub slot_bytes: u32,
    pub fees: Fees,
    /// How many slots after its origin the epoch closes. With 0, only a change closes it.
    pub epoch_slots: u32,
    /// What a seat must be backed by. With 0, nobody joins.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub deposit: u64,
    /// Nobody joins while there are this many validators or more.
    pub seats: u16,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ParameterError {
    #[error("a slot may hold {given} blocks, which must be from 1 to {most}")]
    BlocksPerSlot { given: u8, most: u8 },
    #[error("a slot may hold {given} bytes, which must be from {least} to {most}")]
    SlotBytes { given: u32, least: u32, most: u32 },
    #[error("the least fee and the opening fee add up to 2^64 or more")]
    Fees,
    #[error("`epoch_slots`, `deposit` and `seats` must be 0 under version {0} of the rules")]
    NoSuchRule(Rules),
}

impl Parameters {
    /// A 32-bit beat then lasts 13 years with slots of 4 s.
    pub const MOST_BLOCKS_PER_SLOT: u8 = 40;
    const USUAL_BEAT_MS: u32 = 200;
    const LEAST_BEAT_BYTES: u32 = 10_000;
    const MOST_SLOT_BYTES: u32 = 80_000_000;

    /// The defaults of version 3, which allowed no more blocks, and no other number of bytes.
    pub const V3: Self = Self {
        rules: Rules::V3,
        blocks_per_slot: 4,
        slot_bytes: 2_000_000,
        fees: Fees::DEFAULT,
        epoch_slots: 0,
        deposit: 0,
        seats: 0,
    };
    /// Those of a new chain, before it is given [seats](Self::with_seats).
    pub const DEFAULT: Self =
        Self { rules: Rules::V4, blocks_per_slot: 20, slot_bytes: 32_000_000, ..Self::V3 };

    /// The same for slots of any length, with what the founders have asked for. Shorter slots keep the beat of 200 ms, and
    /// fewer blocks their 1.6 MB each, down to the four blocks of version 3.
    pub fn paced(slot_ms: u32, blocks_per_slot: Option<u8>, slot_bytes: Option<u32>) -> Self {
        let (least, most) = (Self::V3, Self::DEFAULT);
        let beats = u8::try_from(slot_ms / Self::USUAL_BEAT_MS).unwrap_or(u8::MAX);
        let blocks_per_slot =
            blocks_per_slot.unwrap_or(beats.clamp(least.blocks_per_slot, most.blocks_per_slot));
        let shares = u32::from(blocks_per_slot) * (most.slot_bytes / u32::from(most.blocks_per_slot));
        let slot_bytes = slot_bytes.unwrap_or(shares.clamp(least.slot_bytes, most.slot_bytes));
        Self { blocks_per_slot, slot_bytes, ..Self::DEFAULT }
    }

    /// The same with epochs of so many slots, and so under rules that have them. With 0 nothing changes.
    pub fn with_epoch_slots(self, epoch_slots: u32) -> Self {
        if epoch_slots == 0 { self } else { Self { rules: self.rules.max(Rules::V5), epoch_slots, ..self } }
    }

    /// The same under rules by which the validators can change.
    pub fn with_seats(self, epoch_slots: u32, deposit: u64, seats: u16) -> Self {
        Self { rules: self.rules.max(Rules::V6), epoch_slots, deposit, seats, ..self }
    }

    /// How many times as many blocks a slot may hold as the four of version 3, rounded up. A window that counts blocks or
    /// rounds and means time is multiplied by this.
    pub fn block_scale(&self) -> u32 {
        self.blocks_per_slot.div_ceil(Self::V3.blocks_per_slot).into()
    }

    /// The same for the bytes that its blocks can take, of which version 3 has 2 MB.
    pub fn byte_scale(&self) -> u32 {
        let most_bytes = u32::from(self.blocks_per_slot) * MAX_BLOCK_BYTES as u32;
        self.slot_bytes.min(most_bytes).div_ceil(Self::V3.slot_bytes)
    }

    /// The same under the earliest rules, from its own on, that a handover can bring it.
    pub fn for_a_handover(self) -> Self {
        Self { rules: self.rules.max(Rules::V4), ..self }.with_epoch_slots(self.epoch_slots)
    }

    pub fn check(&self) -> Result<(), ParameterError> {
        let Self { rules, blocks_per_slot, slot_bytes, fees, epoch_slots, deposit, seats } = *self;
        let (most_blocks, least, most) = if rules == Rules::V3 {
            (Self::V3.blocks_per_slot, Self::V3.slot_bytes, Self::V3.slot_bytes)
        } else {
            let least = u32::from(blocks_per_slot) * Self::LEAST_BEAT_BYTES;
            (Self::MOST_BLOCKS_PER_SLOT, least, Self::MOST_SLOT_BYTES)
        };
        if !(1..=most_blocks).contains(&blocks_per_slot) {
            return Err(ParameterError::BlocksPerSlot { given: blocks_per_slot, most: most_blocks });
        }
        if !(least..=most).contains(&slot_bytes) {
            return Err(ParameterError::SlotBytes { given: slot_bytes, least, most });
        }
        if rules <= Rules::V4 && (epoch_slots, deposit, seats) != (0, 0, 0) {
            return Err(ParameterError::NoSuchRule(rules));
        }
        fees.least.checked_add(fees.opening).map(drop).ok_or(ParameterError::Fees)
    }
}
