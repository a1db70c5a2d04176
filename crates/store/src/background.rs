//! A thread for work that no write waits for.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Stagger, StoreError};

type Job = Box<dyn FnOnce() -> Result<(), StoreError> + Send>;

/// Jobs are done in order, and dropping this waits for them. The first that fails is the last.
pub(crate) struct Background {
    /// The second sender sends nothing. Dropping it ends a pause.
    running: Option<(mpsc::Sender<Job>, mpsc::Sender<()>, JoinHandle<()>)>,
    failure: Arc<Mutex<Option<StoreError>>>,
    /// For how long dropping it waits, if not for ever.
    pub patience: Option<Duration>,
}

impl Background {
    /// With no thread, as in a simulation, each job is done at once.
    pub fn new(name: &str, is_threaded: bool) -> io::Result<Self> {
        Self::staggered(name, is_threaded, Stagger::NONE, Duration::ZERO)
    }

    /// For jobs that come to all nodes at once. Each begins after this node's share of the `longest` pause, or of an eighth
    /// of the time that the thread has been idle. So jobs that come often are hardly held back.
    pub fn staggered(name: &str, is_threaded: bool, stagger: Stagger, longest: Duration) -> io::Result<Self> {
        let ((sender, jobs), failure) = (mpsc::channel::<Job>(), Arc::new(Mutex::new(None)));
        let (report, (is_open, closing)) = (Arc::clone(&failure), mpsc::channel());
        let work = move || {
            let outcome = jobs.into_iter().try_fold(Instant::now(), |idle_since, job| {
                closing.recv_timeout(stagger.share_of(longest.min(idle_since.elapsed() / 8))).ok();
                job().map(|()| Instant::now())
            });
            *report.lock() = outcome.err();
        };
        let thread = is_threaded.then(|| thread::Builder::new().name(name.into()).spawn(work)).transpose()?;
        Ok(Self { running: thread.map(|thread| (sender, is_open, thread)), failure, patience: None })
    }

    pub fn run(
        &self,
        job: impl FnOnce() -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), StoreError> {
        let Some((sender, ..)) = &self.running else { return job() };
        // Sending fails only after a failure, which the next check reports.
        sender.send(Box::new(job)).ok();
        Ok(())
    }

    /// Leaves an error for the next check.
    pub fn fail(&self, error: StoreError) {
        *self.failure.lock() = Some(error);
    }

    pub fn check(&self) -> Result<(), StoreError> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some((sender, is_open, thread)) = self.running.take() {
            drop((sender, is_open));
            let began = Instant::now();
            while let Some(patience) = self.patience.filter(|_| !thread.is_finished()) {
                if began.elapsed() >= patience {
                    return;
                }
                thread::sleep(Duration::from_millis(1));
            }
            // Whatever it left undone is done again after the next start.
            thread.join().ok();
        }
    }
}
