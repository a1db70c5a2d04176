//! What a drill measures in order to explain its waits. None of it is checked.

mod kernel;
mod node;

use std::sync::{Arc, OnceLock};
use std::{io, thread, time::Duration};

use tessel_protocol::Time;

pub use self::kernel::HostProbe;
pub use self::node::NodeProbe;
use super::log::{Line, Log};
use crate::clock;
use crate::gauges::{Gauges, Reading, Source};
use crate::scenario::{Scenario, ms};

/// Prime, so that it falls everywhere in a beat.
const TICK: Duration = Duration::from_millis(191);
/// To read every thread of a node at every tick took it 2 ms a second.
const TICKS_BETWEEN_THOROUGH: u32 = 10;
/// A process that is killed loses no more than this of its readings.
const LONGEST_READING_MS: u64 = 20_000;

pub struct Sampler {
    pub source: Source,
    pub gauges: Gauges,
    pub log: Log,
    /// The scenario's time zero, once it is known.
    pub start: Arc<OnceLock<Time>>,
}

impl Sampler {
    /// Starts a thread that polls at every tick, and logs the gauges of each phase, until the load ends.
    /// `poll` is told whether to be thorough, which it is now and then, and before each logging.
    pub fn start(
        self,
        scenario: &Scenario,
        mut poll: impl FnMut(&Gauges, bool) + Send + 'static,
    ) -> io::Result<thread::JoinHandle<()>> {
        let borders = borders_ms(scenario);
        let (duration_ms, mut since) = (scenario.duration_ms(), clock::now());
        thread::Builder::new().name("lab-gauges".into()).spawn(move || {
            let mut is_thorough = (0..TICKS_BETWEEN_THOROUGH).map(|tick| tick == 0).cycle();
            while self.start.get().is_none_or(|&start| since < start + duration_ms) {
                thread::sleep(TICK);
                let now = clock::now();
                let is_due = self.start.get().is_some_and(|&start| {
                    let ends = borders.iter().map(|&border| start + border).filter(|&border| border > since);
                    ends.fold(since + LONGEST_READING_MS, Time::min) <= now
                });
                poll(&self.gauges, is_thorough.next() == Some(true) || is_due);
                if is_due {
                    let (span, gauges) = (std::mem::replace(&mut since, now)..now, self.gauges.take());
                    // A full disk shows in the logs that the checker needs.
                    _ = self.log.write(&[Line::Reading(Reading { source: self.source, span, gauges })]);
                }
            }
        })
    }
}

/// No reading reaches across one of these times of the scenario.
pub fn borders_ms(scenario: &Scenario) -> Vec<u64> {
    scenario.phases.iter().map(|phase| ms(phase.at_s)).chain([0, scenario.duration_ms()]).collect()
}

/// Turns totals that only grow into what they grew by in each tick.
#[derive(Default)]
struct Growth(std::collections::HashMap<(&'static str, String), u64>);

impl Growth {
    /// A total that has always been zero makes no gauge.
    fn add(&mut self, gauges: &Gauges, family: &'static str, member: &str, total: u64) {
        if let Some(before) = self.0.insert((family, member.to_owned()), total).filter(|_| total > 0) {
            gauges.add(family, member, total.saturating_sub(before));
        }
    }
}
