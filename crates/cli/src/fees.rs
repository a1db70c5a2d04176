//! The most that a command burns, so that a slip of the finger does not empty a wallet.

use anyhow::{Result, ensure};
use tessel_protocol::Chain;

// `--max-fee` gains a place in blocks that others have bid up. Off, since a mistyped fee once burned half a wallet. Give
// it when a high fee is meant. See journal/B180.
pub fn ceiling(chain: &Chain, max_fee: Option<u64>) -> u64 {
    max_fee.unwrap_or_else(|| tessel_client::default_max_fee(chain))
}

pub fn check(fee: u64, chain: &Chain, max_fee: Option<u64>) -> Result<()> {
    let most = ceiling(chain, max_fee);
    ensure!(fee <= most, "the fee of {fee} is over {most}; if that is meant, give --max-fee {fee}");
    Ok(())
}
