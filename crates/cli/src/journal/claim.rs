//! Links by which commands that share no journal still sign different transfers.
//!
//! A transfer does not name its order, so the chain cannot tell two commands' equal transfers apart. Nothing else rests
//! on these links. They are in no folder, since that would have an owner. A stranger who makes one only moves the slot on.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::symlink;

use serde::{Deserialize, Serialize};
use tessel_protocol::{Transfer, TransferId};

/// What a link points to: transfers of one wallet, with one last valid slot.
#[derive(Serialize, Deserialize)]
struct Claim {
    first_nonce: u64,
    last_nonce: u64,
    /// If there is only one.
    id: Option<TransferId>,
}

impl Claim {
    fn meets(&self, other: &Self) -> bool {
        (self.first_nonce <= other.last_nonce && other.first_nonce <= self.last_nonce)
            && self.id.zip(other.id).is_none_or(|(own, other)| own == other)
    }
}

/// Claims the transfers from `first` to `last_nonce`. False if another command may have claimed any of them.
pub fn take(first: &Transfer, last_nonce: u64) -> bool {
    let claim =
        Claim { first_nonce: first.nonce, last_nonce, id: (first.nonce == last_nonce).then(|| first.id()) };
    let text = serde_json::json!(claim).to_string();
    let read = |path| serde_json::from_str(fs::read_link(path).ok()?.to_str()?).ok();
    paths(first)
        .take_while(|path| symlink(&text, path).is_err_and(|error| error.kind() == ErrorKind::AlreadyExists))
        .all(|earlier| read(earlier).is_none_or(|earlier| !claim.meets(&earlier)))
}

/// Removes all the claims for a last valid slot that has passed.
pub fn give_up(expired: &Transfer) {
    _ = paths(expired).try_for_each(fs::remove_file);
}

fn paths(&Transfer { chain, from, last_valid_slot, .. }: &Transfer) -> impl Iterator<Item = String> {
    (0_u64..).map(move |number| format!("/tmp/tessel-signed-{chain:.16}-{from}-{last_valid_slot}-{number}"))
}
