//! S6: starting from a trusted checkpoint, and filling in the headers before it, newest first.
//!
//! Each header names its parent, so no peer can fill in another history. Their certificates come in as all others
//! do, or are compared with the store if their epoch has closed. So a fork in the hole is found as soon as the hole is filled that far.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tessel_protocol::{Certificate, Chain, Header, Height, Round, TrustedCheckpoint, Verified};
use tessel_store::{Batch, Store, StoreError};

use super::disk::Synced;
use super::{Blocks, Tip};
use crate::context::Context;
use crate::event::Event;
use crate::interface::Step;
use crate::work::OldBlock;

/// Final headers that are missing: those from the genesis on, or those of a file that was lost.
pub(super) struct Hole {
    start: Height,
    /// The first header after it.
    oldest: Arc<Header>,
    /// Justified headers of the rounds just before, which wait for their children.
    waiting: BTreeMap<Round, Arc<Header>>,
}

impl Hole {
    pub fn before(oldest: Arc<Header>) -> Option<Self> {
        (oldest.height > Height(1)).then_some(Self { start: Height(1), oldest, waiting: BTreeMap::new() })
    }
}

impl Blocks {
    /// Takes an empty store to the checkpoint's epoch, if that is not the first. It waits for the disk, since a node's
    /// epoch is its store's. Says whether it did.
    pub fn inherit(
        store: &Store,
        chain: &Chain,
        trusted: &Verified<TrustedCheckpoint>,
    ) -> Result<bool, StoreError> {
        let is_new = store.anchored()?.is_none()
            && store.certificates_from(0, 1)?.is_empty()
            && store.stored_after(Round(0))?.is_empty()
            && store.evidence()?.is_none_or(|evidence| !evidence.halts(&store.furthest(chain)));
        if !is_new || trusted.handovers.is_empty() {
            return Ok(false);
        }
        let mut batch = Batch::default();
        batch.trust(trusted.header.clone().into());
        for epoch in 0..=trusted.header.epoch() {
            trusted.certificates_in(epoch).for_each(|certificate| batch.certificate(certificate));
            trusted
                .handovers
                .get(epoch as usize)
                .into_iter()
                .for_each(|it| batch.handover(it.clone().into()));
        }
        store.write(batch).map(|()| true)
    }

    /// A node with no certificate and no block starts from the checkpoint. Any other only compares it with what it has.
    /// It must be of this node's epoch, or of one that follows from that.
    pub fn trust(&mut self, cx: &mut Context, trusted: &Verified<TrustedCheckpoint>) -> Step {
        let is_new = self.certificates.recent().next().is_none()
            && self.store.stored_after(Round(0))?.is_empty()
            && trusted.handovers.is_empty()
            && !self.is_halted;
        trusted
            .certificates_in(cx.chain.epoch().number)
            .try_for_each(|certificate| self.accept(cx, certificate))?;
        let header = Arc::new(trusted.header.clone());
        if is_new && let Some(hole) = Hole::before(Arc::clone(&header)) {
            let checkpoint = header.checkpoint();
            cx.emit(Event::Trusted { checkpoint, parent: header.parent });
            self.disk.batch_then(Synced::Anchored(checkpoint)).trust(Arc::clone(&header));
            (self.anchor, self.hole) = (Tip::new(&cx.chain, Some(header)), Some(hole));
        }
        Ok(())
    }

    /// Stores a final block that is below the root. It is never reported.
    pub fn add_recovered(&mut self, OldBlock { header, body, transfers }: &OldBlock) {
        let batch = self.disk.batch_then(Synced::Recovered(header.height));
        batch.recover(Arc::clone(header), body.clone(), Arc::clone(transfers));
    }

    pub fn add_old_certificate(&mut self, epoch: u32, certificate: Verified<Certificate>) {
        if !self.is_halted {
            self.disk.batch().old_certificate(epoch, certificate);
        }
    }

    pub fn prune(&mut self, heights: Range<Height>) {
        self.disk.batch().prune(heights);
    }

    /// Takes up a hole that the store has found, unless another is being filled.
    pub fn look_for_hole(&mut self) -> Step {
        if let Some(Range { start, end }) = self.store.last_hole().filter(|_| self.hole.is_none()) {
            let oldest = self.store.final_header(end)?.map(Arc::new);
            self.hole = oldest.map(|oldest| Hole { start, oldest, waiting: BTreeMap::new() });
        }
        Ok(())
    }

    /// The round of the newest final header that is missing.
    pub fn hole(&self) -> Option<Round> {
        self.hole.as_ref().map(|hole| hole.oldest.parent.round)
    }

    /// The height of the first header after those.
    pub fn hole_end(&self) -> Option<Height> {
        self.hole.as_ref().map(|hole| hole.oldest.height)
    }

    /// Whether this round's header would be taken now, to fill the hole.
    pub fn lacks_earlier(&self, cx: &Context, round: Round) -> bool {
        self.hole.as_ref().is_some_and(|Hole { oldest, waiting, .. }| {
            (oldest.parent.round - cx.limits.window_blocks..=oldest.parent.round).contains(&round)
                && !waiting.contains_key(&round)
        })
    }

    /// Takes a justified header that [is lacking](Self::lacks_earlier), whose certificates have been accepted.
    pub fn backfill(&mut self, cx: &mut Context, header: Arc<Header>) {
        let Some(Hole { start, oldest, waiting }) = self.hole.as_mut().filter(|_| !self.is_halted) else {
            return;
        };
        waiting.insert(header.round, header);
        while oldest.height > *start
            && let Some(parent) = waiting.remove(&oldest.parent.round)
            && oldest.extends(&cx.chain.of(oldest), Some(&parent))
            && (parent.height > Height(1) || parent.extends(cx.chain.at_genesis(), None))
        {
            cx.emit(Event::Backfilled { checkpoint: oldest.parent, parent: parent.parent });
            self.disk.batch().backfill(Arc::clone(&parent));
            *oldest = parent;
        }
        waiting.split_off(&oldest.round);
        self.hole.take_if(|hole| hole.oldest.height == hole.start);
        // No block may become final for a long time, and only that would leave these to the store.
        self.certificates.forget_before(Round(0));
    }
}
