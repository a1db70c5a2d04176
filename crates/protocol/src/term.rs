//! From version 10 of the rules, a header says whose term it is. Voters check that against its parent, and no verifier reads it.
//!
//! A term's *incumbent* can take office only in an *opening,* which is one round in eight. It then leads every round until it
//! loses one. Only a round of its own counts against it, so colluders cannot pass over an honest successor.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Beat, Chain, Hash, Header, Places, Round, Rules, ValidatorId, encode};

/// No term outlasts its period by more than an opening.
pub const PERIOD_SLOTS: u32 = 64;
/// As far as a skip vote may reach (S8), so one certificate can end the rounds up to the next opening, and no further ones.
pub const OPENING_ROUNDS: u32 = 8;

/// Each period counts its terms afresh, so nothing that was done in one bears on who leads the next.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Term {
    pub period: u32,
    pub count: u32,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub enum Incumbency {
    /// The incumbent waits for its opening.
    #[default]
    Awaited,
    /// It has proposed this block.
    Serving,
    /// The same, and it will propose no more.
    Resigning,
}

/// What one block says of its term, with the block's round and the period of its date.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Office {
    pub term: Term,
    pub incumbency: Incumbency,
    pub round: Round,
    pub period: u32,
}

impl Round {
    pub fn is_opening(self) -> bool {
        self.0 % OPENING_ROUNDS == 1
    }

    /// The first opening after this round.
    pub fn next_opening(self) -> Self {
        Self(self.0.div_ceil(OPENING_ROUNDS).saturating_mul(OPENING_ROUNDS).saturating_add(1))
    }
}

impl Chain {
    pub fn has_incumbents(&self) -> bool {
        self.rules() >= Rules::V10
    }

    pub fn period_of(&self, beat: Beat) -> u32 {
        self.slot_of(beat).0 / PERIOD_SLOTS
    }
}

/// Draws each term's incumbent.
pub struct Incumbents {
    seed: Hash,
    validators: Vec<ValidatorId>,
    places: Places,
}

impl Incumbents {
    pub fn of(chain: &Chain) -> Self {
        let seed = Hash::of("tessel/terms", &(chain.id(), chain.epoch().number));
        Self { seed, validators: chain.validators().collect(), places: Places::of(chain) }
    }

    pub fn draw(&self, term: Term) -> ValidatorId {
        self.places.draw(&self.validators, Hash::of("tessel/incumbent", &(self.seed, term)))
    }
}

impl Office {
    /// That of a block of this epoch, or of its origin.
    pub fn of(chain: &Chain, header: Option<&Header>) -> Self {
        let period = chain.period_of(chain.beat_of(header));
        let said = chain.unless_origin(header).and_then(|header| header.extension.as_ref()?.reserved);
        let first = (Term { period, count: 0 }, Incumbency::Awaited);
        let (term, incumbency) =
            said.and_then(|it| borsh::from_slice(&it.0[..SAID_BYTES]).ok()).unwrap_or(first);
        Self { term, incumbency, round: header.map_or(chain.origin().round, |it| it.round), period }
    }

    /// Whether the term's period is over.
    pub fn has_run_out(&self) -> bool {
        self.period > self.term.period
    }

    /// The term that a child of this block has in this round, unless its incumbent just goes on.
    pub fn due_in(&self, round: Round) -> Term {
        match self.incumbency {
            _ if self.has_run_out() => Term { period: self.period, count: 0 },
            Incumbency::Awaited if round <= self.round.next_opening() => self.term,
            _ => Term { count: self.term.count.wrapping_add(1), ..self.term },
        }
    }

    /// What a child's header must say, unless it resigns. No block ends more than one term.
    pub fn child(&self, incumbents: &Incumbents, round: Round, proposer: ValidatorId) -> (Term, Incumbency) {
        let may_go_on = self.incumbency == Incumbency::Serving
            && round == self.round + 1
            && !(self.has_run_out() && round.is_opening());
        let due = self.due_in(round);
        if may_go_on && proposer == incumbents.draw(self.term) {
            (self.term, Incumbency::Serving)
        } else if round.is_opening() && proposer == incumbents.draw(due) {
            (due, Incumbency::Serving)
        } else {
            (self.due_in(round + 1), Incumbency::Awaited)
        }
    }

    /// The `reserved` field of such a child.
    pub fn spell_child(
        &self,
        incumbents: &Incumbents,
        round: Round,
        proposer: ValidatorId,
        resigns: bool,
    ) -> Hash {
        let said = match self.child(incumbents, round, proposer) {
            (term, Incumbency::Serving) if resigns => (term, Incumbency::Resigning),
            said => said,
        };
        let mut field = Hash::ZERO;
        field.0[..SAID_BYTES].copy_from_slice(&encode(&said));
        field
    }

    /// Whether this header says what a child of this block may.
    pub fn admits(&self, incumbents: &Incumbents, child: &Header) -> bool {
        let said = child.extension.as_ref().and_then(|it| it.reserved);
        [false, true]
            .iter()
            .any(|&resigns| said == Some(self.spell_child(incumbents, child.round, child.proposer, resigns)))
    }
}

/// Two numbers and a kind. The rest of the field is zeros.
const SAID_BYTES: usize = 9;
