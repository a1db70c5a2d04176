//! Accounts' transfers and past balances, against the blocks and the states themselves.

mod common;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use common::{Block, World, content, count, files_in, film, flip, write};
use tessel_protocol::{Address, Height};
use tessel_store::fs::{Call, Draft};
use tessel_store::{MemoryFs, Order, Store, StoreError};

const SPANS: &str = "store/statements/spans";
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
            state.find(&it).map(|(number, account)| (account, number, state.path(number))).unwrap()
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
    assert_eq!(genesis[1], (CHAIN.0.genesis.get(64).unwrap(), 64, CHAIN.0.genesis.path(64)));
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
