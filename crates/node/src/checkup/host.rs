//! What Linux says of the processor time that this node gets. What it does not say, as on other systems, is `None`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// `/proc/stat` counts in these on every architecture that Tessel runs on.
const TICK: Duration = Duration::from_millis(10);

pub struct Host {
    root: PathBuf,
    /// The folder of the thread that votes.
    thread: PathBuf,
}

/// Totals that only grow.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct Usage {
    /// Of the thread that votes: its time on a core, and its time in the queue for one.
    pub running: Option<Duration>,
    pub waiting: Option<Duration>,
    /// Of the cores that the node may use: what the hypervisor gave to others, and that with all that they worked.
    pub stolen: Option<Duration>,
    pub wanted: Option<Duration>,
    /// For how long a quota of its control group, or of one above that, held it still.
    pub throttled: Option<Duration>,
}

impl Host {
    /// Call it on the thread that votes.
    pub fn here() -> Self {
        Self::under(Path::new("/"))
    }

    fn under(root: &Path) -> Self {
        let thread = fs::canonicalize(root.join("proc/thread-self")).unwrap_or_default();
        Self { root: root.into(), thread }
    }

    pub fn usage(&self) -> Usage {
        let schedule = fs::read_to_string(self.thread.join("schedstat")).unwrap_or_default();
        let mut times = numbers(&schedule).map(Duration::from_nanos);
        let (stolen, wanted) = self.cores().unzip();
        Usage { running: times.next(), waiting: times.next(), stolen, wanted, throttled: self.throttled() }
    }

    fn cores(&self) -> Option<(Duration, Duration)> {
        let status = fs::read_to_string(self.thread.join("status")).ok()?;
        let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let is_allowed = |core: u64| {
            let mut ranges = allowed.trim().split(',').map(|it| it.split_once('-').unwrap_or((it, it)));
            ranges.any(|(first, last)| first.parse().ok() <= Some(core) && Some(core) <= last.parse().ok())
        };
        let (mut stolen, mut wanted) = (0, 0);
        for line in fs::read_to_string(self.root.join("proc/stat")).ok()?.lines() {
            // The first line is their sum, and has no number.
            let Some(rest) = line.strip_prefix("cpu").filter(|rest| !rest.starts_with(' ')) else { continue };
            if let [core, user, nice, system, _idle, _io, irq, soft_irq, steal, ..] =
                Vec::from_iter(numbers(rest))[..]
                && is_allowed(core)
            {
                stolen += steal;
                wanted += user + nice + system + irq + soft_irq + steal;
            }
        }
        Some((TICK.mul_f64(stolen as f64), TICK.mul_f64(wanted as f64)))
    }

    /// A container may see only its own group, at the top of the tree.
    fn throttled(&self) -> Option<Duration> {
        let groups = fs::read_to_string(self.thread.join("cgroup")).ok()?;
        let group_of = |controller: &str| {
            let mut lines = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
            lines.find(|(names, _)| names.split(',').any(|it| it == controller)).map(|(_, path)| path)
        };
        let (tree, group, key, unit): (_, _, _, fn(u64) -> Duration) = match group_of("cpu") {
            Some(group) => ("sys/fs/cgroup/cpu", group, "throttled_time ", Duration::from_nanos),
            None => ("sys/fs/cgroup", group_of("")?, "throttled_usec ", Duration::from_micros),
        };
        let read = |group: &Path| {
            let text = fs::read_to_string(self.root.join(tree).join(group).join("cpu.stat")).ok()?;
            text.lines().find_map(|line| line.strip_prefix(key)?.parse().ok()).map(unit)
        };
        Path::new(group.trim_start_matches('/')).ancestors().filter_map(read).reduce(|a, b| a + b)
    }
}

fn numbers(text: &str) -> impl Iterator<Item = u64> {
    text.split_whitespace().map_while(|word| word.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn usage_with(files: &[(&str, &str)]) -> Usage {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
            fs::write(root.path().join(name), text).unwrap();
        }
        Host::under(root.path()).usage()
    }

    fn ms(ms: u64) -> Option<Duration> {
        Some(Duration::from_millis(ms))
    }

    #[test]
    fn only_the_cores_that_it_may_use_count() {
        let cores = (0..5).map(|core| format!("cpu{core} 10 0 5 900 70 0 0 {} 0 0\n", 1 << core));
        let stat =
            format!("cpu  1 1 1 1 1 1 1 1 1 1\n{}intr 3 3 3 3 3 3 3 3 3 3\n", String::from_iter(cores));
        let usage = usage_with(&[
            ("proc/stat", &stat),
            ("proc/thread-self/status", "Cpus_allowed:\t1a\nCpus_allowed_list:\t1,3-4\n"),
            ("proc/thread-self/schedstat", "7000000 2000000 55\n"),
        ]);
        assert_eq!(
            usage,
            Usage { running: ms(7), waiting: ms(2), stolen: ms(260), wanted: ms(710), throttled: None }
        );
    }

    #[test]
    fn a_quota_counts_at_any_level_in_both_versions_of_control_groups() {
        let second = usage_with(&[
            ("proc/thread-self/cgroup", "0::/pod/node\n"),
            ("sys/fs/cgroup/pod/node/cpu.stat", "nr_throttled 1\nthrottled_usec 1000\n"),
            ("sys/fs/cgroup/pod/cpu.stat", "throttled_usec 20000\n"),
        ]);
        let first = usage_with(&[
            ("proc/thread-self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/1f\n0::/\n"),
            ("sys/fs/cgroup/cpu/cpu.stat", "throttled_time 5000000\n"),
        ]);
        assert_eq!([second.throttled, first.throttled], [ms(21), ms(5)]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn this_kernel_tells_of_its_cores() {
        assert!(Host::here().usage().wanted > Some(Duration::ZERO));
    }
}
