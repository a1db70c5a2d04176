//! Shards: handing out this validator's own, relaying its share of others', and putting parts together.

use std::sync::Arc;
use std::time::Duration;

use tessel_network::shards::{self, Part, Shard};
use tessel_protocol::{PartRef, Slot, ValidatorId};

use super::{Dissemination, Outlook};
use crate::context::Context;
use crate::message::Message;
use crate::notice::Notice;
use crate::work::Task;

impl Dissemination {
    /// Gives each shard of this validator's own part to its relay.
    pub fn hand_out(&mut self, cx: &mut Context, shards: Vec<(ValidatorId, Shard)>) {
        let (mine, others): (Vec<_>, Vec<_>) = shards.into_iter().partition(|(relay, _)| *relay == self.me);
        for (relay, shard) in others.into_iter().chain(mine) {
            self.mending.send(cx, (relay != self.me).then_some(relay), Arc::new(Message::Shard(shard)));
        }
    }

    /// Starts gathering a part that its proposer has named. Its shards should start to come within `hop`.
    pub(super) fn gather(
        &mut self,
        cx: &mut Context,
        slot: Slot,
        proposer: ValidatorId,
        name: PartRef,
        hop: Duration,
    ) {
        match self.assembler.want(slot, name) {
            Some(gathered) => cx.work(Task::Rebuild { slot, gathered }),
            None if self.assembler.held(slot, &name) < shards::needed(&name) => {
                self.mending.expect(slot, proposer, name, cx.now + hop);
            }
            None => {}
        }
    }

    /// Takes a [`Message::Shard`]. The message is what gets relayed.
    pub fn on_shard(
        &mut self,
        cx: &mut Context,
        outlook: Outlook,
        from: ValidatorId,
        message: &Arc<Message>,
    ) {
        let Message::Shard(shard) = &**message else { return };
        if !outlook.welcomes(cx, shard.slot, shard.proposer) {
            return;
        }
        let received = self.assembler.receive(from, shard);
        if received.invalid {
            return cx.distrust(from);
        }
        if received.relay {
            self.mending.send(cx, None, Arc::clone(message));
        }
        let last_due = self.mending.hear(from, shard, cx.now);
        if let Some(gathered) = received.gathered {
            self.mending.forget(shard.slot, shard.part);
            cx.work(Task::Rebuild { slot: shard.slot, gathered });
        }
        self.repairs.put_off(cx, shard.slot, last_due);
    }

    /// A part is whole, by whatever way it came.
    pub fn on_part(&mut self, cx: &mut Context, slot: Slot, part: Part) {
        self.mending.forget(slot, part.name());
        self.previews.fill(slot, &part);
        cx.notify(Notice::Part { slot, part });
    }
}
