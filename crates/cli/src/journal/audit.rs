//! Comparing the journal with the chain, before an id is paid.
//!
//! That a journal lacks an id does not show that it was never paid: the journal may be new, old, or one of several. But
//! the wallet's nonce counts its payments. So each that the journal cannot answer for is fetched from the chain.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use itertools::Itertools;
use tessel_client::{Client, Error, Nodes, Problem};
use tessel_protocol::{FailureReason, Hash, Receipt, Slot, Transfer};

use super::spent::{Nonces, Purpose, Spender, Spenders, nonces};
use super::{Journal, Places, Terms};

const AT_ONCE: usize = 16;
const PRUNED: &str = "history_unavailable";
/// How long payments that the user has vouched for are still looked up, for the sake of later commands.
const RECONCILED_PATIENCE: Duration = Duration::from_secs(5);

/// What the wallet's payments say of some ids that have no receipts.
#[derive(Default)]
pub struct Findings {
    /// Those that are paid, by their nonces.
    pub paid: BTreeMap<u64, Hash>,
    /// The payments from outside that are equal to any of them, the latest last.
    pub outside: Vec<Transfer>,
}

/// How to go on when a payment from outside the journal is equal to one that is to be made.
pub fn outside_advice(latest: &Transfer) -> String {
    format!(
        "If this wallet has another journal, or a newer copy of this one, use that. If not, compare `tessel history` \
         with your books, leave out what is paid, and pay the rest with --reconciled {}",
        latest.nonce + 1
    )
}

impl Journal {
    /// Looks for these ids in each payment before `next_nonce`. Of the first `reconciled`, only those of known ids count.
    pub async fn audit(
        &self,
        nodes: &Nodes,
        unpaid: impl Iterator<Item = (Hash, Terms)>,
        next_nonce: u64,
        reconciled: u64,
        deadline: Instant,
    ) -> Result<Findings> {
        self.fill_gaps(nodes, next_nonce, reconciled, deadline).await?;
        let keys = HashSet::from_iter(unpaid.flat_map(|(id, terms)| [id, terms.key()]));
        let search = || {
            let (found, searched) = self.search_spent(&keys)?;
            ensure!(
                searched.gaps(&(reconciled..next_nonce)).next().is_none(),
                "files have left the journal while it was read; run this command again"
            );
            // One place may know what another does not.
            let best = self.spenders_of(&nonces(found.iter().map(|(nonce, _)| *nonce)))?;
            let mut findings = Findings::default();
            for (nonce, spender) in Spenders::from_iter(found.into_iter().chain(best)) {
                match spender.purpose {
                    Purpose::Id(id) if keys.contains(&id) => _ = findings.paid.insert(nonce, id),
                    Purpose::Unknown(transfer) | Purpose::Twin(transfer) if nonce >= reconciled => {
                        findings.outside.push(*transfer)
                    }
                    _ => {}
                }
            }
            Ok(findings)
        };
        let findings = search()?;
        if findings.outside.is_empty() {
            return Ok(findings);
        }
        // A place that was away when they were noted may have signed them.
        self.recount()?;
        self.note_final(findings.outside)?;
        search()
    }

    /// The receipts of the wallet's transfers with the first of these nonces, and with as many more as a node gives at once.
    pub async fn fetch_receipts(
        &self,
        nodes: &Nodes,
        nonces: impl Iterator<Item = u64>,
        deadline: Instant,
    ) -> Result<Vec<Receipt>> {
        let some = &nonces.take(AT_ONCE).collect_vec();
        nodes.ask(deadline, |node| receipts(node, self.places, some)).await.with_context(|| {
            format!(
                "this id was PAID with nonce {}, but the journal has lost its receipt, and no node has given it; try \
                 again, if need be at an archive",
                some[0]
            )
        })
    }

    /// Takes in transfers of this wallet that are proved to be final.
    fn note_final(&self, transfers: Vec<Transfer>) -> Result<()> {
        let mut owners = Vec::new();
        let outside = self.secure(transfers, |it| owners.push((it.signed.transfer, Some(it.owner))))?;
        let all = owners.into_iter().chain(outside.into_iter().map(|it| (it, None)));
        let spenders =
            all.map(|(paid, owner)| Ok(Spender::of(&paid, self.purpose_of(&paid, owner.as_ref())?)));
        self.account_for(&spenders.collect::<Result<_>>()?)
    }

    /// Fails unless the journal ends up knowing each payment before `next_nonce`, but for the first `reconciled`.
    async fn fill_gaps(
        &self,
        nodes: &Nodes,
        next_nonce: u64,
        reconciled: u64,
        deadline: Instant,
    ) -> Result<()> {
        ensure!(
            reconciled <= next_nonce,
            "--reconciled is {reconciled}, and the nodes show only {next_nonce} payments from this wallet"
        );
        let missing = || anyhow::Ok(Nonces::from_iter(self.accounted()?.gaps(&(0..next_nonce))));
        let (began, mut is_first) = (Instant::now(), true);
        let sooner = began + RECONCILED_PATIENCE.min(deadline.saturating_duration_since(began) / 2);
        if !missing()?.is_empty() {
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
        let missing = missing()?;
        let (count, end) = missing.iter().fold((0, 0), |(count, _), it| (count + it.end - it.start, it.end));
        if end <= reconciled {
            return Ok(());
        }
        Err(anyhow::Error::new(trouble).context(format!(
            "the journal lacks {count} of this wallet's payments, and no node has shown what they were. Use the journal \
             that made them, or try again at an archive. Or compare the wallet's first {end} payments with your books, \
             leave out what is paid, and add --reconciled {end}"
        )))
    }
}

async fn receipts(node: &Client, places: Places, nonces: &[u64]) -> Result<Vec<Receipt>, Error> {
    let mut answers = join_all(nonces.iter().map(|&nonce| spender(node, places, nonce))).await.into_iter();
    Ok(answers.next().transpose()?.into_iter().chain(answers.flatten()).collect())
}

/// The wallet's transfers with the first of these nonces, and with as many more as the node gives.
async fn fetch(node: &Client, places: Places, nonces: &[u64]) -> Result<Vec<Transfer>, Error> {
    let receipts = receipts(node, places, nonces).await?;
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
