//! The `tessel` program as a new user meets it: real processes, in an empty folder.

mod ambiguous;
mod backups;
mod chains;
mod clocks;
mod cold;
mod devnet;
mod epochs;
mod files;
mod founding;
mod gateway;
mod history;
mod journals;
mod offline;
mod once;
mod operator;
mod payroll;
mod proxy;
mod questions;
mod saved;
mod seats;
mod secrets;
mod shares;
mod shell;
mod upgrades;
mod vouching;
mod wallets;
