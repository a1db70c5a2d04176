//! L17: the checker's own reckoning of the term that a header must name. Only the draw is the nodes'.

use anyhow::{Result, ensure};
use tessel_protocol::{Chain, Hash, Header, Incumbents, Slot, Term, ValidatorId};

const PERIOD_SLOTS: u32 = 64;
const OPENING_ROUNDS: u32 = 8;
const AWAITED: u8 = 0;
const SERVING: u8 = 1;
const RESIGNING: u8 = 2;

/// What a block says of its term, with its proposer and the period of its date.
#[derive(Clone, Copy)]
pub struct Tenure {
    term: Term,
    kind: u8,
    proposer: Option<ValidatorId>,
    period: u32,
}

impl Tenure {
    /// That of an epoch's origin in this slot.
    pub fn first(Slot(slot): Slot) -> Self {
        let period = slot / PERIOD_SLOTS;
        Self { term: Term { period, count: 0 }, kind: AWAITED, proposer: None, period }
    }

    /// Takes the next block of `chain`'s epoch, and returns the `reserved` field that it has, if it may.
    pub fn pass(&mut self, chain: &Chain, block: &Header, Slot(slot): Slot) -> Result<Hash> {
        let said = block.extension.as_ref().and_then(|it| it.reserved).unwrap_or(Hash::ZERO);
        let (parent, round) = (block.parent.round.0, block.round.0);
        let (is_opening, has_run_out) = (round % OPENING_ROUNDS == 1, self.period > self.term.period);
        let awaited_until = parent.next_multiple_of(OPENING_ROUNDS) + 1;
        let due_in = |round| match self.term {
            _ if has_run_out => Term { period: self.period, count: 0 },
            term if self.kind == AWAITED && round <= awaited_until => term,
            term => Term { count: term.count + 1, ..term },
        };
        let goes_on = (self.kind, self.proposer, parent + 1) == (SERVING, Some(block.proposer), round);
        let in_office = if said.0[8] == RESIGNING { RESIGNING } else { SERVING };
        let (term, kind) = if goes_on && !(has_run_out && is_opening) {
            (self.term, in_office)
        } else if is_opening && Incumbents::of(chain).draw(due_in(round)) == block.proposer {
            (due_in(round), in_office)
        } else {
            (due_in(round + 1), AWAITED)
        };
        let due = [&term.period.to_le_bytes()[..], &term.count.to_le_bytes(), &[kind], &[0; 23]].concat();
        ensure!(said.0[..] == due, "it should be {term:?}, of kind {kind}");
        *self = Self { term, kind, proposer: Some(block.proposer), period: slot / PERIOD_SLOTS };
        Ok(said)
    }
}
