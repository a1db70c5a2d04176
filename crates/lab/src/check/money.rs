//! Money is conserved, and nothing is paid twice: the acknowledged transfers, and whatever else the
//! stored bodies hold, played through the checker's own books, must come out as the final headers say.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Chain, Checkpoint, Fees, Round, Transfer};

use super::ledger::{Unpayable, is_wage};
use super::{Books, Fate, Findings, History, Promise, Run};
use crate::record::{Block, Execution};
use crate::wallets::Wallets;

/// A transfer, with the place that its receipt names.
struct Receipted<'f> {
    block: Checkpoint,
    index: u32,
    fate: &'f Fate<'f>,
}

/// What is known of a final block's transfers.
struct Contents<'a> {
    block: Block,
    receipted: &'a [Receipted<'a>],
    stored: Option<&'a BTreeMap<u32, Transfer>>,
}

impl Contents<'_> {
    /// The stored transfers that no client has a receipt for: an attacker's own, or ones whose client gave up.
    fn unreceipted(&self) -> impl Iterator<Item = (u32, Transfer)> {
        let has_receipt = |index| self.receipted.binary_search_by_key(&index, |it| it.index).is_ok();
        let stored = self.stored.into_iter().flatten().map(|(&index, &transfer)| (index, transfer));
        stored.filter(move |&(index, _)| !has_receipt(index))
    }

    fn unknown(&self) -> usize {
        (self.block.transfers as usize).saturating_sub(self.receipted.len() + self.unreceipted().count())
    }
}

/// Returns the books after all that is known to be in the chain.
pub(super) fn check<'a>(
    run: &Run,
    chain: &'a Chain,
    wallets: &'a Wallets,
    fates: &[Fate],
    history: &History,
    findings: &mut Findings,
) -> Books<'a> {
    let receipted = |fate| Fate::place(fate).map(|(block, index)| Receipted { block, index, fate });
    let mut receipted: Vec<_> = fates.iter().filter_map(receipted).collect();
    receipted.sort_by_key(|it| (it.block, it.index));
    let executions = run.valid_executions();
    let contents = |block: Block| {
        let first = receipted.partition_point(|it| it.block < block.checkpoint);
        let receipted = &receipted[first..receipted.partition_point(|it| it.block <= block.checkpoint)];
        Contents { block, receipted, stored: executions.get(&block.checkpoint).map(|it| &it.transfers) }
    };
    let blocks: Vec<_> = final_blocks(history, &executions).map(contents).collect();
    let parents = [chain.origin()].into_iter().chain(blocks.iter().map(|it| it.block.checkpoint));
    let known =
        blocks.iter().zip(parents).take_while(|(it, parent)| it.block.parent == *parent && it.unknown() == 0);
    let (known, rest) = blocks.split_at(known.count());

    let mut books = Books::new(chain, wallets, run.last_valid_slot(chain));
    for contents @ Contents { block, .. } in known {
        books.enter(
            block.parent.round,
            history.epochs.slot_of(block),
            history.epochs.of_block(block).rules(),
        );
        play(contents, &mut books, findings);
    }
    let played = known.last().map_or(Round(0), |last| last.block.checkpoint.round);
    if known.last().is_some_and(|last| last.block.state.root != books.ledger().tree().root()) {
        let detail = || format!("the balances of round {played} are not what the receipts give");
        findings.violate(Promise::Conservation, detail);
    }
    check_fees(chain.fees(), &blocks, &books, findings);
    if !rest.is_empty() {
        check_gap(played, rest.iter().map(Contents::unknown).sum(), fates, history, findings);
    }
    books.gap = rest.first().map(|first| first.block.checkpoint.round);
    for Receipted { block, fate, .. } in receipted.iter().filter(|it| it.block.round > played) {
        let _ = books.pay(&books.transfer(&fate.row), None, block.round);
    }
    books.close();
    books
}

/// The blocks that were reported final, and those among their ancestors that were only stored.
fn final_blocks(
    history: &History,
    executions: &BTreeMap<Checkpoint, &Execution>,
) -> impl Iterator<Item = Block> {
    let (mut blocks, mut seen) = (Vec::new(), BTreeSet::new());
    for &(reported, _) in &history.blocks {
        let ancestry =
            std::iter::successors(Some(reported), |block| Some(executions.get(&block.parent)?.block));
        blocks.extend(ancestry.take_while(|block| seen.insert(block.checkpoint)));
    }
    blocks.sort_by_key(|block| block.height);
    blocks.into_iter()
}

fn play(contents: &Contents, books: &mut Books, findings: &mut Findings) {
    let round = contents.block.checkpoint.round;
    let mut payments: BTreeMap<_, _> =
        contents.unreceipted().map(|(index, it)| (index, (it, None, None))).collect();
    books.unreceipted.extend(payments.values().map(|(transfer, ..)| (transfer.id(), round)));
    let mut violate = |promise, row: u32, flaw: &str| {
        findings.violate(promise, || format!("row {row} has a receipt for round {round}, but {flaw}"))
    };
    for &Receipted { index, fate, .. } in contents.receipted {
        let transfer = books.transfer(&fate.row);
        if index >= contents.block.transfers || payments.contains_key(&index) {
            violate(Promise::Acknowledgment, fate.number, "it has no place of its own there");
            continue;
        }
        if contents.stored.and_then(|stored| stored.get(&index)).is_some_and(|stored| *stored != transfer) {
            violate(Promise::Acknowledgment, fate.number, "the stored body holds another transfer there");
        }
        let key = books.key(&fate.row).filter(|_| fate.has_one_key);
        payments.insert(index, (transfer, key, Some(fate.number)));
    }
    for (transfer, key, row) in payments.into_values() {
        match (books.pay(&transfer, key, round), row) {
            (Err(Unpayable::NonceUsed), Some(row)) => {
                violate(Promise::AppliedOnce, row, "its nonce was used")
            }
            (Err(Unpayable::NotSpendingKey), Some(row)) => {
                violate(Promise::Settings, row, "its key was not the account's there")
            }
            (Err(Unpayable::TagMissing | Unpayable::Forbidden), Some(row)) => {
                violate(Promise::Settings, row, "an account's settings forbid it")
            }
            (Err(_), Some(row)) => violate(Promise::Conservation, row, "it is an overdraft or out of turn"),
            // The stored transfers were paid when they were executed, so only a receipt can be at fault.
            (Ok(()), _) | (_, None) => {}
        }
    }
}

fn check_fees(Fees { least, opening }: Fees, blocks: &[Contents], books: &Books, findings: &mut Findings) {
    let mut fees = 0;
    for (contents, _) in blocks.iter().zip(1..).take_while(|(it, height)| it.block.height.0 == *height) {
        fees += contents.receipted.iter().map(|it| books.transfer(&it.fate.row).fee).sum::<u64>();
        fees += contents.unreceipted().map(|(_, transfer)| transfer.fee).sum::<u64>();
        let wages = contents.unreceipted().filter(|(_, it)| is_wage(it)).map(|(_, it)| it.amount);
        fees = fees.saturating_sub(wages.sum());
        let unknown = contents.unknown() as u64;
        fees += least * unknown;
        let (round, burned) = (contents.block.checkpoint.round, contents.block.state.burned);
        // A transfer that is not known is some row, and so burned the least fee, with or without the opening fee.
        fees = (0..=unknown)
            .map(|openings| fees + openings * opening)
            .find(|&sum| sum == burned)
            .unwrap_or(fees);
        if burned != fees {
            let detail = || format!("round {round} counts {burned} as burned, not {fees}");
            findings.violate(Promise::Conservation, detail);
        }
    }
}

/// Some blocks hold transfers of which the record has neither receipt nor bytes. They must be ones still awaited.
fn check_gap(played: Round, unexplained: usize, fates: &[Fate], history: &History, findings: &mut Findings) {
    let awaited = fates.iter().filter(|fate| fate.receipt.is_none() && !fate.is_ruled_out()).count();
    let gap = format!("after round {played} the chain holds {unexplained} transfers with no receipt");
    if unexplained > awaited && history.fork.is_none() {
        findings.violate(Promise::AppliedOnce, || format!("{gap}, and only {awaited} were awaited"));
    }
    findings.notes.push(format!("{gap}, so balances were checked only up to there"));
}
