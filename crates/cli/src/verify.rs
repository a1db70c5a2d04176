//! Checking a proof offline, with nothing but the genesis and any checkpoint that the user keeps.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::PossibleValuesParser;
use serde_json::{Value, json};
use tessel_node::files;
use tessel_protocol::kind::{BalanceKind, BlockKind, EvidenceKind, FailureKind, FeedKind, ReceiptKind};
use tessel_protocol::{
    AccountProof, Address, BlockPage, Chain, ChainId, Evidence, FailureProof, Genesis, Handover, Height,
    KnownEpochs, ProofError, Receipt, json,
};

use crate::checked::KeptCheckpoint;
use crate::compare::{self, Claims};
use crate::explain;
use crate::printout::Printout;
use crate::saving::save_evidence;
use crate::wallet::Named;

/// Check a receipt, evidence, a balance proof, a failure proof or feed blocks, with no network.
///
/// Several proofs are also compared. If they are from two sides of a fork, this makes the evidence, or
/// says what else it needs.
///
/// Anyone can make a valid receipt, by paying themselves. So to check that you were paid, give --to, --amount, and
/// --tag if you use tags.
///
/// Exits 0 if every file is valid and is what was asked for, 1 if one is not, and 2 if one or the genesis cannot be
/// read, or the verdict cannot be written. A proof that nothing was paid exits 0 only with --kind failure.
#[derive(clap::Args)]
pub struct Arguments {
    /// The proofs, as JSON.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The chain's genesis.json. It is all that you trust, so get it from someone you do.
    #[arg(long, value_name = "FILE", env = "TESSEL_GENESIS", hide_env_values = true)]
    genesis: PathBuf,
    #[command(flatten)]
    kept: KeptCheckpoint,
    /// The kinds to accept, with commas between them. [default: receipt if --to, --amount or --tag is given, and
    /// otherwise all but failure]
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(KINDS.map(|(kind, _)| kind)))]
    kind: Vec<String>,
    /// The payee that the transfer must have, or the account of a balance proof: an address, a key file, or dev:K.
    #[arg(long, value_name = "ADDRESS")]
    to: Option<String>,
    /// The amount that the transfer must have, exactly, or the balance.
    #[arg(long)]
    amount: Option<u64>,
    /// The tag that the transfer must have.
    #[arg(long)]
    tag: Option<u64>,
    /// A payment request, or a file that holds one, in place of --to, --amount and --tag.
    #[arg(long, value_name = "URI", conflicts_with_all = ["to", "tag"])]
    request: Option<String>,
    /// Save the evidence that several proofs make, for `tessel evidence --submit`.
    #[arg(long, value_name = "FILE")]
    evidence: Option<PathBuf>,
}

/// What a file proves: in words, in JSON, and as it is compared with others.
type Proved = (String, Value, Claims);
/// Verifies a file of one kind.
type Check = fn(&[u8], &KnownEpochs) -> Result<Proved>;

/// What a file may say that it is, and the check for that.
const KINDS: [(&str, Check); 6] = [
    (ReceiptKind::NAME, receipt),
    (EvidenceKind::NAME, evidence),
    (BalanceKind::NAME, account),
    (FailureKind::NAME, failure),
    (BlockKind::NAME, |file, known| feed(&BlockPage::of(vec![json::read(file)?]), known)),
    (FeedKind::NAME, |file, known| feed(&json::read(file)?, known)),
];

impl Arguments {
    pub fn run(mut self) -> Printout {
        self.judge().unwrap_or_else(|error| Printout::error(&error).exit_with(2)).unwritten_with(2)
    }

    /// An error means that there was nothing to judge.
    fn judge(&mut self) -> Result<Printout> {
        let files: Vec<_> = self.files.iter().map(|path| open(path)).collect::<Result<_>>()?;
        let genesis: Genesis = files::read_json(&self.genesis, files::LARGE, "a genesis")?;
        let chain = match Chain::new(genesis).context("the genesis is invalid") {
            Ok(chain) => chain,
            Err(error) => return Ok(invalid(files[0].kind, &error)),
        };
        let known = self.kept.epochs(&chain)?;
        if let Some(request) = &self.request {
            let request = crate::request::read(request, self.amount)?;
            request.check_on(&chain)?;
            (self.to, self.amount, self.tag) = (Some(request.to.to_string()), request.amount, request.tag);
        }
        let payee = self.to.as_deref().map(|to| Named::payee(to, self.tag)).transpose().context("--to")?;
        self.tag = payee.as_ref().map_or(self.tag, |(_, tag)| *tag);
        let to = payee.map(|(to, _)| to.address_on(&chain)).transpose().context("--to")?;
        let (mut all, mut unwanted, mut only) = (Vec::new(), None, None);
        for (path, file) in self.files.iter().zip(&files) {
            let named = |error: anyhow::Error| {
                invalid(
                    file.kind,
                    &if files.len() == 1 { error } else { error.context(path.display().to_string()) },
                )
            };
            let (mut text, mut json, claims) =
                match file.check(&known).or_else(|error| file.borrowing(&files, &known).ok_or(error)) {
                    Ok(proved) => proved,
                    Err(error) => return Ok(named(error).on(&chain)),
                };
            unwanted = unwanted.or_else(|| self.check_wanted(file.kind, &json, to).err().map(named));
            if json.get("epoch").is_none() && file.kind != EvidenceKind::NAME {
                text += explain::FOUNDERS_MAY_HAVE_LEFT;
            }
            (json["valid"], json["kind"]) = (true.into(), file.kind.into());
            json["assumes"] = explain::ASSUMPTION.into();
            only = (files.len() == 1).then(|| Printout::new(format!("Valid. {text}"), json));
            all.push((path.as_path(), claims));
        }
        let verdict = match only {
            Some(verdict) => verdict,
            None => {
                let (verdict, evidence) = compare::compare(&all, &chain);
                evidence
                    .map_or(Ok(()), |evidence| save_evidence(self.evidence.as_deref(), &evidence, &chain))?;
                // A fork is the greater news, but must not pass for a payment either.
                if verdict.json()["fork"] == true {
                    return Ok(verdict
                        .on(&chain)
                        .answer_with((unwanted.is_some() || self.has_terms()).into()));
                }
                verdict
            }
        };
        Ok(unwanted.unwrap_or(verdict).on(&chain))
    }

    fn has_terms(&self) -> bool {
        self.to.is_some() || self.amount.is_some() || self.tag.is_some()
    }

    /// `proved` is what a valid proof of this kind shows.
    fn check_wanted(&self, kind: &str, proved: &Value, to: Option<Address>) -> Result<()> {
        let is_listed = self.kind.iter().any(|it| it == kind);
        ensure!(
            is_listed || kind != FailureKind::NAME,
            "this is no receipt, but a proof that a transfer was NOT paid; to check it as that, give --kind failure"
        );
        ensure!(
            is_listed || (self.kind.is_empty() && (kind == ReceiptKind::NAME || !self.has_terms())),
            "this is a proof of the kind `{kind}`, which was not asked for"
        );
        let (transfer, account) = (&proved["transfer"], &proved["account"]);
        let [payee, amount] = match kind {
            BalanceKind::NAME => [&account["address"], &account["balance"]],
            _ => [&transfer["to"], &transfer["amount"]],
        };
        for (name, asked, found) in [
            ("address", to.map(|it| it.to_string()), payee),
            ("amount", self.amount.map(|it| it.to_string()), amount),
            ("tag", self.tag.map(|it| it.to_string()), &transfer["tag"]),
        ] {
            let found = found.as_str().unwrap_or("missing");
            if let Some(asked) = asked.filter(|asked| asked != found) {
                bail!("the proof's {name} is {found}, and {asked} was asked for");
            }
        }
        // Whoever pays a request adds no tag, so this paid for something else.
        if let (Some(_), None, Some(tag)) = (&self.request, self.tag, transfer["tag"].as_str()) {
            bail!("the proof's tag is {tag}, and the request has none");
        }
        Ok(())
    }
}

/// A file, and what it says of itself.
struct Proof {
    text: String,
    kind: &'static str,
    check: Check,
    /// Balance proofs and empty blocks name none.
    chain: Option<ChainId>,
    handovers: Vec<Handover>,
}

impl Proof {
    /// Nodes serve blocks without handovers, so those of another file will do.
    fn borrowing(&self, files: &[Self], known: &KnownEpochs) -> Option<Proved> {
        let block = json::read(self.text.as_bytes()).map(|block| BlockPage::of(vec![block]));
        let mut page = block.or_else(|_| json::read::<BlockPage>(self.text.as_bytes())).ok()?;
        let epoch = page.blocks.last().filter(|_| page.handovers.is_empty())?.finality.header.epoch();
        files.iter().find_map(|lender| {
            page.handovers = lender.handovers.get(..epoch as usize)?.to_vec();
            feed(&page, known).ok()
        })
    }

    fn check(&self, known: &KnownEpochs) -> Result<Proved> {
        (self.check)(self.text.as_bytes(), known).map_err(|error| match (self.chain, error.downcast_ref()) {
            (Some(named), _) if named != known.chain().id() => {
                anyhow::anyhow!("the {} is for another chain, {named}, than this genesis", self.kind)
            }
            (None, Some(ProofError::Certificate(_) | ProofError::BrokenChain)) => {
                error.context("it is forged, or for another chain than this genesis")
            }
            _ => error,
        })
    }
}

fn open(path: &Path) -> Result<Proof> {
    let (text, name) = (files::read_object(path, files::LARGE, "a proof")?, path.display());
    json::check_density(text.as_bytes()).with_context(|| format!("{name} is no proof"))?;
    let fields: Value = serde_json::from_str(&text).with_context(|| format!("{name} is not JSON"))?;
    let said = fields.get("kind").with_context(|| format!("{name} is no proof, since it has no `kind`"))?;
    let unknown: Check = |_, _| bail!("its `kind` is none of {}", KINDS.map(|(kind, _)| kind).join(", "));
    let (kind, check) = KINDS.into_iter().find(|(kind, _)| said == kind).unwrap_or(("unknown", unknown));
    let named =
        ["/chain", "/transfer/chain", "/transfers/0/chain"].into_iter().find_map(|it| fields.pointer(it));
    let places = ["/handovers", "/reason/sender/handovers", "/reason/rival/handovers"];
    let handovers =
        places.into_iter().find_map(|it| serde_json::from_value(fields.pointer(it)?.clone()).ok());
    let (chain, handovers) = (named.and_then(|it| it.as_str()?.parse().ok()), handovers.unwrap_or_default());
    Ok(Proof { text, kind, check, chain, handovers })
}

fn invalid(kind: &str, error: &anyhow::Error) -> Printout {
    let json = json!({ "valid": false, "kind": kind, "reason": format!("{error:#}") });
    Printout::new(format!("NOT valid: {error:#}."), json).exit_with(1)
}

fn receipt(file: &[u8], known: &KnownEpochs) -> Result<Proved> {
    let mut receipt: Receipt = json::read(file)?;
    let (ref chain, handovers) = known.following(&mut receipt.handovers, receipt.finality.header.epoch())?;
    receipt.verify(chain)?;
    known.check_block(&receipt.finality.header)?;
    let (transfer, header) = (receipt.transfer, &receipt.finality.header);
    let json =
        json!({ "id": transfer.id(), "transfer": transfer, "round": header.round, "height": header.height });
    Ok(after(handovers, (explain::receipt(&receipt, chain), json, Claims::of_receipt(&receipt))))
}

fn evidence(file: &[u8], known: &KnownEpochs) -> Result<Proved> {
    let mut evidence: Evidence = json::read(file)?;
    let epoch = evidence.epoch_number();
    let (ref chain, handovers) = known.following(&mut evidence.handovers, epoch)?;
    let culprits: Vec<_> = evidence.verify(chain)?.iter().collect();
    Ok(after(
        handovers,
        (
            explain::evidence(&evidence, chain),
            json!({ "culprits": culprits, "fork": evidence.proves_fork(chain) }),
            Claims::of_evidence(&evidence),
        ),
    ))
}

fn account(file: &[u8], known: &KnownEpochs) -> Result<Proved> {
    let mut proof: AccountProof = json::read(file)?;
    let (ref chain, handovers) = known.following(&mut proof.handovers, proof.finality.header.epoch())?;
    proof.verify(chain)?;
    known.check_block(&proof.finality.header)?;
    Ok(after(
        handovers,
        (
            explain::account(&proof, chain),
            json!({ "account": proof.account, "round": proof.finality.header.round }),
            Claims::of_finality(&proof.finality),
        ),
    ))
}

fn failure(file: &[u8], known: &KnownEpochs) -> Result<Proved> {
    let mut proof: FailureProof = json::read(file)?;
    let epoch = proof.reason.finality().header.epoch();
    let (ref chain, handovers) = known.following(proof.reason.handovers_mut(), epoch)?;
    proof.verify(chain)?;
    known.check_block(&proof.reason.finality().header)?;
    Ok(after(
        handovers,
        (
            explain::failure(&proof, chain),
            json!({ "id": proof.id, "transfer": proof.transfer }),
            Claims::of_failure(&proof),
        ),
    ))
}

fn feed(page: &BlockPage, known: &KnownEpochs) -> Result<Proved> {
    let ((start, end), blocks) = (page.verify(known.chain().at_genesis())?, &page.blocks);
    let mut proofs = page.handovers.iter().map(|it| &it.finality).chain(blocks.iter().map(|it| &it.finality));
    proofs.try_for_each(|it| known.check_block(&it.header))?;
    let earlier = match start.height {
        Height(0) => "Their certificates go back to the genesis (S6).",
        _ => "The certificates of earlier blocks are not in the file, and were not checked.",
    };
    let transfers: usize = blocks.iter().map(|block| block.transfers.len()).sum();
    let (from, to) = (start.height + 1, end.height);
    let text = format!(
        "The blocks of heights {from} to {to} are final, and hold these {transfers} transfers only.\n{earlier}"
    );
    let json = json!({ "after": start, "cursor": end, "transfers": transfers });
    Ok(after(page.handovers.clone(), (text, json, Claims::of_feed(blocks))))
}

/// Adds what a proof owes to the handovers that it carries, which have been verified.
fn after(handovers: Vec<Handover>, (mut text, mut json, claims): Proved) -> Proved {
    if let Some(epoch) = handovers.last().map(Handover::begins) {
        text += &explain::later_epoch(epoch);
        json["epoch"] = json!(epoch);
    }
    (text, json, claims.after(handovers))
}
