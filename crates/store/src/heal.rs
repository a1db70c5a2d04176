//! Going back to the last point at which a store is sound, where damage would otherwise keep a node from starting.
//!
//! The store is then like an old copy, which is safe: `confirmed` still says how far it had come, and the evidence has its
//! own file. The node catches up from peers. Packs and eras stay as they are. A read that fails is never a reason to
//! go back, since the next may work.

use bytes::Bytes;
use tessel_protocol::{Chain, Checkpoint, Header, Height, Round};

use crate::aside::Aside;
use crate::bodies::Part;
use crate::files::Folder;
use crate::log::Log;
use crate::record::{Item, Key, Kind, Record, Tip, Tips};
use crate::{ERA_BLOCKS, Order, Store, StoreError};

/// Beyond this many blocks, a peer's snapshot is the quicker way to a state.
pub(crate) const MOST_REPLAYED_BLOCKS: u32 = 16 * ERA_BLOCKS;
/// Of those that are not final. A start reads about as many of them anyway, and a long stall may leave hours of them.
const CHECKED_BLOCKS: usize = 16;

/// Takes out of the log the segments that follow frame `next`, which is broken, and keeps them and the broken one.
pub(crate) fn set_aside(store: &Folder, log: &Log, next: u64, cause: &str) -> Result<(), StoreError> {
    let aside = Aside::of(store);
    // From the last, so that what a crash leaves is still a log that is broken at that frame.
    for segment in log.folder.numbers()?.into_iter().rev() {
        if segment < next {
            // The log still needs its first part.
            aside.copy(segment)?;
            break;
        }
        aside.take(segment)?;
    }
    let kept_in = aside.folder.path.display();
    tracing::warn!(cause, %kept_in, "the store's log is damaged, so it goes back to the write before; check the disk");
    Ok(())
}

impl Store {
    /// Whether nobody could give it back what it lost by going back.
    pub(crate) fn is_alone(&self, chain: &Chain) -> Result<bool, StoreError> {
        Ok(!self.shared.options.has_upstreams && self.follow(chain)?.size() == 1)
    }

    /// Lowers the applied tip to the last block that sound bodies lead to from the state at `start`, and drops later snapshots.
    /// If it `has_gone_forward`, peers have had their chance. Says whether lost headers made it go back to another state.
    pub(crate) fn go_back(
        &self,
        chain: &Chain,
        start: Height,
        has_gone_forward: bool,
        cause: &str,
    ) -> Result<bool, StoreError> {
        let (turn, tips) = (self.shared.snapshots.turn.lock(), self.tips());
        let last = match has_gone_forward || self.follow(chain)?.size() == 1 {
            true => tips.applied.height,
            false => tips.applied.height.min(start + MOST_REPLAYED_BLOCKS),
        };
        let header_of = |height| self.header_at(height);
        let mut applied =
            header_of(start)?.map_or(Tip { height: start, block: chain.origin() }, |it| Tip::of(&it));
        while applied.height < last
            && let Some(next) = header_of(applied.height + 1)?.map(|header| Tip::of(&header))
            && self.is_sound(&next.block)?
        {
            applied = next;
        }
        // A node fills only the holes behind it.
        let hole = self.recent().holes.overlapping(applied.height..tips.applied.height + 1).next().cloned();
        if let Some(hole) = hole {
            if self.is_alone(chain)? {
                return Err(StoreError::damaged(cause));
            }
            drop(turn);
            return self.go_back_before_hole(chain, hole.start).map(|()| true);
        }
        let snapshot_due = if tips.snapshot_due <= applied.height { tips.snapshot_due } else { start };
        let shelf = self.recent().manifest.shelf.up_to(start);
        let records = vec![Record::Tips(Tips { applied, snapshot_due, ..tips }), Record::Shelf(shelf)];
        self.append(&mut self.shared.writer.lock(), records, Vec::new(), || ())?;
        self.shared.recent.write().has_gone_back = true;
        let (from, to) = (tips.applied.height.0, applied.height.0);
        tracing::warn!(
            cause,
            from,
            to,
            "the store cannot give its last state, so it goes back; check the disk"
        );
        Ok(false)
    }

    /// Raises the applied tip over the sound bodies that an earlier start went back behind. Says whether there were any.
    pub(crate) fn go_forward(&self) -> Result<bool, StoreError> {
        if self.recent().has_gone_back {
            return Ok(false);
        }
        let tips = self.tips();
        let (mut applied, held) = (tips.applied, self.recent().manifest.held.clone());
        while held.contains(&(applied.height + 1))
            && let Some(next) = self.header_at(applied.height + 1)?
            && let Some(Item::Body(place)) = self.item(self.key(next.round, Kind::Body))?
            && self.check_fit(&next.checkpoint(), &place).is_ok()
            && (place.body.size() == 0 || self.can_read(&place)?)
        {
            applied = Tip::of(&next);
        }
        if applied != tips.applied {
            let records = vec![Record::Tips(Tips { applied, ..tips })];
            self.append(&mut self.shared.writer.lock(), records, Vec::new(), || ())?;
        }
        Ok(applied != tips.applied)
    }

    /// The first header of a later round of this epoch that was ever anchored, whether or not the store has gone back since.
    pub fn once_final_after(&self, round: Round) -> Result<Option<Header>, StoreError> {
        let keys = [round + 1, Round(u32::MAX)].map(|round| Key::new(self.epoch(), round, Kind::Header));
        let first = self.scan(keys.into(), &[Kind::Header], Order::Ascending, 1)?.pop();
        Ok(first.and_then(|item| Some(Header::clone(item.header()?))))
    }

    /// Whether a final body was written for this height, and not pruned. It may be above the applied tip.
    pub fn once_held(&self, height: Height) -> bool {
        self.recent().manifest.held.contains(&height)
    }

    /// Such a body, of this header's round. The caller must compare it with the header.
    pub fn once_held_body(&self, header: &Header) -> Result<Option<Bytes>, StoreError> {
        let item = self.item(Key::new(header.epoch(), header.round, Kind::Body))?;
        let read = |place| {
            self.read_part(place, Part::Body, true).or_else(|error| self.original_body(place).ok_or(error))
        };
        item.as_ref().and_then(Item::place).map(read).transpose()
    }

    /// Finds the damage that would stop a node just after its start.
    pub(crate) fn drop_damaged_newest(&self) -> Result<(), StoreError> {
        let newest = Vec::from_iter(self.recent().manifest.stored.keys().rev().take(CHECKED_BLOCKS).copied());
        newest
            .iter()
            .try_for_each(|block| if self.is_sound(block)? { Ok(()) } else { self.drop_damaged(block) })
    }

    /// Forgets a block that is not final, and whose body is wrong, so that the node fetches it after a start.
    pub(crate) fn drop_damaged(&self, block: &Checkpoint) -> Result<(), StoreError> {
        tracing::warn!(
            round = block.round.0,
            "a block that is not final is damaged, and will be fetched again"
        );
        self.append(&mut self.shared.writer.lock(), vec![Record::Dropped(*block)], Vec::new(), || ())
    }
}
