//! Whether a proof can speak for the present.
//!
//! Either of two witnesses will do: this machine's clock, or the node's own timers, which no clock's setting moves.

use std::time::Duration;

use tessel_protocol::{Chain, Slot};

use crate::{CURRENT_WITHIN_SLOTS, Client, Error, NodeStatus, Utc};

/// A chain makes blocks even when it is idle.
const STALE: Duration = Duration::from_secs(30);

impl Client {
    /// Fails if a proof from this slot may be long out of date. The node is asked only if the clock says so.
    pub async fn check_current(&self, proved: Slot) -> Result<(), Error> {
        if check_current(self.chain(), proved, None).is_ok() {
            return Ok(());
        }
        let status = self.endpoint().status().await.ok();
        check_current(self.chain(), proved, status.and_then(|it| live_slot(self.chain(), &it)))
    }
}

/// The slot of a node's last block, if it has lately seen one become final that met a new challenge of its own.
pub fn live_slot(chain: &Chain, status: &NodeStatus) -> Option<Slot> {
    let is_moving = status.since_final_ms.is_some_and(|ms| Duration::from_millis(ms) <= oldest(chain));
    (is_moving && status.was_current_within(CURRENT_WITHIN_SLOTS)).then_some(status.final_slot)
}

/// `live` is what [`live_slot`] has just given.
pub fn check_current(chain: &Chain, proved: Slot, live: Option<Slot>) -> Result<(), Error> {
    let time = chain.start_of(proved);
    let end = time + oldest(chain);
    if end >= Utc::now().0 || live.is_some_and(|it| end >= chain.start_of(it)) {
        return Ok(());
    }
    Err(Error::Undecided(format!(
        "the node's last block is from {}, and it does not show that it is keeping up, so its answer may be out of date; \
         ask another node",
        Utc(time)
    )))
}

fn oldest(chain: &Chain) -> Duration {
    STALE.max(3 * chain.slot_duration()) + chain.slot_duration()
}
