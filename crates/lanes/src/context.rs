//! What every part is handed with an input.

use std::collections::VecDeque;

use rand::rngs::{SmallRng, StdRng};
use tessel_protocol::{Height, Time, ValidatorId};

use crate::bounds::Bounds;
use crate::interface::{Output, Report, View};
use crate::message::Message;
use crate::packers::Packers;
use crate::work::{Job, Task};

pub(crate) struct Context {
    pub view: View,
    pub bounds: Bounds,
    pub packers: Packers,
    /// By a clock of the lanes' own, which never goes back.
    pub now: Time,
    pub rng: SmallRng,
    /// For keys and tokens.
    pub secrets: StdRng,
    /// The heights of the last final blocks that had room for more, and that had none.
    pub roomy: Height,
    pub full: Option<Height>,
    /// As they were last reported.
    pub is_crowded: bool,
    pub is_slow: bool,
    pub has_no_lane: bool,
    pub report: Report,
    pub outputs: Vec<Output>,
    /// What this validator says to itself, as the packer of its own clients' transfers.
    pub to_self: VecDeque<Message>,
    /// Tells the jobs of this machine from those of an earlier one.
    pub life: u32,
}

/// Whatever can run is in one of so many blocks above the height at which it was packed, if they have room.
pub(crate) const USUAL_BLOCKS: u32 = 4;

impl Context {
    /// Whether what came at this height and is not paid yet seems unable to run.
    pub fn has_passed_over(&self, height: Height) -> bool {
        height + USUAL_BLOCKS.min(self.bounds.lifetime - 2) <= self.roomy
    }

    pub fn send(&mut self, to: ValidatorId, message: Message) {
        match to == self.view.me {
            true => self.to_self.push_back(message),
            false => self.outputs.push(Output::Send { to: vec![to], message }),
        }
    }

    /// This validator is left out.
    pub fn send_to_all(&mut self, to: impl Iterator<Item = ValidatorId>, message: Message) {
        let to = Vec::from_iter(to.filter(|&peer| peer != self.view.me));
        self.outputs.extend((!to.is_empty()).then_some(Output::Send { to, message }));
    }

    pub fn work(&mut self, task: Task) {
        self.outputs.push(Output::Work(Job { chain: self.view.chain.clone(), life: self.life, task }));
    }
}
