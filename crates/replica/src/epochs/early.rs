//! Messages of the next epoch. Its first leader may have synced the handover a moment before this node.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_protocol::ValidatorId;

use crate::context::Context;
use crate::message::Message;

/// Shared out evenly in each slot, so that no peer can crowd out another. It is room for a whole block's.
const SHARED_SHARD_BYTES: usize = 16 << 20;
/// What each peer may have kept in a slot besides. A few rounds take a tenth of it.
const OTHER_BYTES: usize = 30_000;
/// Roughly what a message takes in memory besides its content.
const ENTRY_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Early {
    /// Those of the last slot, and of this one.
    messages: [Vec<(ValidatorId, Arc<Message>)>; 2],
    /// What each peer has sent in this slot, of shards and of all else.
    bytes: BTreeMap<(ValidatorId, bool), usize>,
}

impl Early {
    pub fn keep(&mut self, cx: &Context, from: ValidatorId, message: Arc<Message>) {
        let is_shard = matches!(message.bare(), Message::Shard(_));
        let room = if is_shard { SHARED_SHARD_BYTES / cx.peers.others().max(1) } else { OTHER_BYTES };
        let bytes = self.bytes.entry((from, is_shard)).or_default();
        *bytes += ENTRY_BYTES + borsh::object_length(&*message).unwrap_or(room);
        if *bytes <= room {
            self.messages[1].push((from, message));
        }
    }

    pub fn age(&mut self) {
        self.messages = [std::mem::take(&mut self.messages[1]), Vec::new()];
        self.bytes.clear();
    }

    pub fn take(&mut self) -> Vec<(ValidatorId, Arc<Message>)> {
        std::mem::take(self).messages.concat()
    }
}
