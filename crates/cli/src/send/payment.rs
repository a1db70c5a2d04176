//! Making one payment once, however many commands and transfers that takes.
//!
//! Every try is in the journal before it is sent. While any of a payment's tries could still be paid, a new one gets
//! the same nonce, so that the chain pays one at most.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use tessel_client::Nodes;
use tessel_protocol::{Receipt, Transfer, Wallet};

use super::delivery::Sent;
use super::{Arguments, present_slot};
use crate::journal::{Fate, Journal, Owner, Terms, Try};
use crate::printout::{Format, Printout};
use crate::{explain, fees};

const AGAIN: &str = "to pay once more, give --again";

pub struct Payment<'a> {
    pub arguments: &'a Arguments,
    pub payer: Wallet,
    pub terms: Terms,
    pub owner: Owner,
    pub journal: Journal,
    pub nodes: Nodes,
    pub deadline: Instant,
    pub format: Format,
}

impl Payment<'_> {
    pub async fn make(self) -> Result<Printout> {
        if let Owner::Id(id) = self.owner
            && let Some(receipt) = self.journal.receipt(id)?
        {
            // The journal keeps no handovers, since each receipt would have them all.
            let epoch = receipt.finality.header.epoch();
            let chain = self.nodes.ask(self.deadline, |client| client.chain_in(epoch)).await;
            let chain = chain.with_context(|| explain::paid(receipt.transfer.id()))?;
            receipt.verify(&chain).context("the journal's receipt for this --id is damaged")?;
            return self.paid(receipt, None);
        }
        let equal =
            self.journal.open_tries()?.into_iter().filter(|it| Terms::of(&it.signed.transfer) == self.terms);
        let (mut own, others): (Vec<_>, Vec<_>) = equal.partition(|it| self.is_own(it));
        for other in others.iter().filter(|it| self.may_repeat(it)) {
            self.settle_first(other, &others).await?;
        }

        // A try that waits for want of a fee would never give way to a better one.
        if let (Some(fee), Some(latest)) = (self.arguments.fee, own.first())
            && own.iter().all(|it| it.signed.transfer.fee != fee)
        {
            own.insert(0, self.sign(self.draft(Some(latest.signed.transfer.nonce)).await?)?);
        }
        let mut refused = None;
        for earlier in &own {
            let sent = self.send(earlier, self.deadline).await;
            match self.fate(&sent, &own)? {
                Fate::Paid(receipt) => return self.paid(*receipt, None),
                Fate::Matched(rival) if !self.arguments.again => {
                    bail!(
                        "nothing new was sent: transfer {} has PAID this payee this amount, with the nonce of an \
                         earlier try at this payment; {AGAIN}",
                        rival.id()
                    )
                }
                Fate::Failed | Fate::Outrun | Fate::Matched(_) => self.journal.settle(&sent.transfer)?,
                Fate::Refused => refused = refused.or(Some(sent)),
                Fate::Unknown => return self.report(sent),
            }
        }

        let given = self.arguments.nonce;
        let Some(refused) = refused else { return self.try_anew(given, own).await };
        let draft = self.draft(Some(refused.transfer.nonce)).await?;
        let present = draft.last_valid_slot - self.arguments.valid_for;
        let is_as_good =
            |it: &Transfer| (it.nonce, it.fee) == (draft.nonce, draft.fee) && it.last_valid_slot > present;
        match own.iter().any(|it| is_as_good(&it.signed.transfer)) {
            true => self.report(refused),
            false => self.try_anew(Some(draft.nonce), own).await,
        }
    }

    /// Without an id, only a command that comes soon after an equal one is taken for its repeat.
    fn is_own(&self, earlier: &Try) -> bool {
        earlier.owner == self.owner
            && match self.owner {
                Owner::Id(_) => true,
                Owner::Nonce => false,
                Owner::Plain => {
                    !self.arguments.again && self.journal.renew_if_recent(&earlier.signed.transfer)
                }
            }
    }

    /// A nonce, or two ids, say which payment is meant.
    fn may_repeat(&self, other: &Try) -> bool {
        self.arguments.nonce.is_none() && !matches!((&self.owner, &other.owner), (Owner::Id(_), Owner::Id(_)))
    }

    /// Another command's equal payment may or may not be what the user means now. So unless it has failed, they must say.
    async fn settle_first(&self, other: &Try, all: &[Try]) -> Result<()> {
        let (again, transfer) = (self.arguments.again, other.signed.transfer);
        let kept_for_later = self.deadline.saturating_duration_since(Instant::now()) / 2;
        let sent = self.send(other, if again { self.deadline - kept_for_later } else { self.deadline }).await;
        let of_its_payment = Vec::from_iter(all.iter().filter(|it| it.owner == other.owner).cloned());
        let earlier = "nothing new was sent: an earlier command never learnt what became of an equal payment";
        match self.fate(&sent, &of_its_payment)? {
            Fate::Failed | Fate::Outrun => return self.journal.settle(&transfer),
            Fate::Paid(receipt) if again => {
                self.journal.keep(&receipt)?;
                return self.journal.settle_nonce(&receipt.transfer);
            }
            Fate::Paid(receipt) => bail!("{earlier}, and {}; {AGAIN}", explain::paid(receipt.transfer.id())),
            Fate::Matched(rival) => ensure!(again, "{earlier}, and {}; {AGAIN}", explain::paid(rival.id())),
            Fate::Refused | Fate::Unknown => {
                ensure!(again, "{earlier}, and {}", explain::undecided(&transfer, AGAIN))
            }
        }
        // An id's own command must still find out.
        if matches!(other.owner, Owner::Id(_)) { Ok(()) } else { self.journal.settle(&transfer) }
    }

    async fn try_anew(self, nonce: Option<u64>, mut own: Vec<Try>) -> Result<Printout> {
        let mut least_nonce = 0;
        loop {
            let draft = self.draft(nonce).await?;
            let new = self.sign(Transfer { nonce: draft.nonce.max(least_nonce), ..draft })?;
            let sent = self.send(&new, self.deadline).await;
            own.push(new);
            match self.fate(&sent, &own)? {
                Fate::Paid(receipt) if receipt.transfer != sent.transfer => return self.paid(*receipt, None),
                Fate::Paid(receipt) => return self.paid(*receipt, Some(sent)),
                Fate::Outrun if nonce.is_none() => {
                    self.journal.settle(&sent.transfer)?;
                    least_nonce = sent.transfer.nonce.saturating_add(1);
                    continue;
                }
                Fate::Matched(rival) if self.owner == Owner::Nonce => {
                    // Its user is now told that the earlier try was paid.
                    self.journal.learn_paid(&rival)?;
                }
                Fate::Failed | Fate::Outrun => self.journal.settle(&sent.transfer)?,
                Fate::Matched(_) | Fate::Refused | Fate::Unknown => {}
            }
            return self.report(sent);
        }
    }

    /// `tries` are all of the payment's.
    fn fate(&self, sent: &Sent, tries: &[Try]) -> Result<Fate> {
        let Ok(answer) = &sent.answer else { return Ok(Fate::Unknown) };
        self.journal.fate(answer, self.terms, tries, &self.owner)
    }

    /// A transfer with this nonce, or else with the payer's next.
    async fn draft(&self, nonce: Option<u64>) -> Result<Transfer> {
        let (Self { nodes, deadline, arguments, .. }, from) = (self, self.payer.address());
        let Terms { to, amount, tag } = self.terms;
        // Asking for the fee may bring handovers, and with them other fees.
        let most = || fees::ceiling(&nodes.home().verifier().latest(), arguments.max_fee);
        let fee = match arguments.fee {
            Some(fee) => fee,
            None => nodes.ask(*deadline, |client| client.fee_within(to, most())).await?,
        };
        ensure!(fee <= most(), "nothing was sent: this transfer needs a fee of {fee}, over --max-fee");
        let (nonce, proved) = match nonce {
            Some(nonce) => (nonce, nodes.proved_slot(from, *deadline).await),
            None => nodes.next_nonce(from, *deadline).await?,
        };
        let present = present_slot(nodes.chain(), proved);
        // What is left over costs only space.
        _ = self.journal.prune(present);
        let (chain, last_valid_slot) = (nodes.chain().id(), present + arguments.valid_for);
        Ok(Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag })
    }

    fn sign(&self, transfer: Transfer) -> Result<Try> {
        self.journal.sign(&self.payer, transfer, &self.owner).context("nothing was sent")
    }

    async fn send(&self, one: &Try, deadline: Instant) -> Sent {
        Sent::to(&self.nodes, &one.signed, deadline, self.format).await
    }

    /// The try stays open until its receipt has been printed, so a command that is killed before that can be repeated.
    fn paid(self, receipt: Receipt, sent: Option<Sent>) -> Result<Printout> {
        let (transfer, delivery) = (receipt.transfer, &self.arguments.delivery);
        self.journal.keep(&receipt).with_context(|| explain::paid(transfer.id()))?;
        let printout = delivery.paid(receipt, self.nodes.home().verifier(), sent.map(|it| it.waited))?;
        let journal = self.journal;
        Ok(printout.once_printed(move || journal.settle_nonce(&transfer)))
    }

    fn report(&self, sent: Sent) -> Result<Printout> {
        let by_nonce = format!("send it again only with --nonce {}", sent.transfer.nonce);
        let retry = match self.owner {
            Owner::Nonce => by_nonce,
            _ if self.arguments.again => {
                format!("run this command again without --again; elsewhere, {by_nonce}")
            }
            _ => format!("run this command again, which settles it first; on another machine, {by_nonce}"),
        };
        self.arguments.delivery.report(sent, self.nodes.home().verifier(), &retry)
    }
}
