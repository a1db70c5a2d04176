//! Whom the replica talks to: the validators while its key has a seat, and otherwise its upstreams.

use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::{Context, Result};
use tessel_client::Upstream;
use tessel_protocol::{Chain, Offence, SignedTransfer, ValidatorId};
use tessel_replica::{Lookout, Machine, Message, Recipients, Status};
use tokio::task::spawn_blocking;

use super::inbox::{CoreInbox, Senders};
use super::peers::{Berth, Peers};
use super::upstreams::{Upstreams, exchange};
use crate::handle::Handle;

/// A node whose last final block is older than this may have missed handovers.
const CURRENT_SLOTS: u32 = 2;

pub(super) struct Link {
    /// Until the key has had a seat. From then on there are `peers`, even once it has left (E7).
    berth: Option<Berth>,
    peers: Option<Peers>,
    upstreams: Option<Upstreams>,
    is_seated: bool,
    inbox: Arc<CoreInbox>,
}

impl Link {
    pub fn new(
        berth: Option<Berth>,
        upstreams: Option<Upstreams>,
        inbox: Arc<CoreInbox>,
        status: &Status,
    ) -> Result<Self> {
        let mut link = Self { berth, peers: None, upstreams, is_seated: false, inbox };
        link.switch(status, status.validator).map(|()| link)
    }

    /// The replica has gone on to this epoch.
    pub fn enter(&mut self, chain: &Arc<Chain>) {
        if self.is_seated {
            self.inbox.widen(chain.peers().width());
        }
        self.upstreams.iter_mut().for_each(|it| it.enter(Chain::clone(chain)));
        self.peers.iter_mut().for_each(|it| it.enter(Arc::clone(chain)));
        // Only now, when the transport has stopped hearing these numbers' last holders. A newcomer would be blamed for what they sent.
        let before = chain.epoch().number.checked_sub(1).and_then(|it| chain.in_epoch(it));
        if let Some(before) = before.filter(|_| self.is_seated) {
            let reassigned = chain.epoch().newcomers.iter().filter(|&&it| before.peers().contains(it));
            reassigned.for_each(|&number| self.inbox.forget(number));
        }
    }

    /// The replica validates under this number from now on, or follows.
    pub fn switch(&mut self, status: &Status, number: Option<ValidatorId>) -> Result<()> {
        let chain = &status.chain;
        self.is_seated = number.is_some();
        match number {
            Some(_) => self.inbox.ignore(Senders::Upstreams, chain.peers().width()),
            None => self
                .inbox
                .ignore(Senders::Validators, self.upstreams.as_ref().map_or(0, |it| it.clients().len())),
        }
        // Only now, since what the members have sent a newcomer so far waits in its socket.
        if let Some(me) = self.berth.as_ref().and_then(|it| it.number(chain))
            && let Some(berth) = self.berth.take()
        {
            self.peers = Some(Peers::start(berth, chain, me, Arc::clone(&self.inbox))?);
        }
        self.locate(status);
        self.validators().into_iter().for_each(|peers| peers.on_seated());
        Ok(())
    }

    /// The validators, if the replica's numbers stand for them.
    pub fn validators(&mut self) -> Option<&mut Peers> {
        self.peers.as_mut().filter(|_| self.is_seated)
    }

    pub fn locate(&mut self, status: &Status) {
        self.peers.iter_mut().zip(&status.registry).for_each(|(peers, registry)| peers.locate(registry));
    }

    /// `heard` is the peer whose message the replica was handling, if any.
    pub fn send(
        &mut self,
        machine: &dyn Machine,
        to: Recipients,
        message: &Arc<Message>,
        heard: Option<ValidatorId>,
    ) {
        if let Some(peers) = self.validators() {
            let order = (to == Recipients::Everyone).then(|| machine.broadcast_order()).flatten();
            peers.send(to, order, message, heard);
        } else if let Some(upstreams) = &self.upstreams {
            upstreams.send(to, message);
        }
    }

    pub fn forward(&self, to: ValidatorId, serial: u32, transfers: Vec<SignedTransfer>) {
        if let Some(upstreams) = &self.upstreams {
            upstreams.forward(to, serial, transfers);
        }
    }

    pub fn bid_farewell(&self, message: &Message) {
        self.peers.iter().for_each(|peers| peers.send(Recipients::Everyone, None, message, None));
    }
}

/// While the node is behind, asks an upstream for later handovers, and tells the core how far they lead. All the validators
/// that the node knows of may have left since.
pub(super) async fn look_ahead(node: Handle, upstream: Upstream) {
    let mut furthest = Chain::clone(&node.chain());
    loop {
        let status = node.status();
        if furthest.epoch().number < status.chain.epoch().number {
            furthest = Chain::clone(&status.chain);
        }
        if status.final_slot() + CURRENT_SLOTS < status.slot
            && let Ok(handovers) = upstream.handovers(furthest.epoch().number).await
        {
            let known = furthest.clone();
            let followed =
                spawn_blocking(move || handovers.iter().try_fold(known, |chain, it| chain.after(it)));
            furthest = followed.await.ok().and_then(Result::ok).unwrap_or(furthest);
            node.show_horizon(furthest.epoch().number);
        }
        tokio::time::sleep(status.chain.slot_duration()).await;
    }
}

/// Looks for a fork at an upstream in every slot, until this node has halted and the upstream has taken the proof.
pub(super) async fn look_out(node: Handle, upstream: Upstream) {
    loop {
        tokio::time::sleep(node.chain().slot_duration()).await;
        match compare_with(&node, &upstream).await {
            Ok(ControlFlow::Break(())) => return,
            Ok(ControlFlow::Continue(())) => {}
            Err(error) => tracing::debug!(upstream = upstream.url(), %error, "cannot look for a fork"),
        }
    }
}

async fn compare_with(node: &Handle, upstream: &Upstream) -> Result<ControlFlow<()>> {
    let chain = node.chain();
    let mut call = Lookout::first_call(node.store(), &chain)?;
    while let Some(answer) = exchange(upstream, &node.furthest(), &call).await? {
        let (store, chain, asked) = (node.store().clone(), Arc::clone(&chain), Arc::clone(&call));
        let read = move || anyhow::Ok(Lookout::after(&store, &chain, &asked, &borsh::from_slice(&answer)?)?);
        match spawn_blocking(read).await?? {
            Some(Lookout::Call(next)) => call = next,
            Some(Lookout::Found { epoch, offence }) => {
                node.accuse(epoch, offence);
                break;
            }
            Some(Lookout::Later { epoch, offence }) => {
                follow_to_fork(node, upstream, epoch, offence).await?;
                break;
            }
            None => break,
        }
    }
    Ok(if matches!(call.bare(), Message::Offence(_)) {
        ControlFlow::Break(())
    } else {
        ControlFlow::Continue(())
    })
}

/// It takes all of the upstream's handovers, since those after the fork may show that it is spent.
async fn follow_to_fork(node: &Handle, upstream: &Upstream, epoch: u32, offence: Offence) -> Result<()> {
    let mut way = node.way_on();
    loop {
        let page = upstream.handovers(way.furthest().epoch().number).await?;
        if page.is_empty() {
            break;
        }
        // Those of the other branch do not follow, and are not needed.
        let known = way.clone();
        let Ok(next) = spawn_blocking(move || known.follow(page)).await? else { break };
        way = next;
    }
    let chain = way.furthest().in_epoch(epoch).context("its handovers do not lead to its fork")?;
    node.accuse_later(way, epoch, spawn_blocking(move || offence.verify(&chain)).await??);
    Ok(())
}
