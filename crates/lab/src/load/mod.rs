//! The clients of a real run. They use only the public API, and verify every receipt.
//!
//! The load is an open loop: each row is sent when it is due, whatever became of the earlier ones,
//! so a slow chain cannot slow its own test down. Rows are signed ahead of time, each node gets one
//! connection, and each connection's receipts are verified on whichever core is free.

mod attempt;
mod command;

use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use futures_util::{StreamExt, stream::SelectAll};
use rayon::prelude::*;
use tessel_client::{Client, Endpoint, Pipeline, Verifier};
use tessel_protocol::{Chain, SignedTransfer, Slot, Time, ValidatorId};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

use self::attempt::Replies;
pub use self::command::{Options, run};
use crate::caller::{Call, Directory};
use crate::gauges::Gauges;
use crate::record::Reply;
use crate::workload::Row;
use crate::{clock, wallets::Wallets};

const ROWS_PER_CHUNK: usize = 256;
/// Several seconds of the peak load.
const CHUNKS_AHEAD: usize = 64;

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

/// The clients, each with a connection to each node that it has called.
struct Session {
    clients: Clients,
    verifier: Verifier,
    /// By client, and then by node.
    links: [OnceLock<Vec<Link>>; 256],
}

type Link = OnceLock<Option<(Client, Pipeline)>>;

impl Clients {
    /// Sends the numbered rows, and hands each call to `finish` once it is over or given up.
    pub fn run(
        self,
        rows: impl Iterator<Item = (u32, Row)> + Send,
        mut finish: impl FnMut(&Row, &Call) -> Result<()>,
    ) -> Result<()> {
        let verifier = Verifier::new(Arc::clone(&self.chain));
        let session = Arc::new(Session { links: [const { OnceLock::new() }; 256], verifier, clients: self });
        let runtime = tokio::runtime::Runtime::new()?;
        let (prepare, prepared) = mpsc::channel(CHUNKS_AHEAD);
        std::thread::scope(|scope| {
            scope.spawn(|| session.clients.sign_ahead(rows, prepare));
            runtime.block_on(session.dispatch(prepared, &mut finish))
        })
    }

    fn sign_ahead(&self, mut rows: impl Iterator<Item = (u32, Row)>, queue: mpsc::Sender<Vec<Prepared>>) {
        loop {
            let chunk: Vec<_> = rows.by_ref().take(ROWS_PER_CHUNK).collect();
            let sign = |&(number, row): &(u32, Row)| Prepared {
                number,
                row,
                signed: self.wallets.sign(&row, &self.chain, self.last_valid_slot),
            };
            if chunk.is_empty()
                || queue.blocking_send(chunk.par_iter().with_min_len(64).map(sign).collect()).is_err()
            {
                return;
            }
        }
    }
}

impl Session {
    async fn dispatch(
        self: &Arc<Self>,
        mut prepared: mpsc::Receiver<Vec<Prepared>>,
        finish: &mut impl FnMut(&Row, &Call) -> Result<()>,
    ) -> Result<()> {
        let (session, began) = (Arc::clone(self), clock::now());
        // The calls that are over wait here only as long as `finish` takes.
        let (done, mut calls) = mpsc::channel(4096);
        let mut sender = JoinSet::new();
        sender.spawn(async move {
            let Clients { start, progress, .. } = &session.clients;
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
        while let Some((row, call)) = calls.recv().await {
            self.clients.progress.done.fetch_add(1, Relaxed);
            finish(&row, &call)?;
        }
        Ok(())
    }

    async fn follow(&self, item: Prepared, first: Replies) -> Call {
        let Clients { directory, give_up, start, progress, .. } = &self.clients;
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
            let client = Client::at(endpoint, self.verifier.clone());
            Some((client.clone(), client.pipeline()))
        };
        attempt::send(node, links[node.index()].get_or_init(connect).as_ref(), item)
    }
}

/// A host has addresses to spare only on loopback. Elsewhere its clients share the one that it has.
fn source_address(client: u8, url: &str) -> Option<IpAddr> {
    (client > 0 && url.starts_with("http://127.")).then_some(Ipv4Addr::new(127, 1, client, 1).into())
}
