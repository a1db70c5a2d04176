//! Which payment a `send` with no id means.
//!
//! Its user goes by what has been shown when they start it. So that is when this is decided, before any wait for a
//! password, a node or another command, during which an equal command could end.

use std::path::Path;

use anyhow::{Result, ensure};
use tessel_protocol::Address;

use super::Arguments;
use crate::journal::{Bid, Journal, Running, Terms, Try, parents};

#[derive(Default)]
pub struct Intent {
    /// The tries of the payment that it repeats or hurries, on any chain. They stay its own, whoever settles them.
    pub resumed: Vec<Try>,
    running: Running,
}

impl Intent {
    /// Whether an equal try that turns up later is no running command's.
    pub fn may_adopt(&self) -> bool {
        self.running.others().iter().all(|it| !it.has_tries || it.again)
    }

    /// For a command with `--again`, which may be hurried from then on.
    pub fn note_signed_again(&mut self, fee: Option<u64>) {
        self.running.add(Bid { fee: fee.unwrap_or(0), again: true, has_tries: true });
    }
}

/// A command shows one payment's end. Of equal ones it takes the latest, which is the one that may still need sending.
pub fn keep_latest_payment(tries: &mut Vec<Try>) {
    if let Some(latest) = tries.first().cloned() {
        tries.retain(|it| it.is_for_same_payment(&latest));
    }
}

/// Whether the latest of these tries has its nonce in common with another payment's.
fn shares_a_nonce(tries: &[Try]) -> bool {
    let place = |it: &Try| (it.signed.transfer.chain, it.signed.transfer.nonce);
    tries.iter().any(|it| place(it) == place(&tries[0]) && !it.is_for_same_payment(&tries[0]))
}

impl Arguments {
    pub(super) fn intent(&self, wallet: Address, terms: Terms, key_file: Option<&Path>) -> Result<Intent> {
        if self.id.is_some() || self.nonce.is_some() {
            return Ok(Intent::default());
        }
        let parents = parents(key_file, self.journal.as_deref());
        let bid = Bid { fee: self.fee.unwrap_or(0), again: self.again, has_tries: false };
        let mut running = Running::announce(wallet, terms, bid, parents.clone());
        let open = || Journal::recent_plain_tries(wallet, terms, &parents);
        // A try that is open both before and after no command is seen to run has been left by its own.
        let (mut tries, others, later) = (open()?, running.others(), open()?);
        let is_shared = shares_a_nonce(&tries);
        keep_latest_payment(&mut tries);
        let signed = tries.iter().map(|it| (it.signed.transfer.fee, it.again));
        let mut outbid = signed.chain(others.iter().map(|it| (it.fee, it.again))).filter(|it| it.0 < bid.fee);
        if self.again {
            ensure!(
                outbid.all(|(_, again)| !again),
                "an equal `tessel send --again` with a lower fee has not shown its end; to hurry or finish that payment, \
                 leave out --again, and to make another, give it an --id as well"
            );
            tries.clear();
        } else if tries.iter().all(|it| it.signed.transfer.fee >= bid.fee) {
            ensure!(
                outbid.next().is_none(),
                "an equal `tessel send` is running, and has no transfer that this --fee would hurry; stop that one \
                 first, or to pay once more, give --again"
            );
            tries.retain(|it| others.is_empty() && later.iter().any(|still| still.signed == it.signed));
        } else {
            // If it ended an earlier payment in place of the running one, the earlier one's repeat would pay anew.
            ensure!(
                others.is_empty() || !is_shared && others.iter().any(|it| !it.again || it.has_tries),
                "an equal `tessel send` is running, and another has not shown its end, so this --fee could hurry \
                 either; stop the running one, and then run this command once for each of them"
            );
        }
        if !tries.is_empty() {
            running.add(Bid { has_tries: true, ..bid });
        }
        Ok(Intent { resumed: tries, running })
    }
}
