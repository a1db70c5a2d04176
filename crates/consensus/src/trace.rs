//! One step of the rules, as `spec/Validator.tla` must reproduce it.

use serde::Serialize;
use tessel_protocol::{Round, Term, Time, ValidatorId};

use crate::{Action, Consensus, Input, LONGEST_RUN, Standing};

/// An input, and all that can be seen to follow from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Handled {
    pub input: Input,
    pub actions: Vec<Action>,
    deadline: Time,
    shown: Shown,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    incumbents: Vec<(Term, ValidatorId)>,
}

/// What the rules tell the other parts when asked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
struct Shown {
    round: Round,
    hop_ms: u128,
    standing: Standing,
    may_sign: bool,
    leads_from: Option<Round>,
    held: Round,
    is_oriented: bool,
    is_listening: bool,
    bar: Option<Round>,
    is_stalled: bool,
    /// The coming rounds whose leaders are absent.
    absent: Vec<Round>,
    /// Who leads the last round, the present one and the next.
    leaders: [ValidatorId; 3],
}

impl Consensus {
    /// [`Self::handle`], for a trace.
    pub fn handle_traced(&mut self, clock: Time, input: Input) -> Handled {
        let mut incumbents = self.serving.draws();
        let actions = self.handle(clock, input.clone());
        incumbents.extend(self.serving.draws());
        let coming = (0..LONGEST_RUN).map(|ahead| self.round() + ahead);
        let shown = Shown {
            round: self.round(),
            hop_ms: self.hop().as_millis(),
            standing: self.standing(),
            may_sign: self.may_sign(),
            leads_from: self.leads_from(),
            held: self.holding.round,
            is_oriented: self.is_oriented(),
            is_listening: self.is_listening(),
            bar: self.bar(),
            is_stalled: self.is_stalled(),
            leaders: [(self.round() - 1).max(Round(1)), self.round(), self.round() + 1]
                .map(|it| self.leader(it)),
            absent: coming.filter(|&round| self.is_absent(round)).collect(),
        };
        Handled { input, actions, deadline: self.deadline(), shown, incumbents }
    }
}
