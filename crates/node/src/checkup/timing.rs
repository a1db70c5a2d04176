//! How long the steps behind a vote take, counted as they happen.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessel_protocol::{Checkpoint, Time};
use tessel_replica::Event;
use tessel_signer::{FileId, Medium};

/// One step counts for no more than this, so that a pause or a snapshot does not pass for lasting slowness.
const LONGEST: Duration = Duration::from_secs(1);
const AWAITED_BLOCKS: usize = 8;

#[derive(Default)]
pub struct Timing(Mutex<Total>);

#[derive(Default, Clone, Copy)]
pub struct Total {
    pub count: u64,
    pub time: Duration,
}

impl Timing {
    pub fn of<T>(&self, step: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), step());
        self.add(began.elapsed());
        outcome
    }

    pub fn add(&self, time: Duration) {
        let mut total = self.0.lock();
        *total = Total { count: total.count + 1, time: total.time + time.min(LONGEST) };
    }

    pub fn total(&self) -> Total {
        *self.0.lock()
    }
}

/// From the reading of a block's header until the first vote for that block has left.
#[derive(Default)]
pub struct VoteTiming {
    pub timing: Timing,
    seen: Mutex<VecDeque<(Checkpoint, Time)>>,
}

impl VoteTiming {
    /// The event is of a step that `began` then, and has just ended. One step can hold both the header and the vote.
    pub fn on_event(&self, event: &Event, began: Time, now: impl FnOnce() -> Time) {
        match event {
            Event::Seen { checkpoint, .. } => {
                let mut seen = self.seen.lock();
                seen.truncate(AWAITED_BLOCKS - 1);
                seen.push_front((*checkpoint, began));
            }
            Event::Sent { vote } => {
                let mut seen = self.seen.lock();
                let place = seen.iter().position(|&(block, _)| block == vote.target());
                if let Some((_, at)) = place.and_then(|place| seen.remove(place)) {
                    self.timing.add(Duration::from_millis(now().since(at)));
                }
            }
            _ => {}
        }
    }
}

/// A signing record's file, whose syncs are timed.
pub struct Timed<M>(pub M, pub Arc<Timing>);

impl<M: Medium> Medium for Timed<M> {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        self.0.read()
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.1.of(|| self.0.sync())
    }

    fn id(&self) -> io::Result<FileId> {
        self.0.id()
    }

    fn changed(&self) -> io::Result<(i64, i64)> {
        self.0.changed()
    }

    fn was_written_by(&self, age: Duration) -> io::Result<bool> {
        self.0.was_written_by(age)
    }
}
