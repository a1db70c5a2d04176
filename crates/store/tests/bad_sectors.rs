//! B768. A start goes back to before what it cannot read, and gives nothing up until it has had it again.

mod common;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use common::{Block, World, files_in, film, write};
use tessel_protocol::{Height, Slot};
use tessel_store::fs::Call;
use tessel_store::{ErasDisk, MemoryFs, Options, Store, StoreError};

const HEALING: Options = Options { heals: true, ..Options::SMALL };
/// The block after the confirmed one was made before this start, and the next after it.
const PASSING: Options = Options { passes_bad_sectors: Some(Slot(2 * CONFIRMED as u32 + 2)), ..HEALING };
const FOLDERS: [&str; 4] = ["store/log", "store/eras", "store/snapshots", "store/headers"];
const CONFIRMED: usize = 11;

struct Data {
    world: World,
    blocks: Vec<Block>,
    disk: Arc<MemoryFs>,
}

impl Data {
    /// Some of what its state rests on is in each of the folders, and its first bodies are pruned.
    fn new() -> Self {
        let world = World::new(100);
        let data = Self { blocks: world.blocks(5).take(20).collect(), world, disk: Arc::default() };
        for blocks in [0..10, 10..CONFIRMED] {
            data.commit(&data.start(HEALING).unwrap(), blocks);
        }
        data
    }

    fn start(&self, options: Options) -> Result<Store, StoreError> {
        let (chain, disk) = (&self.world.chain, self.disk.clone());
        let open = || {
            let store = Store::open_on(
                disk.clone(),
                "store".as_ref(),
                chain.id(),
                Some(("".as_ref(), chain)),
                options,
            )?;
            self.world.load(&store).map(|_| store)
        };
        open().or_else(|_: StoreError| open())
    }

    fn commit(&self, store: &Store, blocks: Range<usize>) {
        self.blocks[blocks].iter().for_each(|block| self.world.commit(store, block, 6).unwrap());
    }

    /// Reads fail in the files that the folder has now.
    fn spoil(&self, folder: &str) {
        let (files, disk) = (files_in(&self.disk, folder), &self.disk);
        let is_bad =
            move |call, path: &Path| matches!(call, Call::Read(_)) && files.iter().any(|(it, _)| it == path);
        disk.set_hook(
            move |call, path| if is_bad(call, path) { Err(io::Error::from_raw_os_error(5)) } else { Ok(()) },
        );
    }

    fn mend(&self) {
        self.disk.set_hook(|_, _| Ok(()));
    }

    fn height(&self) -> usize {
        self.world.audit(&self.start(HEALING).unwrap(), &self.blocks).unwrap()
    }
}

fn applied(store: &Store) -> usize {
    store.applied().unwrap().map_or(0, |header| header.height.0 as usize)
}

#[test]
fn b768_a_store_goes_back_before_a_bad_sector_and_drops_its_old_files_once_a_new_block_is_justified() {
    for folder in FOLDERS {
        let data = Data::new();
        data.spoil(folder);
        assert!(data.start(HEALING).is_err(), "{folder}");
        let store = data.start(PASSING).unwrap();
        assert!(applied(&store) < CONFIRMED && !store.can_read_again(), "{folder}");
        assert_eq!(store.confirmed_height(), Height(CONFIRMED as u32));
        data.mend();
        data.commit(&store, applied(&store)..CONFIRMED + 1);
        let new = &data.blocks[CONFIRMED + 1];
        write(&store, |batch| new.store(batch)).unwrap();
        assert!(store.can_read_again() && !files_in(&data.disk, "store/unread").is_empty());
        write(&store, |batch| batch.certificate(data.world.certificate(new.header.link()))).unwrap();
        assert!(!store.can_read_again() && files_in(&data.disk, "store/unread").is_empty());
        data.commit(&store, CONFIRMED + 1..20);
        drop(store);
        assert_eq!(data.height(), 20);
    }
}

/// No peer gives it more than one block, and it folds its log meanwhile.
#[test]
fn b768_starts_whose_reads_failed_only_for_a_while_lose_nothing() {
    for (folder, eras_disk) in
        FOLDERS.into_iter().flat_map(|it| [(it, ErasDisk::Same), (it, ErasDisk::Other)])
    {
        let data = Data::new();
        let held = data.start(HEALING).unwrap().held().unwrap();
        for _ in 0..3 {
            data.spoil(folder);
            let store = data.start(Options { eras_disk, ..PASSING }).unwrap();
            data.mend();
            write(&store, |_| ()).unwrap();
            data.commit(&store, applied(&store)..applied(&store) + 1);
            drop(store);
            assert_eq!(
                (data.height(), data.start(HEALING).unwrap().held().unwrap()),
                (CONFIRMED, held.clone())
            );
        }
    }
}

#[test]
fn b768_a_power_cut_while_the_old_files_are_put_back_or_dropped_loses_nothing() {
    for (folder, goes_on) in FOLDERS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut data = Data::new();
        data.spoil(folder);
        let store = data.start(PASSING).unwrap();
        let frames = film(&data.disk);
        data.commit(&store, applied(&store)..if goes_on { CONFIRMED + 2 } else { applied(&store) });
        drop(store);
        data.start(HEALING).unwrap();
        let frames = std::mem::take(&mut *frames.lock().unwrap());
        for (seed, frame) in (0..).zip(frames) {
            data.disk = frame.after_power_cut(seed).into();
            assert!(data.height() >= CONFIRMED, "{folder}, {seed}");
        }
    }
}

#[test]
fn b768_a_start_that_fails_at_any_call_while_it_goes_back_loses_nothing() {
    for folder in FOLDERS {
        for calls in 0.. {
            let (mut data, left) = (Data::new(), std::sync::Mutex::new(0..calls));
            data.disk.set_hook(move |call, path| match call {
                Call::Read(_) if path.starts_with(folder) => Err(io::Error::from_raw_os_error(5)),
                Call::Read(_) | Call::Open => Ok(()),
                _ => left.lock().unwrap().next().map(drop).ok_or(io::ErrorKind::Other.into()),
            });
            let has_started = data.start(PASSING).is_ok();
            data.disk = data.disk.after_power_cut(calls).into();
            assert_eq!(data.height(), CONFIRMED, "{folder}, {calls}");
            if has_started {
                break;
            }
        }
    }
}

#[test]
fn the_only_validator_of_a_chain_goes_back_for_no_failed_read_unless_it_has_an_upstream() {
    for folder in FOLDERS {
        let data = Data::new();
        data.spoil(folder);
        assert!(data.start(Options { has_upstreams: false, ..PASSING }).is_err());
        assert!(files_in(&data.disk, "store/unread").is_empty());
    }
}

#[test]
fn b950_reads_of_the_log_that_fail_during_a_fold_cost_no_body() {
    for eras_disk in [ErasDisk::Same, ErasDisk::Other] {
        let (data, options) = (Data::new(), Options { eras_disk, ..HEALING });
        let (store, length) = (data.start(options).unwrap(), data.blocks[CONFIRMED - 1].body.len());
        data.disk.set_hook(move |call, path| {
            match call == Call::Read(length) && path.starts_with("store/log") {
                true => Err(io::Error::from_raw_os_error(5)),
                false => Ok(()),
            }
        });
        write(&store, |_| ()).unwrap();
        assert_eq!(files_in(&data.disk, "store/log").len(), 1);
        data.mend();
        assert!(store.reads_back(Height(CONFIRMED as u32)).unwrap());
    }
}

#[test]
fn b768_an_old_pack_that_cannot_be_read_becomes_a_hole_until_it_can() {
    let mut data = Data { blocks: Vec::new(), disk: Arc::default(), world: World::new(100) };
    for round in (1..=3).chain(4_100..4_108).chain([9_000]) {
        data.blocks.push(data.world.block(data.blocks.last(), round, 5));
    }
    let abandoned = data.world.certificate(data.world.block(data.blocks.get(2), 4, 0).header.link());
    write(&data.start(HEALING).unwrap(), |batch| batch.certificate(abandoned.clone())).unwrap();
    data.commit(&data.start(HEALING).unwrap(), 0..CONFIRMED);
    write(&data.start(HEALING).unwrap(), |_| ()).unwrap();
    let is_bad = |call, path: &Path| matches!(call, Call::Read(_)) && path.ends_with("headers/000000000000");
    // The pack's next version is elsewhere on the disk.
    let is_replaced = Arc::new(AtomicBool::new(false));
    data.disk.set_hook(move |call, path| {
        is_replaced.fetch_or(path.ends_with("headers/000000000000.draft"), Relaxed);
        let is_old = !is_replaced.load(Relaxed) || !path.starts_with("store/headers");
        if is_bad(call, path) && is_old { Err(io::Error::from_raw_os_error(5)) } else { Ok(()) }
    });
    assert!(data.start(HEALING).is_err());
    data.commit(&data.start(PASSING).unwrap(), CONFIRMED..CONFIRMED + 1);

    let store = data.start(HEALING).unwrap();
    assert_eq!((applied(&store), store.final_header(Height(1)).unwrap()), (CONFIRMED + 1, None));
    assert_eq!(store.last_hole(), Some(Height(1)..Height(4)));
    drop(store);
    data.mend();
    assert_eq!(data.height(), CONFIRMED + 1);
    assert!(data.start(HEALING).unwrap().certificate_for(abandoned.vote).unwrap().is_some());
    assert!(files_in(&data.disk, "store/damaged").is_empty());
}
