//! Whether a wallet covers a file of orders. If it did not, chance would choose who is paid.
//!
//! Only the chain knows which rows are paid already. So they are looked up, but no more of them than the verdict needs.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use itertools::Itertools;
use tessel_client::{Client, Error, Nodes, ORDERS_PER_RECORD, Order};
use tessel_protocol::{AccountProof, Fees, Hash, Policy, Serial, Settings};
use tokio::time::timeout_at;

use super::numbered::Rows;
use super::payees::{Payees, TAG_MISSING};
use super::plan::check_funds;
use crate::crossings::terms_of;
use crate::patience::persist;
use crate::wallet::Signer;

const PAYEES_AT_ONCE: usize = 1_600;
const LOOK_UPS_AT_ONCE: usize = 64;
/// A block that has paid so many of those is fetched whole.
const HITS: usize = 4;
/// A file that is paid in part is held up for no more than this part of the patience.
const RERUNS_SHARE: u32 = 6;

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
    /// The unpaid rows that would be refused, each with its line, its number and the reason.
    pub refused: Vec<(usize, u64, &'static str)>,
}

/// The wallet, as a node has proved it.
struct Wallet {
    balance: u64,
    reserve: Option<u64>,
    settings: Settings,
    fees: Fees,
}

impl<'a> Funds<'a> {
    /// Counts a record for each page of numbers, though the wallet may have it already.
    pub async fn check(self, max_fee: Option<u64>) -> Result<Verdict> {
        let wallet = self.wallet().await?.context("the node says that the wallet was never paid")?;
        let Wallet { settings, fees, .. } = wallet;
        ensure!(settings.policy.takes_orders, tessel_ledger::Refusal::NoOrders);
        check_key(self.signer, settings.policy)?;
        let payees = self.payees().await?;
        let refusal = |it: &Order| {
            let fee = if payees.is_open(it.to.address) { fees.least } else { fees.with_opening() };
            let is_dear = max_fee.is_some_and(|most| fee > most);
            let lacks_tag = payees.lacks_tag(self.signer.account, terms_of(it));
            lacks_tag.then_some(TAG_MISSING).or(is_dear.then_some("it needs a fee above --max-fee"))
        };
        let spare = fees.pieces_paid_by(settings.fees).saturating_sub(settings.pieces);
        let mut pages = HashSet::new();
        let mut costs = self.costs(&payees, fees, |it| refusal(it).is_none());
        for (order, cost) in &mut costs {
            let buys = pages.insert(order.number / ORDERS_PER_RECORD) && pages.len() as u64 > spare;
            *cost += if buys { fees.record().into() } else { 0 };
        }
        let cost = self.check_rest(&wallet, costs, None).await?.expect("the search had no limit");
        let mut refused =
            Vec::from_iter(self.rows.iter().filter_map(|(line, it)| Some((*line, it.number, refusal(it)?))));
        let mut used = HashSet::new();
        for some in refused.chunks(LOOK_UPS_AT_ONCE).filter(|_| settings.orders > 0) {
            used.extend(self.used(some.iter().map(|(_, number, _)| *number)).await?);
        }
        refused.retain(|(_, number, _)| !used.contains(number));
        Ok(Verdict { cost, balance: wallet.balance, refused })
    }

    /// Fails only if the funds are surely short. A row that nodes refuse takes nothing from the others, so it is left
    /// out, as is one that alone is more than the wallet holds.
    ///
    /// Returns `false` if some rows are paid already, and there was no time to learn which.
    pub async fn check_roughly(self) -> Result<bool> {
        let is_in_doubt = |it: &Wallet| {
            let most = self
                .rows
                .iter()
                .map(|(_, order)| u128::from(order.amount) + u128::from(it.fees.with_opening()));
            it.settings.policy.takes_orders && !it.covers(most.sum())
        };
        let Some(wallet) = self.wallet().await?.filter(is_in_doubt) else { return Ok(true) };
        let payees = self.payees().await?;
        let may_be_paid =
            |it: &Order| it.amount < wallet.balance && !payees.lacks_tag(self.signer.account, terms_of(it));
        let (costs, limit) = (self.costs(&payees, wallet.fees, may_be_paid), self.patience / RERUNS_SHARE);
        Ok(self.check_rest(&wallet, costs, Some(Instant::now() + limit)).await?.is_some())
    }

    /// A node that is behind may have missed a top-up or a payment. So all are asked, until the best is seen to keep up.
    async fn wallet(self) -> Result<Option<Wallet>> {
        let (Self { nodes, signer, .. }, deadline, first) = (self, self.deadline(), OnceLock::new());
        let current = || async {
            let Some(proof) = nodes.latest_proof(signer.account, deadline).await? else { return Ok(None) };
            let header = &proof.finality.header;
            let chain = nodes.home().verifier().chain_in(header.epoch())?;
            if header.height <= *first.get_or_init(|| header.height) {
                nodes.home().check_current(chain.slot_of(header.beat)).await?;
            }
            Ok(Some((proof, chain.fees())))
        };
        let Some((AccountProof { account, settings, .. }, fees)) = persist(deadline, current).await? else {
            return Ok(None);
        };
        let reserve = signer.spending_key().map(|_| fees.reserve());
        let none = Settings {
            policy: Policy::default(),
            changes: 0,
            orders: 0,
            fees: 0,
            pieces: 0,
            used: Hash::ZERO,
        };
        Ok(Some(Wallet { balance: account.balance, reserve, settings: settings.unwrap_or(none), fees }))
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
    ///
    /// Once one is known to be paid, it is too late for all or none, and the search gives up at `limit`.
    async fn check_rest(
        self,
        wallet: &Wallet,
        costs: Vec<(Order, u128)>,
        limit: Option<Instant>,
    ) -> Result<Option<u128>> {
        let mut unknown = HashMap::<u64, u128>::from_iter(costs.iter().map(|(it, cost)| (it.number, *cost)));
        // From all over the file, and few at first, so that any part that is paid is met soon.
        let mut numbers =
            (0..costs.len()).sorted_by_key(|row| row.reverse_bits()).map(|row| costs[row].0.number);
        let (mut rest, mut unpaid, mut found, mut at_once) = (unknown.values().sum::<u128>(), 0, 0, HITS);
        while !wallet.covers(rest) && wallet.covers(unpaid) && found < wallet.settings.orders {
            let some = numbers.by_ref().filter(|it| unknown.contains_key(it)).take(at_once).collect_vec();
            let look_up = self.used(some.iter().copied());
            let used = match limit.filter(|_| found > 0) {
                Some(limit) => match timeout_at(limit.into(), look_up).await {
                    Ok(used) => used?,
                    Err(_) => return Ok(None),
                },
                None => look_up.await?,
            };
            for cost in used.iter().filter_map(|it| unknown.remove(it)) {
                (rest, found) = (rest - cost, found + 1);
            }
            unpaid += some.iter().filter_map(|it| unknown.remove(it)).sum::<u128>();
            at_once = LOOK_UPS_AT_ONCE.min(2 * at_once);
        }
        // The search ends early only if what it has found to be unpaid is too much already.
        let is_whole = unknown.is_empty() || found >= wallet.settings.orders;
        let checked = check_funds(rest, wallet.balance, wallet.reserve).map(|()| Some(rest));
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

pub fn check_key(signer: &Signer, policy: Policy) -> Result<()> {
    let is_allowed = signer.spending_key().is_none_or(|key| policy.spending_key == Some(key));
    ensure!(is_allowed, tessel_ledger::Refusal::NotSpendingKey);
    Ok(())
}

impl Wallet {
    fn covers(&self, cost: u128) -> bool {
        check_funds(cost, self.balance, self.reserve).is_ok()
    }
}
