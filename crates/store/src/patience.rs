//! Giving up on a disk of old blocks that hangs.
//!
//! A read cannot be cancelled, so another thread makes it. While one that was given up is still under way, no other
//! begins. So the threads that serve peers and clients wait once, and few others are ever stuck.

use std::cell::Cell;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::Duration;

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

impl Overdue {
    fn check(&self, path: &Path) -> Result<(), StoreError> {
        let mut overdue = self.0.lock();
        overdue.retain(|read| read.strong_count() > 0);
        if overdue.is_empty() { Ok(()) } else { Err(StoreError::Hung(path.into())) }
    }

    /// Makes some calls to the disk of eras, unless that takes too long.
    pub fn within<T: Send + 'static>(
        &self,
        longest: Option<Duration>,
        path: &Path,
        read: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let Some(longest) = longest else { return read() };
        self.check(path)?;
        let ((sender, result), life) = (mpsc::channel(), Arc::new(()));
        let under_way = Arc::downgrade(&life);
        let reader = READER.take().map_or_else(start_reader, Ok)?;
        let job = move || {
            // That drops all that it holds first, since the caller may go on to close the store and open it again.
            let read = read();
            drop(life);
            sender.send(read).ok();
        };
        reader.send(Box::new(job)).ok();
        let Ok(read) = timed(|| result.recv_timeout(longest)) else {
            self.0.lock().push(under_way);
            let hung = StoreError::Hung(path.into());
            tracing::warn!("{hung}");
            return Err(hung);
        };
        READER.set(Some(reader));
        read
    }
}

impl Store {
    /// Fails while the disk of old blocks hangs.
    pub fn check_eras(&self) -> Result<(), StoreError> {
        self.shared.overdue.check(&self.eras_path())
    }

    /// Reads a final body's file, unless that takes too long.
    pub(crate) fn read_in_time<T: Send + 'static>(
        &self,
        place: Place,
        read: impl FnOnce(Reader) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (store, shared) = (self.detached(), &self.shared);
        let longest =
            shared.options.longest_read.filter(|_| place.is_in_era && self.outgoing_path(&place).is_none());
        shared.overdue.within(longest, &self.eras_path(), move || store.file_of(&place).and_then(read))
    }

    /// The eras that have any file, unless it takes too long to tell.
    pub(crate) fn list_eras(&self) -> Result<Vec<u64>, StoreError> {
        let eras = self.shared.folder.inner(ERAS);
        Ok(self.shared.outgoing.and_eras(self.in_time(move || Ok(eras.numbers()?))?))
    }

    pub(crate) fn in_time<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.shared.overdue.within(self.shared.options.longest_read, &self.eras_path(), read)
    }

    fn eras_path(&self) -> PathBuf {
        self.shared.folder.path.join(ERAS)
    }
}
