//! Times a validator's core thread, jobs and writes, and counts its messages.

use std::collections::VecDeque;
use std::sync::{LazyLock, mpsc};
use std::time::Instant;

use tessel_node::{Vitals, WrapJob};
use tessel_replica::{Event, Input, Message, Output, Recipients};

use super::{Growth, kernel::ThreadProbe};
use crate::gauges::Gauges;
use crate::messages::Kind;

/// No node gives its replica this. The probe sends it through the clients' queue, to see how long that takes.
const MARKER: Input = Input::ClockSet { by_ms: 0 };

/// The part that runs on the core thread.
pub struct NodeProbe {
    gauges: Gauges,
    others: usize,
    /// When each marker was queued, and each write that is under way was asked for.
    markers: mpsc::Receiver<Instant>,
    writes: VecDeque<Instant>,
}

impl NodeProbe {
    /// Also returns what a sampler should poll once the node runs.
    pub fn new(gauges: Gauges, validators: usize) -> (Self, impl FnMut(&Vitals, &Gauges, bool) + Send) {
        let (queued, markers) = mpsc::channel();
        let (mut threads, mut growth) = (ThreadProbe::default(), Growth::default());
        let mut is_refused = false;
        let poll = move |vitals: &Vitals, gauges: &Gauges, is_thorough: bool| {
            if is_thorough {
                threads.poll(gauges, ["thread_us", "thread_wait_us", "thread_turns"]);
            }
            vitals.counters().iter().for_each(|it| growth.add(gauges, "counted", it.name, it.value));
            // One that found no room is offered again, with its clock still running.
            if is_refused || queued.send(Instant::now()).is_ok() {
                is_refused = !vitals.submit(MARKER);
            }
        };
        (Self { gauges, others: validators - 1, markers, writes: VecDeque::new() }, poll)
    }

    pub fn time_jobs(&self) -> WrapJob {
        let gauges = self.gauges.clone();
        Box::new(move |job| {
            let (gauges, (name, _), queued) = (gauges.clone(), job.label(), Instant::now());
            Box::new(move || {
                gauges.time("job_queue_us", name, queued);
                let (began, done) = (Instant::now(), job.run());
                gauges.time("job_us", name, began);
                done
            })
        })
    }

    /// Times what the lab itself does on the core thread.
    pub fn time_own<T>(&self, name: &str, work: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), work());
        self.gauges.time("lab_us", name, began);
        result
    }

    /// The name of the step that an input begins, or `None` if it is not for the replica.
    pub fn before(&mut self, input: &Input) -> Option<&'static str> {
        Some(match input {
            Input::ClockSet { by_ms: 0 } => {
                self.gauges.time("queue_us", "core", self.markers.try_recv().ok()?);
                return None;
            }
            Input::Message { message, .. } => name_of(message),
            Input::Written => {
                self.writes.pop_front().into_iter().for_each(|at| self.gauges.time("sync_us", "store", at));
                "written"
            }
            Input::Tick => "tick",
            Input::Submit { .. } => "submit",
            Input::Done(_) => "done",
            _ => "other",
        })
    }

    pub fn after(&mut self, step: &str, began: Instant, outputs: &[Output]) {
        self.gauges.time("step_us", step, began);
        for output in outputs {
            match output {
                Output::Send { to, message } => {
                    let peers = match to {
                        Recipients::Everyone => self.others,
                        Recipients::Some(peers) => peers.len(),
                        Recipients::One(_) => 1,
                    };
                    self.gauges.add("sent", name_of(message), peers as u64);
                }
                Output::Write(_) => self.writes.push_back(Instant::now()),
                Output::Event(Event::Recorded { .. }) => self.gauges.time("sync_us", "vote", began),
                Output::Work(job) if job.label().0 == "spread" => self.gauges.time("lead_us", "cut", began),
                _ => {}
            }
        }
    }
}

fn name_of(message: &Message) -> &'static str {
    static NAMES: LazyLock<Vec<String>> =
        LazyLock::new(|| Kind::all().iter().map(|kind| format!("{kind:?}")).collect());
    &NAMES[Kind::of(message) as usize]
}
