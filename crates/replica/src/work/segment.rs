//! All that can be checked of some blocks from one peer by themselves.

use std::sync::Arc;

use bytes::Bytes;
use tessel_network::shards::Body;
use tessel_protocol::{Certificate, Chain, Checkpoint, Header, MAX_BODY_BYTES, Verified};

#[derive(Default)]
pub struct Segment {
    pub headers: Vec<Header>,
    /// Those that no header here carries.
    pub certificates: Vec<Certificate>,
    pub bodies: Vec<(Checkpoint, Bytes)>,
}

pub struct CheckedSegment {
    /// Those that the headers carry, too.
    pub certificates: Vec<Verified<Certificate>>,
    pub fetched: FetchedBlocks,
}

/// Well-formed headers, and bodies that have yet to be compared with theirs.
pub struct FetchedBlocks {
    pub headers: Vec<Arc<Header>>,
    pub bodies: Vec<(Checkpoint, Body)>,
}

pub fn check(chain: &Chain, Segment { headers, certificates, bodies }: Segment) -> Option<CheckedSegment> {
    let carried = headers.iter().filter_map(|header| header.parent_certificate.clone());
    let certificates = Certificate::verify_all(carried.chain(certificates).collect(), chain)?;
    let header = |header: Header| header.is_well_formed(chain).then(|| header.into());
    let body = |(block, bytes): (Checkpoint, Bytes)| {
        (bytes.len() <= MAX_BODY_BYTES).then(|| (block, Body::new(bytes)))
    };
    let headers = headers.into_iter().map(header).collect::<Option<_>>()?;
    let bodies = bodies.into_iter().map(body).collect::<Option<_>>()?;
    Some(CheckedSegment { certificates, fetched: FetchedBlocks { headers, bodies } })
}
