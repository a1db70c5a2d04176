//! Gives the rules random inputs, and writes what they did as traces. `cargo xtask compare` runs this, and has TLC
//! require the same of `spec/Validator.tla`.
//!
//! Usage: `random_inputs FIRST_SEED SEEDS INPUTS OUT`
//!
//! Inputs that are random throughout never get a validator past its start. So the driver plays a chain, a disk and
//! peers that mostly make sense, with a different temper for each seed, and aims at the edges: the last millisecond
//! before a deadline, the last vote before a quorum, the first round out of reach.

mod blocks;
mod driver;
mod offices;
mod peers;

use std::error::Error;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use tessel_protocol::{Address, Chain, Genesis, Scheme, Share, Signature, Signers, Time, TransferId};
use tessel_protocol::{Parameters, Rules, WalletSignature, fixture};

use crate::driver::Driver;

/// Validators, milliseconds in a slot, and beats in a slot. Each has a folder, and as many seeds as its last number
/// says, for each that is asked for. The odd ones make rounding matter, and the largest is more than a sample.
const CHAINS: [(u16, u32, u8, u64); 7] = [
    (5, 4_000, 20, 3),
    (13, 1_001, 7, 3),
    (1, 4_000, 4, 1),
    (4, 4_000, 20, 4),
    (6, 1_001, 7, 4),
    (10, 400, 1, 3),
    (44, 4_000, 2, 1),
];
/// The chains of these sizes have terms.
const WITH_TERMS: [u16; 2] = [5, 13];

/// A share is good if it is all zeros.
struct Zeros;

impl Scheme for Zeros {
    fn aggregate(&self, shares: &[&Share]) -> Option<Signature> {
        shares.iter().map(|share| share.0[0]).max().map(|worst| Signature([worst; 96]))
    }

    fn verify(&self, _: &Signers, _: &[u8], signature: &Signature) -> bool {
        signature.0[0] == 0
    }

    fn verify_transfers(&self, _: &[(Address, TransferId, WalletSignature)]) -> bool {
        true
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [first, seeds, inputs, out] = &arguments[..] else {
        return Err("usage: random_inputs FIRST_SEED SEEDS INPUTS OUT".into());
    };
    let (first, seeds, inputs): (u64, u64, usize) = (first.parse()?, seeds.parse()?, inputs.parse()?);
    for (validators, slot_ms, blocks_per_slot, share) in CHAINS {
        let start = Time(1_700_000_000_000);
        let founded = match WITH_TERMS.contains(&validators) {
            true => {
                fixture::genesis_with(validators, Parameters { rules: Rules::V10, ..fixture::PARAMETERS })
            }
            false => fixture::genesis(validators),
        };
        let genesis = Genesis { start, slot_ms, blocks_per_slot, ..founded };
        let folder = PathBuf::from(out).join(format!("{validators}-validators"));
        fs::create_dir_all(folder.join("traces"))?;
        fs::write(folder.join("genesis.json"), serde_json::to_vec(&genesis)?)?;
        let chain = Arc::new(Chain::with_scheme(genesis, Box::new(Zeros))?);
        for seed in first * share..(first + seeds) * share {
            let driver = Driver::new(Arc::clone(&chain), seed);
            let name = format!("traces/{}.seed-{seed}.jsonl", driver.me);
            fs::write(folder.join(name), driver.run(inputs))?;
        }
    }
    Ok(())
}
