//! Final bodies that turn out to be damaged or gone. They stop counting as held, so that the node fetches them again.
//!
//! The manifest's `held` and `lost` are the only record of that, and all that a node claims or fetches follows from them.
//! A loss is written down with the next batch. The body's place is kept, and is tried again, since a disk may fail only for
//! a while and the body may be the last copy. Its entries stay in the indexes, so that no search passes over it.

use std::collections::HashMap;
use std::ops::Range;

use tessel_protocol::Height;

use crate::files::Reader;
use crate::recent::Recent;
use crate::record::{Item, Kind, Place};
use crate::{ERA_BLOCKS, Heights, Order, Store, StoreError};

/// The applied blocks whose bodies were written and not pruned, at one instant.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Inventory {
    pub held: Heights,
    /// Damaged or gone, until they are [recovered](crate::Batch::recover) or can be read again.
    pub lost: Heights,
}

impl Recent {
    /// The heights that are held and not lost.
    pub fn sound(&self) -> Heights {
        let mut held = self.manifest.held.clone();
        self.manifest.lost.iter().for_each(|lost| held.remove(lost.clone()));
        held
    }

    /// Says whether that is news.
    pub fn lose(&mut self, heights: Range<Height>) -> bool {
        let is_news =
            self.manifest.held.contains(&heights.start) && self.manifest.lost.gaps(&heights).next().is_some();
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
    pub fn inventory(&self) -> Inventory {
        let recent = self.recent();
        let (mut held, mut lost) = (recent.sound(), recent.manifest.lost.clone());
        for heights in [&mut held, &mut lost] {
            heights.remove(recent.manifest.tips.applied.height + 1..Height(u32::MAX));
        }
        Inventory { held, lost }
    }

    /// Finds the bodies at these heights whose file has gone or is too short. It reads no other body.
    pub fn look_over(&self, heights: Range<Height>) -> Result<(), StoreError> {
        let mut sizes = HashMap::new();
        for run in self.held()?.overlapping(&heights).map(|run| common(run, &heights)) {
            for place in &self.places(run)? {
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
        self.note_read(height, Some(error));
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

    /// Gives up a body that matches its checksum, and not its header.
    pub fn reject(&self, height: Height) {
        let mut recent = self.shared.recent.write();
        recent.lose(height..height + 1);
        recent.rejected.insert(height);
    }

    pub(crate) fn take_new_losses(&self) -> Option<Vec<Range<Height>>> {
        let mut recent = self.shared.recent.write();
        std::mem::take(&mut recent.has_new_losses).then(|| recent.manifest.lost.iter().cloned().collect())
    }

    /// Takes back the lost bodies among these heights that can be read again.
    pub(crate) fn look_for_lost(&self, heights: Range<Height>) -> Result<(), StoreError> {
        let lost = self.inventory().lost;
        if !lost.overlaps(&heights) {
            return Ok(());
        }
        let folders = self.list_eras()?;
        for mut rest in lost.overlapping(&heights).map(|run| common(run, &heights)) {
            let is_long = rest.end > rest.start + ERA_BLOCKS;
            while !rest.is_empty() {
                let (number, era) = (self.era_number(rest.start), self.era_around(rest.start));
                let run = common(&rest, &era);
                rest.start = run.end;
                if !is_long {
                    self.take_back_each(&self.places(run)?)?;
                } else if folders.binary_search(&number).is_ok() {
                    self.take_back_files(&self.places(run)?)?;
                }
            }
        }
        Ok(())
    }

    fn take_back_each(&self, places: &[Place]) -> Result<(), StoreError> {
        // These need no file. Among other lost ones they stay, or a lost disk would leave millions of runs.
        let are_empty = places.iter().all(|place| place.body.size() == 0);
        for place in places {
            if are_empty || self.can_read(place)? {
                self.take_back(place);
            }
        }
        Ok(())
    }

    /// Whole eras come back with their disk, which would take hours to read. So each file is judged by its last body.
    fn take_back_files(&self, places: &[Place]) -> Result<(), StoreError> {
        for file in places.chunk_by(|first, second| first.segment == second.segment) {
            let last = file.iter().max_by_key(|it| (it.body.size() > 0, it.offset));
            if last.map_or(Ok(false), |last| self.can_read(last))? {
                file.iter().for_each(|place| self.take_back(place));
            }
        }
        Ok(())
    }

    fn take_back(&self, place: &Place) {
        let height = place.body.height;
        let header = self.header_at(height).ok().flatten();
        let fits = header.is_some_and(|header| self.check_fit(&header.checkpoint(), place).is_ok());
        let mut recent = self.shared.recent.write();
        if fits && !recent.rejected.contains(&height) {
            recent.manifest.lost.remove(height..height + 1);
            recent.has_new_losses = true;
        }
    }

    pub(crate) fn can_read(&self, place: &Place) -> Result<bool, StoreError> {
        let extents = place.extents();
        let read = move |file: Reader| extents.into_iter().try_for_each(|it| file.checked(it).map(drop));
        let read = self.read_in_time(*place, read);
        self.note_read(place.body.height, read.as_ref().err());
        match read {
            Err(hung @ StoreError::Hung(_)) => Err(hung),
            read => Ok(read.is_ok()),
        }
    }

    fn note_read(&self, height: Height, error: Option<&StoreError>) {
        let unread = &mut self.shared.recent.write().unread;
        match error {
            None | Some(StoreError::Damaged(_)) => unread.remove(height..height + 1),
            Some(_) => unread.insert(height..height + 1),
        }
    }

    /// Whether any of these lost bodies may be sound, on a disk that fails or hangs for now.
    pub fn may_yet_read(&self, lost: &Heights) -> bool {
        let (is_hung, recent) = (self.check_eras().is_err(), self.recent());
        lost.iter().any(|run| is_hung || recent.unread.overlaps(run) || recent.half_searched.overlaps(run))
    }

    /// Where the bodies of a run of final blocks were written.
    fn places(&self, run: Range<Height>) -> Result<Vec<Place>, StoreError> {
        let Some(ends) = self.header_at(run.start)?.zip(self.header_at(run.end - 1)?) else {
            return Ok(Vec::new());
        };
        let keys = [ends.0, ends.1].map(|header| self.key(header.round, Kind::Body)).into();
        let items = self.scan(keys, &[Kind::Body], Order::Ascending, usize::MAX)?;
        Ok(items.iter().filter_map(Item::place).copied().collect())
    }

    pub(crate) fn era_number(&self, height: Height) -> u64 {
        self.recent().manifest.era_of(height)
    }

    pub(crate) fn era_around(&self, height: Height) -> Range<Height> {
        let manifest = &self.recent().manifest;
        manifest.heights_of(manifest.era_of(height))
    }

    fn final_place(&self, height: Height) -> Result<Option<Place>, StoreError> {
        let Some(header) = self.header_at(height)? else { return Ok(None) };
        Ok(self.place(&header.checkpoint())?.and_then(|(place, is_final)| is_final.then_some(place)))
    }
}
