//! All that can be checked of a peer's segment of the chain by itself.

use std::sync::Arc;

use tessel_network::shards::Part;
use tessel_protocol::{Body, Certificate, Chain, Checkpoint, Header, PartRef, Verified};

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
    pub bodies: Vec<(Checkpoint, Vec<Part>)>,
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
    let body = |(checkpoint, body): (Checkpoint, Body)| {
        let sizes = body.iter().map(|part| PartRef { root: checkpoint.hash, bytes: part.len() as u32 });
        PartRef::fit_a_block(&sizes.collect::<Vec<_>>())
            .then(|| (checkpoint, body.into_iter().map(Part::new).collect()))
    };
    let headers = headers.into_iter().map(header).collect::<Option<_>>()?;
    let bodies = bodies.into_iter().map(body).collect::<Option<_>>()?;
    Some(CheckedSegment { certificates, fetched: FetchedBlocks { headers, bodies } })
}
