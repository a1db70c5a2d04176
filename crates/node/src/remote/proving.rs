//! Both ends of a signer's [`Proof`]: a node has the signer's challenge stamped into a block as it would a follower's, and
//! shows the way from the one to the other.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use tessel_ledger::split_stamp;
use tessel_network::shards;
use tessel_protocol::{Chain, Hash, Header, Height, encode};
use tessel_replica::Trail;
use tessel_signer::remote::{Proof, Service};
use tokio::{task::spawn_blocking, time::sleep};

use super::SignerLine;
use crate::handle::Handle;

/// A trail comes with its block, and it looks for one four times in a slot.
const SEARCHED_BLOCKS: u32 = 256;

/// See [`IsStamped`](tessel_signer::remote::IsStamped). The bytes are a trail and the whole body.
pub fn is_stamped(chain: &Chain, header: &Header, challenge: Hash, stamping: &[u8]) -> bool {
    borsh::from_slice::<(Trail, Vec<u8>)>(stamping).is_ok_and(|(trail, body)| {
        trail.challenge == challenge
            && trail.stamp().is_some_and(|stamp| split_stamp(&body).0 == Some(stamp))
            && body.len() == header.body.size()
            && shards::commit(chain.rules(), &body) == header.body
    })
}

/// For as long as the signer has a challenge, brings it a proof.
pub(crate) async fn prove_freshness(line: Arc<SignerLine>, node: Handle) {
    let mut found: Option<(Hash, Proof)> = None;
    loop {
        sleep(node.chain().slot_duration() / 4).await;
        let challenge = line.notice().and_then(|it| it.challenge);
        found.take_if(|it| Some(it.0) != challenge);
        let Some(challenge) = challenge else { continue };
        if found.is_none()
            && let Some(trail) = node.challenge(Ipv4Addr::UNSPECIFIED.into(), &[challenge])
        {
            let node = node.clone();
            let Ok(proof) = spawn_blocking(move || find(&node, trail)).await else { return };
            let proof = proof.inspect_err(|error| tracing::debug!("no proof for the signer: {error:#}"));
            found = proof.ok().map(|proof| (challenge, proof));
        }
        let status = node.status();
        if let Some((_, proof)) = &found
            && status.finalized.round >= proof.block.header.round + Service::REACH
        {
            line.prove(Proof { later: status.best.finalized.clone(), ..proof.clone() });
        }
    }
}

fn find(node: &Handle, trail: Trail) -> Result<Proof> {
    let (store, tip, stamp) = (node.store(), node.tip().height, trail.stamp().context("a false trail")?);
    for height in (1..=tip.0).rev().take(SEARCHED_BLOCKS as usize).map(Height) {
        let header = store.final_header(height)?.context("a header is missing")?;
        if let Some(body) = store.body(&header.checkpoint())?.filter(|it| split_stamp(it).0 == Some(stamp)) {
            let block = store.finality_proof(height)?.context("the block has no proof")?;
            return Ok(Proof { block, stamping: encode(&(trail, &body[..])), later: None });
        }
    }
    anyhow::bail!("no recent block has the stamp")
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture;

    use super::*;

    #[test]
    fn only_the_headers_own_body_with_the_trails_stamp_meets_a_challenge() {
        let (chain, [challenge, other]) = (fixture::chain(4), [1, 2].map(|it| Hash([it; 32])));
        let trail = |challenge| Trail { challenge, legs: Vec::new() };
        let body = |it| [&[0x80, 0][..], &trail(it).stamp().unwrap().0].concat();
        let meets = |committed, led_from, shown| {
            let body_ref = shards::commit(chain.rules(), &body(committed));
            let header = Header { body: body_ref, ..fixture::header(&chain, None, 1) };
            is_stamped(&chain, &header, challenge, &encode(&(trail(led_from), body(shown))))
        };
        assert!(meets(challenge, challenge, challenge));
        assert!(
            !meets(other, other, other)
                && !meets(other, challenge, other)
                && !meets(other, challenge, challenge)
        );
    }
}
