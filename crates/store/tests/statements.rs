//! Accounts' transfers and past balances, against the blocks and the states themselves.

mod common;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use common::{Block, World, content, count, files_in, film, flip, write};
use tessel_protocol::{Address, Height};
use tessel_store::fs::{Call, Draft, Fs, seal};
use tessel_store::{MemoryFs, Order, Store, StoreError};

const SPANS: &str = "store/statements/spans";
const BALANCES: &str = "store/statements/balances";
const SPAN_TRANSFERS: u64 = 1_500;

/// Blocks that are empty, that fill a group exactly, and that end just past one.
static CHAIN: LazyLock<(World, Vec<Block>)> = LazyLock::new(|| {
    let (world, mut blocks) = (World::new(150), Vec::new());
    for (height, transfers) in (1..=60).zip([0, 1, 64, 65, 300, 128, 7].into_iter().cycle()) {
        blocks.push(world.block(blocks.last(), 2 * height, transfers));
    }
    (world, blocks)
});

fn open(disk: &Arc<MemoryFs>) -> Store {
    let store = Store::small(disk.clone(), CHAIN.0.chain.id()).unwrap();
    store.keep_statements(&CHAIN.0.chain, SPAN_TRANSFERS).unwrap();
    CHAIN.0.load(&store).unwrap();
    store
}

fn tip(store: &Store) -> &'static Block {
    &CHAIN.1[store.applied().unwrap().unwrap().height.0 as usize - 1]
}

fn tend(store: &Store) {
    store.tend_statements(tip(store).header.height, tip(store).state.clone()).unwrap();
}

fn grow(store: &Store, blocks: &[Block], keep: u32) {
    for block in blocks {
        CHAIN.0.commit(store, block, keep).unwrap();
        tend(store);
    }
}

fn addresses() -> [Address; 3] {
    [0, 64, 149].map(|number| CHAIN.0.genesis.get(number).unwrap().address)
}

/// It panics at a wrong answer, but not at an error.
fn audit(store: &Store) -> Result<(), StoreError> {
    let (tip, addresses, first) = (tip(store), addresses(), store.history_start()?);
    let named = store.heights_naming(&addresses, first..tip.header.height + 1, Order::Ascending, 100)?;
    for Block { header, transfers, state, .. } in &CHAIN.1[first.0 as usize - 1..tip.header.height.0 as usize]
    {
        let own = (0..)
            .zip(transfers.list())
            .filter(|(_, it)| addresses.contains(&it.from) || addresses.contains(&it.to));
        let own = Vec::from_iter(own.map(|(index, transfer)| (*transfer, index, transfers.path(index))));
        assert!(own.is_empty() || named.contains(&header.height));
        assert_eq!(store.transfers_naming(&addresses, header.height, &tip.state, |_| {})?, Some(own));
        let accounts = addresses.map(|it| {
            state
                .find(&it)
                .map(|(number, account)| {
                    ((account, state.records().settings(number)), number, state.path(number))
                })
                .unwrap()
        });
        assert_eq!(
            store.accounts_at(&addresses, header.height, (tip.header.height, &tip.state))?,
            Some(accounts.into())
        );
    }
    Ok(())
}

#[test]
fn every_transfer_and_balance_is_proved_with_a_few_reads_however_old() {
    let disk = Arc::default();
    let store = open(&disk);
    grow(&store, &CHAIN.1, u32::MAX);
    audit(&store).unwrap();
    let read = count(&disk, |call, _| if let Call::Read(bytes) = call { bytes } else { 0 });
    let genesis =
        store.accounts_at(&addresses(), Height(0), (Height(60), &tip(&store).state)).unwrap().unwrap();
    assert_eq!(genesis[1], ((CHAIN.0.genesis.get(64).unwrap(), None), 64, CHAIN.0.genesis.path(64)));
    assert!(read.load(Relaxed) < CHAIN.1.iter().map(|it| it.body.len()).sum::<usize>() / 4);
}

#[test]
fn a_store_that_kept_none_gains_them_and_says_so_meanwhile() {
    let disk = Arc::<MemoryFs>::default();
    let store = Store::small(disk.clone(), CHAIN.0.chain.id()).unwrap();
    CHAIN.1.iter().for_each(|block| CHAIN.0.commit(&store, block, u32::MAX).unwrap());
    assert!(!store.keeps_statements() && files_in(&disk, "store/statements").is_empty());
    drop(store);
    let store = open(&disk);
    assert!(matches!(audit(&store), Err(StoreError::Indexing)));
    tend(&store);
    audit(&store).unwrap();
}

#[test]
fn what_is_pruned_is_said_to_be_lacking_and_takes_no_room() {
    let disk = Arc::default();
    let store = open(&disk);
    grow(&store, &CHAIN.1, 12);
    audit(&store).unwrap();
    let (lacking, state) = (store.history_start().unwrap() - 1, &tip(&store).state);
    assert_eq!(store.transfers_naming(&addresses(), lacking, state, |_| {}).unwrap(), None);
    assert_eq!(store.accounts_at(&addresses(), lacking - 1, (Height(60), state)).unwrap(), None);
    assert!((1..=2).contains(&files_in(&disk, SPANS).len()));
}

#[test]
fn a_damaged_span_gives_no_wrong_answer_and_is_made_again() {
    let sound = Arc::default();
    grow(&open(&sound), &CHAIN.1[..24], u32::MAX);
    let ((path, size), mut noticed) = (files_in(&sound, SPANS).remove(0), 0);
    for bit in (0..8 * size as usize).step_by(211) {
        let disk = Arc::new(MemoryFs::clone(&sound));
        flip(&disk, &path, bit);
        let store = open(&disk);
        assert!(matches!(audit(&store), Ok(()) | Err(StoreError::Indexing)));
        noticed += usize::from(files_in(&disk, SPANS)[0].0 != path);
        tend(&store);
        audit(&store).unwrap();
        assert_eq!(files_in(&disk, SPANS), files_in(&sound, SPANS));
    }
    assert!(noticed > 20, "{noticed}");
}

#[test]
fn a_kill_at_any_moment_loses_nothing() {
    let disk = Arc::default();
    let store = open(&disk);
    grow(&store, &CHAIN.1[..10], u32::MAX);
    let (spans, frames) = (files_in(&disk, SPANS).len(), film(&disk));
    grow(&store, &CHAIN.1[10..13], u32::MAX);
    assert!(files_in(&disk, SPANS).len() > spans);
    for frame in std::mem::take(&mut *frames.lock().unwrap()) {
        let store = open(&Arc::new(frame));
        audit(&store).unwrap();
        tend(&store);
        audit(&store).unwrap();
    }
}

#[test]
fn no_write_fails_because_statements_cannot_be_written() {
    let disk = Arc::<MemoryFs>::default();
    let store = open(&disk);
    disk.set_hook(|call, path| match call {
        Call::Write(_) if path.starts_with("store/statements") => Err(std::io::ErrorKind::StorageFull.into()),
        _ => Ok(()),
    });
    grow(&store, &CHAIN.1[..24], u32::MAX);
    assert_eq!(files_in(&disk, SPANS), []);
    audit(&store).unwrap();
}

/// The indexes write a file after 2,048 blocks.
#[test]
fn b1182_blocks_that_take_the_heights_of_lost_ones_are_indexed_after_a_restart() {
    let (world, mut blocks) = (&CHAIN.0, Vec::new());
    let open = |disk: &Arc<MemoryFs>| {
        let store = Store::new(disk.clone(), world.chain.id()).unwrap();
        store.keep_statements(&world.chain, u64::MAX / 8).unwrap();
        world.load(&store).map(|_| store).unwrap()
    };
    let (disk, mut earlier) = (Arc::default(), None);
    let store = open(&disk);
    for height in 1..=2_048 {
        let block = world.block(blocks.last(), 2 * height, u32::from(height == 1));
        write(&store, |batch| block.store(batch)).unwrap();
        write(&store, |batch| world.finalize(&block, batch)).unwrap();
        earlier = earlier.or_else(|| Some(Arc::new(MemoryFs::clone(&disk))));
        blocks.push(block);
    }
    let earlier = earlier.unwrap();
    for folder in ["store/index", "store/statements/index"] {
        let (run, _) = files_in(&disk, folder).pop().unwrap();
        Draft::replace(&*earlier, &run, content(&disk, &run).into()).unwrap();
    }

    // No state is loaded here, so no entry can come from a body.
    let (without, stale) =
        (Arc::new(MemoryFs::clone(&earlier)), files_in(&earlier, "store/statements/index"));
    let store = Store::new(without.clone(), world.chain.id()).unwrap();
    store.keep_no_statements().unwrap();
    assert!(!files_in(&without, "store/statements/index").contains(&stale[0]));
    assert_eq!(store.locate(&blocks[0].transfers.ids()[0]).unwrap(), [Height(1)]);

    let new = world.block(blocks.first(), 5, 1);
    world.commit(&open(&earlier), &new, 10).unwrap();
    for seed in 0..8 {
        let (store, transfer) = (open(&earlier.after_power_cut(seed).into()), new.transfers.list()[0]);
        assert_eq!(store.locate(&transfer.id()).unwrap(), [Height(2)]);
        let named = store.heights_naming(&[transfer.from], Height(2)..Height(3), Order::Ascending, 1);
        assert_eq!(named.unwrap(), [Height(2)]);
    }
}

/// Three ranges of accounts, and more blocks than a page has crowns.
mod among_many {
    use super::*;

    const WORK: u64 = 2_000;

    static CHAIN: LazyLock<(World, Vec<Block>)> = LazyLock::new(|| {
        // The third range is opened on the way.
        let (world, mut blocks) = (World::new(2 * 65_536 - 20), Vec::new());
        for (height, transfers) in (1..=90).zip([30, 0, 0, 1, 200, 9, 12, 3, 5, 8].into_iter().cycle()) {
            blocks.push(world.block_opening(blocks.last(), 2 * height, transfers, transfers / 8));
        }
        (world, blocks)
    });

    fn open(disk: &Arc<MemoryFs>, work: u64) -> Store {
        let store = Store::new(disk.clone(), CHAIN.0.chain.id()).unwrap();
        store.keep_statements(&CHAIN.0.chain, work).unwrap();
        CHAIN.0.load(&store).unwrap();
        store
    }

    fn commit(store: &Store, block: &Block) {
        write(store, |batch| block.store(batch)).unwrap();
        write(store, |batch| CHAIN.0.finalize(block, batch)).unwrap();
    }

    fn tend(store: &Store, tip: &Block) {
        store.tend_statements(tip.header.height, tip.state.clone()).unwrap();
    }

    /// A sender of the next block, the first account, and the newest.
    fn audit(store: &Store, heights: impl Iterator<Item = usize>) -> Result<(), StoreError> {
        let tip = CHAIN.1.last().unwrap();
        for height in heights {
            let state = CHAIN.1[..height].last().map_or(&CHAIN.0.genesis, |block| &block.state);
            let sender = CHAIN.1[height..].iter().find_map(|block| block.transfers.list().first());
            let numbers =
                [state.find(&sender.unwrap().from).map_or(0, |it| it.0), 0, state.summary().accounts - 1];
            let accounts =
                numbers.map(|number| ((state.get(number).unwrap(), None), number, state.path(number)));
            let addresses = accounts.each_ref().map(|((account, _), ..)| account.address);
            let proved =
                store.accounts_at(&addresses, Height(height as u32), (tip.header.height, &tip.state))?;
            assert_eq!(proved, Some(accounts.into()), "at height {height}");
        }
        Ok(())
    }

    #[test]
    fn noted_states_give_every_balance_from_a_few_bodies() {
        let disk = Arc::default();
        let store = open(&disk, WORK);
        for block in &CHAIN.1 {
            commit(&store, block);
            store.note_state(block.header.height, &block.state);
            // No upkeep has yet seen this block, so only the note can give its crown.
            let (height, first) = (block.header.height, block.state.get(0).unwrap().address);
            store.accounts_at(&[first], height, (height, &block.state)).unwrap();
            tend(&store, block);
        }
        assert!(files_in(&disk, SPANS).len() >= 3 && files_in(&disk, BALANCES).is_empty());
        audit(&store, 0..90).unwrap();
    }

    #[test]
    fn crowns_that_were_never_noted_or_were_lost_in_a_restart_are_worked_out_backwards() {
        let disk = Arc::default();
        let store = open(&disk, WORK);
        CHAIN.1[..80].iter().for_each(|block| commit(&store, block));
        tend(&store, &CHAIN.1[79]);
        CHAIN.1[80..].iter().for_each(|block| commit(&store, block));
        drop(store);
        // The oldest span is then a long way from any known state.
        disk.remove(&files_in(&disk, SPANS)[0].0).unwrap();
        let store = open(&disk, WORK);
        assert!(matches!(audit(&store, 85..86), Err(StoreError::Indexing)));
        tend(&store, &CHAIN.1[89]);
        audit(&store, 0..90).unwrap();
    }

    /// With all the balances saved it needs no span, and no body that is later.
    #[test]
    fn saved_balances_serve_each_range() {
        let (disk, saved) = (Arc::<MemoryFs>::default(), &CHAIN.1[39]);
        write_former_span(&disk, 1, saved);
        let store = open(&disk, WORK);
        CHAIN.1.iter().for_each(|block| commit(&store, block));
        write(&store, |batch| batch.snapshot(Height(90), CHAIN.1[89].state.clone())).unwrap();
        write(&store, |batch| batch.prune(Height(50)..Height(70))).unwrap();
        tend(&store, &CHAIN.1[89]);
        assert!(!store.held().unwrap().contains(&Height(60)));
        audit(&store, (0..=40).step_by(5)).unwrap();
    }

    /// Its table is at its end, so it may then name whole sections, with their checksums, under other numbers.
    #[test]
    fn a_span_that_is_cut_short_gives_no_wrong_balance_and_is_made_again() {
        let sound = Arc::default();
        let store = open(&sound, WORK);
        CHAIN.1.iter().for_each(|block| commit(&store, block));
        tend(&store, &CHAIN.1[89]);
        let (path, _) = files_in(&sound, SPANS).remove(1);
        let (first, last) = path.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap();
        let [first, last] = [first, last].map(|it| it.parse::<usize>().unwrap());
        for (lost, height) in [1, 20, 40, 60, 1_000].into_iter().flat_map(|it| [(it, first - 1), (it, last)])
        {
            let disk = Arc::new(MemoryFs::clone(&sound));
            disk.edit(&path, |bytes| bytes.truncate(bytes.len() - lost));
            let store = open(&disk, WORK);
            assert!(matches!(audit(&store, height..height + 1), Err(StoreError::Indexing)));
            tend(&store, &CHAIN.1[89]);
            assert!(audit(&store, height..height + 1).is_ok(), "{lost} bytes, at height {height}");
        }
    }

    #[test]
    fn a_receipt_is_read_from_a_small_part_of_its_block() {
        let disk = Arc::default();
        let (store, block) = (open(&disk, 1_000), CHAIN.0.block(None, 2, 2_000));
        commit(&store, &block);
        tend(&store, &block);
        let read = count(&disk, |call, _| if let Call::Read(bytes) = call { bytes } else { 0 });
        for (index, id) in (0..).zip(block.transfers.ids()).step_by(37) {
            let (before, found) = (read.load(Relaxed), store.transfers_like(id, Height(1), &block.state));
            let wanted = (block.transfers.list()[index as usize], index, block.transfers.path(index));
            assert!(found.unwrap().unwrap().contains(&wanted));
            assert!(read.load(Relaxed) - before < block.body.len() / 6);
        }
    }
}

/// As release 0.3 wrote them, but for the outlines, which are not read.
fn write_former_span(disk: &MemoryFs, first: u32, last: &Block) {
    let (offsets, height) = (last.header.height.0 - first + 2, last.header.height.0);
    let columns: (Vec<u64>, Vec<u64>) = last.state.accounts().map(|it| (it.balance, it.nonce)).unzip();
    let plain = tessel_protocol::encode(&columns);
    let balances =
        [&(plain.len() as u32).to_le_bytes()[..], &zstd::bulk::compress(&plain, 1).unwrap()].concat();
    let content =
        [&(8 * u64::from(offsets)).to_le_bytes().repeat(offsets as usize)[..], &seal(balances)].concat();
    disk.create_folder(SPANS.as_ref()).unwrap();
    Draft::replace(disk, format!("{SPANS}/{first:010}-{height:010}").as_ref(), content.into()).unwrap();
}

#[test]
fn the_spans_of_the_first_release_are_replaced() {
    let disk = Arc::<MemoryFs>::default();
    write_former_span(&disk, 1, &CHAIN.1[19]);
    write_former_span(&disk, 21, &CHAIN.1[44]);
    let store = open(&disk);
    CHAIN.1.iter().for_each(|block| CHAIN.0.commit(&store, block, u32::MAX).unwrap());
    tend(&store);
    audit(&store).unwrap();
    assert!(files_in(&disk, SPANS).iter().all(|(path, _)| path.extension().is_some_and(|it| it == "span")));
}

#[test]
fn a_span_of_the_first_release_is_kept_while_it_cannot_be_opened() {
    let disk = Arc::<MemoryFs>::default();
    write_former_span(&disk, 1, &CHAIN.1[19]);
    let (store, (former, _)) = (open(&disk), files_in(&disk, SPANS).remove(0));
    CHAIN.1.iter().for_each(|block| CHAIN.0.commit(&store, block, u32::MAX).unwrap());
    write(&store, |batch| batch.prune(Height(25)..Height(50))).unwrap();
    disk.set_hook(move |call, path| match call {
        Call::Open if path == former => Err(std::io::Error::other("too many open files")),
        _ => Ok(()),
    });
    tend(&store);
    drop(store);
    disk.set_hook(|_, _| Ok(()));

    let (store, old) = (open(&disk), &CHAIN.1[9].state);
    tend(&store);
    let proved = store.accounts_at(&addresses()[..1], Height(10), (Height(60), &tip(&store).state));
    assert_eq!(proved.unwrap(), Some(vec![((old.get(0).unwrap(), None), 0, old.path(0))]));
    assert!(!store.held().unwrap().contains(&Height(40)));
}
