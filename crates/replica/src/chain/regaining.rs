//! Taking up what the store has beyond the point that it has gone back to.
//!
//! It keeps the later certificates, headers and bodies, and they may be the only copies. They are trusted no more than a
//! peer's: a header needs its certificate and its parent, and a body must be the one that its header names.

use std::sync::Arc;

use tessel_network::shards::Body;
use tessel_protocol::{Checkpoint, Round, Slot};

use super::advancing::PATIENCE_ROUNDS;
use super::{Blocks, Class, Place};
use crate::context::Context;
use crate::interface::Step;
use crate::notice::Notice;
use crate::work::Task;

/// Bodies are read so far ahead of their execution.
const READ_AHEAD_BLOCKS: u32 = 16;

#[derive(Default)]
pub(super) struct Regaining {
    /// Where the headers ended when the store was last searched for more.
    frontier: Option<Round>,
    /// The last body that was tried in a slot. Those that could not be read are tried again in the next.
    tried: Option<(Slot, Round)>,
    is_reading: bool,
}

impl Blocks {
    /// The epoch has just begun. Its certificates come in as if they were news, since the rules have seen none of them.
    pub fn regain_epoch(&mut self, cx: &mut Context) -> Step {
        for certificate in self.store.certificates_from(0, usize::MAX)? {
            self.accept(cx, certificate)?;
        }
        self.regain_headers(cx)
    }

    pub fn regain(&mut self, cx: &mut Context) -> Step {
        if self.lost_height().is_some() && !self.is_halted {
            if self.is_open() && self.regaining.frontier != Some(self.frontier()) {
                self.regain_headers(cx)?;
            }
            self.read_next_body(cx);
        }
        Ok(())
    }

    fn regain_headers(&mut self, cx: &mut Context) -> Step {
        let (mut last, blocks) = (self.frontier(), self.tree.len());
        self.regaining.frontier = Some(last);
        for _ in 0..cx.limits.window_blocks {
            let is_held =
                |parent: &Checkpoint| *parent == self.anchor.checkpoint || self.tree.contains(parent);
            let Some(header) = self.store.once_final_after(last)?.filter(|it| is_held(&it.parent)) else {
                break;
            };
            last = self.insert(Arc::new(header)).round;
        }
        self.take_up_stored(cx)?;
        if self.tree.len() > blocks {
            cx.notify(Notice::Changed);
        }
        Ok(())
    }

    /// Those after the root that the store has yet to apply.
    pub(super) fn take_up_stored(&mut self, cx: &Context) -> Step {
        for header in self.store.stored_after(self.root.checkpoint.round)? {
            let is_final = self.store.final_header(header.height)?.as_ref() == Some(&header);
            // A long stall leaves a failed proposal for every round.
            let matters = is_final
                || self.certificates.knows(&header.link())?
                || header.round + PATIENCE_ROUNDS >= self.round();
            if matters && (is_final || header.epoch() == cx.chain.epoch().number) {
                let (checkpoint, place) =
                    (self.insert(Arc::new(header)), if is_final { Place::Final } else { Place::Loose });
                self.tree.update(checkpoint, |it| (it.place, it.is_on_disk) = (it.place.max(place), true));
            }
        }
        Ok(())
    }

    /// One at a time, so that a slow disk of eras takes only one worker.
    fn read_next_body(&mut self, cx: &mut Context) {
        let (root, turn) = (self.root.height(), cx.turn());
        let head = self.get(&self.head()).map_or(root, |head| head.header.height);
        let tried = self.regaining.tried.filter(|(slot, _)| *slot == turn).map_or(Round(0), |(_, it)| it);
        let next = self
            .at(Class::Lacking, root + 1..=head + READ_AHEAD_BLOCKS)
            .find(|it| it.place >= Place::Justified && it.header.round > tried)
            .filter(|it| !self.regaining.is_reading && self.store.once_held(it.header.height))
            .map(|block| Arc::clone(&block.header));
        if let Some(header) = next {
            (self.regaining.tried, self.regaining.is_reading) = (Some((turn, header.round)), true);
            cx.work(Task::Regain(self.store.clone(), header));
        }
    }

    pub fn on_regained(&mut self, round: Round, body: Option<Body>) {
        self.regaining.is_reading = false;
        body.iter().for_each(|body| self.add_body(round, body));
    }
}
