//! C3: making the block that a leader has outlined, from the batches that are here.
//!
//! One block is made at a time, and at most two for a round: by its leader's outline, and by one that a peer has passed on.
//! The result counts only if it matches the header. Otherwise, or if batches stay missing, the body is fetched.
//! A batch that is here and unchecked is not missing: a node that is short of processors would only add to its work.

use std::collections::BTreeMap;

use tessel_consensus::LONGEST_RUN;
use tessel_lanes::Input;
use tessel_protocol::{Interval, MAX_BODY_BYTES, Round, Time, ValidatorId};

use crate::chain::{Block, Blocks, Place, Stage};
use crate::context::Context;
use crate::notice::Notice;
use crate::outline::Outline;
use crate::work::{Finished, Task};

/// A validator that has paused finds so many rounds' outlines, and their batches, waiting. One that is further behind
/// takes no more, and so has no more batches repaired or checked.
const KEPT_ROUNDS: u32 = 64;
/// The body is fetched once batches have been missing for so long.
const PATIENCE: Interval = Interval::from_millis(800);

#[derive(Default)]
pub struct Assembling {
    rounds: BTreeMap<Round, Outlined>,
    /// The round that a worker has, and since when.
    running: Option<(Round, Time)>,
}

struct Outlined {
    outline: Outline,
    leader: ValidatorId,
    is_leaders: bool,
    /// Its parent is executed, and the lanes have been told so.
    is_next: bool,
    patient_until: Time,
    /// From when its parent was executed.
    checks: Option<Checks>,
    progress: Progress,
}

/// A batch that names an account which is not final yet cannot be checked, so checks are awaited only while they go on.
#[derive(Clone, Copy)]
struct Checks {
    lacking: usize,
    patient_until: Time,
}

enum Progress {
    Waiting,
    Running,
    /// It waits for its header.
    Made(Box<Finished>),
    Over,
}

fn is_wanted(block: &Block) -> bool {
    matches!(block.stage, Stage::Waiting) && block.place > Place::Loose
}

impl Assembling {
    /// `leader` is that of the outline's round. Anyone else is believed only about a header that is here.
    pub fn on_outline(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        leader: ValidatorId,
        outline: &Outline,
    ) {
        let (round, present, is_leaders) = (outline.round, blocks.round(), from == leader);
        let is_near = (present - KEPT_ROUNDS..=present + LONGEST_RUN).contains(&round);
        let is_news = match self.rounds.get(&round) {
            Some(known) => {
                // An incumbent that was expected to lead a coming round may have lost its term since.
                let was_mistaken = cx.chain.has_incumbents() && known.leader != leader;
                is_leaders && (!known.is_leaders || was_mistaken) && known.outline != *outline
            }
            None => is_leaders || blocks.of_round(round).any(|block| outline.suits(&block.header)),
        };
        let is_in_reach = blocks.certificates().finalized_round() <= blocks.head().round + KEPT_ROUNDS;
        if is_near
            && is_in_reach
            && is_news
            && outline.bytes as usize <= MAX_BODY_BYTES
            && round > blocks.root().checkpoint.round
        {
            let batches = Vec::from_iter(cx.shelf.lacks(&outline.batches));
            let is_next = blocks.state_at(outline.parent).is_some();
            if !batches.is_empty() {
                if is_leaders && round >= present {
                    cx.notify(Notice::Lacking(batches.clone()));
                }
                cx.notify(Notice::ForLanes(Input::Want { batches, leader, is_next }));
            }
            let (outline, patient_until) = (outline.clone(), cx.now + cx.chain.duration_of(PATIENCE));
            self.rounds.insert(
                round,
                Outlined {
                    outline,
                    leader,
                    is_leaders,
                    is_next,
                    patient_until,
                    checks: None,
                    progress: Progress::Waiting,
                },
            );
            cx.notify(Notice::Changed);
        }
    }

    /// A node that is behind has yet to make the old epoch's last final blocks. What a worker is making of them will be dropped.
    pub fn enter_epoch(&mut self, cx: &Context) {
        self.rounds.retain(|&round, _| round <= cx.chain.origin().round);
        if let Some(outlined) = self.running.take().and_then(|(round, _)| self.rounds.get_mut(&round)) {
            outlined.progress = Progress::Waiting;
        }
    }

    /// Returns how long the worker took.
    pub fn on_made(&mut self, cx: &Context, made: Option<Finished>) -> Option<u64> {
        let (round, since) = self.running.take()?;
        let outlined = self.rounds.get_mut(&round).filter(|it| matches!(it.progress, Progress::Running))?;
        outlined.progress = made.map_or(Progress::Over, |made| Progress::Made(made.into()));
        Some(cx.now.since(since))
    }

    /// After a step back, its patience would otherwise last for the size of the step.
    pub fn on_clock_jump(&mut self, cx: &Context) {
        let latest = cx.now + cx.chain.duration_of(PATIENCE);
        for Outlined { patient_until, checks, .. } in self.rounds.values_mut() {
            let both = checks.iter_mut().map(|it| &mut it.patient_until).chain([patient_until]);
            both.for_each(|until| *until = latest.min(*until));
        }
    }

    /// The round that a worker has.
    pub fn running(&self) -> Option<Round> {
        self.running.map(|(round, _)| round)
    }

    pub fn awaits_batches(&self) -> bool {
        self.rounds.values().any(|outlined| matches!(outlined.progress, Progress::Waiting))
    }

    /// The rounds whose bodies need not be fetched, since they are about to be made here.
    pub fn expected(&self, cx: &Context, blocks: &Blocks) -> Vec<Round> {
        let is_expected = |Outlined { outline, patient_until, checks, progress, .. }: &&Outlined| {
            let is_coming = match progress {
                Progress::Waiting => {
                    cx.now < *patient_until
                        || cx.shelf.lacks(&outline.batches).next().is_none()
                        || (checks.is_none_or(|it| cx.now < it.patient_until)
                            && cx.shelf.awaits_checks(&outline.batches))
                }
                Progress::Running | Progress::Made(_) => true,
                Progress::Over => false,
            };
            is_coming && blocks.of_round(outline.round).all(|block| outline.suits(&block.header))
        };
        self.rounds.values().filter(is_expected).map(|outlined| outlined.outline.round).collect()
    }

    /// When a body may next have to be fetched after all.
    pub fn deadline(&self, now: Time) -> Option<Time> {
        let waiting = self.rounds.values().filter(|outlined| matches!(outlined.progress, Progress::Waiting));
        waiting
            .flat_map(|it| it.checks.map(|it| it.patient_until).into_iter().chain([it.patient_until]))
            .filter(|&until| until > now)
            .min()
    }

    /// Compares what is made with its header, and has the next block made.
    pub fn review(&mut self, cx: &mut Context, blocks: &Blocks) {
        let (present, root) = (blocks.round(), blocks.root().checkpoint.round);
        let is_needed = |round| blocks.of_round(round).any(|it| is_wanted(it) && blocks.is_certified(it));
        self.rounds.retain(|&round, _| round > root && (round + KEPT_ROUNDS >= present || is_needed(round)));
        for (&round, Outlined { outline, leader, is_next: was_next, checks, progress, .. }) in
            &mut self.rounds
        {
            let of_round = || blocks.of_round(round).filter(|block| outline.suits(&block.header));
            let block = of_round().max_by_key(|block| blocks.is_certified(block));
            match (&*progress, block) {
                (_, Some(block)) if !matches!(block.stage, Stage::Waiting) => *progress = Progress::Over,
                _ if !blocks.may_execute() => {}
                (Progress::Made(_), Some(block)) if is_wanted(block) => {
                    if let Progress::Made(made) = std::mem::replace(progress, Progress::Over) {
                        let valid = made.validate(&block.header);
                        cx.notify(valid.map_or(Notice::Mismatch(round), |it| Notice::Assembled(it.into())));
                    }
                }
                (Progress::Waiting, Some(block))
                    if is_wanted(block)
                        && cx.peers.me().is_some_and(|me| cx.shelf.lacks_for_good(&outline.batches, me)) =>
                {
                    *progress = Progress::Over;
                    cx.notify(Notice::Stalled(block.checkpoint));
                }
                (Progress::Waiting, _) if self.running.is_none() => {
                    // An outline may overtake the certificate that starts its round.
                    let is_due = (present..=present + 1).contains(&round)
                        || block.is_some_and(|it| blocks.is_certified(it));
                    let is_next = blocks.state_at(outline.parent).is_some();
                    if is_next && !std::mem::replace(was_next, true) {
                        let (batches, leader) = (Vec::from_iter(cx.shelf.lacks(&outline.batches)), *leader);
                        if !batches.is_empty() {
                            cx.notify(Notice::ForLanes(Input::Want { batches, leader, is_next }));
                        }
                    }
                    if let Some(lacking) = is_next.then(|| cx.shelf.lacks(&outline.batches).count())
                        && checks.is_none_or(|it| lacking < it.lacking)
                    {
                        *checks =
                            Some(Checks { lacking, patient_until: cx.now + cx.chain.duration_of(PATIENCE) });
                    }
                    if is_due
                        && is_next
                        && let Some(batches) = cx.shelf.find(&outline.batches)
                        && let Some(execution) = blocks.start_child(&cx.chain, outline.parent, outline.beat)
                    {
                        (*progress, self.running) = (Progress::Running, Some((round, cx.now)));
                        cx.work(Task::Assemble { execution, outline: outline.clone().into(), batches });
                    }
                }
                _ => {}
            }
        }
    }
}
