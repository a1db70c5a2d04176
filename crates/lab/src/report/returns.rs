//! Where the time went between a validator's restart and its first vote.

use std::collections::{BTreeMap, HashMap};
use std::{fmt, path::Path};

use anyhow::Result;
use serde::Serialize;
use tessel_protocol::{Round, Time, ValidatorId};

use super::{NEVER_MS, Spread, Subject};
use crate::record::{Entry, Fact, Stage};

/// In their usual order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    /// The genesis, the store and the state are read.
    Loaded,
    /// A quorum has answered its question.
    Answered,
    /// It has every header up to the highest that anyone had justified at its start.
    Linked,
    /// It has passed over blocks by a state. Not every return does.
    Restored,
    /// It has executed or passed over those headers' blocks.
    Executed,
    /// It has executed a block that nobody had yet seen a child of justified.
    Level,
    /// The rules let it sign.
    Resumed,
    Voted,
}

use Milestone::*;

const MILESTONES: [Milestone; 8] = [Loaded, Answered, Linked, Restored, Executed, Level, Resumed, Voted];

struct Return {
    validator: ValidatorId,
    at: Time,
    /// The highest round that was justified anywhere by then.
    missed_until: Round,
    /// In milliseconds after the start.
    reached: BTreeMap<Milestone, u64>,
    executed_blocks: u64,
}

/// Each later start of an honest validator, unless another followed before any vote.
pub(super) struct Returns(Vec<Return>);

#[derive(Debug, Clone, Serialize)]
pub struct ReturnFigures {
    /// Over those that got so far.
    pub from_start_ms: BTreeMap<Milestone, Spread>,
    /// Before the first vote.
    pub executed_blocks: Spread,
}

impl Return {
    fn note(&mut self, Entry { at, fact, .. }: &Entry, justified: Round) {
        let mut reach = |milestone| _ = self.reached.entry(milestone).or_insert(at.since(self.at));
        match *fact {
            Fact::Loaded => reach(Loaded),
            Fact::Answered => reach(Answered),
            Fact::Reached(round, Stage::Justified) if round >= self.missed_until => reach(Linked),
            Fact::Skipped(_) => reach(Restored),
            Fact::Reached(round, Stage::BlockValid) => {
                self.executed_blocks += 1;
                let bars = [(self.missed_until, Executed), (justified, Level)];
                bars.into_iter().filter(|&(bar, _)| round >= bar).for_each(|(_, it)| reach(it));
            }
            Fact::Resumed { .. } => reach(Resumed),
            Fact::Voted(_) => reach(Voted),
            _ => {}
        }
    }
}

impl Returns {
    pub fn of(Subject { scenario, record, .. }: &Subject) -> Self {
        let honest = || record.entries.iter().filter(|entry| scenario.is_honest(entry.validator));
        let mut first_justified = BTreeMap::<Round, Time>::new();
        for entry in honest() {
            if let Fact::Reached(round, Stage::Justified) = entry.fact {
                first_justified.entry(round).and_modify(|at| *at = entry.at.min(*at)).or_insert(entry.at);
            }
        }
        let rounds: BTreeMap<_, _> = first_justified.into_iter().map(|(round, at)| (at, round)).collect();
        let justified_by = |at| rounds.range(..=at).next_back().map_or(Round(0), |(_, &round)| round);
        let (mut open, mut returns) = (HashMap::<_, Return>::new(), Vec::new());
        let owners = scenario.owners();
        let keeps_its_seat = |node| scenario.is_founder(node) && !owners.contains_key(&node);
        for entry @ &Entry { at, validator, .. } in honest() {
            if entry.fact == Fact::Started && at > record.start && keeps_its_seat(validator) {
                let (missed_until, reached) = (justified_by(at), BTreeMap::new());
                open.insert(validator, Return { validator, at, missed_until, reached, executed_blocks: 0 });
            } else if let Some(it) = open.get_mut(&validator) {
                it.note(entry, justified_by(at));
                if it.reached.contains_key(&Voted) {
                    returns.extend(open.remove(&validator));
                }
            }
        }
        returns.extend(open.into_values());
        returns.sort_by_key(|it| (it.at, it.validator));
        Self(returns)
    }

    pub fn until_first_vote_ms(&self) -> Spread {
        Spread::of(self.0.iter().map(|it| it.reached.get(&Voted).copied().unwrap_or(NEVER_MS)))
    }

    pub fn figures(&self) -> ReturnFigures {
        let spread =
            |milestone| Spread::of(self.0.iter().filter_map(|it| it.reached.get(&milestone).copied()));
        ReturnFigures {
            from_start_ms: MILESTONES
                .into_iter()
                .map(|it| (it, spread(it)))
                .filter(|it| it.1.count > 0)
                .collect(),
            executed_blocks: Spread::of(self.0.iter().map(|it| it.executed_blocks)),
        }
    }

    /// `returns.csv`: a line for each.
    pub fn write(&self, start: Time, path: &Path) -> Result<()> {
        let mut table = csv::Writer::from_path(path)?;
        table.serialize((["validator", "started_ms", "executed_blocks"], MILESTONES))?;
        for Return { validator, at, executed_blocks, reached, .. } in &self.0 {
            let times = MILESTONES.map(|it| reached.get(&it));
            table.serialize((validator, at.since(start), executed_blocks, times))?;
        }
        Ok(table.flush()?)
    }
}

impl fmt::Display for ReturnFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.from_start_ms.iter().try_for_each(|(it, ms)| write!(f, "{it:?} {}, ", ms.brief()))?;
        let restored = self.from_start_ms.get(&Restored).map_or(0, |it| it.count);
        write!(f, "after {} blocks; {restored} took a state", self.executed_blocks.brief())
    }
}
