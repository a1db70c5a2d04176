//! The clients of a real run. They use only the public API, and verify every receipt.
//!
//! The load is an open loop: each row is sent when it is due, whatever became of the earlier ones,
//! so a slow chain cannot slow its own test down. Rows are signed ahead of time. A few threads share the
//! nodes out, and each does all the work of its own rows, since waking another thread costs more than that work.

mod attempt;
mod command;
mod signer;

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, stream::SelectAll};
use tessel_client::{Client, Endpoint, Pipeline, Verifier};
use tessel_protocol::{Chain, SignedTransfer, Slot, Time, ValidatorId};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

use self::attempt::Replies;
pub use self::command::{Options, run};
use self::signer::Signer;
use crate::caller::{Call, Directory};
use crate::gauges::Gauges;
use crate::record::Reply;
use crate::workload::Row;
use crate::{clock, wallets::Wallets};

const ROWS_PER_CHUNK: usize = 256;
/// More than the largest burst, so that no row waits for its signature.
const CHUNKS_AHEAD: usize = 256;
const MOST_LANES: usize = 4;
const CALLS_PER_BATCH: usize = 4096;

pub struct Clients {
    pub chain: Arc<Chain>,
    pub wallets: Arc<Wallets>,
    pub directory: Directory,
    /// Each validator's API.
    pub urls: Vec<String>,
    /// When a row with `at_ms` 0 is due.
    pub start: Time,
    pub last_valid_slot: Slot,
    /// When the clients stop waiting.
    pub give_up: Time,
    pub progress: Arc<Progress>,
}

#[derive(Default)]
pub struct Progress {
    pub sent: AtomicU64,
    pub done: AtomicU64,
    /// The most that any row was sent after it was due. Much of this means that the clients are the bottleneck.
    pub lateness_ms: AtomicU64,
    pub gauges: Gauges,
}

#[derive(Clone, Copy)]
struct Prepared {
    number: u32,
    row: Row,
    signed: SignedTransfer,
}

/// One thread's clients, each with a connection to each node that it has called.
struct Session {
    clients: Arc<Clients>,
    verifiers: Arc<Verifiers>,
    /// By client, and then by node.
    links: [OnceLock<Vec<Link>>; 256],
}

/// By [`Directory::sides_of`], since a verifier follows the handovers of one branch only.
type Verifiers = Mutex<HashMap<Vec<Option<usize>>, Verifier>>;
type Link = OnceLock<Option<(Client, Pipeline)>>;

impl Clients {
    /// Sends the numbered rows, and hands the calls to `finish` once they are over or given up.
    pub fn run(
        self,
        rows: impl Iterator<Item = (u32, Row)> + Send,
        finish: impl FnMut(&[(Row, Call)]) -> Result<()> + Send,
    ) -> Result<()> {
        let (verifiers, clients, finish) = (Arc::<Verifiers>::default(), Arc::new(self), Mutex::new(finish));
        let lane = |prepared| {
            let (clients, verifiers) = (Arc::clone(&clients), Arc::clone(&verifiers));
            let session = Arc::new(Session { links: [const { OnceLock::new() }; 256], verifiers, clients });
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(
                session
                    .dispatch(prepared, |calls| finish.lock().unwrap_or_else(PoisonError::into_inner)(calls)),
            )
        };
        thread::scope(|scope| {
            let (mut queues, mut lanes) = (Vec::new(), Vec::new());
            for _ in 0..thread::available_parallelism()?.get().div_ceil(2).min(MOST_LANES) {
                let (queue, prepared) = mpsc::channel(CHUNKS_AHEAD);
                queues.push(queue);
                lanes.push(
                    thread::Builder::new().name("clients".into()).spawn_scoped(scope, || lane(prepared))?,
                );
            }
            clients.sign_ahead(rows, queues);
            lanes.into_iter().try_for_each(|lane| lane.join().map_err(|_| anyhow!("the clients panicked"))?)
        })
    }

    /// All the rows of one node go to one queue, in order.
    fn sign_ahead(
        &self,
        mut rows: impl Iterator<Item = (u32, Row)>,
        queues: Vec<mpsc::Sender<Vec<Prepared>>>,
    ) {
        let signer = Signer::new();
        let unsigned = |(_, row): &(u32, Row)| {
            (row.signer(), self.wallets.transfer(row, &self.chain, self.last_valid_slot))
        };
        while let chunk @ [_, ..] = &rows.by_ref().take(ROWS_PER_CHUNK).collect::<Vec<_>>()[..] {
            let mut shares = vec![Vec::new(); queues.len()];
            for (&(number, row), signed) in
                chunk.iter().zip(signer.sign(&Vec::from_iter(chunk.iter().map(unsigned))))
            {
                shares[row.node.index() % queues.len()].push(Prepared { number, row, signed });
            }
            if queues.iter().zip(shares).any(|(queue, share)| queue.blocking_send(share).is_err()) {
                return;
            }
        }
    }
}

impl Session {
    async fn dispatch(
        self: &Arc<Self>,
        mut prepared: mpsc::Receiver<Vec<Prepared>>,
        finish: impl Fn(&[(Row, Call)]) -> Result<()>,
    ) -> Result<()> {
        let (session, began) = (Arc::clone(self), clock::now());
        // The calls that are over wait here only as long as `finish` takes.
        let (done, mut calls) = mpsc::channel(CALLS_PER_BATCH);
        let mut sender = JoinSet::new();
        sender.spawn(async move {
            let Clients { start, progress, .. } = &*session.clients;
            while let Some(chunk) = prepared.recv().await {
                for item in chunk {
                    let due = *start + u64::from(item.row.at_ms);
                    if due > clock::now() {
                        sleep(clock::until(due)).await;
                    }
                    // Sent from this one task, a wallet's transfers reach a node in order.
                    let replies = session.send(item.row.node, &item);
                    progress.sent.fetch_add(1, Relaxed);
                    progress.lateness_ms.fetch_max(clock::now().since(due.max(began)), Relaxed);
                    let (session, done) = (Arc::clone(&session), done.clone());
                    tokio::spawn(
                        async move { done.send((item.row, session.follow(item, replies).await)).await },
                    );
                }
            }
        });
        let mut batch = Vec::new();
        while calls.recv_many(&mut batch, CALLS_PER_BATCH).await > 0 {
            self.clients.progress.done.fetch_add(batch.len() as u64, Relaxed);
            finish(&batch)?;
            batch.clear();
        }
        Ok(())
    }

    async fn follow(&self, item: Prepared, first: Replies) -> Call {
        let Clients { directory, give_up, start, progress, .. } = &*self.clients;
        let note = |step| {
            progress.gauges.add("from_due_ms", step, clock::now().since(*start + u64::from(item.row.at_ms)))
        };
        note("sent");
        let mut call = Call::new(item.number, item.row.node, clock::now(), directory);
        let mut attempts = SelectAll::from_iter([first]);
        while !call.is_over() {
            let wake = call.wake().unwrap_or(*give_up).min(*give_up);
            tokio::select! {
                biased;
                Some((node, reply)) = attempts.next() => {
                    if reply == Some(Reply::Pending) {
                        note("accepted");
                    }
                    call.hear(clock::now(), node, reply, directory);
                }
                () = sleep(clock::until(wake)) => {
                    if wake == *give_up {
                        break;
                    }
                    attempts.push(self.send(call.resend(clock::now(), directory), &item));
                }
            }
        }
        call
    }

    fn send(&self, node: ValidatorId, item: &Prepared) -> Replies {
        let (urls, number) = (&self.clients.urls, item.row.client);
        let links = self.links[usize::from(number)].get_or_init(|| vec![Link::new(); urls.len()]);
        let connect = || {
            let url = &urls[node.index()];
            let endpoint = Endpoint::from_address(url, source_address(number, url)).ok()?;
            let mut verifiers = self.verifiers.lock().unwrap_or_else(PoisonError::into_inner);
            let verifier = verifiers.entry(self.clients.directory.sides_of(node).into());
            let client = Client::at(
                endpoint,
                verifier.or_insert_with(|| Verifier::new(Arc::clone(&self.clients.chain))).clone(),
            );
            Some((client.clone(), client.pipeline()))
        };
        attempt::send(node, links[node.index()].get_or_init(connect).as_ref(), item)
    }
}

/// A host has addresses to spare only on loopback. Elsewhere its clients share the one that it has.
fn source_address(client: u8, url: &str) -> Option<IpAddr> {
    (client > 0 && url.starts_with("http://127.")).then_some(Ipv4Addr::new(127, 1, client, 1).into())
}
