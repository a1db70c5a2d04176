//! A node's stream, and how much of it the other nodes have been asked about.

use std::time::{Duration, Instant};

use crate::Error;
use crate::endpoint::Lines;

pub(crate) struct Link {
    pub lines: Lines,
    /// So many of its lines had come before the other nodes were last asked.
    cleared: u64,
    cleared_at: Instant,
}

impl Link {
    pub fn new(lines: Lines) -> Self {
        Self { lines, cleared: 0, cleared_at: Instant::now() }
    }

    /// Whether the other nodes were asked lately, and after the last line that was taken had come.
    pub fn is_cleared(&self, lately: Duration) -> bool {
        self.lines.taken() <= self.cleared && self.cleared_at.elapsed() < lately
    }

    /// The stream is read on during the question, so that all which comes meanwhile shares the next one.
    pub async fn clear(&mut self, question: impl Future<Output = Result<(), Error>>) -> Result<(), Error> {
        let received = self.lines.received();
        tokio::select! {
            biased;
            answer = question => answer?,
            never = self.lines.read_ahead() => match never {},
        }
        (self.cleared, self.cleared_at) = (received, Instant::now());
        Ok(())
    }
}
