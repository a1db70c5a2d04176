//! E14: what the checker asks of a block's wages. It has no registry, so `spec/Seats.tla` says exactly who gets how much.

use anyhow::{Result, ensure};
use tessel_protocol::{Chain, Header, Role, Rules, ShareChange, Transfer, ValidatorId};

use crate::check::settings::FIRST_ORDER;

const NUMBERS_PER_EPOCH: u64 = 2_048;
const MOST_SHARE: u8 = 90;

#[derive(Clone)]
pub struct Purse {
    /// In percent.
    share: u8,
    /// At least so much of `burned` can never be shared. An epoch that pays nobody, or a deposit, may have added to it.
    settled: u64,
}

impl Purse {
    pub const FIRST: Self = Self { share: 50, settled: 0 };

    pub fn change(&mut self, rules: Rules, ShareChange { from, to }: ShareChange) -> Result<()> {
        let follows = rules >= Rules::V9 && from == self.share && to != from && to <= MOST_SHARE;
        ensure!(follows, "a share of {}% cannot go from {from}% to {to}% under these rules", self.share);
        self.share = to;
        Ok(())
    }

    /// `chain` is in the block's epoch, and `burned` is its parent's.
    pub fn pay(
        &mut self,
        chain: &Chain,
        rules: Rules,
        header: &Header,
        burned: u64,
        wages: &[Transfer],
    ) -> Result<()> {
        let Some(wage) = wages.first().map(|it| it.amount) else { return Ok(()) };
        ensure!(rules >= Rules::V9 && matches!(header.role(), Role::Closing { .. }), "none is due in it");
        ensure!(wages.iter().all(|it| it.amount == wage), "they differ");
        ensure!(
            100 * u128::from(wage) * chain.size() as u128
                <= u128::from(self.share) * u128::from(burned - self.settled),
            "they exceed the share of what was burned since the last"
        );
        let first = FIRST_ORDER + NUMBERS_PER_EPOCH * u64::from(header.epoch());
        let is_a_members = |it: &Transfer| {
            u16::try_from(it.nonce.wrapping_sub(first))
                .is_ok_and(|it| chain.members().contains(ValidatorId(it)))
        };
        ensure!(wages.iter().all(is_a_members), "one is for no member of this epoch");
        ensure!(wages.is_sorted_by(|a, b| a.nonce < b.nonce), "one is repeated, or out of order");
        self.settled = burned - wage * wages.len() as u64;
        Ok(())
    }
}
