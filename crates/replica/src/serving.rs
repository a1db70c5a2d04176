//! Whose request is answered from the store next.
//!
//! Each peer has one place in the queue for a poll and one for anything else, and the peer that was
//! served longest ago goes first. So those who ask without pause wait behind those who do not.

use std::collections::BTreeMap;

use tessel_protocol::{Checkpoint, ValidatorId};

use crate::work::Task;
use crate::work::is_in_bounds;
use crate::{ChainRequest, Message, Recipients, Replica, Request};

const ANSWERS_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Serving {
    polls: BTreeMap<ValidatorId, Request>,
    others: BTreeMap<ValidatorId, Request>,
    /// How many answers have been begun, and what that count was at each peer's last one.
    turns: u64,
    last_turn: BTreeMap<ValidatorId, u64>,
    under_way: usize,
}

impl Serving {
    /// A newer request takes the place of an older one.
    fn push(&mut self, peer: ValidatorId, request: Request) {
        let queue = if matches!(request, Request::Chain(_)) { &mut self.polls } else { &mut self.others };
        queue.insert(peer, request);
    }

    fn begin_next(&mut self) -> Option<(ValidatorId, Request)> {
        if self.under_way == ANSWERS_AT_ONCE {
            return None;
        }
        // A piece goes before a poll, since a poll is soon repeated elsewhere.
        let waiting = self.others.keys().chain(self.polls.keys());
        let peer = *waiting.min_by_key(|peer| self.last_turn.get(peer))?;
        let request = self.others.remove(&peer).or_else(|| self.polls.remove(&peer))?;
        self.under_way += 1;
        self.turns += 1;
        self.last_turn.insert(peer, self.turns);
        Some((peer, request))
    }
}

impl Replica {
    pub(crate) fn serve_later(&mut self, to: ValidatorId, request: &Request) {
        if is_in_bounds(request, &self.cx.limits)
            && !matches!(request, Request::Chain(request) if self.is_level_with(request))
        {
            self.serving.push(to, request.clone());
            self.serve_next();
        }
    }

    pub(crate) fn on_served(&mut self, to: ValidatorId, answer: Option<Message>) {
        if let Some(answer) = answer {
            self.cx.send(Recipients::One(to), answer);
        }
        self.serving.under_way -= 1;
        self.serve_next();
    }

    fn serve_next(&mut self) {
        if let Some((to, request)) = self.serving.begin_next() {
            self.cx.work(Task::Serve {
                to,
                store: self.blocks.store().clone(),
                limits: self.cx.limits,
                request,
            });
        }
    }

    /// Whether the store has nothing for this peer, as far as can be told without reading it.
    fn is_level_with(&self, request: &ChainRequest) -> bool {
        let head = self.blocks.head();
        let holds_head = request.held.contains(&head);
        // A block that this node voted for and gave up on is gone from memory, but not from the store.
        let may_have = |block: Checkpoint| self.blocks.is_kept(block) || block.slot + 2 < self.cx.slot();
        request.anchored >= self.blocks.anchor().checkpoint.slot
            && request.bodies_after.is_none_or(|after| after >= self.blocks.reported().height() || holds_head)
            && (head.slot <= request.anchored || holds_head)
            && !request.toward.is_some_and(may_have)
    }
}
