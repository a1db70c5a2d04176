//! Reading eras back from the disk to answer audits, this node's own too.
//!
//! No answer comes from a reading that began before its request. One reading serves all who wait with the same audit.
//! Whoever was served longest ago goes first, so those who ask without end delay only each other.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Parameters, ValidatorId};

use super::History;
use super::stock::{covers, within};
use super::visits::MOST_ERAS;
use crate::chain::Blocks;
use crate::context::Context;
use crate::era::Era;
use crate::interface::{Recipients, Step};
use crate::message::{Audit, Message, Piece};
use crate::peers::Answer;
use crate::work::{Digest, Task};

/// In one slot it reads no more than so many full slots hold.
const PACE: usize = 8;

#[derive(Default)]
pub(super) struct Proving {
    waiting: BTreeMap<(ValidatorId, Era), Audit>,
    /// The number of the last reading that served each asker.
    served: BTreeMap<ValidatorId, u64>,
    readings: u64,
    reading: Option<Reading>,
    /// In this slot.
    pub read_bytes: usize,
}

struct Reading {
    audit: Audit,
    askers: BTreeSet<ValidatorId>,
    /// `None` while a worker has it.
    digest: Option<Digest>,
}

impl Proving {
    pub fn ask(&mut self, asker: ValidatorId, era: Era, audit: &Audit) {
        let is_read =
            self.reading.as_ref().is_some_and(|it| it.audit == *audit && it.askers.contains(&asker));
        let others = self.waiting.range((asker, era)..).take_while(|((it, _), _)| *it == asker).count()
            + self.waiting.range(..(asker, era)).rev().take_while(|((it, _), _)| *it == asker).count();
        if !is_read && others < MOST_ERAS {
            self.waiting.insert((asker, era), audit.clone());
        }
    }

    /// The askers' numbers may stand for others now.
    pub fn forget_askers(&mut self) {
        (self.waiting, self.served) = Default::default();
        self.reading.iter_mut().for_each(|reading| reading.askers.clear());
    }

    /// This node has every other turn, so that no peer can keep it from pruning.
    fn next(&mut self, me: ValidatorId) -> Option<Reading> {
        let place = |asker: &ValidatorId| match self.served.get(asker) {
            last if *asker == me && last != Some(&self.readings) => None,
            last => Some(last),
        };
        let audit = self.waiting.iter().min_by_key(|((asker, _), _)| place(asker))?.1.clone();
        let askers = self.waiting.extract_if(.., |_, other| *other == audit).map(|((asker, _), _)| asker);
        let askers = BTreeSet::from_iter(askers);
        self.readings += 1;
        self.served.extend(askers.iter().map(|&asker| (asker, self.readings)));
        Some(Reading { digest: Some(Digest::begin(&audit)), audit, askers })
    }
}

impl History {
    pub fn on_audit(&mut self, cx: &mut Context, blocks: &Blocks, from: ValidatorId, audit: &Audit) {
        if cx.peers.me().is_some()
            && cx.peers.may_answer(from, Answer::Audit)
            && let heights = audit.heights()
            && let Some(era) = heights.first().map(|run| Era::of(&cx.limits, run.start))
            && within(&heights, era.heights()) == heights
            && era.start() >= self.stock.floor()
            && self.holds_all(blocks, audit)
        {
            self.proving.ask(from, era, audit);
            self.read_on(cx, blocks);
        }
    }

    pub(super) fn read_on(&mut self, cx: &mut Context, blocks: &Blocks) {
        let slot_bytes = cx.chain.parameters().byte_scale() as usize * Parameters::V3.slot_bytes as usize;
        let Some(me) = cx.peers.me().filter(|_| self.proving.read_bytes < PACE * slot_bytes) else { return };
        if self.proving.reading.is_none() {
            self.proving.reading = self.proving.next(me);
        }
        if let Some(digest) = self.proving.reading.as_mut().and_then(|reading| reading.digest.take()) {
            cx.work(Task::Digest(blocks.store().clone(), digest));
        }
    }

    pub fn on_digested(&mut self, cx: &mut Context, blocks: &Blocks, digest: Option<Digest>) -> Step {
        self.proving.read_bytes += digest.as_ref().map_or(Digest::STEP_BYTES, |digest| digest.cost);
        match self.proving.reading.take().zip(digest) {
            Some((reading, digest)) if !digest.unread.is_empty() => {
                self.proving.reading = Some(Reading { digest: Some(digest), ..reading })
            }
            Some((Reading { audit, askers, .. }, digest)) if self.holds_all(blocks, &audit) => {
                let Some(me) = cx.peers.me() else { return Ok(()) };
                if askers.iter().any(|&asker| asker != me) {
                    self.stock.on_proved(cx, &audit.heights());
                    self.publish(cx);
                }
                let (audit, proof) = (audit.id(), Audit::proof(digest.hash, me));
                self.audits.on_digest(audit, digest.hash);
                for asker in askers.into_iter().filter(|&asker| asker != me) {
                    cx.send(Recipients::One(asker), Message::Pieces(vec![Piece::Audited { audit, proof }]));
                }
            }
            _ => self.take_stock(cx, blocks)?,
        }
        self.read_on(cx, blocks);
        Ok(())
    }

    fn holds_all(&self, blocks: &Blocks, audit: &Audit) -> bool {
        let held = self.stock.held_now(blocks.store());
        audit.heights().into_iter().all(|run| covers(&held, run))
    }
}
