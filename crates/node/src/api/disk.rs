//! Asking a disk how much room it has. One that hangs never answers, and no call to it can be cancelled.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;

use super::forecast::Forecast;

/// Well within the time that Prometheus gives a scrape.
const PATIENCE: Duration = Duration::from_millis(1_500);

/// The thread that asks holds the lock, so a disk that hangs keeps only one.
#[derive(Default)]
pub struct Disk(Arc<Mutex<Forecast>>);

pub struct Room {
    pub free_bytes: u64,
    pub days_left: f64,
}

impl Disk {
    /// `None` if `measure` fails, or does not return in time.
    pub async fn room(&self, measure: impl FnOnce() -> Option<u64> + Send + 'static) -> Option<Room> {
        let ask = async {
            let (mut forecast, (sender, answer)) =
                (Arc::clone(&self.0).lock_owned().await, oneshot::channel());
            let work = move || {
                let room = |free_bytes| Room {
                    free_bytes,
                    days_left: forecast.days_left(Instant::now(), free_bytes),
                };
                sender.send(measure().map(room)).ok();
            };
            thread::Builder::new().name("room".into()).spawn(work).ok()?;
            answer.await.ok()?
        };
        timeout(PATIENCE, ask).await.ok()?
    }
}
