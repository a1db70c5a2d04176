//! Checking a proof offline, with nothing but the genesis.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tessel_protocol::{
    AccountProof, Chain, Cursor, Evidence, FailureProof, FeedBlock, Genesis, Height, Receipt, json,
};

use crate::explain;
use crate::printout::{Printout, read};

/// Check a receipt, evidence, a balance proof, a failure proof or feed blocks, with no network.
///
/// Exits 0 if the file is valid, 1 if it is not, and 2 if it or the genesis cannot be read.
#[derive(clap::Args)]
pub struct Arguments {
    /// The proof, as JSON.
    file: PathBuf,
    /// The chain's genesis.json. It is all that you trust, so get it from someone you do.
    #[arg(long, value_name = "FILE", env = "TESSEL_GENESIS")]
    genesis: PathBuf,
}

/// Verifies a file of one kind, and says what it proves in words and in JSON.
type Check = fn(&[u8], &Chain) -> Result<(String, Value)>;

/// A field that only one kind of file has, the kind's name, and its check.
const KINDS: [(&str, &str, Check); 6] = [
    ("index", "receipt", receipt),
    ("charges", "evidence", evidence),
    ("account", "balance", account),
    ("reason", "failure", failure),
    ("justification", "feed", |file, chain| feed(&[json::read(file)?], chain)),
    ("blocks", "feed", |file, chain| feed(&json::read::<Page>(file)?.blocks, chain)),
];

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Page {
    blocks: Vec<FeedBlock>,
}

impl Arguments {
    pub fn run(self) -> Printout {
        self.judge().unwrap_or_else(|error| Printout::error(&error).exit_with(2))
    }

    /// An error means that there was nothing to judge.
    fn judge(&self) -> Result<Printout> {
        let (file, name) = (read(&self.file)?, self.file.display());
        let fields: Value = serde_json::from_slice(&file).with_context(|| format!("{name} is not JSON"))?;
        let Some(&(_, kind, check)) = KINDS.iter().find(|(field, ..)| fields.get(field).is_some()) else {
            bail!("{name} is no receipt, evidence, balance proof, failure proof or feed block");
        };
        let genesis: Genesis = json::read(&read(&self.genesis)?)
            .with_context(|| format!("{} is not a genesis", self.genesis.display()))?;
        let chain = Chain::new(genesis).context("the genesis is invalid");
        Ok(match chain.and_then(|chain| check(&file, &chain)) {
            Ok((text, mut json)) => {
                (json["valid"], json["kind"]) = (true.into(), kind.into());
                Printout::new(format!("Valid. {text}"), json)
            }
            Err(error) => {
                let json = json!({ "valid": false, "kind": kind, "reason": format!("{error:#}") });
                Printout::new(format!("NOT valid: {error:#}."), json).exit_with(1)
            }
        })
    }
}

fn receipt(file: &[u8], chain: &Chain) -> Result<(String, Value)> {
    let receipt: Receipt = json::read(file)?;
    receipt.verify(chain)?;
    let (transfer, header) = (receipt.transfer, &receipt.finality.header);
    let json =
        json!({ "id": transfer.id(), "transfer": transfer, "slot": header.round, "height": header.height });
    Ok((explain::receipt(&receipt, chain), json))
}

fn evidence(file: &[u8], chain: &Chain) -> Result<(String, Value)> {
    let evidence: Evidence = json::read(file)?;
    let culprits: Vec<_> = evidence.verify(chain)?.iter().collect();
    Ok((
        explain::evidence(&evidence, chain),
        json!({ "culprits": culprits, "fork": evidence.proves_fork(chain) }),
    ))
}

fn account(file: &[u8], chain: &Chain) -> Result<(String, Value)> {
    let proof: AccountProof = json::read(file)?;
    proof.verify(chain)?;
    Ok((
        explain::account(&proof, chain),
        json!({ "account": proof.account, "slot": proof.finality.header.round }),
    ))
}

fn failure(file: &[u8], chain: &Chain) -> Result<(String, Value)> {
    let proof: FailureProof = json::read(file)?;
    proof.verify(chain)?;
    Ok((explain::failure(&proof, chain), json!({ "id": proof.id, "transfer": proof.transfer })))
}

fn feed(blocks: &[FeedBlock], chain: &Chain) -> Result<(String, Value)> {
    let first = &blocks.first().context("it holds no block")?.finality.header;
    let (start, earlier) = match first.height {
        Height(1) => (Cursor::genesis(chain), "Their certificates go back to the genesis (S6)."),
        _ => (
            Cursor::before(first),
            "The certificates of earlier blocks are not in the file, and were not checked.",
        ),
    };
    let end = blocks.iter().try_fold(start, |cursor, block| {
        block.verify(chain, &cursor).with_context(|| format!("after height {}", cursor.height))
    })?;
    let transfers: usize = blocks.iter().map(|block| block.transfers.len()).sum();
    let (from, to) = (first.height, end.height);
    let text = format!(
        "The blocks of heights {from} to {to} are final, and hold these {transfers} transfers only.\n{earlier}"
    );
    Ok((text, json!({ "after": start, "cursor": end, "transfers": transfers })))
}
