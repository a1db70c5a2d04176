//! Who owns the seats, who waits for one, and who has left.

use serde::{Deserialize, Serialize};
use tessel_protocol::{Height, Registry, Slot};
use utoipa::ToSchema;

/// As of a node's last final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Seats {
    /// That of the next block.
    pub epoch: u32,
    /// The first block of this slot or a later one closes it. Null if only a change does.
    pub closing_slot: Option<Slot>,
    /// The header of this height has the registry's hash.
    pub height: Height,
    pub registry: Registry,
}
