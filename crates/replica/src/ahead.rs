//! Checking a body before its slot starts.
//!
//! A proposer that already knows its parent spreads most of its body early, and names the parts in
//! previews. They are executed here as they come, so that only the last, small part stands between
//! the header and the vote. A preview promises nothing: if the header turns out different, the
//! block is executed from the start.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessel_ledger::Draft;
use tessel_protocol::{Checkpoint, Header, PartRef, Slot, ValidatorId};

use crate::Replica;
use crate::job::Task;

pub struct Ahead {
    slot: Slot,
    proposer: ValidatorId,
    parent: Checkpoint,
    /// The parts named so far. This list only grows.
    named: Vec<PartRef>,
    held: BTreeMap<PartRef, Bytes>,
    /// How many of them the draft holds, or will once it is back.
    applied: usize,
    draft: Progress,
}

enum Progress {
    Unstarted,
    Resting(Box<Draft>),
    Working,
    /// A part was invalid, or the draft has gone on to become the block.
    Over,
}

/// Where executing a block can start.
pub enum Start {
    Beginning,
    /// After so many parts, which this draft holds.
    After(usize, Box<Draft>),
    /// Not yet: its first parts are being executed right now.
    Later,
}

impl Ahead {
    fn leads_to(&self, header: &Header) -> bool {
        (self.slot, self.parent) == (header.slot, header.parent)
            && header.parts.starts_with(&self.named[..self.applied])
    }

    pub fn fill(&mut self, slot: Slot, part: PartRef, bytes: &Bytes) {
        if slot == self.slot && self.named.contains(&part) {
            self.held.insert(part, bytes.clone());
        }
    }

    /// The parts that have come for a slot.
    pub fn held(&self, slot: Slot) -> impl Iterator<Item = (&PartRef, &Bytes)> {
        self.held.iter().filter(move |_| slot == self.slot)
    }

    pub fn start_of(&mut self, header: &Header) -> Start {
        if !self.leads_to(header) {
            return Start::Beginning;
        }
        if matches!(self.draft, Progress::Working) {
            return Start::Later;
        }
        match std::mem::replace(&mut self.draft, Progress::Over) {
            Progress::Resting(draft) => Start::After(self.applied, draft),
            _ => Start::Beginning,
        }
    }
}

impl Replica {
    /// Follows one preview a slot: that of the best steward known to be present.
    pub(crate) fn on_preview(
        &mut self,
        from: ValidatorId,
        slot: Slot,
        parent: Checkpoint,
        parts: &[PartRef],
    ) {
        let expected = self.validator.as_mut().and_then(|validator| validator.rules.expected_proposer(slot));
        if expected != Some(from) || !self.welcomes(slot, from) || !PartRef::fit_a_block(parts) {
            return;
        }
        match self.ahead.as_ref().map(|ahead| (ahead.slot, ahead.proposer)) {
            Some(followed) if followed == (slot, from) => {}
            Some((followed, _)) if followed > slot => return,
            _ => {
                let (named, held, draft) = (Vec::new(), BTreeMap::new(), Progress::Unstarted);
                self.ahead = Some(Ahead { slot, proposer: from, parent, named, held, applied: 0, draft });
            }
        }
        let Some(ahead) = &mut self.ahead else { return };
        if ahead.parent == parent && parts.starts_with(&ahead.named) {
            ahead.named = parts.to_vec();
            parts.iter().for_each(|&part| self.want(slot, from, part, 0));
        }
    }

    /// Executes the next parts, if they and their parent's state are here.
    pub(crate) fn work_ahead(&mut self) {
        let (root, stale) = (self.blocks.root.checkpoint.slot, self.slot() - 2);
        self.ahead.take_if(|ahead| ahead.slot <= root.max(stale));
        let Some(ahead) = &mut self.ahead else { return };
        let next = ahead.named[ahead.applied..].iter().map_while(|part| ahead.held.get(part).cloned());
        let parts: Vec<_> = next.collect();
        let draft = match (
            std::mem::replace(&mut ahead.draft, Progress::Working),
            self.blocks.state_at(ahead.parent),
        ) {
            (Progress::Resting(draft), _) if !parts.is_empty() => draft,
            (Progress::Unstarted, Some(state)) if !parts.is_empty() => {
                Box::new(Draft::new(state, &self.chain, ahead.slot))
            }
            (unchanged, _) => return ahead.draft = unchanged,
        };
        ahead.applied += parts.len();
        let Ahead { slot, proposer, parent, .. } = *ahead;
        let named = ahead.named[..ahead.applied].to_vec();
        self.work(Task::Apply { slot, proposer, parent, named, draft, parts });
    }

    pub(crate) fn on_applied(&mut self, slot: Slot, proposer: ValidatorId, draft: Option<Box<Draft>>) {
        // The steward known to be best only ever improves, so no second preview has this slot and proposer.
        if let Some(ahead) =
            self.ahead.as_mut().filter(|ahead| (ahead.slot, ahead.proposer) == (slot, proposer))
        {
            ahead.draft = draft.map_or(Progress::Over, Progress::Resting);
        }
    }
}
