//! Exchanges: followers and clients of the feed, which reach validators only through their API.
//!
//! A follower is the production replica, and a feed the production `FeedReader`. What stands in here is HTTP.
//! They have random numbers of their own, so a run is the same without them until one hands in evidence.

mod branch;
mod feed;
mod follower;
mod strays;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_protocol::{Chain, Offence, Time, ValidatorId};
use tessel_replica::{Input, Phase};
use tessel_store::Store;

use self::{branch::Branch, feed::Feed, follower::Follower};
use super::{Happening, Place, Simulation, clients::Desk};
use crate::conditions::Instance;
use crate::record::Witness;
use crate::scenario::{Behaviour, ExchangeKind, ms};

pub struct Exchanges {
    rng: Xoshiro256PlusPlus,
    /// One is taken out while it acts, and is gone once it has died.
    running: Vec<Option<Exchange>>,
    branch: Option<Branch>,
}

enum Exchange {
    Follower(Box<Follower>),
    Feed(Box<Feed>),
}

pub enum Turn {
    /// It starts, or loses power and starts again.
    Start,
    Follower(follower::Turn),
    Feed,
}

/// What a node's API can be asked.
struct Api<'a> {
    desk: &'a Desk,
    store: &'a Store,
    phase: Phase,
    /// Where evidence goes. A Byzantine node drops it.
    core: Option<Place>,
}

impl Exchanges {
    pub fn new(seed: u64) -> Self {
        Self { rng: Xoshiro256PlusPlus::seed_from_u64(seed ^ 0xe8c4), running: Vec::new(), branch: None }
    }
}

impl Simulation<'_> {
    pub(super) fn plan_exchanges(&mut self) -> anyhow::Result<()> {
        let (plan, start) = (self.plan.clone(), self.record.start);
        let colluders = plan.byzantine.iter().find(|group| group.behaviour == Behaviour::PrivateBranch);
        self.exchanges.branch = colluders.map(|colluders| Branch::new(self, colluders)).transpose()?;
        plan.strays.iter().for_each(|strays| self.schedule(start + ms(strays.at_s), Happening::Strays));
        for (number, exchange) in plan.exchanges.iter().enumerate() {
            self.exchanges.running.push(None);
            self.record.witnesses.push(Witness::default());
            for at_s in [0.0].iter().chain(&exchange.restarts_s) {
                self.schedule_turn(start + ms(*at_s), number, Turn::Start);
            }
        }
        Ok(())
    }

    pub(super) fn take_turn(&mut self, number: usize, turn: Turn) {
        if self.record.witnesses[number].died.is_some() {
            return;
        }
        let last = self.exchanges.running[number].take();
        let next = match (turn, last) {
            (Turn::Start, Some(Exchange::Follower(last))) => last.restart(self).map(Exchange::Follower),
            (Turn::Start, Some(Exchange::Feed(last))) => Ok(Exchange::Feed(last.restart())),
            (Turn::Start, None) => match self.plan.exchanges[number].kind {
                ExchangeKind::Follower => Follower::start(self, number).map(Exchange::Follower),
                ExchangeKind::Feed => Ok(Exchange::Feed(Feed::start(self, number))),
            },
            (Turn::Follower(turn), Some(Exchange::Follower(mut it))) => {
                it.take_turn(self, turn).map(|()| Exchange::Follower(it))
            }
            (Turn::Feed, Some(Exchange::Feed(mut it))) => it.take_turn(self).map(|()| Exchange::Feed(it)),
            _ => unreachable!("an exchange gets only the turns that it planned"),
        };
        match next {
            Ok(exchange) => self.exchanges.running[number] = Some(exchange),
            Err(error) => self.record.witnesses[number].died = Some(format!("{error:#}")),
        }
    }

    fn schedule_turn(&mut self, at: Time, number: usize, turn: Turn) {
        self.schedule(at, Happening::Exchange(number, Box::new(turn)));
    }

    fn draw_one_way_ms(&mut self) -> u64 {
        self.exchanges.rng.random_range(1..=150)
    }

    /// The API of a node, if an exchange can reach it now. Exchanges take turns at the copies of a twin.
    fn api(&self, number: usize, node: ValidatorId) -> Option<Api<'_>> {
        let is_honest = self.plan.is_honest(node);
        if is_honest && self.now() < self.record.start + ms(self.plan.exchanges[number].eclipsed_until_s) {
            return None;
        }
        if let Some(branch) = self.exchanges.branch.as_ref().filter(|branch| branch.is_served_by(node)) {
            return Some(branch.api());
        }
        let at = self.place(Instance { validator: node, twin: number as u8 % self.conditions.copies(node) });
        let process = self.nodes[at as usize].as_ref()?.process.as_ref().filter(|it| it.backlog.is_none())?;
        let (desk, store, phase) = (&process.desk, &process.store, process.machine.status().phase);
        Some(Api { desk, store, phase, core: is_honest.then_some(at) })
    }

    /// `POST /v1/evidence`.
    fn hand_in(&mut self, number: usize, node: ValidatorId, epoch: u32, offence: &Offence) {
        if let Some(Api { core: Some(at), .. }) = self.api(number, node) {
            self.take_offence(at, epoch, offence);
        }
    }

    pub(super) fn take_offence(&mut self, at: Place, epoch: u32, offence: &Offence) {
        if let Some(process) = self.nodes[at as usize].as_ref().and_then(|node| node.process.as_ref())
            && let Some(chain) = self.chain_of(&process.store).in_epoch(epoch)
            && let Ok(offence) = offence.clone().verify(&chain)
        {
            self.deliver(at, Input::Offence { epoch, offence });
        }
    }

    /// The chain in a store's epoch.
    pub(super) fn chain_of(&self, store: &Store) -> &Chain {
        let begun =
            store.epoch().checked_sub(1).and_then(|closed| store.handover(closed)).map(|it| it.begins());
        self.epochs.chains().find(|chain| Some(chain.epoch().id()) == begun).unwrap_or(&self.chain)
    }
}
