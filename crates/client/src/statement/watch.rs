//! Follows a few accounts, and not the whole chain.

use std::cmp::max_by_key;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::{FutureExt, join_all};
use reqwest::Method;
use tessel_protocol::{Address, Chain, Cursor, Height, SeenFork};
use tokio::time::{sleep, timeout};

use super::{Audit, Standing, Statement, list};
use crate::branch::Mark;
use crate::doubts::noted_forks;
use crate::endpoint::Lines;
use crate::feed::{stall, stall_time};
use crate::link::Link;
use crate::lookout::{Lookout, grace};
use crate::panel::TURN;
use crate::parting::is_spent;
use crate::resumable::Resumable;
use crate::{AccountUpdate, Client, Error, Feed, Period, READY_WITHIN_SLOTS, Utc};

const LEAST_INQUIRY: Duration = Duration::from_secs(2);
/// A node that is well ends a statement with its first block after this long.
const STATEMENT_INTERVAL: Duration = Duration::from_secs(5);
/// A node that brings so many in a statement's usual time is at work on a long one.
const BRISK_POSTINGS: usize = 500;

fn inquiry_time(chain: &Chain) -> Duration {
    chain.slot_duration().max(LEAST_INQUIRY)
}

/// As long as a node that is ready may have had no block.
fn lately(chain: &Chain) -> Duration {
    READY_WITHIN_SLOTS * inquiry_time(chain)
}

/// Whether a node has a block after this height, and keeps past balances. With no height, whether it is up to date.
async fn can_go_on(node: &Client, addresses: &[Address], after: Option<Height>) -> bool {
    let Ok(latest) = node.balances(addresses, None).await else { return false };
    match after {
        Some(height) => latest.height > height && node.balances(addresses, after).await.is_ok(),
        None => latest.time + lately(node.chain()) >= Utc::now().0,
    }
}

/// The transfers of some accounts as they become final, in statements that follow one another with no gap.
pub struct Watch {
    watching: Resumable<Box<Watching>, Result<Statement, Error>>,
    lookout: Lookout,
}

struct Watching {
    nodes: Vec<Client>,
    serving: usize,
    /// How long the serving node has taken over statements that were stale when they came.
    lagged: Duration,
    /// Statements that were not finished in time, since the last that was. Each gives the next more time.
    overruns: u32,
    addresses: Vec<Address>,
    /// Where the watch starts, once that is known.
    after: Option<Height>,
    /// When all nodes are next asked for the accounts that are said not to exist.
    next_inquiry: Instant,
    /// The nodes that let their last inquiry pass.
    silent: Vec<usize>,
    /// What the others showed in the last inquiry before a statement.
    shown: Vec<(usize, Standing)>,
    /// The close of the last statement.
    standing: Option<Standing>,
    link: Option<Link>,
    lookout: Lookout,
    fork: Option<Error>,
}

impl Watch {
    pub(crate) fn new(nodes: Vec<Client>, addresses: &[Address], after: Option<Height>) -> Self {
        let lookout = Lookout::new(&nodes, grace(nodes[0].chain()));
        let watching = Watching {
            lookout: lookout.clone(),
            serving: 0,
            lagged: Duration::ZERO,
            overruns: 0,
            addresses: addresses.into(),
            after,
            next_inquiry: Instant::now() + lately(nodes[0].chain()),
            silent: Vec::new(),
            shown: Vec::new(),
            standing: None,
            link: None,
            fork: None,
            nodes,
        };
        Self { watching: Resumable::new(watching.into()), lookout }
    }

    /// Waits for the next statement, of which one comes every few seconds even if it is empty. The first is empty, and
    /// says where the watch starts. To resume in another program, keep the `closing.height` of the last.
    ///
    /// If a node has denied an account, its transfers come late, in a statement that opens and closes at one height.
    ///
    /// After an error, the next call turns to another node, with no gap or repeat. The other nodes are asked before any
    /// transfer is returned, as by [`Feed::next`](crate::Feed::next). [`Error::Forked`] and [`Error::Diverged`] are final.
    /// A call may be dropped, and the next goes on with it.
    pub async fn next(&mut self) -> Result<Statement, Error> {
        let call = |mut watching: Box<Watching>| async move {
            let statement = watching.next().await;
            (watching, statement)
        };
        self.watching.call(call).await.1
    }

    /// As [`Feed::unheard`](crate::Feed::unheard).
    pub fn unheard(&self) -> Vec<(String, Error)> {
        self.lookout.unheard()
    }
}

impl Watching {
    async fn next(&mut self) -> Result<Statement, Error> {
        self.fork.clone().map_or(Ok(()), Err)?;
        let (began, alarm) = (Instant::now(), self.lookout.alarm());
        let read = tokio::select! {
            biased;
            evidence = alarm => Err(Error::Forked(evidence.into())),
            read = self.read_unless_forked() => read,
        };
        match &read {
            Ok(statement) => self.note_pace(&statement.closing, began.elapsed()),
            Err(fork @ (Error::Forked(_) | Error::Diverged)) => self.fork = Some(fork.clone()),
            Err(error) => {
                // The fault may be with the node that gave the opening.
                if matches!(error, Error::Omitted(_)) {
                    self.next_inquiry = Instant::now();
                }
                self.change_node()
            }
        }
        if let Err(Error::Forked(evidence)) = &read {
            self.lookout.tell_all(evidence).await;
        }
        read
    }

    /// Fails unless the fork, which is near this height, is spent. A feed finds the culprits, and learns that on the way.
    async fn check_spent(&mut self, fork: SeenFork, height: Height) -> Result<(), Error> {
        let verifier = self.nodes[0].verifier().clone();
        verifier.remember(&fork, None);
        let cursor = Cursor { height, forks: vec![fork.clone()], ..Cursor::genesis(verifier.chain()) };
        let mut nodes = self.nodes.clone();
        nodes.rotate_left(self.serving);
        if !is_spent(&verifier.latest(), &fork)
            && let Err(proved @ Error::Forked(_)) = Feed::new(nodes, cursor).next().await
        {
            return Err(proved);
        }
        if is_spent(&verifier.latest(), &fork) { Ok(()) } else { Err(Error::Diverged) }
    }

    /// While the watch is behind the clock the nodes take turns, so none can hold it back by doling out true statements.
    fn note_pace(&mut self, closing: &Standing, took: Duration) {
        let turn = stall_time(self.nodes[0].chain());
        self.lagged = if closing.time + turn < Utc::now().0 { self.lagged + took } else { Duration::ZERO };
        if self.lagged > turn && self.nodes.len() > 1 {
            self.change_node();
        }
    }

    fn change_node(&mut self) {
        (self.serving, self.lagged, self.link) =
            ((self.serving + 1) % self.nodes.len(), Duration::ZERO, None);
    }

    /// The stream is put back only with a statement, so a call that fails or is dropped leaves none half read.
    async fn read_unless_forked(&mut self) -> Result<Statement, Error> {
        if self.standing.is_none() {
            for note in noted_forks(&self.nodes, &[], None).await? {
                self.check_spent(note.fork, self.after.unwrap_or_default()).await?;
            }
        }
        let inquiry = self.next_inquiry;
        let (statement, mut link) = self.read_at_any().await?;
        // A program that resumes after these balances never learns of an earlier payment to an account that they deny.
        let denies = self.nodes.len() > 1
            && link.is_some()
            && self.addresses.iter().any(|&it| statement.closing.find(it).is_none());
        if let Some(mark) = statement.closing.mark {
            self.lookout.pass(mark);
            // An inquiry may have come upon another branch.
            if denies || !statement.postings.is_empty() || self.next_inquiry != inquiry {
                match &mut link {
                    Some(link) if self.lookout.covers(self.serving, link, mark) => {}
                    Some(link) => link.clear(self.ask_others(mark, denies)).await?,
                    None => self.ask_others(mark, denies).await?,
                }
                self.lookout.retrace(self.serving).await?;
                if let Some(fork) = self.lookout.rival(mark).await {
                    self.check_spent(fork, mark.height - 1).await?;
                }
            }
        }
        if denies {
            self.shown.iter().try_for_each(|(_, other)| statement.closing.check_absences(other))?;
        }
        self.after.get_or_insert(statement.opening.height);
        (self.standing, self.link, self.overruns) = (Some(statement.closing.clone()), link, 0);
        Ok(statement)
    }

    /// Leaves a node that is late for one that has more to tell. The only node is never left.
    async fn read_at_any(&mut self) -> Result<(Statement, Option<Link>), Error> {
        loop {
            let (node, postings) = (self.nodes[self.serving].clone(), Arc::new(AtomicUsize::new(0)));
            if self.nodes.len() == 1 {
                return self.read(node, &postings).await;
            }
            let successor = self.successor(Arc::clone(&postings));
            // Longer than a node that merely has no block takes to say why.
            let patience = (2 + self.overruns) * stall_time(node.chain());
            let next = tokio::select! {
                biased;
                read = self.read(node, &postings) => return read,
                next = timeout(patience, successor) => next,
            };
            self.overruns += 1;
            let next = next.map_err(|_| Error::Unreachable("it does not finish a statement".into()))?;
            (self.serving, self.lagged, self.link) = (next, Duration::ZERO, None);
        }
    }

    /// Once a statement is overdue and not coming fast, the next of the other nodes that can go on with the watch.
    fn successor(&self, postings: Arc<AtomicUsize>) -> impl Future<Output = usize> + use<> {
        let (nodes, addresses, serving) = (self.nodes.clone(), self.addresses.clone(), self.serving);
        let reached = self.standing.as_ref().map(|it| it.height).or(self.after);
        let wait = inquiry_time(nodes[0].chain());
        // The first statement needs no new block. A long one must in the end get the time that it takes.
        let due = wait + if self.standing.is_some() { STATEMENT_INTERVAL + wait } else { TURN };
        let due = due.saturating_mul(2u32.saturating_pow(self.overruns / nodes.len() as u32));
        async move {
            let probe = |step: usize| {
                let node = (serving + step) % nodes.len();
                timeout(wait, can_go_on(&nodes[node], &addresses, reached))
                    .map(move |it| it.ok()?.then_some(node))
            };
            sleep(due).await;
            while postings.swap(0, Relaxed) >= BRISK_POSTINGS {
                sleep(due).await;
            }
            loop {
                match join_all(Vec::from_iter((1..nodes.len()).map(probe))).await.into_iter().flatten().next()
                {
                    Some(node) => return node,
                    None => sleep(wait).await,
                }
            }
        }
    }

    async fn ask_others(&mut self, mark: Mark, for_balances: bool) -> Result<(), Error> {
        self.lookout.ask(self.serving, Some(mark)).await?;
        if for_balances {
            self.shown = self.inquire_without(self.silent.clone(), None).await;
        }
        Ok(())
    }

    /// The balances of those nodes that give any within a slot.
    async fn inquire(&mut self, height: Option<Height>) -> Vec<(usize, Standing)> {
        self.inquire_without(Vec::new(), height).await
    }

    /// To wait for a silent node at each statement would keep the watch ever further behind.
    async fn inquire_without(
        &mut self,
        mut silent: Vec<usize>,
        height: Option<Height>,
    ) -> Vec<(usize, Standing)> {
        let (wait, nodes, addresses) = (inquiry_time(self.nodes[0].chain()), &self.nodes, &self.addresses);
        let asked = Vec::from_iter((0..nodes.len()).filter(|node| !silent.contains(node)));
        let ask =
            |node: usize| async move { (node, timeout(wait, nodes[node].balances(addresses, height)).await) };
        let answers = join_all(Vec::from_iter(asked.into_iter().map(ask))).await;
        silent.extend(answers.iter().filter(|(_, it)| it.is_err()).map(|(node, _)| node));
        self.silent = silent;
        answers.into_iter().filter_map(|(node, it)| Some((node, it.ok()?.ok()?))).collect()
    }

    /// The latest balances of any node. From old ones, payments of the past would come as new.
    async fn present(&mut self, node: &Client) -> Result<Standing, Error> {
        let first = node.balances(&self.addresses, None).await?;
        let others = if self.nodes.len() > 1 { self.inquire(None).await } else { Vec::new() };
        let latest = others.into_iter().fold(first, |one, (_, other)| max_by_key(one, other, |it| it.height));
        if latest.time + lately(node.chain()) < Utc::now().0 {
            return Err(Error::Undecided(format!(
                "the last block, at height {}, is from {}; ask another node, or say at which height to start",
                latest.height,
                Utc(latest.time)
            )));
        }
        Ok(latest)
    }

    /// That an address was never paid has no proof, so every node gets to say otherwise. Returns what such an account
    /// has done since the watch began, and goes on at the node that showed it.
    async fn recover_denied(&mut self, opening: &Standing) -> Option<Statement> {
        let denied = Vec::from_iter(self.addresses.iter().copied().filter(|&it| opening.find(it).is_none()));
        if denied.is_empty() || Instant::now() < self.next_inquiry {
            return None;
        }
        self.next_inquiry = Instant::now() + lately(self.nodes[0].chain());
        let period = Period { from: Some(self.after? + 1), to: Some(opening.height), ..Period::default() };
        for (node, shown) in self.inquire(Some(opening.height)).await {
            let found = denied.iter().find(|&&it| shown.mark == opening.mark && shown.find(it).is_some());
            let Some(&address) = found else { continue };
            let mut late = Statement {
                opening: opening.clone(),
                postings: Vec::new(),
                closing: opening.with(address, &shown),
            };
            if self.after != Some(opening.height) {
                match self.nodes[node].statement(address, period).await {
                    Ok(its) if its.closing.mark == opening.mark && its.closing.find(address).is_some() => {
                        late.postings = its.postings
                    }
                    _ => continue,
                }
            }
            // More may have been denied.
            (self.serving, self.next_inquiry) = (node, Instant::now());
            return Some(late);
        }
        None
    }

    async fn read(&mut self, node: Client, count: &AtomicUsize) -> Result<(Statement, Option<Link>), Error> {
        let Some(opening) = self.standing.clone() else {
            let start = match self.after {
                Some(_) => node.balances(&self.addresses, self.after).await?,
                None => self.present(&node).await?,
            };
            return Ok((Statement { opening: start.clone(), postings: Vec::new(), closing: start }, None));
        };
        if let Some(late) = self.recover_denied(&opening).await {
            return Ok((late, None));
        }
        let after = opening.height;
        let mut link = match self.link.take() {
            Some(link) => link,
            None => {
                let path = format!("/v1/feed/accounts?addresses={}&after={after}", list(&self.addresses));
                Link::new(Lines::new(
                    node.endpoint().success(node.endpoint().request(Method::GET, &path)).await?,
                ))
            }
        };
        let (mut audit, mut postings, mut heard) =
            (Audit::new(&self.addresses, opening), Vec::new(), Instant::now());
        loop {
            match link.lines.next().await? {
                AccountUpdate::Block { block } => {
                    count.fetch_add(block.entries.len(), Relaxed);
                    let mut receipts = node.check_blocks(vec![*block]).await?.done().await?;
                    receipts
                        .try_for_each(|(time, receipt)| audit.add(time, receipt, |it| postings.push(it)))?;
                    heard = Instant::now();
                }
                AccountUpdate::Balances { balances } => {
                    let closing = node.check_balances(*balances).await?;
                    if closing.height <= after {
                        return Err(Error::nonsense("its balances are no later than the last"));
                    }
                    let opening = audit.close(&closing)?;
                    return Ok((Statement { opening, postings, closing }, Some(link)));
                }
                AccountUpdate::Heartbeat if heard.elapsed() < stall_time(node.chain()) => {}
                AccountUpdate::Heartbeat => return Err(stall(&node, after, heard.elapsed()).await),
                AccountUpdate::Closed { problem } => return Err(Error::Node(problem)),
            }
        }
    }
}
