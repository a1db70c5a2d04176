//! A checkpoint for a new node to start from.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tessel_client::Client;
use tessel_protocol::{Height, TrustedCheckpoint};

use crate::printout::Printout;
use crate::remote::Prover;
use crate::saving::save;

/// Print a node's last final block, for a new node to start from. Ask a node that you trust.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    prover: Prover,
    /// The block at this height, or the next that has a finalize certificate. Use it to compare nodes.
    #[arg(long)]
    height: Option<u32>,
    /// Save it, for `checkpoint` in the new node's config.toml.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Arguments {
    pub async fn run(self) -> Result<Printout> {
        self.prover.ask(async |client| self.look_up(client).await).await
    }

    async fn look_up(&self, client: &Client) -> Result<Printout> {
        ensure!(
            client.chain().closing_slot().is_none(),
            "a chain with epochs cannot be joined from a checkpoint yet; start the new node without one"
        );
        let height = match self.height {
            Some(height) => Height(height),
            None => client.endpoint().status().await?.height,
        };
        let block = client.block(height).await?.context("the node has no final block at that height")?;
        let header = block.finality.descendants.last().unwrap_or(&block.finality.header);
        let trusted = TrustedCheckpoint::new(header.clone(), block.finalization()).verify(client.chain())?;
        save(self.out.as_deref(), &*trusted)?;
        let (height, checkpoint) = (header.height, header.checkpoint());
        let text = format!(
            "height {height}, round {}, block {}\nBefore you trust it, have other operators run this with --height {height}.",
            checkpoint.round, checkpoint.hash
        );
        Ok(Printout::document(text, json!(*trusted)))
    }
}
