//! Getting over a run of stored blocks without executing each.

use std::sync::Arc;

use tessel_ledger::State;
use tessel_protocol::{Chain, Checkpoint, Header};
use tessel_store::Store;

use super::{Execution, Valid};

pub struct Leap {
    pub store: Store,
    /// The state before `passed`.
    pub state: State,
    /// A run of blocks that are only added up, and then those that are executed.
    pub passed: Vec<Arc<Header>>,
    pub executed: Vec<Arc<Header>>,
}

pub struct Leapt {
    /// The blocks that were to be executed.
    pub aims: Vec<Checkpoint>,
    /// `None` if the store lacks a body, or the sums are wrong.
    pub landing: Option<Landing>,
}

pub struct Landing {
    /// The last block that was passed, and the state after it.
    pub base: (Arc<Header>, State),
    pub valid: Vec<Valid>,
    /// The size of the bodies that no foothold spared it.
    pub read_bytes: u64,
}

impl Leap {
    pub(super) fn run(self, chain: &Chain) -> Leapt {
        Leapt {
            aims: self.executed.iter().map(|header| header.checkpoint()).collect(),
            landing: self.land(chain),
        }
    }

    fn land(self, chain: &Chain) -> Option<Landing> {
        let (state, read_bytes) = self.store.state_after(chain, self.state, &self.passed).ok()?;
        let base = (Arc::clone(self.passed.last()?), state);
        let (mut parent, mut valid) = (&base.0, Vec::<Valid>::new());
        let mut registry = self.store.registry(parent.registry())?;
        for header in &self.executed {
            let state = valid.last().map_or(&base.1, |last| &last.executed().state);
            valid.push(
                Execution::start(chain, Some(parent), state, registry, header.beat)?
                    .replay(&self.store, header)
                    .ok()?,
            );
            (parent, registry) = (header, self.store.registry(header.registry())?);
        }
        Some(Landing { base, valid, read_bytes })
    }
}
