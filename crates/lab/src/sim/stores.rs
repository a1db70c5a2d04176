//! Reading the honest nodes' stores for the checker.

use std::collections::BTreeMap;

use tessel_protocol::{Checkpoint, Header};

use super::{Place, Simulation};
use crate::check::execute;
use crate::record::Fact;
use crate::stores::{Reopener, StoredBlock, read_final};

/// The final blocks that honest nodes stored, with every copy that differs from the others.
#[derive(Default)]
pub struct Shelf(BTreeMap<Checkpoint, Vec<StoredBlock>>);

impl Shelf {
    /// Returns whether the copy is new.
    fn keep(&mut self, block: StoredBlock) -> bool {
        let copies = self.0.entry(block.header.checkpoint()).or_default();
        let is_new = !copies.contains(&block);
        copies.extend(is_new.then_some(block));
        is_new
    }
}

impl Simulation<'_> {
    pub(super) fn copy_final_block(&mut self, at: Place, header: &Header) {
        let Some(node) = self.nodes[at as usize].as_deref() else { return };
        let (me, Some(process)) = (node.instance.validator, &node.process) else { return };
        if let Err(error) = read_final(&process.store, header, |block| Ok(self.shelf.keep(block))) {
            self.note(me, Fact::Unreadable(format!("{error:#}")));
        }
    }

    pub(super) fn execute_final_blocks(&mut self) {
        let stored: Vec<_> = std::mem::take(&mut self.shelf.0).into_values().flatten().collect();
        self.record.executions = execute(&self.chain, self.funds.wallets.accounts(), &stored);
    }

    pub(super) fn reopen_stores(&mut self) {
        let reopener = Reopener::new(&self.chain, &self.funds.state);
        let honest = self.nodes.iter().flatten().filter(|node| self.plan.is_honest(node.instance.validator));
        let failures = honest.filter_map(|node| {
            let (me, disk) = (node.instance.validator, &node.disk);
            let reopen = || {
                reopener.reopen(disk.store(&self.chain)?, disk.signer_copy(&self.chain, me)?, self.clock(me))
            };
            Some((me, Fact::Unreadable(format!("{:#}", reopen().err()?))))
        });
        failures.collect::<Vec<_>>().into_iter().for_each(|(me, fact)| self.note(me, fact));
    }
}
