//! Proving a few transfers of a final block, by its [`Guide`].
//!
//! A store that keeps statements has the guides in its spans. Any other guide is made when it is first needed, which takes
//! the whole block, and then stays in memory for a while.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tessel_ledger::{GROUP_TRANSFERS, Guide, State, positions_naming};
use tessel_protocol::{Address, Checkpoint, Header, Height, Transfer, TransferId};

use crate::bodies::Part;
use crate::record::Place;
use crate::{Proved, Store, StoreError};

/// Those of about seven minutes, at 30,000 transfers a second.
const CACHED_BYTES: usize = 64_000_000;
/// What a guide takes in memory besides its bytes and the tree over its roots.
const OVERHEAD_BYTES: usize = 500;

#[derive(Default)]
pub(crate) struct Guides(Mutex<Cache>);

#[derive(Default)]
struct Cache {
    guides: HashMap<Checkpoint, Arc<Guide>>,
    /// Oldest first, each with its size.
    order: VecDeque<(Checkpoint, usize)>,
    bytes: usize,
}

impl Guides {
    fn remember(&self, header: &Header, guide: &Arc<Guide>) {
        let size = OVERHEAD_BYTES + guide.bytes().len() + header.transfers as usize;
        let (block, mut cache) = (header.checkpoint(), self.0.lock());
        if cache.guides.insert(block, Arc::clone(guide)).is_none() {
            cache.order.push_back((block, size));
            cache.bytes += size;
        }
        while cache.bytes > CACHED_BYTES
            && let Some((oldest, size)) = cache.order.pop_front()
        {
            cache.guides.remove(&oldest);
            cache.bytes -= size;
        }
    }
}

impl Store {
    /// The transfers of an applied block whose ids may start with the same eight bytes as this one. `None` if the body is
    /// not here. `later` is the state after that block or any later one.
    pub fn transfers_like(
        &self,
        id: &TransferId,
        height: Height,
        later: &State,
    ) -> Result<Option<Vec<Proved<Transfer>>>, StoreError> {
        let Some(header) = self.header_at(height)? else { return Ok(None) };
        let Some((place, _)) = self.place(&header.checkpoint())? else { return Ok(None) };
        let Some(guide) = self.guide(&header, later)? else { return Ok(None) };
        let read_part = |part: std::ops::Range<usize>| {
            let body = place.extents()[Part::Body as usize];
            (part.end <= body.length as usize).then_some(())?;
            self.read_in_time(place, move |file| file.read(body.offset + part.start as u64, part.len())).ok()
        };
        self.prove(&header, &place, &guide, &guide.candidates(id), later, read_part)
    }

    /// The same for those from or to any of the addresses. `choose` is shown their positions, and leaves those that are wanted.
    pub fn transfers_naming(
        &self,
        addresses: &[Address],
        height: Height,
        later: &State,
        choose: impl FnOnce(&mut Vec<u32>),
    ) -> Result<Option<Vec<Proved<Transfer>>>, StoreError> {
        let Some(header) = self.header_at(height)? else { return Ok(None) };
        let Some((place, body)) = self.placed_body(&header)? else { return Ok(None) };
        let mut positions =
            positions_naming(addresses, place.body.slot, &body, later).map_err(|_| wrong_body(height))?;
        choose(&mut positions);
        if positions.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let Some(guide) = self.guide(&header, later)? else { return Ok(None) };
        self.prove(&header, &place, &guide, &positions, later, |part| Some(body.slice_ref(body.get(part)?)))
    }

    fn prove(
        &self,
        header: &Header,
        place: &Place,
        guide: &Guide,
        positions: &[u32],
        later: &State,
        read_part: impl Fn(std::ops::Range<usize>) -> Option<Bytes>,
    ) -> Result<Option<Vec<Proved<Transfer>>>, StoreError> {
        let prove = |near: &[u32]| {
            let part = read_part(guide.part_with(near[0])?)?;
            guide.prove(near, &part, (self.chain, place.body.slot), later.as_ref())
        };
        let groups = positions.chunk_by(|a, b| a / GROUP_TRANSFERS == b / GROUP_TRANSFERS);
        let proved = match groups.map(prove).collect::<Option<Vec<_>>>() {
            Some(groups) => groups.concat(),
            // The body has just moved, or is damaged. A whole read follows the one, and takes note of the other.
            None => {
                let Some(all) = self.transfers(header.height, later)? else { return Ok(None) };
                positions.iter().map(|&at| (all.list()[at as usize], all.path(at))).collect()
            }
        };
        Ok(Some(
            proved.into_iter().zip(positions).map(|((transfer, path), &at)| (transfer, at, path)).collect(),
        ))
    }

    fn guide(&self, header: &Header, later: &State) -> Result<Option<Arc<Guide>>, StoreError> {
        let guides = &self.shared.guides;
        let cached = guides.0.lock().guides.get(&header.checkpoint()).cloned();
        if let Some(guide) = cached.or_else(|| self.spans().ok()?.guide(header).map(Arc::new)) {
            return Ok(Some(guide));
        }
        let guide = self.placed_body(header)?.zip(self.transfers(header.height, later)?);
        let guide = guide.map(|((_, body), transfers)| Arc::new(Guide::of(&body, &transfers)));
        Ok(guide.inspect(|guide| guides.remember(header, guide)))
    }

    pub(crate) fn placed_body(&self, header: &Header) -> Result<Option<(Place, Bytes)>, StoreError> {
        let block = header.checkpoint();
        Ok(self.place(&block)?.map(|(place, _)| place).zip(self.body(&block)?))
    }
}

pub(crate) fn wrong_body(height: Height) -> StoreError {
    StoreError::damaged(format!("the body at height {height} does not match its header"))
}
