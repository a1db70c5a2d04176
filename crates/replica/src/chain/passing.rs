//! L7: small blocks travel with whatever builds on them.
//!
//! A hostile proposer can keep a justified block from a third of the validators. Fetching it would
//! take them a round trip that a strong slot does not have, so a timeout and a proposal are each
//! preceded by the unfinalized blocks that they rest on, as far as those fit a datagram each.

use std::sync::Arc;

use tessel_consensus::Size;
use tessel_network::shards::Part;
use tessel_protocol::{Body, Certificate, Checkpoint, Header, ValidatorId};

use super::intake::verify;
use super::{Block, Blocks, Place};
use crate::context::Context;
use crate::interface::{Fault, Step};
use crate::message::{INLINE_BYTES, MAX_PASSED_BLOCKS, Message, size_of};
use crate::notice::Notice;

impl Blocks {
    /// A justified block and its parent, unless they are final. A full block goes without its body.
    pub fn passed(&self, tip: Checkpoint) -> Option<Message> {
        let unfinalized = self.ancestry(tip).take_while(|block| block.place == Place::Justified);
        let small_body = |block: &Block| block.body().filter(|_| size_of(&block.header) == Size::Small);
        let pack = |block: &Block| (Header::clone(&block.header), small_body(block));
        let blocks: Vec<_> = unfinalized.take(MAX_PASSED_BLOCKS).map(pack).collect();
        let certificate = self.certificates.get(&blocks.first()?.0.link())?;
        Some(Message::Passed { certificate: Certificate::clone(certificate).into(), blocks })
    }

    /// Takes blocks, newest first, of which `certificate` justifies the first.
    pub fn on_passed(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        certificate: &Certificate,
        blocks: &[(Header, Option<Body>)],
    ) -> Step {
        let anchored = self.anchor.checkpoint.slot;
        if certificate.vote.target().slot <= anchored
            || !(self.certificates.knows(&certificate.vote)? || self.take(cx, from, certificate)?)
        {
            return Ok(());
        }
        for (header, body) in blocks.iter().take(MAX_PASSED_BLOCKS) {
            let link = header.link();
            if header.slot <= anchored || self.certificates.get(&link).is_none() {
                break;
            }
            let is_news = self.get(&link.target()).is_none();
            if is_news
                && !(header.is_well_formed(&cx.chain)
                    && self.unverified_copy(header).map_or(Ok(true), |copy| self.take(cx, from, copy))?)
            {
                break;
            }
            let block = self.insert(Arc::new(header.clone()));
            if block.is_whole() && !is_news {
                continue;
            }
            cx.notify(Notice::Changed);
            let parts = body.iter().flatten().take(header.parts.len());
            for bytes in parts.filter(|bytes| (1..=INLINE_BYTES).contains(&bytes.len())) {
                block.fill(&Part::new(bytes.clone()));
            }
            if !block.is_whole() {
                cx.notify(Notice::Holder { peer: from, is_news });
            }
        }
        Ok(())
    }

    /// Verifies a peer's certificate and accepts it. Says whether it was good.
    fn take(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        certificate: &Certificate,
    ) -> Result<bool, Fault> {
        let Some(verified) = verify(cx, from, certificate) else { return Ok(false) };
        self.accept(cx, verified).map(|()| true)
    }
}
