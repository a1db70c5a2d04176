//! How many requests may be under way, so that history never fills the queue which blocks and votes must pass.
//!
//! It grows by one in each round trip while peers are as quick as they have ever been, and halves when one is not. A lost
//! page counts as slowness too. A peer can shrink it only by being slow, and is then passed over for quicker ones.

const LEAST_REQUESTS: usize = 2;

pub(super) struct Window {
    requests: usize,
    /// The prompt jobs since it last changed.
    prompt: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self { requests: LEAST_REQUESTS, prompt: 0 }
    }
}

impl Window {
    pub fn requests(&self) -> usize {
        self.requests
    }

    pub fn on_job(&mut self, was_prompt: bool) {
        self.prompt += 1;
        if !was_prompt {
            *self = Self { requests: LEAST_REQUESTS.max(self.requests / 2), prompt: 0 };
        } else if self.prompt >= self.requests {
            *self = Self { requests: super::MOST_JOBS.min(self.requests + 1), prompt: 0 };
        }
    }
}
