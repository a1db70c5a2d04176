//! The numbers of the orders in a snapshot that is on its way. All that comes is checked against its account's settings.
//!
//! They come in bundles. Peers of release 0.4.0 give only short runs, of one account at a time, and say nothing to a
//! request for bundles. So while bundles hardly come, runs are asked for beside them. No peer's word can prevent that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use tessel_ledger::{Bundle, Chunk, Page, Piece, Record, Records, Run};
use tessel_protocol::{AccountNumber, Height, Settings, Time};

use super::asking::Want;
use crate::context::Context;
use crate::message::{self, MAX_PIECES, Source};

/// No more are asked for at once. An account's count of pieces is only the word of a quorum.
const MOST_ASKED_BUNDLES: usize = 1 << 12;
const MOST_ASKED_RUNS: usize = 1 << 10;
/// Bundles hardly come if this many bytes of them take longer than the second, or a quarter of a slot. That is four times
/// what runs bring of small accounts, so a liar who gives just enough does no harm.
const PROMPT_BYTES: u64 = 16 * Bundle::BYTES;
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Orders {
    /// Those of other states. A set whose hash is unchanged is not fetched again.
    pub earlier: Vec<Records>,
    /// The small accounts that lack nothing, and all that were unchanged.
    records: Records,
    /// The accounts that lack any.
    open: BTreeMap<AccountNumber, Open>,
    /// Those of them at which a bundle begins, each with its place among the bundles of its group.
    starts: BTreeMap<AccountNumber, u32>,
    /// The pieces of the accounts that are not in `records`, each stretch by its first run.
    fetched: BTreeMap<(AccountNumber, u32), Vec<Piece>>,
    /// All that was to be fetched so far, and what is left of it, by [`Open::run_bytes`].
    bytes: u64,
    lacking_bytes: u64,
    /// How many pieces those accounts have, and the unchanged ones.
    pieces: u64,
    /// Since when bundles have brought how many bytes.
    brought: (Time, u64),
    wants_runs: bool,
}

struct Open {
    settings: Settings,
    runs: RangeSet<u32>,
}

impl Open {
    fn lacking(&self) -> Vec<Range<u32>> {
        self.runs.gaps(&(0..Run::count(&self.settings))).collect()
    }

    fn run_bytes(&self) -> u64 {
        Bundle::bytes_of(&self.settings).div_ceil(Run::count(&self.settings).into())
    }

    fn bundle_runs(&self) -> u32 {
        if Bundle::is_small(&self.settings) { u32::MAX } else { Bundle::runs_of(&self.settings) }
    }

    /// The first run that is lacking of each of its bundles.
    fn bundles(&self) -> impl Iterator<Item = u32> + use<> {
        let (width, mut last) = (self.bundle_runs(), None);
        let firsts = move |gap: Range<u32>| {
            let next = move |run: &u32| (run / width + 1).checked_mul(width).filter(|&it| it < gap.end);
            std::iter::successors(Some(gap.start), next)
        };
        self.lacking()
            .into_iter()
            .flat_map(firsts)
            .filter(move |run| last.replace(run / width) != Some(run / width))
    }
}

impl Orders {
    /// Call it once for each group of pages that one request for bundles can name, when all of those are verified.
    pub fn expect<'a>(&mut self, cx: &Context, pages: impl Iterator<Item = &'a Page>) {
        if self.open.is_empty() {
            self.brought = (cx.now, 0);
        }
        let (mut place, mut chunk, mut room) = (0u32, 0, 0);
        for (account, &settings) in pages.flat_map(Page::numbered_settings).filter(|(_, it)| it.pieces > 0) {
            let (open, bytes) = (Open { settings, runs: RangeSet::new() }, Bundle::bytes_of(&settings));
            self.pieces = self.pieces.saturating_add(settings.pieces);
            let known = self.earlier.iter().find_map(|it| it.get(account)?.under(&settings));
            let is_in_last =
                std::mem::replace(&mut chunk, account / Chunk::ACCOUNTS) == chunk && bytes <= room;
            if is_in_last {
                room -= bytes;
            } else {
                room = if known.is_none() { Bundle::BYTES.saturating_sub(bytes) } else { 0 };
            }
            if let Some(record) = known {
                self.records.extend([(account, record)]);
                continue;
            }
            let runs = Run::count(&settings);
            if !is_in_last {
                self.starts.insert(account, place);
                place = place.wrapping_add(runs.div_ceil(open.bundle_runs()));
            }
            let bytes = open.run_bytes().saturating_mul(runs.into());
            (self.bytes, self.lacking_bytes) =
                (self.bytes.saturating_add(bytes), self.lacking_bytes.saturating_add(bytes));
            self.open.insert(account, open);
        }
    }

    /// In as many bytes as a page has.
    pub fn lacking(&self) -> usize {
        (self.lacking_bytes.div_ceil(message::Piece::BYTES) as usize).max(usize::from(!self.open.is_empty()))
    }

    /// The same of all that was lacking so far.
    pub fn count(&self) -> usize {
        self.bytes.div_ceil(message::Piece::BYTES) as usize
    }

    pub fn count_pieces(&self) -> u64 {
        self.pieces
    }

    pub fn records(&self) -> &Records {
        &self.records
    }

    pub fn review(&mut self, cx: &Context) {
        self.wants_runs =
            cx.now.distance_to(self.brought.0) > LEAST_PATIENCE.max(cx.chain.slot_duration() / 4);
    }

    /// For the first bundles that are lacking, so many in each request, and for about `room` pages' worth.
    pub fn wants(&self, height: Height, room: usize, width: usize, copies: usize) -> Vec<Want> {
        let bundles = self.starts.iter().flat_map(|(&account, &place)| {
            let open = &self.open[&account];
            open.bundles().map(move |run| {
                let (source, index) = Source::of_bundle(height, account, run);
                (source, place.wrapping_add(run / open.bundle_runs()) / width as u32, index)
            })
        });
        let most = (room / (Bundle::BYTES / message::Piece::BYTES) as usize).clamp(1, MOST_ASKED_BUNDLES);
        let bundles = Vec::from_iter(bundles.take(most));
        let want = |same: &[(Source, u32, u32)]| Want {
            bytes: same.len() as u64 * Bundle::BYTES,
            ..Want::all(same[0].0, same[0].1, same.iter().map(|it| it.2).collect(), copies)
        };
        let bundles = bundles.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1)).map(want);
        bundles.chain(self.run_wants(height, if self.wants_runs { room } else { 0 })).collect()
    }

    fn run_wants(&self, height: Height, room: usize) -> Vec<Want> {
        let runs = self.open.iter().flat_map(|(&account, open)| {
            open.lacking().into_iter().flatten().map(move |run| (account, run / MAX_PIECES as u32, run))
        });
        let runs = Vec::from_iter(runs.take(room.min(MOST_ASKED_RUNS)));
        let want = |same: &[(AccountNumber, u32, u32)]| {
            Want::all(
                Source::Runs { height, account: same[0].0 },
                same[0].1,
                same.iter().map(|it| it.2).collect(),
                1,
            )
        };
        runs.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1)).map(want).collect()
    }

    /// Takes what is lacking of it. Says whether all of that is true.
    pub fn add_bundle(&mut self, cx: &Context, account: AccountNumber, run: u32, bundle: &Bundle) -> bool {
        let before = self.lacking_bytes;
        let is_true = bundle.read(account).is_some_and(|sets| {
            sets.iter().all(|(account, pieces)| {
                self.add(*account, run, pieces, |settings| bundle.proves(run, pieces, settings))
            })
        });
        self.brought.1 += before - self.lacking_bytes;
        if self.brought.1 >= PROMPT_BYTES.min(self.lacking_bytes) && self.lacking_bytes < before {
            self.brought = (cx.now, 0);
        }
        is_true
    }

    /// Likewise.
    pub fn add_run(&mut self, account: AccountNumber, index: u32, run: &Run) -> bool {
        self.add(account, index, &run.pieces, |settings| run.verify(index, settings))
    }

    fn add(
        &mut self,
        account: AccountNumber,
        first: u32,
        pieces: &[Piece],
        is_proved: impl FnOnce(&Settings) -> bool,
    ) -> bool {
        let Some(open) = self.open.get_mut(&account) else { return true };
        let runs = first..first.saturating_add(pieces.len().div_ceil(Run::PIECES) as u32);
        let new = Vec::from_iter(open.runs.gaps(&runs));
        if new.is_empty() {
            return !pieces.is_empty();
        }
        // A whole set is its own proof, and is hashed only once.
        let is_all = first == 0 && pieces.len() as u64 == open.settings.pieces;
        let record = is_all.then(|| Record::of(&open.settings, pieces)).flatten();
        if record.is_none() && (is_all || !is_proved(&open.settings)) {
            return false;
        }
        let count: u64 = new.iter().map(|gap| gap.len() as u64).sum();
        self.lacking_bytes = self.lacking_bytes.saturating_sub(count * open.run_bytes());
        if let Some(record) = record {
            self.records.extend([(account, record)]);
            self.fetched.extract_if((account, 0)..=(account, u32::MAX), |_, _| true).for_each(drop);
            self.close(account);
            return true;
        }
        for gap in new {
            let [start, end] =
                [gap.start, gap.end].map(|run| pieces.len().min((run - first) as usize * Run::PIECES));
            self.fetched.insert((account, gap.start), pieces[start..end].to_vec());
            open.runs.insert(gap);
        }
        if open.runs.gaps(&(0..Run::count(&open.settings))).next().is_none() {
            self.close(account);
        }
        true
    }

    /// If a bundle of small accounts began with this one, what is left of it begins with the next.
    fn close(&mut self, account: AccountNumber) {
        self.open.remove(&account);
        if let Some(place) = self.starts.remove(&account)
            && let Some((&next, _)) = self.open.range(account..=account | (Chunk::ACCOUNTS - 1)).next()
        {
            self.starts.entry(next).or_insert(place);
        }
    }

    /// The records that are made, and the pieces of all other accounts, in order.
    pub fn take(&mut self) -> (Records, Vec<Vec<Piece>>) {
        self.earlier.clear();
        (self.records.clone(), std::mem::take(&mut self.fetched).into_values().collect())
    }
}
