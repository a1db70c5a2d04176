//! S6: the one certificate of a closed epoch that neither a checkpoint nor the filling of its hole brings.
//!
//! A handover may end in trailing blocks. Nothing carries the certificate that justified the last of them, and feeds and
//! latecomers need it.

use tessel_protocol::{Chain, ValidatorId, Vote};

use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Recipients, Step};
use crate::message::{Message, Request};
use crate::notice::Notice;

/// How many handovers are looked at in a slot. Those with no trailing block cost no read.
const HANDOVERS_PER_SLOT: usize = 64;

#[derive(Default)]
pub(super) struct Inherited {
    /// No earlier epoch lacks it.
    epoch: u32,
    /// What has been asked for, of that epoch.
    wanted: Option<Vote>,
}

impl Inherited {
    /// Asks one peer for the first that is missing.
    pub fn ask(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        self.wanted = None;
        for handover in blocks.store().handovers(self.epoch).take(HANDOVERS_PER_SLOT) {
            let last = handover.finality.last();
            if last.is_trailing() && blocks.store().justification(last)?.is_none() {
                self.wanted = Some(last.link());
                let request = Request::Poll { after: last.round + 1, bodies_after: None };
                if let Some((chain, peer)) = cx.chain.in_epoch(self.epoch).zip(cx.some_peers(1).pop()) {
                    cx.send_in(chain.epoch().id(), Recipients::One(peer), Message::Ask(request));
                }
                break;
            }
            self.epoch += 1;
        }
        Ok(())
    }

    pub fn on_message(&mut self, cx: &mut Context, from: ValidatorId, chain: &Chain, message: &Message) {
        let wanted = self.wanted.filter(|_| chain.epoch().number == self.epoch);
        match message
            .certificates()
            .find(|it| Some(it.vote) == wanted && it.signers.count() >= chain.quorum())
            .map(|it| it.clone().verify(chain))
        {
            Some(Ok(certificate)) => {
                self.wanted = None;
                cx.notify(Notice::VerifiedOld { epoch: self.epoch, certificate });
            }
            Some(Err(_)) => cx.distrust(from),
            None => {}
        }
    }
}
