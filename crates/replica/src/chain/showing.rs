//! Showing a justified block to those who must build on it, or vote for its child.
//!
//! A hostile leader can keep its block from a third of the validators. On slow links there is no time to
//! fetch it after a skip. So a skip vote, and the proposal after a skip, each come with the head that they rest on.

use std::sync::Arc;

use bytes::Bytes;
use tessel_network::shards::Body;
use tessel_protocol::{Certificate, Checkpoint, Header, ValidatorId};

use super::intake::verify;
use super::{Blocks, Class, Place};
use crate::context::Context;
use crate::interface::{Fault, Step};
use crate::message::Message;
use crate::notice::Notice;

impl Blocks {
    /// A [`Message::Justified`] with this block, unless it is final.
    pub fn show(&self, checkpoint: Checkpoint) -> Option<Message> {
        let block = self.get(&checkpoint).filter(|block| block.place == Place::Justified)?;
        let certificate = Certificate::clone(self.certificates.get(&block.link())?).into();
        Some(Message::Justified {
            certificate,
            header: Header::clone(&block.header).into(),
            body: block.inline_body(),
        })
    }

    pub fn on_shown(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        certificate: &Certificate,
        header: &Header,
        body: Option<&Bytes>,
    ) -> Step {
        let link = header.link();
        if header.round <= self.anchor.checkpoint.round
            || certificate.vote != link
            || !(self.certificates.knows(&link)? || self.take(cx, from, certificate)?)
            || self.certificates.get(&link).is_none()
        {
            return Ok(());
        }
        let is_news = self.get(&link.target()).is_none();
        if is_news
            && !(header.is_well_formed(&cx.chain)
                && self.unverified_copy(header).map_or(Ok(true), |copy| self.take(cx, from, copy))?)
        {
            return Ok(());
        }
        let checkpoint = self.insert(Arc::new(header.clone()));
        let is_lacking = |blocks: &Self| blocks.tree.is(Class::Lacking, &checkpoint);
        let body = body
            .filter(|bytes| is_lacking(self) && header.body.is_inline() && bytes.len() == header.body.size());
        let filled = body.and_then(|bytes| {
            self.tree.update(checkpoint, |it| it.fill(&Body::new(cx.chain.rules(), bytes.clone())))
        });
        if filled == Some(true) || is_news {
            cx.notify(Notice::Changed);
        }
        if is_lacking(self) {
            cx.notify(Notice::Holder { peer: from, is_news });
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
