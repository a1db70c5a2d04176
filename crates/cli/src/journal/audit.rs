//! Comparing the journal with the chain, before an id is paid.
//!
//! That a journal lacks an id does not show that it was never paid: the journal may be new, old, or one of several. But
//! the wallet's nonce counts its payments. So each that the journal cannot answer for is fetched from the chain.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use itertools::Itertools;
use tessel_client::{Client, Error, Nodes, Problem};
use tessel_protocol::{FailureReason, Receipt, Slot, Transfer};

use super::accounted::Nonces;
use super::{Journal, Places};

const AT_ONCE: usize = 16;
const PRUNED: &str = "history_unavailable";
/// How long payments that the user has vouched for are still looked up, for the sake of later commands.
const RECONCILED_PATIENCE: Duration = Duration::from_secs(5);

/// How to go on when a payment from outside the journal is equal to one that is to be made.
pub fn outside_advice(latest: &Transfer) -> String {
    format!(
        "If this wallet has another journal, or a newer copy of this one, use that. If not, compare `tessel history` \
         with your books, leave out what is paid, and pay the rest with --reconciled {}",
        latest.nonce + 1
    )
}

impl Journal {
    /// Fails unless the journal ends up knowing each payment before `next_nonce`, but for the first `reconciled`.
    ///
    /// Those are written off only if they are pruned and the command is to pay. Otherwise the next one looks again.
    pub async fn audit(
        &self,
        nodes: &Nodes,
        next_nonce: u64,
        reconciled: u64,
        only_checks: bool,
        deadline: Instant,
    ) -> Result<()> {
        ensure!(
            reconciled <= next_nonce,
            "--reconciled is {reconciled}, and the nodes show only {next_nonce} payments from this wallet"
        );
        let missing = || anyhow::Ok(Nonces::from_iter(self.accounted()?.gaps(&(0..next_nonce))));
        let (began, mut is_first) = (Instant::now(), true);
        let sooner = began + RECONCILED_PATIENCE.min(deadline.saturating_duration_since(began) / 2);
        if missing()?.contains(&0) {
            self.recount()?;
        }
        let trouble = loop {
            // The latest first, since nodes prune the oldest.
            let some = missing()?.into_iter().rev().flat_map(Iterator::rev).take(AT_ONCE).collect_vec();
            let Some(&latest) = some.first() else { return Ok(()) };
            let deadline = if latest < reconciled { sooner } else { deadline };
            if !std::mem::take(&mut is_first) && Instant::now() >= deadline {
                break Error::Undecided("the time is up, and the next try goes on from here".into());
            }
            match nodes.ask(deadline, |node| fetch(node, self.places, &some)).await {
                Ok(mut found) => {
                    let missing = missing()?;
                    found.retain(|it| missing.contains(&it.nonce));
                    self.note_final(found)?
                }
                Err(trouble) => break trouble,
            }
        };
        self.recount()?;
        let missing = missing()?;
        let (count, end) = missing.iter().fold((0, 0), |(count, _), it| (count + it.end - it.start, it.end));
        if end <= reconciled {
            if !only_checks && matches!(&trouble, Error::Node(problem) if problem.code == PRUNED) {
                self.account_for(&missing)?;
                _ = writeln!(
                    io::stderr(),
                    "The journal has written off {count} pruned payments. Never give their ids again: they would be paid."
                );
            }
            return Ok(());
        }
        Err(anyhow::Error::new(trouble).context(format!(
            "the journal lacks {count} of this wallet's payments, and no node has shown what they were. Use the journal \
             that made them, or try again at an archive. Or compare the wallet's first {end} payments with your books, \
             never give their ids again, and add --reconciled {end}"
        )))
    }
}

/// The wallet's transfers with the first of these nonces, and with as many more as the node gives.
async fn fetch(node: &Client, places: Places, nonces: &[u64]) -> Result<Vec<Transfer>, Error> {
    let mut answers = join_all(nonces.iter().map(|&nonce| spender(node, places, nonce))).await.into_iter();
    let receipts = answers.next().transpose()?.into_iter().chain(answers.flatten()).collect_vec();
    let mut found = receipts.iter().map(|it| it.transfer).collect_vec();
    // A payroll fills blocks, which are much quicker to fetch whole.
    if let [.., one, other] = &receipts[..]
        && receipts.len() == AT_ONCE
        && one.finality.header.height == other.finality.header.height
        && let Ok(Some(block)) = node.block(one.finality.header.height).await
    {
        found.extend(
            block
                .transfers
                .into_iter()
                .filter(|it| it.from == places.wallet && it.nonce < other.transfer.nonce),
        );
    }
    Ok(found)
}

/// The proof that a made-up transfer has lost its nonce holds the receipt of the one that has it.
async fn spender(node: &Client, Places { chain, wallet }: Places, nonce: u64) -> Result<Receipt, Error> {
    let last_valid_slot = Slot(u32::MAX);
    let made_up =
        Transfer { chain, from: wallet, to: wallet, amount: 0, fee: 0, nonce, last_valid_slot, tag: None };
    match node.failure(made_up, None).await.map(|proof| proof.reason) {
        Ok(FailureReason::Replaced { rival }) => Ok(rival),
        Ok(FailureReason::Expired { .. }) => Err(Error::Undecided("the node is behind".into())),
        // Waiting does not bring back what was pruned.
        Err(Error::Node(problem)) if problem.code == PRUNED => {
            Err(Error::Node(Problem { retry: false, ..problem }))
        }
        Err(error) => Err(error),
    }
}
