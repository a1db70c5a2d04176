//! A manifest and the frames since, in memory. Readers look here first, and then in the packs.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tessel_protocol::Height;

use crate::Heights;
use crate::log::Frame;
use crate::manifest::Manifest;
use crate::record::{Item, Key, Place, Record};

pub(crate) struct Recent {
    pub manifest: Manifest,
    /// Each with the segment that it was written in.
    pub items: BTreeMap<Key, (Item, u64)>,
    /// The final headers among those.
    pub heights: BTreeMap<Height, Key>,
    /// Whether the lost heights have changed since a frame last had them.
    pub has_new_losses: bool,
    /// Those of them whose bodies can be read, and are wrong.
    pub rejected: BTreeSet<Height>,
    /// Those whose last read failed, and so may yet work.
    pub unread: Heights,
    /// The [holes](crate::holes) that have been found since the start.
    pub holes: Heights,
    /// The lacking heights that the [search](crate::search) is done with, if one runs.
    pub searched: Option<Heights>,
    /// Those of them for which it could not read some file.
    pub half_searched: Heights,
    /// While it is [going back](crate::lost_packs), any pack that is lost reads as empty.
    pub is_going_back: bool,
    /// Whether the applied tip has been lowered since the start.
    pub has_gone_back: bool,
}

/// The new place of each body that a fold has moved, by its old place. An offset alone would not do, since an empty body
/// shares its own with the next.
pub(crate) type Moves = HashMap<Place, Place>;

impl Recent {
    pub fn new(manifest: Manifest) -> Self {
        let (items, heights, rejected, unread, holes) = Default::default();
        Self {
            manifest,
            items,
            heights,
            has_new_losses: false,
            rejected,
            unread,
            holes,
            searched: None,
            half_searched: Heights::new(),
            is_going_back: false,
            has_gone_back: false,
        }
    }

    pub fn take(&mut self, frame: &Frame) {
        for (record, place) in frame.placed() {
            let manifest = &mut self.manifest;
            match record {
                Record::Item(key, item) => self.put(*key, item.clone(), frame.segment),
                Record::Block(block, header, _) => {
                    manifest.stored.extend(place.map(|it| (*block, (header.clone(), it))))
                }
                Record::Recovered(key, _) => self.hold(*key, place, frame.segment),
                Record::Kept(block, key) => {
                    let place = manifest.stored.remove(block).map(|(_, place)| place);
                    self.hold(*key, place, frame.segment);
                }
                Record::Tips(tips) => {
                    manifest.tips = *tips;
                    while let Some(first) = manifest.stored.first_entry()
                        && first.key().round <= tips.applied.block.round
                    {
                        first.remove();
                    }
                }
                Record::Pruned(heights) if heights.is_empty() => {}
                Record::Pruned(heights) => {
                    manifest.held.remove(heights.clone());
                    manifest.lost.remove(heights.clone());
                }
                Record::Dropped(block) => drop(manifest.stored.remove(block)),
                Record::Lost(runs) => {
                    manifest.lost = runs.iter().filter(|it| !it.is_empty()).cloned().collect()
                }
                Record::Shelf(shelf) => manifest.shelf = shelf.clone(),
                Record::Skipped(skipped) => manifest.skipped = Some(skipped.clone()),
                Record::Evidence(evidence) => {
                    let last = manifest.evidence.replace(evidence.clone());
                    manifest.epochs.evidence.extend(last.map(|last| (last.epoch_number(), last)));
                    manifest.epochs.evidence.remove(&evidence.epoch_number());
                }
                Record::Handover(handover) => {
                    manifest.epochs.handovers.push(handover.clone());
                    manifest.skipped = None;
                }
                Record::Reopened(epoch) => {
                    manifest.skipped.take_if(|_| manifest.epochs.handovers.len() > *epoch as usize);
                    manifest.epochs.handovers.truncate(*epoch as usize);
                    manifest.thinned = manifest.thinned.min(manifest.first_unthinned());
                }
            }
        }
    }

    fn put(&mut self, key: Key, item: Item, segment: u64) {
        if let Some(height) = item.header().map(|header| header.height) {
            self.heights.insert(height, key);
            self.holes.remove(height..height + 1);
        }
        self.items.insert(key, (item, segment));
    }

    fn hold(&mut self, key: Key, place: Option<Place>, segment: u64) {
        let Some(place) = place else { return };
        let height = place.body.height;
        self.manifest.held.insert(height..height + 1);
        self.manifest.lost.remove(height..height + 1);
        self.rejected.remove(&height);
        self.put(key, Item::Body(place), segment);
    }

    /// The bodies in a segment that may still be read.
    pub fn places_in(&mut self, segment: u64) -> impl Iterator<Item = &mut Place> {
        let Manifest { held, stored, .. } = &mut self.manifest;
        let finals = self.items.values_mut().filter_map(|(item, _)| match item {
            Item::Body(place) if held.contains(&place.body.height) => Some(place),
            _ => None,
        });
        let places = finals.chain(stored.values_mut().map(|(_, place)| place));
        places.filter(move |place| place.segment == segment && !place.is_in_era)
    }

    pub fn relocate(&mut self, segment: u64, moves: &Moves) {
        for place in self.places_in(segment) {
            *place = moves.get(place).copied().unwrap_or(*place);
        }
    }

    /// Leaves a segment's items to the packs, given the manifest that its fold wrote.
    pub fn forget(&mut self, segment: u64, folded: &Manifest) {
        let Manifest { packs, thinned, eras, .. } = folded;
        let own = &mut self.manifest;
        (own.segment, own.packs, own.thinned, own.eras) =
            (folded.segment, packs.clone(), *thinned, eras.clone());
        self.items.retain(|_, (_, written_in)| *written_in > segment);
        self.heights.retain(|_, key| self.items.contains_key(key));
    }
}
