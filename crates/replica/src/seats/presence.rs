//! E10: a leader's sum of the answers to the roll call that no block holds yet.

use std::collections::BTreeMap;

use tessel_protocol::{Operation, Share, ValidatorId};

use crate::context::Context;
use crate::work::Task;

/// Of one epoch. Each member's first answer alone is taken, so it can set off one sum at most.
#[derive(Default)]
pub struct Presence {
    /// `None` once it has turned out to be false.
    shares: BTreeMap<ValidatorId, Option<Share>>,
    /// How many there were when the last sum began.
    summed: usize,
    is_summing: bool,
    pub(super) sum: Option<Operation>,
}

impl Presence {
    pub fn on_answer(&mut self, cx: &mut Context, from: ValidatorId, share: Share) {
        self.shares.entry(from).or_insert(Some(share));
        self.add_up(cx);
    }

    pub fn on_summed(&mut self, cx: &mut Context, sum: Option<Operation>, liars: Vec<ValidatorId>) {
        for liar in liars {
            self.shares.insert(liar, None);
            cx.distrust(liar);
        }
        (self.sum, self.is_summing) = (sum, false);
        self.add_up(cx);
    }

    fn add_up(&mut self, cx: &mut Context) {
        if !self.is_summing && self.summed < self.shares.len() {
            (self.summed, self.is_summing) = (self.shares.len(), true);
            cx.work(Task::SumPresence(
                self.shares.iter().filter_map(|(&from, &it)| Some((from, it?))).collect(),
            ));
        }
    }
}
