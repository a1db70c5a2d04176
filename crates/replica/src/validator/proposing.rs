//! L2: cutting a block, and signing it.
//!
//! Once the slot before is justified, the next proposer's parent cannot change. It then spreads what
//! is in its pool in ever smaller parts, and at the start of its slot only has to add the last.

use tessel_consensus::{Moment, Size};
use tessel_ledger::Pool;
use tessel_network::shards::Shard;
use tessel_protocol::{
    Certificate, Checkpoint, Header, Interval, MAX_BODY_BYTES, Proposal, Slot, Time, ValidatorId,
};

use super::{Validator, unless_refused};
use crate::chain::Blocks;
use crate::context::Context;
use crate::event::Event;
use crate::interface::{Recipients, Step};
use crate::message::{INLINE_BYTES, Message};
use crate::notice::Notice;
use crate::work::{Execution, Finished, Inputs, Task};

/// When each early part is cut. Each is checked while the next is on its way.
const EARLY_CUTS: [Moment; 6] = [
    Moment::from_millis(-2_400),
    Moment::from_millis(-1_700),
    Moment::from_millis(-1_100),
    Moment::from_millis(-600),
    Moment::from_millis(-280),
    Moment::from_millis(-90),
];
/// How long an early part, and the last, may take the others to check.
const EARLY_CHECK_INTERVAL: Interval = Interval::from_millis(500);
const LAST_CHECK_INTERVAL: Interval = Interval::from_millis(1_300);

/// This validator's own block, until its header is signed.
pub(super) struct Building {
    slot: Slot,
    parent: Checkpoint,
    size: Size,
    /// `None` while a job has it.
    execution: Option<Execution>,
    last_cut: Time,
    /// The rules have said to propose, so the next part is the last.
    is_due: bool,
    /// The last part has been cut.
    is_complete: bool,
}

impl Building {
    fn is(&self, slot: Slot, parent: Checkpoint, size: Size) -> bool {
        (self.slot, self.parent, self.size) == (slot, parent, size)
    }
}

impl Validator {
    pub(super) fn propose(
        &mut self,
        cx: &Context,
        blocks: &Blocks,
        slot: Slot,
        parent: Checkpoint,
        size: Size,
    ) {
        self.begin(cx, blocks, slot, parent, size);
        self.building.iter_mut().for_each(|building| building.is_due = true);
    }

    fn begin(&mut self, cx: &Context, blocks: &Blocks, slot: Slot, parent: Checkpoint, size: Size) {
        if !self.building.as_ref().is_some_and(|building| building.is(slot, parent, size)) {
            self.building = blocks.start_child(&cx.chain, parent, slot).map(|execution| Building {
                slot,
                parent,
                size,
                execution: Some(execution),
                last_cut: Time(0),
                is_due: false,
                is_complete: false,
            });
        }
    }

    /// Cuts the next part, if it is time.
    pub fn build(&mut self, cx: &mut Context, blocks: &Blocks, pool: &Pool) {
        let (slot, head, proposer) = (cx.slot(), blocks.head(), self.id());
        self.building.take_if(|building| building.slot < slot && !building.is_due);
        let leads_next = self.rules.expected_proposer(slot + 1) == Some(proposer);
        if head.slot == slot && leads_next && self.may_sign(blocks) {
            self.begin(cx, blocks, slot + 1, head, Size::Full);
        }
        let is_time = self.next_cut(cx).is_some_and(|cut| cut <= cx.now);
        let Some(building) = self.building.as_mut().filter(|building| building.is_due || is_time) else {
            return;
        };
        let Some(execution) = building.execution.take() else { return };
        building.last_cut = cx.now;
        let is_worthwhile = leads_next && pool.len() >= execution.transfers() + cx.limits.early_transfers;
        if !building.is_due && !is_worthwhile {
            return building.execution = Some(execution);
        }
        let last = building.is_due;
        let check_time = cx.chain.duration_of(if last { LAST_CHECK_INTERVAL } else { EARLY_CHECK_INTERVAL });
        let most_bytes = match building.size {
            Size::Small => INLINE_BYTES,
            Size::Full => self.speed.bytes_in(check_time).min(MAX_BODY_BYTES),
        };
        let cut = execution.cut(pool, most_bytes);
        building.is_complete = last;
        if last && cut.bytes() <= INLINE_BYTES {
            cx.work(Task::Build(cut));
        } else if cut.bytes() == 0 {
            building.execution = Some(cut.keep());
        } else {
            cx.work(Task::Spread { cut, proposer, last });
        }
    }

    pub(super) fn next_cut(&self, cx: &Context) -> Option<Time> {
        let building = self.building.as_ref().filter(|building| building.execution.is_some())?;
        let cuts = EARLY_CUTS.map(|moment| moment.of(&cx.chain, building.slot));
        cuts.into_iter().find(|&cut| cut > building.last_cut)
    }

    /// A job has checked `bytes` of some body, `ms` after it was handed to a worker.
    pub fn observe_speed(&mut self, bytes: usize, ms: u64) {
        self.speed.observe(bytes, ms);
    }

    pub fn on_spread(&mut self, cx: &mut Context, execution: Execution, shards: Vec<(ValidatorId, Shard)>) {
        let Inputs { parent, slot, parts } = execution.inputs();
        let is_lent =
            |building: &&mut Building| building.is(slot, parent, Size::Full) && building.execution.is_none();
        let Some(building) = self.building.as_mut().filter(is_lent) else { return };
        if building.is_complete {
            // Shards take two hops and the header one, so they do not wait for it to be made.
            cx.work(Task::Build(execution.into()));
            cx.notify(Notice::Cut(shards));
        } else {
            building.execution = Some(execution);
            cx.notify(Notice::Cut(shards));
            cx.send(Recipients::Everyone, Message::Preview { slot, parent, parts });
        }
    }

    /// Signs a block whose body is done, if it is still the one to propose.
    pub fn on_built(&mut self, cx: &mut Context, blocks: &Blocks, built: Finished) -> Step {
        let Inputs { slot, parent, .. } = *built.inputs();
        if self.building.take_if(|building| (building.slot, building.parent) == (slot, parent)).is_some()
            && let Some(header) = header_for(blocks, self.id(), &built)
            && self.may_sign(blocks)
            && blocks.links(&header)
            && let Some(valid) = built.validate(&header)
            && let Some(signature) = unless_refused(self.signer.sign_proposal(valid.checkpoint()))?
        {
            let Header { proposer, transfers, .. } = header;
            cx.emit(Event::Proposed { checkpoint: valid.checkpoint(), parent });
            cx.emit(Event::Seen { checkpoint: valid.checkpoint(), proposer, transfers });
            self.on_proposal(cx, &header);
            cx.notify(Notice::Signed { proposal: Box::new(Proposal { header, signature }), valid });
        }
        Ok(())
    }
}

/// S2: the header, with its parent's certificate. `None` if the parent was abandoned meanwhile.
fn header_for(blocks: &Blocks, proposer: ValidatorId, built: &Finished) -> Option<Header> {
    let (Inputs { slot, parent, parts }, executed) = (built.inputs(), built.executed());
    let parent_header = match blocks.root() {
        root if root.checkpoint == *parent => root.header.as_ref(),
        _ => Some(&blocks.get(parent)?.header),
    };
    let parent_certificate = match parent_header {
        Some(header) => Some(Certificate::clone(blocks.certificates().get(&header.link())?)),
        None => None,
    };
    Some(Header {
        slot: *slot,
        height: parent_header.map(|header| header.height).unwrap_or_default() + 1,
        proposer,
        parent: *parent,
        parent_certificate,
        parts: parts.clone(),
        transfers: executed.transfers.len() as u32,
        transfers_root: executed.transfers.root(),
        state: executed.state.summary(),
    })
}
