//! Ids that a spending key has paid before a fork.
//!
//! Their journal may be beside that key's file alone. The new chain has no spending keys, so the account then pays with
//! another file, and neither that one's journal nor the chain knows them. Only the genesis can tell.

use std::time::Duration;

use anyhow::{Result, ensure};
use tessel_client::Nodes;
use tessel_protocol::{Account, Address, Hash, Settings};

use crate::journal::Journal;
use crate::patience::latest_proof;

/// What `--apart-from` calls the chain before this one, since a genesis does not name it.
const EARLIER: &str = "earlier";

/// For a successor's genesis, if the account may have paid an id with another key than its own. Nobody has this
/// address's key. It takes two changes to name a spending key and drop it.
pub fn mark(account: &Account, settings: &Settings) -> Option<Address> {
    (account.nonce > 0 && (settings.policy.spending_key.is_some() || settings.changes > 1))
        .then(|| mark_of(account.address))
}

fn mark_of(account: Address) -> Address {
    Address(Hash::of("tessel/old-ids", &account).0)
}

/// For before a new id is paid. It asks once for each journal.
pub async fn check(
    journal: &Journal,
    apart: &[String],
    nodes: &Nodes,
    account: Address,
    patience: Duration,
) -> Result<()> {
    if journal.knows_earlier_chains() {
        return Ok(());
    }
    if !apart.iter().any(|it| it == EARLIER) {
        let mark = latest_proof(nodes, mark_of(account), patience).await?;
        ensure!(
            mark.is_none_or(|it| it.number >= nodes.chain().genesis().state.accounts),
            "this account may have paid ids with a spending key on the chain from whose balances this one was founded, \
             and each could be paid again here. Copy the folders in that key's KEY_FILE.signed to {}, or else leave out \
             what is paid, now and later. Then give --apart-from {EARLIER}, once",
            journal.parent().unwrap_or("this journal".as_ref()).display()
        );
    }
    journal.note_earlier_chains()
}
