//! Which bodies this node holds, which it should, and which it need hold no longer.

use std::ops::Range;

use tessel_protocol::{Chain, Height, Round, ValidatorId, bls};
use tessel_store::{Heights, Inventory, Store, StoreError};

use crate::chain::Blocks;
use crate::context::Context;
use crate::era::Era;
pub(super) use crate::holdings::{within, without};
use crate::interface::{Output, Settings};

/// How many eras' lots are drawn in one slot, so that a start does no work that grows with the chain's age.
const DRAWS_PER_SLOT: usize = 256;

#[derive(Default)]
pub(super) struct Stock {
    /// How many of the newest bodies stay in any case, by the beats of the genesis. An archive has no such number.
    window: Option<u32>,
    /// The window begins no earlier, for want of room.
    fitting: Height,
    /// The operator has given up the eras before this height.
    floor: Height,
    /// The later eras in which the operator has put bodies back.
    imported: Heights,
    /// The eras that it keeps for good, among those that begin before `drawn`.
    kept: Heights,
    drawn: Height,
    /// Where the window began at the last refresh.
    young: Height,
    /// Where it would have, with room for it all.
    due: Height,
    /// The very heights that were imported. A store that goes back forgets that it held them.
    given: Heights,
    key: Option<bls::PublicKey>,
    /// Its key had no seat from this height on. Found with the lots.
    unseated: Option<Height>,
    /// The eras of which it holds what it has proved to others, who may have pruned on that. `None` only until the first refresh.
    proved: Option<Heights>,
    /// The store's inventory at the last refresh, to plan by. What this node tells anybody is read from the store.
    held: Heights,
    lost: Heights,
    /// The write that prunes these may not be done.
    pruning: Heights,
    /// What it should hold and does not, as far as it has the headers.
    lacking: Heights,
    /// What it holds of the eras that it may prune, once their keepers have them.
    spare: Heights,
}

/// The window means time, so it holds more of an epoch's blocks if that has more beats.
fn window_start(chain: &Chain, mut end: Height, window: u32) -> Height {
    let (founded, mut left) = (u64::from(chain.at_genesis().beats_per_slot()), u64::from(window));
    for epoch in chain.epochs_back() {
        let (first, beats) = (end.min(epoch.height + 1), u64::from(epoch.parameters.blocks_per_slot));
        let (blocks, room) = (u64::from(end.0 - first.0), (left * beats).div_ceil(founded));
        if room <= blocks {
            return end - room as u32;
        }
        (end, left) = (first, left - blocks * founded / beats);
    }
    end
}

/// The start of the first era that began after this key's last seat.
fn unseated(cx: &Context, key: &bls::PublicKey) -> Height {
    let mut end = Height(u32::MAX);
    for epoch in cx.chain.epochs_back() {
        if epoch.members.number_of(key).is_some() {
            return end;
        }
        end = Era::of(&cx.limits, epoch.height + 1).heights().end;
    }
    Height(0)
}

fn eras_of(cx: &Context, heights: &Heights) -> Heights {
    let whole = |run: &Range<Height>| {
        Era::of(&cx.limits, run.start).start()..Era::of(&cx.limits, run.end - 1).heights().end
    };
    heights.iter().map(whole).collect()
}

impl Stock {
    pub fn new(cx: &Context, settings: &Settings, key: Option<bls::PublicKey>) -> Self {
        let (window, floor) = (settings.keep_bodies, Era::of(&cx.limits, settings.forget_below).start());
        let mut stock = Self { window, floor, drawn: floor, key, ..Self::default() };
        stock.proved = settings.proved.clone();
        let imported = settings.imported.iter().flat_map(|run| Era::covering(&cx.limits, run.clone()));
        stock.imported = imported.filter(|era| era.start() >= floor).map(Era::heights).collect();
        stock.given = within(&settings.imported, floor..Height(u32::MAX));
        if window.is_none() {
            stock.drawn = Height(u32::MAX);
            stock.kept.extend(Some(floor..stock.drawn).filter(|all| !all.is_empty()));
        }
        stock
    }

    /// The seat whose eras it keeps. A standby has them as the active node does, since it may take over at any moment.
    fn seat(&self, cx: &Context) -> Option<ValidatorId> {
        cx.peers.me().or_else(|| cx.chain.members().number_of(self.key.as_ref()?))
    }

    /// The keepers of each era may be others now. Nothing is spare until its lots have been drawn again.
    pub fn redraw(&mut self) {
        self.unseated = None;
        if self.window.is_some() {
            (self.kept, self.spare, self.drawn) = (Heights::new(), Heights::new(), self.floor);
        }
    }

    /// Reads the store again. Returns the heights that were not lacking before, and now are.
    pub fn refresh(&mut self, cx: &mut Context, blocks: &Blocks) -> Result<Heights, StoreError> {
        let (store, end) = (blocks.store(), blocks.reported().height() + 1);
        let seat = self.seat(cx);
        for era in Era::covering(&cx.limits, self.drawn..end).take(DRAWS_PER_SLOT) {
            if seat.is_some_and(|seat| era.is_kept_by(&cx.chain, seat)) {
                self.kept.insert(era.heights());
            }
            self.drawn = era.heights().end;
        }
        let Inventory { held, lost } = store.inventory();
        self.pruning = &self.pruning & &(&held | &lost);
        let lost = without(&lost, &self.pruning);
        without(&lost, &self.lost)
            .into_iter()
            .for_each(|run| cx.output(Output::Damaged(run.start..=run.end - 1)));
        (self.held, self.lost) = (without(&held, &self.pruning), lost);

        // The bodies after a snapshot are what makes it of use.
        let replayed = store.snapshot_heights()?.first().map_or(Height(1), |oldest| *oldest + 1);
        self.due =
            self.window.map_or(Height(1), |window| window_start(&cx.chain, end, window)).max(self.floor);
        self.young = if self.window.is_some() { self.due.max(self.fitting) } else { self.due };
        let old = Height(1)..Era::of(&cx.limits, self.young.min(self.drawn).min(replayed)).start();
        self.spare = without(&within(&(&self.held | &self.lost), old), &(&self.kept | &self.imported));
        // A follower cannot audit the keepers, and others may have pruned on its word while it validated.
        let proved = self.proved.get_or_insert_with(|| eras_of(cx, &(&self.held | &self.lost)));
        if let Some(key) = self.key.as_ref().filter(|_| cx.peers.me().is_none()) {
            let vouched = match seat {
                Some(_) => proved.clone(),
                None => {
                    let end = *self.unseated.get_or_insert_with(|| unseated(cx, key));
                    Heights::from_iter(Some(Height(0)..end).filter(|it| !it.is_empty()))
                }
            };
            self.spare = without(&self.spare, &within(&vouched, self.floor..Height(u32::MAX)));
        }

        // After a trusted checkpoint, the headers before it come little by little.
        let first = store.first_final_after(Round(0))?.map_or(end, |header| header.height);
        // What it is about to prune with no proof is not worth fetching.
        let unwanted = within(&self.spare, Height(1)..self.floor);
        let wanted = &(&(&self.kept | &self.given) | &self.lost) | &Heights::from_iter(self.recent());
        let lacking = without(&within(&wanted, first..end), &(&(&self.held | &unwanted) | &store.holes()));
        let new = without(&lacking, &self.lacking);
        self.lacking = lacking;
        Ok(new)
    }

    pub fn held(&self) -> &Heights {
        &self.held
    }

    pub fn lacking(&self) -> &Heights {
        &self.lacking
    }

    pub fn spare(&self) -> &Heights {
        &self.spare
    }

    pub fn wants(&self, height: Height) -> bool {
        self.lacking.contains(&height)
    }

    pub fn lacks(&self, era: Era) -> bool {
        self.lacking.overlaps(&era.heights())
    }

    pub fn lacking_in(&self, era: Era) -> Heights {
        within(&self.lacking, era.heights())
    }

    pub fn keeps(&self, heights: Range<Height>) -> bool {
        covers(&self.kept, heights)
    }

    fn recent(&self) -> Option<Range<Height>> {
        Some(self.young..Height(u32::MAX)).filter(|recent| !recent.is_empty())
    }

    /// All that it keeps now, or may once its lots are drawn.
    pub fn kept(&self, cx: &Context) -> Heights {
        let undrawn =
            Some(self.drawn..Height(u32::MAX)).filter(|it| self.seat(cx).is_some() && !it.is_empty());
        self.kept.iter().chain(self.given.iter()).cloned().chain(undrawn).chain(self.recent()).collect()
    }

    /// The eras that it keeps only while they are recent, and if they fit, as far as their lots are drawn.
    pub fn passing(&self, cx: &Context) -> Heights {
        let recent = Some(Era::of(&cx.limits, self.due).start()..self.drawn).filter(|it| !it.is_empty());
        without(&without(&Heights::from_iter(recent), &self.kept), &self.imported)
    }

    /// The recent bodies that it does without, for want of room.
    pub fn unfit(&self) -> Heights {
        let early = Heights::from_iter(Some(self.due..self.young).filter(|it| !it.is_empty()));
        without(&early, &(&self.held | &self.lacking))
    }

    pub fn keep_from(&mut self, height: Height) {
        self.fitting = height;
    }

    pub fn proved(&self) -> Option<&Heights> {
        self.proved.as_ref()
    }

    pub fn on_proved(&mut self, cx: &Context, heights: &Heights) {
        self.proved.iter_mut().for_each(|it| it.extend(eras_of(cx, heights)));
    }

    pub fn floor(&self) -> Height {
        self.floor
    }

    /// What the store has at this moment, and is not about to prune.
    pub fn held_now(&self, store: &Store) -> Heights {
        without(&store.inventory().held, &self.pruning)
    }

    pub fn on_stored(&mut self, height: Height) {
        self.held.insert(one(height));
        self.lost.remove(one(height));
        self.lacking.remove(one(height));
        self.pruning.remove(one(height));
    }

    pub fn on_pruned(&mut self, pruned: Range<Height>) {
        self.pruning.insert(pruned.clone());
        for heights in [&mut self.held, &mut self.lost, &mut self.lacking, &mut self.spare]
            .into_iter()
            .chain(&mut self.proved)
        {
            heights.remove(pruned.clone());
        }
    }
}

pub(super) fn one(height: Height) -> Range<Height> {
    height..height + 1
}

pub(super) fn covers(set: &Heights, heights: Range<Height>) -> bool {
    heights.is_empty() || set.get(&heights.start).is_some_and(|run| run.end >= heights.end)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::after_a_change;

    #[test]
    fn the_window_keeps_its_length_in_time_when_the_beats_change() {
        let chain = after_a_change(Height(1_000), 20);
        let starts = [901, 1_001, 1_251, 2_001].map(|end| window_start(&chain, Height(end), 100).0);
        assert_eq!(starts, [801, 901, 951, 1_501]);
    }
}
