//! L7: small blocks travel with whatever builds on them.
//!
//! A hostile proposer can keep a justified block from a third of the validators. Fetching it would
//! take them a round trip that a strong slot does not have, so a report and a proposal are each
//! preceded by the unfinalized blocks that they rest on, as far as those fit a datagram each.

use std::sync::Arc;

use tessel_consensus::Size;
use tessel_network::shards::Part;
use tessel_protocol::{Body, Certificate, Checkpoint, Header, ValidatorId};

use crate::blocks::{Block, Place};
use crate::interface::Step;
use crate::message::{INLINE_BYTES, size_of};
use crate::{Message, Recipients, Replica};

/// Only the last pair of slots can be hidden for long, since nodes that are behind ask around.
const PASSED: usize = 2;

impl Replica {
    /// Sends a justified block and its parent, unless they are final. A full block goes without its body.
    pub(crate) fn pass_on(&mut self, tip: Checkpoint, to: Recipients) {
        let unfinalized = self.blocks.ancestry(tip).take_while(|(_, block)| block.place == Place::Justified);
        let small_body = |block: &Block| block.body().filter(|_| size_of(&block.header) == Size::Small);
        let pack = |(_, block): (_, &Block)| (Header::clone(&block.header), small_body(block));
        let blocks: Vec<_> = unfinalized.take(PASSED).map(pack).collect();
        if let Some(certificate) = blocks.first().and_then(|(header, _)| self.witness.get(&header.link())) {
            self.cx.send(to, Message::Passed { certificate: Certificate::clone(certificate).into(), blocks });
        }
    }

    /// Takes blocks, newest first, of which `certificate` justifies the first.
    pub(crate) fn on_passed(
        &mut self,
        from: ValidatorId,
        certificate: &Certificate,
        blocks: &[(Header, Option<Body>)],
    ) -> Step {
        if certificate.vote.target().slot <= self.blocks.anchor.checkpoint.slot {
            return Ok(());
        }
        if !self.witness.knows(&certificate.vote)? && !self.take_certificate(from, certificate)? {
            return Ok(());
        }
        for (header, body) in blocks.iter().take(PASSED) {
            let link = header.link();
            let checkpoint = link.target();
            if checkpoint.slot <= self.blocks.anchor.checkpoint.slot || self.witness.get(&link).is_none() {
                break;
            }
            let is_news = !self.blocks.tree.contains_key(&checkpoint);
            if is_news {
                if !header.is_well_formed(&self.cx.chain) || !self.take_parent_certificate(from, header)? {
                    break;
                }
                self.blocks.insert(checkpoint, Arc::new(header.clone()));
                self.stale = true;
            }
            if let Some(block) = self.blocks.tree.get_mut(&checkpoint).filter(|block| !block.is_whole()) {
                let parts = body.iter().flatten().take(header.parts.len());
                for part in parts.filter(|part| (1..=INLINE_BYTES).contains(&part.len())) {
                    block.fill(&Part::new(part.clone()));
                }
                self.stale = true;
                if !block.is_whole() {
                    self.catch_up.ask_first(from, is_news);
                }
            }
        }
        Ok(())
    }
}
