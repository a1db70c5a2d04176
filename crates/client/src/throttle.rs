//! Fitting requests to the rate that a proxy takes. Nothing waits here until one has said "too many".

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::time::sleep_until;

/// The gap between requests begins at the first of these, and doubles with each round of refusals.
const FIRST_GAP: Duration = Duration::from_millis(100);
const WIDEST_GAP: Duration = Duration::from_secs(2);
/// Each request that passes adds so many a second to the rate, and this share, until the gap is too small to keep.
const EASING: (f64, f64) = (0.05, 0.03);
const LEAST_GAP: Duration = Duration::from_millis(5);
const LONGEST_REST: Duration = Duration::from_secs(60);
const LATELY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Throttle {
    /// Requests leave in the order in which they came.
    queue: tokio::sync::Mutex<()>,
    pace: Mutex<Option<Pace>>,
    last_passed: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
struct Pace {
    gap: Duration,
    next: Instant,
    /// When the gap was last widened. Requests that left before then say nothing of the new one.
    widened: Instant,
}

impl Throttle {
    /// Waits until a request may leave.
    pub(crate) async fn turn(&self) {
        if self.pace().is_none() {
            return;
        }
        let _first = self.queue.lock().await;
        while let Some(next) = self.held_until() {
            sleep_until(next.into()).await;
        }
        self.pace().iter_mut().for_each(|it| it.next = Instant::now() + it.gap);
    }

    /// Whether a request would have to wait now.
    pub(crate) fn is_holding(&self) -> bool {
        self.held_until().is_some()
    }

    pub(crate) fn note_passed(&self) {
        *self.last_passed.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
        let eased = |gap: Duration| gap.div_f64(1.0 + EASING.0 * gap.as_secs_f64() + EASING.1);
        let mut pace = self.pace();
        *pace = pace.map(|it| Pace { gap: eased(it.gap), ..it }).filter(|it| it.gap >= LEAST_GAP);
    }

    pub(crate) fn has_passed_lately(&self) -> bool {
        self.last_passed
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .is_some_and(|it| it.elapsed() < LATELY)
    }

    /// The proxy has turned away a request that was `sent` then, and wants a `rest`.
    pub(crate) fn note_refused(&self, sent: Instant, rest: Duration) {
        let (mut pace, now) = (self.pace(), Instant::now());
        let pace = pace.get_or_insert(Pace { gap: Duration::ZERO, next: now, widened: sent });
        if sent >= pace.widened {
            (pace.gap, pace.widened) = ((2 * pace.gap).clamp(FIRST_GAP, WIDEST_GAP), now);
        }
        pace.next = pace.next.max(now + rest.clamp(pace.gap, LONGEST_REST));
    }

    fn held_until(&self) -> Option<Instant> {
        self.pace().map(|it| it.next).filter(|&next| next > Instant::now())
    }

    fn pace(&self) -> MutexGuard<'_, Option<Pace>> {
        self.pace.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
