//! The thread that writes to the store, in order.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use anyhow::{Result, anyhow};
use tessel_replica::Input;
use tessel_store::{Batch, Step, Store, StoreError};

use super::CoreInbox;
use crate::checkup::Timing;
use crate::handle::WritingSince;

pub(super) struct Disk {
    /// The replica bounds how many batches it has under way.
    batches: mpsc::Sender<Batch>,
    thread: JoinHandle<Result<(), StoreError>>,
}

impl Disk {
    /// A failed write stops the node: after it, nobody knows what the disk holds.
    pub fn start(
        store: Store,
        inbox: Arc<CoreInbox>,
        since: WritingSince,
        writes: Arc<Timing>,
    ) -> std::io::Result<Self> {
        let (batches, queue) = mpsc::channel();
        let write_all = move || {
            let write = |batch: Batch| {
                let blocks = Vec::from_iter(batch.steps().iter().filter_map(|step| match step {
                    Step::Block(.., transfers) => Some(Arc::clone(transfers)),
                    _ => None,
                }));
                *since.lock() = Some(Instant::now());
                let written = writes.of(|| store.write(batch));
                *since.lock() = None;
                written.map(|()| inbox.push_own(Input::Written))?;
                // Their certificates are a round trip away, so nothing waits for this thread now.
                blocks.iter().for_each(|transfers| transfers.prepare());
                Ok(())
            };
            queue.into_iter().try_for_each(write).inspect_err(|_| inbox.close())
        };
        Ok(Self { batches, thread: thread::Builder::new().name("disk".into()).spawn(write_all)? })
    }

    pub fn write(&self, batch: Batch) {
        // Sending fails only after a failed write, which `finish` reports.
        let _ = self.batches.send(batch);
    }

    /// Waits for the writes under way.
    pub fn finish(self) -> Result<()> {
        drop(self.batches);
        Ok(self.thread.join().map_err(|_| anyhow!("the disk thread panicked"))??)
    }
}
