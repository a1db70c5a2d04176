//! Who owns what, and how a block changes it. Nothing here does IO or reads a clock, and threads are started
//! only to load a large state, or for a caller that grants [`Threads`] or calls [`free_states_aside`].
//!
//! A [`State`] holds every account and never changes. A [`Draft`] lays a block's transfers over one,
//! and ends as an [`Executed`] block with a new state that shares all that the block
//! left alone. A block is valid only if every transfer in it succeeds.
//!
//! Until then a node's clients' transfers wait in its [`Pool`], and travel in each validator's [`Batch`]es.

mod addresses;
mod balances;
mod batch;
mod checked;
mod chunk;
mod compact;
mod directory;
mod draft;
mod escrow;
mod excerpt;
mod loading;
mod payers;
mod pool;
mod prefetch;
mod refusal;
mod replay;
mod rewind;
mod rivals;
mod settings;
mod slabs;
mod state;
mod taking;
mod threads;
mod touched;
mod transfers;
mod tree;

pub use addresses::Addresses;
pub use balances::Balances;
pub use batch::{Batch, Entry, Unreadable};
pub use chunk::{Chunk, Page, Subtree};
pub use compact::{STAMP_BYTES, body_lengths, operations, record_length, split_stamp};
pub use draft::{Draft, Executed};
pub use excerpt::{GROUP_TRANSFERS, Guide, positions_naming};
pub use loading::BATCH_ACCOUNTS;
pub use pool::{Pool, Released, Ticket};
pub use refusal::{InvalidBlock, Refusal};
pub use replay::Replay;
pub use rewind::{RANGE_ACCOUNTS, Ranges, Sums, take_back};
pub use settings::{Bundle, Piece, Record, Records, Run, Used};
pub use state::{PREFETCHED_TRANSFERS, State, StateError};
pub use taking::Taken;
pub use threads::Threads;
pub use transfers::Transfers;
pub use tree::free_states_aside;
