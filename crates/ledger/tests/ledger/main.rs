//! The ledger from outside: its commitments against plain models, and the pool against its abusers.

mod backlog;
mod batches;
mod blocks;
mod crowding;
mod fees;
mod fixture;
mod orders;
mod pool;
mod release;
mod settling;
mod state;
mod weak_keys;
