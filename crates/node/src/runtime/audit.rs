//! Going over the old blocks once after a start. The store may be a backup whose copying was cut short, or have rotted
//! while the node was stopped. It notes each body that it fails to read, and the node then fetches that again.
//! A [`Survey`], a [`Search`] and a watch on the disk's [`Room`] go on beside that, and for as long as the node runs.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tessel_ledger::Transfers;
use tessel_protocol::{Header, Height};
use tessel_replica::{OldBlock, Room};
use tessel_store::{ERA_BLOCKS, Search, Searcher, Store, StoreError, Survey};

use crate::eras::ProofNote;
use crate::handle::Handle;

/// It rests so many times as long as it has worked, which leaves the disk and the cores to the node.
const REST: u32 = 49;
/// Shorter rests are saved up.
const SHORTEST_REST: Duration = Duration::from_millis(50);
/// One read may have waited long for a disk to spin up, or for a paused process.
const LONGEST_REST: Duration = Duration::from_secs(2);
const SURVEY_INTERVAL: Duration = Duration::from_secs(4);

/// A read of a disk that hangs never ends, and must not keep the node from stopping.
const LONGEST_STOP: Duration = Duration::from_secs(5);

/// Dropping it ends the work. Nothing is sent on either channel: each closes when its sender's side is done.
pub(super) struct Audit {
    is_open: Option<mpsc::Sender<()>>,
    ending: Mutex<mpsc::Receiver<()>>,
}

impl Audit {
    pub fn start(
        node: Handle,
        search: Search,
        room: Option<Room>,
        proofs: Option<ProofNote>,
    ) -> io::Result<Self> {
        let ((is_open, closing), (is_working, ending)) = (mpsc::channel(), mpsc::channel());
        thread::Builder::new().name("audit".into()).spawn(move || {
            let (owed, survey) = Default::default();
            let work = Work { node: &node, closing };
            let (fitting, surveyed_at) = (Height(0), Instant::now());
            let mut pace = Pace { work, owed, survey, search, room, fitting, proofs, surveyed_at };
            go_over(node.store(), &mut pace);
            pace.note_proofs();
            drop(pace);
            // In this order, since the caller may go on to open the store again.
            drop((node, is_working));
        })?;
        Ok(Self { is_open: Some(is_open), ending: ending.into() })
    }
}

impl Drop for Audit {
    fn drop(&mut self) {
        self.is_open = None;
        self.ending.get_mut().recv_timeout(LONGEST_STOP).ok();
    }
}

/// Missing files come first, since they are found without reading any body. It ends only when it is stopped.
fn go_over(store: &Store, pace: &mut Pace) -> Option<()> {
    let held = store.held().ok()?;
    let heights = |step| held.iter().flat_map(move |run| (run.start.0..run.end.0).step_by(step)).map(Height);
    for start in heights(ERA_BLOCKS as usize) {
        pace.step(|| store.look_over(start..start + ERA_BLOCKS))?;
    }
    heights(1).try_for_each(|height| pace.step(|| store.reads_back(height)))?;
    loop {
        pace.rest(SURVEY_INTERVAL)?;
    }
}

struct Work<'a> {
    node: &'a Handle,
    closing: mpsc::Receiver<()>,
}

impl Searcher for Work<'_> {
    fn check(&self, header: &Arc<Header>, record: Bytes) -> Option<(Bytes, Arc<Transfers>)> {
        let block = OldBlock::check(&self.node.chain(), Arc::clone(header), record, &self.node.tip().state)?;
        Some((block.body, block.transfers))
    }

    fn is_stopped(&self) -> bool {
        self.closing.try_recv() == Err(TryRecvError::Disconnected)
    }
}

struct Pace<'a> {
    work: Work<'a>,
    owed: Duration,
    survey: Survey,
    search: Search,
    /// `None` if the operator has said how much to keep.
    room: Option<Room>,
    /// What that last said.
    fitting: Height,
    /// `None` for a node with no key.
    proofs: Option<ProofNote>,
    surveyed_at: Instant,
}

impl Pace<'_> {
    fn step<T>(&mut self, read: impl FnOnce() -> Result<T, StoreError>) -> Option<()> {
        let began = Instant::now();
        // Whoever needs that block meets the same error, and reports it.
        self.owed += if read().is_ok() { REST * began.elapsed() } else { SHORTEST_REST };
        let rest = if self.owed < SHORTEST_REST { Duration::ZERO } else { std::mem::take(&mut self.owed) };
        self.rest(rest.min(LONGEST_REST))
    }

    fn note_proofs(&mut self) {
        let history = &self.work.node.status().history;
        self.proofs.iter_mut().zip(&history.proved).for_each(|(note, proved)| note.keep(proved));
    }

    fn rest(&mut self, time: Duration) -> Option<()> {
        if self.surveyed_at.elapsed() >= SURVEY_INTERVAL {
            let node = self.work.node;
            self.note_proofs();
            self.survey.step(node.store()).ok();
            let (history, reported) = (&node.status().history, [Height(1)..node.tip().height + 1].into());
            if let Some(room) = &mut self.room
                && let Ok(Some(height)) = room.first_that_fits(node.store(), history)
            {
                match height.cmp(&std::mem::replace(&mut self.fitting, height)) {
                    Ordering::Greater => tracing::warn!(
                        from = height.0,
                        "the disk has no room for a day of bodies, so earlier ones go once others have them"
                    ),
                    Ordering::Less if !history.unfit.is_empty() => {
                        tracing::info!("the disk has room again, so it fetches bodies that it had given up")
                    }
                    _ => {}
                }
                node.keep_from(height);
            }
            self.search.step(node.store(), &(&(&history.sought | &history.given_up) & &reported), &self.work);
            self.surveyed_at = Instant::now();
        }
        (self.work.closing.recv_timeout(time) == Err(RecvTimeoutError::Timeout)).then_some(())
    }
}
