//! An account's transfers in a period, between its proved balances at both ends.

mod audit;
mod watch;

use std::num::NonZero;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use tessel_protocol::{Address, Chain, FinalityProof, Header, Height, Receipt, Time};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::branch::Mark;
use crate::feed::stall_time;
use crate::{
    Balances, Client, Entry, EntryBlock, EntryPage, Error, Neighbours, Period, Position, Problem, Utc,
};
use audit::Audit;
pub use audit::{Posting, Standing};
pub use watch::Watch;

/// How many pages may be on the way through their checks while the next is fetched.
const PAGES_AHEAD: usize = 8;
/// Fewer certificates than this are not worth a thread of their own.
const LEAST_BLOCKS_PER_THREAD: usize = 16;
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Every transfer that moved money to or from some accounts, in the blocks after `opening` and up to `closing`.
///
/// A node cannot leave one out unnoticed, unless it pays an account 0. If the period has not ended, it can stop at an old
/// block, so look at `closing.time`. That an address was never paid has no proof. If none of the client's nodes
/// shows otherwise, `closing.find` gives `None`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Statement {
    pub opening: Standing,
    /// Oldest first.
    pub postings: Vec<Posting>,
    pub closing: Standing,
}

/// Receipts, with their blocks' times, that other threads are verifying.
struct Checks(Vec<JoinHandle<Result<Timed, Error>>>);
type Timed = Vec<(Time, Receipt)>;

impl Client {
    /// An account's statement. The node must be a follower, an archive, or a devnet's.
    pub async fn statement(&self, address: Address, period: Period) -> Result<Statement, Error> {
        let mut postings = Vec::new();
        let [opening, closing] = self.read_statement(address, period, |it| postings.push(it)).await?;
        Ok(Statement { opening, postings, closing })
    }

    /// The same for one too long to hold, with its opening and closing balances. Each posting is verified before it is
    /// passed on, but the list is known to be whole only once this returns `Ok`.
    pub async fn read_statement(
        &self,
        address: Address,
        period: Period,
        mut post: impl FnMut(Posting),
    ) -> Result<[Standing; 2], Error> {
        let addresses = &[address];
        let now = self.latest_for(addresses, period).await?;
        let (after, to) = self.heights_of(period, &now).await?;
        let balances = async |height| match height == now.height {
            true => Ok(now.clone()),
            false => self.despite_lag(|| self.balances(addresses, Some(height))).await,
        };
        let (fetched, mut pages) = mpsc::channel(PAGES_AHEAD);
        let audit = async {
            let mut audit = Audit::new(addresses, balances(after).await?);
            while let Some(page) = pages.recv().await {
                Checks::done(page)
                    .await?
                    .try_for_each(|(time, receipt)| audit.add(time, receipt, &mut post))?;
            }
            Ok(audit)
        };
        let (audit, (), closing) =
            tokio::try_join!(audit, self.fetch_pages(address, after, to, fetched), balances(to))?;
        closing.check_absences(&now)?;
        if now.find(address).is_none() {
            self.others_balances(address).await.iter().try_for_each(|it| closing.check_absences(it))?;
        }
        Ok([audit.close(&closing)?, closing])
    }

    /// Up to [`MAX_ADDRESSES`](crate::MAX_ADDRESSES) accounts after the block at a height, or after the node's latest.
    pub async fn balances(&self, addresses: &[Address], height: Option<Height>) -> Result<Standing, Error> {
        let at = height.map(|height| format!("&height={height}")).unwrap_or_default();
        let balances = self.persist(&format!("/v1/balances?addresses={}{at}", list(addresses))).await?;
        let standing = self.check_balances(balances).await?;
        let is_asked = height.is_none_or(|height| height == standing.height);
        is_asked.then_some(standing).ok_or_else(|| Error::nonsense("it is about another block"))
    }

    /// The height of the last block before a time. `None` if the node says that it has no later one yet.
    pub async fn height_before(&self, time: Utc) -> Result<Option<Height>, Error> {
        let Neighbours { before, after } = self.persist(&format!("/v1/heights?time={time}")).await?;
        let Some((next_time, next)) = self.check_header(after).await? else { return Ok(None) };
        let last = self.check_header(before).await?;
        let height = last.as_ref().map_or(Height(0), |(_, header)| header.height);
        let is_between = last.is_none_or(|(last_time, _)| last_time < time.0) && time.0 <= next_time;
        (is_between && next.height == height + 1)
            .then_some(Some(height))
            .ok_or_else(|| Error::nonsense("the blocks are not those around that time"))
    }

    /// The node's latest balances. If the period's time has ended, they are from after that, as its last blocks are final
    /// only some time later. They are never from before its last height, since a later date is taken to follow them.
    async fn latest_for(&self, addresses: &[Address], period: Period) -> Result<Standing, Error> {
        let end = period.before.filter(|&end| period.to.is_none() && end <= Utc::now());
        loop {
            let latest = self.balances(addresses, None).await?;
            if period.to.is_some_and(|to| latest.height < to)
                && period.before.is_none_or(|it| latest.time < it.0)
            {
                return self.balances(addresses, period.to).await;
            }
            if end.is_none_or(|end| end.0 <= latest.time) {
                return Ok(latest);
            }
            if latest.time + stall_time(self.chain()) < Utc::now().0 {
                return Err(Error::Undecided(format!(
                    "the node's last block, at height {}, is from {}, before the period's end; ask another, or later",
                    latest.height,
                    Utc(latest.time)
                )));
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// The height before a period's first block, and that of its last.
    async fn heights_of(&self, period: Period, now: &Standing) -> Result<(Height, Height), Error> {
        let before = async |time: Option<Utc>| match time {
            Some(time) if time.0 <= now.time => {
                let denied = || Error::Node(Problem::new("not_found", "it denies its last block", true));
                self.despite_lag(|| async move { self.height_before(time).await?.ok_or_else(denied) })
                    .await
                    .map(Some)
            }
            Some(_) => Ok(Some(now.height)),
            None => Ok(None),
        };
        let to = period.to.into_iter().chain(before(period.before).await?).min().unwrap_or(now.height);
        let after = period.from.map(|from| from - 1).max(before(period.since).await?).unwrap_or_default();
        Ok((after.min(to), to))
    }

    async fn fetch_pages(
        &self,
        address: Address,
        after: Height,
        to: Height,
        pages: mpsc::Sender<Checks>,
    ) -> Result<(), Error> {
        let (from, mut next) = (after + 1, (after < to).then(|| Position::start_of(after + 1)));
        while let Some(cursor) = next {
            let path = format!("/v1/accounts/{address}/transfers?from={from}&to={to}&cursor={cursor}");
            let page: EntryPage = self.despite_lag(|| self.persist(&path)).await?;
            // A page that has no entry must at least be done with a block.
            let searched = if page.blocks.is_empty() { Position::end_of(cursor.height) } else { cursor };
            if page.next.is_some_and(|next| next <= searched || next.height > to) {
                return Err(Error::nonsense("its pages do not lead to the end"));
            }
            next = page.next;
            // Nobody receives only if the audit has failed, whose error then counts.
            _ = pages.send(self.check_blocks(page.blocks).await?).await;
        }
        Ok(())
    }

    /// Waits out a node that is busy, or limits this client's rate, since a long statement is many requests.
    async fn persist<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.heed(crate::endpoint::persist(|| self.endpoint().get(path)).await).await
    }

    /// For a question about blocks that the node has shown. Behind a load balancer, it may reach one that lacks them yet.
    async fn despite_lag<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + stall_time(self.chain());
        loop {
            match ask().await {
                Err(Error::Node(it)) if it.code == "not_found" && Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_AFTER).await
                }
                answer => return answer,
            }
        }
    }

    async fn check_header(&self, finality: Option<FinalityProof>) -> Result<Option<(Time, Header)>, Error> {
        let Some(mut finality) = finality else { return Ok(None) };
        let chain = self.complete(&mut finality).await?;
        self.verifier().finality(&finality)?;
        Ok(Some((chain.time_of(finality.header.beat), finality.header)))
    }

    async fn check_balances(&self, Balances { finality, accounts }: Balances) -> Result<Standing, Error> {
        let genesis = self.chain().genesis();
        match self.check_header(finality).await? {
            Some((time, header)) => Standing::new(Some(Mark::of(&header)), time, header.state, accounts),
            None => Standing::new(None, genesis.start, genesis.state, accounts),
        }
    }

    /// Certificates are most of the work, so each core checks a share of them together.
    async fn check_blocks(&self, mut blocks: Vec<EntryBlock>) -> Result<Checks, Error> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let most = blocks.len().div_ceil(cores).max(LEAST_BLOCKS_PER_THREAD);
        let mut shares: Vec<(Chain, Vec<EntryBlock>)> = Vec::new();
        if blocks.iter().any(|it| it.entries.is_empty()) {
            return Err(Error::nonsense("a block has no entry"));
        }
        let chains = self.complete_all(Vec::from_iter(blocks.iter_mut().map(|it| &mut it.finality))).await?;
        for (block, chain) in blocks.into_iter().zip(chains) {
            match shares.last_mut() {
                Some((its, share)) if its.epoch().number == chain.epoch().number && share.len() < most => {
                    share.push(block)
                }
                _ => shares.push((chain, vec![block])),
            }
        }
        Ok(Checks(
            shares.into_iter().map(|(chain, share)| spawn_blocking(move || verify(&chain, share))).collect(),
        ))
    }
}

impl Checks {
    async fn done(self) -> Result<impl Iterator<Item = (Time, Receipt)>, Error> {
        let shares = try_join_all(self.0).await.map_err(Error::unreachable)?;
        Ok(shares.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten())
    }
}

fn verify(chain: &Chain, blocks: Vec<EntryBlock>) -> Result<Timed, Error> {
    let (proofs, entries): (Vec<_>, Vec<_>) = blocks.into_iter().map(|it| (it.finality, it.entries)).unzip();
    let mut receipts = Vec::new();
    for (block, entries) in FinalityProof::verify_all(proofs, chain)?.into_iter().zip(entries) {
        for Entry { transfer, index, path } in entries {
            let receipt = Receipt::new(transfer, index, path, block.shared());
            receipt.verify_with(chain, &block)?;
            receipts.push((chain.time_of(block.header.beat), receipt));
        }
    }
    Ok(receipts)
}

fn list(addresses: &[Address]) -> String {
    Vec::from_iter(addresses.iter().map(Address::to_string)).join(",")
}
