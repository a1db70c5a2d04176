//! How much the public may ask of a node.

use std::num::{NonZeroU32, NonZeroUsize};

use serde::{Deserialize, Serialize};

use super::Proxy;

/// The API's settings. A client is one IPv4 address, or one IPv6 /64.
///
/// The defaults let one client send 6,000 transfers a second, and leave as much again for others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Threads that serve HTTP. Up to three more check signatures and read the disk.
    pub threads: NonZeroUsize,
    /// How much nicer those threads are than the rest of the node, from 0 to 19.
    pub nice: u8,
    pub connections: usize,
    pub connections_per_client: usize,
    /// Transfers that requests may be waiting on.
    pub waiting: usize,
    pub waiting_per_client: usize,
    /// A client's rate. A point buys a request, a transfer, 4 kB of a large answer, or 50 µs of reading.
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
            connections: 2_048,
            connections_per_client: 1_024,
            waiting: 150_000,
            waiting_per_client: 75_000,
            points_per_second: const { NonZeroU32::new(15_000).unwrap() },
            buffer_megabytes: 48,
            trusted_proxies: Vec::new(),
        }
    }
}
