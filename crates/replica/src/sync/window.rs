//! How many requests one peer may leave unanswered.
//!
//! Invariant: a window moves only by what its own peer does, so colluders can close none but their own.
//!
//! It doubles in each round trip while answers are prompt, shrinks while all of them wait in a queue, and falls back to
//! its first size when the peer is silent. Pieces that are lost from an answer do not move it: that is for `pace` to judge.

use std::collections::VecDeque;
use std::time::Duration;

use tessel_protocol::Time;

/// A peer that never answers is asked for this much in each retry interval, which is a ninth of what its ration gains.
pub(super) const FIRST_REQUESTS: usize = 2;
/// 100 Mbit/s, which is all that a peer sends, over a round trip of 230 ms.
const MOST_REQUESTS: usize = 128;
/// An answer that takes this much longer than the peer's quickest has waited in a queue.
const QUEUE_DELAY: Duration = Duration::from_millis(150);
/// A queue that lets no answer through promptly for this long is a standing one, and not jitter.
const STANDING: Duration = Duration::from_millis(300);

pub(super) struct Window {
    size: usize,
    /// When each request that has brought nothing yet was sent, oldest first.
    unanswered: VecDeque<Time>,
    quickest: Duration,
    heard_at: Option<Time>,
    prompt_at: Time,
    /// A request has timed out, and nothing has come since it was sent.
    is_silent: bool,
    pub used_at: Time,
}

impl Window {
    pub fn new(now: Time) -> Self {
        Self {
            size: FIRST_REQUESTS,
            unanswered: VecDeque::new(),
            quickest: Duration::MAX,
            heard_at: None,
            prompt_at: now,
            is_silent: false,
            used_at: now,
        }
    }

    pub fn has_room(&self) -> bool {
        self.unanswered.len() < self.size
    }

    pub fn count_unanswered(&self) -> usize {
        self.unanswered.len()
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub fn on_sent(&mut self, now: Time) {
        self.unanswered.push_back(now);
        self.used_at = now;
    }

    /// The first piece of an answer has come. The rest follow it at once.
    pub fn on_answer(&mut self, now: Time, sent_at: Time) {
        let was_needed = 2 * self.unanswered.len() >= self.size;
        if let Some(place) = self.unanswered.iter().position(|&it| it == sent_at) {
            self.unanswered.remove(place);
        }
        (self.heard_at, self.is_silent) = (Some(now), false);
        let took = now.distance_to(sent_at);
        self.quickest = self.quickest.min(took);
        if took <= self.quickest + QUEUE_DELAY {
            self.prompt_at = now;
            self.size = MOST_REQUESTS.min(self.size + usize::from(was_needed));
        } else if now.distance_to(self.prompt_at) >= STANDING {
            if self.size > FIRST_REQUESTS {
                self.size -= 1;
            } else if self.unanswered.len() < FIRST_REQUESTS {
                // So few requests make no queue, so the path has become longer.
                self.quickest = took;
            }
        }
    }

    /// Gives up on the requests that are older than `timeout`. A silent peer's make room after `retry` already.
    pub fn expire(&mut self, now: Time, timeout: Duration, retry: Duration) {
        while let Some(sent_at) = self
            .unanswered
            .pop_front_if(|it| now.distance_to(*it) >= if self.is_silent { retry } else { timeout })
        {
            if self.heard_at.is_none_or(|heard_at| heard_at < sent_at) {
                (self.size, self.is_silent) = (FIRST_REQUESTS, true);
            }
        }
    }
}
