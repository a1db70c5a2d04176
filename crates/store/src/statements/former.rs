//! Converting the spans of release 0.3.
//!
//! One of those begins with an offset of eight bytes for each block, and one more. The last leads to every balance and nonce
//! after its last block, compressed and checksummed. Only these are kept, since they cannot be worked out across pruned blocks.

use tessel_ledger::RANGE_ACCOUNTS;

use super::spans::{Columns, SavedRange, Spans};
use crate::StoreError;
use crate::files::Reader;
use crate::fs::unseal;

const OFFSET_BYTES: usize = 8;

/// Converts the newest, and says whether there was one.
pub(super) fn convert_one(spans: &Spans) -> Result<bool, StoreError> {
    let Some(span) = spans.former.all().pop() else { return Ok(false) };
    let read = |file: &Reader| -> Result<Columns, StoreError> {
        let at = OFFSET_BYTES as u64 * u64::from(span.end.0 - span.start.0);
        let offset: u64 = file.decode(&file.read(at, OFFSET_BYTES)?)?;
        let length = file.file.size()?.checked_sub(offset).ok_or_else(|| file.broken(at))?;
        let sealed = file.read(offset, length as usize)?;
        file.expand(unseal(&sealed).ok_or_else(|| file.broken(offset))?)
    };
    let Some((balances, nonces)) = spans.former.read(&span, read) else {
        // Unless it was damaged, the next start tries it again.
        spans.former.forget(&span);
        return Ok(true);
    };
    let [balances, nonces] =
        [&balances, &nonces].map(|all| all.chunks(RANGE_ACCOUNTS as usize).map(<[_]>::to_vec));
    spans.save(
        span.end - 1,
        false,
        balances.zip(nonces).map(|columns| SavedRange { columns, records: None, large: None }),
    )?;
    if !spans.is_closing() {
        spans.former.remove(&span);
    }
    Ok(true)
}
