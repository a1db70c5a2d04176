//! A validator's operator, who approves the scenario's changes by the file that `tessel upgrade approve` writes.

use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::Result;
use tessel_node::ApprovalFile;
use tessel_protocol::{Chain, Time, ValidatorId};
use tessel_store::Store;

use crate::clock;
use crate::scenario::Scenario;

const LOOKS_PER_SLOT: u32 = 8;

pub struct Operator {
    pub me: ValidatorId,
    pub scenario: Arc<Scenario>,
    pub start: Arc<OnceLock<Time>>,
    pub file: ApprovalFile,
}

impl Operator {
    pub fn start(self, chain: &Chain, store: &Store) {
        if self.scenario.changes().next().is_some() {
            let (chain, store) = (chain.clone(), store.clone());
            thread::spawn(move || {
                self.attend(chain, &store).inspect_err(|error| eprintln!("error: {error:#}"))
            });
        }
    }

    fn attend(&self, mut chain: Chain, store: &Store) -> Result<()> {
        loop {
            chain = store.follow(&chain)?;
            if let Some(&start) = self.start.get()
                && let Some(change) = self.scenario.approved(self.me, &chain, start, clock::now())
                && self.file.read(&chain)? != Some(change)
            {
                self.file.write(change, &chain)?;
            }
            thread::sleep(chain.slot_duration() / LOOKS_PER_SLOT);
        }
    }
}
