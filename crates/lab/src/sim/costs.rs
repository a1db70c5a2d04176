//! What work takes on each kind of host. `journal/129-a-rig-and-a-cost-model.md` has the measurements,
//! and `journal/170-a-body-in-parts.md` their later fit.

use rand::{Rng, RngExt};
use rand_distr::Exp1;
use tessel_replica::{Description, Input, Job, Lane, Message, Output};

use super::clients::Desk;
use crate::scenario::Hosts;

/// On a shared host every validator checks the same certificate at the same moment.
const SHARED_CORE_PERCENT: u64 = 250;
/// The mean wait of a datagram for the hosts' tunnels, and for the threads that send and receive it.
const SHARED_LINK_US: f64 = 5_000.0;

/// What one transfer takes of a core thread that has its core to itself. `journal/434-every-step-of-a-transfer.md` says
/// which of these were measured.
const ADMITTING_NS: usize = 6_000;
const FORWARDING_NS: usize = 500;
/// One of the node's own clients' transfers costs this much more than any other in a final block.
const SETTLING_OWN_NS: usize = 2_400;
const SETTLING_NS: usize = 150;
/// About what a transfer takes of a parcel.
const ENTRY_BYTES: usize = 80;

/// How many transfers a step of the core thread dealt with, in each way.
#[derive(Debug, Default, Clone, Copy)]
pub struct Handled {
    admitted: usize,
    /// From a client, or in a parcel.
    pub received: usize,
    forwarded: usize,
    settled: usize,
    settled_own: usize,
}

impl Handled {
    pub fn of(input: &Input) -> Self {
        match input {
            Input::Submit { transfers, .. } => {
                Self { admitted: transfers.len(), received: transfers.len(), ..Self::default() }
            }
            Input::Message { message, .. } => Self { received: in_parcel(message), ..Self::default() },
            _ => Self::default(),
        }
    }

    pub fn add(&mut self, output: &Output, desk: &Desk) {
        match output {
            Output::Send { message, .. } => self.forwarded += in_parcel(message),
            Output::Forward { transfers, .. } => self.forwarded += transfers.len(),
            Output::Reported(block) => {
                self.settled += block.proof.header.transfers as usize;
                self.settled_own +=
                    desk.awaited().filter(|id| block.transfers.position(id).is_some()).count();
            }
            _ => {}
        }
    }
}

fn in_parcel(message: &Message) -> usize {
    match message {
        Message::Lane(tessel_lanes::Message::Parcel(parcel)) => parcel.entries.len().div_ceil(ENTRY_BYTES),
        _ => 0,
    }
}

impl Hosts {
    /// Which of a node's three workers runs a job. A modest host has no core to spare for checking transfers.
    pub(super) fn worker(self, job: &Job) -> usize {
        match (self, job.lane()) {
            (_, Lane::Round) => 0,
            (Self::Shared, Lane::Transfers) => 1,
            (_, Lane::Transfers | Lane::Background) => 2,
        }
    }

    /// What a step's transfers take of a core to itself, besides the scenario's `transfer_ns` for each that it received.
    pub(super) fn handling_ns(self, handled: Handled) -> u64 {
        let Handled { admitted, forwarded, settled, settled_own, .. } = handled;
        let own_ns = ADMITTING_NS * admitted + FORWARDING_NS * forwarded;
        match self {
            Self::Modest => 0,
            Self::Shared => (own_ns + SETTLING_OWN_NS * settled_own + SETTLING_NS * settled) as u64,
        }
    }

    /// Roughly how long a job takes.
    pub(super) fn job_us(self, job: &Job) -> u64 {
        let work_us = match (self, job.describe()) {
            (Self::Shared, Description::Outline { bytes, pushed_bytes }) => {
                (bytes - pushed_bytes) / 80 + pushed_bytes / 45
            }
            (Self::Shared, Description::Build { bytes, is_named }) => bytes / if is_named { 80 } else { 45 },
            (Self::Shared, Description::Rebuild { body, .. }) => 2_000 + body.size() / 22,
            (Self::Shared, Description::Execute { inputs, bytes, .. }) => {
                8_000 + bytes / 8 + inputs.body.size() / 100
            }
            (Self::Shared, Description::Lanes { transfers }) => 150 + 6 * transfers,
            _ => return super::jobs::cost_us(job),
        };
        50 + work_us as u64
    }

    /// How long a step takes that needs `work_ns` of a core to itself.
    pub(super) fn step_ns(self, work_ns: u64) -> u64 {
        match self {
            Self::Modest => work_ns,
            Self::Shared => work_ns * SHARED_CORE_PERCENT / 100,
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
