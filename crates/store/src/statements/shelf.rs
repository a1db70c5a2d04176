//! A folder of files that are each about a run of blocks, and named by its first and last heights.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use parking_lot::Mutex;
use tessel_protocol::Height;

use super::sections::Writer;
use crate::StoreError;
use crate::files::{Folder, Reader};

pub type Span = Range<Height>;

pub(super) struct Shelf {
    folder: Folder,
    /// That of its files' names, which says what is in them.
    ending: &'static str,
    /// Each file's start, by its end.
    files: Mutex<BTreeMap<Height, Height>>,
}

impl Shelf {
    pub fn open(folder: Folder, ending: &'static str) -> Result<Self, StoreError> {
        folder.fs.create_folder(&folder.path)?;
        let mut files = BTreeMap::new();
        for name in folder.fs.list(&folder.path)? {
            let heights = name.strip_suffix(ending).and_then(|name| name.split_once('-'));
            let heights = heights.and_then(|(first, last)| first.parse().ok().zip(last.parse().ok()));
            match heights.filter(|(first, last)| first <= last) {
                Some((first, last)) => _ = files.insert(Height(last) + 1, Height(first)),
                None if name.ends_with(".draft") => folder.fs.remove(&folder.path.join(name))?,
                None => {}
            }
        }
        Ok(Self { folder, ending, files: Mutex::new(files) })
    }

    /// Lowest first.
    pub fn all(&self) -> Vec<Span> {
        self.files.lock().iter().map(|(&end, &start)| start..end).collect()
    }

    /// The first file whose last block is at this height or above.
    pub fn first_ending_from(&self, height: Height) -> Option<Span> {
        self.files.lock().range(height + 1..).next().map(|(&end, &start)| start..end)
    }

    pub fn ending_at(&self, last: Height) -> Option<Span> {
        self.files.lock().get(&(last + 1)).map(|&start| start..last + 1)
    }

    /// A file that turns out to be damaged is removed. So is one that does not decode, since a later format would have
    /// another ending, and a file that was cut short can give one section for another.
    pub fn read<T>(&self, span: &Span, read: impl FnOnce(&Reader) -> Result<T, StoreError>) -> Option<T> {
        let read = self.folder.open(self.path(span)).and_then(|file| read(&file));
        if read.as_ref().is_err_and(|error| error.is_damage() || matches!(error, StoreError::Newer(_))) {
            self.discard(span);
        }
        read.ok()
    }

    /// Makes no file if `fill` says false, and then says the same.
    pub fn write(
        &self,
        span: &Span,
        fill: impl FnOnce(&mut Writer) -> Result<bool, StoreError>,
    ) -> Result<bool, StoreError> {
        let mut writer = Writer::new(&self.folder, &self.path(span))?;
        let is_filled = fill(&mut writer)?;
        if is_filled {
            writer.finish()?;
            self.files.lock().insert(span.end, span.start);
        }
        Ok(is_filled)
    }

    pub fn discard(&self, span: &Span) {
        if self.remove(span) {
            tracing::warn!(file = %self.path(span).display(), "a file for statements is damaged, so it is built again");
        }
    }

    /// If this fails or a power cut undoes it, the reason to remove the file is found again.
    pub fn remove(&self, span: &Span) -> bool {
        self.folder.fs.remove(&self.path(span)).ok();
        self.forget(span)
    }

    /// Leaves the file on the disk. False if it was not on the shelf.
    pub fn forget(&self, span: &Span) -> bool {
        self.files.lock().remove(&span.end).is_some()
    }

    fn path(&self, span: &Span) -> PathBuf {
        self.folder.path.join(format!("{:010}-{:010}{}", span.start.0, span.end.0 - 1, self.ending))
    }
}
