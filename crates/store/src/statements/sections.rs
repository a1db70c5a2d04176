//! A file of numbered sections, each of which can be read and checked by itself.
//!
//! It ends with the [`Extent`] of each section, the first one last. Several may name the same bytes.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tessel_protocol::encode;

use crate::StoreError;
use crate::files::{Extent, Folder, Reader};
use crate::fs::{Draft, Fs};

const EXTENT_BYTES: u64 = 20;

/// It removes its draft unless it is finished. The next try has another name, so on a full disk drafts would pile up.
pub(super) struct Writer<'a> {
    draft: Option<Draft<'a>>,
    fs: &'a dyn Fs,
    path: PathBuf,
    extents: Vec<Extent>,
}

impl<'a> Writer<'a> {
    pub fn new(folder: &'a Folder, path: &Path) -> io::Result<Self> {
        let draft = Some(Draft::new(&*folder.fs, path)?);
        Ok(Self { draft, fs: &*folder.fs, path: path.with_added_extension("draft"), extents: Vec::new() })
    }

    /// Writes the bytes of these sections.
    pub fn push(&mut self, sections: impl IntoIterator<Item = u32>, bytes: Bytes) -> io::Result<()> {
        let draft = self.draft.as_mut().ok_or(io::ErrorKind::InvalidInput)?;
        let extent = Extent::of(&bytes, draft.size());
        for section in sections.into_iter().map(|it| it as usize) {
            self.extents.resize(self.extents.len().max(section + 1), Extent::default());
            self.extents[section] = extent;
        }
        draft.push(bytes)
    }

    pub fn finish(mut self) -> io::Result<()> {
        let table = Vec::from_iter(self.extents.iter().rev().flat_map(encode));
        self.push([], table.into())?;
        self.draft.take().map_or(Ok(()), |draft| draft.finish().map(drop))
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.fs.remove(&self.path).ok();
    }
}

pub(super) fn read(file: &Reader, section: u32) -> Result<Bytes, StoreError> {
    let size = file.file.size()?;
    let at = size.checked_sub(EXTENT_BYTES * (u64::from(section) + 1)).ok_or_else(|| file.broken(0))?;
    let extent: Extent = file.decode(&file.read(at, EXTENT_BYTES as usize)?)?;
    if extent.offset.saturating_add(extent.length.into()) > size {
        return Err(file.broken(at));
    }
    file.checked(extent)
}
