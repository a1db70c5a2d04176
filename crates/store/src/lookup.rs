//! Finding items, first among the recent ones and then in the packs.
//!
//! A fold writes its packs before it forgets their items, so one that is not recent is in the packs.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use tessel_protocol::{Header, Height, Vote};

use crate::packs::{Pack, Page, THINNED_ROUNDS, pack_of, page_of, pages_between};
use crate::recent::Recent;
use crate::record::{Item, Key, Kind};
use crate::{Store, StoreError};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Order {
    Ascending,
    Descending,
}

impl Order {
    pub fn of<T>(self, mut items: impl DoubleEndedIterator<Item = T>) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || if self == Self::Ascending { items.next() } else { items.next_back() })
    }
}

impl Store {
    fn begin_look_up(&self) -> RwLockReadGuard<'_, Recent> {
        #[cfg(feature = "simulation")]
        self.shared.look_ups.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        self.recent()
    }

    /// A pack that was filled in again may lack a certificate that closed its epoch, and the handover has those too.
    pub(crate) fn certificate_at(&self, key: Key) -> Result<Option<Item>, StoreError> {
        let of_handover = || {
            let handover = self.handover(key.epoch())?;
            let carried =
                handover.finality.descendants.iter().filter_map(|it| it.parent_certificate.as_ref());
            let mut all = carried.chain([&handover.finality.certificate]);
            all.find(|it| Key::of_vote(key.epoch(), &it.vote) == key)
                .map(|it| Item::Certificate(it.clone().into()))
        };
        Ok(self.item(key)?.or_else(of_handover))
    }

    pub(crate) fn item(&self, key: Key) -> Result<Option<Item>, StoreError> {
        let recent = self.begin_look_up();
        let found = recent.items.get(&key).map(|(item, _)| item.clone());
        if found.is_some() || !recent.manifest.packs.contains(&pack_of(key)) {
            return Ok(found);
        }
        drop(recent);
        let Some(pack) = self.open_pack(pack_of(key))? else { return Ok(None) };
        Ok(self.page(&pack, page_of(key))?.get(&key).cloned())
    }

    fn open_pack(&self, number: u64) -> Result<Option<Arc<Pack>>, StoreError> {
        self.unless_lost(number, self.shared.packs.open(number))
    }

    fn page(&self, pack: &Pack, page: usize) -> Result<Arc<Page>, StoreError> {
        Ok(self.unless_lost(pack.number(), self.shared.packs.page(pack, page))?.unwrap_or_default())
    }

    /// Up to `limit` items of these kinds, from one end of the keys from `first` to `last`.
    pub(crate) fn scan(
        &self,
        (mut first, mut last): (Key, Key),
        kinds: &[Kind],
        order: Order,
        limit: usize,
    ) -> Result<Vec<Item>, StoreError> {
        let is_wanted = |(key, _): &(&Key, &Item)| kinds.contains(&key.kind);
        let owned = |(key, item): (&Key, &Item)| (*key, item.clone());
        let recent = self.begin_look_up();
        let items = recent.items.range(first..=last).map(|(key, (item, _))| (key, item));
        let newer = Vec::from_iter(order.of(items).filter(is_wanted).take(limit).map(owned));
        if let Some(&(furthest, _)) = newer.last().filter(|_| newer.len() == limit) {
            *(if order == Order::Ascending { &mut last } else { &mut first }) = furthest;
        }
        let numbers = pack_of(first)..pack_of(last) + 1;
        let runs = recent.manifest.packs.overlapping(&numbers);
        let runs = Vec::from_iter(runs.map(|run| run.start.max(numbers.start)..run.end.min(numbers.end)));
        drop(recent);

        let mut found = BTreeMap::new();
        'packs: for number in order.of(runs.into_iter().flatten()) {
            let Some(pack) = self.open_pack(number)? else { continue };
            for page in order.of(pages_between(number, first, last)) {
                found.extend(self.page(&pack, page)?.range(first..=last).filter(is_wanted).map(owned));
                if found.len() >= limit {
                    break 'packs;
                }
            }
        }
        found.extend(newer);
        Ok(order.of(found.into_values()).take(limit).collect())
    }

    /// Whether a fold would drop this vote's certificate. Any peer can send those again, and each would cost the writing of a pack.
    pub(crate) fn would_thin(&self, epoch: u32, vote: &Vote) -> Result<bool, StoreError> {
        let key = Key::of_vote(epoch, vote);
        if !vote.is_finalize() || pack_of(key) >= self.recent().manifest.thinned {
            return Ok(false);
        }
        let last = Key { position: key.position | (THINNED_ROUNDS - 1), ..key };
        let later = self.scan((key, last), &[Kind::Finalize], Order::Descending, 1)?.pop();
        let Some(later) = later.as_ref().and_then(Item::certificate) else { return Ok(false) };
        // A store that has gone back may have headers that it has yet to anchor again.
        let is_anchored =
            |header: Header| header.is_trailing() || header.height <= self.tips().anchored.height;
        Ok(self.header(&vote.target())?.is_some()
            && self.header(&later.vote.target())?.is_some_and(is_anchored))
    }

    pub(crate) fn header_at(&self, height: Height) -> Result<Option<Arc<Header>>, StoreError> {
        let tips = self.tips();
        if height == Height(0) || height < tips.oldest.height || height > tips.anchored.height {
            return Ok(None);
        }
        match self.find_header(height)? {
            None => self.note_hole(height).map(|()| None),
            header => Ok(header),
        }
    }

    pub(crate) fn find_header(&self, height: Height) -> Result<Option<Arc<Header>>, StoreError> {
        let recent = self.begin_look_up();
        let tips = recent.manifest.tips;
        if let Some((item, _)) = recent.heights.get(&height).and_then(|key| recent.items.get(key)) {
            return Ok(item.header().cloned());
        }
        drop(recent);
        let pack = match self.shared.packs.cached_with(height) {
            Some(pack) => Some(pack),
            None => {
                let [first, last] =
                    [tips.oldest, tips.anchored].map(|it| self.key(it.block.round, Kind::Header));
                self.pack_with(height, pack_of(first), pack_of(last) + 1)?
            }
        };
        let Some((page, pack)) = pack.and_then(|pack| Some((pack.page_with(height)?, pack))) else {
            return Ok(None);
        };
        Ok(self.page(&pack, page)?.values().filter_map(Item::header).find(|it| it.height == height).cloned())
    }

    /// A binary search, which steps over packs that have no header. It steps over damaged ones too, so that those
    /// cost only their own heights.
    fn pack_with(
        &self,
        height: Height,
        mut low: u64,
        mut high: u64,
    ) -> Result<Option<Arc<Pack>>, StoreError> {
        let (listed, mut damage) = (self.recent().manifest.packs.clone(), None);
        'search: while low < high {
            let middle = low.midpoint(high);
            let upper = middle..high;
            for number in
                listed.overlapping(&upper).flat_map(|run| run.start.max(middle)..run.end.min(upper.end))
            {
                let pack = match self.open_pack(number) {
                    Err(error) if error.is_damage() => {
                        damage = Some(error);
                        continue;
                    }
                    pack => pack?,
                };
                let Some(pack) = pack else { continue };
                match pack.heights() {
                    Some(heights) if heights.contains(&height) => return Ok(Some(pack)),
                    Some(heights) if heights.end <= height => {
                        low = number + 1;
                        continue 'search;
                    }
                    Some(_) => break,
                    None => {}
                }
            }
            high = middle;
        }
        damage.map_or(Ok(None), Err)
    }
}
