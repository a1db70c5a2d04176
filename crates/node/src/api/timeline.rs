//! The latest rounds, pieced together from the core's events, for the status page and the metrics.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tessel_client::RoundSummary;
use tessel_protocol::{Chain, Header, Round, Time};
use tessel_replica::Event;
use tokio::sync::broadcast::{Receiver, error::RecvError};
use tokio::time::timeout;

use super::{Api, lock};

const SHOWN_ROUNDS: usize = 48;
/// The task wakes as often as the first. If it has slept for the second, the whole process was paused.
const WAKING: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Timeline(Mutex<BTreeMap<Round, RoundSummary>>);

impl Timeline {
    /// With their beats as the chain's epoch counts them.
    pub fn rounds(&self, chain: &Chain) -> Vec<RoundSummary> {
        let recounted = |it: &RoundSummary| RoundSummary {
            beat: it.beat.map(|beat| chain.of_round(it.round).recount(beat, chain.beats_per_slot())),
            ..it.clone()
        };
        lock(&self.0).values().map(recounted).collect()
    }

    /// `resumed` is when the node's last pause ended.
    fn note(&self, api: &Api, time: Time, event: Event, resumed: Time) {
        let (round, beat) = match &event {
            Event::Accepted { vote, .. } => (vote.target().round, None),
            Event::Seen { checkpoint, beat, .. } | Event::Reported { checkpoint, beat, .. } => {
                (checkpoint.round, Some(*beat))
            }
            // The rounds of trailing blocks are taken again.
            Event::Entered { origin, .. } => return lock(&self.0).retain(|round, _| *round <= origin.round),
            _ => return,
        };
        // What is learnt while catching up says nothing about how fast the chain was.
        let live = api.check_serving().is_ok();
        let mut rounds = lock(&self.0);
        let summary =
            rounds.entry(round).or_insert_with(|| RoundSummary { round, ..RoundSummary::default() });
        summary.beat = beat.or(summary.beat);
        let due = summary.beat.filter(|_| live).map(|beat| api.node.chain().of_round(round).time_of(beat));
        let ms = due.filter(|&due| due >= resumed).and_then(|due| time.0.checked_signed_diff(due.0));
        match event {
            Event::Seen { proposer, transfers, .. } if summary.proposer.is_none() => {
                (summary.proposer, summary.transfers, summary.proposed_ms) =
                    (Some(proposer), Some(transfers), ms);
            }
            Event::Accepted { vote, signers } if vote.is_finalize() => summary.finalized_by = Some(signers),
            Event::Accepted { signers, .. } => {
                (summary.justified_by, summary.justified_ms) = (Some(signers), ms)
            }
            Event::Reported { height, .. } => {
                (summary.height, summary.finalized_ms) = (Some(height), ms);
                // The block may have been fetched, and a header seen before need not have been this one.
                if let Ok(Some(header)) = api.node.store().final_header(height) {
                    describe(summary, &header);
                }
                api.metrics.count_block(summary);
            }
            _ => {}
        }
        // A start goes over the certificates of blocks that it had reported before.
        if summary.height.is_none()
            && round <= api.node.status().finalized.round
            && let Ok(Some(header)) = api.node.store().first_final_after(round - 1)
            && header.round == round
        {
            describe(summary, &header);
        }
        if rounds.len() > SHOWN_ROUNDS {
            rounds.pop_first();
        }
    }
}

fn describe(summary: &mut RoundSummary, block: &Header) {
    (summary.height, summary.beat) = (Some(block.height), Some(block.beat));
    (summary.proposer, summary.transfers) = (Some(block.proposer), Some(block.transfers));
}

pub async fn run(api: Arc<Api>, mut events: Receiver<(Time, Event)>) {
    let (mut woke, mut resumed) = (Instant::now(), Time(0));
    loop {
        let received = timeout(WAKING, events.recv()).await;
        if std::mem::replace(&mut woke, Instant::now()).elapsed() > PAUSE {
            resumed = api.node.now();
        }
        let Ok(received) = received else { continue };
        match received {
            Ok((time, event)) => {
                api.metrics.count_event(&event);
                api.timeline.note(&api, time, event, resumed);
            }
            // Only the picture suffers. Traces are written elsewhere, and lose nothing.
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}
