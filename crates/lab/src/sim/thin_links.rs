//! Validators behind a thin link. All that is sent to one passes a queue, which drops what it has no room for.

use std::collections::BTreeMap;

use tessel_protocol::ValidatorId;

use super::shared_links::{Drops, Flight};
use super::{Happening, Simulation};

#[derive(Default)]
pub struct Downlinks {
    /// When each one's queue will be empty.
    free_ns: BTreeMap<ValidatorId, u64>,
    pub drops: Drops,
}

impl Simulation<'_> {
    /// A datagram has come as far as the queue.
    pub(super) fn on_queued(&mut self, flight: Box<Flight>) {
        let Some(links) = &self.scenario.thin_links else { return };
        let ns = |bytes: u64| 8_000 * bytes / u64::from(links.mbit_s.get());
        let Downlinks { free_ns, drops } = &mut self.downlinks;
        let (now_ns, free_ns) = (self.agenda.now() * 1_000_000, free_ns.entry(flight.peer).or_default());
        drops.offered += 1;
        if *free_ns > now_ns + ns(1_000 * u64::from(links.queue_kb)) {
            drops.dropped += 1;
        } else {
            *free_ns = now_ns.max(*free_ns) + ns(flight.letter.packet_bytes() as u64);
            self.agenda.add(free_ns.div_ceil(1_000_000), Happening::Crossed(flight));
        }
    }
}
