//! Whether the host has cores to spare.
//!
//! Spreading a block over threads takes more processor time, and ends with the thread that has waited longest. That pays
//! only on cores that would be idle. See journal/187.

use parking_lot::Mutex;

/// Each job lowers the weight of those before it by this part.
const FADING_PART: u64 = 32;

/// The nanoseconds for which recent jobs have run, and have waited for a core.
#[derive(Default)]
pub(super) struct Crowding(Mutex<[u64; 2]>);

impl Crowding {
    pub fn measure(&self, job: impl FnOnce()) {
        let (before, (), after) = (own_times(), job(), own_times());
        if let Some((before, after)) = before.zip(after) {
            self.note([0, 1].map(|kind| after[kind].saturating_sub(before[kind])));
        }
    }

    pub fn is_crowded(&self) -> bool {
        let [running, waiting] = *self.0.lock();
        waiting > running / 2
    }

    fn note(&self, times: [u64; 2]) {
        self.0.lock().iter_mut().zip(times).for_each(|(sum, time)| *sum = *sum - *sum / FADING_PART + time);
    }
}

/// Only Linux tells them.
fn own_times() -> Option<[u64; 2]> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut numbers = text.split_whitespace().map_while(|word| word.parse().ok());
    Some([numbers.next()?, numbers.next()?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_crowded_while_jobs_keep_waiting_and_not_for_one_that_does() {
        let crowding = Crowding::default();
        let after = |(jobs, waiting)| {
            (0..jobs).for_each(|_| crowding.note([1_000, waiting]));
            crowding.is_crowded()
        };
        assert_eq!([(100, 50), (1, 5_000), (20, 2_000), (60, 50)].map(after), [false, false, true, false]);
    }
}
