//! Folding a full segment into packs, eras and the manifest, after which no start reads it.
//!
//! A fold works from the manifest and the segment on disk alone, and counts once the new manifest has its name.
//! One that is interrupted is simply done again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use crate::aside::Aside;
use crate::files::{ERAS, Extent, Folder};
use crate::fs::{Draft, Fs, if_found, is_bad_read};
use crate::manifest::Manifest;
use crate::packs::{Change, pack_of};
use crate::recent::{Moves, Recent};
use crate::record::Place;
use crate::{ErasDisk, Store, StoreError};

/// A segment becomes a file of an era as it is, if that era's bodies are at least this much of it.
const ADOPTED_PERCENT: u64 = 80;

/// Whether all that is worth keeping of a folded segment is in other files too.
#[derive(PartialEq)]
enum Spent {
    Yes,
    No,
}

impl Store {
    /// Folds each segment before this one.
    pub(crate) fn fold_up_to(&self, open: u64) -> Result<(), StoreError> {
        let _turn = self.shared.folding.lock();
        let (log, first) = (&self.shared.log.folder, self.recent().manifest.segment);
        let (numbers, aside) = (log.numbers()?, Aside::of(&self.shared.folder));
        let mut left_over = numbers.iter().filter(|&&number| number < first);
        // First too, since a fold may need the room that they take.
        self.tidy_eras()?;
        for pair in numbers.windows(2).filter(|pair| first <= pair[0] && pair[1] <= open) {
            let spent = self.fold(pair[0], pair[1])?;
            left_over.try_for_each(|&number| aside.clear(number))?;
            match spent {
                Spent::Yes => log.fs.remove(&log.numbered(pair[0]))?,
                Spent::No => aside.take(pair[0])?,
            }
        }
        self.tidy_eras()
    }

    /// Another disk is left to a thread of its own.
    fn tidy_eras(&self) -> Result<(), StoreError> {
        if self.shared.options.eras_disk == ErasDisk::Same {
            return self.move_out().map_err(|error| self.in_eras(error));
        }
        self.shared.outgoing.is_due.store(true, Relaxed);
        Ok(())
    }

    fn fold(&self, segment: u64, next: u64) -> Result<Spent, StoreError> {
        let folder = &self.shared.folder;
        let manifest = Manifest::read(folder, self.chain)?.filter(|manifest| manifest.segment == segment);
        let changed = || StoreError::damaged(format!("{} changed while it was open", folder.path.display()));
        let mut folded = Recent::new(manifest.ok_or_else(changed)?);
        self.shared.log.replay(segment, next, |frame| folded.take(&frame))?;

        let moves = self.file_bodies(&mut folded, segment);
        let is_near = self.shared.options.eras_disk == ErasDisk::Same;
        let (moves, spent) = moves.map_err(|error| if is_near { self.in_eras(error) } else { error })?;
        folded.relocate(segment, &moves);
        self.write_packs(&mut folded)?;
        let manifest = &mut folded.manifest;
        let folders =
            if is_near { Some(folder.inner(ERAS).numbers()?) } else { self.shared.outgoing.eras_on_both() };
        let may_be_there = |era| folders.as_ref().is_none_or(|folders| folders.binary_search(&era).is_ok());
        let eras = manifest.eras.iter().cloned().flatten();
        let eras = eras.filter(|era| may_be_there(*era) || manifest.needs(*era));
        manifest.eras = eras.map(|era| era..era + 1).collect();
        manifest.segment = next;
        manifest.put_evidence_away(folder, self.chain)?;
        manifest.write(folder, self.chain)?;

        let mut recent = self.shared.recent.write();
        recent.relocate(segment, &moves);
        recent.forget(segment, manifest);
        Ok(spent)
    }

    /// Gives each era a file with its bodies from the segment, even if they are empty: a start takes an era with no folder for lost.
    fn file_bodies(&self, folded: &mut Recent, segment: u64) -> Result<(Moves, Spent), StoreError> {
        let (mut by_era, mut moves) = (BTreeMap::<u64, Vec<Place>>::new(), Moves::new());
        for place in Vec::from_iter(folded.places_in(segment).map(|it| *it)) {
            by_era.entry(folded.manifest.era_of(place.body.height)).or_default().push(place);
        }
        let log = &self.shared.log.folder;
        let (fs, source) = (&*log.fs, log.open(log.numbered(segment))?);
        let mut has_zeros = false;
        for (era, places) in by_era {
            let bytes = places.iter().map(|it| it.body.size()).sum::<u64>();
            let path = match self.shared.options.eras_disk {
                ErasDisk::Same => self.make_way(era, segment)?,
                _ => self.shared.outgoing.add(
                    era,
                    segment,
                    places.iter().map(|it| it.body.height).max().unwrap_or_default(),
                )?,
            };
            // No link reaches another disk, and some file systems have none.
            let adopt = || fs.link(&log.numbered(segment), &path).is_ok();
            let is_adopted = (100 * bytes >= ADOPTED_PERCENT * source.file.size()? && adopt())
                || match copy(fs, &path, &places, |extent| source.read(extent.offset, extent.length as usize))
                {
                    // The disk may yet give it, and it may be the last copy.
                    Err(error) if is_bad(&error) && adopt() => {
                        fs.remove(&path.with_added_extension("draft")).map(|()| true)?
                    }
                    Err(error) if is_bad(&error) => {
                        // A bad sector would fail every fold, so it is copied as zeros, which read as rot.
                        let read = |it: Extent| match source.read_or_retry(it.offset, it.length as usize) {
                            Err(error) if is_bad(&error) => {
                                has_zeros = true;
                                Ok(vec![0; it.length as usize].into())
                            }
                            read => read,
                        };
                        copy(fs, &path, &places, read).map(|()| false)?
                    }
                    copied => copied.map(|()| false)?,
                };
            if is_adopted {
                fs.sync_folder(path.parent().unwrap_or(&path))?;
            }
            let mut next = 0;
            for place in &places {
                let offset = if is_adopted { place.offset } else { next };
                moves.insert(*place, Place { is_in_era: true, offset, ..*place });
                next += place.body.size();
            }
            folded.manifest.eras.insert(era..era + 1);
        }
        if has_zeros {
            tracing::warn!(segment, "a body in the store's log cannot be read; check the store's own disk");
        }
        // Both come before the manifest, after which a crash leaves nothing else to tell the segment from a spent one.
        let aside = Aside::of(&self.shared.folder);
        if !has_zeros || aside.link(segment)? {
            return Ok((moves, Spent::Yes));
        }
        aside.copy(segment)?;
        Ok((moves, Spent::No))
    }

    /// Frees the name of a segment's file in an era, and returns it.
    pub(crate) fn make_way(&self, era: u64, segment: u64) -> io::Result<PathBuf> {
        let folder = self.era_folder(era);
        let (fs, path) = (&*folder.fs, folder.numbered(segment));
        fs.create_folder(&folder.path)?;
        // It is from a fold that was interrupted, or else from another store, and may be the last copy of something.
        if let Some(other) = if_found(fs.open(&path))? {
            fs.rename(&path, &path.with_extension(format!("was-{}", other.size()?)))?;
        }
        Ok(path)
    }

    fn write_packs(&self, folded: &mut Recent) -> Result<(), StoreError> {
        let manifest = &mut folded.manifest;
        let newly_thin = manifest.thinned..manifest.first_unthinned().max(manifest.thinned);
        let listed = manifest.packs.overlapping(&newly_thin).cloned().flatten();
        let mut numbers = BTreeSet::from_iter(listed.filter(|number| newly_thin.contains(number)));
        numbers.extend(self.shared.packs.unmended().filter(|number| manifest.packs.contains(number)));
        numbers.extend(folded.items.keys().map(|&key| pack_of(key)));
        let mut items =
            std::mem::take(&mut folded.items).into_iter().map(|(key, (item, _))| (key, item)).peekable();
        let chain = self.shared.packs.chain.get().map(|chain| self.follow(chain)).transpose()?;
        for number in numbers {
            let change = Change {
                exists: manifest.packs.contains(&number),
                items: std::iter::from_fn(|| items.next_if(|(key, _)| pack_of(*key) == number)).collect(),
                is_replaceable: self.can_do_without(number),
                clears: false,
                is_thin: number < newly_thin.end,
                chain: chain.clone(),
                thins_all: newly_thin.contains(&number),
            };
            self.shared.packs.write(number, change).map_err(|error| self.suspect_packs(error))?;
            manifest.packs.insert(number..number + 1);
        }
        manifest.thinned = newly_thin.end;
        Ok(())
    }

    /// Only the caller's thread adds to an era's folder, so one that nothing needs now stays needless meanwhile.
    pub(crate) fn remove_pruned_eras(&self) -> Result<(), StoreError> {
        let eras = self.shared.folder.inner(ERAS);
        for era in eras.numbers()? {
            let is_pruned = |manifest: &Manifest| manifest.eras.contains(&era) && !manifest.needs(era);
            if is_pruned(&self.recent().manifest) {
                eras.fs.remove_folder(&eras.numbered(era))?;
            }
        }
        Ok(())
    }

    /// The eras may have a disk of their own, so the operator must be told which one has failed.
    pub(crate) fn in_eras(&self, error: StoreError) -> StoreError {
        let StoreError::Io(error) = error else { return error };
        let eras = self.shared.folder.path.join(ERAS);
        io::Error::new(error.kind(), format!("{error}, while changing {}", eras.display())).into()
    }

    pub(crate) fn era_folder(&self, era: u64) -> Folder {
        let eras = self.shared.folder.inner(ERAS);
        Folder { path: eras.numbered(era), ..eras }
    }
}

fn is_bad(error: &StoreError) -> bool {
    matches!(error, StoreError::Io(error) if is_bad_read(error))
}

/// Writes these bodies one after another. Rot is copied as it is, and whoever reads the body finds it.
fn copy(
    fs: &dyn Fs,
    path: &Path,
    places: &[Place],
    mut read: impl FnMut(Extent) -> Result<Bytes, StoreError>,
) -> Result<(), StoreError> {
    let mut draft = Draft::new(fs, path)?;
    for extent in places.iter().flat_map(Place::extents) {
        draft.push(read(extent)?)?;
    }
    Ok(draft.finish().map(drop)?)
}
