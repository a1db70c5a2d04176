//! Reading bodies, and which of them are held.

use bytes::Bytes;
use tessel_ledger::{Addresses, Transfers};
use tessel_protocol::{Checkpoint, Header, Height, Round};

use crate::files::Reader;
use crate::manifest::Manifest;
use crate::record::{Kind, Place};
use crate::{ErasDisk, Heights, Store, StoreError};

/// A body is the first part of what is written for it, and its nonces are the second.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    Body,
    Nonces,
}

struct Found {
    place: Place,
    is_final: bool,
    read: Result<Bytes, StoreError>,
}

impl Store {
    /// The applied heights whose bodies are here. One that turns out to be damaged leaves, until it is
    /// [recovered](crate::Batch::recover).
    pub fn held(&self) -> Result<Heights, StoreError> {
        Ok(self.inventory().held)
    }

    /// Every applied block from this height on has its body here.
    pub fn history_start(&self) -> Result<Height, StoreError> {
        let applied = self.tips().applied.height;
        Ok(self.held()?.get(&applied).map_or(applied + 1, |run| run.start))
    }

    /// A final body that is damaged reads as missing. One that is not final yet is an error, since a vote may have promised it.
    pub fn body(&self, block: &Checkpoint) -> Result<Option<Bytes>, StoreError> {
        self.part(block, Part::Body)
    }

    /// What the body leaves implicit.
    pub fn nonces(&self, block: &Checkpoint) -> Result<Option<Bytes>, StoreError> {
        self.part(block, Part::Nonces)
    }

    pub fn has_body(&self, block: &Checkpoint) -> Result<bool, StoreError> {
        let Some((place, is_final)) = self.place(block)? else { return Ok(false) };
        Ok(!is_final || !self.recent().manifest.lost.contains(&place.body.height))
    }

    /// The headers of later rounds whose bodies are here, in order of round. A long stall leaves many,
    /// so the caller chooses which bodies to read.
    pub fn stored_after(&self, round: Round) -> Result<Vec<Header>, StoreError> {
        let mut headers = Vec::new();
        if let Some(first) = self.first_final_after(round)? {
            for run in self.held()?.iter().filter(|run| run.end > first.height) {
                headers.extend(self.final_headers(run.start.max(first.height)..=run.end - 1)?);
            }
        }
        let recent = self.recent();
        let stored = recent.manifest.stored.values().map(|(header, _)| &**header);
        headers.extend(stored.filter(|header| header.round > round).cloned());
        Ok(headers)
    }

    /// The transfers of the anchored block at a height, if its body is here. `later` is the state
    /// after that block or any later one, and supplies the addresses behind the account numbers.
    pub fn transfers(
        &self,
        height: Height,
        later: &impl AsRef<Addresses>,
    ) -> Result<Option<Transfers>, StoreError> {
        let Some(header) = self.header_at(height)? else { return Ok(None) };
        if !later.as_ref().covers(header.state.accounts) {
            return Ok(None);
        }
        let block = header.checkpoint();
        let Some((place, _)) = self.place(&block)? else { return Ok(None) };
        let Some((body, nonces)) = self.body(&block)?.zip(self.nonces(&block)?) else { return Ok(None) };
        match Transfers::expand(&body, &nonces, place.body.slot, self.chain, later) {
            Ok(transfers) if transfers.root() == header.transfers_root => Ok(Some(transfers)),
            _ => {
                self.reject(height);
                Err(crate::guides::wrong_body(height))
            }
        }
    }

    /// Where a body is, and whether the applied tip has passed it.
    pub(crate) fn place(&self, block: &Checkpoint) -> Result<Option<(Place, bool)>, StoreError> {
        if let Some((_, place)) = self.recent().manifest.stored.get(block) {
            return Ok(Some((*place, false)));
        }
        // A final block of the next epoch may have the round of a trailing one.
        let header = self.header(block)?.filter(|header| !header.is_trailing());
        let is_held = |manifest: &Manifest, height| {
            height <= manifest.tips.applied.height && manifest.held.contains(&height)
        };
        if !header.is_some_and(|header| is_held(&self.recent().manifest, header.height)) {
            return Ok(None);
        }
        Ok(self.item(self.key(block.round, Kind::Body))?.and_then(|item| Some((*item.place()?, true))))
    }

    /// The same as [`Self::body`], but any damage is an error, and the block stays.
    pub(crate) fn body_or_error(&self, block: &Checkpoint) -> Result<Option<Bytes>, StoreError> {
        self.find_and_read(block, Part::Body, false)?.map(|found| found.read).transpose()
    }

    /// Whether a body is here, and matches its checksum.
    pub(crate) fn is_sound(&self, block: &Checkpoint) -> Result<bool, StoreError> {
        match self.find_and_read(block, Part::Body, false)?.map(|found| found.read) {
            None | Some(Err(StoreError::Damaged(_))) => Ok(false),
            Some(read) => read.map(|_| true),
        }
    }

    fn part(&self, block: &Checkpoint, part: Part) -> Result<Option<Bytes>, StoreError> {
        let Some(Found { place, is_final, read }) = self.find_and_read(block, part, true)? else {
            return Ok(None);
        };
        match read {
            Err(error) if is_final && error.is_damage() => self.lose(&place, &error).map(|()| None),
            Err(error @ StoreError::Damaged(_)) if self.shared.options.heals => {
                self.drop_damaged(block).and(Err(error))
            }
            read => read.map(Some),
        }
    }

    /// Only a final body is ever given up on.
    fn find_and_read(
        &self,
        block: &Checkpoint,
        part: Part,
        may_give_up: bool,
    ) -> Result<Option<Found>, StoreError> {
        let mut found = self.place(block)?;
        while let Some((place, is_final)) = found {
            let read = self
                .check_fit(block, &place)
                .and_then(|()| self.read_part(&place, part, may_give_up && is_final));
            // A fold may have moved it meanwhile, or a write pruned or replaced it.
            let now = if read.is_ok() { found } else { self.place(block)? };
            if now == found {
                return Ok(Some(Found { place, is_final, read }));
            }
            found = now;
        }
        Ok(None)
    }

    /// Earlier releases could file a rival's body under a block, with a checksum that matches. One of the two is empty.
    pub(crate) fn check_fit(&self, block: &Checkpoint, place: &Place) -> Result<(), StoreError> {
        let bytes = place.body.parts[Part::Body as usize].0;
        match self.header(block)?.filter(|header| header.body.bytes != bytes) {
            Some(Header { height, .. }) => {
                Err(StoreError::damaged(format!("the body at height {height} is that of another block")))
            }
            None => Ok(()),
        }
    }

    pub(crate) fn read_part(
        &self,
        place: &Place,
        part: Part,
        may_give_up: bool,
    ) -> Result<Bytes, StoreError> {
        let extent = place.extents()[part as usize];
        if extent.length == 0 {
            return Ok(Bytes::new());
        }
        let read = move |file: Reader| file.checked(extent);
        // An earlier release may have left a body that a start needs only on that disk.
        let may_give_up = may_give_up || self.shared.options.eras_disk == ErasDisk::Unchecked;
        if may_give_up { self.read_in_time(*place, read) } else { read(self.file_of(place)?) }
    }

    pub(crate) fn file_of(&self, place: &Place) -> Result<Reader, StoreError> {
        if let Some(path) = self.outgoing_path(place) {
            let file = self.shared.folder.open(path);
            // It may have left just now.
            if file.is_ok() || self.outgoing_path(place).is_some() {
                return file;
            }
        }
        let era = self.recent().manifest.era_of(place.body.height);
        let folder = if place.is_in_era { self.era_folder(era) } else { self.shared.log.folder.clone() };
        folder.open(folder.numbered(place.segment))
    }
}
