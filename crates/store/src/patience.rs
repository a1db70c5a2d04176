//! Giving up on a disk of old blocks that hangs.
//!
//! A read cannot be cancelled, so another thread makes it. While one that was given up is still under way, no other
//! begins. So the threads that serve peers and clients wait once, and few others are ever stuck.

use std::cell::Cell;
use std::io;
use std::sync::{Arc, Weak, mpsc};
use std::thread;

use parking_lot::Mutex;

use crate::files::{ERAS, Reader, timed};
use crate::record::Place;
use crate::{Store, StoreError};

/// Each read that was given up, for as long as its thread lives.
#[derive(Default)]
pub(crate) struct Overdue(Mutex<Vec<Weak<()>>>);

type Read = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The thread that reads for this one. It is kept, since on a busy host a new one waits milliseconds for a core.
    static READER: Cell<Option<mpsc::Sender<Read>>> = const { Cell::new(None) };
}

/// The thread ends once the sender is dropped, and its last read has returned.
fn start_reader() -> io::Result<mpsc::Sender<Read>> {
    let (sender, reads) = mpsc::channel::<Read>();
    thread::Builder::new().name("eras".into()).spawn(move || reads.into_iter().for_each(|read| read()))?;
    Ok(sender)
}

impl Store {
    /// Fails while the disk of old blocks hangs.
    pub fn check_eras(&self) -> Result<(), StoreError> {
        let mut overdue = self.shared.overdue.0.lock();
        overdue.retain(|read| read.strong_count() > 0);
        if overdue.is_empty() { Ok(()) } else { Err(self.hung()) }
    }

    /// Reads a final body's file, unless that takes too long.
    pub(crate) fn read_in_time<T: Send + 'static>(
        &self,
        place: Place,
        read: impl FnOnce(Reader) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let Some(longest) = self.shared.options.longest_read.filter(|_| place.is_in_era) else {
            return self.file_of(&place).and_then(read);
        };
        self.check_eras()?;
        let (store, (sender, result), life) = (self.detached(), mpsc::channel(), Arc::new(()));
        let under_way = Arc::downgrade(&life);
        let reader = READER.take().map_or_else(start_reader, Ok)?;
        let job = move || {
            let read = store.file_of(&place).and_then(read);
            // First, since the caller may go on to close the store and open it again.
            drop((store, life));
            sender.send(read).ok();
        };
        reader.send(Box::new(job)).ok();
        let Ok(read) = timed(|| result.recv_timeout(longest)) else {
            self.shared.overdue.0.lock().push(under_way);
            tracing::warn!("{}", self.hung());
            return Err(self.hung());
        };
        READER.set(Some(reader));
        read
    }

    fn hung(&self) -> StoreError {
        StoreError::Hung(self.shared.folder.path.join(ERAS))
    }
}
