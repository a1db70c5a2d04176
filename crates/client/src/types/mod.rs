//! What requests and answers hold, beyond the protocol's own types.

mod compact;
mod feed;
mod problem;
mod readings;
mod seats;
mod statement;
mod status;
mod transfer;
mod upgrades;
mod utc;
mod validators;

pub use compact::{
    BatchAnswer, Bundle, COMPACT_FORM, COMPACT_JSON, COMPACT_LINES, Repeat, compact_line, read_compact_line,
};
pub use feed::{FeedUpdate, HandoverPage, HeaderPage, PREFER_BRIEF};
pub use problem::Problem;
pub use readings::{Readings, Slowness};
pub use seats::Seats;
pub use statement::{
    AccountUpdate, Balances, Entry, EntryBlock, EntryPage, MAX_ADDRESSES, MAX_PAGE_ENTRIES, Neighbours,
    Period, Position, ProvedAccount,
};
pub use status::{
    AccountStatus, CURRENT_WITHIN_SLOTS, Earnings, EvidenceStatus, NodeStatus, Phase, READY_WITHIN_SLOTS,
    RoundSummary, SignerState, SignerStatus,
};
pub use tessel_protocol::BlockPage;
pub use transfer::{
    Batch, BatchStatus, FailureRequest, ID_PREFIX_BYTES, Inclusion, MAX_BATCH_TRANSFERS, Outcome, Sender,
    TransferStatus, Update,
};
pub use upgrades::{PendingChange, Upgrades};
pub use utc::Utc;
pub use validators::{OwnVotes, Presence, Release, ValidatorStatus, Validators};
