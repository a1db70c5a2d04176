//! Shows how many rows are paid: by a bar on a terminal, and otherwise by a line now and then.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

use crate::printout::{Format, warn};

const LINE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Progress {
    bar: ProgressBar,
    format: Format,
    last_change: Instant,
    last_line: Instant,
    last_warning: String,
}

impl Progress {
    pub fn new(paid: usize, rows: usize, format: Format) -> Self {
        let bar = if format == Format::Text { ProgressBar::new(0) } else { ProgressBar::hidden() };
        let style = ProgressStyle::with_template("Paid {pos} of {len} {wide_bar} {elapsed}");
        bar.set_style(style.expect("the template is valid"));
        bar.set_length(rows as u64);
        bar.set_position(paid as u64);
        Self {
            bar,
            format,
            last_change: Instant::now(),
            last_line: Instant::now(),
            last_warning: String::new(),
        }
    }

    pub fn show(&mut self, paid: usize) {
        if paid as u64 == self.bar.position() {
            return;
        }
        self.bar.set_position(paid as u64);
        self.last_change = Instant::now();
        if self.last_change >= self.last_line + LINE_INTERVAL && self.bar.is_hidden() {
            self.last_line = self.last_change;
            self.format.progress(&format!("Paid {paid} of {}.", self.bar.length().unwrap_or_default()));
        }
    }

    pub fn last_change(&self) -> Instant {
        self.last_change
    }

    /// Says nothing if it has just said the same.
    pub fn warn(&mut self, warning: String) {
        if warning != self.last_warning {
            self.bar.suspend(|| warn(&format!("{warning}; still trying")));
            self.last_warning = warning;
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
