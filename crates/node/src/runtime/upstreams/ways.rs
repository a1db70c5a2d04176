//! Which upstreams are well, and which of those are nearest to a validator.
//!
//! Each says so itself, in its status. A liar can draw transfers to itself that way, but cannot keep them from the others.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tessel_client::{NodeStatus, Upstream};
use tessel_protocol::ValidatorId;
use tessel_replica::Input;
use tokio::time::{sleep, timeout};

use crate::handle::Handle;
use crate::runtime::CoreInbox;

const CHECKS_PER_SLOT: u32 = 2;
/// An upstream that has had no new block for so long, or has not answered, is unwell.
const PATIENCE_SLOTS: u32 = 2;

pub struct Ways {
    /// For each upstream that is well, how many followers a transfer passes on its way from there to a validator.
    hops: Mutex<Vec<Option<u8>>>,
    core: Arc<CoreInbox>,
}

impl Ways {
    pub fn new(upstreams: usize, core: Arc<CoreInbox>) -> Self {
        Self { hops: Mutex::new(vec![None; upstreams]), core }
    }

    /// Takes an upstream's hops, and returns this node's.
    pub(super) fn note(&self, upstream: ValidatorId, hops: Option<u8>) -> Option<u8> {
        let mut all = self.hops.lock();
        if std::mem::replace(&mut all[upstream.index()], hops) != hops {
            self.core.push_own(Input::Upstreams(all.clone()));
        }
        all.iter().flatten().min().map(|least| least.saturating_add(1))
    }

    /// Dials an upstream anew for as long as it is unwell, since its name may have moved or have other addresses.
    pub async fn watch(self: Arc<Self>, node: Handle, id: ValidatorId, upstream: Upstream) {
        let (slot, mut dialled) = (node.chain().slot_duration(), Instant::now());
        loop {
            let status = timeout(PATIENCE_SLOTS * slot, upstream.status()).await;
            let hops =
                status.ok().and_then(Result::ok).filter(is_well).map(|status| match status.validator {
                    Some(_) => 0,
                    None => status.hops.unwrap_or(u8::MAX),
                });
            node.set_hops(self.note(id, hops));
            if hops.is_none() && dialled.elapsed() >= slot {
                dialled = Instant::now();
                let outcome = upstream.dial_anew();
                tracing::debug!(
                    upstream = upstream.url(),
                    ?outcome,
                    "it brings no blocks, so it is dialled anew"
                );
            }
            sleep(slot / CHECKS_PER_SLOT).await;
        }
    }
}

/// One that has only just begun to serve has seen no block become final.
fn is_well(status: &NodeStatus) -> bool {
    let patience_ms = status.slot_ms.saturating_mul(PATIENCE_SLOTS.into());
    status.phase.is_serving()
        && status.since_final_ms.map_or(status.was_current_within(PATIENCE_SLOTS), |ms| {
            ms <= patience_ms && status.is_finalizing()
        })
}
