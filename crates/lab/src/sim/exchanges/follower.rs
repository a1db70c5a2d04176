//! A follower: the production replica, with one worker, a disk, and calls to its upstreams.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use rand::RngExt;
use tessel_node::api::withholds_answer;
use tessel_protocol::{Time, ValidatorId};
use tessel_replica::{
    Input, Machine, Message, Output, Question, Recipients, Replica, Role, Setup, serve_follower,
};
use tessel_store::{Batch, Step, Store};

use crate::sim::{Simulation, jobs, node::Disk};

const SYNC_MS: u64 = 3;

pub struct Follower {
    number: usize,
    /// Turns that an earlier life planned are void.
    life: u16,
    replica: Replica,
    store: Store,
    writing: VecDeque<Batch>,
    worker_free: Time,
    alarm: Time,
}

pub struct Turn {
    life: u16,
    cause: Cause,
}

enum Cause {
    Alarm,
    Input(Input),
    Written,
    /// A call arrives at the upstream of this number.
    Call(ValidatorId, Arc<Message>),
}

impl Follower {
    pub fn start(sim: &mut Simulation, number: usize) -> Result<Box<Self>> {
        Self::open(sim, number, Disk::default().store(&sim.chain)?, 0)
    }

    pub fn restart(self, sim: &mut Simulation) -> Result<Box<Self>> {
        Self::open(sim, self.number, self.store, self.life + 1)
    }

    fn open(sim: &mut Simulation, number: usize, store: Store, life: u16) -> Result<Box<Self>> {
        let (now, chain, seed) = (sim.now(), Arc::clone(&sim.chain), sim.exchanges.rng.random());
        let state = store.load_state(&chain, || Ok(sim.funds.state.clone()))?;
        let role = Role::Follower { upstreams: sim.plan.exchanges[number].nodes.len() as u16 };
        let setup = Setup { chain, role, store: store.clone(), state, seed, settings: sim.settings() };
        let (replica, writing) = (Replica::new(setup, now)?, VecDeque::new());
        let follower = Self { number, life, replica, store, writing, worker_free: now, alarm: now };
        follower.plan(sim, now, Cause::Alarm);
        Ok(follower.into())
    }

    fn plan(&self, sim: &mut Simulation, at: Time, cause: Cause) {
        sim.schedule_turn(at, self.number, super::Turn::Follower(Turn { life: self.life, cause }));
    }

    pub fn take_turn(&mut self, sim: &mut Simulation, Turn { life, cause }: Turn) -> Result<()> {
        let (now, mut outputs) = (sim.now(), Vec::new());
        let input = match cause {
            _ if life != self.life => return Ok(()),
            Cause::Call(upstream, message) => return self.call(sim, upstream, &message),
            Cause::Alarm if now != self.alarm => return Ok(()),
            Cause::Alarm => Input::Tick,
            Cause::Input(input) => input,
            Cause::Written => {
                self.writing.pop_front().map_or(Ok(()), |batch| self.store.write(batch))?;
                Input::Written
            }
        };
        self.replica.handle(now, input, &mut outputs)?;
        self.replica.check().map_err(|broken| anyhow!("an invariant is broken: {broken}"))?;
        outputs.into_iter().for_each(|output| self.carry_out(sim, output));
        let due = self.replica.deadline().max(now + 1);
        if self.alarm <= now || due < self.alarm {
            self.alarm = due;
            self.plan(sim, due, Cause::Alarm);
        }
        Ok(())
    }

    fn carry_out(&mut self, sim: &mut Simulation, output: Output) {
        let now = sim.now();
        let witness = &mut sim.record.witnesses[self.number];
        match output {
            Output::Reported(block) => witness.credited.push((now, (&block.proof.header).into())),
            Output::Skipped { header, .. } => {
                witness.credited.push((now, (&*header).into()));
                sim.tally.reach("follower takes up a snapshot");
            }
            Output::Evidence(evidence) if witness.proof.is_none() && evidence.proves_fork(&sim.chain) => {
                witness.proof = Some((now, (*evidence).clone()));
                sim.tally.reach("follower holds proof of a fork");
            }
            Output::Work(job) => {
                self.worker_free = self.worker_free.max(now) + jobs::cost_us(&job).div_ceil(1_000);
                self.plan(sim, self.worker_free, Cause::Input(Input::Done(job.run())));
            }
            Output::Write(batch) => {
                let handovers = batch
                    .steps()
                    .iter()
                    .filter_map(|it| if let Step::Handover(it) = it { Some(it) } else { None });
                witness.handovers.extend(handovers.map(|handover| (**handover).clone()));
                self.writing.push_back(batch);
                self.plan(sim, now + SYNC_MS, Cause::Written);
            }
            Output::Send { to, message } => {
                let upstreams = match to {
                    Recipients::One(upstream) => vec![upstream],
                    Recipients::Some(upstreams) => upstreams,
                    Recipients::Everyone => {
                        (0..sim.plan.exchanges[self.number].nodes.len() as u16).map(ValidatorId).collect()
                    }
                };
                for upstream in upstreams {
                    let arrival = now + sim.draw_one_way_ms();
                    self.plan(sim, arrival, Cause::Call(upstream, Arc::clone(&message)));
                }
            }
            _ => {}
        }
    }

    fn call(&self, sim: &mut Simulation, from: ValidatorId, message: &Message) -> Result<()> {
        let node = sim.plan.exchanges[self.number].nodes[from.index()];
        match message.bare() {
            Message::Offence(offence) => {
                sim.hand_in(self.number, node, message.tag().map_or(0, |tag| tag.number), offence)
            }
            Message::Ask(request) => {
                let question = Question { request: request.clone(), tag: message.tag() };
                let api = sim.api(self.number, node).filter(|api| !withholds_answer(api.phase, request));
                let answer = api.map(|api| serve_follower(api.store, sim.chain_of(api.store), &question));
                if let Some(answer) = answer.transpose()?.flatten() {
                    let arrival = sim.now() + sim.draw_one_way_ms();
                    self.plan(sim, arrival, Cause::Input(Input::Message { from, message: answer }));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
