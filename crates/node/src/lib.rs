//! A running node.
//!
//! [`run`] starts one from a [`Config`]: the replica, the threads and sockets around it, and the
//! HTTP [`api`]. [`founding`] and [`devnet`] write the files that a network starts from.

mod allocator;
pub mod api;
mod approval;
pub mod attendance;
pub mod challenges;
mod checkup;
pub mod config;
mod cpu;
pub mod devnet;
mod eras;
pub mod founding;
pub mod handle;
mod keys;
mod notices;
pub mod overrides;
pub mod password;
mod ports;
pub mod remote;
mod retirement;
mod runtime;
mod salvage;
mod seat;
pub mod secrets;
mod vouching;

pub use tessel_files::{self as files, keystore, seed};

pub use allocator::Allocator;
pub use approval::ApprovalFile;
pub use config::Config;
pub use keys::{Keys, PASSWORD_FILE_VARIABLE};
pub use retirement::Retirement;
pub use runtime::{
    Clock, Hooks, Node, Trace, Vitals, WrapJob, WrapMachine, WrapWire, heed_signals, now, run,
};
pub use vouching::Vouching;
