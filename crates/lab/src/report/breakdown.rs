//! Where the time went: a block's from its cut, and a transfer's from when it was due.

use std::collections::{BTreeMap, HashMap};
use std::{fmt, ops::Range, path::Path};

use anyhow::Result;
use serde::Serialize;
use tessel_protocol::{Round, Time, ValidatorId};

use super::{Spread, Subject, time::ranks};
use crate::check::Fate;
use crate::record::{Block, Fact, Stage};

/// When each honest validator first reached each stage of each final block whose cut is on record.
pub(super) struct Journeys(BTreeMap<Round, Journey>);

struct Journey {
    block: Block,
    cut: Time,
    /// In milliseconds after the cut.
    stages: BTreeMap<Stage, HashMap<ValidatorId, u32>>,
}

#[derive(Debug, Clone, Serialize)]
pub struct Breakdown {
    pub between_cuts_ms: Spread,
    pub block_transfers: Spread,
    /// From a block's cut to each stage, over all honest validators.
    pub from_cut_ms: BTreeMap<Stage, Spread>,
    pub transfers: Legs,
    /// The same for the hundredth that waited longest.
    pub slowest_transfers: Legs,
}

/// The parts of a paid transfer's wait.
#[derive(Debug, Clone, Serialize)]
pub struct Legs {
    pub due_to_cut_ms: Spread,
    /// Final blocks that were cut meanwhile without it.
    pub blocks_missed: Spread,
    /// Until the node that gave the receipt reported the block.
    pub cut_to_reported_ms: Spread,
    pub reported_to_verified_ms: Spread,
}

/// How the blocks of one stretch went among the validators.
pub(super) struct Progress {
    /// The ms until half, 90% and the last of those who reached a stage had, and their number. Each is the blocks' median.
    pub stages: BTreeMap<Stage, [u32; 4]>,
    /// The last hundredth to report each block, and after how many ms.
    pub last: Vec<(ValidatorId, u32)>,
}

impl Journeys {
    pub fn of(subject: &Subject) -> Self {
        let Subject { scenario, record, verdict, .. } = subject;
        let blocks: HashMap<_, _> =
            verdict.history.blocks.iter().map(|(block, _)| (block.checkpoint.round, *block)).collect();
        let mut journeys = BTreeMap::new();
        for entry in &record.entries {
            if let Fact::Reached(round, Stage::Cut) = entry.fact
                && let Some(&block) = blocks.get(&round).filter(|block| block.proposer == entry.validator)
            {
                journeys.insert(round, Journey { block, cut: entry.at, stages: BTreeMap::new() });
            }
        }
        for entry in record.entries.iter().filter(|entry| scenario.is_honest(entry.validator)) {
            let (round, stage) = match &entry.fact {
                Fact::Reached(round, stage) if *stage != Stage::Cut => (*round, *stage),
                Fact::Proposed(block) => (block.round, Stage::Proposed),
                Fact::Voted(vote) if vote.is_finalize() => (vote.target().round, Stage::VotedToFinalize),
                Fact::Voted(vote) => (vote.target().round, Stage::VotedToJustify),
                Fact::Finalized(block) => (block.checkpoint.round, Stage::Reported),
                _ => continue,
            };
            if let Some(Journey { cut, stages, .. }) = journeys.get_mut(&round) {
                let ms = entry.at.since(*cut) as u32;
                let reached = stages.entry(stage).or_default().entry(entry.validator).or_insert(ms);
                // A body is gathered once the last of its parts is.
                if stage == Stage::Gathered {
                    *reached = ms.max(*reached);
                }
            }
        }
        Self(journeys)
    }

    /// For the blocks that were cut within `span`, if any were, and for these transfers.
    pub fn breakdown<'a>(
        &self,
        start: Time,
        span: &Range<Time>,
        fates: impl Iterator<Item = &'a Fate<'a>>,
    ) -> Option<Breakdown> {
        let within = || self.0.values().filter(|journey| span.contains(&journey.cut));
        within().next()?;
        let mut from_cut = BTreeMap::<_, Vec<u64>>::new();
        for (stage, times) in within().flat_map(|journey| &journey.stages) {
            from_cut.entry(*stage).or_default().extend(times.values().copied().map(u64::from));
        }
        let mut cuts: Vec<_> = self.0.values().map(|journey| journey.cut).collect();
        cuts.sort_unstable();
        let mut legs: Vec<_> = fates.filter_map(|fate| self.legs(fate, start, &cuts)).collect();
        legs.sort_unstable_by_key(|[to_cut, _, to_report, to_receipt]| to_cut + to_report + to_receipt);
        let gaps = cuts.windows(2).filter(|pair| span.contains(&pair[1]));
        Some(Breakdown {
            between_cuts_ms: Spread::of(gaps.map(|pair| pair[1].since(pair[0]))),
            block_transfers: Spread::of(within().map(|journey| journey.block.transfers.into())),
            from_cut_ms: from_cut.into_iter().map(|(stage, times)| (stage, Spread::of(times))).collect(),
            transfers: Legs::of(&legs),
            slowest_transfers: Legs::of(&legs[legs.len() * 99 / 100..]),
        })
    }

    pub fn progress(&self, span: &Range<Time>) -> Progress {
        let (mut blocks, mut last) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let within = self.0.values().filter(|journey| span.contains(&journey.cut));
        for (&stage, times) in within.flat_map(|journey| &journey.stages) {
            let own = ranks(times.values().copied().collect());
            blocks.entry(stage).or_default().extend(own.map(|[a, b, c]| [a, b, c, times.len() as u32]));
            if stage == Stage::Reported {
                let mut times = Vec::from_iter(times.iter().map(|(&who, &ms)| (who, ms)));
                times.sort_unstable_by_key(|&(who, ms)| (ms, who));
                last.extend(&times[times.len() * 99 / 100..]);
            }
        }
        let medians = |blocks: Vec<[u32; 4]>| {
            std::array::from_fn(|at| Spread::of(blocks.iter().map(|block| block[at].into())).p50 as u32)
        };
        Progress { stages: blocks.into_iter().map(|(stage, it)| (stage, medians(it))).collect(), last }
    }

    fn legs(&self, fate: &Fate, start: Time, cuts: &[Time]) -> Option<[u64; 4]> {
        let (receipt, due) = (fate.receipt?, start + u64::from(fate.row.at_ms));
        let Journey { cut, stages, .. } = self.0.get(&fate.place()?.0.round)?;
        let to_report = u64::from(*stages.get(&Stage::Reported)?.get(&receipt.node)?);
        let [first, own] = [due, *cut].map(|time| cuts.partition_point(|&it| it < time) as u64);
        Some([cut.since(due), own.saturating_sub(first), to_report, receipt.at.since(*cut + to_report)])
    }

    /// `blocks.csv`: for each block, how long after its cut a quorum had reached each stage.
    pub fn write(&self, subject: &Subject, path: &Path) -> Result<()> {
        let (mut table, start) = (csv::Writer::from_path(path)?, subject.record.start);
        let stages: std::collections::BTreeSet<_> = self.0.values().flat_map(|it| it.stages.keys()).collect();
        table.serialize((["round", "leader", "transfers", "bytes", "beat_ms", "cut_ms"], &stages))?;
        for (round, Journey { block, cut, stages: reached }) in self.0.iter().filter(|it| it.1.cut >= start) {
            let by_quorum = |&stage: &&Stage| {
                let mut times: Vec<_> = reached.get(stage)?.values().collect();
                times.sort_unstable();
                times.get(if *stage == Stage::Proposed { 0 } else { subject.scenario.quorum() - 1 }).copied()
            };
            let [beat_ms, cut_ms] = [subject.time_of(block), *cut].map(|it| it.since(start));
            let times: Vec<_> = stages.iter().map(by_quorum).collect();
            table.serialize((
                round,
                block.proposer,
                block.transfers,
                block.body_bytes,
                beat_ms,
                cut_ms,
                times,
            ))?;
        }
        Ok(table.flush()?)
    }
}

impl Legs {
    fn of(legs: &[[u64; 4]]) -> Self {
        let [due_to_cut_ms, blocks_missed, cut_to_reported_ms, reported_to_verified_ms] =
            std::array::from_fn(|leg| Spread::of(legs.iter().map(|it| it[leg])));
        Self { due_to_cut_ms, blocks_missed, cut_to_reported_ms, reported_to_verified_ms }
    }
}

impl fmt::Display for Legs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [cut, missed, reported, verified] =
            [self.due_to_cut_ms, self.blocks_missed, self.cut_to_reported_ms, self.reported_to_verified_ms]
                .map(Spread::brief);
        write!(f, "{cut} to the cut, missing {missed} blocks; {reported} to the report; {verified} to verify")
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stages: Vec<_> =
            self.from_cut_ms.iter().map(|(it, ms)| format!("{it:?} {}", ms.brief())).collect();
        let [gap, transfers] = [self.between_cuts_ms, self.block_transfers].map(Spread::brief);
        writeln!(f, "  blocks      {gap} ms apart, of {transfers} transfers")?;
        for (line, stages) in stages.chunks(4).enumerate() {
            writeln!(f, "  {:12}{}", if line == 0 { "from a cut" } else { "" }, stages.join(", "))?;
        }
        writeln!(f, "  a transfer  {}\n  slowest 1%  {}", self.transfers, self.slowest_transfers)
    }
}
