//! The ledger from outside: its commitments against plain models, and the pool against its abusers.

mod backlog;
mod blocks;
mod crowding;
mod fees;
mod fixture;
mod forwarding;
mod pool;
mod state;
mod weak_keys;
