//! A record in memory.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::Medium;

/// A medium that never fails, for tests. Clones share their content, as processes share a disk.
#[derive(Clone, Default)]
pub struct MemoryMedium(Arc<Mutex<Vec<u8>>>);

impl MemoryMedium {
    pub fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A copy that shares nothing with this one.
    pub fn duplicate(&self) -> Self {
        Self(Arc::new(Mutex::new(self.bytes().clone())))
    }
}

impl Medium for MemoryMedium {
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
