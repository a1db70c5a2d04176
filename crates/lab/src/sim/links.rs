//! The network: pacing as the real transport does it, then each link's delay and loss.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, seq::SliceRandom};
use tessel_network::Priority;
use tessel_network::transport::{datagrams, slices};
use tessel_protocol::ValidatorId;
use tessel_replica::{Message, Recipients};

use super::shared_links::Flight;
use super::{Happening, Simulation};
use crate::conditions::Instance;
use crate::scenario::Impairment;

/// What a datagram takes besides its message: the IP and UDP headers, and the seal.
const OVERHEAD_BYTES: usize = 83;
/// A node's default pace.
const PACE_MBIT_S: u64 = 200;

/// Some of the recipients of a broadcast that is spread over time.
pub struct Slice {
    from: Instance,
    life: u16,
    to: Vec<ValidatorId>,
    message: Arc<Message>,
}

/// When each of a node's three lanes is next free, in nanoseconds.
#[derive(Default)]
pub struct Uplink([u64; 3]);

impl Uplink {
    /// When the first of `count` datagrams has left, and how long each takes.
    fn pace(&mut self, priority: Priority, bytes: usize, count: usize, now_ns: u64) -> (u64, u64) {
        let ns_per_byte = match priority {
            Priority::Urgent => 8_000 / (4 * PACE_MBIT_S),
            Priority::Block => 8_000 / PACE_MBIT_S,
            Priority::Bulk => 8_000 / 100,
        };
        let free_ns = &mut self.0[priority as usize];
        let (start_ns, gap_ns) = (now_ns.max(*free_ns), ns_per_byte * bytes as u64);
        *free_ns = start_ns + gap_ns * count as u64;
        (start_ns + gap_ns, gap_ns)
    }
}

impl Simulation<'_> {
    pub(super) fn send(&mut self, from: Instance, to: &Recipients, message: &Arc<Message>, after_ms: u64) {
        let mut to = match to {
            Recipients::Everyone => self.chain.validators().filter(|&to| to != from.validator).collect(),
            Recipients::One(to) => return self.transmit(from, &[*to], message, after_ms),
            Recipients::Some(list) => list.clone(),
        };
        let spread = Duration::from_millis(message.spread_ms(&self.chain));
        // The transport always shuffles. It matters only where the last fare much worse than the first.
        if self.hosts.is_some() || !spread.is_zero() {
            to.shuffle(&mut self.rng);
        }
        let Some(life) = self.node(self.place(from)).map(|node| node.life) else { return };
        for (after, to) in slices(&to, spread) {
            if after.is_zero() {
                self.transmit(from, to, message, after_ms);
            } else {
                let slice = Box::new(Slice { from, life, to: to.to_vec(), message: Arc::clone(message) });
                self.schedule(self.now() + after_ms + after.as_millis() as u64, Happening::Due(slice));
            }
        }
    }

    pub(super) fn on_due(&mut self, Slice { from, life, to, message }: &Slice) {
        if self.lives(self.place(*from), *life) {
            self.transmit(*from, to, message, 0);
        }
    }

    fn transmit(&mut self, from: Instance, to: &[ValidatorId], message: &Arc<Message>, after_ms: u64) {
        let at = self.place(from);
        let Some(node) = self.nodes[at as usize].as_deref_mut() else { return };
        let Some(process) = &mut node.process else { return };
        let length = borsh::object_length(&**message).unwrap_or(usize::MAX);
        let Some((needed, total)) = datagrams(length) else { return };
        let (datagram_bytes, priority) = (length / needed + OVERHEAD_BYTES, message.priority());
        let now_ns = (self.agenda.now() + after_ms) * 1_000_000;
        for &peer in to {
            node.sent_bytes += (total * datagram_bytes) as u64;
            let (first_ns, gap_ns) = process.uplink.pace(priority, datagram_bytes, total, now_ns);
            let left_ns = |datagram: usize| first_ns + gap_ns * datagram as u64;
            let Some(Instance { twin, .. }) = self.conditions.route(from, peer) else { continue };
            let to = u32::from(twin) * self.chain.size() as u32 + u32::from(peer.0);
            let (from, message) = (from.validator, Arc::clone(message));
            let link = self.conditions.link(from, peer);
            if let Some(hosts) = &mut self.hosts
                && let Some(host) = hosts.between(from, peer)
            {
                let flight =
                    Rc::new(Flight { from, to, link, message, datagram_bytes, lacking: needed.into() });
                for datagram in 0..total {
                    hosts.offer(host, left_ns(datagram) / 1_000_000, Rc::clone(&flight), &mut self.agenda);
                }
            } else if let Some(us) = cross(link, needed, total, &mut self.rng) {
                let arrival_us = left_ns(total - 1) / 1_000 + us;
                self.agenda.add(arrival_us.div_ceil(1_000), Happening::Arrival { to, from, message });
            }
        }
    }
}

/// How many microseconds until `needed` of `total` datagrams have crossed a link, if so many do.
fn cross(link: Impairment, needed: usize, total: usize, rng: &mut impl Rng) -> Option<u64> {
    if total == 1 {
        return link.draw_us(rng);
    }
    let mut delays: Vec<_> = (0..total).filter_map(|_| link.draw_us(rng)).collect();
    (delays.len() >= needed).then(|| *delays.select_nth_unstable(needed - 1).1)
}
