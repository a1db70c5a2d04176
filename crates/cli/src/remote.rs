//! The nodes that a command asks.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use tessel_client::{Client, Endpoint, Error, Nodes, Verifier};
use tessel_node::founding::read_chain_by;
use tessel_protocol::ChainId;
use tokio::time::timeout;

use crate::printout::Printout;
use crate::{checked, explain, pins};

/// How long a node whose proof has failed has to say which chain it is on.
const DIAGNOSIS_TIME: Duration = Duration::from_secs(3);
/// How long after one node the next is asked for the genesis too.
const DISCOVERY_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Remote {
    /// A node's API, such as http://127.0.0.1:8080. A devnet lists its nodes in nodes.json. For several, repeat
    /// this or put commas between them. Commands that submit something use them all, and the rest the first.
    #[arg(long = "node", value_name = "URL", value_delimiter = ',', required = true)]
    #[arg(env = "TESSEL_NODE", hide_env_values = true)]
    nodes: Vec<String>,
    /// The genesis to verify against. Without it, a node is trusted to say which chain it is on the first time
    /// that you ask it, and must stay on that chain.
    #[arg(long, value_name = "FILE", env = "TESSEL_GENESIS", hide_env_values = true)]
    genesis: Option<PathBuf>,
    /// Take the nodes' genesis only if it has this id, whatever chain they were on before, and remember it.
    // It gains a way on once a URL serves another chain. Off, since a node could otherwise swap the chain unseen. Give
    // it once, with an id from someone you trust. See journal/105.
    #[arg(long, value_name = "ID")]
    trust_chain: Option<ChainId>,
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
    pub async fn ask(&self, question: impl AsyncFnOnce(&Client) -> Result<Printout>) -> Result<Printout> {
        let (client, seconds) = (self.remote.connect_to_first().await?, self.timeout);
        let answer = timeout(Duration::from_secs(seconds.into()), question(&client)).await;
        let answer = answer.ok().with_context(|| {
            format!("the node has not answered in {seconds} s: ask another, or give a longer --timeout")
        })?;
        Ok(diagnose(answer, &client).await?.on(client.chain()))
    }
}

/// Puts the likely cause in front of an error that came from `client`.
pub async fn diagnose<T>(result: Result<T>, client: &Client) -> Result<T> {
    let Err(error) = result else { return result };
    if let Some(Error::Proof(_)) = error.downcast_ref()
        && let Ok(Ok(status)) = timeout(DIAGNOSIS_TIME, client.endpoint().status()).await
        && status.chain != client.chain().id()
    {
        let cause = Error::OtherChain(status.chain);
        // Any advice that came with the error must stay.
        return Err(if error.chain().next().is_some_and(|it| it.is::<Error>()) {
            cause.into()
        } else {
            error.context(cause)
        });
    }
    Err(name_proxy(error, client.endpoint()))
}

fn name_proxy(error: anyhow::Error, node: &Endpoint) -> anyhow::Error {
    match (error.downcast_ref(), node.proxy()) {
        (Some(Error::Unreachable(_)), Some(proxy)) => error
            .context(format!("through the proxy {proxy}, which no_proxy can turn off for {}", node.url())),
        _ => error,
    }
}

impl Remote {
    pub async fn connect(&self) -> Result<Nodes> {
        let endpoints: Vec<_> =
            self.nodes.iter().map(|url| Endpoint::new(url)).collect::<Result<_, _>>().context("--node")?;
        let verifier = match &self.genesis {
            Some(path) => Verifier::new(read_chain_by(path, checked::chain)?.into()),
            None => self.discover().await.map_err(|error| name_proxy(error.into(), &endpoints[0]))?,
        };
        let chain = verifier.chain();
        if let Some(trusted) = self.trust_chain {
            ensure!(
                trusted == chain.id(),
                "--trust-chain names another chain than {}",
                explain::chain(chain)
            );
            endpoints.iter().try_for_each(|node| pins::set(node, chain))?;
        } else if self.genesis.is_none() {
            pins::check(&endpoints, chain)?;
        }
        Ok(Nodes::new(&self.nodes, &verifier)?)
    }

    /// The chain of the first node that answers.
    async fn discover(&self) -> Result<Verifier, Error> {
        let discover = async |(place, url): (u32, &String)| {
            tokio::time::sleep(place * DISCOVERY_PATIENCE).await;
            Ok::<_, Error>(checked::chain(Endpoint::new(url)?.genesis().await?)?)
        };
        Ok(Verifier::new(select_ok((0..).zip(&self.nodes).map(discover).map(Box::pin)).await?.0.into()))
    }

    /// For a question about what one node knows.
    pub async fn connect_to_first(&self) -> Result<Client> {
        Ok(self.connect().await?.home().clone())
    }
}
