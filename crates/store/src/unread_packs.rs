//! Packs with more bad sectors than their parity mends.
//!
//! One that fails a read gets a second name in `damaged/headers`. A start that [passes bad sectors](crate::unread) empties
//! the pages that it still cannot read, which makes [holes](crate::holes) of them. Every other start takes back whatever the
//! old file gives, since no peer has the certificates of abandoned blocks or the places of bodies.

use tessel_protocol::Chain;

use crate::files::{DAMAGED, Folder, PACKS};
use crate::fs::is_bad_read;
use crate::packs::{Change, PAGES, Packs};
use crate::{Store, StoreError};

impl Store {
    fn unread_packs(&self) -> Folder {
        self.shared.folder.inner(DAMAGED).inner(PACKS)
    }

    pub(crate) fn suspect_pack(&self, number: u64, error: StoreError) -> StoreError {
        if self.shared.options.heals && matches!(&error, StoreError::Io(error) if is_bad_read(error)) {
            let (aside, pack) = (self.unread_packs(), self.shared.folder.inner(PACKS).numbered(number));
            _ = aside
                .fs
                .create_folder(&aside.path)
                .and_then(|()| aside.fs.link(&pack, &aside.numbered(number)));
        }
        self.suspect(error)
    }

    /// It comes before the first fold.
    pub(crate) fn mend_unread_packs(&self, chain: &Chain) -> Result<(), StoreError> {
        let (aside, is_passing) = (self.unread_packs(), self.shared.folder.unread.is_kept());
        for number in aside.numbers()? {
            if !self.recent().manifest.packs.contains(&number) {
                continue;
            }
            match self.shared.packs.read_whole(number) {
                Err(StoreError::Damaged(_)) if is_passing && self.can_do_without(number) => {
                    aside.fs.sync_folder(&aside.path)?;
                    self.shared.packs.write(number, Change::clearing())?;
                }
                Err(error @ StoreError::Io(_)) if !self.is_alone(chain)? => return Err(error),
                Ok(_) if !is_passing => self.take_pack_back(&aside, number)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn take_pack_back(&self, aside: &Folder, number: u64) -> Result<(), StoreError> {
        let (old, mut items, mut is_whole) = (Packs::new(aside.clone()), Vec::new(), true);
        let Ok(pack) = old.open(number) else { return Ok(()) };
        for page in (0..PAGES).map(|page| old.page(&pack, page)) {
            is_whole &= page.is_ok();
            for (key, item) in page.iter().flat_map(|page| page.iter()) {
                items.extend(self.item(*key)?.is_none().then(|| (*key, item.clone())));
            }
        }
        if !items.is_empty() {
            let is_thin = number < self.recent().manifest.thinned;
            self.shared.packs.write(number, Change { exists: true, items, is_thin, ..Change::default() })?;
        }
        if is_whole { Ok(aside.fs.remove(&aside.numbered(number))?) } else { Ok(()) }
    }
}
