//! Threads' priorities, and the clock by which peers and clients are charged for the work that they cause.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// This thread's. Nobody is to blame for a busy machine, or for the sync behind a vote.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Makes the calling thread nicer than the node's others, so that votes come first when cores are
/// short. Only Linux has a priority for each thread.
pub(crate) fn give_way(by: u8) -> impl Fn() {
    // Taken here, once, since threads are also started by threads that have given way already.
    let nice = rustix::process::getpriority_process(None).unwrap_or(0) + i32::from(by);
    move || {
        if cfg!(target_os = "linux") && rustix::process::setpriority_process(None, nice).is_err() {
            tracing::debug!("a thread keeps the node's priority");
        }
    }
}
