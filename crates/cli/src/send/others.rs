//! Other commands' equal payments, whose end nobody has seen.
//!
//! One of those may or may not be what the user means now. So unless it has failed, they must say.

use std::time::Instant;

use anyhow::{Result, bail, ensure};

use super::delivery::Sent;
use super::payment::{AGAIN, Payment, Standing};
use crate::explain;
use crate::journal::{Fate, Owner, Try};

impl Payment<'_> {
    /// `others` are the equal open tries that are not this payment's.
    pub async fn settle_others(&self, mut others: Vec<Try>) -> Result<()> {
        if self.owner == Owner::Plain {
            others.extend(self.journal.unshown_tries(self.terms)?);
        }
        others.retain(|it| self.may_repeat(it));
        if others.is_empty() {
            return Ok(());
        }
        let standing = self.standing(&others).await?;
        for other in &others {
            self.settle_other(other, &others, &standing).await?;
        }
        Ok(())
    }

    /// A nonce, or two ids, say which payment is meant.
    fn may_repeat(&self, other: &Try) -> bool {
        self.arguments.nonce.is_none() && !matches!((&self.owner, &other.owner), (Owner::Id(_), Owner::Id(_)))
    }

    async fn settle_other(&self, other: &Try, all: &[Try], standing: &Standing) -> Result<()> {
        let (again, transfer) = (self.arguments.again, other.signed.transfer);
        let has_id = matches!(other.owner, Owner::Id(_));
        // Its own command may yet be repeated, and would pay anew if the try were settled unseen.
        if again && !has_id && standing.is_used(other) {
            return if self.journal.is_told(&transfer) { self.journal.settle(&transfer) } else { Ok(()) };
        }
        let kept_for_later = self.deadline.saturating_duration_since(Instant::now()) / 2;
        let deadline = if again { self.deadline - kept_for_later } else { self.deadline };
        let fate = match standing.fate_of(other) {
            Some(fate) => fate,
            None => {
                // A try that was refused, or never sent, would be paid if it were sent now.
                let sent = match standing.is_live(other) {
                    true => Sent::watch(&self.nodes, transfer, deadline).await,
                    false => Sent::to(&self.nodes, &other.signed, deadline, self.format).await,
                };
                let tries = Vec::from_iter(all.iter().filter(|it| it.owner == other.owner).cloned());
                self.fate(&sent, &tries).await?
            }
        };
        let earlier = "nothing new was sent: an earlier command never learnt what became of an equal payment";
        let end = match fate {
            Fate::Failed | Fate::Outrun => return self.journal.settle(&transfer),
            Fate::Paid(receipt) if again && has_id => {
                self.journal.keep(&receipt, &other.owner)?;
                return self.journal.settle_nonce(&receipt.transfer);
            }
            _ if again => return Ok(()),
            Fate::Paid(receipt) => explain::paid(receipt.transfer.id()),
            Fate::Matched(rival) => explain::paid(rival.id()),
            Fate::Refused | Fate::Unknown => {
                let undecided = self.undecided(&transfer, &other.owner, AGAIN);
                // Once its block is pruned, this is all that its user will ever be told.
                ensure!(standing.is_used(other), "{earlier}, and {undecided}");
                self.tell(other, all)?;
                bail!("{earlier}, and {undecided}")
            }
        };
        self.tell(other, all)?;
        bail!("{earlier}, and {end}; {AGAIN}")
    }

    fn tell(&self, other: &Try, all: &[Try]) -> Result<()> {
        let mut tries =
            all.iter().filter(|it| !matches!(it.owner, Owner::Id(_))).map(|it| it.signed.transfer);
        tries.try_for_each(|it| {
            if it.nonce == other.signed.transfer.nonce { self.journal.mark_told(&it) } else { Ok(()) }
        })
    }
}
