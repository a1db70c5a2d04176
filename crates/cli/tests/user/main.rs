//! The `tessel` program as a new user meets it: real processes, in an empty folder.

mod clocks;
mod cold;
mod devnet;
mod files;
mod founding;
mod offline;
mod operator;
mod proxy;
mod shell;
