//! A follower's call that submits its clients' transfers to an upstream, and the answer with that node's verdicts.

use tessel_client::Outcome;
use tessel_ledger::Refusal;
use tessel_protocol::{SignedTransfer, ValidatorId};
use tessel_replica::Input;

use super::{Happening, Place, Simulation};

/// Lower tickets are clients' rows.
pub const FIRST_TICKET: u64 = 1 << 32;

pub struct Forward {
    from: Place,
    life: u16,
    to: Place,
    serial: u32,
    transfers: Vec<SignedTransfer>,
    /// What the follower will be told, once it is on its way back.
    answer: Option<Input>,
}

impl Simulation<'_> {
    pub(super) fn forward(
        &mut self,
        at: Place,
        to: ValidatorId,
        serial: u32,
        transfers: Vec<SignedTransfer>,
    ) {
        let Some(node) = self.nodes[at as usize].as_deref() else { return };
        let upstream = self.upstreams[node.instance.validator.index()].get(to.index());
        let Some(callee) = upstream.and_then(|&it| self.conditions.route(node.instance, it)) else { return };
        let (life, to) = (node.life, self.place(callee));
        self.travel(Forward { from: at, life, to, serial, transfers, answer: None });
    }

    fn travel(&mut self, forward: Forward) {
        let [from, to] =
            [forward.from, forward.to].map(|at| ValidatorId((at as usize % self.plan.nodes()) as u16));
        if let Some(us) = self.conditions.link(from, to).draw_us(&mut self.rng) {
            self.schedule(self.now() + us / 1_000 + 1, Happening::Forward(forward.into()));
        }
    }

    pub(super) fn on_forward(&mut self, forward: Forward) {
        if let Some(answer) = forward.answer {
            return if self.lives(forward.from, forward.life) {
                self.deliver(forward.from, answer)
            };
        }
        let transfers = forward.transfers.iter().filter_map(|it| it.verify(&self.chain).ok()).collect();
        let at = forward.to;
        match self.node(at).and_then(|node| node.process.as_mut()) {
            Some(process) => {
                let ticket = process.desk.hold(forward);
                self.deliver(at, Input::Submit { ticket, transfers });
            }
            None => self.answer_forward(forward, None),
        }
    }

    /// `None` if the connection was refused or lost.
    pub(super) fn answer_forward(&mut self, forward: Forward, results: Option<&[Result<(), Refusal>]>) {
        let desk = self.serving(forward.to).map(|process| &process.desk);
        let taken = desk.zip(results).map(|(desk, results)| {
            let is_taken = |(signed, result): (&SignedTransfer, &Result<(), Refusal>)| {
                let refused = result.err().map(|refusal| desk.answer(&signed.transfer, refusal).into());
                !matches!(refused, Some(Outcome::Refused(problem)) if problem.retry)
            };
            forward.transfers.iter().zip(results).map(is_taken).collect()
        });
        let answer = Some(Input::Forwarded { serial: forward.serial, taken });
        self.travel(Forward { answer, ..forward });
    }
}
