//! The router: it hands each input to the part that it concerns, and then lets each do what is due.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::{SmallRng, StdRng};
use rand::{RngExt, SeedableRng};
use tessel_network::transport::Mtu;
use tessel_protocol::{Height, Time, ValidatorId, Wallet};

use crate::bounds::Bounds;
use crate::context::Context;
use crate::courier::Courier;
use crate::gathering::{Gathering, Pressure};
use crate::interface::{Input, Output, Report, View};
use crate::message::Message;
use crate::packer::{LARGEST_GROUP, Packer};
use crate::packers::Packers;
use crate::survey::{Fading, Fault, Survey};
use crate::work::{Done, Outcome};

/// The lanes' clock counts no longer step of the host's, which may have been set.
const LONGEST_STEP_MS: u64 = 60_000;

pub struct Lanes {
    /// The lanes' keys come from it.
    secrets: StdRng,
    /// The host's clock at the last input, and the lanes' own then.
    clock: Option<Time>,
    now: Time,
    /// While this node is a validator.
    seated: Option<Box<Seated>>,
}

struct Seated {
    cx: Context,
    survey: Survey,
    courier: Courier,
    gathering: Gathering,
    packer: Option<Packer>,
    /// The bytes of final blocks, twice: quotas rise with the load at once, and do not fall in a short stall.
    paid: (Fading<1_000>, Fading<8_000>),
}

impl Lanes {
    /// `seed` must be secret, and fresh for each start.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { secrets: StdRng::from_seed(seed), clock: None, now: Time(LONGEST_STEP_MS), seated: None }
    }

    pub fn handle(&mut self, clock: Time, input: Input, out: &mut Vec<Output>) {
        self.now =
            self.now + self.clock.replace(clock).map_or(0, |last| clock.since(last).min(LONGEST_STEP_MS));
        if let Input::View(view) = &input {
            let seat = view.as_ref().map(|view| view.me);
            self.seated.take_if(|seated| Some(seated.cx.view.me) != seat);
            if let Some(view) = view.as_ref().filter(|_| self.seated.is_none()) {
                self.seated = Some(Seated::new(view.clone(), self.now, &mut self.secrets).into());
            }
        }
        if let Some(seated) = &mut self.seated {
            seated.step(self.now, input);
            out.append(&mut seated.cx.outputs);
        }
    }

    /// Shows it the inputs that it is about to handle. That saves time, and changes no output.
    pub fn foresee<'a>(&mut self, inputs: impl IntoIterator<Item = &'a Input>) {
        let shards = inputs.into_iter().filter_map(|input| match input {
            Input::Message { from, message } => Some((*from, message.shard()?)),
            _ => None,
        });
        if let Some(seated) = &mut self.seated {
            seated.gathering.foresee(&seated.cx, shards);
        }
    }

    /// P4: says what the transport has found. A host that never does gets the narrowest shards.
    pub fn set_mtu(&mut self, mtu: Mtu) {
        self.seated.iter_mut().for_each(|seated| seated.survey.mtu = mtu);
    }

    /// When to send [`Input::Tick`], by the host's clock, if nothing else comes first.
    pub fn deadline(&self) -> Option<Time> {
        Some(self.clock? + Duration::from_millis(self.seated.as_ref()?.deadline().since(self.now)))
    }
}

impl Seated {
    fn new(view: View, now: Time, secrets: &mut StdRng) -> Self {
        let cx = Context {
            bounds: Bounds::at_load(&view.chain, 0),
            packers: Packers::at(&view.chain, view.closed),
            rng: SmallRng::from_rng(secrets),
            secrets: StdRng::from_rng(secrets),
            roomy: Height(0),
            full: None,
            is_crowded: false,
            is_slow: false,
            has_no_lane: false,
            life: secrets.random(),
            report: Report::default(),
            outputs: Vec::new(),
            to_self: VecDeque::new(),
            view,
            now,
        };
        let mut courier = Courier::starting_at(secrets.random::<u32>() / 2);
        courier.on_final(&cx);
        let (survey, gathering, paid) = Default::default();
        Self { cx, survey, courier, gathering, packer: None, paid }
    }

    fn deadline(&self) -> Time {
        let packing = self.packer.as_ref().map(|packer| packer.deadline(&self.cx));
        [packing, self.courier.deadline(), self.gathering.deadline()]
            .into_iter()
            .flatten()
            .fold(self.survey.next, Time::min)
    }

    fn step(&mut self, now: Time, input: Input) {
        let due = self.deadline().max(self.cx.now);
        self.cx.now = now;
        if now > due + 1 {
            self.survey.lag.on_pause(now.since(due), now);
            self.survey.compare_lags(&self.cx);
        }
        match input {
            Input::Tick | Input::View(None) => {}
            Input::Message { from, message } if self.cx.view.chain.members().contains(from) => {
                self.on_message(from, message)
            }
            Input::Message { .. } => {}
            Input::View(Some(view)) => self.on_view(view),
            Input::Carry(released) => self.courier.carry(&self.cx, &self.survey, released),
            Input::Final { height, transfers, emptied } => {
                match Bounds::had_room(&self.cx.view.chain, transfers.body_bytes()) {
                    true => self.cx.roomy = height,
                    false => self.cx.full = Some(height),
                }
                self.paid.0.add(transfers.body_bytes() as f32, now);
                self.paid.1.add(transfers.body_bytes() as f32, now);
                self.gathering.on_emptied(&mut self.cx, &emptied);
                self.packer.iter_mut().for_each(|packer| packer.on_paid(&transfers));
            }
            Input::Blame(packers) => self.survey.blame(&self.cx, packers.iter(), Fault::Unpaid),
            Input::Want { batches, leader, is_next } => {
                if !self.gathering.want(&self.cx, &batches, leader, is_next) {
                    self.survey.hasten(&self.cx);
                }
            }
            Input::Name { batches, to } => self.gathering.name(&mut self.cx, &batches, to),
            Input::Done(done) => self.on_done(done),
        }
        self.review();
        while !self.cx.to_self.is_empty() {
            while let Some(message) = self.cx.to_self.pop_front() {
                self.on_message(self.cx.view.me, message);
            }
            self.review();
        }
        self.report();
    }

    fn on_view(&mut self, view: View) {
        let cx = &mut self.cx;
        let before = std::mem::replace(&mut cx.view, view);
        if (before.closed, before.chain.epoch().number) != (cx.view.closed, cx.view.chain.epoch().number) {
            let packers = std::mem::replace(&mut cx.packers, Packers::at(&cx.view.chain, cx.view.closed));
            if !cx.packers.present.is_subset(&packers.near) {
                self.survey.hasten(cx);
            }
        }
        let paid = self.paid.0.per_second(cx.now).max(self.paid.1.per_second(cx.now));
        cx.bounds = Bounds::at_load(&cx.view.chain, paid as usize);
        match (cx.packers.near.contains(&cx.view.me), &self.packer) {
            (true, None) => {
                let (key, run) = (Wallet::from_seed(&cx.secrets.random()), cx.secrets.random());
                self.packer = Some(Packer::new(cx, key, run))
            }
            (false, Some(packer)) if packer.is_idle() => self.packer = None,
            _ => {}
        }
        if before.height != cx.view.height {
            self.survey.lag.on_final(cx, self.gathering.overdue_ms(cx));
            self.survey.compare_lags(cx);
            self.survey.on_final(cx);
            self.gathering.on_final(cx);
            self.courier.on_final(cx);
            self.packer.iter_mut().for_each(|packer| packer.on_final(cx));
        }
    }

    fn on_message(&mut self, from: ValidatorId, message: Message) {
        let Self { cx, survey, courier, gathering, packer, .. } = self;
        let is_packer = cx.packers.near.contains(&from);
        let is_known = match message {
            Message::Hello(hello) => {
                packer
                    .iter_mut()
                    .for_each(|packer| packer.on_hello(cx, from, hello.clone(), survey.lag_ms(cx)));
                true
            }
            Message::Parcel(parcel) => {
                packer.iter_mut().for_each(|packer| packer.on_parcel(cx, from, parcel.clone()));
                true
            }
            Message::Welcome(welcome) if is_packer && welcome.group.count() <= LARGEST_GROUP => {
                survey.on_welcome(cx, from, &welcome);
                let is_unasked = welcome.hello.is_none();
                !(gathering.on_welcome(cx, from, *welcome) && is_unasked)
            }
            Message::Welcome(_) => true,
            Message::Taken { answer, serials, backlog_ms } => {
                courier.on_taken(cx, survey, from, answer, &serials);
                survey.links.entry(from).and_modify(|link| link.hear_of_backlog(backlog_ms, cx.now));
                true
            }
            Message::Deal(shard) => {
                gathering.relay(cx, from, &shard);
                gathering.on_shard(cx, from, shard, false)
            }
            Message::Shard(shard) => gathering.on_shard(cx, from, shard, false),
            Message::Repair(shard) => gathering.on_shard(cx, from, shard, true),
            Message::Named(names) => gathering.on_named(cx, from, &names),
            Message::Rival(shard) => {
                gathering.on_rival(cx, &shard);
                true
            }
            Message::Want { id, held } => {
                gathering.answer(cx, from, id, held);
                true
            }
        };
        if !is_known {
            survey.hasten(cx);
        }
    }

    fn on_done(&mut self, Done { life, outcome }: Done) {
        let cx = &mut self.cx;
        match (outcome, &mut self.packer) {
            _ if life != cx.life => {}
            (Outcome::Checked(verdicts), _) => self.gathering.on_checked(cx, verdicts),
            (Outcome::Packed { are_signed, batches }, Some(packer)) => {
                packer.on_packed(cx, &are_signed, &batches);
                batches.into_iter().for_each(|(batch, shards)| self.gathering.add_own(cx, batch, shards));
            }
            (Outcome::Packed { .. }, None) => {}
        }
        for held in cx.report.held.clone() {
            self.courier.on_held(cx, held.id.packer, &held.batch);
            self.packer.iter_mut().for_each(|packer| packer.on_held(cx, &held));
        }
    }

    fn review(&mut self) {
        let Self { cx, survey, courier, gathering, packer, .. } = self;
        let now = cx.now;
        gathering.review(cx);
        survey.greet(cx, |packer| gathering.loss(packer, now));
        courier.send_due(cx, survey, gathering);
        packer
            .iter_mut()
            .for_each(|packer| packer.review(cx, |cx| gathering.pressure(cx), |cx| survey.lag_ms(cx)));
    }

    fn report(&mut self) {
        let (is_slow, has_no_lane) = (self.survey.lag.is_slow(), self.survey.has_no_lane);
        let has_turned = (self.cx.is_slow, self.cx.has_no_lane) != (is_slow, has_no_lane);
        (self.cx.is_slow, self.cx.has_no_lane) = (is_slow, has_no_lane);
        let Report { held, gone, packed, early, convicted, .. } = &self.cx.report;
        let has_news =
            has_turned || held.len() + gone.len() + packed.len() + early.len() + convicted.len() > 0;
        let is_held_up = self.courier.is_held_up(&self.cx);
        if has_news || self.cx.is_crowded != is_held_up {
            let Pressure { is_crowded, is_lagging, .. } = self.gathering.pressure(&self.cx);
            let is_crowded = is_crowded || is_held_up;
            let has_changed = std::mem::replace(&mut self.cx.is_crowded, is_crowded) != is_crowded;
            if has_news || has_changed {
                let report = Report {
                    is_crowded,
                    is_lagging,
                    is_slow,
                    has_no_lane,
                    ..std::mem::take(&mut self.cx.report)
                };
                self.cx.outputs.push(Output::Report(report));
            }
        }
    }
}
