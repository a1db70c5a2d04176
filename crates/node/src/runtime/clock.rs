//! Telling a clock that has been set from time that has passed.

use std::fs;
use std::path::PathBuf;

use rustix::time::{ClockId, clock_gettime};
use tessel_protocol::Time;

use super::Clock;

/// Both clocks are read in whole milliseconds, and need not tick together. Smaller settings add up.
const SLACK_MS: i64 = 10;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub(super) struct WatchedClock {
    clock: Clock,
    /// The clock less the time since the boot. Only setting the clock changes that: NTP's slewing moves both.
    offset_ms: i64,
    note: Option<Note>,
}

/// Tells the next process of this boot what time this one went by, so that a restart makes nobody believe a jump.
struct Note {
    path: PathBuf,
    boot: String,
    offset_ms: Option<i64>,
}

impl Note {
    fn open(path: PathBuf) -> Option<Self> {
        let (boot, text) = (fs::read_to_string(BOOT_ID).ok()?, fs::read_to_string(&path).unwrap_or_default());
        let offset_ms = text.strip_prefix(&boot).and_then(|rest| rest.strip_suffix('\n')?.parse().ok());
        Some(Self { path, boot, offset_ms })
    }

    /// It need not outlast the boot, so it is not synced. Without it, the next process believes its clock.
    fn save(&mut self, offset_ms: i64) {
        if self.offset_ms.replace(offset_ms) != Some(offset_ms)
            && let Err(error) = fs::write(&self.path, format!("{}{offset_ms}\n", self.boot))
        {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
    }
}

impl WatchedClock {
    /// Also returns the time to start with. If the clock has been set ahead of the note's time, the first reading says so.
    pub fn new(clock: Clock, note: Option<PathBuf>) -> (Self, Time) {
        let mut watched = Self { clock, offset_ms: 0, note: note.and_then(Note::open) };
        let (now, _) = watched.read();
        let noted_ms = watched.note.as_ref().and_then(|note| note.offset_ms);
        let ahead_ms = noted_ms.map_or(0, |ms| watched.offset_ms.saturating_sub(ms).clamp(0, now.0 as i64));
        watched.offset_ms -= ahead_ms;
        (watched, now - ahead_ms as u64)
    }

    /// Notes that the node goes by a time that is this much earlier than the clock's.
    pub fn note(&mut self, distrusted_ms: u64) {
        self.note.iter_mut().for_each(|note| note.save(self.offset_ms - distrusted_ms as i64));
    }

    /// The time, and by how much the clock has been set since it was last read.
    pub fn read(&mut self) -> (Time, i64) {
        let (before, now, after) = (since_boot_ms(), (self.clock)(), since_boot_ms());
        (now, self.compare(before, now, after))
    }

    /// The thread may be held up between the readings, so only what that cannot explain counts.
    fn compare(&mut self, before: i64, now: Time, after: i64) -> i64 {
        let nearest_ms = self.offset_ms.max(now.0 as i64 - after).min(now.0 as i64 - before);
        let by_ms = Some(nearest_ms - self.offset_ms).filter(|ms| ms.abs() > SLACK_MS).unwrap_or(0);
        self.offset_ms += by_ms;
        by_ms
    }
}

/// Unlike `Instant`, it goes on while the machine is suspended.
fn since_boot_ms() -> i64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec * 1_000 + time.tv_nsec / 1_000_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_between_readings_is_no_setting_and_small_settings_add_up() {
        let mut watched =
            WatchedClock { clock: std::sync::Arc::new(crate::now), offset_ms: 1_000, note: None };
        let readings = [
            (0, 6_000, 5_000),
            (5_000, 6_000, 9_000),
            (9_000, 10_008, 9_000),
            (9_000, 10_016, 9_000),
            (9_000, 16, 9_000),
        ];
        let set = readings.map(|(before, now, after)| watched.compare(before, Time(now), after));
        assert_eq!(set, [0, 0, 0, 16, -10_000]);
    }

    #[test]
    fn a_start_goes_by_the_note_of_this_boot_unless_the_clock_is_earlier() {
        const DAY_MS: u64 = 86_400_000;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("clock");
        let start = |day: u64| {
            let clock = std::sync::Arc::new(move || Time(day * DAY_MS + since_boot_ms() as u64));
            let (mut watched, now) = WatchedClock::new(clock, Some(path.clone()));
            let (clock, by_ms) = watched.read();
            watched.note(by_ms.max(0) as u64);
            [clock.since(now), by_ms.unsigned_abs()].map(|ms| (ms + DAY_MS / 2) / DAY_MS)
        };
        assert_eq!([5, 6, 7, 4, 5].map(start), [[0; 2], [1; 2], [2; 2], [0; 2], [1; 2]]);
        fs::write(&path, "another boot\n0\n").unwrap();
        assert_eq!(start(9), [0; 2]);
    }
}
