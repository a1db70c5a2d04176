//! Telling the operator how far a migration has come: with a bar on a terminal, and otherwise in the log.

use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar, ProgressStyle};

const LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    bar: ProgressBar,
    /// An estimate.
    total: u64,
    logged_at: Instant,
}

impl Progress {
    pub fn start(bytes: u64) -> Self {
        let megabytes = bytes.div_ceil(1_000_000);
        tracing::info!(
            megabytes,
            "migrating the store; if this is stopped, nothing is lost and it begins again"
        );
        let style = ProgressStyle::with_template("Migrating the store {wide_bar} {percent}%, {eta} left");
        let bar = ProgressBar::new(bytes).with_style(style.unwrap_or_else(|_| ProgressStyle::default_bar()));
        Self { bar, total: bytes.max(1), logged_at: Instant::now() }
    }

    pub fn add(&mut self, bytes: usize) {
        let done = (self.bar.position() + bytes as u64).min(self.total - self.total / 100);
        self.bar.set_position(done);
        if self.bar.is_hidden() && self.logged_at.elapsed() >= LOG_INTERVAL {
            let (percent, left) = (100 * done / self.total, HumanDuration(self.bar.eta()));
            tracing::info!(percent, %left, "migrating the store");
            self.logged_at = Instant::now();
        }
    }

    pub fn finish(&self) {
        self.bar.finish_and_clear();
        tracing::info!(seconds = self.bar.elapsed().as_secs(), "the store is migrated");
    }
}
