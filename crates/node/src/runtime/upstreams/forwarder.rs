//! Passing clients' transfers on to one upstream.
//!
//! The replica sends them as it would to a leader, a datagram's worth at a time. A call takes a round trip, so the
//! batches wait here, and each call carries as many as it can.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tessel_client::{MAX_BATCH_TRANSFERS, Upstream};
use tessel_protocol::{SignedTransfer, ValidatorId, encode};
use tessel_replica::Message;
use tokio::runtime::Handle;

use super::{CoreInbox, MAX_CALLS};

/// In all the calls under way: 10,000 a second over a round trip of 200 ms. Each may be answered with a receipt, and
/// those must leave room for the answers that keep this node up with the chain.
const MAX_TRANSFERS_UNDER_WAY: usize = 2 * MAX_BATCH_TRANSFERS;
/// Beyond this a batch is lost, as a datagram might be, and the replica sends it again.
const MAX_WAITING_TRANSFERS: usize = 8 * MAX_BATCH_TRANSFERS;

pub struct Forwarder {
    to: ValidatorId,
    client: Upstream,
    inbox: Arc<CoreInbox>,
    runtime: Handle,
    queue: Mutex<Queue>,
}

impl Forwarder {
    pub fn new(to: ValidatorId, client: Upstream, inbox: Arc<CoreInbox>, runtime: Handle) -> Arc<Self> {
        Arc::new(Self { to, client, inbox, runtime, queue: Mutex::default() })
    }

    pub fn send(self: &Arc<Self>, batch: u32, transfers: &[SignedTransfer]) {
        self.queue.lock().push(batch, transfers);
        self.start_calls();
    }

    fn start_calls(self: &Arc<Self>) {
        for load in std::iter::from_fn(|| self.queue.lock().start_call()) {
            let this = Arc::clone(self);
            self.runtime.spawn(async move {
                match this.client.forward(&load.transfers).await {
                    Ok(taken) => this.acknowledge(&load, &taken),
                    Err(error) => tracing::debug!(upstream = this.client.url(), %error, "no answer"),
                }
                this.queue.lock().end_call(&load);
                this.start_calls();
            });
        }
    }

    /// Tells the replica of each batch of which nothing need be sent again.
    fn acknowledge(&self, load: &Load, mut taken: &[bool]) {
        let whole = load
            .batches
            .iter()
            .filter(|batch| taken.split_off(..batch.length).is_some_and(|its_own| !its_own.contains(&false)));
        let received = whole.map(|batch| encode(&Message::Received { batch: batch.number }));
        self.inbox.post(received.map(|message| (self.to, message.into())));
    }
}

struct Batch {
    number: u32,
    length: usize,
}

/// What one call carries.
#[derive(Default)]
struct Load {
    batches: Vec<Batch>,
    transfers: Vec<SignedTransfer>,
}

#[derive(Default)]
struct Queue {
    batches: VecDeque<Batch>,
    /// Those of `batches`, in the same order.
    transfers: VecDeque<SignedTransfer>,
    /// The batches that wait or are under way. To repeat one of these is of no use.
    held: BTreeSet<u32>,
    calls: usize,
    transfers_under_way: usize,
}

impl Queue {
    fn push(&mut self, number: u32, transfers: &[SignedTransfer]) {
        let length = transfers.len();
        if self.transfers.len() + length <= MAX_WAITING_TRANSFERS && self.held.insert(number) {
            self.batches.push_back(Batch { number, length });
            self.transfers.extend(transfers);
        }
    }

    /// The oldest batches, if there is room for another call.
    fn start_call(&mut self) -> Option<Load> {
        if self.calls == MAX_CALLS {
            return None;
        }
        let room = MAX_BATCH_TRANSFERS.min(MAX_TRANSFERS_UNDER_WAY - self.transfers_under_way);
        let mut load = Load::default();
        while self.batches.front().is_some_and(|next| load.transfers.len() + next.length <= room)
            && let Some(batch) = self.batches.pop_front()
        {
            load.transfers.extend(self.transfers.drain(..batch.length));
            load.batches.push(batch);
        }
        if load.batches.is_empty() {
            return None;
        }
        self.calls += 1;
        self.transfers_under_way += load.transfers.len();
        Some(load)
    }

    fn end_call(&mut self, load: &Load) {
        self.calls -= 1;
        self.transfers_under_way -= load.transfers.len();
        for batch in &load.batches {
            self.held.remove(&batch.number);
        }
    }
}
