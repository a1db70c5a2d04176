//! Many transfers over one connection.
//!
//! The request's body is a stream of signed transfers, one on each line, and the response is a
//! stream of [`Update`]s that name them by line. Both stay open, so a transfer costs the node and
//! the client one small table entry, and no socket.
//!
//! A node speaks no TLS, so an `https://` one is behind a proxy, and gets batches instead. So does one whose proxy
//! refuses the stream, or holds it back.

mod batches;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use reqwest::{
    Body, Method,
    header::{ACCEPT, CONTENT_TYPE},
};
use serde::de::IgnoredAny;
use tessel_protocol::{FinalityProof, SignedTransfer, Transfer};
use tokio::sync::{mpsc, oneshot};

use crate::endpoint::{Lines, persist};
use crate::{COMPACT_LINES, Client, Error, Inclusion, Outcome, Problem, Update, compact_line};

const MAX_UNSETTLED_TRANSFERS: usize = 200_000;
const LINES_PER_WRITE: usize = 256;
/// The client hangs up on an idle connection well before the node would, so no transfer meets a closing one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the head of a stream's answer may take before a proxy is suspected.
const HEAD_TIME: Duration = Duration::from_millis(1_500);
const NO_STREAM: &str = "unknown_route";

/// Submits transfers to one node, and connects again by itself when it is next used after an error.
/// It must be used inside a Tokio runtime. Clones share the connection.
#[derive(Clone)]
pub struct Pipeline {
    client: Client,
    link: Arc<Mutex<Option<Link>>>,
}

/// One transfer's place in a [`Pipeline`]. Dropping it does not withdraw the transfer.
pub struct Ticket {
    accepted: Option<oneshot::Receiver<()>>,
    settled: oneshot::Receiver<Result<Outcome, Error>>,
}

/// One connection. Its queue of lines is bounded by [`MAX_UNSETTLED_TRANSFERS`].
struct Link {
    lines: mpsc::UnboundedSender<SignedTransfer>,
    unsettled: Arc<Mutex<Unsettled>>,
}

struct Unsettled {
    next_line: u64,
    by_line: HashMap<u64, Waiter>,
    /// So that a transfer which is submitted again takes no second seat at the node.
    lines: HashMap<[u8; 64], u64>,
    last_used: Instant,
    closed: bool,
}

struct Waiter {
    signed: SignedTransfer,
    accepted: Option<oneshot::Sender<()>>,
    settled: oneshot::Sender<Result<Outcome, Error>>,
    /// Later submissions of the very same.
    repeats: Vec<Waiter>,
}

impl Ticket {
    /// Waits for the node's first answer, and says whether it was "pending". Only the first call can say yes.
    pub async fn accepted(&mut self) -> bool {
        let Some(answer) = &mut self.accepted else { return false };
        let accepted = answer.await.is_ok();
        self.accepted = None;
        accepted
    }

    /// Waits for any outcome but "pending". A receipt has been verified. Only a broken connection
    /// ends the wait otherwise, so add a timeout if the chain may be stalled.
    pub async fn settled(self) -> Result<Outcome, Error> {
        self.settled.await.unwrap_or_else(|_| Err(Error::Unreachable("the runtime is shutting down".into())))
    }
}

impl Pipeline {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, link: Arc::default() }
    }

    /// Queues a transfer at once, in the order of the calls. One that is still unsettled here is not sent twice.
    pub fn submit(&self, signed: SignedTransfer) -> Ticket {
        let ((accept, accepted), (settle, settled)) = (oneshot::channel(), oneshot::channel());
        let mut waiter = Waiter { signed, accepted: Some(accept), settled: settle, repeats: Vec::new() };
        let mut link = lock(&self.link);
        loop {
            match link.get_or_insert_with(|| Link::open(self.client.clone())).push(signed, waiter) {
                None => return Ticket { accepted: Some(accepted), settled },
                Some(returned) => (waiter, *link) = (returned, None),
            }
        }
    }
}

impl Link {
    fn open(client: Client) -> Self {
        let (lines, queue) = mpsc::unbounded_channel();
        let unsettled = Unsettled {
            next_line: 0,
            by_line: HashMap::new(),
            lines: HashMap::new(),
            last_used: Instant::now(),
            closed: false,
        };
        let unsettled = Arc::new(Mutex::new(unsettled));
        tokio::spawn(Reader { client, unsettled: Arc::clone(&unsettled) }.run(queue));
        Self { lines, unsettled }
    }

    /// Gives the waiter back if this connection has ended.
    fn push(&self, signed: SignedTransfer, waiter: Waiter) -> Option<Waiter> {
        let mut unsettled = lock(&self.unsettled);
        if unsettled.closed {
            return Some(waiter);
        }
        let Unsettled { lines, by_line, .. } = &mut *unsettled;
        let first = lines.get(&signed.signature.0).and_then(|line| by_line.get_mut(line));
        if let Some(first) = first.filter(|first| first.signed == signed) {
            first.repeat(waiter);
            return None;
        }
        if unsettled.by_line.len() >= MAX_UNSETTLED_TRANSFERS {
            let problem = Problem::new("busy", "too many transfers await this node; try again later", true);
            waiter.settle(Ok(Outcome::Refused(problem)));
            return None;
        }
        let line = unsettled.next_line;
        unsettled.by_line.insert(line, waiter);
        unsettled.lines.insert(signed.signature.0, line);
        (unsettled.next_line, unsettled.last_used) = (line + 1, Instant::now());
        // If the request has ended, the reader is about to fail every waiter, this one too.
        let _ = self.lines.send(signed);
        None
    }
}

impl Waiter {
    fn is_abandoned(&self) -> bool {
        self.accepted.is_none() && self.settled.is_closed() && self.repeats.iter().all(Self::is_abandoned)
    }

    fn repeat(&mut self, mut later: Self) {
        if self.accepted.is_none() {
            later.accept();
        }
        self.repeats.retain(|it| !it.settled.is_closed());
        self.repeats.push(later);
    }

    fn accept(&mut self) {
        self.repeats.iter_mut().for_each(Self::accept);
        if let Some(accepted) = self.accepted.take() {
            let _ = accepted.send(());
        }
    }

    fn settle(self, outcome: Result<Outcome, Error>) {
        self.repeats.into_iter().for_each(|later| later.settle(outcome.clone()));
        // The caller may have dropped its ticket.
        let _ = self.settled.send(outcome);
    }
}

struct Reader {
    client: Client,
    unsettled: Arc<Mutex<Unsettled>>,
}

impl Reader {
    async fn run(self, queue: mpsc::UnboundedReceiver<SignedTransfer>) {
        let streamed = if self.client.endpoint().is_proxied() {
            drop(queue);
            None
        } else {
            Some(self.converse(queue).await)
        };
        let is_refused = |it: &_| matches!(it, Err(Error::Node(Problem { code, .. })) if code == NO_STREAM);
        let ending = match streamed.filter(|it| !is_refused(it)) {
            Some(ending) => ending,
            None => self.send_batches().await,
        };
        let answer = match self.client.heed(ending).await {
            Ok(()) => return,
            Err(Error::Node(problem)) => Ok(Outcome::Refused(problem)),
            Err(error) => Err(error),
        };
        let mut unsettled = lock(&self.unsettled);
        unsettled.closed = true;
        for (_, waiter) in unsettled.by_line.drain() {
            waiter.settle(answer.clone());
        }
    }

    /// Returns `Ok` only once the connection is idle and marked closed.
    async fn converse(&self, queue: mpsc::UnboundedReceiver<SignedTransfer>) -> Result<(), Error> {
        self.client.check_unforked().await?;
        let request =
            self.client.endpoint().request(Method::POST, &self.client.with_choice("/v1/transfers/stream"));
        let is_compact = Arc::new(AtomicBool::new(false));
        let request = request.header(CONTENT_TYPE, "application/x-ndjson").header(ACCEPT, COMPACT_LINES);
        let request = request.body(lines_of(queue, Arc::clone(&is_compact)));
        let response = tokio::select! {
            biased;
            response = self.client.endpoint().success(request) => response?,
            () = self.overtaken() => return Err(Error::Node(Problem::new(NO_STREAM, "it is held back", false))),
        };
        is_compact.store(response.headers().get(CONTENT_TYPE).is_some_and(|it| it == COMPACT_LINES), Relaxed);
        let mut updates = Lines::new(response);
        loop {
            match updates.next().await? {
                Update::Pending { lines } => self.accept(&lines),
                Update::Finalized { finality, included } => self.finalize(*finality, included).await?,
                Update::Bundle(bundle) => {
                    let (finality, included) = bundle.open(|line| self.sent(line))?;
                    self.finalize(*finality, included).await?
                }
                Update::Refused { problem, .. } | Update::Closed { problem } if problem.code == "halted" => {
                    return Err(Error::Node(problem));
                }
                Update::Refused { line, problem } => self.take(line)?.settle(Ok(Outcome::Refused(problem))),
                Update::Expired { line } => self.take(line)?.settle(Ok(Outcome::Expired)),
                Update::Heartbeat if self.close_if_idle() => return Ok(()),
                Update::Heartbeat => {}
                Update::Closed { problem } => return Err(Error::Unreachable(problem.to_string())),
            }
        }
    }

    /// Ends well after the node has answered a later request. It answers a stream's head at once, so a proxy has kept that.
    async fn overtaken(&self) {
        loop {
            tokio::time::sleep(HEAD_TIME).await;
            if self.client.endpoint().get::<IgnoredAny>("/v1/status").await.is_ok() {
                return tokio::time::sleep(HEAD_TIME).await;
            }
        }
    }

    fn accept(&self, lines: &[u64]) {
        let mut unsettled = lock(&self.unsettled);
        for line in lines {
            unsettled.by_line.get_mut(line).into_iter().for_each(Waiter::accept);
        }
    }

    async fn finalize(&self, finality: FinalityProof, included: Vec<Inclusion>) -> Result<(), Error> {
        self.client.check_unforked().await?;
        // The stream itself may have used up the points that a handover or a page of headers takes.
        let complete = || async {
            let mut whole = finality.clone();
            self.client.complete(&mut whole).await.map(|_| whole)
        };
        let finality = persist(complete).await.map_err(no_refusal)?;
        let block = self.client.verifier().finality(&finality)?;
        for inclusion in included {
            let waiter = self.take(inclusion.line)?;
            let receipt = Box::new(inclusion.into_receipt(waiter.signed.transfer, block.shared()));
            let verdict =
                self.client.check_receipt(&receipt, &block, receipt.transfer != waiter.signed.transfer).await;
            waiter.settle(verdict.map(|()| Outcome::Finalized { receipt }));
        }
        Ok(())
    }

    fn sent(&self, line: u64) -> Option<Transfer> {
        lock(&self.unsettled).by_line.get(&line).map(|waiter| waiter.signed.transfer)
    }

    fn take(&self, line: u64) -> Result<Waiter, Error> {
        let mut unsettled = lock(&self.unsettled);
        let waiter =
            unsettled.by_line.remove(&line).inspect(|it| _ = unsettled.lines.remove(&it.signed.signature.0));
        waiter.ok_or_else(|| Error::nonsense("it settles a transfer that was not waiting"))
    }

    /// It is idle too once the pipeline and all its tickets are dropped, and the node has every transfer.
    fn close_if_idle(&self) -> bool {
        let mut unsettled = lock(&self.unsettled);
        let is_dropped = Arc::strong_count(&self.unsettled) == 1;
        unsettled.closed = (unsettled.by_line.is_empty() && unsettled.last_used.elapsed() > IDLE_TIMEOUT)
            || (is_dropped && unsettled.by_line.values().all(Waiter::is_abandoned));
        unsettled.closed
    }
}

/// A node that refuses a part of a proof has not refused the transfers, which may well be final.
fn no_refusal(error: Error) -> Error {
    match error {
        Error::Node(problem) if problem.code != "halted" => {
            Error::Undecided(format!("the node has not given all of a proof: {problem}"))
        }
        error => error,
    }
}

/// A body that writes whatever has queued up, in one piece. Its lines are compact once the node has said that it reads those.
fn lines_of(queue: mpsc::UnboundedReceiver<SignedTransfer>, is_compact: Arc<AtomicBool>) -> Body {
    Body::wrap_stream(futures_util::stream::unfold((queue, is_compact), |(mut queue, is_compact)| async {
        let (mut transfers, mut text) = (Vec::new(), Vec::new());
        queue.recv_many(&mut transfers, LINES_PER_WRITE).await;
        for signed in &transfers {
            if is_compact.load(Relaxed) {
                text.extend_from_slice(compact_line(signed).as_bytes());
            } else {
                serde_json::to_writer(&mut text, signed)
                    .expect("a transfer is valid JSON, and a vector takes it");
            }
            text.push(b'\n');
        }
        (!text.is_empty()).then_some((Ok::<_, Infallible>(text), (queue, is_compact)))
    }))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
