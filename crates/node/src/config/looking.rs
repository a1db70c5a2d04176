//! Reading a stopped node's home with no change to it, since it may be a backup or on a failing disk.

use std::fs::{File, TryLockError};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessel_protocol::Chain;
use tessel_signer::{FileId, FileMedium, Loss, Medium, Memory, Reflection, Signer, SignerError};
use tessel_store::Store;
use tessel_store::fs::if_found;

use crate::{Config, Keys};

impl Config {
    /// Locks the store, which can then only be read.
    pub fn look_at_store(&self, chain: &Chain) -> Result<Store> {
        let path = self.store_path();
        ensure!(path.is_dir(), "there is no store at {}", path.display());
        self.check_eras_are_in_place()?;
        Store::open_to_look(&path, &self.data, chain.id())
            .with_context(|| format!("cannot open {}", path.display()))
    }

    /// Locks the signing record, and shows it as a start would find it. What it saves is dropped, so the caller gets
    /// no signer that could sign a vote.
    pub fn look_at_signer<T>(&self, chain: &Arc<Chain>, look: impl FnOnce(&Signer) -> T) -> Result<T> {
        let memory = |owner| Ok(self.find_memory(owner).ok().map(|it| Box::new(Unwritten(it)) as _));
        let mut signer = self.signer_on(&self.keys()?, chain, || self.unwritten_record(), memory)?;
        self.adopt_unused_copy(&mut signer)?;
        Ok(look(&signer))
    }

    /// Whether the signing record was copied here and has not been used since, even if a mirror vouches for it.
    pub fn has_copied_record(&self, keys: &Keys, chain: &Arc<Chain>) -> Result<bool> {
        let mut signer = self.signer_on(keys, chain, || self.unwritten_record(), |_| Ok(None))?;
        self.adopt_unused_copy(&mut signer)?;
        Ok(signer.loss() == Some(Loss::Copied))
    }

    /// Fails if the signing record would not open with these keys.
    pub(crate) fn check_record(&self, keys: &Keys, chain: &Arc<Chain>) -> Result<()> {
        self.has_copied_record(keys, chain).map(drop)
    }

    fn unwritten_record(&self) -> Result<Unwritten<Option<FileMedium>>> {
        let file = if_found(File::open(self.record_path()))?;
        match file.as_ref().map(File::try_lock) {
            Some(Err(TryLockError::WouldBlock)) => Err(SignerError::Locked(self.record_path()).into()),
            Some(Err(TryLockError::Error(error))) => Err(error.into()),
            _ => Ok(Unwritten(file.map(FileMedium::of_locked))),
        }
    }
}

/// It reads what it holds, and drops every write.
struct Unwritten<T>(T);

impl Medium for Unwritten<Option<FileMedium>> {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        self.0.as_mut().map_or(Ok(Vec::new()), Medium::read)
    }

    fn write_at(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn id(&self) -> io::Result<FileId> {
        self.0.as_ref().map_or(Ok(FileId::default()), Medium::id)
    }

    fn changed(&self) -> io::Result<(i64, i64)> {
        self.0.as_ref().map_or(Ok((0, 0)), Medium::changed)
    }

    fn was_written_by(&self, age: Duration) -> io::Result<bool> {
        self.0.as_ref().map_or(Ok(false), |file| file.was_written_by(age))
    }
}

impl<T: Memory> Memory for Unwritten<T> {
    fn read(&mut self) -> io::Result<Vec<Reflection>> {
        self.0.read()
    }

    fn write(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}
