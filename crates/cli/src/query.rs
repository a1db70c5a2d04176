//! Questions to a node. Every answer is verified.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{future, ptr};

use anyhow::{Context, Result, ensure};
use futures_util::future::{FutureExt, join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde_json::json;
use tessel_client::{AccountStatus, Client, Error, Nodes, Outcome};
use tessel_node::files;
use tessel_protocol::{Address, TransferId, Wallet};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::explain;
use crate::journal::Journal;
use crate::printout::Printout;
use crate::remote::{Prover, RETRY_AFTER, Recency, Remote, diagnose};
use crate::saving::{save, save_evidence};
use crate::send::JOURNAL_VARIABLE;
use crate::wallet::Named;

/// How long a node that is silent has to add to what another has said.
const SECOND_OPINION: Duration = Duration::from_secs(4);
/// How often one of several nodes is asked for a transfer, if that fails.
const MOST_TRIES: u32 = 3;

/// Show a wallet's final balance, with its proof checked.
#[derive(clap::Args)]
pub struct Balance {
    /// An address, a key file, or dev:K.
    wallet: String,
    #[command(flatten)]
    prover: Prover,
    /// Save the proof, for `tessel verify`.
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

impl Balance {
    pub async fn run(self) -> Result<Printout> {
        let wallet = Named::account(&self.wallet)?;
        let look_up = async |client: &Client, address, recency| self.look_up(client, address, recency).await;
        self.prover.ask_about(&wallet, look_up, || false).await
    }

    async fn look_up(&self, client: &Client, address: Address, recency: Recency) -> Result<Printout> {
        let Some(mut proof) = client.account_proof(address).await? else {
            recency.check(None)?;
            ensure!(
                self.proof.is_none(),
                "the node says that {address} was never paid, and that has no proof"
            );
            let text = format!("{address} holds 0 units: the node says that it was never paid.");
            return Ok(Printout::new(
                text,
                json!({ "address": address, "balance": "0", "nonce": "0", "proved": false }),
            ));
        };
        let (verifier, epoch) = (client.verifier(), proof.finality.header.epoch());
        recency.check(Some(proof.finality.header.height))?;
        proof.handovers = verifier.handovers(epoch);
        save(self.proof.as_deref(), &proof)?;
        let mut json = json!(proof.account);
        json["proved"] = true.into();
        proof.settings.iter().for_each(|it| json["settings"] = json!(it));
        json["round"] = json!(proof.finality.header.round);
        Ok(Printout::new(explain::account(&proof, &verifier.chain_in(epoch)?), json))
    }
}

/// Look a transfer up by its id, and verify its receipt. Exits 0 only if it was paid.
#[derive(clap::Args)]
pub struct Receipt {
    /// The id that `tessel send` printed.
    id: TransferId,
    #[command(flatten)]
    prover: Prover,
    /// Save the receipt, for `tessel verify`.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The --journal that `tessel send` had, if that ran with another home. It notes there that you have seen the end.
    #[arg(long, value_name = "DIR", env = JOURNAL_VARIABLE, hide_env_values = true)]
    journal: Option<PathBuf>,
}

impl Receipt {
    pub async fn run(self) -> Result<Printout> {
        let look_up = async |nodes: &Nodes, deadline| {
            // The first receipt ends the look-up, and may be of one branch of a fork.
            let ((client, outcome), unforked) =
                tokio::join!(self.best_answer(nodes), nodes.look_for_fork(deadline));
            unforked?;
            let unknown = "the node knows nothing of this transfer, which does not prove that it failed";
            self.report(client, diagnose(outcome, client).await?.context(unknown)?)
        };
        self.prover.ask_all(look_up).await
    }

    /// Any node's receipt, or else the word of the first that knows anything.
    async fn best_answer<'a>(&self, nodes: &'a Nodes) -> (&'a Client, Result<Option<Outcome>>) {
        match self.is_public(nodes).await {
            Ok(true) => {}
            unsent => return (nodes.home(), unsent.map(|_| None)),
        }
        let is_paid = |answer: &_| matches!(answer, Ok(Some(Outcome::Finalized { .. })));
        let awake = Mutex::new(Vec::new());
        let ask = async |client: &Client| {
            let wake = async {
                _ = client.knows(self.id).await;
                let place = nodes.clients().iter().position(|it| ptr::eq(it, client));
                awake.lock().await.extend(place);
            };
            tokio::select! {
                answer = client.transfer(self.id, Duration::ZERO) => answer,
                never = wake.then(|()| future::pending()) => never,
            }
        };
        let mut answers = canvass(nodes, ask, is_paid).await;
        // Checking a receipt against the other nodes can outlast the canvass, which is no silence of the node that gave it.
        for client in awake.into_inner().into_iter().map(|place| &nodes.clients()[place]) {
            if !answers.iter().any(|(from, answer)| ptr::eq(*from, client) || is_paid(answer)) {
                answers.push((client, client.transfer(self.id, Duration::ZERO).await));
            }
        }
        let best = answers.into_iter().min_by_key(|(_, it)| (!is_paid(it), it.is_err(), *it == Ok(None)));
        best.map_or((nodes.home(), Ok(None)), |(client, answer)| (client, answer.map_err(Into::into)))
    }

    /// A key looks like an id, so an id is sent only once a node has completed it from its start.
    ///
    /// Nodes of an earlier release cannot do that. If all are such, it is sent unless it is the key of a wallet that was paid.
    async fn is_public(&self, nodes: &Nodes) -> Result<bool> {
        let completed =
            canvass(nodes, async |client| client.knows(self.id).await, |it| *it == Ok(true)).await;
        let is_too_old =
            |answer: &_| matches!(answer, Err(Error::Node(problem)) if problem.code == "malformed");
        let rank = |answer: &Result<bool, Error>| (*answer != Ok(true), is_too_old(answer), answer.is_err());
        let best = completed.into_iter().map(|(_, answer)| answer).min_by_key(rank).unwrap_or(Ok(false));
        let are_too_old = is_too_old(&best);
        if !are_too_old && best? {
            return Ok(true);
        }
        let address = Wallet::from_seed(&self.id.0).address();
        let was_paid = async |client: &Client| match client.endpoint().account(address).await {
            Ok(AccountStatus { account, .. }) => Ok(account.balance > 0 || account.nonce > 0),
            Err(error @ Error::Unreachable(_)) => Err(error),
            // A node that is behind tells no balances, and still has receipts.
            Err(_) => Ok(false),
        };
        ensure!(
            !any_says(nodes, was_paid).await?,
            "that is a wallet's secret key, and no transfer at this node has it for an id. It was not sent. If the key \
             is yours, take this command out of your shell's history; if it is an id, ask later or ask an archive, \
             since this does not prove that it failed"
        );
        Ok(are_too_old)
    }

    fn report(&self, client: &Client, mut outcome: Outcome) -> Result<Printout> {
        let text = match &mut outcome {
            Outcome::Finalized { receipt } => {
                let (verifier, epoch) = (client.verifier(), receipt.finality.header.epoch());
                receipt.handovers = verifier.handovers(epoch);
                save(self.out.as_deref(), &**receipt)?;
                explain::receipt(receipt, &verifier.chain_in(epoch)?)
            }
            Outcome::Pending => "Pending: it is not final yet.".into(),
            Outcome::Refused(problem) => {
                format!("Refused, says the node: {problem}. That does not prove that it failed.")
            }
            Outcome::Expired => "Expired, says the node. That does not prove that it failed.".into(),
        };
        let printout = explain::outcome(text, json!({ "id": self.id }), &outcome);
        let Outcome::Finalized { receipt } = outcome else { return Ok(printout) };
        // An equal `send` is now a new payment, and need not ask.
        let journal = self.journal.clone();
        Ok(printout.once_printed(move || Journal::learn(&receipt.transfer, journal)))
    }
}

/// The answers of all nodes, in their order, unless one `settles` the matter sooner. Once any has answered, the rest have
/// only a moment.
async fn canvass<T>(
    nodes: &Nodes,
    question: impl AsyncFn(&Client) -> Result<T, Error>,
    settles: impl Fn(&Result<T, Error>) -> bool,
) -> Vec<(&Client, Result<T, Error>)> {
    // One failure must not leave the last word to a node that is behind.
    let ask = async |node: usize| {
        for _ in 1..if nodes.clients().len() > 1 { MOST_TRIES } else { 1 } {
            match question(&nodes.clients()[node]).await {
                Err(error) if error.is_passing() => sleep(RETRY_AFTER).await,
                answer => return (node, answer),
            }
        }
        (node, question(&nodes.clients()[node]).await)
    };
    let mut due = FuturesUnordered::from_iter((0..nodes.clients().len()).map(ask));
    let (mut answers, mut wait) = (BTreeMap::new(), Duration::MAX);
    while !answers.values().any(&settles)
        && let Ok(Some((node, answer))) = timeout(wait, due.next()).await
    {
        wait = if answer.is_ok() { SECOND_OPINION } else { wait };
        answers.insert(node, answer);
    }
    answers.into_iter().map(|(node, answer)| (&nodes.clients()[node], answer)).collect()
}

/// Fails only if no node answers.
async fn any_says(
    nodes: &Nodes,
    question: impl AsyncFn(&Client) -> Result<bool, Error>,
) -> Result<bool, Error> {
    let answers = canvass(nodes, question, |answer| *answer == Ok(true)).await.into_iter().map(|(_, it)| it);
    answers.min_by_key(|answer| (answer.is_err(), *answer == Ok(false))).unwrap_or(Ok(false))
}

/// Fetch and verify all that a node can prove against validators, or hand it evidence.
#[derive(clap::Args)]
pub struct Evidence {
    #[command(flatten)]
    remote: Remote,
    /// Save the evidence, for `tessel verify`.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Hand this evidence to each node, which passes it on to its peers. Proof of a fork halts them all, unless its
    /// signers left long ago.
    #[arg(long, value_name = "FILE", conflicts_with = "out")]
    submit: Option<PathBuf>,
}

impl Evidence {
    pub async fn run(self) -> Result<Printout> {
        if let Some(path) = &self.submit {
            return hand_in(&self.remote.connect().await?, path).await;
        }
        let client = self.remote.connect_to_first().await?;
        let Some(evidence) = client.evidence().await? else {
            return Ok(
                Printout::new("The node holds no evidence against anyone.", json!(null)).on(client.chain())
            );
        };
        let chain = client.verifier().chain_in(evidence.epoch_number())?;
        save_evidence(self.out.as_deref(), &evidence, &chain)?;
        Ok(Printout::document(explain::evidence(&evidence, &chain), json!(evidence)).on(client.chain()))
    }
}

/// To all at once, since any may drop it and say otherwise. It fails only if none takes it.
async fn hand_in(nodes: &Nodes, path: &Path) -> Result<Printout> {
    let evidence = files::read_json(path, files::LARGE, "evidence")?;
    let answers = join_all(nodes.clients().iter().map(|client| client.hand_in(&evidence))).await;
    let (mut lines, mut json) = (Vec::new(), json!({}));
    for (url, answer) in nodes.clients().iter().map(|client| client.endpoint().url()).zip(&answers) {
        lines.push(match answer {
            Ok(status) => {
                let state = if status.halted { "has halted" } else { "knows of no fork" };
                format!(
                    "{url} says that it holds evidence against {} validators, and {state}.",
                    status.culprits
                )
            }
            Err(error) => format!("{url} did NOT take it: {error}."),
        });
        // URLs that differ only in what is not shown.
        let url = if json.get(&url).is_some() { format!("{url} #{}", lines.len()) } else { url };
        json[url] =
            answer.as_ref().map_or_else(|error| json!({ "error": error.to_string() }), |it| json!(it));
    }
    Ok(Printout::new(lines.join("\n"), json).exit_with(answers.iter().all(Result::is_err).into()))
}
