//! Checking a proof offline, with nothing but the genesis.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use tessel_protocol::kind::{BalanceKind, BlockKind, EvidenceKind, FailureKind, FeedKind, ReceiptKind};
use tessel_protocol::{
    AccountProof, BlockPage, Chain, Evidence, FailureProof, Genesis, Height, Receipt, json,
};

use crate::compare::{self, Claims};
use crate::explain;
use crate::printout::{Printout, read};
use crate::saving::save_evidence;

/// Check a receipt, evidence, a balance proof, a failure proof or feed blocks, with no network.
///
/// Several proofs are also compared. If they are from two sides of a fork, this makes the evidence, or
/// says what else it needs.
///
/// Exits 0 if every file is valid, 1 if one is not, and 2 if one or the genesis cannot be read, or the
/// verdict cannot be written.
#[derive(clap::Args)]
pub struct Arguments {
    /// The proofs, as JSON.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The chain's genesis.json. It is all that you trust, so get it from someone you do.
    #[arg(long, value_name = "FILE", env = "TESSEL_GENESIS")]
    genesis: PathBuf,
    /// Save the evidence that several proofs make, for `tessel evidence --submit`.
    #[arg(long, value_name = "FILE")]
    evidence: Option<PathBuf>,
}

/// What a file proves: in words, in JSON, and as it is compared with others.
type Proved = (String, Value, Claims);
/// Verifies a file of one kind.
type Check = fn(&[u8], &Chain) -> Result<Proved>;

/// What a file may say that it is, and the check for that.
const KINDS: [(&str, Check); 6] = [
    (ReceiptKind::NAME, receipt),
    (EvidenceKind::NAME, evidence),
    (BalanceKind::NAME, account),
    (FailureKind::NAME, failure),
    (BlockKind::NAME, |file, chain| feed(&BlockPage::of(vec![json::read(file)?]), chain)),
    (FeedKind::NAME, |file, chain| feed(&json::read(file)?, chain)),
];

impl Arguments {
    pub fn run(self) -> Printout {
        self.judge().unwrap_or_else(|error| Printout::error(&error).exit_with(2)).unwritten_with(2)
    }

    /// An error means that there was nothing to judge.
    fn judge(&self) -> Result<Printout> {
        let files: Vec<_> = self.files.iter().map(|path| open(path)).collect::<Result<_>>()?;
        let genesis: Genesis = json::read(&read(&self.genesis)?)
            .with_context(|| format!("{} is not a genesis", self.genesis.display()))?;
        let chain = match Chain::new(genesis).context("the genesis is invalid") {
            Ok(chain) => chain,
            Err(error) => return Ok(invalid(files[0].1, &error)),
        };
        let mut all = Vec::new();
        for (path, (file, kind, check)) in self.files.iter().zip(&files) {
            match check(file, &chain) {
                Ok((text, mut json, _)) if files.len() == 1 => {
                    (json["valid"], json["kind"]) = (true.into(), (*kind).into());
                    return Ok(Printout::new(format!("Valid. {text}"), json));
                }
                Ok((.., claims)) => all.push((path.as_path(), claims)),
                Err(error) if files.len() == 1 => return Ok(invalid(kind, &error)),
                Err(error) => return Ok(invalid(kind, &error.context(path.display().to_string()))),
            }
        }
        let (printout, evidence) = compare::compare(&all, &chain);
        evidence.map_or(Ok(()), |evidence| save_evidence(self.evidence.as_deref(), &evidence, &chain))?;
        Ok(printout)
    }
}

/// A file's bytes, its kind, and its check.
fn open(path: &Path) -> Result<(Vec<u8>, &'static str, Check)> {
    let (file, name) = (read(path)?, path.display());
    json::check_density(&file).with_context(|| format!("{name} is no proof"))?;
    let fields: Value = serde_json::from_slice(&file).with_context(|| format!("{name} is not JSON"))?;
    let said = fields.get("kind").with_context(|| format!("{name} is no proof, since it has no `kind`"))?;
    let unknown: Check = |_, _| bail!("its `kind` is none of {}", KINDS.map(|(kind, _)| kind).join(", "));
    let (kind, check) = KINDS.into_iter().find(|(kind, _)| said == kind).unwrap_or(("unknown", unknown));
    Ok((file, kind, check))
}

fn invalid(kind: &str, error: &anyhow::Error) -> Printout {
    let json = json!({ "valid": false, "kind": kind, "reason": format!("{error:#}") });
    Printout::new(format!("NOT valid: {error:#}."), json).exit_with(1)
}

fn receipt(file: &[u8], chain: &Chain) -> Result<Proved> {
    let receipt: Receipt = json::read(file)?;
    receipt.verify(chain)?;
    let (transfer, header) = (receipt.transfer, &receipt.finality.header);
    let json =
        json!({ "id": transfer.id(), "transfer": transfer, "round": header.round, "height": header.height });
    Ok((explain::receipt(&receipt, chain), json, Claims::of_receipt(&receipt)))
}

fn evidence(file: &[u8], chain: &Chain) -> Result<Proved> {
    let evidence: Evidence = json::read(file)?;
    let culprits: Vec<_> = evidence.verify(chain)?.iter().collect();
    Ok((
        explain::evidence(&evidence, chain),
        json!({ "culprits": culprits, "fork": evidence.proves_fork(chain) }),
        Claims::of_evidence(&evidence),
    ))
}

fn account(file: &[u8], chain: &Chain) -> Result<Proved> {
    let proof: AccountProof = json::read(file)?;
    proof.verify(chain)?;
    Ok((
        explain::account(&proof, chain),
        json!({ "account": proof.account, "round": proof.finality.header.round }),
        Claims::of_finality(&proof.finality),
    ))
}

fn failure(file: &[u8], chain: &Chain) -> Result<Proved> {
    let proof: FailureProof = json::read(file)?;
    proof.verify(chain)?;
    Ok((
        explain::failure(&proof, chain),
        json!({ "id": proof.id, "transfer": proof.transfer }),
        Claims::of_failure(&proof),
    ))
}

fn feed(page: &BlockPage, chain: &Chain) -> Result<Proved> {
    let ((start, end), blocks) = (page.verify(chain)?, &page.blocks);
    let earlier = match start.height {
        Height(0) => "Their certificates go back to the genesis (S6).",
        _ => "The certificates of earlier blocks are not in the file, and were not checked.",
    };
    let transfers: usize = blocks.iter().map(|block| block.transfers.len()).sum();
    let (from, to) = (start.height + 1, end.height);
    let text = format!(
        "The blocks of heights {from} to {to} are final, and hold these {transfers} transfers only.\n{earlier}"
    );
    Ok((text, json!({ "after": start, "cursor": end, "transfers": transfers }), Claims::of_feed(blocks)))
}
