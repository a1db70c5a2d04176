//! How many requests may be under way, so that history never fills the queue which blocks and votes must pass.
//!
//! It grows while peers are as quick as they have ever been, and halves when one is not. Its step and its limit are for
//! each 2 MB in a slot. A lost page counts as slowness too. A peer can shrink it only by being slow, and is then passed over
//! for quicker ones.

use tessel_protocol::Chain;

use super::MOST_JOBS;

const LEAST_REQUESTS: usize = 2;
/// A peer among many lets no more requests for old blocks wait.
const MOST_WIDTH: usize = 8;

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

    /// How many of those one job may have.
    pub fn width(&self) -> usize {
        self.requests.div_ceil(MOST_JOBS)
    }

    pub fn on_job(&mut self, chain: &Chain, was_prompt: bool) {
        let scale = MOST_WIDTH.min(chain.parameters().byte_scale() as usize);
        self.prompt += 1;
        if !was_prompt {
            *self = Self { requests: LEAST_REQUESTS.max(self.requests / 2), prompt: 0 };
        } else if self.prompt >= self.requests {
            *self = Self { requests: (scale * MOST_JOBS).min(self.requests + scale), prompt: 0 };
        }
    }
}
