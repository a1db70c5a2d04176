//! Lanes take transfers out of the rounds: packers spread them all the time, in batches, and every validator checks each
//! batch once as it arrives. A leader then only cites batches. `docs/protocol/lanes.md` has the rules, P1 to P8.
//!
//! [`Lanes`] is one validator's part in that, as a machine that owns no socket, thread or clock. It shares only immutable
//! data with the replica, so a node runs it apart from the thread that votes.
//!
//! Nothing here bears on safety but one fact, which the type [`tessel_ledger::Batch`] carries: this validator has itself
//! checked the signature of every transfer that it reports. A block that is made of batches must still match its header.
//!
//! | Module | Holds |
//! |---|---|
//! | `bounds`, `packers` | What a lane may carry (P5), and who has one (P1) |
//! | `shard`, `message`, `interface`, `work` | What passes between validators, to the host, and to its workers |
//! | `survey`, `lag` | How far and how quick each packer is, and how slow this validator is |
//! | `courier` | Getting this node's clients' transfers into a lane (P2) |
//! | `packer` | This validator's own lane, if it has one (P3, P4) |
//! | `gathering` | Everybody's lanes: relaying, gathering, checking and repairing batches (P4, P6, P7) |
//! | `machine` | The router |

mod bounds;
mod context;
mod courier;
mod gathering;
mod interface;
mod lag;
mod machine;
mod message;
mod packer;
mod packers;
mod shard;
mod survey;
mod work;

pub use bounds::Bounds;
pub use interface::{Held, Input, Output, Report, View};
pub use machine::Lanes;
pub use message::{Answer, Hello, Message, Parcel, Welcome};
pub use packers::packers;
pub use shard::{BatchId, Label, MOST_MESSAGE_BYTES, Shard};
pub use tessel_network::transport::Mtu;
pub use work::{Done, Job};
