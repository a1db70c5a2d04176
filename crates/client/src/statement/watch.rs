//! Follows a few accounts, and not the whole chain.

use std::time::{Duration, Instant};

use reqwest::Method;
use tessel_protocol::{Address, Cursor, Height};
use tokio::time::timeout;

use super::{Audit, Standing, Statement, list};
use crate::branch::Mark;
use crate::endpoint::{Lines, success};
use crate::feed::{stall, stall_time};
use crate::lookout::{Lookout, grace};
use crate::resumable::Resumable;
use crate::{AccountUpdate, Client, Error, Feed, Utc};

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
    after: Option<Height>,
    /// The close of the last statement.
    standing: Option<Standing>,
    lines: Option<Lines>,
    lookout: Lookout,
    fork: Option<Error>,
}

impl Watch {
    pub(crate) fn new(nodes: Vec<Client>, addresses: &[Address], after: Option<Height>) -> Self {
        let lookout = Lookout::new(&nodes, grace(nodes[0].chain()));
        let watching = Watching {
            lookout: lookout.clone(),
            nodes,
            serving: 0,
            lagged: Duration::ZERO,
            overruns: 0,
            addresses: addresses.into(),
            after,
            standing: None,
            lines: None,
            fork: None,
        };
        Self { watching: Resumable::new(watching.into()), lookout }
    }

    /// Waits for the next statement, of which one comes every few seconds even if it is empty. The first is empty, and
    /// says where the watch starts. To resume in another program, keep the `closing.height` of the last.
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
            Err(_) => self.change_node(),
        }
        if let Err(Error::Forked(evidence)) = &read {
            self.lookout.tell_all(evidence).await;
        }
        read
    }

    /// A feed finds the culprits, and learns on the way whether they are retired.
    async fn check_rivals(&mut self, mark: Mark) -> Result<(), Error> {
        let Some(fork) = self.lookout.rival(mark).await else { return Ok(()) };
        let (epoch, verifier) = (fork.epoch, self.nodes[0].verifier().clone());
        let cursor =
            Cursor { height: mark.height - 1, forks: vec![fork], ..Cursor::genesis(verifier.chain()) };
        let mut nodes = self.nodes.clone();
        nodes.rotate_left(self.serving);
        if !verifier.latest().is_retired(epoch)
            && let Err(proved @ Error::Forked(_)) = Feed::new(nodes, cursor).next().await
        {
            return Err(proved);
        }
        if verifier.latest().is_retired(epoch) { Ok(()) } else { Err(Error::Diverged) }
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
        (self.serving, self.lagged, self.lines) =
            ((self.serving + 1) % self.nodes.len(), Duration::ZERO, None);
    }

    /// The stream is put back only with a statement, so a call that fails or is dropped leaves none half read.
    async fn read_unless_forked(&mut self) -> Result<Statement, Error> {
        let node = self.nodes[self.serving].clone();
        // Longer than a node that merely has no block takes to say why. The only node is never left.
        let patience = (2 + self.overruns) * stall_time(node.chain());
        let read =
            timeout(if self.nodes.len() > 1 { patience } else { Duration::MAX }, self.read(node)).await;
        self.overruns += u32::from(read.is_err());
        let (statement, lines) =
            read.map_err(|_| Error::Unreachable("it does not finish a statement".into()))??;
        if let Some(mark) = statement.closing.mark {
            if !statement.postings.is_empty() {
                self.lookout.ask(self.serving, Some(mark)).await?;
                self.check_rivals(mark).await?;
            }
            self.lookout.pass(mark);
        }
        (self.standing, self.lines, self.overruns) = (Some(statement.closing.clone()), lines, 0);
        Ok(statement)
    }

    async fn read(&mut self, node: Client) -> Result<(Statement, Option<Lines>), Error> {
        let Some(opening) = self.standing.clone() else {
            let start = node.balances(&self.addresses, self.after).await?;
            return Ok((Statement { opening: start.clone(), postings: Vec::new(), closing: start }, None));
        };
        let after = opening.height;
        let mut lines = match self.lines.take() {
            Some(lines) => lines,
            None => {
                let path = format!("/v1/feed/accounts?addresses={}&after={after}", list(&self.addresses));
                Lines::new(success(node.endpoint().request(Method::GET, &path)).await?)
            }
        };
        let (mut audit, mut postings, mut heard) =
            (Audit::new(&self.addresses, opening), Vec::new(), Instant::now());
        loop {
            match lines.next().await? {
                AccountUpdate::Block { block } => {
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
                    return Ok((Statement { opening, postings, closing }, Some(lines)));
                }
                AccountUpdate::Heartbeat if heard.elapsed() < stall_time(node.chain()) => {}
                AccountUpdate::Heartbeat => return Err(stall(&node, after, heard.elapsed()).await),
                AccountUpdate::Closed { problem } => return Err(Error::Node(problem)),
            }
        }
    }
}
