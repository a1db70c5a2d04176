//! Whether a wallet covers a file of orders. If it did not, chance would choose who is paid.
//!
//! Only the chain knows which rows are paid already. So they are looked up, but no more of them than the verdict needs.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use itertools::Itertools;
use tessel_client::{Client, Error, Nodes, ORDERS_PER_RECORD, Order};
use tessel_protocol::{AccountProof, Fees, Hash, Policy, Serial, Settings};

use super::numbered::Rows;
use super::payees::Payees;
use super::plan::check_funds;
use crate::crossings::terms_of;
use crate::patience::{latest_proof, persist};
use crate::wallet::Signer;

const PAYEES_AT_ONCE: usize = 1_600;
const LOOK_UPS_AT_ONCE: usize = 64;
/// A block that has paid so many of those is fetched whole.
const HITS: usize = 4;

#[derive(Clone, Copy)]
pub struct Funds<'a> {
    pub rows: &'a Rows,
    pub signer: &'a Signer,
    pub nodes: &'a Nodes,
    pub patience: Duration,
}

pub struct Verdict {
    /// Of the rows that are not known to be paid.
    pub cost: u128,
    pub balance: u64,
    /// The unpaid rows that lack a tag which their payees require.
    pub untagged: Rows,
}

/// The wallet, as a node has proved it.
struct Wallet {
    balance: u64,
    reserve: Option<u64>,
    settings: Settings,
    fees: Fees,
    /// An error if the proof is too old to refuse anything by.
    recency: Result<(), Error>,
}

impl<'a> Funds<'a> {
    /// Counts a record for each page of numbers, though the wallet may have it already.
    pub async fn check(self) -> Result<Verdict> {
        let wallet = self.wallet(true).await?.context("the node says that the wallet was never paid")?;
        let Wallet { settings, fees, .. } = wallet;
        if !settings.policy.takes_orders {
            wallet.recency.clone()?;
        }
        ensure!(settings.policy.takes_orders, tessel_ledger::Refusal::NoOrders);
        let payees = self.payees().await?;
        let lacks_tag = |it: &Order| payees.lacks_tag(self.signer.account, terms_of(it));
        let spare = fees.pieces_paid_by(settings.fees).saturating_sub(settings.pieces);
        let mut pages = HashSet::new();
        let mut costs = self.costs(&payees, fees, |it| !lacks_tag(it));
        for (order, cost) in &mut costs {
            let buys = pages.insert(order.number / ORDERS_PER_RECORD) && pages.len() as u64 > spare;
            *cost += if buys { fees.record().into() } else { 0 };
        }
        let cost = self.check_rest(&wallet, &payees, costs).await?;
        let mut untagged = Rows::from_iter(self.rows.iter().copied().filter(|(_, it)| lacks_tag(it)));
        let mut used = HashSet::new();
        for some in untagged.chunks(LOOK_UPS_AT_ONCE).filter(|_| settings.orders > 0) {
            used.extend(self.used(some.iter().map(|(_, it)| it.number)).await?);
        }
        untagged.retain(|(_, it)| !used.contains(&it.number));
        Ok(Verdict { cost, balance: wallet.balance, untagged })
    }

    /// Fails only if the funds are surely short. A row that nodes refuse takes nothing from the others, so it is left
    /// out, as is one that alone is more than the wallet holds.
    pub async fn check_roughly(self) -> Result<()> {
        let is_in_doubt = |it: &Wallet| {
            let most = self
                .rows
                .iter()
                .map(|(_, order)| u128::from(order.amount) + u128::from(it.fees.with_opening()));
            it.settings.policy.takes_orders && !it.covers(most.sum())
        };
        if self.wallet(false).await?.filter(is_in_doubt).is_none() {
            return Ok(());
        }
        let Some(wallet) = self.wallet(true).await?.filter(is_in_doubt) else { return Ok(()) };
        let payees = self.payees().await?;
        let may_be_paid =
            |it: &Order| it.amount < wallet.balance && !payees.lacks_tag(self.signer.account, terms_of(it));
        self.check_rest(&wallet, &payees, self.costs(&payees, wallet.fees, may_be_paid)).await.map(drop)
    }

    /// A node that is behind may not have seen a top-up, so a verdict needs a second opinion.
    async fn wallet(self, asks_all: bool) -> Result<Option<Wallet>> {
        let Self { nodes, signer, .. } = self;
        let proof = match asks_all {
            true => latest_proof(nodes, signer.account, self.patience).await?,
            false => self.ask(|node| node.account_proof(signer.account)).await?,
        };
        let Some(AccountProof { account, settings, finality, .. }) = proof else { return Ok(None) };
        let chain = nodes.home().verifier().chain_in(finality.header.epoch())?;
        let (fees, recency) =
            (chain.fees(), nodes.home().check_current(chain.slot_of(finality.header.beat)).await);
        let reserve = signer.spending_key().map(|_| fees.reserve());
        let none = Settings {
            policy: Policy::default(),
            changes: 0,
            orders: 0,
            fees: 0,
            pieces: 0,
            used: Hash::ZERO,
        };
        Ok(Some(Wallet {
            balance: account.balance,
            reserve,
            settings: settings.unwrap_or(none),
            fees,
            recency,
        }))
    }

    async fn payees(self) -> Result<Payees> {
        let mut all = Payees::default();
        for some in
            self.rows.iter().map(|(_, it)| it.to.address).unique().collect_vec().chunks(PAYEES_AT_ONCE)
        {
            let look_up = async |node: &Client| {
                let mut payees = Payees::default();
                payees.look_up(node, some.iter().copied()).await.map(|()| payees)
            };
            all.take_in(self.ask(look_up).await?);
        }
        Ok(all)
    }

    /// Each row that `counts`, with its amount and the fees for itself and its payee's account.
    fn costs(self, payees: &Payees, fees: Fees, counts: impl Fn(&Order) -> bool) -> Vec<(Order, u128)> {
        let mut opened = HashSet::new();
        let price = |order: Order| {
            let opens = !payees.is_open(order.to.address) && opened.insert(order.to.address);
            (
                order,
                u128::from(order.amount) + u128::from(if opens { fees.with_opening() } else { fees.least }),
            )
        };
        self.rows.iter().map(|(_, order)| *order).filter(counts).map(price).collect()
    }

    /// Returns the cost of the rows that are not known to be paid, once the wallet covers that.
    async fn check_rest(self, wallet: &Wallet, payees: &Payees, costs: Vec<(Order, u128)>) -> Result<u128> {
        let mut rest: u128 = costs.iter().map(|(_, cost)| cost).sum();
        // A payee with no account has been paid nothing.
        let may_be_paid = Vec::from_iter(costs.iter().filter(|(it, _)| payees.is_open(it.to.address)));
        let mut unknown =
            HashMap::<u64, u128>::from_iter(may_be_paid.iter().map(|(it, cost)| (it.number, *cost)));
        let (mut numbers, mut found) = (may_be_paid.iter().map(|(it, _)| it.number), 0);
        let mut unpaid = rest - unknown.values().sum::<u128>();
        while !wallet.covers(rest) && wallet.covers(unpaid) && found < wallet.settings.orders {
            let some =
                numbers.by_ref().filter(|it| unknown.contains_key(it)).take(LOOK_UPS_AT_ONCE).collect_vec();
            for cost in self.used(some.iter().copied()).await?.iter().filter_map(|it| unknown.remove(it)) {
                (rest, found) = (rest - cost, found + 1);
            }
            unpaid += some.iter().filter_map(|it| unknown.remove(it)).sum::<u128>();
        }
        if !wallet.covers(rest) {
            wallet.recency.clone()?;
        }
        // The search ends early only if what it has found to be unpaid is too much already.
        let is_whole = unknown.is_empty() || found >= wallet.settings.orders;
        let checked = check_funds(rest, wallet.balance, wallet.reserve).map(|()| rest);
        if is_whole {
            checked
        } else {
            checked.with_context(|| format!("rows for at least {unpaid} are unpaid"))
        }
    }

    /// Those of these numbers that are used, and others from the same blocks.
    async fn used(self, numbers: impl Iterator<Item = u64>) -> Result<Vec<u64>> {
        let (nodes, account) = (self.nodes, self.signer.account);
        let look_up = async |node: &Client, number| match node.order(account, number).await {
            Err(Error::Node(problem)) if problem.code == "history_unavailable" => Ok(Some((number, None))),
            found => Ok(found?.map(|it| (number, Some(it.finality.header.height)))),
        };
        let asked = numbers.map(|number| self.ask(move |node| look_up(node, number)));
        let (mut used, heights): (Vec<_>, Vec<_>) = try_join_all(asked).await?.into_iter().flatten().unzip();
        for (height, _) in
            heights.into_iter().flatten().counts().into_iter().filter(|&(_, hits)| hits >= HITS)
        {
            let block = nodes.ask(self.deadline(), |node| node.block(height)).await.ok().flatten();
            let own = block.into_iter().flat_map(|it| it.transfers).filter(|it| it.from == account);
            used.extend(
                own.filter_map(
                    |it| if let Serial::Order(number) = it.serial() { Some(number) } else { None },
                ),
            );
        }
        Ok(used)
    }

    async fn ask<T, F: Future<Output = Result<T, Error>>>(
        self,
        question: impl Fn(&'a Client) -> F,
    ) -> Result<T, Error> {
        let deadline = self.deadline();
        persist(deadline, || self.nodes.ask(deadline, &question)).await
    }

    fn deadline(self) -> Instant {
        Instant::now() + self.patience
    }
}

impl Wallet {
    fn covers(&self, cost: u128) -> bool {
        check_funds(cost, self.balance, self.reserve).is_ok()
    }
}
