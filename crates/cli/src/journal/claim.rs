//! Empty files by which commands that share no journal still sign different transfers.
//!
//! They are in no folder, since that would have an owner. A stranger who makes one first only moves the slot on.

use std::fs::{self, File};
use std::io::ErrorKind;

use tessel_protocol::Transfer;

/// False if another command has claimed this transfer.
pub fn take(transfer: &Transfer) -> bool {
    !File::create_new(path(transfer)).is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
}

pub fn give_up(transfer: &Transfer) {
    _ = fs::remove_file(path(transfer));
}

fn path(transfer: &Transfer) -> String {
    format!("/tmp/tessel-signed-{}", transfer.id())
}
