//! Looking through every file that may have a body which the node lacks, and which its peers have not given.
//!
//! Those are the era's own files, since the pack that said where its bodies are may be lost, and all that was
//! [set aside](crate::aside). The search changes none of them. A [`Walk`] recognizes the bodies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::Transfers;
use tessel_protocol::{Header, Height};

use crate::aside::{Aside, former_eras_beside, former_eras_elsewhere};
use crate::files::Folder;
use crate::fs::{is_bad_read, read_around};
use crate::log::Contents;
use crate::patience::Overdue;
use crate::walk::Walk;
use crate::{Heights, Store, StoreError};

const PIECE_BYTES: usize = 1 << 20;
const WHOLE: Range<usize> = 0..usize::MAX;

/// What the store cannot do by itself.
pub trait Searcher {
    /// A body and its transfers, if this is the header's body followed by its nonces.
    fn check(&self, header: &Arc<Header>, record: Bytes) -> Option<(Bytes, Arc<Transfers>)>;

    /// Whether the search must end.
    fn is_stopped(&self) -> bool;
}

/// It searches once for each body, and again ever more rarely while a disk fails.
#[derive(Default)]
pub struct Search {
    done: Heights,
    /// Those of them that met a failure, or a former folder that is not there, and whose disk may yet be mounted.
    failed: Heights,
    /// Only those that met a failure. A folder may also have been thrown away, so no look-up waits for one.
    unread: Heights,
    /// Since the last new failure.
    steps: u64,
    /// What each segment that was set aside has, and whether all of it could be read.
    segments: BTreeMap<PathBuf, (Contents, bool)>,
    /// A former disk of eras that hangs must not hold up the reads of the present one.
    former: BTreeMap<PathBuf, Arc<Overdue>>,
}

impl Search {
    /// From now on the store says which bodies [await it](Store::unsearched).
    pub fn begin(store: &Store) -> Self {
        store.shared.recent.write().searched = Some(Heights::new());
        Self::default()
    }

    /// Searches for those of these bodies that the store has passed and lacks, once it has their headers.
    pub fn step(&mut self, store: &Store, sought: &Heights, searcher: &impl Searcher) {
        self.steps = if self.failed.is_empty() { 0 } else { self.steps + 1 };
        let is_retrying = self.steps.is_power_of_two();
        if is_retrying {
            std::mem::take(&mut self.failed).into_iter().for_each(|run| self.done.remove(run));
            self.unread.clear();
            self.segments.retain(|_, (_, is_whole)| *is_whole);
        }
        let held = store.inventory().held;
        held.iter().for_each(|run| self.done.remove(run.clone()));
        let mut needless = &(&self.done | &held) | &store.holes();
        needless.insert(store.tips().applied.height + 1..Height(u32::MAX));
        let mut due = Heights::from_iter(sought.iter().flat_map(|run| needless.gaps(run)));
        let mut listed = None;
        while let Some(era) = due.last().map(|run| store.era_around(run.end - 1))
            && !searcher.is_stopped()
        {
            let heights = &due & &Heights::from([era.clone()]);
            due.remove(era.clone());
            if store.recent().holes.overlaps(&era) {
                continue;
            }
            let (has_listed_all, are_all_there) = *listed.get_or_insert_with(|| self.list(store));
            let is_done =
                self.search_era(store, era, &heights, searcher).is_ok_and(|it| it && has_listed_all);
            if !is_done {
                tracing::warn!(
                    from = heights.first().map(|run| run.start.0),
                    "a file in the eras or in store/damaged cannot be read, and may have blocks that no peer gives, so \
                     unknown transfers get `busy`; mend the disk, import those blocks, or move that file away"
                );
                self.unread.extend(heights.iter().cloned());
                store.shared.recent.write().half_searched.extend(heights.iter().cloned());
            }
            if !is_done || !are_all_there {
                self.failed.extend(heights.iter().cloned());
                self.steps = if is_retrying { self.steps } else { 0 };
            }
            self.done.extend(heights);
            store.shared.recent.write().searched = Some(self.done.clone());
        }
        store.shared.recent.write().half_searched = self.unread.clone();
    }

    /// Takes note of what has been set aside. Says whether all could be read, and whether every former folder is there.
    fn list(&mut self, store: &Store) -> (bool, bool) {
        let (mut reads, folder) = (Reads { store, is_whole: true }, store.shared.folder.clone());
        let beside = reads.note(former_eras_beside(&folder).map_err(Into::into));
        let aside = Aside::of(&folder).folder.path;
        let elsewhere = reads.note(store.in_time(move || Ok(former_eras_elsewhere(&folder)?)));
        beside.into_iter().chain(elsewhere).for_each(|path| _ = self.former.entry(path).or_default());
        let paths = reads.list(&Disk::Own, &aside);
        self.segments.retain(|path, _| paths.contains(path));
        for path in paths {
            self.segments.entry(path).or_insert_with_key(|path| {
                let mut reads = Reads { store, is_whole: true };
                (store.shared.log.contents(&reads.read(&Disk::Own, path, WHOLE)), reads.is_whole)
            });
        }
        let mut former = self.former.iter().map(|(path, overdue)| (Disk::Former(Arc::clone(overdue)), path));
        let are_all_there = former.all(|(disk, path)| !reads.list(&disk, path).is_empty());
        (reads.is_whole && self.segments.values().all(|(_, is_whole)| *is_whole), are_all_there)
    }

    /// Says whether all could be read.
    fn search_era(
        &self,
        store: &Store,
        era: Range<Height>,
        sought: &Heights,
        searcher: &impl Searcher,
    ) -> Result<bool, StoreError> {
        let mut reads = Reads { store, is_whole: true };
        let files = self.files_of(store.era_number(era.start), &mut reads);
        let segments = self.segments.iter().map(|(path, (contents, _))| (path, contents));
        let places = segments.clone().flat_map(|(path, it)| it.places.iter().map(move |place| (path, place)));
        let places = Vec::from_iter(places.filter(|(_, place)| sought.contains(&place.body.height)));
        let unclear = segments.flat_map(|(path, it)| it.unclear.iter().map(move |range| (path, range)));
        if files.is_empty() && places.is_empty() && unclear.clone().next().is_none() {
            return Ok(reads.is_whole);
        }
        let mut walk = Walk::begin(store, searcher, era, sought)?;
        for (path, place) in places {
            walk.take(place.body.height, || reads.read(&Disk::Own, path, place.range()))?;
        }
        for (disk, segment, path) in files {
            if walk.goes_on() && !segment.is_some_and(|segment| walk.leaves_to_survey(segment)) {
                walk.go_through(&reads.read(&disk, &path, WHOLE))?;
            }
        }
        for (path, range) in unclear {
            if walk.goes_on() {
                walk.go_through(&reads.read(&Disk::Own, path, range.clone()))?;
            }
        }
        let is_done = reads.is_whole || !walk.goes_on();
        walk.finish().map(|()| is_done)
    }

    /// Each that a place may lead to comes with its segment.
    fn files_of(&self, era: u64, reads: &mut Reads) -> Vec<(Disk, Option<u64>, PathBuf)> {
        let store = reads.store;
        let outgoing = store.shared.outgoing.files_of(era).into_iter();
        let mut files = Vec::from_iter(outgoing.map(|(segment, path)| (Disk::Own, Some(segment), path)));
        for path in reads.list(&Disk::Eras, &store.era_folder(era).path) {
            files.push((Disk::Eras, path.file_name().and_then(|name| name.to_str()?.parse().ok()), path));
        }
        for (path, overdue) in &self.former {
            let eras = Folder { path: path.clone(), ..store.shared.folder.clone() };
            let disk = Disk::Former(Arc::clone(overdue));
            let paths = reads.list(&disk, &eras.numbered(era));
            files.extend(paths.into_iter().map(|path| (disk.clone(), None, path)));
        }
        files
    }
}

impl Store {
    /// Those of these bodies that a [`Search`] may yet find.
    pub fn unsearched(&self, heights: &Heights) -> Heights {
        let recent = self.recent();
        recent.searched.iter().flat_map(|done| heights.iter().flat_map(|run| done.gaps(run))).collect()
    }
}

#[derive(Clone)]
enum Disk {
    Own,
    Eras,
    Former(Arc<Overdue>),
}

/// What cannot be read is passed over, so that one bad disk or file hides no other.
struct Reads<'a> {
    store: &'a Store,
    is_whole: bool,
}

impl Reads<'_> {
    fn note<T: Default>(&mut self, read: Result<T, StoreError>) -> T {
        self.is_whole &= read.is_ok();
        read.unwrap_or_default()
    }

    fn call<T: Send + 'static>(
        &self,
        disk: &Disk,
        path: &Path,
        call: impl FnOnce() -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let call = move || Ok(call()?);
        match disk {
            Disk::Own => call(),
            Disk::Eras => self.store.in_time(call),
            Disk::Former(overdue) => overdue.within(self.store.shared.options.longest_read, path, call),
        }
    }

    fn list(&mut self, disk: &Disk, folder: &Path) -> Vec<PathBuf> {
        let (fs, path) = (Arc::clone(&self.store.shared.folder.fs), folder.to_owned());
        let names = self.call(disk, folder, move || fs.list(&path));
        self.note(names).into_iter().map(|name| folder.join(name)).collect()
    }

    /// As much of this range as the file has, with zeros for its bad sectors.
    fn read(&mut self, disk: &Disk, path: &Path, range: Range<usize>) -> Bytes {
        let mut bytes = Vec::new();
        let read = self.read_into(&mut bytes, disk, path, range);
        self.note(read);
        bytes.into()
    }

    fn read_into(
        &mut self,
        bytes: &mut Vec<u8>,
        disk: &Disk,
        path: &Path,
        range: Range<usize>,
    ) -> Result<(), StoreError> {
        let (fs, name) = (Arc::clone(&self.store.shared.folder.fs), path.to_owned());
        let (size, file) =
            self.call(disk, path, move || fs.open(&name).and_then(|it| Ok((it.size()?, it))))?;
        let end = range.end.min(size as usize);
        for offset in (range.start..end).step_by(PIECE_BYTES) {
            let (file, length, offset) = (Arc::clone(&file), PIECE_BYTES.min(end - offset), offset as u64);
            let (piece, is_read) = self.call(disk, path, move || match file.read(offset, length) {
                Err(error) if is_bad_read(&error) => Ok((read_around(&*file, offset, length)?, false)),
                piece => Ok((piece?, true)),
            })?;
            bytes.extend_from_slice(&piece);
            self.is_whole &= is_read;
        }
        Ok(())
    }
}
