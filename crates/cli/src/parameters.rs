//! The options that set a chain's parameters, for the commands that found a chain or change one.

use anyhow::Result;
use tessel_protocol::{Fees, Parameters, Rules};

use crate::validator::SeatOptions;

/// What `tessel genesis` and `tessel devnet` take alike.
#[derive(clap::Args)]
pub struct FoundingOptions {
    /// How many blocks a slot may hold. The most is 40. [default: one for each 200 ms, from 4 to 20]
    #[arg(long)]
    pub blocks_per_slot: Option<u8>,
    /// How many bytes the blocks of a slot may take together. None takes over 2,000,000.
    /// [default: 1600000 for each block, from 2000000 to 32000000]
    #[arg(long, value_name = "BYTES")]
    pub slot_bytes: Option<u32>,
    /// Close an epoch after so many slots. Only then can validators change, so with 0 they never do. [default: a day's]
    #[arg(long, value_name = "SLOTS")]
    pub epoch_slots: Option<u32>,
    /// Name version 9 of the rules in the genesis. Without this it names an earlier one, and the founders change to 9 in
    /// the first blocks.
    // It gains a handover, of about 3 kB, in every saved receipt. Off, since release 0.3.0 refuses such a genesis, and so
    // every receipt. Give it if nobody verifies with that release. See journal/420.
    #[arg(long)]
    newest_rules: bool,
    #[command(flatten)]
    pub seats: SeatOptions,
    #[command(flatten)]
    pub fees: FeeOptions,
}

impl FoundingOptions {
    /// `deposit` and `seats` are for where those options are left out.
    pub fn parameters(&self, slot_ms: u32, deposit: u64, seats: u16) -> Result<Parameters> {
        let paced = Parameters::paced(slot_ms, self.blocks_per_slot, self.slot_bytes);
        let usual = Parameters { fees: self.fees.or(Fees::DEFAULT), deposit, seats, ..paced };
        let founded = self.seats.founding(usual, self.epoch_slots, slot_ms)?;
        Ok(if self.newest_rules { Parameters { rules: Rules::USUAL, ..founded } } else { founded })
    }
}

#[derive(clap::Args)]
pub struct FeeOptions {
    /// The least that any transfer burns. [default for a new chain: 1]
    #[arg(long, value_name = "UNITS")]
    least_fee: Option<u64>,
    /// What a transfer burns on top of that to open an account, which every validator then keeps for ever.
    /// [default for a new chain: 10]
    #[arg(long, value_name = "UNITS")]
    opening_fee: Option<u64>,
}

impl FeeOptions {
    pub fn or(&self, usual: Fees) -> Fees {
        Fees {
            least: self.least_fee.unwrap_or(usual.least),
            opening: self.opening_fee.unwrap_or(usual.opening),
        }
    }
}
