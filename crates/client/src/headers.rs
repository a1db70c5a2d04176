//! Headers that are believed for their hashes, and not for any signature.

use tessel_protocol::{Checkpoint, Header, Height, ProofError};

use crate::endpoint::persist;
use crate::{Endpoint, Error, HeaderPage};

impl Endpoint {
    /// A whole page of the headers above the height `after` that end with `last`, oldest first. Each is the parent of the next.
    /// Unless `after` is in the epoch of `last` or at its origin, a node may answer with a trailing block of that round.
    pub(crate) async fn ancestors(&self, last: Checkpoint, after: Height) -> Result<Vec<Header>, Error> {
        let path = format!("/v1/headers/{}?after={after}", last.round);
        let HeaderPage { headers } = persist(|| self.get(&path)).await?;
        let wanted = headers.last().map_or(0, |last| last.height.0.saturating_sub(after.0));
        // A short page would buy the node more time.
        if headers.is_empty() || headers.len() != wanted.min(HeaderPage::HEADERS) as usize {
            return Err(Error::nonsense("it is not the page of headers that was asked for"));
        }
        let parent_of = |named, header: &Header| (header.checkpoint() == named).then_some(header.parent);
        headers.iter().rev().try_fold(last, parent_of).ok_or(ProofError::BrokenChain)?;
        Ok(headers)
    }
}
