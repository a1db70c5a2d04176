//! Questions to a node. Every answer is verified.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use tessel_client::{AccountStatus, Client, Error, Nodes, Outcome};
use tessel_node::files;
use tessel_protocol::{Address, TransferId, Wallet};

use crate::explain;
use crate::journal::Journal;
use crate::printout::Printout;
use crate::remote::{Prover, Remote};
use crate::saving::{save, save_evidence};
use crate::send::JOURNAL_VARIABLE;
use crate::wallet::Named;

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
        let wallet = Named::parse(&self.wallet)?;
        self.prover.ask(async |client| self.look_up(client, wallet.address_on(client.chain())?).await).await
    }

    async fn look_up(&self, client: &Client, address: Address) -> Result<Printout> {
        let Some(mut proof) = client.account_proof(address).await? else {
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
        proof.handovers = verifier.handovers(epoch);
        save(self.proof.as_deref(), &proof)?;
        let mut json = json!(proof.account);
        json["proved"] = true.into();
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
}

impl Receipt {
    pub async fn run(self) -> Result<Printout> {
        self.prover.ask(async |client| self.look_up(client).await).await
    }

    /// A key looks like an id. But as a key, an id gives a wallet that nobody has paid, and asking for that tells nothing.
    async fn refuse_key(&self, client: &Client) -> Result<()> {
        let address = Wallet::from_seed(&self.id.0).address();
        match client.endpoint().account(address).await {
            Ok(AccountStatus { account, .. }) if account.balance > 0 || account.nonce > 0 => bail!(
                "that is a wallet's secret key, and no transfer's id. It was not sent; take this command out of your \
                 shell's history"
            ),
            Err(error @ Error::Unreachable(_)) => Err(error.into()),
            // A node that is behind tells no balances, and still has receipts.
            _ => Ok(()),
        }
    }

    async fn look_up(&self, client: &Client) -> Result<Printout> {
        self.refuse_key(client).await?;
        let outcome = client.transfer(self.id, Duration::ZERO).await?;
        let mut outcome = outcome
            .context("the node knows nothing of this transfer, which does not prove that it failed")?;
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
        // An equal `send` is now a new payment, and no repeat of this one.
        let journal = std::env::var_os(JOURNAL_VARIABLE).map(PathBuf::from);
        Ok(printout.once_printed(move || Journal::learn(&receipt.transfer, journal)))
    }
}

/// Fetch and verify all that a node can prove against validators, or hand it evidence.
#[derive(clap::Args)]
pub struct Evidence {
    #[command(flatten)]
    remote: Remote,
    /// Save the evidence, for `tessel verify`.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Hand this evidence to each node, which passes it on to its peers. Proof of a fork halts them all.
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
