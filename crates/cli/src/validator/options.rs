//! The options by which a chain is founded with seats, or votes for them.

use anyhow::{Result, ensure};
use tessel_protocol::{Parameters, Rules};

const DAY_MS: u32 = 86_400_000;

#[derive(clap::Args)]
pub struct SeatOptions {
    /// What a newcomer must deposit for a seat. With 0, nobody can join. [default for a new chain: 0, and for a devnet
    /// 1000000]
    // It gains newcomers. Off, since only the founders know what a unit is worth, and cheap seats let anyone buy a
    // third. Set it to open the chain. See journal/190 and 281.
    #[arg(long, value_name = "UNITS")]
    deposit: Option<u64>,
    /// The most validators that joining may lead to. [default for a new chain: its founders, and for a devnet twice as many]
    #[arg(long, value_name = "N")]
    seats: Option<u16>,
}

impl SeatOptions {
    pub fn are_given(&self) -> bool {
        self.deposit.is_some() || self.seats.is_some()
    }

    /// The genesis of a chain with seats names the latest rules that release 0.3.0 can read. Its founders approve the newest.
    pub fn founding(&self, usual: Parameters, epoch_slots: Option<u32>, slot_ms: u32) -> Result<Parameters> {
        let asked = self.applied_to(usual, epoch_slots, slot_ms)?;
        Ok(if asked.rules >= Rules::V6 { Parameters { rules: Rules::V7, ..asked } } else { asked })
    }

    /// `usual` has the deposit and the seats for those that are left out.
    fn applied_to(&self, usual: Parameters, epoch_slots: Option<u32>, slot_ms: u32) -> Result<Parameters> {
        let epoch_slots = epoch_slots.unwrap_or(DAY_MS / slot_ms.max(1));
        if epoch_slots == 0 {
            ensure!(!self.are_given(), "seats change only when an epoch ends, so --epoch-slots cannot be 0");
            return Ok(Parameters { deposit: 0, seats: 0, ..usual });
        }
        Ok(usual.with_seats(
            epoch_slots,
            self.deposit.unwrap_or(usual.deposit),
            self.seats.unwrap_or(usual.seats),
        ))
    }

    /// On a chain that has no seats yet, either option brings them.
    pub fn changing(
        &self,
        old: Parameters,
        epoch_slots: Option<u32>,
        slot_ms: u32,
        validators: usize,
    ) -> Result<Parameters> {
        if !self.are_given() {
            return Ok(old);
        }
        let seats = if old.seats > 0 && old.rules >= Rules::V6 { old.seats } else { validators as u16 };
        self.applied_to(
            Parameters { seats, ..old },
            epoch_slots.or(Some(old.epoch_slots).filter(|&it| it > 0)),
            slot_ms,
        )
    }
}
