//! A client of the feed. The production [`FeedReader`] judges every block. This file only makes the calls
//! that `tessel_client::Feed` would, for a caller that tries again after each error.

use anyhow::{Context, Result, ensure};
use tessel_client::{FeedReader, Verdict};
use tessel_ledger::Refusal;
use tessel_node::api::Rejection;
use tessel_protocol::{Cursor, Evidence, FeedBlock, Time, ValidatorId};
use tessel_replica::Phase;

use super::Turn;
use crate::sim::Simulation;

/// A node that brings no block for this long is left for the next.
const PATIENCE_SLOTS: u64 = 3;
/// A real feed that is behind gets this many blocks for a round trip.
const PAGE_BLOCKS: u32 = 100;

pub struct Feed {
    number: usize,
    reader: FeedReader,
    /// The place in the list of the node that is asked for blocks, and when it last brought one.
    serving: usize,
    since: Time,
    next_lookout: Time,
    fork: Option<Evidence>,
}

impl Feed {
    pub fn start(sim: &mut Simulation, number: usize) -> Box<Self> {
        let (now, reader) = (sim.now(), FeedReader::new(Cursor::genesis(&sim.chain)));
        sim.schedule_turn(now, number, Turn::Feed);
        Self { number, reader, serving: 0, since: now, next_lookout: now, fork: None }.into()
    }

    /// It goes on from its cursor, and from the evidence if it has stopped.
    pub fn restart(self) -> Box<Self> {
        Self { reader: FeedReader::new(self.reader.cursor().clone()), serving: 0, ..self }.into()
    }

    pub fn take_turn(&mut self, sim: &mut Simulation) -> Result<()> {
        let (now, nodes) = (sim.now(), sim.plan.exchanges[self.number].nodes.clone());
        if self.fork.is_none() && now >= self.next_lookout {
            self.next_lookout = now + sim.chain.slot_ms();
            let others = nodes.iter().filter(|&&node| node != nodes[self.serving]);
            let held = others.filter_map(|&node| sim.api(self.number, node)?.store.evidence().ok()?);
            self.fork =
                held.into_iter().find(|it| it.proves_fork(&sim.chain) && sim.epochs.verify(it).is_ok());
        }
        if self.fork.is_none() && !self.read_page(sim, nodes[self.serving])? {
            (self.serving, self.since, self.next_lookout) = ((self.serving + 1) % nodes.len(), now, now);
            self.reader.change_node();
        }
        let mut pause_ms = 2 * sim.draw_one_way_ms();
        if let Some(evidence) = &self.fork {
            sim.record.witnesses[self.number].proof.get_or_insert_with(|| (now, evidence.clone()));
            for charge in &evidence.charges {
                nodes.iter().for_each(|&node| {
                    sim.hand_in(self.number, node, evidence.epoch_number(), &charge.offence)
                });
            }
            pause_ms = sim.chain.slot_ms();
        }
        sim.schedule_turn(now + pause_ms, self.number, Turn::Feed);
        Ok(())
    }

    /// Takes a page if the node has a whole one, and otherwise one block. Says whether to stay with the node.
    fn read_page(&mut self, sim: &mut Simulation, node: ValidatorId) -> Result<bool> {
        let last = self.reader.wanted() + (PAGE_BLOCKS - 1);
        let has_page = sim.api(self.number, node).is_some_and(|api| api.desk.feed_block(last).is_ok());
        loop {
            let (wanted, stays) = (self.reader.wanted(), self.read(sim, node)?);
            let is_next = self.fork.is_none() && !self.reader.is_searching() && self.reader.wanted() > wanted;
            if !(stays && has_page && is_next && wanted < last) {
                return Ok(stays);
            }
        }
    }

    /// Asks a node for one block, and says whether to stay with it.
    fn read(&mut self, sim: &mut Simulation, node: ValidatorId) -> Result<bool> {
        let now = sim.now();
        let Some(answer) = self.ask(sim, node)? else { return Ok(false) };
        // Unlike a real client it takes each node's own handovers, so it has none of another branch.
        let epoch = answer.as_ref().map_or(0, |block| block.finality.header.epoch());
        let chain = sim.api(self.number, node).and_then(|api| sim.chain_of(api.store).in_epoch(epoch));
        let chain = chain.context("a node serves a block of an epoch that it has not reached")?;
        let (was_searching, witness) = (self.reader.is_searching(), &mut sim.record.witnesses[self.number]);
        let verdict = self.reader.offer(&chain, answer.as_ref());
        ensure!(
            verdict.is_ok() || !sim.plan.is_honest(node),
            "it refused validator {node}'s block: {verdict:?}"
        );
        let shown = answer.map(|block| (now, (&block.finality.header).into()));
        witness.shown.extend(shown);
        match verdict {
            Ok(Verdict::Next) => {
                witness.credited.extend(shown);
                self.since = now;
            }
            Ok(Verdict::Ask) => {}
            Ok(Verdict::Forked(evidence)) => {
                sim.tally.reach(if was_searching {
                    "feed proves a fork by a search"
                } else {
                    "feed proves a fork"
                });
                self.fork = Some(evidence);
            }
            Ok(Verdict::AskAnother) | Err(_) => return Ok(false),
        }
        Ok(self.reader.is_searching() || now < self.since + PATIENCE_SLOTS * sim.chain.slot_ms())
    }

    /// `None` for no answer or a refusal, and `Some(None)` if the node's chain is not that high.
    fn ask(&self, sim: &Simulation, node: ValidatorId) -> Result<Option<Option<FeedBlock>>> {
        let Some(api) = sim.api(self.number, node).filter(|api| api.phase != Phase::Halted) else {
            return Ok(None);
        };
        match api.desk.feed_block(self.reader.wanted()) {
            Ok(block) => Ok(Some(Some(block))),
            Err(Rejection::NotFound(_)) => Ok(api.phase.refusal().is_none().then_some(None)),
            Err(Rejection::Refused(Refusal::HistoryUnavailable)) => Ok(None),
            Err(_) if !sim.plan.is_honest(node) => Ok(None),
            Err(other) => anyhow::bail!("validator {node} could not serve its feed: {other}"),
        }
    }
}
