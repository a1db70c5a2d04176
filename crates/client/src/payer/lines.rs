//! A payer's connections to its nodes.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tessel_protocol::SignedTransfer;
use tokio::time::sleep;

use crate::{Client, Error, Nodes, Outcome, Pipeline, Ticket};

/// How long a node is asked to hold a request open, and the least time between two such requests.
const WAIT: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(500);

/// One for each node, in their order.
pub struct Lines(Vec<Mutex<Line>>);

struct Line {
    node: Client,
    /// For calls that the node must take, and for choosy ones. Neither connects until it is used.
    pipelines: [Pipeline; 2],
    /// When it was first used.
    since: Option<Instant>,
}

/// One transfer at one node.
pub struct Call<'a> {
    node: Client,
    signed: &'a SignedTransfer,
    /// Without one, it has requests of its own.
    ticket: Option<Ticket>,
    answers: u32,
}

impl Line {
    fn to(node: Client) -> Self {
        Self { pipelines: [node.pipeline(), node.unless_behind().pipeline()], node, since: None }
    }
}

impl Lines {
    pub fn to(nodes: &Nodes) -> Self {
        Self(nodes.clients().iter().map(|node| Mutex::new(Line::to(node.clone()))).collect())
    }

    pub fn call<'a>(
        &self,
        place: usize,
        signed: &'a SignedTransfer,
        is_busy: bool,
        is_choosy: bool,
    ) -> Call<'a> {
        let mut line = self.0[place].lock().unwrap_or_else(PoisonError::into_inner);
        line.since.get_or_insert_with(Instant::now);
        Call {
            node: if is_choosy { line.node.unless_behind() } else { line.node.clone() },
            signed,
            ticket: is_busy.then(|| line.pipelines[usize::from(is_choosy)].submit(*signed)),
            answers: 0,
        }
    }

    /// A balancer may have tied a connection to a node that lags. Calls that are on their way keep theirs.
    pub fn renew_older_than(&self, age: Duration) {
        for line in &self.0 {
            let mut line = line.lock().unwrap_or_else(PoisonError::into_inner);
            if line.since.is_some_and(|it| it.elapsed() >= age)
                && let Ok(node) = line.node.redialled()
            {
                *line = Line::to(node);
            }
        }
    }
}

impl Call<'_> {
    /// Up to so many orders at once have requests of their own, which no proxy holds back as it may a stream.
    pub const FEW: usize = 16;

    pub fn node(&self) -> &Client {
        &self.node
    }

    /// The node's next answer. The first comes at once, which tells a frozen node from one that is at work.
    pub async fn next(&mut self) -> Result<Outcome, Error> {
        self.answers += 1;
        if let Some(mut ticket) = self.ticket.take() {
            if !ticket.accepted().await {
                return ticket.settled().await;
            }
            self.ticket = Some(ticket);
            return Ok(Outcome::Pending);
        }
        if self.answers > 2 {
            sleep(PAUSE).await;
        }
        self.node.submit(self.signed, if self.answers == 1 { Duration::ZERO } else { WAIT }).boxed().await
    }
}
