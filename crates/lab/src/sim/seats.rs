//! What seats add to a simulation: the owners, and the calls of a node that follows because it has no seat.

use std::net::Ipv4Addr;
use std::sync::Arc;

use tessel_node::api::withholds_answer;
use tessel_protocol::{Newcomer, SeatRequest, ValidatorId};
use tessel_replica::{Input, Lookout, Message, Phase, Question, Recipients, Request, Way, serve_follower};

use super::node::Process;
use super::{Happening, Place, Simulation, scheme};
use crate::owner::{Owner, Sight, Step};

/// The ticket of an owner's transfer. No client waits for it at this node.
pub const NOBODYS_TICKET: u64 = u64::MAX;
const LOOKS_PER_SLOT: u64 = 4;
const STALE_SLOTS: u32 = 3;

/// A call on its way to an upstream, or its answer on the way back.
pub struct Call {
    from: Place,
    life: u16,
    /// By the caller's own numbering.
    upstream: ValidatorId,
    to: Place,
    message: Arc<Message>,
    is_answered: bool,
    /// What was asked, if it was the host that called, to look for a fork.
    lookout: Option<Arc<Message>>,
}

fn is_current(process: &Process) -> bool {
    matches!(process.machine.status().phase, Phase::Waiting(_) | Phase::Running)
}

impl Simulation<'_> {
    /// A node's process, if its API answers.
    pub(super) fn serving(&self, at: Place) -> Option<&Process> {
        self.nodes[at as usize].as_ref()?.process.as_ref().filter(|process| process.backlog.is_none())
    }

    /// Each time, the owners turn to the next honest node that serves.
    pub(super) fn wake_owners(&mut self, turn: usize) {
        let (now, plan) = (self.now(), Arc::clone(&self.plan));
        self.schedule(now + self.chain.slot_ms() / LOOKS_PER_SLOT, Happening::Owners(turn + 1));
        let honest = plan.ids().filter(|&node| plan.is_honest(node)).map(|node| Place::from(node.0));
        let nodes = Vec::from_iter(honest.filter(|&at| self.serving(at).is_some_and(is_current)));
        let Some(&at) = nodes.get(turn % nodes.len().max(1)) else { return };
        for owner in Owner::all(&plan, &self.owners, now.since(self.record.start)) {
            let address = owner.wallet.address();
            match self.next_step(at, &owner) {
                Some(Step::Pay(transfer)) => {
                    let transfers = Vec::from_iter(scheme::sign(transfer, &address).verify(&self.chain));
                    self.deliver(at, Input::Submit { ticket: NOBODYS_TICKET, transfers });
                }
                Some(Step::Order(order)) => self.request_seat(at, owner.wallet.sign_order(*order)),
                None => {}
            }
        }
    }

    fn next_step(&self, at: Place, owner: &Owner) -> Option<Step> {
        let (process, address) = (self.serving(at)?, owner.wallet.address());
        let (status, slot) = (process.machine.status(), self.chain.slot_at(self.now()));
        let [own, escrow] = [address, owner.escrow(&self.chain)].map(|it| process.desk.account(it));
        let sight = Sight { chain: &status.chain, registry: status.registry.as_ref()?, own, escrow, slot };
        owner.step(&sight, |node| {
            let consent = self.chain.consent(&scheme::Key::of(node), address)?;
            Some(Newcomer {
                validator: scheme::entry(node),
                address: (Ipv4Addr::LOCALHOST, node.0 + 1).into(),
                consent,
            })
        })
    }

    /// `POST /v1/seats/requests`.
    fn request_seat(&mut self, at: Place, request: SeatRequest) {
        if let Some(status) = self.serving(at).map(|process| process.machine.status())
            && let Some(Ok(verified)) =
                status.registry.map(|registry| request.verify(&status.chain, &registry))
        {
            self.deliver(at, Input::Seat(verified));
        }
    }

    /// Tells a node that has no recent block how far its upstreams' handovers go. Those of another branch would not verify.
    pub(super) fn show_horizon(&mut self, at: Place) {
        let (Some(node), Some(process)) = (self.nodes[at as usize].as_deref(), self.serving(at)) else {
            return;
        };
        let upstreams = self.upstreams[node.instance.validator.index()].iter();
        let reached =
            upstreams.filter_map(|&it| self.serving(self.place(self.conditions.route(node.instance, it)?)));
        let own = self.chain_of(&process.store).epoch().id();
        let reached = reached.filter(|upstream| {
            self.chain_of(&upstream.store).in_epoch(own.number).is_none_or(|it| it.epoch().id() == own)
        });
        if process.desk.closed_slot() + STALE_SLOTS < self.chain.slot_at(self.clock(node.instance.validator))
            && let Some(epoch) = reached.map(|upstream| upstream.store.epoch()).max()
        {
            self.deliver(at, Input::Horizon(epoch));
        }
    }

    /// Calls suffer the links' delay, loss and partitions.
    pub(super) fn call_upstreams(&mut self, at: Place, to: Recipients, message: &Arc<Message>) {
        self.dial(at, to, message, false);
    }

    /// An attacker does not help to find a fork.
    pub(super) fn look_out(&mut self, at: Place) {
        if let Some(Process { store, machine, meter: Some(_), .. }) = self.serving(at)
            && let Ok(call) = Lookout::first_call(store, &machine.status().chain)
        {
            self.dial(at, Recipients::Everyone, &call, true);
        }
    }

    fn on_lookout(&mut self, asked: &Message, answer: &Call) {
        let Some(Process { store, machine, .. }) = self.serving(answer.from) else { return };
        match Lookout::after(store, &machine.status().chain, asked, &answer.message) {
            Ok(Some(Lookout::Call(next))) => {
                self.dial(answer.from, Recipients::One(answer.upstream), &next, true)
            }
            Ok(Some(Lookout::Found { epoch, offence })) => {
                self.deliver(answer.from, Input::Offence { epoch, offence })
            }
            Ok(Some(Lookout::Later { epoch, offence })) => {
                let way = self.way_by(answer.from, answer.upstream);
                let chain = way.as_ref().and_then(|way| way.furthest().in_epoch(epoch));
                if let Some((way, Ok(offence))) = way.zip(chain.map(|chain| offence.verify(&chain))) {
                    self.deliver(answer.from, Input::LaterFork { way: way.into(), epoch, offence });
                }
            }
            Ok(None) | Err(_) => {}
        }
    }

    /// The handovers that a node knows, and those that this upstream has after them. They cost no time on the link.
    fn way_by(&self, at: Place, upstream: ValidatorId) -> Option<Way> {
        let (instance, own) = (self.nodes[at as usize].as_deref()?.instance, self.serving(at)?);
        let upstream = *self.upstreams[instance.validator.index()].get(upstream.index())?;
        let theirs = &self.serving(self.place(self.conditions.route(instance, upstream)?))?.store;
        let way = Way::known(&own.store, &own.machine.status().chain);
        let later = theirs.handovers_to_show(way.furthest().epoch().number).map(|it| (*it).clone());
        way.follow(later.collect()).ok()
    }

    fn dial(&mut self, at: Place, to: Recipients, message: &Arc<Message>, is_lookout: bool) {
        let Some(node) = self.nodes[at as usize].as_deref() else { return };
        let (from, life, upstreams) =
            (node.instance, node.life, Arc::clone(&self.upstreams[node.instance.validator.index()]));
        let called = match to {
            Recipients::One(upstream) => vec![upstream],
            Recipients::Some(some) => some,
            Recipients::Everyone => (0..upstreams.len() as u16).map(ValidatorId).collect(),
        };
        for upstream in called {
            if let Some(callee) =
                upstreams.get(upstream.index()).and_then(|&it| self.conditions.route(from, it))
            {
                let (to, message) = (self.place(callee), Arc::clone(message));
                let lookout = is_lookout.then(|| Arc::clone(&message));
                self.carry(Call { from: at, life, upstream, to, message, is_answered: false, lookout });
            }
        }
    }

    fn carry(&mut self, call: Call) {
        let [from, to] = [call.from, call.to].map(|at| ValidatorId((at as usize % self.plan.nodes()) as u16));
        let rng = if call.lookout.is_some() { &mut self.lookout_rng } else { &mut self.rng };
        if let Some(us) = self.conditions.link(from, to).draw_us(rng) {
            self.schedule(self.now() + us / 1_000 + 1, Happening::Call(call.into()));
        }
    }

    pub(super) fn on_call(&mut self, call: Call) {
        if call.is_answered {
            match &call.lookout {
                _ if !self.lives(call.from, call.life) => {}
                Some(asked) => self.on_lookout(asked, &call),
                None => {
                    self.deliver(call.from, Input::Message { from: call.upstream, message: call.message })
                }
            }
            return;
        }
        let Some(callee) = self.serving(call.to) else { return };
        match call.message.bare() {
            Message::Seat(request) => self.request_seat(call.to, SeatRequest::clone(request)),
            Message::Ask(Request::Challenges(challenges)) => {
                if let Some(trail) = self.take_challenges(call.to, call.from, challenges) {
                    self.carry(Call { message: Message::Trail(trail).into(), is_answered: true, ..call });
                }
            }
            Message::Offence(offence) => {
                self.take_offence(call.to, call.message.tag().map_or(0, |it| it.number), offence)
            }
            Message::Ask(request) if !withholds_answer(callee.machine.status().phase, request) => {
                let question = Question { request: request.clone(), tag: call.message.tag() };
                if let Ok(Some(message)) =
                    serve_follower(&callee.store, self.chain_of(&callee.store), &question)
                {
                    self.carry(Call { message, is_answered: true, ..call });
                }
            }
            _ => {}
        }
    }
}
