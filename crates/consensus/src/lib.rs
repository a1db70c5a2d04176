//! When a validator proposes, votes and gives up on a slot: rules L1 to L9 of `docs/liveness.md`.
//!
//! Each slot has sixteen stewards. They collect the votes of the slot before, and the best-ranked
//! one that is present proposes. A block is justified by one round of votes and finalized by a
//! second. While each block's parent is in the slot just before, nothing waits for the clock.
//!
//! The timetable is for when a slot fails. Slots come in pairs, a *strong* one and a *quick* one,
//! and a pair lasts four hops of the slowest network that is promised for:
//!
//! ```text
//! T + 0.25 s  everyone closes the last pair, sends a timeout with its head, and promises to bind itself no higher
//! T + 2.25 s  the strong slot's proposer has heard them all, and proposes a block that takes one hop
//! T + 4.25 s  everyone has voted to justify it
//! T + 6.25 s  the witnesses have the certificate; at T + 6.4 s those that have none say so
//! T + 8.25 s  everyone has it, and has voted to finalize, as the pair closes
//! ```
//!
//! So a strong slot with an honest proposer succeeds whatever certificates have been hidden. On a
//! fast network the witnesses' word closes a failed one in time for the quick slot to try again.
//!
//! The rules are in `proposing` (L1, L2, L9), `voting` (L3, L5, L8), `counting` (L4) and `closing`
//! (L6, L7). Safety does not rest on them: the signer enforces S5 whatever it is asked to sign.
//!
//! There is no IO, clock or randomness here. The caller passes in what it has verified
//! ([`Consensus::certified`], [`Consensus::proposed`], [`Consensus::receive`]), then calls
//! [`Consensus::poll`] with the time and a [`NodeState`] of its blocks, and carries out the [`Action`]s in order.

mod closing;
mod counting;
mod interface;
mod moment;
mod old_news;
mod proposing;
mod roll;
mod roster;
mod rules;
mod tally;
pub mod timetable;
mod voting;

pub use interface::{Action, Call, Candidate, NodeState, Signal, Size};
pub use moment::Moment;
pub use roster::{Roster, STEWARDS};
pub use rules::Consensus;
