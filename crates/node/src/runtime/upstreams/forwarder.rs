//! Passing clients' transfers on to one upstream.
//!
//! The replica sends them as it would to a leader, a datagram's worth at a time. A call takes a round trip, so the
//! batches wait here, and each call carries as many as it can.
//!
//! The pool decides what goes first: in each round it sends again what is still unpaid, best first. So that this holds
//! on a link of any speed, nothing waits here beyond its round, and only a second's worth is under way.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessel_client::{MAX_BATCH_TRANSFERS, Upstream};
use tessel_ledger::Offers;
use tessel_protocol::{Round, SignedTransfer, TransferId, ValidatorId, encode};
use tessel_replica::Message;
use tokio::runtime::Handle;

use super::{CoreInbox, MAX_CALLS, Senders};

/// As many transfers may be under way as the upstream took in this time, so a call ends in about as long.
/// Nor is one of those sent again so soon: the upstream forwards it, and its block is on the way.
const WINDOW_TIME: Duration = Duration::from_secs(1);
/// However few it took: about a batch for each call.
const MIN_TRANSFERS_UNDER_WAY: usize = MAX_CALLS * Offers::ALWAYS_FIT;
/// However many it took: 10,000 a second over a round trip of 200 ms. Each may be answered with a receipt, and
/// those must leave room for the answers that keep this node up with the chain.
const MAX_TRANSFERS_UNDER_WAY: usize = 2 * MAX_BATCH_TRANSFERS;
/// Beyond this a batch is lost, as a datagram might be, and the replica sends it again.
const MAX_WAITING_TRANSFERS: usize = 8 * MAX_BATCH_TRANSFERS;

/// The upstream that the replica meant a batch for, which may be another, and the batch's number.
type Label = (ValidatorId, u32);

pub struct Forwarder {
    client: Upstream,
    inbox: Arc<CoreInbox>,
    runtime: Handle,
    queue: Mutex<Queue>,
}

impl Forwarder {
    pub fn new(client: Upstream, inbox: Arc<CoreInbox>, runtime: Handle) -> Arc<Self> {
        Arc::new(Self { client, inbox, runtime, queue: Mutex::default() })
    }

    /// `round` is the one for which the pool last renewed its transfers.
    pub fn send(self: &Arc<Self>, round: Round, batch: Label, transfers: &[SignedTransfer]) {
        self.queue.lock().push(Instant::now(), round, batch, transfers);
        self.start_calls();
    }

    fn start_calls(self: &Arc<Self>) {
        for load in std::iter::from_fn(|| self.queue.lock().start_call(Instant::now())) {
            let this = Arc::clone(self);
            self.runtime.spawn(async move {
                let taken = this.client.forward(&load.transfers).await.unwrap_or_else(|error| {
                    tracing::debug!(upstream = this.client.url(), %error, "no answer");
                    vec![false; load.transfers.len()]
                });
                this.queue.lock().end_call(Instant::now(), &load, &taken);
                this.acknowledge(&load, &taken);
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
        let received = whole.map(|&Batch { label: (to, batch), .. }| {
            (to, bytes::Bytes::from(encode(&Message::Received { batch })))
        });
        self.inbox.post(Senders::Upstreams, received);
    }
}

struct Batch {
    label: Label,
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
    /// What `batches` were sent for.
    round: Round,
    batches: VecDeque<Batch>,
    /// Those of `batches`, in the same order.
    transfers: VecDeque<SignedTransfer>,
    calls: usize,
    transfers_under_way: usize,
    /// What the upstream took in the last [`WINDOW_TIME`], oldest first.
    taken: VecDeque<(Instant, TransferId)>,
    /// The transfers that wait, are under way, or are in `taken`. To repeat one of these is of no use.
    held: HashSet<TransferId>,
}

impl Queue {
    fn push(&mut self, now: Instant, round: Round, label: Label, transfers: &[SignedTransfer]) {
        self.expire(now);
        if round != self.round {
            for stale in self.transfers.drain(..) {
                self.held.remove(&stale.transfer.id());
            }
            self.batches.clear();
            self.round = round;
        }
        let before = self.transfers.len();
        if before + transfers.len() <= MAX_WAITING_TRANSFERS {
            self.transfers.extend(transfers.iter().filter(|signed| self.held.insert(signed.transfer.id())));
        }
        let length = self.transfers.len() - before;
        if length > 0 {
            self.batches.push_back(Batch { label, length });
        }
    }

    /// The oldest batches, if there is room for another call.
    fn start_call(&mut self, now: Instant) -> Option<Load> {
        if self.calls == MAX_CALLS {
            return None;
        }
        self.expire(now);
        let window = self.taken.len().clamp(MIN_TRANSFERS_UNDER_WAY, MAX_TRANSFERS_UNDER_WAY);
        let room = MAX_BATCH_TRANSFERS.min(window.saturating_sub(self.transfers_under_way));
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

    fn end_call(&mut self, now: Instant, load: &Load, taken: &[bool]) {
        self.calls -= 1;
        self.transfers_under_way -= load.transfers.len();
        for (signed, &is_taken) in load.transfers.iter().zip(taken) {
            if is_taken {
                self.taken.push_back((now, signed.transfer.id()));
            } else {
                self.held.remove(&signed.transfer.id());
            }
        }
    }

    fn expire(&mut self, now: Instant) {
        while let Some((_, id)) = self.taken.front().filter(|&&(when, _)| when + WINDOW_TIME < now) {
            self.held.remove(id);
            self.taken.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::seven;
    use super::*;

    /// How many transfers go in each of seven round trips of a backlog, of which the upstream takes all or nothing.
    fn under_way(round_trip: Duration, is_taken: bool) -> Vec<usize> {
        let (mut queue, mut now) = (Queue::default(), Instant::now());
        let trip = |round| {
            (0..1_000)
                .for_each(|batch| queue.push(now, Round(round), (ValidatorId(0), batch), &seven(batch)));
            let loads: Vec<_> = std::iter::from_fn(|| queue.start_call(now)).collect();
            now += round_trip;
            for load in &loads {
                queue.end_call(now, load, &vec![is_taken; load.transfers.len()]);
            }
            loads.iter().map(|load| load.transfers.len()).sum()
        };
        (0..7).map(trip).collect()
    }

    /// B151. On a slow link a large call is given up as too slow, and all that is behind it waits.
    #[test]
    fn more_is_under_way_only_while_the_upstream_takes_it_within_a_second() {
        let (quick, slow) = (Duration::from_millis(200), Duration::from_millis(1_500));
        assert_eq!(under_way(quick, true), [112, 112, 224, 448, 896, 1_792, 1_995]);
        assert_eq!(under_way(slow, true), [112; 7]);
        assert_eq!(under_way(quick, false), [112; 7]);
    }

    /// B151. Each round renews the same transfers, under new numbers.
    #[test]
    fn a_transfer_is_sent_again_at_once_if_it_was_refused_and_after_a_second_if_it_was_taken() {
        let (mut queue, start) = (Queue::default(), Instant::now());
        let renew = |queue: &mut Queue, round, now| {
            queue.push(now, Round(round), (ValidatorId(0), round), &seven(0));
            queue.start_call(now)
        };
        let first = renew(&mut queue, 1, start).unwrap();
        assert!(renew(&mut queue, 2, start).is_none());
        queue.end_call(start, &first, &[true, true, true, true, true, true, false]);
        assert_eq!(renew(&mut queue, 3, start).unwrap().transfers, seven(0)[6..]);
        assert_eq!(renew(&mut queue, 4, start + 2 * WINDOW_TIME).unwrap().transfers, seven(0)[..6]);
    }
}
