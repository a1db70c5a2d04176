//! Reads that fail. Nothing tells a bad sector from a fault that passes, so the store gives nothing up for one.

mod common;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use common::{Block, World, content, files_in, write};
use tessel_protocol::Height;
use tessel_store::fs::Call;
use tessel_store::{ErasDisk, MemoryFs, Options, Store, StoreError};

const HEALING: Options = Options { heals: true, ..Options::SMALL };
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

/// Peers have those blocks.
#[test]
fn known_b768_a_bad_sector_in_what_the_state_rests_on_fails_every_start_and_is_named() {
    for folder in FOLDERS {
        let data = Data::new();
        data.spoil(folder);
        for _ in 0..5 {
            let error = data.start(HEALING).err().expect("B768 seems to be mended");
            assert!(error.is_damage() && error.to_string().contains(folder), "{error}");
        }
    }
}

#[test]
fn starts_whose_reads_fail_keep_the_old_bodies_that_only_the_log_has() {
    let data = Data::new();
    let Block { header, body, transfers, .. } = data.blocks[0].clone();
    write(&data.start(HEALING).unwrap(), |batch| batch.recover(header, body, transfers)).unwrap();
    data.spoil("store/log");
    for _ in 0..5 {
        _ = data.start(HEALING).map(|store| data.commit(&store, 0..20));
    }
    data.mend();
    assert!(data.start(HEALING).unwrap().reads_back(Height(1)).unwrap());
}

/// So nothing is left that a later start, of any release, would have to undo.
#[test]
fn starts_whose_reads_fail_change_no_file_and_all_that_is_written_afterwards_stays() {
    for folder in FOLDERS {
        let data = Data::new();
        let contents = || {
            let files = files_in(&data.disk, "store").into_iter().map(|(path, _)| path);
            let files = files.filter(|path| !path.starts_with("store/index"));
            Vec::from_iter(files.map(|path| (content(&data.disk, &path), path)))
        };
        let before = contents();
        data.spoil(folder);
        (0..5).for_each(|_| drop(data.start(HEALING)));
        data.mend();
        assert!(contents() == before, "{folder}");
        data.commit(&data.start(HEALING).unwrap(), CONFIRMED..CONFIRMED + 1);
        assert_eq!(data.height(), CONFIRMED + 1);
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
