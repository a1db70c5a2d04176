//! A thread for work that no write waits for.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;

use crate::StoreError;

type Job = Box<dyn FnOnce() -> Result<(), StoreError> + Send>;

/// Jobs are done in order, and dropping this waits for them. The first that fails is the last.
pub(crate) struct Background {
    running: Option<(mpsc::Sender<Job>, JoinHandle<()>)>,
    failure: Arc<Mutex<Option<StoreError>>>,
}

impl Background {
    /// With no thread, as in a simulation, each job is done at once.
    pub fn new(name: &str, is_threaded: bool) -> io::Result<Self> {
        let ((sender, jobs), failure) = (mpsc::channel::<Job>(), Arc::new(Mutex::new(None)));
        let report = Arc::clone(&failure);
        let work = move || {
            let outcome = jobs.into_iter().try_for_each(|job| job());
            *report.lock() = outcome.err();
        };
        let thread = is_threaded.then(|| thread::Builder::new().name(name.into()).spawn(work)).transpose()?;
        Ok(Self { running: thread.map(|thread| (sender, thread)), failure })
    }

    pub fn run(
        &self,
        job: impl FnOnce() -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), StoreError> {
        let Some((sender, _)) = &self.running else { return job() };
        // Sending fails only after a failure, which the next check reports.
        sender.send(Box::new(job)).ok();
        Ok(())
    }

    pub fn check(&self) -> Result<(), StoreError> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.running.take() {
            drop(sender);
            // Whatever it left undone is done again after the next start.
            thread.join().ok();
        }
    }
}
