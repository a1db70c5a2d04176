//! Which upstreams are well, and which of those are nearest to a validator.
//!
//! Each says so itself, in its status. A liar can draw transfers to itself that way, but cannot keep them from the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessel_client::{NodeStatus, Upstream};
use tessel_protocol::{Round, ValidatorId};
use tokio::time::{sleep, timeout};

use crate::handle::Handle;

const CHECKS_PER_SLOT: u32 = 2;
/// An upstream that has had no new block for so long, or has not answered, is unwell.
const PATIENCE_SLOTS: u32 = 2;
/// An upstream that is passed over still gets one round's transfers this often.
const COPY_EVERY_SLOTS: u32 = 2;

#[derive(Default, Clone)]
struct Way {
    /// How many followers a transfer passes on its way from there to a validator. `None` unless the upstream is well.
    hops: Option<u8>,
    /// The last round whose transfers it got though it was passed over, and when that began.
    copied: Option<(Round, Instant)>,
}

pub struct Ways(Mutex<Vec<Way>>);

impl Ways {
    pub fn new(upstreams: usize) -> Self {
        Self(Mutex::new(vec![Way::default(); upstreams]))
    }

    /// Takes an upstream's hops, and returns this node's.
    pub fn note(&self, upstream: ValidatorId, hops: Option<u8>) -> Option<u8> {
        let mut ways = self.0.lock();
        ways[upstream.index()].hops = hops;
        ways.iter().filter_map(|it| it.hops).min().map(|least| least.saturating_add(1))
    }

    /// Who gets the transfers of a round that is this upstream's turn. The nearest are closer to a validator than this
    /// node is, so they do not hand them back.
    pub fn choose(&self, turn: ValidatorId, round: Round, now: Instant, slot: Duration) -> Vec<usize> {
        let mut ways = self.0.lock();
        let least = ways.iter().filter_map(|it| it.hops).min();
        let nearest = Vec::from_iter((0..ways.len()).filter(|&place| ways[place].hops == least));
        if nearest.contains(&turn.index()) {
            return vec![turn.index()];
        }
        let copied = &mut ways[turn.index()].copied;
        let (last, since) = copied.get_or_insert((Round(0), now));
        if *since + COPY_EVERY_SLOTS * slot <= now {
            (*last, *since) = (round, now);
        }
        let copy = (*last == round).then_some(turn.index());
        [nearest[(round.0 as usize / ways.len() + turn.index()) % nearest.len()]]
            .into_iter()
            .chain(copy)
            .collect()
    }

    /// Dials an upstream anew for as long as it is unwell, since its name may have moved or have other addresses.
    pub async fn watch(self: Arc<Self>, node: Handle, id: ValidatorId, upstream: Upstream) {
        let (slot, mut dialled) = (node.chain().slot_duration(), Instant::now());
        loop {
            let status = timeout(PATIENCE_SLOTS * slot, upstream.status()).await;
            let hops =
                status.ok().and_then(Result::ok).filter(is_well).map(|status| match status.validator {
                    Some(_) => 0,
                    None => status.hops.unwrap_or(u8::MAX),
                });
            node.set_hops(self.note(id, hops));
            if hops.is_none() && dialled.elapsed() >= slot {
                dialled = Instant::now();
                let outcome = upstream.dial_anew();
                tracing::debug!(
                    upstream = upstream.url(),
                    ?outcome,
                    "it brings no blocks, so it is dialled anew"
                );
            }
            sleep(slot / CHECKS_PER_SLOT).await;
        }
    }
}

/// One that has only just begun to serve has seen no block become final.
fn is_well(status: &NodeStatus) -> bool {
    let patience_ms = status.slot_ms.saturating_mul(PATIENCE_SLOTS.into());
    status.phase.is_serving()
        && status.since_final_ms.map_or(status.was_current_within(PATIENCE_SLOTS), |ms| {
            ms <= patience_ms && status.is_finalizing()
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_secs(4);

    /// How often each upstream is chosen in a minute of five rounds a second.
    fn chosen<const N: usize>(hops: [Option<u8>; N]) -> [usize; N] {
        let (ways, start, mut counts) = (Ways::new(N), Instant::now(), [0; N]);
        (0..).zip(hops).for_each(|(id, hops)| _ = ways.note(ValidatorId(id), hops));
        for round in 1..=300 {
            let (turn, now) = (ValidatorId((round % N as u32) as u16), start + round * SLOT / 20);
            ways.choose(turn, Round(round), now, SLOT).into_iter().for_each(|place| counts[place] += 1);
        }
        counts
    }

    #[test]
    fn b1344_the_nearest_get_every_round_and_the_others_one_in_two_slots() {
        assert_eq!(chosen([Some(1), Some(1), None, Some(0)]), [7, 7, 7, 300]);
        assert_eq!(chosen([Some(2); 3]), [100; 3]);
        assert_eq!(chosen([None; 3]), [100; 3]);
    }
}
