//! S3: voting before the headers that were missed have been checked.
//!
//! Checking takes time for each block, and a chain that stands still may be waiting for this validator. So it *presumes* that the
//! block at which the chain stands is justified, once it has both that block's certificates and its state. A quorum has voted
//! to finalize it, so that is true unless they all lied, and they keep whatever comes before it (S7).
//!
//! Only votes rest on that. Neither the block nor any descendant is final here until every header before it has been
//! linked and its certificate compared with all others, so reports and evidence are as they would be without it (S6).

use std::sync::Arc;

use tessel_ledger::State;
use tessel_protocol::{Header, Role, Vote};

use super::advancing::trace_base;
use super::{Block, Blocks, Place, Stage, Tip};
use crate::context::Context;
use crate::event::{Detail, Event};
use crate::notice::Notice;

impl Blocks {
    /// The block that is presumed to be justified, until it has been linked.
    pub fn presumed(&self) -> Option<&Block> {
        self.get(self.presumed.as_ref()?)
    }

    /// Whether only its state stands between this block and [`Self::presume`].
    pub fn may_presume(&self, header: &Header) -> bool {
        let votes = [header.link(), Vote::Finalize { target: header.checkpoint() }];
        self.presumed().is_none()
            && self.is_open()
            && !self.is_halted
            && header.parent.round > self.frontier()
            && header.role() == Role::Plain {}
            && votes.iter().all(|vote| self.certificates.is_synced(vote))
            && self.registry(Some(header)).is_some()
    }

    /// `state` has been verified against the header.
    pub fn presume(&mut self, cx: &mut Context, header: Arc<Header>, state: State) {
        if self.may_presume(&header) {
            let checkpoint = self.insert(Arc::clone(&header));
            cx.trace(|| Some(Detail::Presuming { role: header.role() }));
            cx.emit(Event::Presumed { checkpoint, parent: header.parent });
            trace_base(cx, &Tip { checkpoint, header: Some(header) }, &state);
            self.tree
                .update(checkpoint, |it| (it.place, it.stage) = (Place::Justified, Stage::Restored(state)));
            self.presumed = Some(checkpoint);
            self.keep(cx, checkpoint);
            cx.notify(Notice::Changed);
        }
    }

    /// Ends the presumption once the headers before it are here. Returns the block, which is to become the root.
    pub(super) fn confirm(&mut self, cx: &mut Context) -> Option<(Arc<Header>, State)> {
        let block = self.presumed().filter(|block| self.links(&cx.chain, &block.header))?;
        cx.emit(Event::Justified { checkpoint: block.checkpoint, parent: block.header.parent });
        let confirmed = (Arc::clone(&block.header), block.state()?.clone());
        self.presumed = None;
        Some(confirmed)
    }
}
