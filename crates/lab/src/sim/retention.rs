//! Holds honest nodes to what `docs/protocol/wire.md` lets them keep of an attacker's messages.
//!
//! A node gets a copy of its own of each, so whatever of that copy is still alive, the node keeps.
//! What the node copies out of a message is not seen.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tessel_protocol::ValidatorId;
use tessel_replica::{Best, Input, Message, PeerStatus};

use super::{Place, Simulation};
use crate::record::Fact;

/// A node copies what it needs of a message, but for a shard that it relays. This is room for one
/// slot's replies, had it kept them.
const MOST_KEPT_BYTES: usize = 64_000;

/// What one process may still hold, by sender.
#[derive(Default)]
pub struct Retention(BTreeMap<ValidatorId, Vec<Loan>>);

struct Loan {
    message: Weak<Message>,
    /// The message's certificates can be kept without it.
    best: Weak<Best>,
    bytes: usize,
}

impl Retention {
    /// Replaces a message by a watched copy. Describes the excess, if its sender's earlier ones are too much.
    pub fn lend(&mut self, from: ValidatorId, message: &mut Arc<Message>) -> Option<String> {
        let mut copy = Message::clone(message);
        if matches!(copy.bare(), Message::Shard(_)) {
            return None;
        }
        let best = match &mut copy {
            Message::Signal { best: Some(best), .. } | Message::Status(PeerStatus { best, .. }) => {
                *best = Arc::new(Best::clone(best));
                Arc::downgrade(best)
            }
            _ => Weak::new(),
        };
        let loans = self.0.entry(from).or_default();
        loans.retain(|loan| loan.message.strong_count() + loan.best.strong_count() > 0);
        let kept: usize = loans.iter().map(|loan| loan.bytes).sum();
        let bytes = borsh::object_length(&copy).ok()?;
        *message = Arc::new(copy);
        loans.push(Loan { message: Arc::downgrade(message), best, bytes });
        (kept > MOST_KEPT_BYTES).then(|| {
            loans.clear();
            format!("it keeps {kept} bytes of peer {from}'s messages, which is over {MOST_KEPT_BYTES}")
        })
    }
}

impl Simulation<'_> {
    /// Watches an input, if it is an attacker's message for an honest node that runs.
    pub(super) fn watch_retention(&mut self, at: Place, input: &mut Input) {
        let Input::Message { from, message } = input else { return };
        let Some(node) = self.nodes[at as usize].as_deref_mut() else { return };
        let Some(process) = node.process.as_mut() else { return };
        let me = node.instance.validator;
        if !self.plan.is_honest(*from)
            && self.plan.is_honest(me)
            && let Some(words) = process.retention.lend(*from, message)
        {
            self.note(me, Fact::Overspent(words));
        }
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::Round;
    use tessel_replica::Request;

    use super::*;

    #[test]
    fn only_what_is_still_held_counts() {
        let body = tessel_network::shards::commit(tessel_protocol::Rules::V4, &[0; 8]);
        let long = Message::Ask(Request::Shards { round: Round(1), body, indices: vec![0; 20_000], most: 1 });
        let reports = |keeps: bool| {
            let (mut retention, mut kept) = (Retention::default(), Vec::new());
            let is_reported = |_: &u8| {
                let mut message = Arc::new(long.clone());
                let excess = retention.lend(ValidatorId(1), &mut message);
                kept.extend(keeps.then_some(message));
                excess.is_some()
            };
            (0..3).filter(is_reported).count()
        };
        assert_eq!((reports(false), reports(true)), (0, 1));
    }
}
