//! Two private branches that colluders show to validators, and what they do to keep that fork from being proved.
//!
//! The branches have a block in the same rounds, so neither side lacks a round. They may be dated far ahead, so that no
//! block is overdue. A stray block then takes their certificates' place in every status.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::{Rng, RngExt, seq::IndexedRandom};
use tessel_consensus::Signal;
use tessel_ledger::Draft;
use tessel_protocol::{Certificate, Header, Round, Vote, encode};
use tessel_replica::{Best, Message};

use super::branch::{Branch, empty_block};
use crate::sim::{Happening, Simulation};

const DAY_BEATS: u32 = 86_400;
/// Between two messages to a validator, so that they come in order and cost it little.
const PAUSE_MS: u64 = 10;

impl Branch {
    fn justified(&self, header: &Header) -> Result<Message> {
        let certificate = Certificate::clone(&*self.certify(header.link())?).into();
        Ok(Message::Justified { certificate, header: header.clone().into(), body: Some(Bytes::new()) })
    }

    fn finalized(&self, header: &Header) -> Result<Message> {
        let finalized =
            Some(Certificate::clone(&*self.certify(Vote::Finalize { target: header.checkpoint() })?));
        Ok(Message::Signal {
            signal: Signal::Certified,
            best: Some(Best { finalized, ..Best::default() }.into()),
        })
    }

    /// A child of `parent` in this round, so many beats later.
    fn child(&self, parent: &Header, round: Round, beats: u32) -> Result<Header> {
        let beat = parent.beat + beats;
        let executed = Draft::new(&self.state, &self.chain, self.chain.slot_of(beat)).finish();
        Ok(Header {
            round,
            beat,
            height: parent.height + 1,
            parent: parent.checkpoint(),
            parent_certificate: Some(Certificate::clone(&*self.certify(parent.link())?)),
            ..empty_block(parent, &executed)
        })
    }

    /// What each side is shown, in order. `first` is a round that nobody has reached.
    fn deceptions(&self, rng: &mut impl Rng, first: Round) -> Result<[Vec<Message>; 2]> {
        let base = self.tip.as_deref().context("nothing was final before the strays")?;
        let mut pick = |choices: &[u32]| choices.choose(rng).copied().unwrap_or(1);
        let (length, ahead, distance) =
            (pick(&[2, 5, 12, 20]), pick(&[0, DAY_BEATS]), pick(&[4, 100, 10_000]));
        // Its parent's link spans one round and is from nothing, so it conflicts with no other certificate.
        let round = first + length + distance;
        let nothing = Header { round: round - 2, ..base.clone() };
        let stray = self.child(&self.child(&nothing, round - 1, 1)?, round, 1)?;
        let mut shown = [Vec::new(), Vec::new()];
        for (side, messages) in (1..).zip(&mut shown) {
            let (mut tip, last_final) = (base.clone(), rng.random_range(0..length));
            for place in 0..length {
                tip = self.child(&tip, first + place, if place == 0 { ahead + side } else { 1 })?;
                messages.push(self.justified(&tip)?);
                messages.extend((place == last_final).then(|| self.finalized(&tip)).transpose()?);
            }
            if rng.random_ratio(7, 8) {
                messages.extend([self.justified(&stray)?, self.finalized(&stray)?]);
            }
        }
        Ok(shown)
    }
}

impl Simulation<'_> {
    pub(in crate::sim) fn show_strays(&mut self) {
        let plan = Arc::clone(&self.plan);
        let running = self.nodes.iter().flatten().filter_map(|node| node.process.as_ref());
        let first = running.map(|process| process.machine.status().round).max().unwrap_or(Round(0)) + 1;
        let (Some(strays), Some(branch)) = (&plan.strays, &self.exchanges.branch) else { return };
        let Some(from) = plan.ids().find(|&id| branch.is_served_by(id)) else { return };
        let shown = branch.deceptions(&mut self.exchanges.rng, first).expect("a quorum can forge any branch");
        for (side, messages) in strays.sides.iter().zip(shown) {
            for (place, message) in (0..).zip(messages) {
                let (at, bytes) = (self.now() + place * PAUSE_MS, encode(&message).len() as u32);
                let message = Arc::new(message);
                for to in side.iter().map(|validator| validator.0.into()) {
                    self.schedule(at, Happening::Arrival { to, from, message: Arc::clone(&message), bytes });
                }
            }
        }
    }
}
