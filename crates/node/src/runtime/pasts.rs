//! E13: a node that is epochs behind asks all its upstreams for their handovers, before it takes a block from any.
//!
//! Keys that have left can sign a second past. With the true handovers the node knows that their fork is spent, and closes
//! no epoch as they did. If its upstreams show two pasts, nothing tells it which is true, so it stops and says so.

use std::sync::{Arc, mpsc};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tessel_client::Upstream;
use tessel_protocol::{TrustedCheckpoint, Verified};
use tessel_replica::{Input, Way};
use tokio::task::spawn_blocking;

use super::alarm::Alarm;
use super::inbox::CoreInbox;
use crate::handle::Handle;

pub(super) struct Pasts {
    node: Handle,
    inbox: Arc<CoreInbox>,
    /// Handovers that contradict it do not count.
    checkpoint: Option<Verified<TrustedCheckpoint>>,
    /// What each upstream has shown so far, with its URL.
    shown: Mutex<Vec<(String, Way)>>,
    alarm: Alarm,
}

impl Pasts {
    pub fn new(
        node: Handle,
        inbox: Arc<CoreInbox>,
        checkpoint: Option<Verified<TrustedCheckpoint>>,
        alarm: Alarm,
    ) -> Self {
        Self { node, inbox, checkpoint, shown: Mutex::default(), alarm }
    }

    /// Asks one upstream in every slot while the node is epochs behind. It drops `first_turn` once that is over.
    pub async fn watch(self: Arc<Self>, upstream: Upstream, first_turn: mpsc::Sender<()>) {
        let (mut first_turn, mut way) = (Some(first_turn), self.node.way_on());
        while !self.node.is_halted() {
            let own = self.node.chain();
            if !self.node.is_epochs_behind() {
                if way.furthest().epoch().id() != own.epoch().id() {
                    way = self.node.way_on();
                }
            } else if let Err(error) = self.ask(&upstream, &mut way).await {
                tracing::debug!(upstream = upstream.url(), %error, "cannot follow its handovers");
            }
            drop(first_turn.take());
            tokio::time::sleep(own.slot_duration()).await;
        }
    }

    async fn ask(&self, upstream: &Upstream, way: &mut Way) -> Result<()> {
        loop {
            let (known, page) = (way.clone(), upstream.handovers(way.furthest().epoch().number).await?);
            if page.is_empty() {
                return Ok(());
            }
            let next = spawn_blocking(move || known.follow(page)).await??;
            let end = next.furthest();
            if end.epoch().slot() > end.slot_at(self.node.now()) + 1 {
                bail!("they are dated ahead of this node's clock");
            }
            let is_off = |it: &Verified<TrustedCheckpoint>| {
                !it.is_after(end, end.epoch().number.min(it.header.epoch()))
            };
            if self.checkpoint.as_ref().is_some_and(is_off) {
                bail!("they contradict the checkpoint");
            }
            *way = next;
            self.take(&upstream.url(), way);
        }
    }

    fn take(&self, url: &str, way: &Way) {
        let mut shown = self.shown.lock();
        shown.retain(|(other, _)| other != url);
        if let Some((other, epoch)) = shown.iter().find_map(|(url, it)| Some((url, it.second_past(way)?))) {
            return self.alarm.raise(format!(
                "the upstreams {other} and {url} show different chains from epoch {epoch} on, and keys that have left \
                 may have signed either: find out from people whom you trust which is true, and remove the other from \
                 `upstreams` or name a recent `checkpoint`"
            ));
        }
        shown.push((url.into(), way.clone()));
        self.inbox.push_own(Input::Way(way.clone().into()));
    }
}
