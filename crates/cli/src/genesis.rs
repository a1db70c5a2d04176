//! Assembling a genesis from public entries, so that nobody ever holds more than their own key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use tessel_node::founding::{self, Founding};
use tessel_node::now;
use tessel_protocol::{Account, Fees, Parameters, Time};

use crate::keys::Entry;
use crate::printout::{Printout, read};
use crate::wallet;

/// Found a chain from its validators' public entries.
///
/// Writes genesis.json, accounts.bin and peers.txt, which every node needs. The same arguments with
/// --start give the same chain id, so each founder can check the result.
#[derive(clap::Args)]
pub struct Arguments {
    /// The entry.json of each validator, from `tessel keys new`. They are numbered in this order.
    #[arg(required = true, value_name = "ENTRY")]
    entries: Vec<PathBuf>,
    /// The chain's name.
    #[arg(long)]
    name: String,
    /// The first accounts: ADDRESS,BALANCE on each line. `#` starts a comment.
    #[arg(long, value_name = "FILE")]
    balances: PathBuf,
    /// When slot 0 starts, in seconds since 1970: try $(date -d 'tomorrow 12:00' +%s). [default: in five minutes]
    #[arg(long, value_name = "SECONDS")]
    start: Option<u64>,
    /// The length of a slot.
    #[arg(long, default_value_t = 4_000, value_name = "MS")]
    slot_ms: u32,
    /// How many blocks a slot may hold. The most is 40.
    #[arg(long, default_value_t = Parameters::DEFAULT.blocks_per_slot)]
    blocks_per_slot: u8,
    /// How many bytes the blocks of a slot may take together. None takes over 2,000,000.
    #[arg(long, default_value_t = Parameters::DEFAULT.slot_bytes, value_name = "BYTES")]
    slot_bytes: u32,
    /// The least that any transfer burns.
    #[arg(long, default_value_t = Fees::DEFAULT.least, value_name = "UNITS")]
    least_fee: u64,
    /// What a transfer burns on top of that to open an account, which every validator then keeps for ever.
    #[arg(long, default_value_t = Fees::DEFAULT.opening, value_name = "UNITS")]
    opening_fee: u64,
    /// The folder to write to.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Arguments {
    pub fn run(self) -> Result<Printout> {
        let entries = self.entries.iter().map(|path| read_entry(path)).collect::<Result<Vec<_>>>()?;
        let (validators, peers): (_, Vec<_>) =
            entries.into_iter().map(|entry| (entry.validator, entry.address)).unzip();
        let start = self.start.map_or(now() + 300_000, |seconds| Time(seconds.saturating_mul(1_000)));
        let accounts = read_balances(&self.balances)?;
        let fees = Fees { least: self.least_fee, opening: self.opening_fee };
        let founding = Founding {
            name: self.name,
            start,
            slot_ms: self.slot_ms,
            parameters: Parameters {
                blocks_per_slot: self.blocks_per_slot,
                slot_bytes: self.slot_bytes,
                fees,
                ..Parameters::DEFAULT
            },
            validators,
            accounts,
        };
        let chain = founding.chain()?;
        founding::write(&self.out, &chain, &founding.accounts, &peers)?;
        let (id, size, supply) = (chain.id(), chain.size(), chain.genesis().supply);
        let text = format!(
            "Chain {id}\n{size} validators, of which {} are a quorum. {} accounts hold {supply} units. It starts in {} s.\n\
             Give every validator the folder {}, and have each run `tessel init` before the start.",
            chain.quorum(),
            founding.accounts.len(),
            start.since(now()) / 1_000,
            self.out.display()
        );
        Ok(Printout::new(text, json!({ "chain": id, "validators": size, "start": start })))
    }
}

fn read_entry(path: &Path) -> Result<Entry> {
    tessel_protocol::json::read(&read(path)?)
        .with_context(|| format!("{} is not a validator's entry", path.display()))
}

fn read_balances(path: &Path) -> Result<Vec<Account>> {
    let account = |line: &str| {
        let (owner, balance) = line.split_once(',').context("expected ADDRESS,BALANCE")?;
        let balance = balance.trim().parse().context("the balance is not a whole number below 2^64")?;
        anyhow::Ok(Account { address: wallet::address(owner.trim())?, balance, nonce: 0 })
    };
    let text = String::from_utf8_lossy(&read(path)?).into_owned();
    let lines = (1..).zip(text.lines().filter_map(|line| line.split('#').next()));
    lines
        .filter(|(_, line)| !line.trim().is_empty())
        .map(|(number, line)| account(line).with_context(|| format!("{}, line {number}", path.display())))
        .collect()
}
