//! E9: owners' orders and candidates' answers that no final block holds yet.
//!
//! There is one for each owner and each candidate, and only such as the last final block would allow next. Signatures are
//! checked after that, so a peer pays for each check with a funded escrow, or with its trust.

use tessel_protocol::{Operation, SeatAction, SeatRequest, Slot, ValidatorId, Verified};

use super::Footing;
use crate::context::Context;

const MOST_REQUESTS: usize = 256;
/// These take no deposit, so they must not crowd the others out.
const MOST_WITHDRAWALS: usize = 64;
/// With more, anyone could make every proposal take two datagrams.
const WITHDRAWALS_PER_BLOCK: usize = 2;
/// A peer's is held for so long, since it sends it to other leaders in each slot.
const HELD_SLOTS: u32 = 3;

struct Held {
    request: Verified<SeatRequest>,
    /// When a peer last sent it. `None` for one that this node must pass on.
    heard: Option<Slot>,
    /// It is yet to be passed on for the first time.
    is_new: bool,
}

/// Oldest first, but for the withdrawals, which are last.
#[derive(Default)]
pub(super) struct Requests(Vec<Held>);

fn is_withdrawal(request: &SeatRequest) -> bool {
    matches!(request, SeatRequest::Order { order, .. } if matches!(order.action, SeatAction::Withdraw { .. }))
}

fn are_rivals(first: &SeatRequest, second: &SeatRequest) -> bool {
    match (first, second) {
        (SeatRequest::Order { order: a, .. }, SeatRequest::Order { order: b, .. }) => a.owner == b.owner,
        (SeatRequest::Ready { vote_key: a, .. }, SeatRequest::Ready { vote_key: b, .. }) => a == b,
        _ => false,
    }
}

impl Requests {
    /// A client's takes the place of any rival, and its turn. Otherwise followers of each other would swap two for ever.
    pub fn on_own(&mut self, request: Verified<SeatRequest>) {
        match self.0.iter().position(|it| are_rivals(&it.request, &request)) {
            Some(at) if self.0[at].heard.is_none() && self.0[at].request == request => {}
            rival => {
                let is_new =
                    rival.map(|at| self.0.remove(at)).is_none_or(|it| it.is_new || it.heard.is_some());
                if self.has_room(&request) {
                    self.insert(Held { request, heard: None, is_new });
                }
            }
        }
    }

    pub fn has_news(&self) -> bool {
        self.0.iter().any(|it| it.is_new)
    }

    pub fn on_peers(
        &mut self,
        cx: &mut Context,
        footing: &Footing,
        from: ValidatorId,
        request: &SeatRequest,
    ) {
        self.0.retain(|it| !are_rivals(&it.request, request) || footing.allows(&it.request));
        if let Some(held) = self.0.iter_mut().find(|it| are_rivals(&it.request, request)) {
            held.heard = held.heard.and(Some(cx.turn()));
        } else if self.has_room(request) && footing.allows(request) {
            match request.clone().verify(&footing.chain, &footing.registry) {
                Ok(request) => self.insert(Held { request, heard: Some(cx.turn()), is_new: false }),
                Err(_) => cx.distrust(from),
            }
        }
    }

    fn has_room(&self, request: &SeatRequest) -> bool {
        self.0.len() < if is_withdrawal(request) { MOST_WITHDRAWALS } else { MOST_REQUESTS }
    }

    fn insert(&mut self, held: Held) {
        self.0.push(held);
        self.0.sort_by_key(|it| is_withdrawal(&it.request));
    }

    pub fn drop_spent(&mut self, cx: &Context, footing: &Footing) {
        let is_fresh = |it: &Held| it.heard.is_none_or(|slot| slot.0.abs_diff(cx.turn().0) <= HELD_SLOTS);
        self.0.retain(|it| is_fresh(it) && footing.allows(&it.request));
    }

    /// The first of this node's own, or only of the new ones.
    pub fn pass_on(&mut self, are_all_due: bool) -> Vec<Verified<SeatRequest>> {
        let due = self
            .0
            .iter_mut()
            .filter(|it| it.heard.is_none())
            .filter_map(|it| (std::mem::take(&mut it.is_new) || are_all_due).then(|| it.request.clone()));
        let mut due = Vec::from_iter(due);
        due.truncate(Operation::MOST_PER_BODY);
        due
    }

    pub fn operations(&self) -> impl Iterator<Item = Operation> {
        let others = self.0.partition_point(|it| !is_withdrawal(&it.request));
        self.0.iter().take(others + WITHDRAWALS_PER_BLOCK).map(|it| Operation::Request(it.request.shared()))
    }
}
