//! The files from which a fold, or a move of the eras, has copied a body, perhaps as zeros, and other copies of its file.
//!
//! The [search](crate::search) takes only bodies that the applied tip has passed. A store that has gone back behind one
//! still knows its place, and so can read it from there.

use std::path::PathBuf;

use bytes::Bytes;

use crate::aside::{Aside, former_eras_beside, former_eras_elsewhere};
use crate::bodies::Part;
use crate::files::{Extent, Folder};
use crate::fs::read_around;
use crate::record::Place;
use crate::{Store, StoreError};

impl Store {
    /// The body of this place, if any such file now gives it.
    pub(crate) fn original_body(&self, place: &Place) -> Option<Bytes> {
        let (folder, era, place) = (self.shared.folder.clone(), self.era_number(place.body.height), *place);
        let in_use = self.body_set_aside(&place).or_else(|| self.body_in_era(era, place));
        in_use.or_else(|| body_in(former_eras_beside(&folder).ok()?, &folder, era, &place)).or_else(|| {
            let store = folder.clone();
            let paths = self.in_time(move || Ok(former_eras_elsewhere(&store)?)).ok()?;
            let (shared, path) = (&self.shared, paths.first()?.clone());
            let read = move || Ok(body_in(paths, &folder, era, &place));
            shared.overdue_elsewhere.within(shared.options.longest_read, &path, read).ok()?
        })
    }

    /// A recent body is read from `outgoing`, and its era has a copy, perhaps under an earlier name.
    fn body_in_era(&self, era: u64, place: Place) -> Option<Bytes> {
        let era = self.era_folder(era);
        let read = move || {
            let mut paths = paths_of(&era, place.segment)?;
            paths.find_map(|path| era.open(path).ok()?.checked(body_of(&place)).ok())
        };
        self.in_time(move || Ok(read())).ok()?
    }

    fn body_set_aside(&self, place: &Place) -> Option<Bytes> {
        let aside = Aside::of(&self.shared.folder).folder;
        paths_of(&aside, place.segment)?.find_map(|path| {
            let reader = aside.open(path).ok()?;
            let segment = read_around(&*reader.file, 0, reader.file.size().ok()? as usize).ok()?;
            let places = self.shared.log.contents(&segment).places;
            places.iter().filter(|it| it.body == place.body).find_map(|it| reader.checked(body_of(it)).ok())
        })
    }
}

/// The files that are named after a segment.
fn paths_of(folder: &Folder, segment: u64) -> Option<impl Iterator<Item = PathBuf>> {
    let paths = folder.fs.list(&folder.path).ok()?.into_iter().map(|name| folder.path.join(name));
    Some(paths.filter(move |path| path.with_extension("") == folder.numbered(segment)))
}

/// A move keeps each file's name, and each body's offset.
fn body_in(former_eras: Vec<PathBuf>, store: &Folder, era: u64, place: &Place) -> Option<Bytes> {
    let read = |path| -> Result<Bytes, StoreError> {
        let eras = Folder { path, ..store.clone() };
        let era = Folder { path: eras.numbered(era), ..eras };
        era.open(era.numbered(place.segment))?.checked(body_of(place))
    };
    former_eras.into_iter().find_map(|path| read(path).ok())
}

fn body_of(place: &Place) -> Extent {
    place.extents()[Part::Body as usize]
}
