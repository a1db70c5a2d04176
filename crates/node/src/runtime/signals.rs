//! SIGINT and SIGTERM end the process at any moment.
//!
//! Process 1, as in a container, never gets a signal for which it has no handler. So the handlers are set before
//! anything slow, and have a thread that nothing else can hold up.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{io, process, thread};

use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};

use super::stderr;

/// A stop that waits for a hung disk is cut short, within the 10 s that Docker allows. That is as safe as a kill.
const LONGEST_STOP: Duration = Duration::from_secs(8);

pub(super) enum Stage {
    /// The process runs some other command, which has failed if it is stopped.
    NoNode,
    /// Nobody waits for an answer yet, so it ends at once.
    Starting,
    /// With what begins an orderly stop.
    Serving(Box<dyn FnOnce() + Send>),
}

static STAGE: Mutex<Stage> = Mutex::new(Stage::NoNode);
static IS_HEEDING: AtomicBool = AtomicBool::new(false);

pub(super) fn enter(stage: Stage) {
    *STAGE.lock() = stage;
}

/// From now on either signal ends this process, also if it is process 1.
pub fn heed_signals() -> io::Result<()> {
    if IS_HEEDING.swap(true, Relaxed) {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
    let (mut interrupt, mut terminate) = {
        let _entered = runtime.enter();
        (signal(kinds[0])?, signal(kinds[1])?)
    };
    let heed = async move {
        let kind = tokio::select! {
            _ = interrupt.recv() => kinds[0],
            _ = terminate.recv() => kinds[1],
        };
        // It stays locked, so a start that is under way does not go on to vote.
        let mut stage = STAGE.lock();
        match std::mem::replace(&mut *stage, Stage::NoNode) {
            Stage::NoNode => process::exit(128 + kind.as_raw_value()),
            Stage::Starting => tracing::info!("stopped while starting"),
            Stage::Serving(stop) => {
                stop();
                thread::sleep(LONGEST_STOP);
                tracing::warn!("stopped without waiting any longer for its disk");
            }
        }
        stderr::drain();
        process::exit(0)
    };
    thread::Builder::new().name("signals".into()).spawn(move || runtime.block_on(heed)).map(drop)
}
