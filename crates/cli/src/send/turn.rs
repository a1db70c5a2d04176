//! Waiting for the wallet's other commands, unless this one is there to hurry one of them.

use std::time::Instant;

use anyhow::Result;

use super::Arguments;
use crate::journal::{Journal, Owner, Terms, Try, Wanted};
use crate::printout::Format;

pub struct Turn {
    pub owner: Owner,
    /// The tries that were its id's when this command began, even if another command has settled them since.
    pub resumed: Vec<Try>,
    /// Without its turn, a command may sign only with the nonce of a hurried try.
    pub is_held: bool,
}

impl Arguments {
    pub(super) async fn take_turn(
        &self,
        journal: &mut Journal,
        terms: Terms,
        deadline: Instant,
        format: Format,
    ) -> Result<Turn> {
        let mut resumed = Vec::new();
        if self.id.is_some() && self.fees.fee.is_some() {
            let owner = self.owner(journal, terms)?;
            resumed = journal.open_tries()?;
            resumed.retain(|it| it.owner == owner && Terms::of(&it.signed.transfer) == terms);
        }
        let hurried =
            resumed.iter().find(|it| Some(it.signed.transfer.fee) < self.fees.fee).map(|it| it.owner.clone());
        if self.nonce.is_none() && journal.take_turn(Instant::now()).await.is_err() {
            // A payroll gives an id any nonce, so an id is hurried only while none runs.
            if let Some(Owner::Id(id)) = hurried
                && journal.share_id(id, Instant::now()).await.is_ok()
            {
                return Ok(Turn { owner: Owner::Id(id), resumed, is_held: false });
            }
            format.progress("Waiting for another command that is paying from this wallet...");
            journal.take_turn(deadline).await?;
        }
        let owner = self.owner(journal, terms)?;
        if let Owner::Id(id) = owner {
            if self.nonce.is_some() && hurried.is_some() {
                journal.share_id(id, deadline).await?;
                let is_held = journal.take_id(id, terms, Instant::now()).await.is_ok();
                return Ok(Turn { owner, resumed, is_held });
            }
            journal.take_id(id, terms, deadline).await?;
        }
        Ok(Turn { owner, resumed, is_held: true })
    }

    fn owner(&self, journal: &Journal, terms: Terms) -> Result<Owner> {
        Ok(match (&self.id, self.nonce) {
            (Some(name), _) => {
                let (id, _) = journal
                    .identify(&[Wanted { name, terms }], &self.books.apart_from, |_| "--id".into())?[0];
                journal.bar_earlier_builds(std::iter::once((name.as_str(), id)))?;
                Owner::Id(id)
            }
            (None, Some(_)) => Owner::Nonce,
            (None, None) => Owner::Plain,
        })
    }
}
