//! A store claims only the bodies that it can give, and forgets no loss that it has found.

mod common;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};

use common::{Block, World, content, files_in, find, flip, write};
use tessel_protocol::{Hash, Height};
use tessel_store::fs::{Call, Fs};
use tessel_store::{Heights, MemoryFs, Options, Order, Store, Survey};

const HEALING: Options = Options { heals: true, ..Options::SMALL };
const EIO: i32 = 5;

static CHAIN: LazyLock<(World, Vec<Block>)> = LazyLock::new(|| {
    let world = World::new(10);
    let blocks = world.blocks(3).take(60).collect();
    (world, blocks)
});

fn start(disk: &Arc<MemoryFs>, options: Options) -> Store {
    let store = Store::open_on(disk.clone(), "store".as_ref(), CHAIN.0.chain.id(), None, options).unwrap();
    store.keep_statements(&CHAIN.0.chain, 1_000).unwrap();
    CHAIN.0.load(&store).unwrap();
    store
}

fn filled() -> (Arc<MemoryFs>, Store) {
    let disk = Arc::default();
    let store = start(&disk, HEALING);
    CHAIN.1[..21].iter().for_each(|block| CHAIN.0.commit(&store, block, 99).unwrap());
    (disk, store)
}

fn can_read(store: &Store, block: &Block) -> bool {
    store.transfers(block.header.height, &block.state).unwrap().is_some()
}

fn fetch_again(store: &Store, block: &Block) {
    let Block { header, body, transfers, .. } = block.clone();
    write(store, |batch| batch.recover(header, body, transfers)).unwrap();
}

fn fail_reads_of_eras(disk: &MemoryFs, fails: impl Fn() -> bool + Send + Sync + 'static) {
    disk.set_hook(move |call, path| match call {
        Call::Read(_) if path.starts_with("store/eras") && fails() => Err(io::Error::from_raw_os_error(EIO)),
        _ => Ok(()),
    });
}

/// Has a reader look at a block while the next write waits for its sync.
fn read_during_next_sync(disk: &MemoryFs, store: &Store, block: &'static Block) {
    let reader = Mutex::new(Some(store.clone()));
    disk.set_hook(move |call, _| {
        let reader = reader.lock().unwrap().take_if(|_| call == Call::Sync);
        Ok(_ = reader.map(|store| can_read(&store, block)))
    });
}

fn start_after_a_survey(store: &Store) -> Height {
    let mut survey = Survey::default();
    (0..6).for_each(|_| survey.step(store).unwrap());
    store.history_start().unwrap()
}

#[test]
fn b633_a_loss_that_is_found_during_a_write_is_not_forgotten() {
    let ((disk, store), blocks) = (filled(), &CHAIN.1);
    [1, 9].into_iter().for_each(|place| disk.remove(&find(&disk, &blocks[place].body).0).unwrap());
    assert!(!can_read(&store, &blocks[1]));
    read_during_next_sync(&disk, &store, &blocks[9]);
    (0..2).for_each(|_| write(&store, |_| ()).unwrap());
    for store in [store, start(&disk, HEALING)] {
        assert_eq!(Vec::from_iter(store.held().unwrap()), [Height(5)..Height(9), Height(13)..Height(22)]);
    }
}

#[test]
fn b633_a_store_that_has_forgotten_a_loss_finds_it_though_nobody_reads_those_blocks() {
    let (disk, _) = filled();
    disk.remove(&find(&disk, &CHAIN.1[5].body).0).unwrap();
    disk.edit("store/eras/000000000001/other".as_ref(), |_| ());
    assert_eq!(start_after_a_survey(&start(&disk, HEALING)), Height(9));
}

#[test]
fn b740_one_failed_read_loses_nothing_and_a_body_comes_back_with_its_disk() {
    let ((disk, store), is_first) = (filled(), AtomicBool::new(true));
    fail_reads_of_eras(&disk, move || is_first.swap(false, Relaxed));
    assert!(can_read(&store, &CHAIN.1[5]));
    fail_reads_of_eras(&disk, || true);
    assert!(!can_read(&store, &CHAIN.1[5]) && store.history_start().unwrap() > Height(6));
    fail_reads_of_eras(&disk, || false);
    assert_eq!(start_after_a_survey(&store), Height(1));
}

#[test]
fn b746_empty_bodies_do_not_stay_lost_for_want_of_their_file() {
    let (world, disk, mut blocks) = (&CHAIN.0, Arc::new(MemoryFs::default()), Vec::new());
    (1..=21).for_each(|height| blocks.push(world.block(blocks.last(), height, height % 2)));
    let store = start(&disk, HEALING);
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    disk.remove(&find(&disk, &blocks[0].body).0).unwrap();
    assert_eq!(start_after_a_survey(&store), Height(5));
    [0, 2].into_iter().for_each(|place| fetch_again(&store, &blocks[place]));
    assert_eq!(start_after_a_survey(&store), Height(1));
}

fn with_a_registry() -> (Arc<MemoryFs>, Arc<tessel_protocol::Registry>) {
    use tessel_protocol::{Extension, Header, Registry, Tenure};
    let registry = Arc::new(Registry { seats: [Tenure::default()].into(), ..Registry::default() });
    let (disk, mut block) = (Arc::default(), CHAIN.1[0].clone());
    let extension = Some(Extension { registry: registry.hash(), ..Extension::plain(0) }.into());
    block.header = Header { extension, ..Header::clone(&block.header) }.into();
    let store = start(&disk, HEALING);
    write(&store, |batch| batch.registry(block.header.clone(), registry.clone())).unwrap();
    CHAIN.0.commit(&store, &block, 9).unwrap();
    (disk, registry)
}

#[test]
fn b747_a_registry_outlasts_a_flipped_bit_in_each_of_its_files_in_turn() {
    let (disk, registry) = with_a_registry();
    for (path, _) in files_in(&disk, "store/registries") {
        flip(&disk, &path, 72);
        assert_eq!(start(&disk, HEALING).registry(registry.hash()).as_ref(), Some(&registry));
    }
}

/// No operation leads to this one, as if a body were lost too.
#[test]
fn b747_a_lone_validator_that_cannot_work_its_registry_out_says_so_and_does_not_start() {
    let (disk, _) = with_a_registry();
    files_in(&disk, "store/registries").iter().for_each(|(path, _)| flip(&disk, path, 72));
    let (world, options) = (&CHAIN.0, Options { has_upstreams: false, ..HEALING });
    let store = Store::open_on(disk, "store".as_ref(), world.chain.id(), None, options).unwrap();
    assert!(matches!(world.load(&store), Err(tessel_store::StoreError::NoRegistry)));
}

/// Whatever has happened, no search passes over a block in silence, and each block is either held or known to be lost.
fn check_searches(store: &Store, blocks: &[Block]) {
    let (inventory, all) = (store.inventory(), Height(1)..Height(blocks.len() as u32 + 1));
    assert_eq!(&inventory.held | &inventory.lost, Heights::from([all.clone()]));
    assert!((&inventory.held & &inventory.lost).is_empty());
    for Block { header, transfers, .. } in blocks {
        let found = store.locate(&transfers.ids()[0]);
        let is_unsearched = store.index().unwrap().unsearched().contains(&header.height);
        assert!(is_unsearched || found.ok().is_none_or(|heights| heights.contains(&header.height)));
        let named = store.heights_naming(&[transfers.list()[0].to], all.clone(), Order::Ascending, 99);
        assert!(named.unwrap().contains(&header.height));
    }
}

#[test]
fn under_random_faults_a_store_hides_no_block_and_ends_whole() {
    for seed in 0..150_u32 {
        let ((mut disk, mut store), mut applied, mut draws) = (filled(), 21, 0_u32);
        let mut below = |limit: usize| {
            draws += 1;
            usize::from_le_bytes(*Hash::of("fault", &(seed, draws)).0.first_chunk().unwrap()) % limit
        };
        // What a reader has failed to get since it was last written or could be read.
        let mut failed = Heights::new();
        for _ in 0..60 {
            // The blocks after the older snapshot are left alone, since their loss makes a start go back.
            let block = &CHAIN.1[below(12)];
            let (height, files) =
                (block.header.height, files_in(&disk, &format!("store/eras/{:012}", below(3))));
            let file = files.get(below(files.len().max(1))).filter(|(_, size)| *size > 0);
            match (below(10), file) {
                (0, Some((path, size))) => flip(&disk, path, below(8 * *size as usize)),
                (1, Some((path, _))) => {
                    disk.remove(path).and(disk.sync_folder(path.parent().unwrap())).unwrap()
                }
                (2, Some((path, _))) => {
                    let length = below(content(&disk, path).len());
                    disk.edit(path, |bytes| bytes.truncate(length));
                }
                (3, _) => {
                    fail_reads_of_eras(&disk, || true);
                    can_read(&store, block);
                    fail_reads_of_eras(&disk, || false);
                }
                (4 | 5, _) => {
                    read_during_next_sync(&disk, &store, block);
                    CHAIN.0.commit(&store, &CHAIN.1[applied], 99).unwrap();
                    applied += 1;
                    let is_claimed = store.held().unwrap().contains(&height);
                    if !can_read(&store, block) {
                        assert!(!is_claimed, "seed {seed}");
                        failed.insert(height..height + 1);
                    }
                }
                (6, _) => {
                    write(&store, |_| ()).unwrap();
                    disk = Arc::new(disk.after_power_cut(seed.into()));
                    store = start(&disk, HEALING);
                }
                _ if store.inventory().lost.contains(&height) => {
                    fetch_again(&store, block);
                    failed.remove(height..height + 1);
                }
                _ => {}
            }
            assert!((&failed & &store.held().unwrap()).is_empty(), "seed {seed}");
            check_searches(&store, &CHAIN.1[..applied]);
        }
        let blocks = &CHAIN.1[..applied];
        let is_lost =
            |it: &&Block| !can_read(&store, it) || store.inventory().lost.contains(&it.header.height);
        blocks.iter().filter(is_lost).for_each(|block| fetch_again(&store, block));
        assert_eq!(
            (CHAIN.0.audit(&store, blocks).unwrap(), store.history_start().unwrap()),
            (applied, Height(1))
        );
        assert!(store.index().unwrap().unsearched().is_empty(), "seed {seed}");
    }
}
