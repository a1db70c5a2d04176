//! Reading the honest nodes' stores for the checker.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Checkpoint, Header, TrustedCheckpoint, ValidatorId, Verified};
use tessel_replica::Era;
use tessel_store::{Batch, Heights, Step};

use super::{Place, Simulation, node::Process};
use crate::check::execute;
use crate::record::{Bodies, Fact};
use crate::seating::recent_keepers;
use crate::stores::{Reopener, StoredBlock, read_final, take_stock};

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
    /// Lets a test empty a file of a node's store, as rot might.
    pub fn erase(&mut self, validator: ValidatorId, name: &str) {
        self.node(validator.0.into()).into_iter().for_each(|node| node.disk.erase(name));
    }

    pub(super) fn copy_final_block(&mut self, at: Place, header: &Header) {
        let Some(node) = self.nodes[at as usize].as_deref() else { return };
        let (me, Some(process)) = (node.instance.validator, &node.process) else { return };
        if let Err(error) = read_final(&process.store, header, |block| Ok(self.shelf.keep(block))) {
            self.note(me, Fact::Unreadable(format!("{error:#}")));
        }
    }

    /// Copies the final blocks in a node's store that the shelf lacks, and says which bodies are there.
    pub(super) fn take_stock(&mut self, at: Place) -> Option<Bodies> {
        let node = self.nodes[at as usize].as_deref()?;
        let me = node.instance.validator;
        let read = || take_stock(&node.disk.inspect(&self.chain)?, |block| self.shelf.0.contains_key(block));
        let (bodies, unshelved) =
            read().inspect_err(|error| self.note(me, Fact::Unreadable(format!("{error:#}")))).ok()?;
        unshelved.into_iter().for_each(|block| _ = self.shelf.keep(block));
        Some(bodies)
    }

    /// Looks at the keepers' own disks, so that the checker need not take any node's word.
    pub(super) fn note_pruning(&mut self, at: Place, batch: &Batch) {
        for step in batch.steps() {
            let Step::Prune(heights) = step else { continue };
            let Some((me, own)) = self.held_at(at as usize) else { continue };
            let dropped = &own & &Heights::from([heights.clone()]);
            let Some(Process { seating, link: Some(_), .. }) =
                self.nodes[at as usize].as_ref().and_then(|it| it.process.as_ref())
            else {
                continue;
            };
            let era = Era::of(&self.plan.shared_limits(), heights.start);
            let mut holders =
                Vec::from_iter(BTreeSet::from_iter(recent_keepers(era, &seating.chain).flatten()));
            holders.retain(|keeper| {
                self.held_at(keeper.index()).is_some_and(|(_, held)| &held & &dropped == dropped)
            });
            self.note(me, Fact::Pruned { heights: heights.clone(), holders });
            self.tally.reach("prunes an era");
        }
    }

    fn held_at(&self, place: usize) -> Option<(ValidatorId, Heights)> {
        let node = self.nodes[place].as_deref()?;
        let running = node.process.as_ref().map(|process| process.store.clone());
        let store = running.or_else(|| node.disk.store(&self.chain).ok())?;
        Some((node.instance.validator, store.held().ok()?))
    }

    /// The last final block of the first other honest validator that has one.
    pub(super) fn checkpoint_for(&self, me: ValidatorId) -> Option<Verified<TrustedCheckpoint>> {
        self.plan.from_checkpoint.as_ref().filter(|group| group.contains(me))?;
        let mut others = self.plan.ids().filter(|&other| other != me && self.plan.is_honest(other));
        let of = |other: ValidatorId| {
            self.nodes[other.index()].as_ref()?.disk.inspect(&self.chain).ok()?.checkpoint().ok()?
        };
        others.find_map(of)?.verify(&self.chain).ok()
    }

    pub(super) fn list_bodies(&mut self) {
        for me in self.plan.ids() {
            if self.plan.is_honest(me)
                && let Some(bodies) = self.take_stock(me.0.into())
            {
                self.note(me, Fact::Holds(bodies));
            }
        }
    }

    pub(super) fn execute_final_blocks(&mut self) {
        let stored: Vec<_> = std::mem::take(&mut self.shelf.0).into_values().flatten().collect();
        self.record.executions = execute(&self.epochs, self.funds.wallets.accounts(), &stored);
    }

    pub(super) fn reopen_stores(&mut self) {
        let reopener = Reopener::new(&self.chain, &self.funds.state);
        let honest = self.nodes.iter().flatten().filter(|node| self.plan.is_honest(node.instance.validator));
        let failures = honest.filter_map(|node| {
            let (me, disk) = (node.instance.validator, &node.disk);
            let reopen = || {
                reopener.reopen(
                    disk.inspect(&self.chain)?,
                    disk.signer_copy(&self.chain, me)?,
                    self.clock(me),
                )
            };
            Some((me, Fact::Unreadable(format!("{:#}", reopen().err()?))))
        });
        failures.collect::<Vec<_>>().into_iter().for_each(|(me, fact)| self.note(me, fact));
    }
}
