//! L18: whether the incumbent has left a transfer unpaid for too long.
//!
//! A batch is owed from when it is held, if that is early in its life, until a final block has emptied it. It falls due after
//! the patience, or sooner if blocks are quick: a batch that is taken only as it expires leaves no time for a wallet's later
//! nonces. It counts only if one transfer in it could run both when the incumbent was told of it and when it fell due, so
//! a packer cannot frame the incumbent with junk. Transfers are looked at only in a batch that has fallen due.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessel_consensus::Consensus;
use tessel_lanes::{BatchId, Bounds, Held, Input, Report};
use tessel_ledger::State;
use tessel_protocol::{Height, Term, Time};

use crate::chain::Blocks;
use crate::context::Context;
use crate::notice::Notice;

/// A batch that no block has taken is named after this part of the patience, with all that have waited two thirds as long.
const NAMING_PART: u32 = 6;
/// A packer's head may be so many blocks ahead of this validator's.
const AHEAD_BLOCKS: u32 = 2;
/// It must have come in this part of its life, and falls due once final blocks have gone on for the rest.
const EARLY_PART: u32 = 3;
/// Nothing is owed by an incumbent whose blocks are full, and take this part of what the chain allows.
const BUSY_PART: u128 = 5;

#[derive(Default)]
pub struct Debts {
    tenure: Option<(Term, Time)>,
    unpaid: BTreeMap<BatchId, Held>,
    /// Oldest first. Some may be paid.
    unnamed: VecDeque<Debt>,
    /// The same, with the final state of when each was named.
    named: VecDeque<(Debt, State)>,
    /// When the bodies of the last patience became final, and their lengths.
    paid: VecDeque<(Time, usize)>,
    is_overdue: bool,
    deadline: Option<Time>,
}

struct Debt {
    id: BatchId,
    since: Time,
    due_height: Height,
}

impl Debts {
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    pub fn deadline(&self) -> Option<Time> {
        self.deadline
    }

    pub fn on_report(&mut self, cx: &Context, blocks: &Blocks, report: &Report) {
        self.add(cx, blocks, report.held.iter());
        if !report.convicted.is_empty() {
            self.unpaid.retain(|id, _| !report.convicted.contains(&id.packer));
        }
    }

    fn add<'a>(&mut self, cx: &Context, blocks: &Blocks, batches: impl Iterator<Item = &'a Held>) {
        let head = blocks.header(blocks.head()).map_or(Height(0), |header| header.height);
        let life = Bounds::of(&cx.chain).lifetime;
        let early = life / EARLY_PART;
        let is_early = |held: &&Held| held.height <= head + AHEAD_BLOCKS && head <= held.height + early;
        for held in batches.filter(|_| self.tenure.is_some()).filter(is_early) {
            self.unpaid.insert(held.id, held.clone());
            self.unnamed.push_back(Debt { id: held.id, since: cx.now, due_height: head + (life - early) });
        }
    }

    pub fn on_final(&mut self, cx: &Context, emptied: &[BatchId], bytes: usize) {
        emptied.iter().for_each(|id| _ = self.unpaid.remove(id));
        self.paid.extend(cx.chain.has_incumbents().then_some((cx.now, bytes)));
    }

    /// `is_excused` says that this validator is behind, or short of processors, as the incumbent may be too.
    pub fn review(&mut self, cx: &mut Context, blocks: &Blocks, rules: &Consensus, is_excused: bool) {
        let (tenure, patience) = (rules.tenure().filter(|_| !is_excused), rules.patience());
        if tenure != self.tenure {
            *self = Self { tenure, paid: std::mem::take(&mut self.paid), ..Self::default() };
            self.add(cx, blocks, cx.shelf.batches());
        }
        self.name(cx, blocks, rules, patience / NAMING_PART);
        while self.paid.pop_front_if(|(at, _)| *at + patience < cx.now).is_some() {}
        let is_due = |it: &Debt| it.since + patience <= cx.now || it.due_height <= blocks.root().height();
        while let Some((debt, then)) =
            self.named.pop_front_if(|(it, _)| is_due(it) || !self.unpaid.contains_key(&it.id))
        {
            let runs =
                |held: Held| held.batch.runs_on_both([blocks.root_state(), &then], &cx.chain, cx.slot());
            let held = self.unpaid.remove(&debt.id);
            self.is_overdue =
                self.is_overdue || held.filter(|_| !self.is_busy(cx, patience)).is_some_and(runs);
        }
        let naming = self.unnamed.front().map(|it| it.since + patience / NAMING_PART);
        self.deadline = self.named.front().map(|(it, _)| it.since + patience).into_iter().chain(naming).min();
    }

    fn name(&mut self, cx: &mut Context, blocks: &Blocks, rules: &Consensus, wait: Duration) {
        if self.unnamed.front().is_none_or(|it| cx.now < it.since + wait) {
            return;
        }
        let (taken, mut batches) = (cx.shelf.emptied(), Vec::new());
        while let Some(debt) = self.unnamed.pop_front_if(|it| it.since + wait * 2 / 3 <= cx.now) {
            batches.extend(Some(debt.id).filter(|id| self.unpaid.contains_key(id) && !taken.contains(id)));
            self.named.push_back((debt, blocks.root_state().clone()));
        }
        let to = rules.leader(rules.round());
        if !batches.is_empty() && Some(to) != cx.peers.me() {
            cx.notify(Notice::ForLanes(Input::Name { batches, to }));
        }
    }

    fn is_busy(&self, cx: &Context, patience: Duration) -> bool {
        let allowed =
            cx.chain.slot_body_bytes() as u128 * patience.as_millis() / u128::from(cx.chain.slot_ms());
        let full =
            self.paid.iter().map(|&(_, bytes)| bytes).filter(|&bytes| !Bounds::had_room(&cx.chain, bytes));
        full.sum::<usize>() as u128 >= allowed / BUSY_PART
    }
}
