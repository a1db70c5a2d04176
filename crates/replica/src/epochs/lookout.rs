//! Looking for a fork at an upstream, which a host does in every slot whether or not the node has a seat.
//!
//! A key that sat down on one branch is a stranger on the other, so no datagram crosses between them. An upstream's API
//! answers anyone. All this reads only the store, and costs one empty answer unless the two nodes are in different epochs.

use std::sync::Arc;

use tessel_consensus::Signal;
use tessel_protocol::{Chain, Offence, Verified};
use tessel_store::{Store, StoreError};

use super::closed::offence_in;
use super::poll_after_closing;
use crate::message::{Message, Request};
use crate::tag::When;
use crate::work::{AtHand, of_tip, serve_peer};

/// What an upstream's answer leads to.
pub enum Lookout {
    /// Another call to the same upstream, in an earlier epoch than the last.
    Call(Arc<Message>),
    /// For [`Input::Offence`](crate::Input::Offence).
    Found { epoch: u32, offence: Verified<Offence> },
    /// What is said to be a fork in a later epoch. The host fetches the upstream's handovers for a [`Way`](crate::Way).
    Later { epoch: u32, offence: Offence },
}

impl Lookout {
    /// The first call of a slot: the fork that this node has halted on, or else a request for the upstream's.
    pub fn first_call(store: &Store, chain: &Chain) -> Result<Arc<Message>, StoreError> {
        let latest = &store.furthest(chain);
        let evidence = store.evidence()?.filter(|evidence| evidence.halts(latest));
        Ok(match evidence.and_then(|it| it.fork_to_show(latest)) {
            Some((fork, epoch)) => Arc::new(Message::Offence(fork)).tagged(epoch),
            None => Arc::new(Message::Ask(Request::Fork)).tagged(chain.epoch().id()),
        })
    }

    /// An upstream that does not have the epoch of the `call` answers with its status in one that it has. It is then
    /// polled in ever earlier ones, down to the last that the two share, where their certificates conflict.
    pub fn after(
        store: &Store,
        chain: &Chain,
        call: &Message,
        answer: &Message,
    ) -> Result<Option<Self>, StoreError> {
        let next = match When::of(chain, answer.tag()) {
            When::Present => return Self::found(store, chain, answer.bare()),
            When::Earlier(shared) if matches!(answer.bare(), Message::Status(_)) => Some(shared),
            When::Earlier(shared) => return Self::found(store, &shared, answer.bare()),
            When::Rival(number) => number.checked_sub(1).and_then(|before| chain.in_epoch(before)),
            When::Later(epoch) if let Message::Offence(offence) = answer.bare() => {
                return Ok(Some(Self::Later { epoch, offence: offence.clone() }));
            }
            When::Later(_) => None,
        };
        let earlier = next.filter(|next| call.tag().is_some_and(|last| next.epoch().number < last.number));
        Ok(earlier.and_then(|closed| Self::poll(store, &closed)))
    }

    fn poll(store: &Store, closed: &Chain) -> Option<Self> {
        Some(Self::Call(Arc::new(poll_after_closing(store, closed)?).tagged(closed.epoch().id())))
    }

    /// What a node whose key has left sends to a few validators in each slot: its fork, or else a poll.
    pub fn leavers_call(store: &Store, chain: &Chain) -> Result<Arc<Message>, StoreError> {
        let call = Self::first_call(store, chain)?;
        if matches!(call.bare(), Message::Offence(_)) {
            return Ok(call);
        }
        let after = store.anchored()?.map_or(chain.origin().round, |it| it.round);
        Ok(Arc::new(Message::Ask(Request::Poll { after, bodies_after: None })).tagged(chain.epoch().id()))
    }

    /// E7: what a node whose key has left makes of a validator's datagram. One that is behind, or on another branch, may
    /// know nobody else. It is shown how its epoch closed here, and served from the store. It gets no status, since
    /// that would count as a member's. An answer from a rival epoch brings a poll in the one before, and no other is answered.
    pub fn as_leaver(store: &Store, chain: &Chain, message: &Message) -> Result<Vec<Self>, StoreError> {
        let when = if message.is_of_an_epoch() { When::of(chain, message.tag()) } else { When::Present };
        if let (When::Rival(number), Message::Signal { signal: Signal::Certified, .. }) =
            (&when, message.bare())
        {
            let before = number.checked_sub(1).and_then(|before| chain.in_epoch(before));
            return Ok(Vec::from_iter(before.and_then(|closed| Self::poll(store, &closed))));
        }
        let (theirs, is_shared) = match when {
            When::Present => (chain.clone(), true),
            When::Earlier(closed) => (closed, true),
            When::Rival(number) | When::Later(number) => {
                (chain.in_epoch(number).unwrap_or_else(|| chain.clone()), false)
            }
        };
        let Message::Ask(request) = message.bare() else {
            return if is_shared {
                Self::found(store, &theirs, message.bare()).map(Vec::from_iter)
            } else {
                Ok(Vec::new())
            };
        };
        let store = &store.in_epoch(theirs.epoch().number);
        let answer = match request {
            Request::Poll { .. } | Request::Pieces { .. } | Request::Holding { .. } if is_shared => {
                serve_peer(store, chain, request, AtHand::Nothing)?.answer
            }
            Request::Poll { .. } | Request::Status { .. } => {
                let call = Self::first_call(store, chain)?;
                if matches!(call.bare(), Message::Offence(_)) {
                    return Ok(vec![Self::Call(call)]);
                }
                Some(Message::Signal { signal: Signal::Certified, best: Some(of_tip(store)?.into()) })
            }
            _ => None,
        };
        let answers = match answer {
            // All together would be too long for one message.
            Some(Message::Pieces(pieces)) => pieces.into_iter().map(|it| Message::Pieces(vec![it])).collect(),
            answer => Vec::from_iter(answer),
        };
        Ok(answers.into_iter().map(|it| Self::Call(Arc::new(it).tagged(theirs.epoch().id()))).collect())
    }

    fn found(store: &Store, chain: &Chain, answer: &Message) -> Result<Option<Self>, StoreError> {
        let verified = offence_in(store, chain, answer)?.and_then(|offence| offence.verify(chain).ok());
        Ok(verified.map(|offence| Self::Found { epoch: chain.epoch().number, offence }))
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{EpochId, Hash, Height, fixture};
    use tessel_store::MemoryFs;

    use super::*;
    use crate::testing::after_a_change;

    #[test]
    fn only_a_true_offence_of_this_branch_is_taken_from_an_upstream() {
        let chain = after_a_change(Height(1), 20);
        let store = Store::new(Arc::new(MemoryFs::default()), chain.id()).unwrap();
        let call = Lookout::first_call(&store, &chain).unwrap();
        let is_taken = |branches: [u8; 2], epoch: EpochId| {
            let [first, second] = branches.map(|it| fixture::quorum(&chain, fixture::justify(2, 3, it)));
            let answer = Arc::new(Message::Offence(Offence::votes(first, second))).tagged(epoch);
            matches!(
                Lookout::after(&store, &chain, &call, &answer).unwrap(),
                Some(Lookout::Found { epoch: 1, .. })
            )
        };
        let own = chain.epoch().id();
        assert!(is_taken([0, 1], own));
        assert!(!is_taken([0, 0], own));
        assert!(!is_taken([0, 1], EpochId { origin: Hash::ZERO, ..own }));
        assert!(!is_taken([0, 1], EpochId { number: 2, ..own }));
    }
}
