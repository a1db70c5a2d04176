//! The nodes that a command asks.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tessel_client::{Client, Endpoint, Error, Nodes, Verifier};
use tessel_node::founding::read_chain_by;
use tessel_protocol::{Address, Chain, ChainId, Height};
use tokio::time::{sleep, timeout, timeout_at};

use crate::printout::Printout;
use crate::wallet::Named;
use crate::{checked, explain, pins};

/// How long a node whose proof has failed has to say which chain it is on.
const DIAGNOSIS_TIME: Duration = Duration::from_secs(3);
/// How long after one node the next is asked for the genesis too.
const DISCOVERY_PATIENCE: Duration = Duration::from_secs(1);
/// The genesis is waited for so long even with a `--timeout` of 0, which sends a transfer without waiting for its receipt.
const LEAST_DISCOVERY_SECONDS: u32 = 4;
/// How long one of several nodes has to answer, before the next is asked too.
const TURN: Duration = Duration::from_secs(4);
/// For how long after its first failure it is asked again.
const RETRY_WITHIN: Duration = Duration::from_secs(10);
pub const RETRY_AFTER: Duration = Duration::from_millis(500);

/// The greatest height at which a node has just proved the wallet. An answer about the present may be no earlier.
#[derive(Clone, Copy)]
pub struct Recency(Option<Height>);

impl Recency {
    /// For an answer as of this height, or else of none.
    pub fn check(self, height: Option<Height>) -> Result<(), Error> {
        let why = "the node is behind another, which has proved a later state of this wallet; ask again";
        if height < self.0 { Err(Error::Undecided(why.into())) } else { Ok(()) }
    }

    /// Gives a node a turn to catch up, so that a long answer is not read only to be refused.
    pub async fn wait_for(self, node: &Client, wallet: Address) -> Result<(), Error> {
        let began = Instant::now();
        while self.0.is_some() {
            match self.check(Some(node.balances(&[wallet], None).await?.height)) {
                Err(_) if began.elapsed() < TURN => sleep(RETRY_AFTER / 2).await,
                reached => return reached,
            }
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Remote {
    /// A node's API, such as http://127.0.0.1:8080. A devnet lists its nodes in nodes.json. For several, repeat
    /// this or put commas between them. `status` and fetching evidence use the first, and the rest all.
    #[arg(long = "node", value_name = "URL", value_delimiter = ',', required = true)]
    #[arg(env = "TESSEL_NODE", hide_env_values = true)]
    nodes: Vec<String>,
    /// The genesis to verify against. Without it, a node is trusted to say which chain it is on the first time
    /// that you ask it, and must stay on that chain.
    #[arg(long, value_name = "FILE", env = "TESSEL_GENESIS", hide_env_values = true)]
    genesis: Option<PathBuf>,
    #[command(flatten)]
    kept: checked::KeptCheckpoint,
    /// Take the nodes' genesis only if it has this id, whatever chain they were on before, and remember it.
    // It gains a way on once a URL serves another chain. Off, since a node could otherwise swap the chain unseen. Give
    // it once, with an id from someone you trust. See journal/105.
    #[arg(long, value_name = "ID")]
    trust_chain: Option<ChainId>,
}

/// The nodes that a command asks for a proof. That may take hundreds of pages, each of which a node can draw out.
#[derive(clap::Args)]
pub struct Prover {
    #[command(flatten)]
    remote: Remote,
    /// How long to wait for the whole answer.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
}

impl Prover {
    /// Asks the node with the latest proof of a wallet, and the next as well whenever one fails, or a turn has passed
    /// and no answer `is_coming_fast`. The question is told how recent an answer about the present must be. It must wait
    /// for nothing once it has printed or saved anything, since the first answer ends the others.
    pub async fn ask_about(
        &self,
        wallet: &Named,
        question: impl AsyncFn(&Client, Address, Recency) -> Result<Printout>,
        is_coming_fast: impl Fn() -> bool,
    ) -> Result<Printout> {
        let in_turn = async |nodes: &Nodes, deadline| {
            let address = wallet.address_on(nodes.chain())?;
            let (clients, latest) = nodes.freshest_first(address, deadline).await;
            nodes.check_unforked().await?;
            let ask = async |place: usize, first_failure: Option<Instant>| {
                if first_failure.is_some() {
                    sleep(RETRY_AFTER).await;
                }
                let answer = question(clients[place], address, Recency(latest)).await;
                (place, first_failure, diagnose(answer, clients[place]).await)
            };
            let (mut unasked, mut errors) = (0..clients.len(), BTreeMap::new());
            let mut open = FuturesUnordered::from_iter(unasked.next().map(|first| ask(first, None)));
            loop {
                let is_next_due = match timeout(TURN, open.next()).await {
                    Err(_) => !is_coming_fast(),
                    Ok(None) => break,
                    Ok(Some((place, first_failure, Err(error)))) if error.is::<Error>() => {
                        // It may be the only one that can answer, and a moment behind another.
                        let since = first_failure.unwrap_or_else(Instant::now);
                        let is_passing =
                            latest.is_some() && error.downcast_ref().is_some_and(Error::is_passing);
                        if is_passing && since.elapsed() < RETRY_WITHIN {
                            open.push(ask(place, Some(since)));
                        }
                        errors.insert(place, error);
                        first_failure.is_none() || !is_coming_fast()
                    }
                    Ok(Some((.., answer))) => return answer,
                };
                open.extend(is_next_due.then(|| unasked.next()).flatten().map(|next| ask(next, None)));
            }
            // That a validator keeps no statements does not say why a follower has failed.
            let is_idle = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Node(it)) if it.code == "no_statements");
            Err(errors.into_values().min_by_key(is_idle).unwrap_or_else(|| Error::Url.into()))
        };
        self.ask_all(in_turn).await
    }

    /// The question is given the deadline. It is put again for a while if it ends with a node that is catching up,
    /// since any node does so for a moment after a hitch.
    pub async fn ask_all(
        &self,
        question: impl AsyncFn(&Nodes, Instant) -> Result<Printout>,
    ) -> Result<Printout> {
        let seconds = self.timeout;
        let deadline = Instant::now() + Duration::from_secs(seconds.into());
        let answer = async {
            let (nodes, mut patient_until) = (self.remote.connect().await?, None);
            loop {
                let answer = question(&nodes, deadline).await;
                let until = *patient_until.get_or_insert_with(|| deadline.min(Instant::now() + RETRY_WITHIN));
                if !answer.as_ref().is_err_and(is_catching_up) || until < Instant::now() + 2 * RETRY_AFTER {
                    return Ok(answer?.on(nodes.chain()));
                }
                sleep(RETRY_AFTER).await;
            }
        };
        timeout_at(deadline.into(), answer).await.ok().with_context(|| unanswered(seconds))?
    }
}

fn is_catching_up(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Node(problem)) if problem.code == "catching_up")
}

fn unanswered(seconds: u32) -> String {
    format!("the node has not answered in {seconds} s: ask another, or give a longer --timeout")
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
    /// For a command with a `--timeout`.
    pub async fn connect_within(&self, seconds: u32) -> Result<Nodes> {
        let seconds = seconds.max(LEAST_DISCOVERY_SECONDS);
        let connected = timeout(Duration::from_secs(seconds.into()), self.connect()).await;
        connected.ok().with_context(|| unanswered(seconds))?
    }

    pub async fn connect(&self) -> Result<Nodes> {
        let endpoints: Vec<_> =
            self.nodes.iter().map(|url| Endpoint::new(url)).collect::<Result<_, _>>().context("--node")?;
        let (chain, asked) = match &self.genesis {
            Some(path) => (read_chain_by(path, checked::chain)?, None),
            None => {
                let found = discover(&endpoints).await.map(|(chain, asked)| (chain, Some(asked)));
                found.map_err(|error| name_proxy(error.into(), &endpoints[0]))?
            }
        };
        let verifier = Verifier::from_checkpoint(&self.kept.epochs(&chain)?);
        let chain = verifier.chain();
        if let Some(trusted) = self.trust_chain {
            ensure!(
                trusted == chain.id(),
                "--trust-chain names another chain than {}",
                explain::chain(chain)
            );
            endpoints.iter().try_for_each(|node| pins::set(node, chain))?;
        } else if let Some(asked) = asked {
            pins::check(&endpoints, asked, chain)?;
        }
        Ok(Nodes::new(&self.nodes, &verifier)?)
    }

    /// For a question about what one node knows.
    pub async fn connect_to_first(&self) -> Result<Client> {
        Ok(self.connect().await?.home().clone())
    }
}

/// The chain of the first node that answers, and that node.
async fn discover(nodes: &[Endpoint]) -> Result<(Chain, &Endpoint), Error> {
    let questions = (0..).zip(nodes).map(|(place, node): (u32, _)| async move {
        sleep(place * DISCOVERY_PATIENCE).await;
        Ok::<_, Error>((checked::chain(node.genesis().await?)?, node))
    });
    Ok(select_ok(questions.map(Box::pin)).await?.0)
}
