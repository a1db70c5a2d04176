//! Paying a payroll in passes, each of which starts from a proof of the payer's account.
//!
//! A pass finds out what became of the tries whose nonces are used, and then sends the rest in the order of their nonces.
//! It ends at the first that is not paid, since the later ones wait for that. So a refusal, a node that fails and a
//! command that was killed are all met in one way: by another pass.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tessel_client::{Client, Error, Nodes, Outcome, Settlement, Ticket};
use tessel_protocol::{Chain, SignedTransfer, Transfer};
use tokio::time::{sleep, timeout};

use super::books;
use super::payroll::Payroll;
use super::plan::{Plan, Planner, Proved, Step};
use super::progress::Progress;
use crate::journal::{BatchSigner, Terms, is_plain};
use crate::old_ids;
use crate::send::present_slot;
use crate::wallet::Signer;

/// How many transfers are signed and noted together, and how many may be on their way: two seconds of a full chain.
const BATCH: usize = 1_000;
const WINDOW: usize = 20_000;
const PROOFS_AT_ONCE: usize = 16;
/// A transfer that is stuck is replaced only once it has expired, so its life is short: the longer of these.
const LIFE: Duration = Duration::from_secs(60);
const LIFE_SLOTS: u32 = 15;
/// A node that brings no receipt for this long is left, if there is another.
const PATIENCE: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(250);

pub struct Sender<'a> {
    pub payroll: Payroll<'a>,
    pub planner: Planner,
    pub signer: BatchSigner<'a>,
    pub payer: Signer,
    pub progress: Progress,
    pub reconciled: u64,
    pub apart: &'a [String],
    /// Whether to stop once it is known what the rest costs.
    pub only_checks: bool,
    pub has_checked_ids: bool,
}

/// What is left to pay.
#[derive(Default)]
pub struct Rest {
    pub cost: u128,
    /// The payer's, unless nothing is left.
    pub balance: Option<u64>,
}

impl Sender<'_> {
    /// Goes on until no row is left to pay, or none has been paid for `give_up`. Returns what the rest costs.
    pub async fn run(&mut self, all: &Nodes, give_up: Duration) -> Result<Rest> {
        let (mut nodes, mut last_paid, mut latest) = (all.clients().to_vec(), Instant::now(), None);
        if nodes.len() > 1 && self.payroll.unpaid().next().is_some() {
            latest = within(give_up, Proved::latest(all, self.payer.account, last_paid + give_up)).await?;
        }
        let (mut failures, mut refusals) = (0, 0);
        while self.payroll.payable().next().is_some() {
            all.check_unforked().await?;
            let (before, left) = (self.payroll.paid(), give_up.saturating_sub(last_paid.elapsed()));
            let patience =
                if nodes.len() > 1 { left.min(PATIENCE * (1 + failures / nodes.len() as u32)) } else { left };
            let ended = self.pass(&nodes[0], all, latest.as_ref(), patience).await;
            if self.payroll.paid() > before {
                (last_paid, failures, refusals) = (self.progress.last_change(), 0, 0);
            }
            let error = match ended {
                Ok(rest) if self.only_checks => return Ok(rest),
                Ok(_) => continue,
                Err(error) => error,
            };
            let Some(trouble) = error.downcast_ref::<Error>() else { return Err(error) };
            (failures, refusals) = (failures + 1, if trouble.is_passing() { 0 } else { refusals + 1 });
            if last_paid.elapsed() + PAUSE >= give_up
                || refusals >= nodes.len()
                || matches!(trouble, Error::Forked(_))
            {
                return Err(error);
            }
            self.progress.warn(format!("{}: {trouble}", nodes[0].endpoint().url()));
            nodes.rotate_left(1);
            sleep(PAUSE).await;
        }
        Ok(Rest::default())
    }

    /// `Ok` only if it has settled a row, or set the last aside. An error of the client's may be over by the next pass, and no other is.
    /// Returns what was left to pay before it sent anything.
    async fn pass(
        &mut self,
        node: &Client,
        all: &Nodes,
        latest: Option<&Proved>,
        patience: Duration,
    ) -> Result<Rest> {
        let began = Instant::now();
        let payer = within(patience, Proved::at(node, self.payer.account)).await??;
        if payer.account.nonce < self.payroll.next_nonce || latest.is_some_and(|it| payer.is_outdated_by(it))
        {
            return Err(not_yet("the node is behind").into());
        }
        self.payroll.next_nonce = payer.account.nonce;
        let may_be_used = |nonce| nonce < payer.account.nonce || !is_plain(nonce);
        let (used, unused): (Vec<_>, Vec<_>) =
            self.payroll.tries().into_iter().partition(|(_, it)| may_be_used(it.transfer.nonce));
        for (row, signed) in unused.iter().filter(|(_, it)| it.transfer.last_valid_slot <= payer.closed) {
            self.payroll.fail(*row, &signed.transfer)?;
        }
        let undecided = self.settle(node, all, &used, patience).await?;
        self.payroll.note_receipts()?;
        let deadline = |sender: &Self| began.max(sender.progress.last_change()) + patience;
        let Payroll { orders, journal, .. } = self.payroll;
        if self.payroll.unpaid().next().is_some() {
            let unpaid = self.payroll.unpaid().map(|(row, _)| (orders[row].id, orders[row].terms));
            let findings =
                journal.audit(all, unpaid, payer.account.nonce, self.reconciled, deadline(self)).await?;
            let heeded = books::heed(&mut self.payroll, findings, all, patience).await;
            self.progress.show(self.payroll.paid());
            heeded?;
        }
        if self.payroll.unpaid().next().is_none() {
            return Ok(Rest::default());
        }
        if !self.has_checked_ids {
            old_ids::check(journal, self.apart, all, self.payer.account, patience).await?;
            books::check_resumed(&self.payroll, all, self.payer.account, patience).await?;
            self.has_checked_ids = true;
        }
        let deadline = deadline(self);
        let left = || deadline.saturating_duration_since(Instant::now());
        within(left(), books::check_unnamed(&self.payroll, node, &payer, self.reconciled)).await??;
        let planned = timeout(left(), self.planner.plan(node, &mut self.payroll, &payer)).await;
        let Plan { steps, cost } = planned.map_err(|_| {
            not_yet("the node has not yet said what the rows cost; many payees may need a longer --timeout")
        })??;
        let rest = Rest { cost, balance: Some(payer.account.balance) };
        if (self.only_checks || self.payroll.payable().next().is_none()) && undecided.is_none() {
            return Ok(rest);
        }
        if !self.only_checks && !steps.is_empty() {
            return self.send(node, all, &payer, steps, patience).await.map(|()| rest);
        }
        Err(undecided
            .unwrap_or_else(|| not_yet("the transfers that an earlier run signed must expire first"))
            .into())
    }

    /// Gets a receipt, or the proof of a rival, for each try whose nonce is used. Returns why not, if any has neither.
    async fn settle(
        &mut self,
        node: &Client,
        all: &Nodes,
        used: &[(usize, SignedTransfer)],
        patience: Duration,
    ) -> Result<Option<Error>> {
        let (pipeline, mut undecided) = (node.pipeline(), None);
        for some in used.chunks(WINDOW) {
            let asked = Vec::from_iter(
                some.iter().map(|&(row, signed)| (row, signed.transfer, pipeline.submit(signed))),
            );
            let ask = async |(row, transfer, ticket)| (row, transfer, answer(node, transfer, ticket).await);
            let mut answers = stream::iter(asked).map(ask).buffered(PROOFS_AT_ONCE);
            while let Some((row, transfer, answer)) = within(patience, answers.next()).await? {
                undecided = undecided.or(self.learn(row, &transfer, answer?, all, patience).await?);
            }
        }
        Ok(undecided)
    }

    async fn send(
        &mut self,
        node: &Client,
        all: &Nodes,
        payer: &Proved,
        mut steps: VecDeque<(usize, Step)>,
        patience: Duration,
    ) -> Result<()> {
        let (pipeline, mut sent, mut signed) = (node.pipeline(), VecDeque::new(), VecDeque::new());
        // The first goes alone. Until it is paid, the proof may be stale, and later rows may have been paid from outside.
        let (mut window, widest) = (1, widest_window(&payer.chain));
        let batch = BATCH.min(widest.div_ceil(2));
        // An earlier run's try may have been paid long ago, so new ones wait for a pass that begins with one.
        if let Some(first_new @ 1..) = steps.iter().position(|(_, step)| matches!(step, Step::New { .. })) {
            steps.truncate(first_new);
        }
        loop {
            while sent.len() < window {
                if signed.is_empty() {
                    // A try's life begins when it is signed, so none is signed for which the window has no room.
                    let count = steps.len().min(batch).min(widest - sent.len());
                    signed = self.sign(payer, steps.drain(..count))?.into();
                }
                let Some((row, next)) = signed.pop_front() else { break };
                sent.push_back((row, next.transfer, pipeline.submit(next)));
            }
            // From then on they go a batch at a time.
            window = if sent.len() + batch <= widest { widest } else { 0 };
            let Some((row, transfer, ticket)) = sent.pop_front() else { return Ok(()) };
            let answer = within(patience, answer(node, transfer, ticket)).await??;
            let is_paid = matches!(answer.outcome, Outcome::Finalized { .. });
            match self.learn(row, &transfer, answer, all, patience).await? {
                Some(undecided) => return Err(undecided.into()),
                None if is_paid => {}
                None => {
                    return Err(not_yet(
                        "a transfer has expired or lost its nonce to another, so it is signed again",
                    )
                    .into());
                }
            }
        }
    }

    /// The transfers for some steps, by nonce. The new ones are in the journal before this returns.
    fn sign(
        &mut self,
        payer: &Proved,
        steps: impl Iterator<Item = (usize, Step)>,
    ) -> Result<Vec<(usize, SignedTransfer)>> {
        let life = LIFE_SLOTS.max(LIFE.div_duration_f32(payer.chain.slot_duration()) as u32);
        let last_valid_slot = present_slot(&payer.chain, Some(payer.closed)) + life;
        let (chain, from) = (payer.chain.id(), payer.account.address);
        let (mut batch, mut rows, mut drafts) = (Vec::new(), Vec::new(), Vec::new());
        for (row, step) in steps {
            let order = &self.payroll.orders[row];
            let Terms { to, amount, tag } = order.terms;
            match step {
                Step::Again(signed) => batch.push((row, *signed)),
                Step::New { nonce, fee } => {
                    rows.push(row);
                    drafts.push((
                        order.id,
                        Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag },
                    ));
                }
            }
        }
        for (row, signed) in rows.into_iter().zip(self.signer.sign(&self.payer, &drafts)?) {
            self.payroll.add_try(row, signed);
            batch.push((row, signed));
        }
        batch.sort_by_key(|(_, signed)| signed.transfer.nonce);
        Ok(batch)
    }

    /// Returns the node's word, if that is all there is.
    async fn learn(
        &mut self,
        row: usize,
        transfer: &Transfer,
        answer: Settlement,
        all: &Nodes,
        patience: Duration,
    ) -> Result<Option<Error>> {
        if matches!(&answer.outcome, Outcome::Refused(it) if it.code == "tag_missing") {
            // A row is set aside only by a proof, which the next plan fetches.
            self.planner.payees.forget(transfer.to);
        }
        let is_decided = self.payroll.learn(row, transfer, &answer, all, patience).await?;
        self.progress.show(self.payroll.paid());
        Ok((!is_decided).then(|| match answer.outcome {
            // Whatever is wrong with this transfer, it will expire, and the next may do.
            Outcome::Refused(problem) => Error::Node(tessel_client::Problem { retry: true, ..problem }),
            _ => not_yet("a transfer is said to have expired, with no proof"),
        }))
    }
}

/// A node that calls the transfer lost is asked to prove it.
async fn answer(node: &Client, transfer: Transfer, ticket: Ticket) -> Result<Settlement, Error> {
    let outcome = ticket.settled().await?;
    let is_called_lost = matches!(&outcome, Outcome::Refused(it) if it.code == "nonce_used")
        || matches!(outcome, Outcome::Expired);
    let failure = if is_called_lost { node.failure(transfer, None).await.ok() } else { None };
    Ok(Settlement { outcome, failure })
}

async fn within<T>(patience: Duration, work: impl Future<Output = T>) -> Result<T, Error> {
    timeout(patience, work)
        .await
        .map_err(|_| not_yet("no receipt has come, so the node or the chain may have stalled"))
}

fn not_yet(why: &str) -> Error {
    Error::Undecided(why.into())
}

/// About what the chain can pay in half of a try's life. Else its own tries would expire, and be signed again.
fn widest_window(chain: &Chain) -> usize {
    const ROW_BYTES: u64 = 100;
    let slots = LIFE.as_millis() as u64 / chain.slot_ms() / 2;
    ((slots.max(1) * u64::from(chain.parameters().slot_bytes) / ROW_BYTES) as usize).clamp(1, WINDOW)
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{Parameters, fixture};

    use super::*;

    #[test]
    fn b1059_the_window_is_narrow_only_where_a_full_one_would_expire() {
        let widest = |slot_bytes| {
            let genesis = fixture::genesis_with(
                4,
                Parameters { slot_bytes, blocks_per_slot: 4, ..Parameters::DEFAULT },
            );
            widest_window(&Chain::new(genesis).unwrap())
        };
        assert_eq!([50_000, 2_000_000].map(widest), [3_500, WINDOW]);
    }
}
