//! The chain's parameters, and the changes to them that validators are ready for.

use serde::{Deserialize, Serialize};
use tessel_protocol::{Change, Hash, Parameters, Rules, Slot, ValidatorId};
use utoipa::ToSchema;

/// A node's word. The genesis and the handovers prove the parameters.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Upgrades {
    pub epoch: u32,
    pub parameters: Parameters,
    /// The first block of this slot or a later one closes the epoch. Null if only a change does.
    pub closing_slot: Option<Slot>,
    /// The latest version of the rules that this node's release has. It stops at a handover to a later one.
    pub newest_rules: Rules,
    /// Those with the most approvers first. A follower hears of none.
    pub changes: Vec<PendingChange>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingChange {
    pub id: Hash,
    pub change: Change,
    /// The validators that have told this one so within the last three slots.
    pub approvers: Vec<ValidatorId>,
    /// How many it takes now.
    pub needed: usize,
}
