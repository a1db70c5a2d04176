//! What a `send` with no id must know from its very start.
//!
//! Its user goes by what had been shown when they started it. While it waits for a password, a node or its turn, an equal
//! payment may end and be shown elsewhere, and this command would then take itself for a new one.

use std::path::Path;

use anyhow::{Result, ensure};
use tessel_protocol::Address;

use super::Arguments;
use crate::journal::{Bid, Journal, Running, Terms, Try, parents};

#[derive(Default)]
pub struct Intent {
    /// The equal tries, on any chain, that earlier commands had left open.
    pub abandoned: Vec<Try>,
    _running: Running,
}

impl Arguments {
    pub(super) fn intent(&self, wallet: Address, terms: Terms, key_file: Option<&Path>) -> Result<Intent> {
        if self.id.is_some() || self.nonce.is_some() || self.order.is_some() {
            return Ok(Intent::default());
        }
        let parents = parents(key_file, self.books.journal.as_deref());
        let bid = Bid { fee: self.fees.fee.unwrap_or(0), again: self.again };
        let running = Running::announce(wallet, terms, bid, parents.clone());
        let open = || Journal::plain_tries(wallet, terms, &parents);
        // A try that is open both before and after no command is seen to run has been left by its own.
        let (mut tries, others, later) = (open()?, running.others(), open()?);
        if self.again {
            let signed = tries.iter().map(|it| Bid { fee: it.signed.transfer.fee, again: it.again });
            ensure!(
                signed.chain(others).all(|it| !it.again || it.fee >= bid.fee),
                "an equal `tessel send --again` with a lower fee has not shown its end; to hurry or finish that payment, \
                 leave out --again, and to make another, give it an --id as well"
            );
            return Ok(Intent { abandoned: Vec::new(), _running: running });
        }
        ensure!(
            others.iter().all(|it| it.fee >= bid.fee),
            "an equal `tessel send` with a lower fee is running; to hurry that payment, stop that one first, and to pay \
             once more, give --again"
        );
        tries.retain(|it| others.is_empty() && later.iter().any(|still| still.signed == it.signed));
        Ok(Intent { abandoned: tries, _running: running })
    }
}
