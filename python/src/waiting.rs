//! Waiting for the async client from Python, while other threads run and signals are heeded.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::errors::bad_value;
use crate::process::PerProcess;

/// How soon a signal's handler runs.
const SIGNALS_EVERY: Duration = Duration::from_millis(50);
/// Stands for any longer timeout, which the clock could not add.
const FOREVER: Duration = Duration::from_secs(100 * 365 * 86_400);
/// A server may run a process for each core.
const MOST_WORKERS: usize = 4;

pub fn runtime(py: Python) -> PyResult<Arc<Runtime>> {
    static RUNTIME: PerProcess<Runtime> = PerProcess::new();
    RUNTIME.get(py, || {
        let workers = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_WORKERS);
        Ok(Builder::new_multi_thread().worker_threads(workers).thread_name("tessel").enable_all().build()?)
    })
}

/// If a signal's handler raises, as that of Ctrl-C does, the call is dropped. One that has finished is never dropped.
pub fn wait<T: Send>(py: Python, call: impl Future<Output = T> + Send) -> PyResult<T> {
    let (runtime, mut call) = (runtime(py)?, pin!(call));
    loop {
        match py.detach(|| runtime.block_on(async { tokio::time::timeout(SIGNALS_EVERY, &mut call).await })) {
            Ok(result) => return Ok(result),
            Err(_) => py.check_signals()?,
        }
    }
}

pub fn duration(seconds: f64) -> PyResult<Duration> {
    match seconds > 0.0 {
        true => Ok(Duration::from_secs_f64(seconds.min(FOREVER.as_secs_f64()))),
        false => Err(bad_value("a timeout is a positive number of seconds, or math.inf")),
    }
}

pub fn deadline(seconds: f64) -> PyResult<Instant> {
    Ok(Instant::now() + duration(seconds)?)
}
