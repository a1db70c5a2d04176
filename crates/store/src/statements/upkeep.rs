//! Making spans, newest first.
//!
//! A state follows from any later one and the bodies between. So the same steps serve new blocks, a store that had no
//! spans, bodies that were fetched late, a span that was damaged, and the crowns that a restart lost.

use tessel_ledger::{GROUP_TRANSFERS, Guide, RANGE_ACCOUNTS, Ranges, Records, State, Sums};
use tessel_protocol::{AccountNumber, Hash, Height, StateSummary, merkle};

use super::sections::Writer;
use super::shelf::Span;
use super::spans::{Crown, Layout, SavedRange, Spans};
use super::way::{RANGES_AT_ONCE, Sets, Way, wrong_state};
use super::{former, weight};
use crate::files::compress;
use crate::guides::wrong_body;
use crate::{Store, StoreError};

/// With so many transfers for each account between them, saved balances take about three bytes a transfer.
const TRANSFERS_PER_ACCOUNT: u64 = 2;
/// So many different crowns are compressed together, so that a root that stays the same takes next to no room.
const PAGE_CROWNS: usize = 16;

/// Goes on until nothing is due. It takes up each newer state that it is given, since an old one holds memory.
pub fn run(store: &Store, spans: &Spans) -> Result<(), StoreError> {
    let (mut latest, mut earlier) = (None, None);
    loop {
        latest = spans.latest.lock().take().or(latest);
        let Some((tip, state)) = latest.as_ref().filter(|_| !spans.is_closing()) else { return Ok(()) };
        let mut upkeep = Upkeep { store, spans, tip: *tip, state, earlier: &mut earlier };
        if !former::convert_one(spans)? && !upkeep.make_one()? {
            return Ok(());
        }
    }
}

fn has_large_sets(state: &State) -> bool {
    state.records().within(0..AccountNumber::MAX).any(|(_, record)| record.is_large())
}

struct Upkeep<'a> {
    store: &'a Store,
    spans: &'a Spans,
    tip: Height,
    state: &'a State,
    /// The last state that was worked out backwards, from which the next span may go on.
    earlier: &'a mut Option<(Height, State)>,
}

impl Upkeep<'_> {
    fn make_one(&mut self) -> Result<bool, StoreError> {
        let mut uncovered = self.spans.fit(&self.store.held()?);
        uncovered.remove(self.tip + 1..Height(u32::MAX));
        self.spans
            .weighed
            .lock()
            .retain(|start, _| uncovered.get(start).is_some_and(|run| run.start == *start));
        for run in uncovered.iter().rev() {
            let Some(run) = self.reachable(run)? else { continue };
            if !self.is_heavy(&run)? {
                self.crown_all(&run)?;
            } else if self.make(&self.end_of(&run)?)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A run that ends at missing bodies can be worked out only from the last balances that were saved within it.
    fn reachable(&self, run: &Span) -> Result<Option<Span>, StoreError> {
        if run.end > self.tip || self.store.held()?.contains(&run.end) {
            return Ok(Some(run.clone()));
        }
        let saved = self.spans.saved.all().into_iter().rfind(|saved| run.contains(&saved.start));
        Ok(saved.map(|saved| run.start..saved.end))
    }

    fn weight_at(&self, height: Height) -> Result<u64, StoreError> {
        Ok(self.store.header_at(height)?.map_or(0, |header| weight(&header)))
    }

    fn is_heavy(&self, run: &Span) -> Result<bool, StoreError> {
        let (mut weighed, enough) = (self.spans.weighed.lock(), self.spans.work);
        let (next, sum) = weighed.entry(run.start).or_insert((run.start, 0));
        while *next < run.end && *sum < enough {
            (*sum, *next) = (*sum + self.weight_at(*next)?, *next + 1);
        }
        Ok(*sum >= enough)
    }

    /// The last span's worth of a run, or all of it if the rest would be too light for another.
    fn end_of(&self, run: &Span) -> Result<Span, StoreError> {
        let (mut sum, mut start, enough) = (0, None, self.spans.work);
        for height in (run.start.0..run.end.0).rev().map(Height) {
            sum += self.weight_at(height)?;
            match start {
                _ if sum < enough => {}
                None => (start, sum) = (Some(height), 0),
                Some(start) => return Ok(start..run.end),
            }
        }
        Ok(run.clone())
    }

    /// False if a body has gone meanwhile.
    fn make(&mut self, span: &Span) -> Result<bool, StoreError> {
        let (spans, is_saving_due, mut traced) = (self.spans, self.is_saving_due(span), None);
        if is_saving_due || has_large_sets(self.state) {
            let last = span.end - 1;
            let Some(summary) = self.store.summary_at(spans, last)? else { return Ok(false) };
            let Some((state, _)) = self.state_at(last, &summary, span)? else { return Ok(false) };
            traced = has_large_sets(&state).then(|| state.records().clone());
            let saved = |range| SavedRange::of(&mut Ranges::of(&state, &[range], summary.accounts), range);
            if is_saving_due {
                spans.save(
                    last,
                    traced.is_some(),
                    (0..summary.accounts.div_ceil(RANGE_ACCOUNTS)).map(saved),
                )?;
            }
        }
        let fill =
            |file: &mut Writer| Ok(self.write_crowns(span, file)? && self.write_blocks(span, traced, file)?);
        let is_made = spans.files.write(span, fill)?;
        if is_made {
            spans.loose.lock().remove(span.start - 1..span.end);
        }
        Ok(is_made)
    }

    /// Whether too many spans in a row, with this one among them, would lack saved balances.
    fn is_saving_due(&self, span: &Span) -> bool {
        let Spans { files, saved, work, .. } = self.spans;
        let is_saved = |span: &Span| saved.ending_at(span.end - 1).is_some();
        let before = |it: &Span| files.ending_at(it.start - 1).filter(|it| !is_saved(it));
        let after =
            |it: &Span| files.first_ending_from(it.end).filter(|next| next.start == it.end && !is_saved(it));
        let row = std::iter::successors(Some(span.clone()), before).count()
            + std::iter::successors(after(span), after).count();
        !is_saved(span)
            && row as u64 * work >= TRANSFERS_PER_ACCOUNT * u64::from(self.state.summary().accounts)
    }

    /// It leaves a trail, if it is given the records after the span.
    fn write_blocks(
        &self,
        span: &Span,
        mut traced: Option<Records>,
        file: &mut Writer,
    ) -> Result<bool, StoreError> {
        let (mut sums, mut accounts) = (Sums::default(), 0);
        for height in (span.start.0..span.end.0).rev().map(Height) {
            let Some(header) = self.store.header_at(height)?.filter(|_| !self.spans.is_closing()) else {
                return Ok(false);
            };
            let Some((place, body)) = self.store.placed_body(&header)? else { return Ok(false) };
            sums.add(place.body.slot, &body).map_err(|_| wrong_body(height))?;
            if let Some(records) = &mut traced {
                sums.trace(records, height, place.body.slot, &body).map_err(|_| wrong_body(height))?;
            }
            accounts = accounts.max(header.state.accounts);
            if header.transfers > GROUP_TRANSFERS {
                let Some(transfers) = self.store.transfers(height, self.state)? else { return Ok(false) };
                file.push([Layout(span).guide(height)], Guide::of(&body, &transfers).bytes().clone())?;
            }
        }
        for (range, sums) in (0..).zip(sums.by_range(accounts)) {
            file.push([Layout(span).sums(range)], sums.into())?;
        }
        Ok(true)
    }

    /// Each page is a list of roots with their crowns.
    fn write_crowns(&mut self, span: &Span, file: &mut Writer) -> Result<bool, StoreError> {
        let (mut page, mut sections) = (Vec::<(Hash, Crown)>::new(), Vec::new());
        for height in (span.start.0 - 1..span.end.0).rev().map(Height) {
            let Some(summary) = self.store.summary_at(self.spans, height)? else { return Ok(false) };
            if summary.accounts <= RANGE_ACCOUNTS {
                break;
            }
            if page.last().is_none_or(|(root, _)| *root != summary.root) {
                if page.len() == PAGE_CROWNS {
                    file.push(sections.drain(..), compress(&std::mem::take(&mut page))?)?;
                }
                let Some(crown) = self.crown_at(height, &summary, span)? else { return Ok(false) };
                page.push((summary.root, crown));
            }
            sections.push(Layout(span).crown(height));
        }
        file.push(sections, compress(&page)?)?;
        Ok(true)
    }

    /// Sees to it that a run with no span has all its crowns in memory.
    fn crown_all(&mut self, run: &Span) -> Result<(), StoreError> {
        if self.state.summary().accounts <= RANGE_ACCOUNTS {
            return Ok(());
        }
        let gaps = Vec::from_iter(self.spans.loose.lock().gaps(&(run.start - 1..run.end)));
        for height in gaps.into_iter().flat_map(|gap| gap.start.0..gap.end.0).rev().map(Height) {
            let Some(summary) = self.store.summary_at(self.spans, height)? else { break };
            let Some(crown) = self.crown_at(height, &summary, run)? else { break };
            self.spans.note(height, crown);
        }
        Ok(())
    }

    fn crown_at(
        &mut self,
        height: Height,
        summary: &StateSummary,
        run: &Span,
    ) -> Result<Option<Crown>, StoreError> {
        match self.spans.crown(height, summary) {
            Some(tree) => Ok(Some(tree.level(0).into())),
            None => Ok(self.state_at(height, summary, run)?.map(|(_, crown)| crown)),
        }
    }

    /// The state after a block, as far as [`State::before`] gives one, and its crown. It goes back block by block from any that
    /// it has near `run`. Otherwise it takes the way that a balance would, for all the accounts.
    fn state_at(
        &mut self,
        height: Height,
        summary: &StateSummary,
        run: &Span,
    ) -> Result<Option<(State, Crown)>, StoreError> {
        let next = self.spans.files.first_ending_from(run.end).filter(|it| it.start == run.end);
        let reach = (run.end + (run.end.0 - run.start.0)).max(next.map_or(run.end, |it| it.end));
        let held = self.store.held()?;
        let is_near = |at: Height| {
            (height..reach).contains(&at)
                && (at == height || held.gaps(&(height + 1..at + 1)).next().is_none())
        };
        let earlier = self.earlier.take().filter(|(at, _)| is_near(*at));
        let near = earlier.or_else(|| (self.tip < run.end).then(|| (self.tip, self.state.clone())));
        let (state, way) = match near {
            Some((at, state)) => (self.step_back(state, height + 1..at + 1)?, None),
            None => {
                let Some(way) = Way::to(self.store, self.spans, height, (self.tip, self.state), Sets::Whole)?
                else {
                    return Ok(None);
                };
                (self.leap(&way, summary.accounts)?, Some(way))
            }
        };
        let Some(state) = state else { return Ok(None) };
        let crown = state.crown(summary.accounts);
        if merkle::Tree::new(crown.clone()).root() != summary.root {
            return Err(way.map_or_else(|| wrong_state(height), |way| way.blame(height)));
        }
        if height < self.tip {
            *self.earlier = Some((height, state.clone()));
        }
        Ok(Some((state, crown.into())))
    }

    fn step_back(&self, mut state: State, blocks: Span) -> Result<Option<State>, StoreError> {
        for height in (blocks.start.0..blocks.end.0).rev().map(Height) {
            let Some(header) = self.store.header_at(height)?.filter(|_| !self.spans.is_closing()) else {
                return Ok(None);
            };
            let Some((place, body)) = self.store.placed_body(&header)? else { return Ok(None) };
            state = state.before(place.body.slot, &body).map_err(|_| wrong_body(height))?;
        }
        Ok(Some(state))
    }

    fn leap(&self, way: &Way, accounts: u32) -> Result<Option<State>, StoreError> {
        let mut state = self.state.clone();
        for wanted in Vec::from_iter(0..accounts.div_ceil(RANGE_ACCOUNTS)).chunks(RANGES_AT_ONCE) {
            let Some(ranges) = way.follow(wanted, accounts)?.filter(|_| !self.spans.is_closing()) else {
                return Ok(None);
            };
            state = state.with_ranges(&ranges);
        }
        Ok(Some(state))
    }
}
