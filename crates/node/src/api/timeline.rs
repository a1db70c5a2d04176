//! The latest slots, pieced together from the core's events, for the status page and the metrics.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tessel_client::SlotSummary;
use tessel_protocol::{Slot, Time};
use tessel_replica::Event;
use tokio::sync::broadcast::{Receiver, error::RecvError};

use super::{Api, lock};

const SHOWN_SLOTS: usize = 48;

#[derive(Default)]
pub struct Timeline(Mutex<BTreeMap<Slot, SlotSummary>>);

impl Timeline {
    pub fn slots(&self) -> Vec<SlotSummary> {
        lock(&self.0).values().cloned().collect()
    }

    fn note(&self, api: &Api, time: Time, event: Event) {
        let slot = match &event {
            Event::Accepted { vote, .. } => vote.target().round,
            Event::Seen { checkpoint, .. } | Event::Reported { checkpoint, .. } => checkpoint.round,
            _ => return,
        };
        // What is learnt while catching up says nothing about how fast the chain was.
        let live = api.check_serving().is_ok();
        let ms = time.0.checked_signed_diff(api.node.chain().start_of(slot).0).filter(|_| live);
        let mut slots = lock(&self.0);
        let summary = slots.entry(slot).or_insert_with(|| SlotSummary { slot, ..SlotSummary::default() });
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
                // Several stewards may have proposed, and the one seen first need not have won.
                if let Ok(Some(header)) = api.node.store().final_header(height) {
                    (summary.proposer, summary.transfers) = (Some(header.proposer), Some(header.transfers));
                }
                api.metrics.count_block(summary);
            }
            _ => {}
        }
        if slots.len() > SHOWN_SLOTS {
            slots.pop_first();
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
