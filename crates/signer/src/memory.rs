//! A record in memory.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::{FileId, Medium, Memory, Reflection, Seal};

/// A medium that never fails, for tests. Clones share their content, as processes share a disk.
#[derive(Clone, Default)]
pub struct MemoryMedium {
    content: Arc<Mutex<Vec<u8>>>,
    born_ns: u64,
}

impl MemoryMedium {
    pub fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        self.content.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// An exact image that shares nothing with this one.
    pub fn duplicate(&self) -> Self {
        Self { content: Arc::new(Mutex::new(self.bytes().clone())), born_ns: self.born_ns }
    }

    /// Another file with the same content.
    pub fn in_new_file(&self) -> Self {
        Self { born_ns: self.born_ns + 1, ..self.duplicate() }
    }
}

impl Memory for MemoryMedium {
    fn read(&mut self) -> io::Result<Vec<Reflection>> {
        Ok(vec![Reflection { bytes: self.bytes().clone(), is_here: true, seal: Seal::Whole }])
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        *self.bytes() = bytes.into();
        Ok(())
    }
}

impl Medium for MemoryMedium {
    fn id(&self) -> io::Result<FileId> {
        Ok(FileId { inode: 1, born_ns: 1 + self.born_ns })
    }

    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.bytes().clone())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut content, start) = (self.bytes(), offset as usize);
        let length = content.len().max(start + bytes.len());
        content.resize(length, 0);
        content[start..start + bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}
