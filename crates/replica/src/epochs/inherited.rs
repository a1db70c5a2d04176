//! S6: the one certificate of a closed epoch that a checkpoint may lack, and that the filling of its hole does not bring.
//!
//! A handover may end in trailing blocks. No header carries the certificate that justified the last of them, and feeds
//! and latecomers need it.

use std::collections::VecDeque;

use tessel_protocol::{Chain, Round, ValidatorId, Vote};

use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Recipients, Step};
use crate::message::{Message, Request};
use crate::notice::Notice;

/// How many handovers are looked at in a slot. Those with no trailing block cost no read.
const HANDOVERS_PER_SLOT: usize = 64;
/// How many certificates are asked for in a slot.
const ASKED_PER_SLOT: usize = 8;

#[derive(Default)]
pub(super) struct Inherited {
    /// The first epoch that has not been looked at.
    epoch: u32,
    /// What earlier ones lack. They take turns, since no peer may have a given one.
    wanted: VecDeque<(u32, Vote)>,
}

/// What to ask in a closed epoch, for the certificate that justified its last trailing block.
pub fn request_for_justification(last: Round) -> Request {
    Request::Poll { after: last + 1, bodies_after: None }
}

impl Inherited {
    pub fn ask(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        for handover in blocks.store().handovers(self.epoch).take(HANDOVERS_PER_SLOT) {
            let last = handover.finality.last();
            if last.is_trailing() && blocks.store().justification(last)?.is_none() {
                self.wanted.push_back((self.epoch, last.link()));
            }
            self.epoch += 1;
        }
        let due = self.wanted.len().min(ASKED_PER_SLOT);
        for (epoch, link) in self.wanted.range(..due) {
            if let Some((chain, peer)) = cx.chain.in_epoch(*epoch).zip(cx.some_peers(1).pop()) {
                let request = request_for_justification(link.target().round);
                cx.send_in(chain.epoch().id(), Recipients::One(peer), Message::Ask(request));
            }
        }
        self.wanted.rotate_left(due);
        Ok(())
    }

    pub fn on_message(&mut self, cx: &mut Context, from: ValidatorId, chain: &Chain, message: &Message) {
        let epoch = chain.epoch().number;
        let wanted = self.wanted.iter().find(|(its, _)| *its == epoch).map(|&(_, link)| link);
        match message
            .certificates()
            .find(|it| Some(it.vote) == wanted && it.signers.count() >= chain.quorum())
            .map(|it| it.clone().verify(chain))
        {
            Some(Ok(certificate)) => {
                self.wanted.retain(|(its, _)| *its != epoch);
                cx.notify(Notice::VerifiedOld { epoch, certificate });
            }
            Some(Err(_)) => cx.distrust(from),
            None => {}
        }
    }
}
