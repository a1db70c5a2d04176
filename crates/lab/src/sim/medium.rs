//! The signer's file, on a disk that keeps only what was synced.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::{Rng, RngExt};
use tessel_signer::{FileId, Medium};

#[derive(Clone, Default)]
struct File {
    durable: Vec<u8>,
    /// Writes that the page cache holds. They outlive the process, but perhaps not a power cut.
    unsynced: Vec<(usize, Vec<u8>)>,
    /// How many more steps the process has to live.
    fuse: Option<u32>,
    blown: bool,
    syncs: u32,
    born_ns: u64,
}

/// A handle on the file. The signer holds one and the simulator another.
#[derive(Clone, Default)]
pub struct FrailMedium(Arc<Mutex<File>>);

impl FrailMedium {
    fn file(&self) -> MutexGuard<'_, File> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// An exact image of what a reader would see now, synced.
    pub fn copy(&self) -> Self {
        let file = self.file();
        Self(Arc::new(Mutex::new(File { durable: file.content(), born_ns: file.born_ns, ..File::default() })))
    }

    /// Makes this another file with the same content.
    pub fn make_anew(&self) {
        self.file().born_ns += 1;
    }

    /// Has the process die once `steps` more steps are done. Each write and each sync is a step.
    pub fn light_fuse(&self, steps: u32) {
        self.file().fuse = Some(steps);
    }

    /// Removes the fuse, and says whether it had blown.
    pub fn take_fuse(&self) -> bool {
        let mut file = self.file();
        file.fuse = None;
        std::mem::take(&mut file.blown)
    }

    /// How many syncs there were since the last call.
    pub fn take_syncs(&self) -> u32 {
        std::mem::take(&mut self.file().syncs)
    }

    /// Each unsynced write is lost, kept, or kept in part. Says how many there were.
    pub fn lose_power(&self, rng: &mut impl Rng) -> usize {
        let mut file = self.file();
        let unsynced = std::mem::take(&mut file.unsynced);
        for (offset, bytes) in &unsynced {
            let cut = rng.random_range(0..=bytes.len());
            let kept = [0..0, 0..bytes.len(), 0..cut, cut..bytes.len()][rng.random_range(0..4)].clone();
            overwrite(&mut file.durable, offset + kept.start, &bytes[kept]);
        }
        unsynced.len()
    }
}

impl File {
    fn content(&self) -> Vec<u8> {
        let mut content = self.durable.clone();
        self.unsynced.iter().for_each(|(offset, bytes)| overwrite(&mut content, *offset, bytes));
        content
    }

    /// Does a step, unless the process is dead. If it dies after the step, the caller never learns of it.
    fn step(&mut self, act: impl FnOnce(&mut Self)) -> io::Result<()> {
        if self.fuse != Some(0) {
            act(self);
        }
        self.fuse = self.fuse.map(|steps| steps.saturating_sub(1));
        self.blown = self.fuse == Some(0);
        if self.blown { Err(io::Error::other("the process died here")) } else { Ok(()) }
    }
}

fn overwrite(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    if !bytes.is_empty() {
        content.resize(content.len().max(offset + bytes.len()), 0);
        content[offset..offset + bytes.len()].copy_from_slice(bytes);
    }
}

impl Medium for FrailMedium {
    fn id(&self) -> io::Result<FileId> {
        Ok(FileId { inode: 1, born_ns: 1 + self.file().born_ns })
    }

    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.file().content())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file().step(|file| file.unsynced.push((offset as usize, bytes.to_vec())))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file().step(|file| {
            file.syncs += 1;
            for (offset, bytes) in file.unsynced.drain(..) {
                overwrite(&mut file.durable, offset, &bytes);
            }
        })
    }
}
