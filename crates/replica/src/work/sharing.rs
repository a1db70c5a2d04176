//! For simulations, where many replicas in one process do the same work on the same block.

use std::collections::VecDeque;

use tessel_network::shards::Part;
use tessel_protocol::{Checkpoint, PartRef, Slot};

use super::{Done, Execution, Inputs, Job, Outcome, Task};

const REMEMBERED_RESULTS: usize = 32;

/// All that a job's result depends on, read from what the job really holds.
#[derive(PartialEq)]
enum Subject {
    Part(Slot, PartRef),
    Preview(Inputs),
    Block(Inputs, Checkpoint),
}

fn inputs(execution: &Execution, parts: &[Part]) -> Inputs {
    let mut inputs = execution.inputs();
    inputs.parts.extend(parts.iter().map(Part::name));
    inputs
}

/// Runs jobs for the replicas of one chain, and those that all of them would repeat only once.
#[derive(Default)]
pub struct SharedJobs(VecDeque<(Subject, Outcome)>);

impl SharedJobs {
    pub fn run(&mut self, job: Job) -> Done {
        let subject = match &job.task {
            Task::Rebuild { slot, gathered } => Subject::Part(*slot, gathered.part()),
            Task::Apply { execution, parts } => Subject::Preview(inputs(execution, parts)),
            Task::Execute { execution, parts, header } => {
                Subject::Block(inputs(execution, parts), header.checkpoint())
            }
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
            self.0.truncate(REMEMBERED_RESULTS - 1);
            self.0.push_front((subject, outcome));
        }
        done
    }
}

fn copy(outcome: &Outcome) -> Option<Outcome> {
    match outcome {
        Outcome::Parts { slot, parts } => Some(Outcome::Parts { slot: *slot, parts: parts.clone() }),
        Outcome::Applied(execution) => Some(Outcome::Applied(execution.clone())),
        Outcome::Valid(valid) => Some(Outcome::Valid(valid.clone())),
        Outcome::Invalid(checkpoint) => Some(Outcome::Invalid(*checkpoint)),
        _ => None,
    }
}
