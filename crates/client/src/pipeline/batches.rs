//! A pipeline's transfers as batches, for a node behind a proxy. Once an answer has begun, nginx passes on no
//! more of its request, so a stream would never be heard again after its first few lines.

use std::mem::{replace, take};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tessel_protocol::SignedTransfer;
use tokio::time::{MissedTickBehavior, interval};

use super::{Reader, lock, no_refusal};
use crate::endpoint::{is_too_large, persist};
use crate::{Error, MAX_BATCH_TRANSFERS, Outcome};

/// Requests leave this often and wait for a slot at most, which bounds how many connections are open.
const TICKS_PER_SLOT: u32 = 32;

type Lines = Vec<(u64, SignedTransfer)>;

impl Reader {
    /// A transfer is first sent with no wait, to hear that it is accepted, and then again until it is settled.
    pub(super) async fn send_batches(&self) -> Result<(), Error> {
        let slot = self.client.chain().slot_duration();
        let mut ticks = interval(slot / TICKS_PER_SLOT);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let most = AtomicUsize::new(MAX_BATCH_TRANSFERS);
        let (mut requests, mut unsent, mut waiting) = (FuturesUnordered::new(), 0, Lines::new());
        while !self.close_if_idle() {
            tokio::select! {
                Some(unsettled) = requests.next() => waiting.append(&mut unsettled?),
                _ = ticks.tick() => {
                    // Lines gather meanwhile, so that fewer requests carry them.
                    if self.client.endpoint().is_held_back() {
                        continue;
                    }
                    let new = self.lines_from(&mut unsent);
                    for (lines, wait) in [(new, Duration::ZERO), (take(&mut waiting), slot)] {
                        let batches = lines.chunks(most.load(Relaxed));
                        requests.extend(batches.map(|batch| self.send_batch(batch.to_vec(), wait, &most)));
                    }
                }
            }
        }
        Ok(())
    }

    /// Those from `first` on, which then moves past them.
    fn lines_from(&self, first: &mut u64) -> Lines {
        let unsettled = lock(&self.unsettled);
        let lines = replace(first, unsettled.next_line)..unsettled.next_line;
        lines.filter_map(|line| Some((line, unsettled.by_line.get(&line)?.signed))).collect()
    }

    /// Returns those that are not settled yet.
    async fn send_batch(&self, lines: Lines, wait: Duration, most: &AtomicUsize) -> Result<Lines, Error> {
        let batch = Vec::from_iter(lines.iter().map(|&(_, signed)| signed));
        let (mut unsettled, mut is_limited) = (Lines::new(), false);
        let outcomes = match persist(|| self.client.submit_batch(&batch, wait)).await {
            // Each receipt repeats its block's proof, which may be long. And a proxy may take only small requests.
            Err(error) if is_too_large(&error) && lines.len() > 1 => {
                most.fetch_min(lines.len().div_ceil(8), Relaxed);
                return Ok(lines);
            }
            outcomes => outcomes.map_err(no_refusal)?,
        };
        for ((line, signed), outcome) in lines.into_iter().zip(outcomes) {
            match outcome {
                Outcome::Pending => self.accept(&[line]),
                // A stream is slowed in this case, and not refused.
                Outcome::Refused(problem) if problem.code == "rate_limited" => is_limited = true,
                outcome => {
                    self.take(line)?.settle(Ok(outcome));
                    continue;
                }
            }
            unsettled.push((line, signed));
        }
        if is_limited {
            tokio::time::sleep(self.client.chain().slot_duration() / 4).await;
        }
        Ok(unsettled)
    }
}
