//! What every part is handed with an input.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use tessel_protocol::{Time, ValidatorId};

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
    pub report: Report,
    pub outputs: Vec<Output>,
    /// What this validator says to itself, as the packer of its own clients' transfers.
    pub to_self: VecDeque<Message>,
    /// Tells the jobs of this machine from those of an earlier one.
    pub life: u32,
}

impl Context {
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
