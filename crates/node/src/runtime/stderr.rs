//! Standard error, behind a queue and a thread. Whatever reads it may stop reading, and that must not hold up a
//! vote, a stop or a crash. Lines that find the queue full are dropped and counted.

use std::backtrace::Backtrace;
use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;
use std::{panic, process, thread};

/// An hour of a healthy node's log.
const QUEUED_LINES: usize = 4_096;
/// How long a process that is ending waits for its last lines to be read.
const LAST_WORDS_WITHIN: Duration = Duration::from_secs(1);

enum Item {
    Line(Vec<u8>),
    /// Answered once all before it is written.
    Flush(mpsc::Sender<()>),
}

static DROPPED: AtomicU64 = AtomicU64::new(0);
static QUEUE: LazyLock<SyncSender<Item>> = LazyLock::new(|| {
    let (queue, items) = mpsc::sync_channel(QUEUED_LINES);
    // If the thread cannot start, the queue is closed and every line counts as dropped.
    _ = thread::Builder::new().name("log".into()).spawn(move || items.into_iter().for_each(carry_out));
    queue
});

fn carry_out(item: Item) {
    match item {
        Item::Line(line) => {
            _ = io::stderr().write_all(&line).inspect_err(|_| _ = DROPPED.fetch_add(1, Relaxed))
        }
        Item::Flush(done) => _ = done.send(()),
    }
}

/// Each write is one whole line, as `tracing` makes them.
pub(super) struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if QUEUE.try_send(Item::Line(line.to_vec())).is_err() {
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) fn dropped_lines() -> u64 {
    DROPPED.load(Relaxed)
}

pub(super) fn drain() {
    let (done, written) = mpsc::channel();
    if QUEUE.try_send(Item::Flush(done)).is_ok() {
        _ = written.recv_timeout(LAST_WORDS_WITHIN);
    }
}

/// The usual report of a panic would wait for the reader, and the process would never get to abort.
pub(super) fn report_panics() {
    panic::set_hook(Box::new(|panic| {
        tracing::error!(thread = thread::current().name(), backtrace = %Backtrace::capture(), "{panic}");
        drain();
    }));
}

/// Writes out what is queued. The caller has a last line of its own, so the process is ended if that blocks.
pub(super) fn finish(exit_status: i32) {
    drain();
    _ = thread::Builder::new().name("exit".into()).spawn(move || {
        thread::sleep(LAST_WORDS_WITHIN);
        process::exit(exit_status)
    });
}
