//! A disk in memory, which fails on request, and loses at a power cut what was not synced.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::ops::Bound::{Included, Unbounded};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{File, Fs};

const SECTOR_BYTES: u64 = 512;

/// What a [hook](MemoryFs::set_hook) is told of each call, with the path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Call {
    /// An open, the listing of a folder, or a question about its room.
    Open,
    /// Of this many bytes.
    Read(usize),
    /// Of this many bytes. One that fails writes the first half.
    Write(usize),
    /// One that fails leaves its writes readable, and no later sync saves them, as on Linux.
    Sync,
    Link,
    /// Any other change to a folder.
    Name,
}

type Hook = Arc<dyn Fn(Call, &Path) -> io::Result<()> + Send + Sync>;
type Inode = Arc<Mutex<Versions>>;

/// A clone is a copy of the disk: it shares the bytes, but no later write, and has no hook.
#[derive(Default)]
pub struct MemoryFs {
    names: Mutex<Names>,
    hook: Arc<Mutex<Option<Hook>>>,
    /// What [`Fs::room`] says, if not that there is no end to it. Only a hook makes writes fail.
    pub room: Mutex<Option<u64>>,
}

#[derive(Default)]
struct Names {
    now: BTreeMap<PathBuf, Inode>,
    synced: BTreeMap<PathBuf, Inode>,
    /// All that may differ between the two, so that a sync need not go through the others.
    changed: BTreeSet<PathBuf>,
}

impl Names {
    fn insert(&mut self, path: &Path, inode: Inode) {
        self.changed.insert(path.into());
        self.now.insert(path.into(), inode);
    }

    fn remove(&mut self, path: &Path) -> Option<Inode> {
        self.changed.insert(path.into());
        self.now.remove(path)
    }
}

#[derive(Default, Clone)]
struct Versions {
    now: Content,
    /// The offset of each write that is not synced, what it replaced, and how long it was.
    unsynced: Vec<Undo>,
    /// The same for those whose sync failed.
    doomed: Vec<Undo>,
    synced_size: u64,
}

#[derive(Clone)]
struct Undo {
    offset: u64,
    length: u64,
    replaced: Bytes,
}

/// The pieces that were written, by offset, so that a thousand disks can share one body. Gaps read as zeros.
#[derive(Default, Clone)]
struct Content {
    pieces: BTreeMap<u64, Bytes>,
    size: u64,
}

impl Content {
    fn read(&self, offset: u64, length: usize) -> Bytes {
        let end = offset + length as u64;
        let first = self.pieces.range(..=offset).next_back();
        if let Some((start, piece)) = first.filter(|(start, piece)| **start + piece.len() as u64 >= end) {
            return piece.slice((offset - start) as usize..(end - start) as usize);
        }
        let mut bytes = vec![0; length];
        for (&start, piece) in self.pieces.range(first.map_or(offset, |(start, _)| *start)..end) {
            let (from, to) = (start.max(offset), end.min(start + piece.len() as u64));
            if from < to {
                bytes[(from - offset) as usize..(to - offset) as usize]
                    .copy_from_slice(&piece[(from - start) as usize..(to - start) as usize]);
            }
        }
        bytes.into()
    }

    fn erase(&mut self, from: u64, to: u64) {
        for cut in [from, to] {
            if let Some((start, piece)) = self.pieces.range_mut(..cut).next_back()
                && start + piece.len() as u64 > cut
            {
                let rest = piece.split_off((cut - start) as usize);
                self.pieces.insert(cut, rest);
            }
        }
        self.pieces.extract_if(from..to, |_, _| true).for_each(drop);
    }

    fn write(&mut self, offset: u64, piece: Bytes) {
        if !piece.is_empty() {
            self.erase(offset, offset + piece.len() as u64);
            self.size = self.size.max(offset + piece.len() as u64);
            self.pieces.insert(offset, piece);
        }
    }

    fn undo(&mut self, undo: &Undo, from: u64, to: u64) {
        self.erase(from, to);
        let within = |at: u64| ((at - undo.offset) as usize).min(undo.replaced.len());
        self.write(from, undo.replaced.slice(within(from)..within(to)));
    }
}

impl Versions {
    /// Keeps none of the unsynced writes, all of them, those up to some size, or some of their sectors.
    fn cut_power(&mut self, draw: &mut impl FnMut(u64) -> u64) {
        let (way, grown) = (draw(4), self.now.size - self.synced_size);
        for undo in std::mem::take(&mut self.unsynced).iter().rev() {
            let end = undo.offset + undo.length;
            for sector in undo.offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
                if way == 0 || way == 3 && draw(3) == 0 {
                    let start = sector * SECTOR_BYTES;
                    self.now.undo(undo, start.max(undo.offset), end.min(start + SECTOR_BYTES));
                }
            }
        }
        for undo in std::mem::take(&mut self.doomed).iter().rev() {
            self.now.undo(undo, undo.offset, undo.offset + undo.length);
        }
        self.synced_size += [0, grown, draw(grown + 1), grown][way as usize];
        self.now.erase(self.synced_size, u64::MAX);
        self.now.size = self.synced_size;
    }
}

impl MemoryFs {
    /// From now on each call first goes to `hook`, which may count it, hold it up, or make it fail.
    pub fn set_hook(&self, hook: impl Fn(Call, &Path) -> io::Result<()> + Send + Sync + 'static) {
        *self.hook.lock() = Some(Arc::new(hook));
    }

    /// The disk as a power cut might leave it. Of what was not synced, the seed chooses what is lost.
    pub fn after_power_cut(&self, seed: u64) -> Self {
        let (mut copy, mut count) = (self.clone(), 0u64);
        let mut draw = |below: u64| {
            count += 1;
            xxh3_64_with_seed(&count.to_le_bytes(), seed) % below
        };
        let Names { now, synced, .. } = copy.names.get_mut();
        synced.retain(|path, _| now.contains_key(path) || draw(2) == 0);
        synced.extend(std::mem::take(now).into_iter().filter(|_| draw(2) == 0));
        synced.values().for_each(|inode| inode.lock().cut_power(&mut draw));
        *now = synced.clone();
        copy
    }

    /// Each file, with its size.
    pub fn files(&self) -> Vec<(PathBuf, u64)> {
        self.names.lock().now.iter().map(|(path, inode)| (path.clone(), inode.lock().now.size)).collect()
    }

    /// Changes a file as rot or an operator might. No hook sees it, and no power cut undoes it.
    pub fn edit(&self, path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut names = self.names.lock();
        let inode = Arc::clone(names.now.entry(path.into()).or_default());
        names.synced.insert(path.into(), Arc::clone(&inode));
        let mut versions = inode.lock();
        let mut bytes = versions.now.read(0, versions.now.size as usize).to_vec();
        edit(&mut bytes);
        *versions = Versions { synced_size: bytes.len() as u64, ..Versions::default() };
        versions.now.write(0, bytes.into());
    }

    fn file(&self, path: &Path, inode: Inode) -> Arc<dyn File> {
        Arc::new(MemoryFile { path: path.into(), inode, hook: Arc::clone(&self.hook) })
    }

    fn inode(&self, path: &Path) -> io::Result<Inode> {
        self.names.lock().now.get(path).cloned().ok_or(ErrorKind::NotFound.into())
    }
}

impl Clone for MemoryFs {
    fn clone(&self) -> Self {
        let (names, mut copies) = (self.names.lock(), HashMap::new());
        let mut copy = |(path, inode): (&PathBuf, &Inode)| {
            let new = || Arc::new(Mutex::new(inode.lock().clone()));
            (path.clone(), Arc::clone(copies.entry(Arc::as_ptr(inode)).or_insert_with(new)))
        };
        let [now, synced] = [&names.now, &names.synced].map(|names| names.iter().map(&mut copy).collect());
        Self { names: Mutex::new(Names { now, synced, changed: names.changed.clone() }), ..Self::default() }
    }
}

fn ask(hook: &Mutex<Option<Hook>>, call: Call, path: &Path) -> io::Result<()> {
    let hook = hook.lock().clone();
    hook.map_or(Ok(()), |hook| hook(call, path))
}

/// Folders exist only through the files in them.
impl Fs for MemoryFs {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        ask(&self.hook, Call::Open, path)?;
        Ok(self.file(path, self.inode(path)?))
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        ask(&self.hook, Call::Name, path)?;
        let inode = Inode::default();
        self.names.lock().insert(path, Arc::clone(&inode));
        Ok(self.file(path, inode))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        ask(&self.hook, Call::Link, to)?;
        if self.inode(to).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let inode = self.inode(from)?;
        self.names.lock().insert(to, inode);
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        ask(&self.hook, Call::Name, to)?;
        // As in POSIX.
        if self.inode(from).ok().zip(self.inode(to).ok()).is_some_and(|(a, b)| Arc::ptr_eq(&a, &b)) {
            return Ok(());
        }
        let mut names = self.names.lock();
        let inode = names.remove(from).ok_or(ErrorKind::NotFound)?;
        names.insert(to, inode);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        ask(&self.hook, Call::Name, path)?;
        self.names.lock().remove(path);
        Ok(())
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        ask(&self.hook, Call::Open, folder)?;
        let names = self.names.lock();
        let from_here = names.now.range::<Path, _>((Included(folder), Unbounded));
        let inside =
            from_here.map_while(|(path, _)| path.strip_prefix(folder).ok()).filter_map(|it| it.iter().next());
        let mut found: Vec<_> = inside.map(|name| name.to_string_lossy().into_owned()).collect();
        found.dedup();
        Ok(found)
    }

    fn create_folder(&self, folder: &Path) -> io::Result<()> {
        ask(&self.hook, Call::Name, folder)
    }

    fn remove_folder(&self, folder: &Path) -> io::Result<()> {
        ask(&self.hook, Call::Name, folder)?;
        let Names { now, synced, .. } = &mut *self.names.lock();
        [now, synced].into_iter().for_each(|names| names.retain(|path, _| !path.starts_with(folder)));
        Ok(())
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        ask(&self.hook, Call::Sync, folder)?;
        let Names { now, synced, changed } = &mut *self.names.lock();
        for path in changed.extract_if(.., |path| path.parent() == Some(folder)) {
            match now.get(&path) {
                Some(inode) => synced.insert(path, Arc::clone(inode)),
                None => synced.remove(&path),
            };
        }
        Ok(())
    }

    fn room(&self, folder: &Path) -> io::Result<u64> {
        ask(&self.hook, Call::Open, folder)?;
        Ok(self.room.lock().unwrap_or(u64::MAX))
    }

    /// Tests look into the disks of running nodes, so this keeps nobody out.
    fn lock(&self, _: &Path) -> io::Result<Box<dyn Send + Sync>> {
        Ok(Box::new(()))
    }
}

struct MemoryFile {
    path: PathBuf,
    inode: Inode,
    hook: Arc<Mutex<Option<Hook>>>,
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.inode.lock().now.size)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        ask(&self.hook, Call::Read(length), &self.path)?;
        let content = &self.inode.lock().now;
        let is_within = offset.checked_add(length as u64).is_some_and(|end| end <= content.size);
        is_within.then(|| content.read(offset, length)).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn write(&self, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        let whole = pieces.iter().map(Bytes::len).sum();
        let result = ask(&self.hook, Call::Write(whole), &self.path);
        let length = if result.is_ok() { whole } else { whole / 2 } as u64;
        let versions = &mut *self.inode.lock();
        let replaced =
            versions.now.read(offset, length.min(versions.now.size.saturating_sub(offset)) as usize);
        // Writing it again saves what a failed sync did not.
        versions.doomed.retain(|it| it.offset < offset || it.offset + it.length > offset + length);
        versions.unsynced.push(Undo { offset, length, replaced });
        let mut at = offset;
        for piece in pieces {
            let piece = piece.slice(..piece.len().min((offset + length - at) as usize));
            at += piece.len() as u64;
            versions.now.write(at - piece.len() as u64, piece);
        }
        result
    }

    fn sync(&self) -> io::Result<()> {
        let result = ask(&self.hook, Call::Sync, &self.path);
        let versions = &mut *self.inode.lock();
        let unsynced = std::mem::take(&mut versions.unsynced);
        match result {
            Ok(()) => versions.synced_size = versions.now.size,
            Err(_) => versions.doomed.extend(unsynced),
        }
        result
    }
}
