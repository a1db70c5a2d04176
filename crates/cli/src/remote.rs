//! The nodes that a command asks.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::select_ok;
use tessel_client::{Client, Nodes, Verifier};
use tessel_node::founding::read_chain;

/// How long after one node the next is asked for the genesis too.
const DISCOVERY_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Remote {
    /// A node's API, such as http://127.0.0.1:8080. A devnet lists its nodes in nodes.json. For several, repeat
    /// this or put commas between them. Commands that submit something use them all, and the rest the first.
    #[arg(long = "node", value_name = "URL", env = "TESSEL_NODE", value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    /// The genesis to verify against. Without it, the first node that answers is trusted to say which
    /// chain it is on.
    #[arg(long, value_name = "FILE", env = "TESSEL_GENESIS")]
    genesis: Option<PathBuf>,
}

/// The node that a command asks for a proof. That may take hundreds of pages, each of which the node can draw out.
#[derive(clap::Args)]
pub struct Prover {
    #[command(flatten)]
    remote: Remote,
    /// How long the node has for its whole answer.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
}

impl Prover {
    pub async fn ask<T>(&self, question: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        let (client, seconds) = (self.remote.connect_to_first().await?, self.timeout);
        let answer = tokio::time::timeout(Duration::from_secs(seconds.into()), question(&client)).await;
        answer.ok().with_context(|| {
            format!("the node has not answered in {seconds} s: ask another, or give a longer --timeout")
        })?
    }
}

impl Remote {
    pub async fn connect(&self) -> Result<Nodes> {
        let discover = async |(place, url): (u32, &String)| {
            tokio::time::sleep(place * DISCOVERY_PATIENCE).await;
            Client::discover(url).await
        };
        let verifier = match &self.genesis {
            Some(path) => Verifier::new(read_chain(path)?.into()),
            None => select_ok((0..).zip(&self.nodes).map(discover).map(Box::pin)).await?.0.verifier().clone(),
        };
        Ok(Nodes::new(&self.nodes, &verifier)?)
    }

    /// For a question about what one node knows.
    pub async fn connect_to_first(&self) -> Result<Client> {
        Ok(self.connect().await?.home().clone())
    }
}
