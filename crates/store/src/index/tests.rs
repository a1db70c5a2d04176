//! The index with tiny runs, on a disk in memory, against the blocks themselves.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tessel_protocol::Hash;

use super::*;
use crate::Order;
use crate::fs::{Call, MemoryFs};
use common::World;

#[path = "../../tests/common/mod.rs"]
mod common;

const SMALL: Sizes = Sizes { run_entries: 1_024, run_blocks: 32, fan_in: 3 };
const BLOCKS: u32 = 240;

/// Uneven blocks from height 1 on, some of them empty, and a stretch of empty ones.
static CHAIN: LazyLock<(World, Vec<common::Block>)> = LazyLock::new(|| {
    let (world, mut blocks) = (World::new(300), Vec::new());
    for height in 1..=BLOCKS {
        let transfers = if (100..170).contains(&height) { 0 } else { height * height % 7 * 40 };
        blocks.push(world.block(blocks.last(), 2 * height, transfers));
    }
    (world, blocks)
});

fn transfers(height: u32) -> &'static Arc<Transfers> {
    &CHAIN.1[height as usize - 1].transfers
}

fn read(height: Height) -> Result<Option<Transfers>, StoreError> {
    let (block, chain) = (&CHAIN.1[height.0 as usize - 1], CHAIN.0.chain.id());
    let (nonces, slot) = (block.transfers.nonces(), block.transfers.slot());
    Ok(Transfers::expand(&block.body, &nonces, slot, chain, &block.state).ok())
}

fn heights(range: Range<u32>) -> Heights {
    range.map(|height| Height(height)..Height(height + 1)).collect()
}

fn all() -> Heights {
    heights(1..BLOCKS + 1)
}

fn folder(fs: &Arc<MemoryFs>) -> Folder {
    Folder::new(fs.clone(), "index".into(), CHAIN.0.chain.id())
}

fn open(fs: &Arc<MemoryFs>, held: Heights, threaded: bool) -> Index {
    Index::with_sizes(folder(fs), held, Height(u32::MAX), threaded, SMALL, Key::all).unwrap()
}

fn reopen(fs: &Arc<MemoryFs>, held: Heights) -> Index {
    let index = open(fs, held.clone(), false);
    index.resume(held, Box::new(read));
    index
}

fn filled() -> (Arc<MemoryFs>, Index) {
    let fs = Arc::default();
    let index = open(&fs, Heights::new(), false);
    (1..=BLOCKS).for_each(|height| index.add(Height(height), transfers(height)));
    (fs, index)
}

/// Looks up every `step`th transfer in both ways. Panics at a wrong answer, and returns how many the index put off.
fn audit(index: &Index, held: &Heights, step: usize) -> usize {
    let mut put_off = 0;
    for height in 1..=BLOCKS {
        let expected = Vec::from_iter(held.contains(&Height(height)).then_some(Height(height)));
        for transfer in transfers(height).list().iter().step_by(step) {
            for answer in [index.locate(&transfer.id()), index.locate_nonce(transfer.from, transfer.nonce)] {
                match answer {
                    Err(StoreError::Indexing) => put_off += 1,
                    answer => assert_eq!(answer.unwrap(), expected),
                }
            }
        }
    }
    put_off
}

fn bytes(fs: &MemoryFs) -> u64 {
    fs.files().iter().map(|(_, size)| size).sum()
}

fn wait_until(is_done: impl Fn() -> bool) {
    assert!((0..24_000).any(|_| is_done() || (thread::sleep(Duration::from_millis(5)), false).1));
}

#[test]
fn a_range_is_searched_from_either_end_however_many_pages_one_key_fills() {
    const BLOCKS: u32 = 9_000;
    // The highest possible key is in every block, and has no page after it.
    let keys = [(Key((1 << Key::BITS) - 1), 1), (Key(1 << 40), 2), (Key(0), 3), (Key(5 << 44), 997)];
    let is_indexed = |height: u32| height <= BLOCKS && !(4_000..4_003).contains(&height);
    let index = open(&Arc::default(), Heights::new(), false);
    for height in (1..=BLOCKS).filter(|&height| is_indexed(height)) {
        let own = keys.iter().filter(|(_, every)| height % every == 0).map(|&(key, _)| key);
        let own = Vec::from_iter(own.chain([Key::of_id(&TransferId(Hash::of("other", &height).0))]));
        index.add_keys(Height(height), own.len(), move || own);
    }
    for (key, every) in keys {
        for (start, end) in [(1, BLOCKS + 3), (3_990, 4_010), (2_500, 7_777), (8_998, 8_999), (50, 50)] {
            for (order, limit) in
                [Order::Ascending, Order::Descending].into_iter().flat_map(|it| [(it, 1), (it, 1_500)])
            {
                let expected =
                    order.of(start..end).filter(|&it| it % every == 0 || !is_indexed(it)).take(limit);
                let found = index.candidates(&[key], Height(start)..Height(end), order, limit);
                assert_eq!(found, Vec::from_iter(expected.map(Height)), "{every}, {start}, {order:?}");
            }
        }
    }
}

#[test]
fn blocks_may_come_in_any_order_and_twice_and_the_files_stay_few() {
    let fs = Arc::default();
    let index = open(&fs, Heights::new(), false);
    for turn in 0..2 * BLOCKS {
        let height = turn * 77 % BLOCKS + 1;
        index.add(Height(height), transfers(height));
        assert!(fs.files().len() <= 8);
    }
    assert_eq!(audit(&index, &all(), 1), 0);
    assert_eq!(index.locate(&TransferId([7; 32])).unwrap(), []);
}

#[test]
fn a_start_reads_again_only_the_blocks_that_were_in_memory() {
    let ((fs, _), reads) = (filled(), Arc::new(AtomicU64::new(0)));
    let (index, counted) = (open(&fs, all(), false), Arc::clone(&reads));
    assert!(audit(&index, &all(), 50) > 0, "it cannot know yet");
    index.resume(all(), Box::new(move |height| read(height).inspect(|_| _ = counted.fetch_add(1, Relaxed))));
    assert_eq!(audit(&index, &all(), 1), 0);
    assert!((1..SMALL.run_blocks as u64).contains(&reads.load(Relaxed)));
}

#[test]
fn pruning_gives_the_disk_back_and_a_pruned_block_can_return() {
    let (fs, index) = filled();
    let (before, mut held) = (bytes(&fs), all());
    // What is kept is strewn over all the runs, as a keeper's eras are.
    for start in (1..BLOCKS).step_by(10).map(Height) {
        index.forget(start..start + 9);
        held.remove(start..start + 9);
    }
    assert!(bytes(&fs) < before / 2, "{} of {before} bytes", bytes(&fs));
    assert_eq!(audit(&index, &held, 3), 0);
    (1..=BLOCKS).rev().for_each(|height| index.add(Height(height), transfers(height)));
    assert_eq!(audit(&index, &all(), 3), 0);
    index.forget(Height(0)..Height(u32::MAX));
    assert_eq!(fs.files(), []);
}

#[test]
fn a_damaged_file_is_built_again_and_no_transfer_is_denied_meanwhile() {
    let (sound, _) = filled();
    for (path, size) in sound.files() {
        let size = size as usize;
        let flips = (0..size).step_by(2_999).chain((size.saturating_sub(100)..size).step_by(9));
        for at in flips.map(Some).chain([None]) {
            let fs = Arc::new(MemoryFs::clone(&sound));
            fs.edit(&path, |bytes| match at {
                Some(at) => bytes[at] ^= 1 << (at % 8),
                None => bytes.truncate(size / 2),
            });
            let index = open(&fs, all(), false);
            audit(&index, &all(), 20);
            index.resume(all(), Box::new(read));
            assert_eq!(audit(&index, &all(), 20), 0);
            assert!(fs.files().iter().all(|(it, _)| *it != path), "{path:?} at {at:?} is still there");
        }
    }
}

#[test]
fn a_damaged_file_answers_for_its_other_pages_until_it_is_replaced() {
    let (fs, index) = filled();
    let (largest, size) = fs.files().into_iter().max_by_key(|(_, size)| *size).unwrap();
    fs.edit(&largest, |bytes| bytes[size as usize / 2] ^= 1);
    let entries: usize = (1..=BLOCKS).map(|height| 2 * transfers(height).len()).sum();
    assert!((1..entries / 4).contains(&audit(&index, &all(), 1)));
}

#[test]
fn a_stranger_under_the_same_key_does_not_hide_a_block_that_is_not_indexed() {
    let (fs, id) = (Arc::default(), transfers(2).ids()[0]);
    let index = open(&fs, heights(2..3), false);
    index.add_keys(Height(1), 1, move || vec![Key::of_id(&id)]);
    index.resume(heights(1..3), Box::new(|height| if height.0 == 1 { read(height) } else { Ok(None) }));
    assert!(matches!(index.locate(&id), Err(StoreError::Indexing)));
    index.resume(heights(1..3), Box::new(read));
    assert_eq!(index.locate(&id).unwrap(), [Height(1), Height(2)]);
}

#[test]
fn the_files_of_another_chain_are_deleted() {
    let (fs, _) = filled();
    assert!(
        Folder::new(fs.clone(), "index".into(), ChainId([9; 32]))
            .open_runs(Height(u32::MAX))
            .unwrap()
            .is_empty()
    );
    assert_eq!(fs.files(), []);
}

#[test]
fn a_failure_at_any_call_and_then_a_power_cut_cost_no_answer() {
    let (calls, fs) = (Arc::new(AtomicU64::new(0)), Arc::new(MemoryFs::default()));
    let fill = |fs: &Arc<MemoryFs>, failing: Range<u64>| {
        let (index, calls) = (open(fs, Heights::new(), false), Arc::clone(&calls));
        calls.store(0, Relaxed);
        fs.set_hook(move |_, _| match calls.fetch_add(1, Relaxed) {
            call if failing.contains(&call) => Err(io::Error::from_raw_os_error([5, 28][call as usize % 2])),
            _ => Ok(()),
        });
        (1..=BLOCKS).for_each(|height| index.add(Height(height), transfers(height)));
        fs.set_hook(|_, _| Ok(()));
        index
    };
    fill(&fs, 0..0);
    for call in 0..calls.load(Relaxed) {
        // One call fails, or all from it on, as when the power goes.
        let fs = Arc::default();
        let index = fill(&fs, call..if call % 3 == 0 { call + 1 } else { u64::MAX });
        let cut = Arc::new(fs.after_power_cut(call));
        audit(&index, &all(), 80);
        assert_eq!(audit(&reopen(&cut, all()), &all(), 80), 0, "call {call}");
    }
}

#[test]
fn a_merge_waits_for_room() {
    let fs = Arc::new(MemoryFs::default());
    *fs.room.lock() = Some(10_000);
    let index = open(&fs, Heights::new(), false);
    (1..BLOCKS).for_each(|height| index.add(Height(height), transfers(height)));
    assert!(fs.files().len() > 15);
    *fs.room.lock() = None;
    assert_eq!(audit(&reopen(&fs, all()), &all(), 5), 0);
    assert!(fs.files().len() <= 8);
}

/// B186.
#[test]
fn a_disk_that_hangs_holds_up_no_block_and_takes_no_more_memory() {
    let (fs, hangs) = (Arc::new(MemoryFs::default()), Arc::new(AtomicBool::new(true)));
    let (index, seen) = (open(&fs, Heights::new(), true), Arc::clone(&hangs));
    fs.set_hook(move |call, _: &Path| {
        wait_until(|| call != Call::Sync || !seen.load(Relaxed));
        Ok(())
    });
    (1..=BLOCKS).for_each(|height| index.add(Height(height), transfers(height)));
    assert!(index.shared.contents.lock().recent_entries < (MOST_WAITING_RUNS + 1) * SMALL.run_entries);
    assert!(audit(&index, &all(), 5) > 0);
    index.resume(all(), Box::new(read));
    hangs.store(false, Relaxed);
    wait_until(|| audit(&index, &all(), 40) == 0 && index.is_whole());
    assert_eq!(audit(&index, &all(), 1), 0);
}

/// Senders can grind their ids, and a run may have fewer entries than was thought.
#[test]
fn keys_that_crowd_together_or_repeat_are_found_in_few_reads() {
    let spread = |it: u64| Key::of_id(&TransferId(Hash::of("key", &it).0));
    let mut entries =
        Vec::from_iter((0..200_000).map(|it| (Key((1 << 40) + it / 2), Height(1 + it as u32 % 9))));
    entries.extend(
        (0..3_000).flat_map(|it| [Key(0), Key((1 << Key::BITS) - 1)].map(|key| (key, Height(it + 1)))),
    );
    entries.extend((0..2_000).map(|it| (spread(it), Height(3_000))));
    entries.sort_unstable();
    for estimate in [1, entries.len() as u64, 1 << 40] {
        let (fs, reads) = (Arc::new(MemoryFs::default()), Arc::new(AtomicU64::new(0)));
        let run = folder(&fs).write(&heights(1..3_001), estimate, entries.iter().copied().map(Ok)).unwrap();
        let counted = Arc::clone(&reads);
        fs.set_hook(move |_, _| Ok(_ = counted.fetch_add(1, Relaxed)));
        let groups = Vec::from_iter(entries.chunk_by(|a, b| a.0 == b.0));
        for same in groups.iter().step_by(37).chain(groups.last()) {
            let mut found = Vec::new();
            run.find(same[0].0, &mut found).unwrap();
            assert_eq!(found, Vec::from_iter(same.iter().map(|it| it.1)));
            assert!(reads.swap(0, Relaxed) <= 24);
        }
    }
}

/// Such a run is what earlier releases wrote after a loss, too.
#[test]
fn b634_blocks_that_a_run_has_twice_do_not_shorten_a_search() {
    let sizes = Sizes { run_entries: 1 << 20, run_blocks: 6_000, ..SMALL };
    let index =
        Index::with_sizes(folder(&Arc::default()), Heights::new(), Height(u32::MAX), false, sizes, Key::all)
            .unwrap();
    let all = Height(1)..Height(3_001);
    for _ in 0..2 {
        index.forget(all.clone());
        (1..=3_000).for_each(|height| index.add_keys(Height(height), 1, || vec![Key(7)]));
    }
    for (order, limit) in [Order::Ascending, Order::Descending].into_iter().zip([2_000, 2_500]) {
        let expected = Vec::from_iter(order.of(1..=3_000).take(limit).map(Height));
        assert!(index.candidates(&[Key(7)], all.clone(), order, limit) == expected);
    }
}
