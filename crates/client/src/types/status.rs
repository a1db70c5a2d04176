//! Where a node and an account stand.

use serde::{Deserialize, Serialize};
use tessel_protocol::{
    Account, Address, Beat, ChainId, Checkpoint, Fees, Height, Round, Settings, Signers, Slot, Time,
    ValidatorId,
};
use utoipa::ToSchema;

use super::{Readings, Slowness};

/// A node whose last final block is older than this is cut off, or the chain has stalled.
pub const READY_WITHIN_SLOTS: u32 = 5;
/// Whatever its clock says, a node is not ready unless it has every block that was final this long ago.
pub const CURRENT_WITHIN_SLOTS: u32 = 2 * READY_WITHIN_SLOTS;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignerStatus {
    pub state: SignerState,
    /// How many nodes of the seat are connected to the signer and could take over, this one included.
    pub standbys: u16,
}

/// How a node stands with its remote signer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SignerState {
    /// The signer serves this node.
    Active,
    /// It serves another, and this one follows the chain meanwhile.
    Standby,
    /// It does not answer, or has not admitted this node.
    Unreachable,
}

impl SignerState {
    pub fn name(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Standby => "standby",
            Self::Unreachable => "unreachable",
        }
    }
}

/// What a node is doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is asking its peers where the chain stands.
    Starting,
    /// It is behind, and answers nothing that could be stale.
    CatchingUp,
    /// It follows the chain, but its seat does not vote yet.
    Waiting,
    Running,
    /// It holds proof of a fork, and will neither sign nor issue receipts.
    Halted,
}

impl Phase {
    /// Whether a node in this phase takes transfers and answers for accounts.
    pub fn is_serving(self) -> bool {
        matches!(self, Self::Waiting | Self::Running)
    }
}

impl std::fmt::Display for Phase {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Starting => "starting",
            Self::CatchingUp => "catching up",
            Self::Waiting => "waiting",
            Self::Running => "running",
            Self::Halted => "halted",
        })
    }
}

/// A node's own account of itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub chain: ChainId,
    /// The chain's name in the genesis.
    pub name: String,
    /// The version of the node's software.
    pub version: String,
    pub phase: Phase,
    /// Why the node is in this phase. One that is running has none, unless it distrusts its clock or the chain is ahead of that.
    pub detail: Option<String>,
    /// Null for a follower.
    pub validator: Option<ValidatorId>,
    /// How often a transfer is passed on from here until a validator has it: 0 at a validator. Null if no upstream is well.
    #[serde(default)]
    #[schema(maximum = 255)]
    pub hops: Option<u8>,
    pub validators: usize,
    pub quorum: usize,
    /// When slot 0 started.
    pub start: Time,
    pub slot_ms: u64,
    /// In the present epoch.
    pub blocks_per_slot: u32,
    /// In the present epoch. A client that signs should read them from the genesis and the handovers.
    pub fees: Fees,
    /// The fee that would get a transfer in now, of which any fee for opening an account is a part. It is the
    /// least unless blocks are full. It is only this node's word, so set a limit on what you will pay.
    #[serde(with = "tessel_protocol::decimal")]
    #[schema(value_type = tessel_protocol::decimal::Decimal)]
    pub fee_now: u64,
    /// The node's clock.
    pub time: Time,
    /// The current slot by that clock.
    pub slot: Slot,
    /// How many handovers it holds.
    #[serde(default)]
    pub epoch: u32,
    /// The first round that it has seen no certificate end.
    pub round: Round,
    pub justified: Checkpoint,
    pub finalized: Checkpoint,
    /// The slot of that final block.
    pub final_slot: Slot,
    /// How long ago it last saw a block become final while it was caught up, by a timer that setting the clock
    /// does not move. Null if it has seen none since it started.
    pub since_final_ms: Option<u64>,
    /// It has every block that was final this long ago. It knows that from a random challenge which it drew then, and
    /// has since found in a final block, or else from its start. Null if it does not know.
    pub since_current_ms: Option<u64>,
    /// The height of the latest final block that this node has applied.
    pub height: Height,
    /// The height up to which it holds final headers. While it catches up, their blocks lag behind.
    pub known_height: Height,
    /// The latest round for which it has seen a finalize certificate, which is how far it has to go.
    pub known_round: Round,
    /// It holds every final block from this height on. An archive says 1.
    pub history_start: Height,
    /// How many of the last day's blocks it has given up because its disk has no room. It fetches them again once that has.
    #[serde(default)]
    pub unfit_blocks: u64,
    /// The first height whose header it has checked. Above 1, it still relies on a trusted checkpoint.
    pub headers_start: Height,
    /// How many transfers from this node's clients await a block.
    pub pending: usize,
    /// How many validators this node holds evidence against.
    pub culprits: usize,
    /// Their numbers.
    #[serde(default)]
    pub convicted: Vec<ValidatorId>,
    /// What to do, if this node's own validator is convicted, or a copy of its key has its seat.
    pub seat_trouble: Option<String>,
    /// Whether its validator knows that its disk is no old image, and so is a witness for those who start. A follower has none.
    pub sure: Option<bool>,
    /// Null unless its vote key is at a remote signer.
    pub signer: Option<SignerStatus>,
    /// While it has too few witnesses to start: the validators whose answers would end that wait.
    #[serde(default)]
    pub awaited: Vec<ValidatorId>,
    /// Null unless one of its readings is bad. Being far from the others is no cause.
    pub slow: Option<Slowness>,
    #[serde(default)]
    pub readings: Readings,
    /// Null for a follower, and under rules before version 9.
    pub earnings: Option<Earnings>,
}

/// A validator's wages. Its owner's statement lists them all.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Earnings {
    /// Who gets them. Null if nobody has claimed the seat, which then earns nothing.
    pub owner: Option<Address>,
    /// So many percent of each epoch's fees are divided among the seats.
    pub share: u8,
    /// This epoch's wage so far. It is paid when the epoch ends, if the validator has answered the roll call.
    #[serde(with = "tessel_protocol::decimal")]
    #[schema(value_type = tessel_protocol::decimal::Decimal)]
    pub accrued: u64,
    /// What the owner got at the last handover. Null if there was none, or this node lacks its block.
    #[serde(default, with = "tessel_protocol::decimal::optional")]
    #[schema(value_type = Option<tessel_protocol::decimal::Decimal>)]
    pub last: Option<u64>,
}

impl NodeStatus {
    /// A block that has just come may be an old one, so the node must also be known to be current. On a slow chain a challenge
    /// takes longer than a block. So it may be twice as old, if the clock too says that the last block is recent.
    pub fn is_finalizing(&self) -> bool {
        let clock_agrees = self.slots_behind_clock().max(self.slots_ahead_of_clock()) <= READY_WITHIN_SLOTS;
        self.since_final_ms.is_some()
            && !self.has_waited_too_long()
            && self.was_current_within(if clock_agrees { CURRENT_WITHIN_SLOTS } else { READY_WITHIN_SLOTS })
    }

    pub fn was_current_within(&self, slots: u32) -> bool {
        self.since_current_ms.is_some_and(|ms| ms <= self.slot_ms.saturating_mul(slots.into()))
    }

    /// Whether it has seen a block become final, and then none for too long.
    pub fn has_waited_too_long(&self) -> bool {
        self.since_final_ms > Some(self.slot_ms.saturating_mul(READY_WITHIN_SLOTS.into()))
    }

    /// How old its last final block is, if its clock is right.
    pub fn slots_behind_clock(&self) -> u32 {
        self.slot.0.saturating_sub(self.final_slot.0)
    }

    /// How far its clock is behind, at least. By such a clock a block of any age can look new.
    pub fn slots_ahead_of_clock(&self) -> u32 {
        self.final_slot.0.saturating_sub(self.slot.0)
    }
}

/// What a node saw of one recent round. Times are milliseconds from the start of its block's beat, by its clock.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RoundSummary {
    pub round: Round,
    /// Null if no header was seen.
    pub beat: Option<Beat>,
    pub proposer: Option<ValidatorId>,
    pub transfers: Option<u32>,
    /// Null until the block is final.
    pub height: Option<Height>,
    pub proposed_ms: Option<i64>,
    pub justified_ms: Option<i64>,
    pub finalized_ms: Option<i64>,
    /// The signers of the justify certificate. It is made at the first quorum, so it lacks late votes.
    pub justified_by: Option<Signers>,
    pub finalized_by: Option<Signers>,
}

/// An account after a final block. One that was never paid has a balance and a nonce of zero.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountStatus {
    pub account: Account,
    /// Present once the account has changed its settings.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings: Option<Settings>,
    pub height: Height,
    /// No later block can be of this slot or an earlier one.
    pub slot: Slot,
}

/// What a node holds on its disk, once it has taken the evidence that it was handed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceStatus {
    /// How many validators it holds evidence against.
    pub culprits: usize,
    /// Whether it holds proof of a fork.
    pub halted: bool,
}
