//! A stretch of the chain with fixed validators and parameters.

use crate::{Checkpoint, Fees, Members};

/// What an epoch fixes besides its validators.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Parameters {
    /// How many blocks a slot may hold, and so how many beats it has.
    pub blocks_per_slot: u8,
    /// The most that the blocks of one slot may take together, headers included.
    pub slot_bytes: u32,
    pub fees: Fees,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Epoch {
    /// The genesis begins epoch 0.
    pub number: u32,
    /// The block that this epoch builds on, which is justified and final from its start. Validators sign over its hash.
    pub origin: Checkpoint,
    pub members: Members,
    pub parameters: Parameters,
}
