//! Follows the chain block by block, so that a node can hide no deposit, and no fork.

use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, join_all, pending, select_all};
use reqwest::Method;
use tessel_protocol::{Cursor, Evidence, FeedBlock};
use tokio::time::{sleep, timeout};

use crate::endpoint::{Lines, success};
use crate::{Client, Error, FeedReader, FeedUpdate, Verdict};

/// A node that brings no block for this long is left for the next, if there is another.
const PATIENCE_SLOTS: u32 = 3;
/// How long the nodes have to show evidence before the first block, and to take it after the last.
const EVIDENCE_TIME: Duration = Duration::from_secs(5);

/// Every final block after a cursor, each verified to be whole and to follow the one before.
pub struct Feed {
    nodes: Vec<Client>,
    /// The node that is asked for blocks.
    serving: usize,
    reader: FeedReader,
    link: Option<Link>,
    fork: Option<Evidence>,
}

struct Link {
    lines: Lines,
    /// A node on one branch can serve it on time for ever, so the others are asked for evidence.
    lookout: BoxFuture<'static, Evidence>,
}

impl Feed {
    pub(crate) fn new(nodes: Vec<Client>, cursor: Cursor) -> Self {
        Self { nodes, serving: 0, reader: FeedReader::new(cursor), link: None, fork: None }
    }

    /// The last block returned. A feed made from it, at any node, carries on from here.
    pub fn cursor(&self) -> Cursor {
        self.reader.cursor().clone()
    }

    /// Waits for the next block. After an error, the next call turns to the next node, with no gap or repeat.
    ///
    /// [`Error::Forked`] is final. Each call from then on hands the evidence to every node, and returns it.
    pub async fn next(&mut self) -> Result<FeedBlock, Error> {
        let error = match self.fork.clone() {
            Some(evidence) => Error::Forked(evidence.into()),
            None => match self.read().await {
                Ok(block) => return Ok(block),
                Err(error) => error,
            },
        };
        if let Error::Forked(evidence) = &error {
            self.fork = Some(Evidence::clone(evidence));
            join_all(self.nodes.iter().map(|node| timeout(EVIDENCE_TIME, node.hand_in(evidence)))).await;
        }
        self.serving = (self.serving + 1) % self.nodes.len();
        self.reader.change_node();
        Err(error)
    }

    async fn read(&mut self) -> Result<FeedBlock, Error> {
        let node = self.nodes[self.serving].clone();
        let others: Vec<_> = (1..self.nodes.len())
            .map(|step| self.nodes[(self.serving + step) % self.nodes.len()].clone())
            .collect();
        if self.link.is_none() {
            ask_for_fork(&others).await?;
        }
        if !self.reader.is_searching() {
            let patience =
                if others.is_empty() { Duration::MAX } else { PATIENCE_SLOTS * node.chain().slot_duration() };
            let streamed = timeout(patience, self.stream(&node, others)).await;
            let (link, block) = streamed.map_err(|_| Error::Unreachable("it brings no block".into()))??;
            if self.judge(&node, Some(&block))? == Verdict::Next {
                self.link = Some(link);
                return Ok(block);
            }
        }
        loop {
            let block = node.find(&format!("/v1/blocks/{}", self.reader.wanted())).await?;
            self.judge(&node, block.as_ref())?;
        }
    }

    fn judge(&mut self, node: &Client, block: Option<&FeedBlock>) -> Result<Verdict, Error> {
        match self.reader.offer(node.chain(), block)? {
            Verdict::Forked(evidence) => Err(Error::Forked(evidence.into())),
            Verdict::AskAnother => Err(Error::Diverged),
            verdict => Ok(verdict),
        }
    }

    /// The link is handed back only with a block, so a call that fails or is dropped leaves none half read.
    async fn stream(&mut self, node: &Client, others: Vec<Client>) -> Result<(Link, FeedBlock), Error> {
        let mut link = match self.link.take() {
            Some(link) => link,
            None => {
                let path = format!("/v1/feed/stream?after={}", self.reader.cursor().height);
                let response = success(node.endpoint().request(Method::GET, &path)).await?;
                Link { lines: Lines::new(response), lookout: look_out(others).boxed() }
            }
        };
        loop {
            let update = tokio::select! {
                biased;
                evidence = &mut link.lookout => return Err(Error::Forked(evidence.into())),
                update = link.lines.next() => update?,
            };
            match update {
                FeedUpdate::Block { block } => return Ok((link, *block)),
                FeedUpdate::Heartbeat => {}
                FeedUpdate::Closed { problem } => return Err(Error::Node(problem)),
            }
        }
    }
}

/// Asks all at once, so that those which hang cost one wait between them.
async fn ask_for_fork(nodes: &[Client]) -> Result<(), Error> {
    let answers = join_all(nodes.iter().map(|node| timeout(EVIDENCE_TIME, node.fork()))).await;
    answers.into_iter().flatten().flatten().next().map_or(Ok(()), |fork| Err(Error::Forked(fork.into())))
}

/// Asks each node once a slot, until one proves a fork.
async fn look_out(nodes: Vec<Client>) -> Evidence {
    let watch = async |node: Client| loop {
        sleep(node.chain().slot_duration()).await;
        if let Some(evidence) = node.fork().await {
            return evidence;
        }
    };
    if nodes.is_empty() {
        return pending().await;
    }
    select_all(nodes.into_iter().map(|node| watch(node).boxed())).await.0
}
