//! A follower's link to the nodes that it follows, over their public API.

mod ways;

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use tessel_client::Upstream;
use tessel_protocol::{Chain, Evidence, SignedTransfer, ValidatorId, encode};
use tessel_replica::{Input, MAX_ANSWER_BYTES, MAX_CALLS, Message, Question, Recipients, Request, Source};
use tokio::runtime::Handle;

use self::ways::Ways;
use super::CoreInbox;
use super::inbox::Senders;
use crate::config::FollowerConfig;

/// The encoded messages whose calls are under way. The replica repeats a request without waiting for its
/// answer, which on a stream is of no use.
type UnderWay = Arc<Mutex<BTreeSet<Vec<u8>>>>;

/// Up to [`MAX_CALLS`] of each kind. The replica bounds its calls with transfers itself.
struct Calls {
    client: Upstream,
    pieces: UnderWay,
    /// Apart from other pieces, or a large state would keep out the headers for minutes.
    states: UnderWay,
    /// Apart from the rest of a state, since they are very many.
    runs: UnderWay,
    asks: UnderWay,
    offences: UnderWay,
}

pub(super) struct Upstreams {
    upstreams: Vec<Calls>,
    ways: Arc<Ways>,
    chain: Arc<Chain>,
    inbox: Arc<CoreInbox>,
    runtime: Handle,
}

impl Upstreams {
    pub fn new(
        config: &FollowerConfig,
        chain: Arc<Chain>,
        inbox: Arc<CoreInbox>,
        runtime: Handle,
    ) -> Result<Self> {
        let upstream = |url: &String| {
            let (client, (pieces, states, runs, asks, offences)) = (Upstream::new(url)?, Default::default());
            Ok(Calls { client, pieces, states, runs, asks, offences })
        };
        Ok(Self {
            upstreams: config.upstreams.iter().map(upstream).collect::<Result<_>>()?,
            ways: Ways::new(config.upstreams.len(), Arc::clone(&inbox)).into(),
            chain,
            inbox,
            runtime,
        })
    }

    pub fn clients(&self) -> Vec<Upstream> {
        self.upstreams.iter().map(|it| it.client.clone()).collect()
    }

    /// Keeps asking each upstream how it is.
    pub fn watch(&self, node: &crate::handle::Handle) {
        for (id, client) in (0..).map(ValidatorId).zip(self.clients()) {
            self.runtime.spawn(Arc::clone(&self.ways).watch(node.clone(), id, client));
        }
    }

    /// The replica has gone on to this epoch.
    pub fn enter(&mut self, chain: Chain) {
        self.chain = chain.into();
    }

    /// Carries out an [`Output::Forward`](tessel_replica::Output::Forward).
    pub fn forward(&self, to: ValidatorId, serial: u32, transfers: Vec<SignedTransfer>) {
        let Some(upstream) = self.upstreams.get(to.index()) else { return };
        let (client, inbox) = (upstream.client.clone(), Arc::clone(&self.inbox));
        self.runtime.spawn(async move {
            let taken = client.forward(&transfers).await;
            let taken =
                taken.inspect_err(|error| tracing::debug!(upstream = client.url(), %error, "no answer"));
            inbox.push_own(Input::Forwarded { serial, taken: taken.ok() });
        });
    }

    pub fn send(&self, to: Recipients, message: &Arc<Message>) {
        match to {
            Recipients::Everyone => {
                (0..self.upstreams.len() as u16).for_each(|to| self.call(ValidatorId(to), message))
            }
            Recipients::One(to) => self.call(to, message),
            Recipients::Some(list) => list.into_iter().for_each(|to| self.call(to, message)),
        }
    }

    fn call(&self, to: ValidatorId, message: &Arc<Message>) {
        let Some(upstream) = self.upstreams.get(to.index()) else { return };
        let calls = Arc::clone(match message.bare() {
            Message::Ask(Request::Pieces { source: Source::Runs { .. }, .. }) => &upstream.runs,
            Message::Ask(Request::Pieces { source, .. }) if source.state().is_some() => &upstream.states,
            Message::Ask(Request::Pieces { .. }) => &upstream.pieces,
            Message::Ask(_) => &upstream.asks,
            _ => &upstream.offences,
        });
        let encoded = encode(&**message);
        if calls.lock().len() >= MAX_CALLS || !calls.lock().insert(encoded.clone()) {
            return;
        }
        let (client, message) = (upstream.client.clone(), Arc::clone(message));
        let (chain, inbox) = (Arc::clone(&self.chain), Arc::clone(&self.inbox));
        self.runtime.spawn(async move {
            match exchange(&client, &chain, &message).await {
                Ok(answer) => drop(inbox.post(Senders::Upstreams, answer.map(|answer| (to, answer)))),
                Err(error) => tracing::debug!(upstream = client.url(), %error, "no answer"),
            }
            calls.lock().remove(&encoded);
        });
    }
}

/// Carries a message, and returns the encoded reply if there is one.
pub(super) async fn exchange(
    client: &Upstream,
    chain: &Chain,
    message: &Message,
) -> Result<Option<Bytes>, tessel_client::Error> {
    match message.bare() {
        _ if let Some(question) = Question::of(message) => {
            client.sync(question.encode(), MAX_ANSWER_BYTES).await
        }
        Message::Offence(offence)
            if let Some(chain) = chain.in_epoch(message.tag().map_or(0, |tag| tag.number)) =>
        {
            client.hand_in(&Evidence::of(offence.clone(), &chain)).await.map(|()| None)
        }
        Message::Seat(request) => client.pass_on(request).await.map(|()| None),
        _ => Ok(None),
    }
}

#[cfg(test)]
mod tests;
