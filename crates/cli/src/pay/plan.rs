//! What to send next, as of one proof of the payer's account.

use std::cmp::Reverse;
use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tessel_client::{Client, Error, Nodes, Problem};
use tessel_protocol::{Account, Address, Chain, Header, Height, SignedTransfer, Slot, Transfer};

use super::payees::{Payees, TAG_MISSING};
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
    has_spending_key: bool,
    pub payees: Payees,
    /// The payer's, when payees were last found to have no accounts.
    nonce: u64,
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
    pub fn new(max_fee: Option<u64>, has_spending_key: bool) -> Self {
        Self { max_fee, has_spending_key, payees: Payees::default(), nonce: 0 }
    }

    /// Sets aside the rows that nodes would refuse, and fails unless the payer can afford all the others.
    ///
    /// Another row may take the nonce of such a row's try, since only one of the two can be paid.
    pub async fn plan(&mut self, node: &Client, payroll: &mut Payroll<'_>, payer: &Proved) -> Result<Plan> {
        let orders = payroll.orders;
        let terms = |row: usize| orders[row].terms;
        if std::mem::replace(&mut self.nonce, payer.account.nonce) != payer.account.nonce {
            self.payees.forget_absent();
        }
        self.payees.look_up(node, payroll.unpaid().map(|(row, _)| terms(row).to)).await?;
        let untagged =
            payroll.unpaid().filter(|&(row, _)| self.payees.lacks_tag(payer.account.address, terms(row)));
        payroll.refused = untagged.map(|(row, _)| (row, TAG_MISSING.into())).collect();
        let fresh =
            Vec::from_iter(payroll.payable().filter(|(_, tries)| tries.is_empty()).map(|(row, _)| row));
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
        self.payees.forget_absent();

        let (mut live, mut cost) = (Vec::new(), 0);
        for (row, tries) in payroll.payable() {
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
            let is_open = self.payees.is_open(terms(row).to);
            let opens = !is_open && !opening.contains(&terms(row).to);
            let fee = asked.max(if opens { least.with_opening() } else { least.least });
            if fee > most {
                payroll.refused.insert(row, format!("it needs a fee of {fee}, over --max-fee"));
                continue;
            }
            opening.extend(opens.then_some(terms(row).to));
            cost += u128::from(terms(row).amount) + u128::from(fee);
            new.extend((is_open || opens).then_some((row, fee)));
        }
        if cost > 0 {
            check_funds(cost, payer.account.balance, self.has_spending_key.then(|| least.reserve()))?;
        }

        let (mut live, mut new) = (live.into_iter().peekable(), new.into_iter());
        let step = |nonce| match live.next_if(|(_, signed)| signed.transfer.nonce == nonce) {
            Some((row, signed)) => Some((row, Step::Again(signed.into()))),
            None => new.next().map(|(row, fee)| (row, Step::New { nonce, fee })),
        };
        Ok(Plan { steps: (payer.account.nonce..).map_while(step).collect(), cost })
    }
}

/// A spending key must leave the `reserve`.
pub fn check_funds(cost: u128, balance: u64, reserve: Option<u64>) -> Result<()> {
    ensure!(
        cost <= balance.saturating_sub(reserve.unwrap_or(0)).into(),
        "what is to be paid costs {cost} with its fees, and the wallet holds {balance}{}; add funds, or leave rows out",
        reserve.map(|it| format!(", of which a spending key must leave {it}")).unwrap_or_default()
    );
    Ok(())
}
