//! The latest rounds, pieced together from the core's events, for the status page and the metrics.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tessel_client::RoundSummary;
use tessel_protocol::{Chain, Round, Time};
use tessel_replica::Event;
use tokio::sync::broadcast::{Receiver, error::RecvError};

use super::{Api, lock};

const SHOWN_ROUNDS: usize = 48;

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

    fn note(&self, api: &Api, time: Time, event: Event) {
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
        let ms = due.and_then(|due| time.0.checked_signed_diff(due.0));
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
                    (summary.proposer, summary.transfers) = (Some(header.proposer), Some(header.transfers));
                }
                api.metrics.count_block(summary);
            }
            _ => {}
        }
        if rounds.len() > SHOWN_ROUNDS {
            rounds.pop_first();
        }
    }
}

pub async fn run(api: Arc<Api>, mut events: Receiver<(Time, Event)>) {
    loop {
        match events.recv().await {
            Ok((time, event)) => {
                api.metrics.count_event(&event);
                api.timeline.note(&api, time, event);
            }
            // Only the picture suffers. Traces are written elsewhere, and lose nothing.
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}
