//! L2: cutting a block, signing it, and handing its shards to the relays.
//!
//! Once the slot before is justified, the next proposer's parent cannot change. It then spreads what
//! is in its pool in ever smaller parts, and at the start of its slot only has to add the last.

use std::sync::Arc;

use tessel_consensus::Size;
use tessel_network::shards::Shard;
use tessel_protocol::{Certificate, Checkpoint, Header, MAX_BODY_BYTES, Proposal, Slot, Time, ValidatorId};

use crate::interface::Step;
use crate::message::INLINE_BYTES;
use crate::voting::unless_refused;
use crate::work::Task;
use crate::work::{Execution, Finished, Inputs};
use crate::{Event, Message, Recipients, Replica};

/// How long before its slot each early part is cut. Each is checked while the next is on its way.
const EARLY_CUTS_MS: [u64; 6] = [2_400, 1_700, 1_100, 600, 280, 90];
/// How long an early part, and the last, may take the others to check.
const EARLY_CHECK_MS: u64 = 500;
const LAST_CHECK_MS: u64 = 1_300;

/// This validator's own block, until its header is signed.
pub struct Building {
    slot: Slot,
    parent: Checkpoint,
    /// `None` while a job has it.
    execution: Option<Execution>,
    last_cut: Time,
    /// The rules have said to propose, so the next part is the last.
    due: bool,
    /// The last part has been cut.
    complete: bool,
    size: Size,
}

impl Building {
    fn is(&self, slot: Slot, parent: Checkpoint, size: Size) -> bool {
        (self.slot, self.parent, self.size) == (slot, parent, size)
    }
}

impl Replica {
    pub(crate) fn propose(&mut self, slot: Slot, parent: Checkpoint, size: Size) {
        self.begin(slot, parent, size);
        self.building.iter_mut().for_each(|building| building.due = true);
        self.build();
    }

    fn begin(&mut self, slot: Slot, parent: Checkpoint, size: Size) {
        if !self.building.as_ref().is_some_and(|building| building.is(slot, parent, size)) {
            self.building = self.blocks.start_child(&self.cx.chain, parent, slot).map(|execution| Building {
                slot,
                parent,
                execution: Some(execution),
                last_cut: Time(0),
                due: false,
                complete: false,
                size,
            });
        }
    }

    /// Cuts the next part, if it is time.
    pub(crate) fn build(&mut self) {
        let (now, head, Some(proposer)) = (self.cx.slot(), self.blocks.head(), self.me()) else { return };
        self.building.take_if(|building| building.slot < now && !building.due);
        let expected =
            self.validator.as_mut().and_then(|validator| validator.rules.expected_proposer(now + 1));
        if head.slot == now && expected == Some(proposer) && self.may_sign() {
            self.begin(now + 1, head, Size::Full);
        }
        let early = self.next_cut().is_some_and(|cut| cut <= self.cx.now);
        let Some(building) = self.building.as_mut().filter(|building| building.due || early) else { return };
        let Some(execution) = building.execution.take() else { return };
        building.last_cut = self.cx.now;
        let worthwhile = expected == Some(proposer)
            && self.mempool.pool().len() >= execution.transfers() + self.cx.limits.early_transfers;
        let check_ms = self.cx.chain.scaled(if building.due { LAST_CHECK_MS } else { EARLY_CHECK_MS });
        let most = match building.size {
            Size::Small => INLINE_BYTES,
            Size::Full => self.speed.bytes_in(check_ms).min(MAX_BODY_BYTES),
        };
        if !building.due && !worthwhile {
            return building.execution = Some(execution);
        }
        let (cut, last) = (execution.cut(self.mempool.pool(), most), building.due);
        building.complete = last;
        if last && cut.bytes() <= INLINE_BYTES {
            self.cx.work(Task::Build(cut));
        } else if cut.bytes() == 0 {
            building.execution = Some(cut.keep());
        } else {
            self.cx.work(Task::Spread { cut, proposer, last });
        }
    }

    pub(crate) fn next_cut(&self) -> Option<Time> {
        let building = self.building.as_ref().filter(|building| building.execution.is_some())?;
        let cuts = EARLY_CUTS_MS.map(|ms| self.cx.chain.start_of(building.slot) - self.cx.chain.scaled(ms));
        cuts.into_iter().find(|&cut| cut > building.last_cut)
    }

    pub(crate) fn on_spread(&mut self, execution: Execution, shards: Vec<(ValidatorId, Shard)>) {
        let Inputs { parent, slot, parts } = execution.inputs();
        let lent =
            |building: &&mut Building| building.is(slot, parent, Size::Full) && building.execution.is_none();
        let Some(building) = self.building.as_mut().filter(lent) else { return };
        if building.complete {
            // Shards take two hops and the header one, so they do not wait for it to be made.
            self.cx.work(Task::Build(execution.into()));
            return self.hand_out(shards);
        }
        building.execution = Some(execution);
        self.hand_out(shards);
        self.cx.send(Recipients::Everyone, Message::Preview { slot, parent, parts });
    }

    fn hand_out(&mut self, shards: Vec<(ValidatorId, Shard)>) {
        self.disseminate(|part, cx, _| part.hand_out(cx, shards));
    }

    pub(crate) fn on_built(&mut self, built: Finished) -> Step {
        let Inputs { slot, parent, .. } = *built.inputs();
        if self.building.take_if(|building| (building.slot, building.parent) == (slot, parent)).is_none() {
            return Ok(());
        }
        let Some(header) =
            self.header_for(&built).filter(|header| self.may_sign() && self.blocks.links(header))
        else {
            return Ok(());
        };
        let Some(valid) = built.validate(&header) else { return Ok(()) };
        let checkpoint = valid.checkpoint();
        let Some(validator) = &mut self.validator else { return Ok(()) };
        let Some(signature) = unless_refused(validator.signer.sign_proposal(checkpoint))? else {
            return Ok(());
        };
        let Header { proposer, parent, transfers, .. } = header;
        self.cx.emit(Event::Proposed { checkpoint, parent });
        self.cx.emit(Event::Seen { checkpoint, proposer, transfers });

        self.blocks.add_candidate(Arc::new(header.clone()));
        self.blocks.on_valid(&mut self.cx, valid);
        self.validator.iter_mut().for_each(|it| it.rules.proposed(self.cx.now, proposer, slot, parent.slot));
        self.disseminate(|part, cx, outlook| part.on_signed(cx, outlook, Proposal { header, signature }));
        Ok(())
    }

    /// S2: the header, with its parent's certificate. `None` if the parent was abandoned meanwhile.
    fn header_for(&self, built: &Finished) -> Option<Header> {
        let (Inputs { slot, parent, parts }, executed) = (built.inputs(), built.executed());
        let parent_header = if *parent == self.blocks.root().checkpoint {
            self.blocks.root().header.as_ref()
        } else {
            Some(&self.blocks.tree.get(parent)?.header)
        };
        let parent_certificate = match parent_header {
            Some(header) => Some(Certificate::clone(self.blocks.certificates().get(&header.link())?)),
            None => None,
        };
        Some(Header {
            slot: *slot,
            height: parent_header.map(|header| header.height).unwrap_or_default() + 1,
            proposer: self.me()?,
            parent: *parent,
            parent_certificate,
            parts: parts.clone(),
            transfers: executed.transfers.len() as u32,
            transfers_root: executed.transfers.root(),
            state: executed.state.summary(),
        })
    }
}
