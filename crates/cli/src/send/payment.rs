//! Making one payment once, however many commands and transfers that takes.
//!
//! Every try is in the journal before it is sent. While any of a payment's tries could still be paid, a new one gets
//! the same nonce, so that the chain pays one at most.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use tessel_client::{Nodes, Order};
use tessel_protocol::{Receipt, Slot, Transfer};

use super::delivery::Sent;
use super::intent::Intent;
use super::{Arguments, present_slot};
use crate::journal::{Fate, Findings, Journal, Owner, Spenders, Terms, Try, is_plain, outside_advice};
use crate::printout::{Format, Printout};
use crate::wallet::Signer;
use crate::{crossings, explain, fees};

pub const AGAIN: &str = "to pay once more, give --again";
/// A block that is this much later than the journal's note of a payment must have that payment behind it.
const SURELY_LATER: Duration = Duration::from_secs(60);

pub struct Payment<'a> {
    pub arguments: &'a Arguments,
    pub payer: Signer,
    pub terms: Terms,
    pub owner: Owner,
    pub resumed: Vec<Try>,
    /// The order that its id spells, if that may have been paid since an earlier command looked.
    pub order: Option<Order>,
    pub intent: Intent,
    /// Equal transfers with no id that are not paid yet. This one takes their nonce, so that the chain pays only one.
    pub rivals: Vec<Transfer>,
    pub has_turn: bool,
    pub journal: Journal,
    pub nodes: Nodes,
    pub deadline: Instant,
    pub format: Format,
}

/// What is proved of some tries before any node is asked about them.
pub struct Standing {
    next_nonce: u64,
    /// Of the block after which that was the payer's next nonce.
    slot: Option<Slot>,
    spenders: Spenders,
}

impl Standing {
    /// Or may be.
    pub fn is_used(&self, one: &Try) -> bool {
        one.signed.transfer.nonce < self.next_nonce || !is_plain(one.signed.transfer.nonce)
    }

    /// Whether sending it could get it paid.
    pub fn is_live(&self, one: &Try) -> bool {
        !self.is_used(one) && self.fate_of(one).is_none()
    }

    pub fn fate_of(&self, one @ Try { signed, owner, .. }: &Try) -> Option<Fate> {
        let Transfer { nonce, last_valid_slot, .. } = signed.transfer;
        match self.spenders.get(&nonce) {
            Some(spender) => spender.fate_of(&signed.transfer, owner),
            None => (!self.is_used(one) && Some(last_valid_slot) < self.slot).then_some(Fate::Failed),
        }
    }
}

impl Payment<'_> {
    pub async fn make(mut self) -> Result<Printout> {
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
        let mut equal = self.journal.open_tries()?;
        for known in self.resumed.iter().chain(&self.intent.abandoned) {
            if equal.iter().all(|it| it.signed != known.signed) {
                equal.push(known.clone());
            }
        }
        equal.retain(|it| Terms::of(&it.signed.transfer) == self.terms);
        let is_own = |it: &Try| it.owner == self.owner && matches!(it.owner, Owner::Id(_));
        let (own, others): (Vec<_>, Vec<_>) = equal.into_iter().partition(is_own);
        self.rivals = self.settle_others(others).await?;
        let given = self.arguments.nonce;
        if own.is_empty() { self.try_anew(given, own).await } else { self.resume(own).await }
    }

    /// Advice about a transfer, which `tessel receipt` must note as shown if it has no id.
    pub fn undecided(&self, transfer: &Transfer, owner: &Owner, retry: &str) -> String {
        explain::undecided(transfer, self.journal.parent().filter(|_| !matches!(owner, Owner::Id(_))), retry)
    }

    /// Finds out what became of the payment's tries, and signs another only if that cannot pay it twice.
    async fn resume(self, mut own: Vec<Try>) -> Result<Printout> {
        let standing = self.standing(&own).await?;
        // One whose nonce is used may have been paid, so none is sent before that is known.
        own.sort_by_key(|it| standing.is_live(it));
        let (first_live, mut refused) = (own.iter().position(|it| standing.is_live(it)), None);
        for index in 0.. {
            if Some(index) == first_live {
                if let Some(receipt) = self.check_books(standing.next_nonce, &own).await? {
                    return self.paid(receipt, None);
                }
                if let Some(better) = self.prepare_to_resend(&own, &standing).await? {
                    own.insert(index, better);
                }
            }
            let Some(earlier) = own.get(index) else { break };
            let (fate, sent) = match standing.fate_of(earlier) {
                Some(fate) => (fate, None),
                None => {
                    let sent = self.resend(earlier).await?;
                    (self.fate(&sent, &own).await?, Some(sent))
                }
            };
            match fate {
                Fate::Paid(receipt) => return self.paid(*receipt, None),
                Fate::Matched(rival) if !self.arguments.again => {
                    bail!(
                        "nothing new was sent: transfer {} has PAID this payee this amount, with the nonce of an \
                         earlier try at this payment; {AGAIN}",
                        rival.id()
                    )
                }
                Fate::Failed | Fate::Outrun | Fate::Matched(_) => {
                    self.journal.settle(&earlier.signed.transfer)?
                }
                Fate::Refused if standing.is_live(earlier) => refused = refused.or(sent),
                Fate::Refused | Fate::Unknown => {
                    return self.report(sent.expect("only a node leaves it open"));
                }
            }
        }

        let given = self.arguments.nonce;
        let Some(refused) = refused else { return self.try_anew(given, own).await };
        let draft = self.draft(Some(refused.transfer.nonce)).await?;
        let present = draft.last_valid_slot - self.arguments.valid_for;
        let is_as_good =
            |it: &Transfer| (it.nonce, it.fee) == (draft.nonce, draft.fee) && it.last_valid_slot > present;
        // One that an earlier spending key has signed is of no use.
        let signer = self.payer.spending_key();
        match own.iter().any(|it| it.signed.signer == signer && is_as_good(&it.signed.transfer))
            || !self.has_turn
        {
            true => self.report(refused),
            false => self.try_anew(Some(draft.nonce), own).await,
        }
    }

    /// Fails unless the live tries may be sent. Returns a new one to send first, if `--fee` asks for that.
    async fn prepare_to_resend(&self, own: &[Try], standing: &Standing) -> Result<Option<Try>> {
        let live = Vec::from_iter(own.iter().filter(|it| standing.is_live(it)).map(|it| it.signed.transfer));
        let (nonce, fee) = (live[0].nonce, self.arguments.fees.fee);
        ensure!(
            live.iter().all(|it| it.nonce == nonce),
            "nothing new was sent: this payment has tries with different nonces, and either may be on its way; run \
             this command again after slot {}",
            live.iter().map(|it| it.last_valid_slot).min().unwrap_or_default()
        );
        // A try that waits for want of a fee would never give way to a better one. Whoever has the turn may sign anew
        // once its own try has expired, and only the payer's next nonce is sure to be taken into account then.
        if fee.is_some_and(|fee| live.iter().all(|it| it.fee != fee))
            && (self.has_turn || nonce == standing.next_nonce)
        {
            return self.sign(self.draft(Some(nonce)).await?).map(Some);
        }
        Ok(None)
    }

    /// With the slot of the nodes' latest proof. That may be older than a receipt which the journal has had, as when one
    /// URL leads to several nodes.
    async fn next_nonce(&self) -> Result<(u64, Option<Slot>)> {
        let (proved, slot) = self.nodes.next_nonce(self.payer.account, self.deadline).await?;
        let Some((unpaid, noted)) = self.journal.least_unpaid_nonce()?.filter(|it| it.0 > proved) else {
            return Ok((proved, slot));
        };
        let block_time = slot.map(|it| UNIX_EPOCH + Duration::from_millis(self.nodes.chain().start_of(it).0));
        // A transfer behind the missing nonces would wait, and be paid whenever someone filled them.
        ensure!(
            block_time.is_none_or(|it| it.min(SystemTime::now()) < noted + SURELY_LATER),
            "nothing new was sent: the journal has {unpaid} payments of this wallet, and the chain only {proved}, as \
             when it has given up blocks. Compare `tessel history` with your books, and pay with a new --journal"
        );
        Ok((unpaid, slot))
    }

    pub async fn standing(&self, tries: &[Try]) -> Result<Standing> {
        let asked = self.next_nonce().await;
        let (next_nonce, slot) = asked.with_context(|| {
            self.undecided(&tries[0].signed.transfer, &tries[0].owner, "run this command again")
        })?;
        let spenders = self.journal.spenders(tries.iter().map(|it| it.signed.transfer))?;
        Ok(Standing { next_nonce, slot, spenders })
    }

    /// The receipt, if this id was paid before that nonce. Fails if a command with another journal may have paid it.
    async fn check_books(&self, next_nonce: u64, own: &[Try]) -> Result<Option<Receipt>> {
        let Self { owner: Owner::Id(id), terms, journal, nodes, deadline, .. } = self else {
            return Ok(None);
        };
        let reconciled = self.arguments.books.reconciled;
        let audit = journal.audit(nodes, [(*id, *terms)].into_iter(), next_nonce, reconciled, *deadline);
        let Findings { paid, outside: mut equal } = audit.await.context("nothing new was sent")?;
        if !paid.is_empty() {
            let receipt = journal.fetch_receipts(nodes, paid.into_keys(), *deadline).await?.remove(0);
            return Terms::of(&receipt.transfer).check_same(*terms, "--id").map(|()| Some(receipt));
        }
        let is_open = |it: &&Transfer| {
            it.nonce >= next_nonce && it.last_valid_slot >= present_slot(nodes.chain(), None)
        };
        let open_until =
            own.iter().map(|it| &it.signed.transfer).filter(is_open).map(|it| it.last_valid_slot).max();
        let patience = deadline.saturating_duration_since(Instant::now());
        crossings::check_ids(self.order.as_slice(), nodes, self.payer.account, patience, |_| {
            ("--id".into(), open_until)
        })
        .await
        .context("nothing new was sent")?;
        // --again is the answer about one that took a try's nonce.
        equal.retain(|it| {
            !self.arguments.again || own.iter().all(|own| own.signed.transfer.nonce != it.nonce)
        });
        let Some(latest) = equal.last() else { return Ok(None) };
        bail!(
            "nothing new was sent: transfer {}, which is not in this journal, has PAID this payee this amount, and may \
             have been for this id. {}",
            latest.id(),
            outside_advice(latest)
        )
    }

    async fn try_anew(mut self, nonce: Option<u64>, mut own: Vec<Try>) -> Result<Printout> {
        ensure!(
            self.has_turn,
            "nothing new was sent: the transfer to be hurried has failed, and another command is paying from this \
             wallet; run this one again only if that does not make the payment"
        );
        let mut least_nonce = 0;
        loop {
            let draft = self.draft(nonce).await?;
            let rivals_nonce = self.rivals.first().map(|it| it.nonce);
            let draft = Transfer { nonce: rivals_nonce.unwrap_or(draft.nonce.max(least_nonce)), ..draft };
            if let Some(sequel) = self.journal.sequel_of(&own)? {
                own.push(sequel);
                return Box::pin(self.resume(own)).await;
            }
            let next_nonce = match (nonce, &self.owner) {
                (Some(_), Owner::Id(_)) => self.next_nonce().await?.0,
                _ => draft.nonce,
            };
            if let Some(receipt) = self.check_books(next_nonce, &own).await? {
                return self.paid(receipt, None);
            }
            let new = self.sign(draft)?;
            let sent = Sent::to(&self.nodes, &new.signed, self.deadline, self.format).await;
            own.push(new);
            self.check_rivals(&sent)?;
            match self.fate(&sent, &own).await? {
                Fate::Paid(receipt) if receipt.transfer != sent.transfer => return self.paid(*receipt, None),
                Fate::Paid(receipt) => return self.paid(*receipt, Some(sent)),
                Fate::Outrun if nonce.is_none() => {
                    self.journal.settle(&sent.transfer)?;
                    self.rivals.drain(..).try_for_each(|it| self.journal.settle(&it))?;
                    least_nonce = sent.transfer.nonce.saturating_add(1);
                    continue;
                }
                Fate::Matched(rival) => {
                    if self.owner == Owner::Nonce {
                        // Its user is now told that the earlier try was paid.
                        self.journal.learn_paid(&rival)?;
                    }
                    ensure!(
                        rival != sent.transfer,
                        "this command has paid nothing: one with another journal signed the same transfer, {}, and \
                         has PAID this payee this amount. If that was for another order, {}",
                        rival.id(),
                        if self.arguments.nonce.is_some() {
                            "give this one another --nonce"
                        } else {
                            "give --again"
                        }
                    );
                }
                Fate::Failed | Fate::Outrun => self.journal.settle(&sent.transfer)?,
                Fate::Refused | Fate::Unknown => {}
            }
            return self.report(sent);
        }
    }

    /// `tries` are all of the payment's.
    pub async fn fate(&self, sent: &Sent, tries: &[Try]) -> Result<Fate> {
        let Ok(answer) = &sent.answer else { return Ok(Fate::Unknown) };
        let fate = self.journal.fate(answer, self.terms, tries, &self.owner)?;
        self.journal.unless_twin(fate, tries, &self.nodes, self.deadline).await
    }

    /// A transfer with this nonce, or else with the payer's next.
    async fn draft(&self, nonce: Option<u64>) -> Result<Transfer> {
        let (Self { nodes, deadline, arguments, .. }, from) = (self, self.payer.account);
        let Terms { to, amount, tag } = self.terms;
        // This comes first, since it leaves a stale node, whose fees may be old.
        let (nonce, proved) = match nonce {
            Some(nonce) => (nonce, nodes.proved_slot(from, *deadline).await),
            None => self.next_nonce().await?,
        };
        // Asking for the fee may bring handovers, and with them other fees.
        let most = || fees::ceiling(&nodes.home().verifier().latest(), arguments.fees.max_fee);
        let fee = match arguments.fees.fee {
            Some(fee) => fee,
            None => nodes.ask(*deadline, |client| client.fee_within(to, most())).await?,
        };
        ensure!(fee <= most(), "nothing was sent: this transfer needs a fee of {fee}, over --max-fee");
        let present = present_slot(nodes.chain(), proved);
        // What is left over costs only space.
        _ = self.journal.prune(present);
        let (chain, last_valid_slot) = (nodes.chain().id(), present + arguments.valid_for);
        Ok(Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag })
    }

    fn sign(&self, transfer: Transfer) -> Result<Try> {
        self.journal
            .sign(&self.payer, transfer, &self.owner, self.rivals.first(), self.arguments.again)
            .context("nothing was sent")
    }

    /// One whose fee is more than this command may burn is only looked up.
    async fn resend(&self, one: &Try) -> Result<Sent> {
        let transfer = one.signed.transfer;
        if transfer.fee > fees::ceiling(&self.nodes.home().verifier().latest(), self.arguments.fees.max_fee) {
            return Ok(Sent::watch(&self.nodes, transfer, self.deadline).await);
        }
        self.journal.note(one).context("nothing new was sent")?;
        Ok(Sent::to(&self.nodes, &one.signed, self.deadline, self.format).await)
    }

    /// The try stays open until its receipt has been printed, so a command that is killed before that can be repeated.
    fn paid(self, receipt: Receipt, sent: Option<Sent>) -> Result<Printout> {
        let (transfer, delivery) = (receipt.transfer, &self.arguments.delivery);
        self.journal.keep(&receipt, &self.owner).with_context(|| explain::paid(transfer.id()))?;
        let printout = delivery.paid(receipt, self.nodes.home().verifier(), sent.map(|it| it.waited))?;
        let (journal, intent) = (self.journal, self.intent);
        // Until then it must be seen to run, or an equal order would take its try for an abandoned one.
        let settle = move || journal.settle_nonce(&transfer).map(|()| drop(intent));
        Ok(printout.must_be_read(self.owner == Owner::Plain).once_printed(settle))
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
        let advice = self.undecided(&sent.transfer, &self.owner, &retry);
        self.arguments.delivery.report(sent, self.nodes.home().verifier(), advice)
    }
}
