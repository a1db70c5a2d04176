//! Filling a block while its parent's votes are under way, or its leader waits after a skip. The cut then adds only the latest.
//!
//! On a busy and steady chain the draft leaves in parts as it grows, and voters execute those before the cut.
//! A draft takes transfers as they come, and not by fee, so it leaves a quarter of the room for the best at the cut.
//! One of which nothing has left is used only if the block turns out to have room for all.

use tessel_ledger::Pool;
use tessel_network::shards::{self, MOST_PARTS};
use tessel_protocol::{Beat, BodyRef, Interval, Round, Time};

use super::Validator;
use crate::chain::Blocks;
use crate::context::Context;
use crate::message::Ahead;
use crate::notice::Notice;
use crate::work::Execution;

/// Each step looks over the whole pool, so they are this far apart.
const STEP_INTERVAL: Interval = Interval::from_millis(25);
/// What is added in one step.
const STEP_BYTES: usize = 200_000;
/// A part costs every validator spare shards and two jobs however small it is, so it needs so many bytes, and so long since the last.
const LEAST_PART_BYTES: usize = 32_000;
const PART_INTERVAL: Interval = Interval::from_millis(75);

#[derive(Default)]
pub(super) struct Drafting {
    draft: Option<Draft>,
    added: Time,
    /// The round of the last part. Peers take only one draft's parts in a round.
    spread: Round,
    /// The last round for which a block was cut.
    cut: Round,
}

struct Draft {
    execution: Execution,
    ahead: Ahead,
}

impl Drafting {
    /// A beat of the draft's slot, if a part has left.
    pub fn spread_for(&self) -> Option<Beat> {
        self.draft.as_ref().filter(|it| !it.ahead.parts.is_empty()).map(|it| it.ahead.beat)
    }

    /// Hands over the work so far and the parts that have left, for this round's cut.
    pub fn take(&mut self, round: Round) -> Option<(Execution, Vec<BodyRef>)> {
        self.cut = round;
        let draft = self.draft.take().filter(|it| it.ahead.round == round)?;
        Some((draft.execution, draft.ahead.parts))
    }
}

impl Validator {
    pub fn last_cut(&self) -> Round {
        self.drafting.cut
    }

    fn may_spread(&self) -> bool {
        self.rules.may_sign() && self.rules.is_steady() && !self.speed.is_slow()
    }

    /// Begins a block if this validator is the next to build on the newest executed one.
    pub(super) fn begin_draft(&mut self, cx: &Context, blocks: &Blocks, pool: &Pool) {
        let parent = blocks.newest_executed();
        let round = blocks.round().max(parent.round + 1);
        let is_next = round > self.drafting.cut && self.rules.leader(round) == self.id();
        let begun =
            self.drafting.draft.take().filter(|it| (it.ahead.round, it.ahead.parent) == (round, parent));
        // A justified block that has yet to be executed will be the parent.
        let is_highest = parent.round >= blocks.certificates().justified_round();
        let is_of_use = !cx.chain.rules().has_lanes()
            && is_next
            && is_highest
            && (self.may_spread() || !pool.is_crowded());
        let Some(header) = blocks.header(parent).filter(|_| is_of_use) else { return };
        let beat = cx.chain.beat_at(cx.now).max(cx.chain.beat_of(Some(header)) + 1);
        // L3 dates a block no earlier than by the slot before.
        let begun = begun.filter(|it| cx.chain.slot_of(it.ahead.beat) + 1 >= cx.chain.slot_of(beat));
        self.drafting.draft = blocks.start_child(&cx.chain, parent, beat).map(|execution| {
            let begun = begun.filter(|it| !it.ahead.parts.is_empty() || it.execution.is_like(&execution));
            begun.unwrap_or(Draft { execution, ahead: Ahead { round, parent, beat, parts: Vec::new() } })
        });
    }

    /// Adds what has come to the pool meanwhile, and spreads it if that is worth a part.
    pub fn add_to_draft(&mut self, cx: &mut Context, blocks: &Blocks, pool: &Pool) {
        let may_spread = self.drafting.draft.is_some() && self.may_spread();
        let Drafting { draft: Some(Draft { execution, ahead }), added, spread, .. } = &mut self.drafting
        else {
            return;
        };
        let pause = if ahead.parts.is_empty() { STEP_INTERVAL } else { PART_INTERVAL };
        if cx.now.distance_to(*added) < cx.chain.duration_of(pause) {
            return;
        }
        *added = cx.now;
        // The block's beat will be no earlier than this.
        let parent_beat = cx.chain.beat_of(blocks.header(ahead.parent));
        let eve = cx.chain.eve_of(ahead.beat);
        let beat =
            cx.chain.beat_at(cx.now).min(eve + cx.chain.beats_per_slot()).max(parent_beat.max(eve) + 1);
        let lost_rounds = ahead.round.0.saturating_sub(ahead.parent.round.0 + 1);
        let room = self.speed.foresee(
            &cx.chain,
            lost_rounds,
            self.rules.links_are_slow(),
            cx.chain.room(parent_beat, beat),
        );
        let left = (room * 3 / 4).min(Ahead::MOST_BYTES).saturating_sub(execution.bytes_ahead());
        if left < LEAST_PART_BYTES {
            return;
        }
        execution.fill_ahead(pool, left.min(STEP_BYTES));

        let is_due = match ahead.parts.len() {
            0 => *spread < ahead.round && may_spread && !execution.is_trailing(),
            count => count + 1 < MOST_PARTS,
        };
        if is_due && let Some(part) = execution.take_part(LEAST_PART_BYTES) {
            let (name, shards) = shards::encode(&cx.chain, ahead.round, self.signer.id(), part);
            ahead.parts.push(name);
            *spread = ahead.round;
            cx.notify(Notice::Drafted(ahead.clone(), shards));
        }
    }
}
