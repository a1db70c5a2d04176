//! Other commands' equal payments, whose end nobody has seen.
//!
//! One of those may or may not be what the user means now. So its receipt is never shown as this command's. If it is
//! paid, the user must say which they mean. If it is not, a command with no id may take its nonce: whichever was meant, the
//! chain then pays one, and only a transfer that this command has signed counts as its own.

use std::time::Instant;

use anyhow::{Result, bail};
use tessel_client::Settlement;
use tessel_protocol::{FailureProof, FailureReason, Transfer};

use super::delivery::Sent;
use super::payment::{AGAIN, Payment, Standing};
use crate::explain;
use crate::journal::{Fate, Owner, Try};

const UNSEEN: &str = "an earlier command never learnt what became of an equal payment";

#[derive(PartialEq)]
enum Verdict {
    /// It does not stand in this payment's way.
    Pass,
    /// It could still be paid, and this payment takes its nonce.
    Replace,
}

impl Payment<'_> {
    /// `others` are the equal open tries that are not this payment's, the latest first. Returns those whose nonce it takes.
    pub async fn settle_others(&self, mut others: Vec<Try>) -> Result<Vec<Transfer>> {
        if self.owner == Owner::Plain {
            others.extend(self.journal.unshown_tries(self.terms)?);
        }
        others.retain(|it| self.may_repeat(it));
        if others.is_empty() {
            return Ok(Vec::new());
        }
        let standing = self.standing(&others).await?;
        let mut rivals = Vec::<Transfer>::new();
        for other in &others {
            let transfer = other.signed.transfer;
            let is_rival = match rivals.first() {
                // An older one with another nonce is another payment, which waits for a command of its own.
                Some(latest) if other.owner == Owner::Plain => transfer.nonce == latest.nonce,
                _ => self.settle_other(other, &others, &standing).await? == Verdict::Replace,
            };
            if is_rival {
                rivals.push(transfer);
            }
        }
        Ok(rivals)
    }

    /// Fails if a transfer whose nonce this command took has been paid after all.
    pub fn check_rivals(&self, sent: &Sent) -> Result<()> {
        if let Ok(Settlement {
            failure: Some(FailureProof { reason: FailureReason::Replaced { rival }, .. }),
            ..
        }) = &sent.answer
            && self.rivals.contains(&rival.transfer)
        {
            self.journal.settle(&sent.transfer)?;
            self.rivals.iter().try_for_each(|it| self.journal.mark_told(it))?;
            bail!("this command has paid nothing: {}", self.choice(&rival.transfer, false));
        }
        Ok(())
    }

    fn choice(&self, paid: &Transfer, has_id: bool) -> String {
        let look_up = explain::look_up(paid, self.journal.parent().filter(|_| !has_id));
        format!(
            "{UNSEEN}, and the transfer was PAID. If that is the payment that you mean, it is done, and {look_up} shows \
             its receipt; {AGAIN}"
        )
    }

    /// A nonce, or two ids, say which payment is meant.
    fn may_repeat(&self, other: &Try) -> bool {
        self.arguments.nonce.is_none() && !matches!((&self.owner, &other.owner), (Owner::Id(_), Owner::Id(_)))
    }

    async fn settle_other(&self, other: &Try, all: &[Try], standing: &Standing) -> Result<Verdict> {
        let (again, transfer) = (self.arguments.again, other.signed.transfer);
        let has_id = matches!(other.owner, Owner::Id(_));
        let settle = || self.journal.settle(&transfer).map(|()| Verdict::Pass);
        // Its own command may yet be repeated, and would pay anew if the try were settled unseen.
        if again && !has_id && standing.is_used(other) {
            return if self.journal.is_told(&transfer) { settle() } else { Ok(Verdict::Pass) };
        }
        let may_replace =
            !again && self.owner == Owner::Plain && other.owner == Owner::Plain && standing.is_live(other);
        if may_replace && Some(transfer.fee) < self.arguments.fees.fee {
            return Ok(Verdict::Replace);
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
        let paid = match fate {
            Fate::Failed | Fate::Outrun => return settle(),
            Fate::Paid(receipt) if again && has_id => {
                self.journal.keep(&receipt, &other.owner)?;
                return self.journal.settle_nonce(&receipt.transfer).map(|()| Verdict::Pass);
            }
            _ if again => return Ok(Verdict::Pass),
            Fate::Refused if may_replace => return Ok(Verdict::Replace),
            Fate::Paid(receipt) => receipt.transfer,
            Fate::Matched(rival) => rival,
            Fate::Refused | Fate::Unknown => {
                // Once its block is pruned, this is all that its user will ever be told.
                if standing.is_used(other) {
                    self.tell(other, all)?;
                }
                bail!(
                    "nothing new was sent: {UNSEEN}, and {}",
                    self.undecided(&transfer, &other.owner, AGAIN)
                )
            }
        };
        self.tell(other, all)?;
        bail!("nothing new was sent: {}", self.choice(&paid, has_id))
    }

    fn tell(&self, other: &Try, all: &[Try]) -> Result<()> {
        let mut tries =
            all.iter().filter(|it| !matches!(it.owner, Owner::Id(_))).map(|it| it.signed.transfer);
        tries.try_for_each(|it| {
            if it.nonce == other.signed.transfer.nonce { self.journal.mark_told(&it) } else { Ok(()) }
        })
    }
}
