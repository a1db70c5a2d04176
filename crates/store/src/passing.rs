//! What an archive asks about the blocks that a snapshot passed over.

use tessel_protocol::{Header, Height, Round};

use crate::{Store, StoreError};

impl Store {
    /// The height of the last applied block whose body is here, up to a round. 0 if there is none.
    pub fn last_body_up_to(&self, round: Round) -> Result<Height, StoreError> {
        let end = self.first_final_after(round)?.map_or(Height(u32::MAX), |header| header.height);
        Ok(self.held()?.iter().rfind(|run| run.start < end).map_or(Height(0), |run| run.end.min(end) - 1))
    }

    /// The height from which every body is here, up to this applied one. It looks at no more than `most`.
    pub fn first_body_of_run(&self, last: Height, most: usize) -> Result<Height, StoreError> {
        let lowest = last + 1 - u32::try_from(most).unwrap_or(u32::MAX);
        Ok(self.held()?.get(&last).map_or(last + 1, |run| run.start.max(lowest)))
    }

    /// The round in which a snapshot last passed over blocks, or 0.
    pub fn passed_in(&self) -> Result<Round, StoreError> {
        Ok(self.tips().passed_in)
    }

    /// The store indexes by itself the bodies that a snapshot passes over, so there is never such a block.
    pub fn last_unindexed(&self) -> Result<Option<Header>, StoreError> {
        Ok(None)
    }
}
