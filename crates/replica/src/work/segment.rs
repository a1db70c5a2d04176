//! All that can be checked of some blocks from one peer by themselves.

use std::sync::Arc;

use bytes::Bytes;
use tessel_network::shards::Body;
use tessel_protocol::{Certificate, Chain, Checkpoint, Header, MAX_BODY_BYTES, Verified};

#[derive(Default)]
pub struct Segment {
    /// That of its headers and certificates, if it has closed. They then fill a hole or a gap.
    pub closed_epoch: Option<u32>,
    pub headers: Vec<Header>,
    /// Those that no header here carries.
    pub certificates: Vec<Certificate>,
    /// Copies that were verified before. One that a header carries byte for byte is not verified again.
    pub verified: Vec<Verified<Certificate>>,
    pub bodies: Vec<(Checkpoint, Bytes)>,
}

pub struct CheckedSegment {
    pub closed_epoch: Option<u32>,
    /// Those that the headers carry, too.
    pub certificates: Vec<Verified<Certificate>>,
    pub fetched: FetchedBlocks,
}

/// Well-formed headers, and bodies that have yet to be compared with theirs.
pub struct FetchedBlocks {
    pub headers: Vec<Arc<Header>>,
    pub bodies: Vec<(Checkpoint, Body)>,
}

impl Segment {
    /// The certificates to verify. Even one for a known vote is among them, if a header carries another copy of it.
    pub(super) fn unverified(&self) -> impl Iterator<Item = &Certificate> {
        let carried = self.headers.iter().filter_map(|header| header.parent_certificate.as_ref());
        carried.filter(|&copy| self.verified.iter().all(|known| **known != *copy)).chain(&self.certificates)
    }
}

pub fn check(chain: &Chain, segment: Segment) -> Option<CheckedSegment> {
    let chain = &chain.in_epoch(segment.closed_epoch.unwrap_or(chain.epoch().number))?;
    let certificates = Certificate::verify_all(segment.unverified().cloned().collect(), chain)?;
    let Segment { closed_epoch, headers, bodies, .. } = segment;
    let header = |header: Header| header.is_well_formed(chain).then(|| header.into());
    let body = |(block, bytes): (Checkpoint, Bytes)| {
        let rules = chain.of_round(block.round).rules();
        (bytes.len() <= MAX_BODY_BYTES).then(|| (block, Body::new(rules, bytes)))
    };
    let headers = headers.into_iter().map(header).collect::<Option<_>>()?;
    let bodies = bodies.into_iter().map(body).collect::<Option<_>>()?;
    Some(CheckedSegment { closed_epoch, certificates, fetched: FetchedBlocks { headers, bodies } })
}
