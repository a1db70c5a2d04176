//! Assembling a genesis from public entries, so that nobody ever holds more than their own key.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use tessel_node::founding::{self, Founding, PeerAddress};
use tessel_node::{devnet, files, now};
use tessel_protocol::{Parameters, Time};

use crate::balances;
use crate::keys::Entry;
use crate::parameters::FoundingOptions;
use crate::printout::Printout;

const YEAR_MS: u64 = 365 * 86_400_000;

/// Found a chain from its validators' public entries.
///
/// Writes genesis.json, accounts.bin and peers.txt, which every node needs. The same arguments with
/// --start give the same chain id, so each founder can check the result.
#[derive(clap::Args)]
pub struct Arguments {
    /// The entry.json of each validator, from `tessel keys new`. They are numbered in this order.
    #[arg(required = true, value_name = "ENTRY")]
    entries: Vec<PathBuf>,
    /// The chain's name. `devnet` makes it a development chain, on which dev:K works.
    #[arg(long)]
    name: String,
    /// The first accounts: ADDRESS,BALANCE on each line. It may be a spreadsheet's CSV file, with a header. `#` starts a comment.
    #[arg(long, value_name = "FILE")]
    balances: PathBuf,
    /// When slot 0 starts, in seconds since 1970: try $(date -d 'tomorrow 12:00' +%s). [default: in five minutes]
    #[arg(long, value_name = "SECONDS")]
    start: Option<u64>,
    /// The length of a slot.
    #[arg(long, default_value_t = 4_000, value_name = "MS")]
    slot_ms: u32,
    #[command(flatten)]
    options: FoundingOptions,
    /// The folder to write to.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Arguments {
    pub fn run(self) -> Result<Printout> {
        let entries =
            self.entries.iter().map(|path| files::read_json(path, files::SMALL, "a validator's entry"));
        let entries = entries.collect::<Result<Vec<Entry>>>()?;
        let (validators, peers): (_, Vec<_>) =
            entries.into_iter().map(|entry| (entry.validator, entry.address)).unzip();
        let start = self.start.map_or(now() + 300_000, |seconds| Time(seconds.saturating_mul(1_000)));
        let accounts = balances::read(&self.balances, self.name == devnet::NAME)?;
        let founding = Founding {
            name: self.name,
            start,
            slot_ms: self.slot_ms,
            parameters: self.options.parameters(self.slot_ms, 0, peers.len() as u16)?,
            validators,
            accounts,
        };
        let chain = founding.chain()?;
        check(&founding, &peers)?;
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

/// Refuses what the rules allow, but nobody can have meant. A chain's money and its start can never be changed.
fn check(founding: &Founding, peers: &[String]) -> Result<()> {
    let Founding { start, parameters: Parameters { fees, .. }, accounts, .. } = founding;
    ensure!(
        !accounts.is_empty(),
        "--balances lists no account, and a chain can never get more money than it starts with"
    );
    // With no second account, a payee has to be opened first.
    let fee = if accounts.len() > 1 { fees.least } else { fees.with_opening() };
    ensure!(
        accounts.iter().any(|account| account.balance > fee),
        "no account holds more than the fee of {fee}, so nothing could ever be paid"
    );
    ensure!(
        start.since(now()) < 10 * YEAR_MS,
        "the chain would start in {} years; --start is in seconds since 1970, and not in milliseconds",
        start.since(now()) / YEAR_MS
    );
    ensure!(
        now().since(*start) < YEAR_MS,
        "the chain would have started {} years ago; --start is in seconds since 1970, and not from now",
        now().since(*start) / YEAR_MS
    );
    for (number, address) in
        peers.iter().enumerate().filter_map(|(number, it)| Some((number, it.parse().ok()?)))
    {
        let is_nowhere =
            matches!(address, PeerAddress::Fixed(it) if it.ip().is_unspecified() || it.ip().is_multicast());
        ensure!(
            !is_nowhere && address.port() != 0,
            "nothing can be sent to validator {number}'s address; it needs one at which the others reach it"
        );
    }
    Ok(())
}
