//! All that can be checked of a peer's segment of the chain by itself.

use std::sync::Arc;

use bytes::Bytes;
use tessel_network::shards::Body;
use tessel_protocol::{Certificate, Chain, Checkpoint, Header, MAX_BODY_BYTES, Verified};

use crate::message::Segment;

/// Verifying more together would gain little, and a forger could waste them all.
const BATCH_CERTIFICATES: usize = 32;

pub struct CheckedSegment {
    /// Those that the headers carry, too.
    pub certificates: Vec<Verified<Certificate>>,
    pub fetched: FetchedBlocks,
}

/// Well-formed headers, oldest first, and bodies that have yet to be compared with theirs.
pub struct FetchedBlocks {
    pub headers: Vec<Arc<Header>>,
    pub bodies: Vec<(Checkpoint, Body)>,
}

pub fn check(
    chain: &Chain,
    Segment { headers, certificates, bodies, .. }: Segment,
) -> Option<CheckedSegment> {
    let carried = headers.iter().filter_map(|header| header.parent_certificate.clone());
    let certificates: Vec<_> = carried.chain(certificates).collect();
    let batches =
        certificates.chunks(BATCH_CERTIFICATES).map(|batch| Certificate::verify_all(batch.to_vec(), chain));
    let certificates = batches.collect::<Option<Vec<_>>>()?.concat();
    let header = |header: Header| header.is_well_formed(chain).then(|| header.into());
    let body = |(block, bytes): (Checkpoint, Bytes)| {
        (bytes.len() <= MAX_BODY_BYTES).then(|| (block, Body::new(bytes)))
    };
    let headers = headers.into_iter().map(header).collect::<Option<_>>()?;
    let bodies = bodies.into_iter().map(body).collect::<Option<_>>()?;
    Some(CheckedSegment { certificates, fetched: FetchedBlocks { headers, bodies } })
}
