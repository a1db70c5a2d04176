//! The replica's end of the lanes, which are a machine of their own.
//!
//! Invariant: that machine knows the latest final state, and is told nothing unless this node is a validator.
//! A node runs it on other threads. Any other host may leave it in here, and then sees only more messages and jobs.
//!
//! `assembling` makes the blocks that leaders outline.

mod assembling;

use rand::RngExt;
use tessel_consensus::Consensus;
use tessel_lanes::{Input, Lanes, Report, View};
use tessel_protocol::{Height, Round, Time, ValidatorId};

pub use self::assembling::Assembling;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Output, Recipients};
use crate::message::Message;
use crate::notice::Notice;
use crate::work::Task;

/// A node with no lane takes transfers only if it leads within so many slots, even at the pace of an idle chain.
const AWAITED_SLOTS: u32 = 12;

pub struct LaneLink {
    /// `None` if the host runs it.
    machine: Option<Lanes>,
    is_apart: bool,
    told: Option<Told>,
    is_slow: bool,
    has_no_lane: bool,
}

/// All of a view that can change.
#[derive(Clone, Copy, PartialEq)]
struct Told {
    epoch: u32,
    me: ValidatorId,
    height: Height,
    head: Height,
    is_leading: bool,
    is_behind: bool,
}

impl LaneLink {
    pub fn new(is_apart: bool) -> Self {
        Self { machine: None, is_apart, told: None, is_slow: false, has_no_lane: false }
    }

    pub fn is_on(&self) -> bool {
        self.told.is_some()
    }

    pub fn is_behind(&self) -> bool {
        self.told.is_some_and(|told| told.is_behind)
    }

    /// Whether this validator has lately held things up far more than others do.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// If no lane is open to this validator, whether it leads soon enough to take transfers all the same.
    pub fn leads_instead(&self, cx: &Context, round: Round, rules: Option<&Consensus>) -> Option<bool> {
        let (told, rules) = self.told.zip(rules).filter(|_| self.has_no_lane)?;
        let rounds = AWAITED_SLOTS * cx.chain.beats_per_slot() / cx.chain.long_beat();
        Some((1..=rounds).any(|ahead| rules.leader(round + ahead) == told.me))
    }

    pub fn on_report(&mut self, report: &Report) {
        (self.is_slow, self.has_no_lane) = (report.is_slow, report.has_no_lane);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.machine.as_ref()?.deadline()
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.deadline().is_some_and(|due| due <= cx.now) {
            self.tell(cx, Input::Tick);
        }
    }

    /// Tells the lanes of the chain, if that has moved. A follower has no `rules`.
    pub fn review(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        rules: Option<&Consensus>,
        is_serving: bool,
        late_ms: u64,
    ) {
        let (head, justified) = (blocks.head(), blocks.certificates().best().justified.as_ref());
        let seat = rules.zip(cx.peers.me()).filter(|_| !blocks.is_halted());
        let told = seat.map(|(rules, me)| Told {
            epoch: cx.chain.epoch().number,
            me,
            height: blocks.root().height(),
            head: blocks.header(head).map_or(Height(0), |header| header.height),
            is_leading: (0..2).any(|ahead| rules.leader(blocks.round() + ahead) == me),
            is_behind: !is_serving || justified.is_some_and(|it| it.vote.source().round > head.round + 1),
        });
        if told != self.told {
            let view = told.map(|Told { me, height, head, is_leading, is_behind, .. }| View {
                chain: cx.chain.clone(),
                state: blocks.root_state().clone(),
                closed: blocks.root().date(&cx.chain).closed,
                voters: justified.map(|certificate| certificate.signers.clone()),
                me,
                height,
                head,
                is_leading,
                is_behind,
                late_ms,
            });
            if self.told.map(|it| it.me) != told.map(|it| it.me) {
                (cx.shelf, self.is_slow, self.has_no_lane) = Default::default();
            }
            self.told = told.or(self.told);
            self.tell(cx, Input::View(view));
            self.told = told;
        }
    }

    pub fn tell(&mut self, cx: &mut Context, input: Input) {
        if !self.is_on() {
            return;
        }
        if self.is_apart {
            return cx.output(Output::Lanes(input));
        }
        let mut outputs = Vec::new();
        self.machine.get_or_insert_with(|| Lanes::new(cx.rng.random())).handle(cx.now, input, &mut outputs);
        for output in outputs {
            match output {
                tessel_lanes::Output::Send { to, message } => {
                    cx.send(Recipients::Some(to), Message::Lane(message))
                }
                tessel_lanes::Output::Work(job) => cx.work(Task::Lanes(job)),
                tessel_lanes::Output::Report(report) => cx.notify(Notice::FromLanes(report)),
            }
        }
    }
}
