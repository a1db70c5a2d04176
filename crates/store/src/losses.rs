//! Final bodies that turn out to be damaged or gone. They stop counting as held, so that the node fetches them again.
//!
//! A loss is written down with the next batch. The body's place is kept, and each start looks for it again, since a
//! disk may fail only for a while and the body may be the last copy.

use std::collections::HashMap;
use std::ops::Range;

use tessel_protocol::Height;

use crate::files::ERAS;
use crate::recent::Recent;
use crate::record::{Item, Kind, Place};
use crate::{Heights, Order, Store, StoreError};

impl Recent {
    /// The heights that are held and not lost.
    pub fn sound(&self) -> Heights {
        let mut held = self.manifest.held.clone();
        self.manifest.lost.iter().for_each(|lost| held.remove(lost.clone()));
        held
    }

    /// Says whether that is news.
    fn lose(&mut self, heights: Range<Height>) -> bool {
        let is_news = self.manifest.lost.gaps(&heights).next().is_some();
        if is_news {
            self.manifest.lost.insert(heights);
            self.has_new_losses = true;
        }
        is_news
    }

    /// Notes the eras whose folders are not among these, as after the loss of their disk.
    pub fn lose_eras_but(&mut self, found: &[u64]) {
        let in_log = self.items.values().filter_map(|(item, _)| item.place()).filter(|it| !it.is_in_era);
        let mut filed = self.manifest.held.clone();
        in_log.for_each(|place| filed.remove(place.body.height..place.body.height + 1));
        for era in
            self.manifest.eras.clone().into_iter().flatten().filter(|era| found.binary_search(era).is_err())
        {
            let heights = self.manifest.heights_of(era);
            filed.overlapping(&heights).for_each(|run| _ = self.lose(common(run, &heights)));
        }
    }
}

fn common(first: &Range<Height>, second: &Range<Height>) -> Range<Height> {
    first.start.max(second.start)..first.end.min(second.end)
}

impl Store {
    /// Finds the bodies at these heights whose file has gone or is too short. It reads no other body.
    pub fn look_over(&self, heights: Range<Height>) -> Result<(), StoreError> {
        let mut sizes = HashMap::new();
        for run in self.held()?.overlapping(&heights).map(|run| common(run, &heights)) {
            let Some(ends) = self.header_at(run.start)?.zip(self.header_at(run.end - 1)?) else { continue };
            let keys = [ends.0, ends.1].map(|header| self.key(header.round, Kind::Body)).into();
            let items = self.scan(keys, &[Kind::Body], Order::Ascending, usize::MAX)?;
            for place in items.iter().filter_map(Item::place) {
                let file = (self.era_around(place.body.height).start, place.segment, place.is_in_era);
                let measure = || self.read_in_time(*place, |reader| Ok(reader.file.size()?)).ok();
                if *sizes.entry(file).or_insert_with(measure) < Some(place.offset + place.body.size())
                    && let Some(block) = self.header_at(place.body.height)?.map(|it| it.checkpoint())
                {
                    // A read tells a loss from a body that has just been moved or pruned.
                    self.body(&block).and(self.nonces(&block))?;
                }
            }
        }
        Ok(())
    }

    /// Notes that a body could not be read. If its whole file has gone, so have the others in that.
    pub(crate) fn lose(&self, place: &Place, error: &StoreError) -> Result<(), StoreError> {
        let height = place.body.height;
        if !self.shared.recent.write().lose(height..height + 1) {
            return Ok(());
        }
        tracing::warn!(
            height = height.0,
            cause = error.cause(),
            "a final block cannot be read, and will be fetched again"
        );
        if place.is_in_era && matches!(self.file_of(place), Err(StoreError::Damaged(_))) {
            let era = self.era_around(height);
            for other in (era.start.0..era.end.0).map(Height) {
                if self.final_place(other)?.is_some_and(|it| it.segment == place.segment) {
                    self.shared.recent.write().lose(other..other + 1);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn take_new_losses(&self) -> Option<Vec<Range<Height>>> {
        let mut recent = self.shared.recent.write();
        std::mem::take(&mut recent.has_new_losses).then(|| recent.manifest.lost.iter().cloned().collect())
    }

    /// Takes back the lost bodies whose files are there again. A run of them in one file is judged by its first.
    pub(crate) fn look_for_lost(&self) -> Result<(), StoreError> {
        let folders = self.shared.folder.inner(ERAS).numbers()?;
        let lost = self.recent().manifest.lost.clone();
        for run in lost {
            let mut height = run.start;
            while height < run.end {
                let (era, end) =
                    (self.recent().manifest.era_of(height), self.era_around(height).end.min(run.end));
                let first =
                    if folders.binary_search(&era).is_ok() { self.final_place(height)? } else { None };
                let reads = |place: &Place| {
                    self.file_of(place)
                        .is_ok_and(|file| place.extents().iter().all(|&it| file.checked(it).is_ok()))
                };
                let Some(first) = first.filter(reads) else {
                    height = end;
                    continue;
                };
                let start = height;
                height = start + 1;
                while height < end && self.final_place(height)?.is_some_and(|it| it.segment == first.segment)
                {
                    height = height + 1;
                }
                let mut recent = self.shared.recent.write();
                recent.manifest.lost.remove(start..height);
                recent.has_new_losses = true;
            }
        }
        Ok(())
    }

    fn era_around(&self, height: Height) -> Range<Height> {
        let manifest = &self.recent().manifest;
        manifest.heights_of(manifest.era_of(height))
    }

    fn final_place(&self, height: Height) -> Result<Option<Place>, StoreError> {
        let Some(header) = self.header_at(height)? else { return Ok(None) };
        Ok(self.place(&header.checkpoint())?.and_then(|(place, is_final)| is_final.then_some(place)))
    }
}
