//! Moving blocks on: linked, justified, executed, kept, final, reported.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessel_ledger::{Executed, State};
use tessel_protocol::{Checkpoint, Header, Vote};

use crate::blocks::{Block, Place, Tip};
use crate::disk::Synced;
use crate::interface::Step;
use crate::{Durable, Event, FinalBlock, Output, Replica};

/// A block that has not been justified, or linked, within so many slots is dropped.
pub(crate) const PATIENCE: u32 = 8;

impl Replica {
    /// Does all that the certificates and bodies at hand allow.
    pub(crate) fn advance(&mut self) {
        self.link();
        self.anchor();
        self.apply();
        self.execute();
    }

    /// S3: a quorum on a link from a justified source justifies its target.
    fn link(&mut self) {
        let open = self.blocks.tree.iter().filter(|(_, block)| block.place < Place::Justified);
        for checkpoint in open.map(|(checkpoint, _)| *checkpoint).collect::<Vec<_>>() {
            let block = &self.blocks.tree[&checkpoint];
            if block.place == Place::Loose && !self.blocks.links(&block.header) {
                continue;
            }
            let parent = block.header.parent;
            let justified = self.witness.get(&block.link(checkpoint)).is_some();
            if let Some(block) = self.blocks.tree.get_mut(&checkpoint) {
                block.place = if justified { Place::Justified } else { Place::Linked };
            }
            if justified {
                self.cx.emit(Event::Justified { checkpoint, parent });
                self.note_kept(checkpoint);
            }
        }
    }

    /// S4: a justified checkpoint with a finalize certificate is final, and so are its ancestors.
    fn anchor(&mut self) {
        let certified = |(&target, block): (&Checkpoint, &Block)| {
            let finalize = self.witness.get(&Vote::Finalize { target });
            (block.place == Place::Justified && finalize.is_some()).then_some(target)
        };
        let Some(tip) = self.blocks.tree.iter().rev().find_map(certified) else { return };
        let newly_final = self.blocks.ancestry(tip).take_while(|(_, block)| block.place < Place::Final);
        let newly_final: Vec<_> = newly_final.map(|(checkpoint, _)| checkpoint).collect();
        for checkpoint in newly_final.into_iter().rev() {
            let Some(block) = self.blocks.tree.get_mut(&checkpoint) else { continue };
            block.place = Place::Final;
            self.disk.batch_then(Synced::Anchored(checkpoint)).anchor(Arc::clone(&block.header));
            self.blocks.anchor = Tip { checkpoint, header: Some(Arc::clone(&block.header)) };
        }
        self.cx.emit(Event::Anchored { checkpoint: tip });
        self.drop_abandoned();
    }

    /// Drops the branches that the anchor has left behind. Of the final blocks that are far from both
    /// the root and the anchor, it drops those that `recall` can bring back just as they are.
    fn drop_abandoned(&mut self) {
        let anchor = self.blocks.anchor.checkpoint;
        let window = self.cx.limits.window_blocks;
        let between = self.blocks.root.height() + window + 1..self.blocks.anchor.height() - window;
        let mut alive = BTreeSet::from([anchor]);
        self.blocks.tree.retain(|&checkpoint, block| match block.place {
            Place::Final => !(between.contains(&block.header.height) && block.is_only_a_header()),
            Place::Loose => checkpoint.slot > anchor.slot,
            Place::Linked | Place::Justified => {
                let descends = alive.contains(&block.header.parent);
                alive.extend(descends.then_some(checkpoint));
                descends
            }
        });
    }

    /// Drops proposals that came to nothing. One that turns out to matter can be fetched again.
    pub(crate) fn drop_stale_blocks(&mut self) {
        let oldest = self.cx.slot() - PATIENCE;
        self.blocks
            .tree
            .retain(|checkpoint, block| checkpoint.slot >= oldest || block.place >= Place::Justified);
        let (tree, root) = (&self.blocks.tree, self.blocks.root.checkpoint);
        self.blocks.stored.retain(|checkpoint| *checkpoint == root || tree.contains_key(checkpoint));
    }

    /// Moves the root up through final blocks that have been executed.
    fn apply(&mut self) {
        loop {
            let root = self.blocks.root.checkpoint;
            let mut finals = self.blocks.tree.iter().filter(|(_, block)| block.place == Place::Final);
            let Some((&checkpoint, block)) = finals.next().filter(|(_, block)| block.header.parent == root)
            else {
                return;
            };
            let Some(executed) = block.executed().cloned() else { return };
            let header = Arc::clone(&block.header);
            self.blocks
                .move_root(Tip { checkpoint, header: Some(Arc::clone(&header)) }, executed.state.clone());
            let height = header.height;
            self.disk.batch_then(Synced::Applied(Arc::clone(&header), executed)).apply(header);
            // In the same batch, so that no crash leaves the block applied and its snapshot forgotten.
            if self.cx.limits.snapshot_before(height) == height {
                self.disk.batch().snapshot(height, self.blocks.state.clone());
            }
        }
    }

    pub(crate) fn on_written(&mut self) -> Step {
        let written = self.disk.written();
        let durable = Durable::of(&written, &self.cx.chain);
        if durable != Durable::default() {
            self.cx.emit(Event::Synced(durable));
        }
        for synced in written {
            match synced {
                Synced::Certificate(vote) => {
                    self.witness.mark_synced(&vote);
                    self.note_kept(vote.target());
                }
                Synced::Block(checkpoint) => {
                    self.blocks.stored.insert(checkpoint);
                    self.note_kept(checkpoint);
                }
                Synced::Anchored(checkpoint) => self.witness.forget_before(checkpoint.slot),
                Synced::Evidence(evidence) => self.cx.output(Output::Evidence(evidence)),
                Synced::Applied(..) | Synced::Skipped(..) if self.halted => {}
                Synced::Applied(header, executed) => self.report(header, executed)?,
                Synced::Skipped(header, state) => self.report_skip(header, state),
            }
        }
        Ok(())
    }

    /// S7. A block's ancestors and their certificates went to the disk before it did.
    fn note_kept(&mut self, checkpoint: Checkpoint) {
        let certified = self.blocks.tree.get(&checkpoint).is_some_and(|block| {
            block.place >= Place::Justified && self.witness.is_synced(&block.link(checkpoint))
        });
        if certified && self.blocks.stored.contains(&checkpoint) {
            self.keep(checkpoint);
        }
    }

    fn keep(&mut self, checkpoint: Checkpoint) {
        if self.blocks.kept.insert(checkpoint) {
            self.cx.emit(Event::Kept { checkpoint });
        }
    }

    /// S6: the block, its certificates and every header before it are synced.
    fn report(&mut self, header: Arc<Header>, executed: Executed) -> Step {
        let (checkpoint, height) = (header.checkpoint(), header.height);
        self.keep(checkpoint);
        let proof = self.prover.prove(&self.store, &header)?;
        self.reported = Tip { checkpoint, header: Some(header) };
        self.cx.emit(Event::Finalized { checkpoint, height });
        let Executed { state, transfers } = executed.clone();
        self.cx.output(Output::Finalized(Arc::new(FinalBlock { proof, transfers, state })));
        self.unsettled.push_back((checkpoint.slot, executed));
        Ok(())
    }

    /// The rest of the work for reported blocks. It waits for the next input, so that receipts leave first.
    pub(crate) fn settle(&mut self) {
        let mut height = self.reported.height() - self.unsettled.len() as u32;
        while let Some((slot, executed)) = self.unsettled.pop_front() {
            height = height + 1;
            let failed = self.pool.settle(slot, &executed);
            if !failed.is_empty() {
                self.cx.output(Output::Failed(failed));
            }
            if let Some(keep) = self.settings.keep_bodies.filter(|&keep| keep < height.0) {
                self.disk.batch().prune(height + 1 - keep);
            }
        }
    }

    /// Makes a verified snapshot of a final block the root.
    pub(crate) fn skip_to(&mut self, header: Arc<Header>, state: State) {
        if header.height > self.blocks.root.height() && !self.halted {
            self.blocks.move_root(Tip::new(&self.cx.chain, Some(Arc::clone(&header))), state.clone());
            self.disk.batch_then(Synced::Skipped(Arc::clone(&header), state.clone())).skip_to(header, state);
        }
    }

    fn report_skip(&mut self, header: Arc<Header>, state: State) {
        self.settle();
        let (checkpoint, height) = (header.checkpoint(), header.height);
        self.keep(checkpoint);
        self.reported = Tip { checkpoint, header: Some(Arc::clone(&header)) };
        self.cx.emit(Event::Skipped { checkpoint, height });
        self.cx.output(Output::Skipped { header, state: state.clone() });
        let failed = self.pool.skip_to(checkpoint.slot, state);
        if !failed.is_empty() {
            self.cx.output(Output::Failed(failed));
        }
    }
}
