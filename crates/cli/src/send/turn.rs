//! Waiting for the wallet's other commands, unless this one is there to hurry one of them.

use std::time::Instant;

use anyhow::{Result, ensure};

use super::Arguments;
use crate::journal::{Bid, Journal, Owner, Terms, Try, Wanted};
use crate::printout::Format;

pub struct Turn {
    pub owner: Owner,
    /// The tries that were waiting with a lower fee when this command began. They are its payment's, even if their own
    /// command settles them meanwhile.
    pub hurried: Vec<Try>,
    /// Without its turn, a command may sign only with the nonce of a hurried try.
    pub is_held: bool,
}

impl Arguments {
    pub(super) async fn take_turn(
        &self,
        journal: &mut Journal,
        terms: Terms,
        running: &[Bid],
        deadline: Instant,
        format: Format,
    ) -> Result<Turn> {
        let outbids = running.iter().any(|it| Some(it.fee) < self.fee);
        self.check_again(journal, terms, running)?;
        let hurried = self.hurried(journal, terms)?;
        ensure!(
            !outbids || self.again || !hurried.is_empty(),
            "an equal `tessel send` is running, and has no transfer that this --fee would hurry; stop that one first, or \
             to pay once more, give --again"
        );
        if self.nonce.is_none() && journal.take_turn(Instant::now()).await.is_err() {
            // A payroll gives an id any nonce, so an id is hurried only while none runs.
            if let Some(owner) = hurried.first().map(|it| it.owner.clone())
                && match owner {
                    Owner::Id(id) => journal.share_id(id, Instant::now()).await.is_ok(),
                    _ => true,
                }
            {
                return Ok(Turn { owner, hurried, is_held: false });
            }
            format.progress("Waiting for another command that is paying from this wallet...");
            journal.take_turn(deadline).await?;
        }
        let owner = self.owner(journal, terms)?;
        if let Owner::Id(id) = owner {
            journal.take_id(id, terms, deadline).await?;
        }
        Ok(Turn { owner, hurried, is_held: true })
    }

    pub(super) fn is_plain(&self) -> bool {
        self.id.is_none() && self.nonce.is_none()
    }

    /// A command is hurried by running it with a higher fee, but `--again` asks for another payment.
    fn check_again(&self, journal: &Journal, terms: Terms, running: &[Bid]) -> Result<()> {
        let Some(fee) = self.fee.filter(|_| self.again && self.is_plain()) else { return Ok(()) };
        let mut tries = journal.open_tries()?;
        tries.retain(|it| it.owner == Owner::Plain && Terms::of(&it.signed.transfer) == terms);
        let signed = tries.iter().map(|it| Bid { fee: it.signed.transfer.fee, again: it.again });
        ensure!(
            !signed.chain(running.iter().copied()).any(|it| it.again && it.fee < fee),
            "an equal `tessel send --again` with a lower fee has not shown its end; to hurry or finish that payment, \
             leave out --again, and to make another, give it an --id as well"
        );
        Ok(())
    }

    fn owner(&self, journal: &Journal, terms: Terms) -> Result<Owner> {
        Ok(match (&self.id, self.nonce) {
            (Some(name), _) => Owner::Id(
                journal.identify(&[Wanted { name, terms }], &self.books.apart_from, |_| "--id".into())?[0].0,
            ),
            (None, Some(_)) => Owner::Nonce,
            (None, None) => Owner::Plain,
        })
    }

    fn hurried(&self, journal: &Journal, terms: Terms) -> Result<Vec<Try>> {
        let Some(fee) = self.fee.filter(|_| self.nonce.is_none()) else { return Ok(Vec::new()) };
        let (owner, mut own) = (self.owner(journal, terms)?, journal.open_tries()?);
        own.retain(|it| Terms::of(&it.signed.transfer) == terms && self.is_own(it, &owner, journal));
        Ok(if own.iter().any(|it| it.signed.transfer.fee < fee) { own } else { Vec::new() })
    }

    /// For an equal try. Without an id, only a command that comes soon after it is taken for its repeat.
    pub(super) fn is_own(&self, earlier: &Try, owner: &Owner, journal: &Journal) -> bool {
        earlier.owner == *owner
            && match owner {
                Owner::Id(_) => true,
                Owner::Nonce => false,
                Owner::Plain => !self.again && journal.renew_if_recent(&earlier.signed.transfer),
            }
    }
}
