//! Reading a stopped node's store, for those who must found a chain anew after a fork.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tessel_node::{Config, files, founding};
use tessel_protocol::Height;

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
    /// A new file for every account's balance, as `tessel genesis --balances` reads it.
    #[arg(long, value_name = "FILE")]
    balances: Option<PathBuf>,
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
        let block = match store.final_header(height)? {
            _ if height == Height(0) => chain.origin(),
            header => header
                .with_context(|| format!("the store has no header at that height; its last block is {last}"))?
                .checkpoint(),
        };
        let mut text = format!("height {height}, round {}, block {}", block.round, block.hash);
        if let Some(path) = &self.balances {
            let first = founding::read_accounts(&config.accounts, &chain)?;
            let state = store.state_at(&chain, height, &store.load_state(&chain, || Ok(first))?)?.context(
                "this store lacks blocks between that one and its last; use an archive's, or one that stopped sooner",
            )?;
            let lines: String =
                state.accounts().map(|it| format!("{},{}\n", it.address, it.balance)).collect();
            files::create(
                path,
                format!("# chain {}, {text}\n{lines}", chain.id()).as_bytes(),
                files::PUBLIC,
            )?;
            text += &format!("\nWrote {} balances to {}.", state.summary().accounts, path.display());
        }
        Ok(Printout::new(text, json!({ "height": height, "checkpoint": block })))
    }
}
