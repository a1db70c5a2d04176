//! The core's news about transfers, on its way to the API.
//!
//! None is dropped, since the API knows only from this which transfers the pool holds. The core never waits either.
//! Admissions are bounded by the API's permits, and failures by what was admitted. Only blocks are large, so when too
//! many are queued, a further one is named by its height, and the API reads it from the store.

use std::sync::Arc;

use parking_lot::Mutex;
use tessel_ledger::Refusal;
use tessel_protocol::{Height, TransferId};
use tessel_replica::FinalBlock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

const QUEUED_BLOCKS: usize = 64;

/// News about transfers, in the order in which it happened.
pub(crate) enum Notice {
    Admitted {
        ticket: u64,
        results: Vec<Result<(), Refusal>>,
    },
    Finalized {
        block: Arc<FinalBlock>,
        _room: OwnedSemaphorePermit,
    },
    /// A final block for which the queue had no room.
    Stored(Height),
    Skipped(Height),
    Failed(Vec<(TransferId, Refusal)>),
    Halted,
}

pub(crate) type Receiver = mpsc::UnboundedReceiver<Notice>;

pub(crate) struct Notices {
    listener: Mutex<Option<mpsc::UnboundedSender<Notice>>>,
    room: Arc<Semaphore>,
}

impl Notices {
    pub fn new() -> Self {
        Self { listener: Mutex::default(), room: Semaphore::new(QUEUED_BLOCKS).into() }
    }

    /// A node has one API, so this takes the place of any earlier listener.
    pub fn listen(&self) -> Receiver {
        let (sender, receiver) = mpsc::unbounded_channel();
        *self.listener.lock() = Some(sender);
        receiver
    }

    pub fn send(&self, notice: Notice) {
        if let Some(listener) = &*self.listener.lock() {
            // Sending fails only when the API has stopped.
            let _ = listener.send(notice);
        }
    }

    pub fn send_block(&self, block: Arc<FinalBlock>) {
        self.send(match Arc::clone(&self.room).try_acquire_owned() {
            Ok(room) => Notice::Finalized { block, _room: room },
            Err(_) => Notice::Stored(block.proof.header.height),
        });
    }
}
