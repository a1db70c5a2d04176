//! What work takes on each kind of host. `journal/129-a-rig-and-a-cost-model.md` has the measurements,
//! and `journal/170-a-body-in-parts.md` their later fit.

use rand::{Rng, RngExt};
use rand_distr::Exp1;
use tessel_replica::{Description, Job};

use crate::scenario::Hosts;

/// On a shared host every validator checks the same certificate at the same moment.
const SHARED_CORE_PERCENT: u64 = 250;
const SHARED_CUT_BYTE_NS: u64 = 10;
/// The mean wait of a datagram for the hosts' tunnels, and for the threads that send and receive it.
const SHARED_LINK_US: f64 = 5_000.0;

impl Hosts {
    /// Roughly how long a job takes.
    pub(super) fn job_us(self, job: &Job) -> u64 {
        let work_us = match (self, job.describe()) {
            (Self::Shared, Description::Cut { bytes }) => bytes / 100,
            (Self::Shared, Description::Build { bytes, is_named }) => bytes / if is_named { 80 } else { 45 },
            (Self::Shared, Description::Rebuild { body, .. }) => 2_000 + body.size() / 22,
            (Self::Shared, Description::Join { bytes, .. }) => bytes / 45,
            (Self::Shared, Description::Begin { bytes, .. }) => 2_000 + bytes * 14 / 100,
            (Self::Shared, Description::Execute { inputs, bytes, .. }) => {
                8_000 + bytes / 8 + inputs.body.size() / 100
            }
            (Self::Shared, Description::CheckTransfers { transfers }) => 150 + 6 * transfers,
            _ => return super::jobs::cost_us(job),
        };
        50 + work_us as u64
    }

    /// How long a step takes that needs `work_ns` of a core to itself, and cuts a body of so many bytes.
    pub(super) fn step_ns(self, work_ns: u64, cut_bytes: usize) -> u64 {
        match self {
            Self::Modest => work_ns,
            Self::Shared => work_ns * SHARED_CORE_PERCENT / 100 + SHARED_CUT_BYTE_NS * cut_bytes as u64,
        }
    }

    /// What the hosts add to a link's delay.
    pub(super) fn link_us(self, rng: &mut impl Rng) -> u64 {
        match self {
            Self::Modest => 0,
            Self::Shared => (SHARED_LINK_US * rng.sample::<f64, _>(Exp1)) as u64,
        }
    }
}
