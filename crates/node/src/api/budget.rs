//! Bounds on what all requests together may cost: threads for slow work, and memory for large bodies.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Limits, Rejection};

/// Threads that may read the disk at once. The blocking pool has one more, for signatures.
pub const READERS: usize = 2;
/// Whoever has queued this long for a reader is told "busy".
const QUEUE_TIME: Duration = Duration::from_secs(2);
/// What a descendant in a proof is charged, in memory or as JSON.
const HEADER_BYTES: usize = 1_000;
/// A proof with no more descendants than this is small beside a connection's own buffers.
const FREE_DESCENDANTS: usize = 16;

pub struct Budget {
    readers: Arc<Semaphore>,
    kilobytes: Arc<Semaphore>,
}

/// Bytes that keep `claim` alive until the last socket has taken them.
pub fn with_claim(bytes: Vec<u8>, claim: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Claimed { bytes, _claim: claim })
}

struct Claimed<T> {
    bytes: Vec<u8>,
    _claim: T,
}

impl<T> AsRef<[u8]> for Claimed<T> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Budget {
    pub fn new(limits: &Limits) -> Self {
        let kilobytes = Semaphore::new(1_000 * usize::from(limits.buffer_megabytes));
        Self { readers: Arc::new(Semaphore::new(READERS)), kilobytes: Arc::new(kilobytes) }
    }

    /// Runs work that reads the disk or takes long, off the threads that serve HTTP.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Rejection> + Send + 'static,
    ) -> Result<T, Rejection> {
        const BUSY: Rejection = Rejection::Busy("too many requests are reading its history");
        let turn = tokio::time::timeout(QUEUE_TIME, Arc::clone(&self.readers).acquire_owned()).await;
        let turn = turn.map_err(|_| BUSY)?.map_err(|_| BUSY)?;
        // The turn moves with the work, which goes on even if the client hangs up.
        let done = tokio::task::spawn_blocking(move || (work(), turn).0).await;
        done.map_err(|error| Rejection::internal(&error))?
    }

    pub fn reserve(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Rejection> {
        let kilobytes = bytes.div_ceil(1_000).try_into().unwrap_or(u32::MAX);
        let room = Arc::clone(&self.kilobytes).try_acquire_many_owned(kilobytes);
        room.map_err(|_| Rejection::Busy("its buffers are full"))
    }

    /// Room to write out a proof. Nothing bounds its descendants, since finalize votes can be withheld.
    pub fn reserve_proof(&self, descendants: usize) -> Result<OwnedSemaphorePermit, Rejection> {
        self.reserve(descendants.saturating_sub(FREE_DESCENDANTS) * HEADER_BYTES)
    }

    pub fn hold(&self, mut bytes: Vec<u8>) -> Result<Bytes, Rejection> {
        bytes.shrink_to_fit();
        self.reserve(bytes.len()).map(|room| with_claim(bytes, room))
    }
}
