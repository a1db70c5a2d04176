//! Going back to before a lost pack that the newest state rests on.
//!
//! An older one is only a [hole](crate::holes). Without this one there is no state, so the store forgets that its blocks and
//! all later ones were final, and the node catches up as from an old copy. Later packs and all bodies stay.

use tessel_protocol::{Chain, Header, Height, Role};

use crate::files::PACKS;
use crate::lookup::Order;
use crate::packs::{Change, PACK_ROUNDS, THINNED_ROUNDS};
use crate::record::{Item, Key, Kind, Record, Tip, Tips};
use crate::{Store, StoreError};

/// While this file is there, a start reads the recent packs whole.
const MARK: &str = "check-headers";

impl Store {
    /// The node cannot go on, and the next start must look for the cause.
    pub(crate) fn suspect_packs(&self, error: StoreError) -> StoreError {
        let folder = &self.shared.folder;
        if self.shared.options.heals && matches!(error, StoreError::Damaged(_)) {
            folder.fs.create(&folder.path.join(MARK)).ok();
        }
        error
    }

    pub(crate) fn go_back_before_lost_packs(&self, chain: &Chain) -> Result<(), StoreError> {
        let (folder, listed) = (&self.shared.folder, self.recent().manifest.packs.clone());
        let found = folder.inner(PACKS).numbers()?;
        if !folder.has(MARK)?
            && listed.into_iter().flatten().all(|number| found.binary_search(&number).is_ok())
        {
            return Ok(());
        }
        if let Some(first) = self.lost_packs_from(self.snapshot_heights()?.pop().unwrap_or_default())?.pop()
            && !self.is_alone(chain)?
        {
            self.go_back_before(chain, first * PACK_ROUNDS)?;
        }
        // A pack that was being filled in again is sound, and may yet lack headers.
        let tips = self.tips();
        for height in
            (tips.applied.height.max(tips.oldest.height).0.max(1)..=tips.anchored.height.0).map(Height)
        {
            if self.find_header(height)?.is_none() && !self.is_alone(chain)? {
                self.go_back_before_hole(chain, height)?;
                break;
            }
        }
        Ok(folder.fs.remove(&folder.path.join(MARK))?)
    }

    /// Those that may have had the header at this height, or anything later. Highest first.
    fn lost_packs_from(&self, height: Height) -> Result<Vec<u64>, StoreError> {
        let (listed, mut lost) = (self.recent().manifest.packs.clone(), Vec::new());
        for number in listed.into_iter().flatten().rev() {
            match self.shared.packs.read_whole(number) {
                Err(StoreError::Damaged(_)) => lost.push(number),
                Ok(Some(heights)) if heights.start <= height => break,
                read => _ = read?,
            }
        }
        Ok(lost)
    }

    pub(crate) fn go_back_before_hole(&self, chain: &Chain, start: Height) -> Result<(), StoreError> {
        let last = self.header_at(start - 1)?.map(|header| self.key(header.round, Kind::Header));
        self.go_back_before(chain, last.map_or(0, |key| key.position + 1))
    }

    fn go_back_before(&self, chain: &Chain, position: u64) -> Result<(), StoreError> {
        self.shared.recent.write().is_going_back = true;
        let (tips, last) = (self.tips(), self.last_proved_before(position)?);
        let genesis = Tip { height: Height(0), block: chain.at_genesis().origin() };
        let anchored = last.as_ref().map_or(genesis, Tip::of);
        // The lost pages also said where their bodies are.
        for height in (anchored.height.0..tips.anchored.height.0).map(|parent| Height(parent + 1)) {
            let key = self.find_header(height)?.map(|header| self.key(header.round, Kind::Body));
            if key.map(|key| self.item(key)).transpose()?.flatten().is_none() {
                self.shared.recent.write().lose(height..height + 1);
            }
        }
        let applied = if tips.applied.height < anchored.height { tips.applied } else { anchored };
        let (oldest, shelf) = (
            if last.is_some() { tips.oldest } else { genesis },
            self.recent().manifest.shelf.up_to(applied.height),
        );
        let snapshot_due = shelf.heights().pop().unwrap_or_default();
        let mut records = Vec::from_iter(self.take_new_losses().map(Record::Lost));
        records.extend([
            Record::Tips(Tips { oldest, anchored, applied, snapshot_due }),
            Record::Shelf(shelf),
            Record::Reopened(last.map_or(0, |last| last.epoch())),
        ]);
        self.append(&mut self.shared.writer.lock(), records, Vec::new(), || ())?;
        self.shared.recent.write().holes.remove(anchored.height..Height(u32::MAX));
        for number in self.lost_packs_from(anchored.height)? {
            self.shared.packs.write(number, Change::clearing())?;
        }
        self.shared.recent.write().is_going_back = false;
        let (cause, from, to) =
            ("a file of recent headers is damaged or missing", tips.applied.height.0, applied.height.0);
        tracing::warn!(from, to, "{cause}, so it goes back; check the disk");
        if snapshot_due == Height(0) && applied.height > Height(0) {
            _ = self.go_back(chain, Height(0), false, cause)?;
        }
        Ok(())
    }

    /// The last final header before a key's position that a node can go on from: it has its own certificates, and closes no epoch.
    fn last_proved_before(&self, mut end: u64) -> Result<Option<Header>, StoreError> {
        let tips = self.tips();
        while let Some(position) = end.checked_sub(1) {
            let keys = [0, position].map(|position| Key { position, kind: Kind::Header }).into();
            let item = self.scan(keys, &[Kind::Header], Order::Descending, 1)?.pop();
            let Some(header) = item.as_ref().and_then(Item::header) else { break };
            if (tips.oldest.height..=tips.anchored.height).contains(&header.height)
                && header.role() == (Role::Plain {})
                && self.justification(header)?.and(self.finalization(header)?).is_some()
            {
                return Ok(Some(Header::clone(header)));
            }
            end = Key::new(header.epoch(), header.round, Kind::Header).position;
            // A fold that is still to come keeps only the last finalize certificate of a run.
            end -= self.finalization(header)?.map_or(0, |_| end % THINNED_ROUNDS);
        }
        Ok(None)
    }
}
