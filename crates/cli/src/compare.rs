//! Whether valid proofs are from two sides of a fork, and the evidence if their certificates make it.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use serde_json::json;
use tessel_protocol::{Certificate, Chain, Checkpoint, Evidence, FailureProof, FailureReason, FeedBlock};
use tessel_protocol::{FinalityProof, Handover, Header, Height, Receipt, Transfer};

use crate::explain;
use crate::printout::Printout;

/// What a valid proof says is final, and the certificates in it, of which not all have been checked.
#[derive(Default)]
pub struct Claims {
    /// Each with the number of its epoch.
    certificates: Vec<(u32, Certificate)>,
    /// From the genesis on.
    handovers: Vec<Handover>,
    /// Oldest first. The last is directly finalized, unless it closes its epoch.
    blocks: Vec<(Height, Checkpoint)>,
    paid: Vec<Transfer>,
    unpaid: Option<Transfer>,
}

impl Claims {
    pub fn of_finality(proof: &FinalityProof) -> Self {
        let parent = (proof.header.height - 1, proof.header.parent);
        // The next epoch uses the heights and rounds of trailing blocks again.
        let blocks = proof.headers().filter(|it| !it.is_trailing()).map(|it| (it.height, it.checkpoint()));
        let certificates = in_epoch_of(&proof.header, proof.certificates());
        Self { certificates, blocks: [parent].into_iter().chain(blocks).collect(), ..Self::default() }
    }

    pub fn of_receipt(receipt: &Receipt) -> Self {
        Self { paid: vec![receipt.transfer], ..Self::of_finality(&receipt.finality) }
    }

    pub fn of_failure(proof: &FailureProof) -> Self {
        let claims = match &proof.reason {
            FailureReason::Expired { sender } => Self::of_finality(&sender.finality),
            FailureReason::Replaced { rival } => Self::of_receipt(rival),
        };
        Self { unpaid: Some(proof.transfer), ..claims }
    }

    pub fn of_feed(blocks: &[FeedBlock]) -> Self {
        let mut all = Self::default();
        for block in blocks {
            all.certificates.extend(in_epoch_of(&block.finality.header, block.certificates()));
            all.blocks.extend(Self::of_finality(&block.finality).blocks);
            all.paid.extend(&block.transfers);
        }
        all.blocks.sort();
        all.blocks.dedup();
        all
    }

    pub fn of_evidence(evidence: &Evidence) -> Self {
        let certificates = evidence.charges.iter().flat_map(|charge| charge.offence.certificates());
        let epoch = evidence.epoch.map_or(0, |epoch| epoch.number);
        Self { certificates: certificates.map(|it| (epoch, it.clone())).collect(), ..Self::default() }
    }

    /// With what its handovers claim.
    pub fn after(mut self, handovers: Vec<Handover>) -> Self {
        for earlier in handovers.iter().map(|handover| Self::of_finality(&handover.finality)) {
            self.certificates.extend(earlier.certificates);
            self.blocks.extend(earlier.blocks);
        }
        self.blocks.sort();
        self.blocks.dedup();
        Self { handovers, ..self }
    }

    /// Why no one chain has both, if that shows.
    fn contradiction(&self, other: &Self) -> Option<String> {
        let mut pairs =
            self.blocks.iter().flat_map(|ours| other.blocks.iter().map(move |theirs| (ours, theirs)));
        // On one chain, heights and checkpoints rise together.
        let blocks =
            pairs.find(|(a, b)| a != b && (a.0 == b.0 || a.0.cmp(&b.0) != a.1.round.cmp(&b.1.round)));
        if let Some((ours, theirs)) = blocks {
            return Some(format!(
                "their blocks of heights {} and {} cannot be on one chain",
                ours.0, theirs.0
            ));
        }
        let paid: HashMap<_, _> = self.paid.iter().map(|it| ((it.from, it.nonce), it)).collect();
        let rival = |transfer: &Transfer| paid.get(&(transfer.from, transfer.nonce)).copied();
        if let Some(twice) = other.paid.iter().find(|&it| rival(it).is_some_and(|rival| rival != it)) {
            return Some(format!("nonce {} of {} paid two transfers", twice.nonce, twice.from));
        }
        let both = other.unpaid.filter(|it| rival(it) == Some(it))?;
        Some(format!("transfer {} is proved both paid and unpaid", both.id()))
    }
}

fn in_epoch_of<'a>(
    header: &Header,
    certificates: impl Iterator<Item = &'a Certificate>,
) -> Vec<(u32, Certificate)> {
    certificates.map(|it| (header.epoch(), it.clone())).collect()
}

/// Evidence from the first epoch in which these make any, and the chain in that. Only votes under one origin conflict (E1).
fn evidence_in(proofs: &[(&Path, Claims)], chain: &Chain) -> Option<(Evidence, Chain)> {
    let mut epochs = BTreeMap::new();
    for (_, Claims { certificates, handovers, .. }) in proofs {
        for (number, certificate) in certificates {
            let earlier = &handovers[..*number as usize];
            let origin = earlier.last().map(|handover| handover.begins().origin);
            epochs.entry((number, origin)).or_insert((earlier, Vec::new())).1.push(certificate);
        }
    }
    let conflict =
        |all: &[&Certificate]| all.iter().any(|a| all.iter().any(|b| a.vote.conflict(&b.vote).is_some()));
    epochs.into_values().filter(|(_, all)| conflict(all)).find_map(|(handovers, all)| {
        let chain = chain.through(handovers).ok()?;
        let evidence = Evidence::between(&all, all.iter().copied(), &chain)?;
        Some((Evidence { handovers: handovers.to_vec(), ..evidence }, chain))
    })
}

/// Every proof is valid.
pub fn compare(proofs: &[(&Path, Claims)], chain: &Chain) -> (Printout, Option<Evidence>) {
    if let Some((evidence, chain)) = evidence_in(proofs, chain) {
        let text = format!(
            "All are valid, and together they make evidence. Save it with --evidence FILE, and hand it to \
             any honest node with `tessel evidence --submit FILE`.\n\n{}",
            explain::evidence(&evidence, &chain)
        );
        let json = json!({ "valid": true, "fork": true, "evidence": evidence });
        return (Printout::new(text, json), Some(evidence));
    }
    let mut pairs = proofs.iter().flat_map(|one| proofs.iter().map(move |other| (one, other)));
    let printout = pairs.find_map(|(one, other)| Some(lacking(one, other, &one.1.contradiction(&other.1)?)));
    let text = format!(
        "All are valid, and they do not contradict each other as far as they show.\nThis assumes that {}.",
        explain::ASSUMPTION
    );
    let json = json!({ "valid": true, "fork": false, "assumes": explain::ASSUMPTION });
    (printout.unwrap_or_else(|| Printout::new(text, json)), None)
}

/// The later branch has one link that ends at the earlier one's finalized block or jumps over it. That
/// link conflicts with one of the block's two certificates, and only a feed block carries both.
fn lacking(one: &(&Path, Claims), other: &(&Path, Claims), why: &str) -> Printout {
    let mut sides = [one, other].map(|(path, claims)| {
        let &(height, checkpoint) =
            claims.blocks.last().expect("only proofs of blocks contradict each other");
        (checkpoint.round, height, path.display().to_string())
    });
    sides.sort();
    let [(round, height, earlier), (_, top, later)] = sides;
    let text = format!(
        "All are valid, but {why}. The chain has FORKED: credit no more deposits.\n\
         Their certificates do not name the culprits. Fetch these, and run this again with all the files:\n  \
         from a node that has the block of {later}: its first block of round {round} or later, which is \
         /v1/blocks/HEIGHT for a height of at most {top}\n  \
         from a node that has the block of {earlier}: /v1/blocks/{height}, only if that first block is of \
         round {round} exactly"
    );
    let fetch = json!([
        { "side_of": later, "first_block_from_round": round, "most_height": top },
        { "side_of": earlier, "height": height },
    ]);
    Printout::new(text, json!({ "valid": true, "fork": true, "evidence": null, "fetch": fetch }))
}
