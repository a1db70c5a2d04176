//! The clients of a real run. They use only the public API, and verify every receipt.
//!
//! The load is an open loop: each row is sent when it is due, whatever became of the earlier ones,
//! so a slow chain cannot slow its own test down. Rows are signed ahead of time. A few threads share the
//! nodes out, and each does all the work of its own rows, since waking another thread costs more than that work.

mod attempt;
mod command;
mod dispatcher;
mod signer;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;

use anyhow::{Result, anyhow};
use tessel_protocol::{Chain, SignedTransfer, Slot, Time};
use tokio::sync::mpsc;

pub use self::command::{Options, run};
use self::dispatcher::{Dispatcher, Verifiers};
use self::signer::Signer;
use crate::caller::{Call, Directory};
use crate::gauges::Gauges;
use crate::wallets::Wallets;
use crate::workload::Row;

const ROWS_PER_CHUNK: usize = 256;
/// More than the largest burst, so that no row waits for its signature.
const CHUNKS_AHEAD: usize = 256;
const MOST_THREADS: usize = 8;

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

impl Clients {
    /// Sends the numbered rows, and hands the calls to `finish` once they are over or given up.
    pub fn run(
        self,
        rows: impl Iterator<Item = (u32, Row)> + Send,
        finish: impl FnMut(&[(Row, Call)]) -> Result<()> + Send,
    ) -> Result<()> {
        let (verifiers, finish) = (Verifiers::default(), Mutex::new(finish));
        let dispatch = |prepared| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let finish = |calls: &[_]| finish.lock().unwrap_or_else(PoisonError::into_inner)(calls);
            runtime.block_on(Dispatcher::new(&self, &verifiers).run(prepared, finish))
        };
        thread::scope(|scope| {
            let (mut queues, mut threads) = (Vec::new(), Vec::new());
            for _ in 0..thread::available_parallelism()?.get().div_ceil(2).min(MOST_THREADS) {
                let (queue, prepared) = mpsc::channel(CHUNKS_AHEAD);
                queues.push(queue);
                threads.push(
                    thread::Builder::new()
                        .name("clients".into())
                        .spawn_scoped(scope, || dispatch(prepared))?,
                );
            }
            self.sign_ahead(rows, queues);
            threads.into_iter().try_for_each(|it| it.join().map_err(|_| anyhow!("the clients panicked"))?)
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
            (
                row.signer(),
                self.wallets.key(row),
                self.wallets.transfer(row, &self.chain, self.last_valid_slot),
            )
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
