//! The work in the background: writing runs, merging them, deleting them, and reading missing blocks again.
//!
//! Runs of about one size make a tier, and a full tier is merged into one run of the next. So an entry is written twice
//! on a node that keeps a day of blocks, and four times in an archive's first five years. A large merge takes
//! minutes, so it pauses often for all smaller work.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::io::{self, ErrorKind};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tessel_protocol::Height;

use super::page::Entry;
use super::run::{Cursor, Run};
use super::{Contents, Heights, Key, STEPS_PER_RUN, Shared, Sizes, count, remove_all};

/// After a failure, such as a full disk.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// With this many tiers' worth of runs, a merge no longer pauses to write more.
const MOST_FULL_TIERS: usize = 6;

impl Sizes {
    /// Full runs, and what merges make of them, lie well inside their tiers. All smaller ones share the lowest.
    fn tier(&self, run: &Run) -> u32 {
        let quarters = 4 * run.entries / self.run_entries as u64;
        quarters.checked_ilog(self.fan_in as u64).map_or(0, |tier| tier + 1)
    }
}

impl Shared {
    pub fn work_until_closed(&self) {
        loop {
            let worked = self.work(u32::MAX);
            if let Some(error) = worked.as_ref().err().filter(|it| it.kind() != ErrorKind::Interrupted) {
                tracing::warn!(%error, "the index cannot write a file, and will try again; check the disk");
            }
            let mut contents = self.contents.lock();
            match worked {
                _ if contents.is_closing => return,
                Ok(true) => {}
                Ok(false) if std::mem::take(&mut contents.is_woken) => {}
                Ok(false) => {
                    self.has_work.wait_for(&mut contents, RETRY_AFTER);
                    contents.unreadable.clear();
                }
                Err(_) => _ = self.has_work.wait_while_for(&mut contents, |it| !it.is_closing, RETRY_AFTER),
            }
        }
    }

    /// All the work there is, on the caller's thread.
    pub fn work_now(&self) {
        let _turn = self.working.lock();
        while self.write_run().and_then(|wrote| Ok(self.tend(u32::MAX)? || wrote)).unwrap_or(false) {}
    }

    /// One round of each kind of work, with merges only below a tier. Returns whether there was any.
    fn work(&self, below: u32) -> io::Result<bool> {
        let contents = self.contents.lock();
        let is_crowded = below < u32::MAX && contents.runs.len() >= MOST_FULL_TIERS * self.sizes.fan_in;
        let recent = contents.recent.clone();
        drop(contents);
        // This lets go of their transfers, which take far more memory.
        recent.iter().for_each(|block| _ = LazyLock::force(&block.keys));
        drop(recent);
        let wrote = if is_crowded { Ok(false) } else { self.write_run() };
        // On a full disk, deleting runs is what helps.
        Ok(self.tend(below)? | wrote?)
    }

    fn tend(&self, below: u32) -> io::Result<bool> {
        let rebuilt = self.is_threaded && self.rebuild_some(1);
        if !std::mem::take(&mut self.contents.lock().is_changed) {
            return Ok(rebuilt);
        }
        self.remove_needless();
        let Some(inputs) = self.next_merge(below)? else { return Ok(rebuilt) };
        self.merge(&inputs).map(|()| true)
    }

    /// Moves the oldest blocks in memory to a run, if there are enough.
    fn write_run(&self) -> io::Result<bool> {
        let contents = self.contents.lock();
        if !contents.has_waiting(1, self.sizes) {
            return Ok(false);
        }
        let (mut blocks, mut total) = (Vec::new(), 0);
        for block in contents.recent.iter().take(self.sizes.run_blocks) {
            if total < self.sizes.run_entries {
                total += block.entries;
                blocks.push(Arc::clone(block));
            }
        }
        drop(contents);

        let taken = blocks.len();
        blocks.sort_by_key(|block| block.height);
        // A key and its block's place fit in one word, which halves the memory and the time of the sort.
        const PLACE_BITS: u32 = u64::BITS - Key::BITS;
        let mut words = Vec::with_capacity(total);
        for (place, block) in (0..).zip(&blocks) {
            words.extend(block.keys.iter().map(|key| key.0 << PLACE_BITS | place));
        }
        words.sort_unstable();
        let entries =
            words.iter().map(|&word| Ok((Key(word >> PLACE_BITS), blocks[word as u16 as usize].height)));
        let heights = blocks.iter().map(|block| block.height..block.height + 1).collect();
        let run = self.folder.write(&heights, words.len() as u64, entries)?;

        let mut contents = self.contents.lock();
        contents.recent.drain(..taken);
        contents.recent_entries -= total;
        contents.runs.push(Arc::new(run));
        contents.is_changed = true;
        Ok(true)
    }

    /// Reads some missing blocks, newest first, while fewer than `runs` runs' worth are in memory. Returns whether it tried any.
    pub fn rebuild_some(&self, runs: usize) -> bool {
        let _turn = self.rebuilding.lock();
        let mut entries = 0;
        for tried in 0..self.sizes.run_blocks.div_ceil(STEPS_PER_RUN) {
            let contents = self.contents.lock();
            let has_room = !contents.has_waiting(runs, self.sizes)
                && entries < self.sizes.run_entries.div_ceil(STEPS_PER_RUN);
            let next = contents.next_missing().filter(|_| has_room && !contents.is_closing);
            let Some((height, source)) = next.zip(contents.source.clone()) else { return tried > 0 };
            drop(contents);
            match source(height) {
                Ok(Some(transfers)) => {
                    let keys = (self.keys_of)(&transfers);
                    entries += keys.len();
                    let mut contents = self.contents.lock();
                    contents.push(height, keys.len(), move || keys);
                    contents.is_changed |= contents.missing.is_empty();
                }
                _ => self.contents.lock().unreadable.insert(height..height + 1),
            }
        }
        true
    }

    /// Deletes each run whose heights are all pruned or in later runs, and each damaged one that has been built again.
    fn remove_needless(&self) {
        let (mut uncovered, runs) = self.held_and_runs();
        let mut needless = Vec::new();
        let missing = self.contents.lock().missing.clone();
        for run in runs.iter().rev() {
            let wanted = if run.is_damaged() { &missing } else { &uncovered };
            if !run.heights().iter().any(|range| wanted.overlaps(range)) {
                needless.push(run);
            } else if !run.is_damaged() {
                remove_all(&mut uncovered, run.heights());
            }
        }
        if !needless.is_empty() {
            let mut contents = self.contents.lock();
            contents.runs.retain(|run| needless.iter().all(|it| it.number != run.number));
            contents.recount();
        }
        needless.into_iter().for_each(|run| self.folder.remove(run));
    }

    /// The lowest tier that is full. Or else the most wasteful run, if pruned entries take most of the index.
    fn next_merge(&self, below: u32) -> io::Result<Option<Vec<Arc<Run>>>> {
        let (held, mut runs) = self.held_and_runs();
        runs.retain(|run| !run.is_damaged());
        let pruned = |run: &Arc<Run>| run.entries - live_entries(run, &held);
        let (all, waste): (u64, u64) =
            (runs.iter().map(|it| it.entries).sum(), runs.iter().map(pruned).sum());
        // Pruning in order leaves one run half dead, and will soon delete it for nothing.
        let is_wasteful = waste > all / 2 + (self.sizes.fan_in * self.sizes.run_entries) as u64;

        runs.retain(|run| self.sizes.tier(run) < below);
        runs.sort_by_key(|run| self.sizes.tier(run));
        let mut tiers = runs.chunk_by(|a, b| self.sizes.tier(a) == self.sizes.tier(b));
        let full = tiers.find_map(|tier| tier.get(..self.sizes.fan_in));
        let worst = runs
            .iter()
            .filter(|run| is_wasteful && 2 * pruned(run) > run.entries)
            .max_by_key(|it| pruned(it));
        let Some(inputs) = full.or(worst.map(std::slice::from_ref)) else { return Ok(None) };
        // A merge must not fill the disk under the log.
        let has_room = self.folder.room()? / 2 > inputs.iter().map(|run| run.bytes()).sum();
        Ok(has_room.then(|| inputs.to_vec()))
    }

    /// Writes what is still held of some runs to a new one, which makes them needless.
    fn merge(&self, inputs: &[Arc<Run>]) -> io::Result<()> {
        let held = self.contents.lock().held.clone();
        let heights: Heights = inputs.iter().flat_map(|run| run.heights().intersection(&held)).collect();
        let has_pruned = inputs.iter().any(|run| count(&(run.heights() & &held)) < count(run.heights()));
        let tier = inputs.iter().map(|run| self.sizes.tier(run)).min().unwrap_or(0);

        let mut merged = Merged::new(self, inputs)?;
        let (mut last, mut until_pause) = (None, 0);
        let mut next = || {
            while let Some(entry) = merged.next()? {
                if until_pause == 0 {
                    until_pause = self.sizes.run_entries / 4;
                    self.work(tier)?;
                    if self.contents.lock().is_closing {
                        return Err(ErrorKind::Interrupted.into());
                    }
                }
                until_pause -= 1;
                if last.replace(entry) != Some(entry) && (!has_pruned || heights.contains(&entry.1)) {
                    return Ok(Some(entry));
                }
            }
            Ok(None)
        };
        let estimate = inputs.iter().map(|run| live_entries(run, &held)).sum();
        let run = self.folder.write(&heights, estimate, std::iter::from_fn(|| next().transpose()));

        let mut contents = self.contents.lock();
        contents.is_changed = true;
        contents.runs.push(Arc::new(run?));
        contents.runs.sort_by_key(|run| run.number);
        Ok(())
    }

    fn held_and_runs(&self) -> (Heights, Vec<Arc<Run>>) {
        let contents = self.contents.lock();
        (contents.held.clone(), contents.runs.clone())
    }
}

impl Contents {
    fn next_missing(&self) -> Option<Height> {
        self.awaited()
            .iter()
            .rev()
            .find_map(|range| self.unreadable.gaps(range).last())
            .map(|gap| gap.end - 1)
    }
}

/// An estimate, since blocks differ in size.
fn live_entries(run: &Run, held: &Heights) -> u64 {
    let live = u128::from(count(&(run.heights() & held)));
    (u128::from(run.entries) * live / u128::from(count(run.heights()))) as u64
}

/// The entries of several runs, in order.
struct Merged<'a> {
    index: &'a Shared,
    inputs: &'a [Arc<Run>],
    cursors: Vec<Cursor<'a>>,
    /// The next entry of each run, with the run's place.
    heads: BinaryHeap<Reverse<(Entry, u32)>>,
}

impl<'a> Merged<'a> {
    fn new(index: &'a Shared, inputs: &'a [Arc<Run>]) -> io::Result<Self> {
        let (mut cursors, mut heads) =
            (Vec::from_iter(inputs.iter().map(|run| run.cursor())), BinaryHeap::new());
        for ((place, cursor), run) in (0..).zip(&mut cursors).zip(inputs) {
            let first = cursor.next().inspect_err(|error| index.note_damage(run, error))?;
            heads.extend(first.map(|entry| Reverse((entry, place))));
        }
        Ok(Self { index, inputs, cursors, heads })
    }

    fn next(&mut self) -> io::Result<Option<Entry>> {
        let Some(mut head) = self.heads.peek_mut() else { return Ok(None) };
        let Reverse((entry, place)) = *head;
        let (cursor, run) = (&mut self.cursors[place as usize], &self.inputs[place as usize]);
        match cursor.next().inspect_err(|error| self.index.note_damage(run, error))? {
            Some(next) => *head = Reverse((next, place)),
            None => _ = PeekMut::pop(head),
        }
        Ok(Some(entry))
    }
}
