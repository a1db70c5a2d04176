//! Reading a stopped node's store, for those who must found a chain anew after a fork.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tessel_ledger::State;
use tessel_node::{Config, files, founding};
use tessel_protocol::{Address, ChainId, Hash, Header, Height, Registry, escrow, mark_of_old_orders};

use crate::printout::Printout;

/// Show a final block in a node's store, and write the balances after it. Stop the node first, even if it has halted.
///
/// After a fork, this finds the last block that both sides share, and the first accounts of a new chain.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's folder, or its config.toml.
    #[arg(long, visible_alias = "config")]
    home: PathBuf,
    /// The block's height. [default: the node's last]
    #[arg(long)]
    height: Option<u32>,
    /// A new file for every account's balance, as `tessel genesis --balances` reads it. Each validator's deposit is
    /// added to its owner's.
    #[arg(long, value_name = "FILE")]
    balances: Option<PathBuf>,
    /// A new file for the transfers from or to the address --of, as `bridge refunds --transfers` reads it. It has those
    /// of all the blocks that the store keeps, up to that block.
    #[arg(long, value_name = "FILE", requires = "of")]
    transfers: Option<PathBuf>,
    /// The address for --transfers.
    #[arg(long, value_name = "ADDRESS", requires = "transfers")]
    of: Option<Address>,
}

impl Arguments {
    pub fn run(self) -> Result<Printout> {
        let config = Config::read(&self.home)?;
        let chain = founding::read_chain(&config.genesis)?;
        let store = config.look_at_store(&chain)?;
        let last = store.applied()?.map_or(Height(0), |tip| tip.height);
        let reported = store.confirmed_height();
        ensure!(
            self.height.is_some() || last >= reported,
            "this store has gone back: its last block is {last}, and the node had reported {reported}; \
             give --height, or use another store"
        );
        let height = self.height.map_or(last, Height);
        let header = store.final_header(height)?;
        ensure!(
            header.is_some() || height == Height(0),
            "the store has no header at that height; its last block is {last}"
        );
        let (block, mut deposits) = (header.as_ref().map_or(chain.origin(), Header::checkpoint), Vec::new());
        let mut text = format!("height {height}, round {}, block {}", block.round, block.hash);
        let latest = || {
            let first = founding::read_accounts(&config.accounts, &chain)?;
            anyhow::Ok(store.load_state(&chain, || Ok(first))?)
        };
        if let Some((path, address)) = self.transfers.as_ref().zip(self.of) {
            let (after, state, mut transfers) = (store.history_start()? - 1, latest()?, Vec::new());
            for at in after.0 + 1..=height.0 {
                let all = store.transfers(Height(at), &state)?;
                let all = all.with_context(|| format!("this store lacks block {at}; use another"))?;
                transfers
                    .extend(all.list().iter().copied().filter(|it| it.from == address || it.to == address));
            }
            text += &format!(
                "\nWrote the {} transfers after height {after} to {}.",
                transfers.len(),
                path.display()
            );
            let list = json!({ "chain": chain.id(), "address": address, "after": after, "height": height, "transfers": transfers });
            files::create(path, format!("{list}\n").as_bytes(), files::PUBLIC)?;
        }
        if let Some(path) = &self.balances {
            let state = store.state_at(&chain, height, &latest()?)?.context(
                "this store lacks blocks between that one and its last; use an archive's, or one that stopped sooner",
            )?;
            let registry_after =
                |block: Option<Header>| store.registry(block.map_or(Hash::ZERO, |it| it.registry()));
            let (registry, latest) = (registry_after(header), registry_after(store.applied()?));
            let Refunded { balances, returned } =
                refund(chain.id(), &state, &registry.clone().or(latest).unwrap_or_default());
            let lines: String =
                balances.iter().map(|(address, balance)| format!("{address},{balance}\n")).collect();
            files::create(
                path,
                format!("# chain {}, {text}\n{lines}{}", chain.id(), marks(&state)).as_bytes(),
                files::PUBLIC,
            )?;
            text += &format!("\nWrote {} balances to {}.", balances.len(), path.display());
            for (owner, amount) in returned {
                let seat = registry
                    .iter()
                    .flat_map(|it| &it.seats)
                    .find(|it| it.owner == Some(owner))
                    .map(|it| it.number);
                let whose = seat.map_or(String::new(), |number| format!(", for validator {number}"));
                text += &format!("\nThat of {owner} includes its deposit of {amount}{whose}.");
                deposits.push(json!({ "owner": owner, "amount": amount.to_string(), "validator": seat }));
            }
            if registry.is_none() {
                text += "\nThe store no longer has that block's list of owners. If an owner had no account then, and has \
                         left since, move its deposit by hand.";
            }
        }
        Ok(Printout::new(text, json!({ "height": height, "checkpoint": block, "deposits": deposits })))
    }
}

/// Rows with no money, by which clients learn that an account's orders or ids could be paid again on the new chain.
fn marks(state: &State) -> String {
    let marks = state.records().within(0..state.summary().accounts).filter_map(|(number, record)| {
        let (account, settings) = (state.get(number)?, record.settings());
        let of_orders = (settings.orders > 0).then(|| mark_of_old_orders(account.address));
        Some(of_orders.into_iter().chain(crate::old_ids::mark(&account, &settings)))
    });
    let marks = marks.flatten();
    // The marks of earlier forks are accounts already.
    let rows = String::from_iter(marks.filter(|it| state.find(it).is_none()).map(|it| format!("{it},0\n")));
    if rows.is_empty() {
        rows
    } else {
        format!(
            "# Keep these. They mark the accounts that have paid orders, or paid with spending keys.\n{rows}"
        )
    }
}

struct Refunded {
    balances: Vec<(Address, u64)>,
    /// What each owner has got back.
    returned: BTreeMap<Address, u64>,
}

/// Empties each escrow into its owner's account. An escrow's address depends on the chain's id, so on a new chain it would
/// be nobody's. It is a hash, so its owner is found by trying every account, and the registry's owners, who need none.
fn refund(chain: ChainId, state: &State, registry: &Registry) -> Refunded {
    let mut left = HashMap::<_, _>::from_iter(state.accounts().map(|it| (it.address, it.balance)));
    let mut addresses = Vec::from_iter(state.accounts().map(|it| it.address));
    addresses.extend(registry.seats.iter().filter_map(|it| it.owner));
    addresses.extend(registry.queue.iter().map(|it| it.owner));
    addresses.extend(registry.departed.iter().filter_map(|it| it.owner));
    let returned = addresses.iter().filter_map(|&owner| Some((owner, left.remove(&escrow(chain, owner))?)));
    let returned = BTreeMap::from_iter(returned.filter(|&(_, amount)| amount > 0));
    returned.iter().for_each(|(&owner, amount)| *left.entry(owner).or_default() += amount);
    Refunded {
        balances: addresses.iter().filter_map(|address| left.remove_entry(address)).collect(),
        returned,
    }
}
