//! Verified proofs, in plain words.

use serde_json::{Value, json};
use tessel_client::{Outcome, is_cancellation};
use tessel_node::devnet::is_development;
use tessel_protocol::{
    AccountProof, Certificate, Chain, Charge, Checkpoint, Choice, Conflict, EpochId, Evidence, TransferId,
};
use tessel_protocol::{
    FailureProof, FailureReason, FinalityProof, Offence, Receipt, Serial, Transfer, ValidatorId, Vote,
};

use crate::printout::Printout;

/// The name is quoted, since whoever founded the chain chose it. Only the id tells two chains apart.
pub fn chain(chain: &Chain) -> String {
    let worth = if is_development(chain) { ", whose money is for testing" } else { "" };
    format!("{:?} ({}){worth}", chain.genesis().name, chain.id())
}

fn block(finality: &FinalityProof, chain: &Chain) -> String {
    let (header, signers) = (&finality.header, finality.certificate.signers.count());
    format!(
        "round {}, height {}, finalized by {signers} of {} validators",
        header.round,
        header.height,
        chain.size()
    )
}

pub fn choice(Choice { takes_orders, requires_tags, spending_key }: Choice) -> String {
    format!(
        "takes {}orders, requires {}, {}",
        if takes_orders { "" } else { "no " },
        if requires_tags { "tags" } else { "no tags" },
        spending_key.map_or("has no spending key".into(), |key| format!("can be spent by {key}"))
    )
}

/// A change of settings is spelled like a payment of 0, and whoever is asked to sign one must not take it for that.
pub fn transfer(transfer: &Transfer) -> String {
    let (Transfer { from, to, amount, fee, nonce, tag, .. }, id) = (transfer, transfer.id());
    let serial = match (transfer.serial(), Choice::of(transfer)) {
        (Serial::Settings(number), Some(new)) => {
            let new = choice(new);
            return format!(
                "  CHANGE  of settings (fee {fee}, number {number})\n  account {from}\n  it then {new}\n  id      {id}"
            );
        }
        (Serial::Order(number), _) if !from.is_weak() => format!("order {number}"),
        _ => format!("nonce {nonce}"),
    };
    let tag = tag.map(|tag| format!(", tag {tag}")).unwrap_or_default();
    format!("  amount  {amount} (fee {fee}, {serial}{tag})\n  from    {from}\n  to      {to}\n  id      {id}")
}

pub fn receipt(receipt: &Receipt, chain: &Chain) -> String {
    let what = match receipt.transfer.serial() {
        Serial::Settings(_) => "This change is final",
        _ if is_cancellation(&receipt.transfer) => "This order was CANCELLED, and can never be paid",
        _ => "This transfer was paid",
    };
    format!("{what}:\n{}\n  block   {}", transfer(&receipt.transfer), block(&receipt.finality, chain))
}

/// What a proof assumes if it was reached through handovers.
pub fn later_epoch(EpochId { number, origin }: EpochId) -> String {
    format!(
        "\n\nThis is in epoch {number}, whose validators follow from the genesis and the handovers since. That \
         assumes that no quorum of an earlier epoch has colluded, even after it left, nor one of this epoch.\nTo be sure, have a source that \
         you trust confirm the origin of epoch {number}: {origin}"
    )
}

/// No verifier can check this offline, since keys that have left can sign a past in which they never did.
pub const ASSUMPTION: &str =
    "under a third of each epoch's validators have ever signed falsely, even after leaving";

pub const FOUNDERS_MAY_HAVE_LEFT: &str = "\n\nThis is in epoch 0, whose validators are those of the genesis. That assumes \
    that no quorum of them has colluded, even after it left.\nTo be sure of a stranger's receipt, look it up \
    with `tessel receipt`.";

pub fn undecided(transfer: &Transfer, journal: Option<&std::path::Path>, retry: &str) -> String {
    let (command, slot) = (look_up(transfer, journal), transfer.last_valid_slot);
    format!(
        "the transfer may still be paid, up to slot {slot}, or have been paid already; look it up with \
         {command}, or {retry}"
    )
}

/// The command that shows a transfer, and notes in this journal that it has been shown.
pub fn look_up(transfer: &Transfer, journal: Option<&std::path::Path>) -> String {
    let quoted = journal.map(|it| it.display().to_string().replace('\'', r"'\''"));
    let is_bare = |path: &str| path.chars().all(|it| it.is_alphanumeric() || "/._-".contains(it));
    let journal = quoted.map_or(String::new(), |it| match is_bare(&it) {
        true => format!(" --journal {it}"),
        false => format!(" --journal '{it}'"),
    });
    format!("`tessel receipt {}{journal}`", transfer.id())
}

/// A proof of expiry is about one transfer. Another try with its nonce may be valid for longer.
pub fn after_failure(proof: &FailureProof) -> String {
    match proof.reason {
        FailureReason::Expired { .. } => format!(
            "\nAnother try with its nonce may still be paid. If you made one, send again only with --nonce {}.",
            proof.transfer.nonce
        ),
        FailureReason::Replaced { .. } => String::new(),
    }
}

/// A printout that adds a transfer's outcome to `json`, and is a success only if it was paid.
pub fn outcome(text: String, mut json: Value, outcome: &Outcome) -> Printout {
    if let (Some(fields), Value::Object(more)) = (json.as_object_mut(), json!(outcome)) {
        fields.extend(more);
    }
    let printout = Printout::new(&text, json);
    match outcome {
        Outcome::Finalized { receipt } => printout.with_essence(paid(receipt.transfer.id())),
        _ => printout.with_essence(text).exit_with(1),
    }
}

/// For a command that fails after the payment.
pub fn paid(id: TransferId) -> String {
    format!("the transfer was PAID; get its receipt with `tessel receipt {id}`")
}

pub fn account(proof: &AccountProof, chain: &Chain) -> String {
    let (account, block) = (proof.account, block(&proof.finality, chain));
    let settings = proof
        .settings
        .map(|it| format!("\n  settings    {}", choice(it.policy.choice())))
        .unwrap_or_default();
    format!(
        "{} holds {} units.\n  next nonce  {}{settings}\n  as of       {block}",
        account.address, account.balance, account.nonce
    )
}

pub fn failure(proof: &FailureProof, chain: &Chain) -> String {
    let reason = match &proof.reason {
        FailureReason::Expired { .. } => {
            format!("its last valid slot, {}, passed with its nonce unused", proof.transfer.last_valid_slot)
        }
        FailureReason::Replaced { rival: Receipt { transfer: paid, .. } }
            if (paid.to, paid.amount, paid.tag)
                == (proof.transfer.to, proof.transfer.amount, proof.transfer.tag) =>
        {
            format!(
                "transfer {} has PAID this payee this amount with its nonce; it may be your earlier try",
                paid.id()
            )
        }
        FailureReason::Replaced { rival } => {
            format!("transfer {} was paid with its nonce", rival.transfer.id())
        }
    };
    let (transfer, block) = (transfer(&proof.transfer), block(proof.reason.finality(), chain));
    format!(
        "This transfer was NOT paid, and never can be:\n{transfer}\n  why     {reason}\n  block   {block}"
    )
}

pub fn evidence(evidence: &Evidence, chain: &Chain) -> String {
    let (culprits, size) = (evidence.culprits(chain).count(), chain.size());
    let meaning = if evidence.proves_fork(chain) {
        "Two quorums contradict each other, so the chain may have FORKED. Credit no more deposits."
    } else {
        "It does not show a fork."
    };
    let charges = (1..).zip(&evidence.charges).map(|(number, one)| format!("\n\n{number}. {}", charge(one)));
    let charges: String = charges.collect();
    // Only a founder's number can be looked up in the genesis.
    let name = |number| Some(format!("\n  #{number} {:?}", chain.members().get(number)?.name));
    let names: String =
        evidence.culprits(chain).iter().filter(|_| chain.epoch().number > 0).filter_map(name).collect();
    format!(
        "This evidence convicts {culprits} of the {size} validators, by their own signatures.{names}\n{meaning}{charges}"
    )
}

fn charge(Charge { culprits, offence }: &Charge) -> String {
    let (first, second) = match offence {
        Offence::Votes { first, second } => (vote(first), vote(second)),
        Offence::Proposals { first, second } => {
            let proposal = |checkpoint| format!("a proposal of {}", named(checkpoint));
            (proposal(first.header.checkpoint()), proposal(second.header.checkpoint()))
        }
    };
    let rule = match offence.conflict() {
        Some(Conflict::DoubleVote) => {
            "A double vote (S5): two different votes of one kind for the same round."
        }
        Some(Conflict::SurroundVote) => {
            "A surround vote (S5): one vote jumps over the block that the other commits to."
        }
        Some(Conflict::DoubleProposal) | None => {
            "A double proposal: two different blocks for the same round."
        }
    };
    let newly = if culprits.is_empty() { "only validators named above".into() } else { ranges(culprits) };
    format!("{rule}\n   One is {first}.\n   The other is {second}.\n   Signed both: {newly}.")
}

fn named(Checkpoint { round, hash }: Checkpoint) -> String {
    format!("block {hash:.12} of round {round}")
}

fn vote(certificate: &Certificate) -> String {
    let signers = certificate.signers.count();
    match certificate.vote {
        Vote::Justify { source, target } => {
            format!("a vote by {signers} to justify {} as the child of {}", named(target), named(source))
        }
        Vote::Finalize { target } => format!("a vote by {signers} to finalize {}", named(target)),
    }
}

/// Sorted numbers, with each run written like `3-9`.
fn ranges(validators: &[ValidatorId]) -> String {
    let run = |run: &[ValidatorId]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    let runs: Vec<_> = validators.chunk_by(|a, b| *a + 1 == *b).map(run).collect();
    format!("validator{} {}", if validators.len() == 1 { "" } else { "s" }, runs.join(", "))
}
