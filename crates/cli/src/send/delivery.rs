//! Sending one signed transfer, and saying what came of it.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tessel_client::{Client, Error, Nodes, Outcome, Problem, Settlement, Verifier};
use tessel_protocol::{FailureProof, Receipt, Serial, SignedTransfer, Transfer};

use crate::explain;
use crate::printout::{Format, Printout};
use crate::saving::{self, save};

#[derive(clap::Args)]
pub struct Delivery {
    /// How long to wait for the receipt.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    pub timeout: u32,
    /// Save the receipt, for `tessel verify`.
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// If a transfer with no --order fails for good, save the proof of that.
    #[arg(long, value_name = "FILE")]
    failure: Option<PathBuf>,
}

/// What the nodes made of a transfer.
pub struct Sent {
    pub transfer: Transfer,
    pub answer: Result<Settlement, Error>,
    pub waited: Duration,
}

impl Sent {
    pub async fn to(nodes: &Nodes, signed: &SignedTransfer, deadline: Instant, format: Format) -> Self {
        let (transfer, began) = (signed.transfer, Instant::now());
        let kind = match transfer.serial() {
            Serial::Plain(_) => String::new(),
            Serial::Order(number) => format!(" for order {number},"),
            Serial::Settings(_) => " for a change of settings,".into(),
        };
        let (id, nonce) = (transfer.id(), transfer.nonce);
        format.progress(&format!(
            "Sending transfer {id}{kind} with nonce {nonce}, and waiting for finality..."
        ));
        Self { transfer, answer: nodes.send(signed, deadline).await, waited: began.elapsed() }
    }

    /// Waits for a transfer that a node has already, and gives it to none.
    pub async fn watch(nodes: &Nodes, transfer: Transfer, deadline: Instant) -> Self {
        let look = async |node: &Client| {
            let unknown =
                || Outcome::Refused(Problem::new("not_found", "it does not have this transfer", false));
            let outcome = node.transfer(transfer.id(), Duration::from_secs(1)).await?.unwrap_or_else(unknown);
            match outcome {
                Outcome::Pending => Err(Error::Node(Problem::new("pending", "it is not final yet", true))),
                Outcome::Finalized { .. } => Ok(Settlement { outcome, failure: None }),
                _ => Ok(Settlement { outcome, failure: node.failure(transfer, None).await.ok() }),
            }
        };
        let began = Instant::now();
        Self { transfer, answer: nodes.ask(deadline, look).await, waited: began.elapsed() }
    }
}

impl Delivery {
    /// Finds a mistake before the transfer is paid, and not after.
    pub fn check(&self) -> Result<()> {
        saving::check::<Receipt>(self.receipt.as_deref()).context("nothing was sent: --receipt")?;
        saving::check::<FailureProof>(self.failure.as_deref()).context("nothing was sent: --failure")
    }

    pub fn deadline(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.timeout.into())
    }

    /// `advice` says how this command's user can try again without paying twice.
    pub fn report(&self, sent: Sent, verifier: &Verifier, advice: String) -> Result<Printout> {
        let (Sent { transfer, answer, waited }, chain) = (sent, verifier.chain());
        let mut json =
            json!({ "id": transfer.id(), "transfer": transfer, "wait_ms": waited.as_millis() as u64 });
        let Settlement { outcome, failure } = answer.with_context(|| advice.clone())?;
        if let Some(mut proof) = failure {
            let epoch = proof.reason.finality().header.epoch();
            *proof.reason.handovers_mut() = verifier.handovers(epoch);
            let chain = &verifier.chain_in(epoch)?;
            save(self.failure.as_deref(), &proof).with_context(|| explain::failure(&proof, chain))?;
            json["failure"] = json!(proof);
            let text = explain::failure(&proof, chain) + &explain::after_failure(&proof);
            return Ok(explain::outcome(text, json, &outcome).on(chain));
        }
        let unproved = match outcome.clone() {
            Outcome::Finalized { receipt } => {
                // Another signing of its order may have paid it.
                let waited = (receipt.transfer == transfer).then_some(waited);
                return self.paid(*receipt, verifier, waited);
            }
            Outcome::Pending => "Not final in time".into(),
            Outcome::Refused(problem) => format!("Refused, says the node: {problem}"),
            Outcome::Expired => "Expired, says the node".into(),
        };
        let text = format!("{unproved}.\nNothing is proved: {advice}.");
        json["undecided"] = advice.into();
        Ok(explain::outcome(text, json, &outcome).on(chain))
    }

    /// There is no wait if an earlier command signed the transfer.
    pub fn paid(&self, receipt: Receipt, verifier: &Verifier, waited: Option<Duration>) -> Result<Printout> {
        let when = waited
            .map_or("An earlier run signed this payment, and no second was made. ".into(), |it| {
                format!("Final after {:.1} s. ", it.as_secs_f64())
            });
        let json =
            json!({ "wait_ms": waited.unwrap_or_default().as_millis() as u64, "earlier": waited.is_none() });
        self.show(receipt, verifier, &when, json)
    }

    pub fn show(&self, receipt: Receipt, verifier: &Verifier, before: &str, json: Value) -> Result<Printout> {
        let printout = show(receipt, verifier, self.receipt.as_deref(), before, json)?;
        Ok(printout.on(verifier.chain()))
    }
}

/// Saves a verified receipt if there is a `file`, and adds it to a text and to some JSON.
pub fn show(
    receipt: Receipt,
    verifier: &Verifier,
    file: Option<&Path>,
    before: &str,
    mut json: Value,
) -> Result<Printout> {
    let (transfer, epoch) = (receipt.transfer, receipt.finality.header.epoch());
    let receipt = Receipt { handovers: verifier.handovers(epoch), ..receipt };
    save(file, &receipt).with_context(|| explain::paid(transfer.id()))?;
    (json["id"], json["transfer"]) = (json!(transfer.id()), json!(transfer));
    let text = format!("{before}{}", explain::receipt(&receipt, &verifier.chain_in(epoch)?));
    Ok(explain::outcome(text, json, &Outcome::Finalized { receipt: receipt.into() }))
}
