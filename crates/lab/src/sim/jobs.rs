//! How long a replica's jobs take, and running only once those that every replica would repeat.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use tessel_network::shards::Coded;
use tessel_protocol::{BodyRef, Checkpoint, Hash, Round, ValidatorId};
use tessel_replica::{Description, Done, Inputs, Job};

const REMEMBERED_JOBS: usize = 64;

/// Roughly how long a job takes on one core.
pub fn cost_us(job: &Job) -> u64 {
    let work_us = match job.describe() {
        Description::Outline { bytes, pushed_bytes } => bytes / 200 + pushed_bytes / 40,
        Description::Assemble { bytes, .. } => bytes / 25,
        Description::Lanes { transfers } => 6 * transfers,
        Description::Rebuild { body, .. } => body.size() / 100,
        Description::Build { is_named: true, .. } => 0,
        Description::Build { bytes, .. } => bytes / 200,
        Description::Execute { inputs, bytes, .. } => bytes / 4 + (inputs.body.size() - bytes) / 25,
        Description::CheckSegment { certificates, body_bytes } => {
            600 * certificates.min(1) + 1_000 * certificates + body_bytes / 300
        }
        Description::Serve { pieces, cuts, .. } => {
            15 * pieces + cuts.map_or(0, |body| body.bytes as usize / 100)
        }
        Description::Restore { accounts } => accounts as usize / 2,
    };
    50 + work_us as u64
}

/// The peer whose request a job answers from the store, if that is what it does.
pub fn asker(job: &Job) -> Option<ValidatorId> {
    match job.describe() {
        Description::Serve { asker, .. } => Some(asker),
        _ => None,
    }
}

/// All that a job's result depends on.
#[derive(PartialEq)]
enum Subject {
    Body { round: Round, body: BodyRef },
    Block { inputs: Inputs, block: Checkpoint },
    Assembled(Hash),
}

/// Runs jobs for the replicas of one chain. The newest result is first.
#[derive(Default)]
pub struct SharedJobs {
    done: VecDeque<(Subject, Done)>,
    /// The shards that any replica keeps ready.
    coded: BTreeMap<BodyRef, Weak<Coded>>,
}

impl SharedJobs {
    pub fn run(&mut self, job: Job) -> Done {
        let subject = match job.describe() {
            Description::Rebuild { round, body } => Subject::Body { round, body },
            Description::Execute { inputs, block, .. } => Subject::Block { inputs, block },
            Description::Assemble { inputs, .. } => Subject::Assembled(inputs),
            Description::Serve { cuts: Some(body), .. } => return self.serve(job, body),
            _ => return job.run(),
        };
        let known = self.done.iter().find(|(known, _)| *known == subject);
        if let Some(done) = known.and_then(|(_, done)| done.try_clone()) {
            return done;
        }
        let done = job.run();
        if let Some(copy) = done.try_clone() {
            self.done.truncate(REMEMBERED_JOBS - 1);
            self.done.push_front((subject, copy));
        }
        done
    }

    fn serve(&mut self, job: Job, body: BodyRef) -> Done {
        if let Some(coded) = self.coded.get(&body).and_then(Weak::upgrade) {
            return job.run_with(&coded);
        }
        let done = job.run();
        self.coded.retain(|_, coded| coded.strong_count() > 0);
        self.coded.extend(done.coded().map(|coded| (body, Arc::downgrade(&coded))));
        done
    }
}
