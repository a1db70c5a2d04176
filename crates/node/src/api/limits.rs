//! How much the public may ask of a node.

use std::num::{NonZeroU32, NonZeroUsize};

use serde::{Deserialize, Serialize};
use tessel_protocol::Chain;

use super::Proxy;

/// What a transfer takes in a block.
const USUAL_COMPACT_BYTES: u32 = 80;
const LEAST_WAITING_PER_CLIENT: u32 = 75_000;
/// A point buys one transfer for each so many bytes of a slot.
const SLOT_BYTES_FOR_EACH: u32 = 2_000_000;

/// The API's settings. A client is one IPv4 address, or one IPv6 /64.
///
/// The defaults let one client send all that the chain can carry, and leave as much again for others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Threads that serve HTTP. Up to two more check signatures, and three read the disk.
    pub threads: NonZeroUsize,
    /// How much nicer those threads are than the rest of the node, from 0 to 19.
    pub nice: u8,
    /// Besides these, trusted proxies may have as many requests open over HTTP/2.
    pub connections: usize,
    pub connections_per_client: usize,
    /// Transfers that requests may be waiting on. Left out, that is what two slots hold, and one slot for a client.
    pub waiting: Option<usize>,
    pub waiting_per_client: Option<usize>,
    /// A client's rate. A point buys a request, some transfers, 4 kB of a large answer, or 50 µs of reading.
    pub points_per_second: NonZeroU32,
    /// Memory for batches on their way in, and for blocks on their way out.
    pub buffer_megabytes: u16,
    /// Requests from these count against the client that they name in `X-Forwarded-For`.
    // With a flooder behind the same proxy, 100% of honest requests were served, where 76 to 81% had been
    // before this and the other changes of journal/60. Its own gain was not measured apart. Off, since
    // whoever is listed can pose as any client. List a proxy of your own that sets the header.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trusted_proxies: Vec<Proxy>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            threads: const { NonZeroUsize::new(2).unwrap() },
            nice: 10,
            connections: 24_000,
            connections_per_client: 1_024,
            waiting: None,
            waiting_per_client: None,
            points_per_second: const { NonZeroU32::new(15_000).unwrap() },
            buffer_megabytes: 48,
            trusted_proxies: Vec::new(),
        }
    }
}

/// The limits that grow with what a chain's slots hold.
pub(super) struct Capacity {
    pub waiting: usize,
    pub waiting_per_client: usize,
    /// One client can thus fill every block by itself, up to the rate at which its bytes use up its points.
    pub transfers_per_point: u32,
}

impl Limits {
    pub(super) fn capacity(&self, chain: &Chain) -> Capacity {
        let slot_bytes = chain.parameters().slot_bytes;
        let slot_transfers = (slot_bytes / USUAL_COMPACT_BYTES).max(LEAST_WAITING_PER_CLIENT) as usize;
        Capacity {
            waiting: self.waiting.unwrap_or(2 * slot_transfers),
            waiting_per_client: self.waiting_per_client.unwrap_or(slot_transfers),
            transfers_per_point: slot_bytes.div_ceil(SLOT_BYTES_FOR_EACH),
        }
    }
}
