//! What to send next, as of one proof of the payer's account.

use std::cmp::Reverse;
use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tessel_client::{Client, Error, MAX_ADDRESSES, Nodes, Problem};
use tessel_protocol::{Account, Address, Chain, Header, Height, SignedTransfer, Slot, Transfer};

use super::payroll::Payroll;
use crate::fees;

/// For so long after a payroll has filled a block, a node may advise a higher fee for that reason alone.
const ECHO_SLOTS: u32 = 5;

/// The payer's account, as a node has proved it.
pub struct Proved {
    pub account: Account,
    /// In the epoch of that proof.
    pub chain: Chain,
    /// No later block can be of this slot or an earlier one.
    pub closed: Slot,
    height: Height,
}

pub enum Step {
    /// A try that may still be paid.
    Again(Box<SignedTransfer>),
    New {
        nonce: u64,
        fee: u64,
    },
}

pub struct Plan {
    /// Rows, with the payer's next nonces and no gap. Any others wait for the next plan.
    pub steps: VecDeque<(usize, Step)>,
    /// Of all that is left to pay, with its fees.
    pub cost: u128,
}

pub struct Planner {
    max_fee: Option<u64>,
    /// The payees that are proved to have accounts.
    open: HashSet<Address>,
    /// Those that were said to have none, since the last plan and at this nonce of the payer's. So a long look-up that is
    /// cut short goes on at the next node.
    absent: (u64, HashSet<Address>),
}

impl Proved {
    pub async fn at(node: &Client, address: Address) -> Result<Self, Error> {
        let Some(proof) = node.account_proof(address).await? else {
            let account = Account { address, balance: 0, nonce: 0 };
            return Ok(Self { account, chain: node.chain_in(0).await?, closed: Slot(0), height: Height(0) });
        };
        let chain = node.chain_in(proof.finality.header.epoch()).await?;
        let Header { beat, height, .. } = proof.finality.header;
        Ok(Self { account: proof.account, closed: chain.slot_closed_by(beat), height, chain })
    }

    /// A proof that is as late as any that the nodes have given, unless those that had one stop answering.
    pub async fn latest(nodes: &Nodes, address: Address, deadline: Instant) -> Option<Self> {
        const PATIENCE: Duration = Duration::from_secs(4);
        let height = nodes.freshest_first(address, deadline).await.1?;
        let as_late = async |node| match Self::at(node, address).await? {
            proved if proved.height >= height => Ok(proved),
            _ => Err(Error::Node(Problem::new("catching_up", "it is behind another node", true))),
        };
        nodes.ask(deadline.min(Instant::now() + PATIENCE), as_late).await.ok()
    }

    /// Whether the payer's account, or the fees, have changed since.
    pub fn is_outdated_by(&self, other: &Self) -> bool {
        self.height < other.height && (self.account, self.chain.fees()) != (other.account, other.chain.fees())
    }
}

impl Planner {
    pub fn new(max_fee: Option<u64>) -> Self {
        Self { max_fee, open: HashSet::new(), absent: Default::default() }
    }

    /// Fails unless the payer can afford all that is left.
    pub async fn plan(&mut self, node: &Client, payroll: &mut Payroll<'_>, payer: &Proved) -> Result<Plan> {
        let fresh =
            Vec::from_iter(payroll.unpaid().filter(|(_, tries)| tries.is_empty()).map(|(row, _)| row));
        let orders = payroll.orders;
        let terms = |row: usize| orders[row].terms;
        if self.absent.0 != payer.account.nonce {
            self.absent = (payer.account.nonce, HashSet::new());
        }
        self.look_up(node, fresh.iter().map(|&row| terms(row).to).collect()).await?;
        let (least, most) = (payer.chain.fees(), fees::ceiling(&payer.chain, self.max_fee));
        let asked = node.endpoint().status().await?.fee_now.min(payroll.bid.unwrap_or(most)).min(most);
        if payroll.bid.is_none()
            && let Some((epoch, beat, Reverse(paid))) = payroll.last_paid
            && asked > least.least.max(paid)
            && payer.closed < node.chain_in(epoch).await?.slot_of(beat) + ECHO_SLOTS
        {
            let why = "waiting a few slots, since it may be this file's own rows that have raised the fee";
            return Err(Error::Undecided(why.into()).into());
        }
        payroll.bid = Some(asked);
        self.absent.1.clear();

        let (mut live, mut cost) = (Vec::new(), 0);
        for (row, tries) in payroll.unpaid() {
            let unused =
                tries.iter().map(|it| it.signed).filter(|it| it.transfer.nonce >= payer.account.nonce);
            let Some(best) = unused.max_by_key(|it| (it.transfer.fee <= most, it.transfer.fee)) else {
                continue;
            };
            let Transfer { amount, fee, nonce, last_valid_slot, .. } = best.transfer;
            ensure!(
                fee <= most,
                "line {} was signed earlier with a fee of {fee}, over --max-fee; allow that, or wait until slot \
                 {last_valid_slot} has passed",
                payroll.orders[row].line
            );
            cost += u128::from(amount) + u128::from(fee);
            // Of tries with different nonces, another may be paid or on its way. The row waits until one is left.
            live.extend(tries.iter().all(|it| it.signed.transfer.nonce == nonce).then_some((row, best)));
        }
        live.sort_by_key(|(_, signed)| signed.transfer.nonce);
        live.dedup_by_key(|(_, signed)| signed.transfer.nonce);
        // A payee's further rows wait until its account is open, so that only one burns the fee for that.
        let (mut opening, mut new) =
            (HashSet::<Address>::from_iter(live.iter().map(|(_, it)| it.transfer.to)), Vec::new());
        for row in fresh {
            let is_open = self.open.contains(&terms(row).to);
            let opens = !is_open && opening.insert(terms(row).to);
            let fee = asked.max(if opens { least.with_opening() } else { least.least });
            ensure!(fee <= most, "line {} needs a fee of {fee}, over --max-fee", payroll.orders[row].line);
            cost += u128::from(terms(row).amount) + u128::from(fee);
            new.extend((is_open || opens).then_some((row, fee)));
        }
        let balance = payer.account.balance;
        ensure!(
            cost <= balance.into(),
            "what is to be paid costs {cost} with its fees, and the wallet holds {balance}"
        );

        let (mut live, mut new) = (live.into_iter().peekable(), new.into_iter());
        let step = |nonce| match live.next_if(|(_, signed)| signed.transfer.nonce == nonce) {
            Some((row, signed)) => Some((row, Step::Again(signed.into()))),
            None => new.next().map(|(row, fee)| (row, Step::New { nonce, fee })),
        };
        Ok(Plan { steps: (payer.account.nonce..).map_while(step).collect(), cost })
    }

    async fn look_up(&mut self, node: &Client, payees: HashSet<Address>) -> Result<(), Error> {
        const AT_ONCE: usize = 16;
        let unknown =
            Vec::from_iter(payees.difference(&self.open).filter(|it| !self.absent.1.contains(it)).copied());
        // Each on a task, so that the proofs are read on all cores.
        let ask = |some: &[Address]| {
            let (node, some) = (node.clone(), some.to_vec());
            tokio::spawn(async move {
                let standing = node.balances(&some, None).await?;
                Ok::<(Vec<_>, Vec<_>), Error>(some.iter().partition(|&&payee| standing.find(payee).is_some()))
            })
        };
        let mut answers = stream::iter(unknown.chunks(MAX_ADDRESSES)).map(ask).buffer_unordered(AT_ONCE);
        while let Some(answer) =
            answers.try_next().await.map_err(|error| Error::Unreachable(error.to_string()))?
        {
            let (open, absent): (Vec<Address>, Vec<Address>) = answer?;
            self.open.extend(open);
            self.absent.1.extend(absent);
        }
        Ok(())
    }
}
