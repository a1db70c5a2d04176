//! What Linux counts, of a machine and of a process's threads. Whatever a kernel does not tell is left out.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

use super::Growth;
use crate::gauges::{Gauges, HOST_STATES};

/// `/proc/stat` counts in hundredths of a second.
const STAT_UNIT_US: u64 = 10_000;

/// How long this process's threads ran, how long they waited for a core and how often they got one, by their names.
#[derive(Default)]
pub(super) struct ThreadProbe {
    threads: HashMap<PathBuf, Thread>,
    whole: Growth,
}

struct Thread {
    name: String,
    schedstat: File,
    totals: Option<[u64; 3]>,
}

impl ThreadProbe {
    pub fn poll(&mut self, gauges: &Gauges, [ran, waited, turns]: [&'static str; 3]) {
        for folder in fs::read_dir("/proc/self/task").into_iter().flatten().flatten().map(|it| it.path()) {
            if !self.threads.contains_key(&folder)
                && let Ok(name) = fs::read_to_string(folder.join("comm"))
                && let Ok(schedstat) = File::open(folder.join("schedstat"))
            {
                // The threads of a pool count as one.
                let name = name.trim().trim_end_matches(|it: char| it.is_ascii_digit() || it == '-').into();
                self.threads.insert(folder, Thread { name, schedstat, totals: None });
            }
        }
        // Threads that live for one job are seen only here.
        self.whole.add(gauges, ran, "all", process_us());
        let mut by_name = BTreeMap::<String, [u64; 3]>::new();
        self.threads.retain(|_, thread| {
            let Some(now) = thread.read() else { return false };
            let before = thread.totals.replace(now).unwrap_or(now);
            let sums = by_name.entry(thread.name.clone()).or_default();
            *sums = [0, 1, 2].map(|at| sums[at] + now[at].saturating_sub(before[at]));
            true
        });
        for (name, [ran_us, waited_us, count]) in by_name {
            gauges.add(ran, &name, ran_us);
            gauges.add(waited, &name, waited_us);
            gauges.add(turns, &name, count);
        }
    }
}

impl Thread {
    fn read(&self) -> Option<[u64; 3]> {
        let mut text = [0; 80];
        let length = self.schedstat.read_at(&mut text, 0).ok()?;
        let mut totals = numbers(str::from_utf8(&text[..length]).ok()?);
        Some([totals.next()? / 1_000, totals.next()? / 1_000, totals.next()?])
    }
}

/// The whole machine, and the threads of the clients.
#[derive(Default)]
pub struct HostProbe {
    growth: Growth,
    threads: ThreadProbe,
}

impl HostProbe {
    pub fn poll(&mut self, gauges: &Gauges) {
        self.threads.poll(gauges, ["client_thread_us", "client_thread_wait_us", "client_thread_turns"]);
        let read = |file| fs::read_to_string(file).unwrap_or_default();
        let mut add = |family, member: &str, total| self.growth.add(gauges, family, member, total);
        if let [user, nice, system, idle, disk, irq, soft_irq, stolen] =
            numbers(&read("/proc/stat")).take(8).collect::<Vec<_>>()[..]
        {
            let totals = [user + nice, system + irq + soft_irq, disk, idle, stolen];
            HOST_STATES.iter().zip(totals).for_each(|(state, it)| add("host_us", state, it * STAT_UNIT_US));
        }
        let snmp = read("/proc/net/snmp");
        if let [names, totals] = snmp.lines().filter_map(|it| it.strip_prefix("Udp:")).collect::<Vec<_>>()[..]
        {
            names.split_whitespace().zip(numbers(totals)).for_each(|(name, it)| add("host_udp", name, it));
        }
        for (interface, totals) in read("/proc/net/dev").lines().filter_map(|line| line.split_once(':')) {
            // The fourth of eight columns for each direction.
            add("host_dropped", interface.trim(), numbers(totals).skip(3).step_by(8).sum());
        }
    }
}

fn process_us() -> u64 {
    getrusage(UsageWho::RUSAGE_SELF)
        .map_or(0, |it| (it.user_time() + it.system_time()).num_microseconds() as u64)
}

fn numbers(text: &str) -> impl Iterator<Item = u64> {
    text.split_whitespace().filter_map(|word| word.parse().ok())
}
