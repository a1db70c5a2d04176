//! For simulations, where many replicas in one process do the same work on the same block.

use std::collections::VecDeque;

use tessel_protocol::{Checkpoint, PartRef, Slot, ValidatorId};

use crate::job::{Outcome, Task};
use crate::{Done, Job};

const REMEMBERED: usize = 32;

/// All that a job's result depends on. A header commits to its body and to its parent's state.
#[derive(PartialEq)]
enum Subject {
    Part(Slot, PartRef),
    Preview(Slot, ValidatorId, Checkpoint, Vec<PartRef>),
    Block(Checkpoint),
}

/// Runs jobs for the replicas of one chain, and those that all of them would repeat only once.
#[derive(Default)]
pub struct SharedJobs(VecDeque<(Subject, Outcome)>);

impl SharedJobs {
    pub fn run(&mut self, job: Job) -> Done {
        let subject = match &job.task {
            Task::Rebuild { slot, gathered } => Subject::Part(*slot, gathered.part()),
            Task::Apply { slot, proposer, parent, named, .. } => {
                Subject::Preview(*slot, *proposer, *parent, named.clone())
            }
            Task::Execute { header, .. } => Subject::Block(header.checkpoint()),
            _ => return job.run(),
        };
        let known = self.0.iter().find(|(known, _)| *known == subject);
        if let Some(outcome) = known.and_then(|(_, outcome)| copy(outcome)) {
            return Done {
                outcome: Box::new(outcome),
                issued: job.issued,
                checked_bytes: job.checked_bytes(),
            };
        }
        let done = job.run();
        if let Some(outcome) = copy(&done.outcome) {
            self.0.truncate(REMEMBERED - 1);
            self.0.push_front((subject, outcome));
        }
        done
    }
}

fn copy(outcome: &Outcome) -> Option<Outcome> {
    match outcome {
        Outcome::Parts { from, slot, parts } => {
            Some(Outcome::Parts { from: *from, slot: *slot, parts: parts.clone() })
        }
        Outcome::Applied { slot, proposer, draft } => {
            Some(Outcome::Applied { slot: *slot, proposer: *proposer, draft: draft.clone() })
        }
        Outcome::Executed { checkpoint, executed } => {
            Some(Outcome::Executed { checkpoint: *checkpoint, executed: executed.clone() })
        }
        _ => None,
    }
}
