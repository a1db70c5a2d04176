//! The lab: everything that attacks a Tessel chain, and everything that judges how it held up.
//!
//! A [`scenario`] names the validators, the load and the faults. Running it, on real processes or
//! in the simulator, yields a [`record`] of what could be seen from outside. One checker judges
//! that record against the promises, whichever way it was made.

pub mod adversary;
pub mod caller;
pub mod check;
pub mod clock;
pub mod conditions;
pub mod crowding;
pub mod drill;
pub mod epochs;
pub mod explore;
pub mod gauges;
pub mod growth;
pub mod load;
pub mod messages;
pub mod orders;
pub mod owner;
pub mod record;
pub mod recovery;
pub mod report;
pub mod scenario;
pub mod seating;
pub mod sim;
pub mod stores;
pub mod wallets;
pub mod watch;
pub mod workload;

/// Here, and not in the program, so that the tests have it too. The system's makes a simulation a tenth dearer.
#[global_allocator]
static ALLOCATOR: tessel_node::Allocator = tessel_node::Allocator;
