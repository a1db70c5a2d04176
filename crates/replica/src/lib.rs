//! One Tessel node as a state machine: inputs in, a batch of effects out.
//!
//! A [`Replica`] joins the voting rules, the signer, the ledger, the shards and the store. It owns
//! no socket, thread or clock, so the node and the simulator run the very same code. Its host
//! passes the time with each [`Input`], and carries out the [`Output`]s under this contract:
//!
//! - A [`Job`] may run on any thread, in any order, and comes back as [`Input::Done`].
//! - A write is synced before [`Input::Written`] is sent. Only one is outstanding at a time.
//! - A message may be lost, repeated or delayed, but its sender is authenticated.
//!
//! Whatever depends on a write (a report of finality under S6, a vote under S7) is held back until
//! then. The signer alone syncs in line, so that no signature can leave before its record.
//!
//! A block's life, and where to read about it: `proposing` cuts it, `receiving` and `mending` put it
//! together, `executing` and `validity` judge it, `advancing` keeps and finalizes it, and `voting` signs for it.
//! `witness` compares every certificate with those before it. `joining` decides when a started node
//! may sign, and `catching_up` fetches what it missed.

mod chain;
mod context;
mod dissemination;
mod event;
mod evidence;
mod execution;
mod forgetting;
mod interface;
mod joining;
mod keeping_pace;
mod limits;
mod mempool;
mod message;
mod notice;
mod peers;
mod posting;
mod proof;
mod proposing;
mod replica;
mod roll_call;
mod speed;
mod sync;
#[cfg(test)]
mod testing;
mod voting;
mod work;

pub use chain::{Certificates, Observed};
pub use event::{Durable, Event, TraceLine};
pub use interface::{Fault, FinalBlock, Input, Machine, Output, Phase, Recipients, Role};
pub use interface::{Settings, Setup, Status, Wait};
pub use limits::Limits;
pub use message::{Best, ChainRequest, Message, Request, Segment, Standing, size_of};
pub use proof::SharedProof;
pub use replica::Replica;
pub use work::{Done, Job, SharedJobs, serve};
