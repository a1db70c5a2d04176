//! Real stores of the old releases, as their nodes left them when they were killed, and worse.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, io};

use fjall::{AbstractTree, Database};
use tempfile::TempDir;
use tessel_protocol::{Chain, Hash, encode, json};

use super::*;
use crate::fs::{File, Fs, MemoryFs, OsFs};
use crate::{Options, Store};
use homes::{HALTED, RELEASES, RUNNING};

#[path = "../../tests/homes/mod.rs"]
mod homes;

struct Home {
    data: PathBuf,
    chain: Chain,
    folder: TempDir,
}

/// All that a store has, encoded.
type Contents = BTreeMap<String, Hash>;

impl Home {
    fn new(release: &str, name: &str) -> Self {
        let folder = homes::unpack(release);
        let home = folder.path().join(name);
        let genesis = fs::read_to_string(home.join("../network/genesis.json")).unwrap();
        Self {
            data: home.join("data"),
            chain: Chain::new(json::read(genesis.as_ref()).unwrap()).unwrap(),
            folder,
        }
    }

    fn store(&self) -> PathBuf {
        self.data.join("store")
    }

    fn open_on(&self, fs: Arc<dyn Fs>) -> Result<Store, StoreError> {
        Store::open_on(
            fs,
            &self.store(),
            self.chain.id(),
            Some((&self.data, &self.chain)),
            Options::default(),
        )
    }

    fn open(&self) -> Result<Store, StoreError> {
        self.open_on(Arc::new(OsFs))
    }

    fn engine(&self) -> Engine {
        let view = tempfile::tempdir_in(&self.folder).unwrap().keep();
        Engine::open(&self.store().join(OLD), &view.join("view"), 0).unwrap()
    }

    fn old_contents(&self) -> Contents {
        let (old, mut all) = (self.engine(), Contents::new());
        let applied = old.tips(self.chain.id()).unwrap().applied.height;
        note(&mut all, "rest", &(applied, old.snapshot_heights().unwrap(), old.skipped().unwrap()));
        note(&mut all, "evidence", &old.evidence().unwrap());
        for header in old.final_headers().map(Result::unwrap) {
            note(&mut all, format!("header {}", header.height), &header);
        }
        for certificate in old.certificates().map(Result::unwrap) {
            note(&mut all, format!("certificate {}", certificate.vote.span().target), &certificate);
        }
        for block in old.blocks().map(|stored| stored.unwrap().block) {
            note(
                &mut all,
                format!("body {}", block.hash),
                &old.body(&old.header(&block.hash).unwrap()).unwrap(),
            );
        }
        all
    }

    /// Changes the journal, given without the zeros at its end.
    fn edit_journal(&self, edit: impl FnOnce(&mut Vec<u8>)) {
        let path = self.store().join("fjall/0.jnl");
        let mut bytes = fs::read(&path).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        edit(&mut bytes);
        fs::write(path, bytes).unwrap();
    }

    /// Moves all from the journal to tables, and gives the index this many more runs.
    fn flush(&self, runs: u8) {
        let database = Database::builder(self.store().join(OLD)).worker_threads_unchecked(0).open().unwrap();
        let trees =
            ["records", "bodies", "chunks", "index"].map(|name| database.keyspace(name, Default::default));
        let trees = trees.map(|tree| tree.unwrap().tree.clone());
        trees.iter().for_each(|tree| tree.flush_active_memtable(0).unwrap());
        for run in 0..runs {
            [0, 255]
                .into_iter()
                .for_each(|it| _ = trees[3].insert([b'i', it, run], [], database.supervisor.seqno.next()));
            trees[3].flush_active_memtable(0).unwrap();
        }
        assert!(trees[3].l0_run_count() >= runs.into());
    }

    fn assert_refused_and_untouched(&self) {
        let before = files(&self.store().join(OLD));
        for _start in 0..2 {
            assert!(self.open().err().unwrap().is_damage());
            assert_eq!(files(&self.store().join(OLD)), before);
        }
    }
}

fn note(all: &mut Contents, name: impl ToString, value: &impl borsh::BorshSerialize) {
    all.insert(name.to_string(), Hash::of("contents", &encode(value)));
}

fn contents(store: &Store) -> Contents {
    let (mut all, applied) = (Contents::new(), store.applied().unwrap().unwrap());
    let skipped = store.skip_certificate().unwrap();
    note(&mut all, "rest", &(applied.height, store.snapshot_heights().unwrap(), skipped.as_deref()));
    note(&mut all, "evidence", &store.evidence().unwrap());
    let heights = 1..=store.anchored().unwrap().unwrap().height.0;
    let mut headers =
        Vec::from_iter(heights.filter_map(|height| store.final_header(Height(height)).unwrap()));
    headers.iter().for_each(|header| note(&mut all, format!("header {}", header.height), header));
    for certificate in store.certificates_from(0, usize::MAX).unwrap() {
        note(&mut all, format!("certificate {}", certificate.vote.span().target), &*certificate);
    }
    headers.extend(store.stored_after(applied.round).unwrap());
    for block in headers.iter().map(Header::checkpoint) {
        if let Some((body, nonces)) = store.body(&block).unwrap().zip(store.nonces(&block).unwrap()) {
            note(&mut all, format!("body {}", block.hash), &[body, nonces]);
        }
    }
    all
}

fn files(folder: &Path) -> BTreeMap<PathBuf, u64> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let sum = |path: &Path| xxhash_rust::xxh3::xxh3_64(&fs::read(path).unwrap());
    paths
        .flat_map(|path| if path.is_dir() { files(&path) } else { [(path.clone(), sum(&path))].into() })
        .collect()
}

fn places(bytes: &[u8], key: &[u8]) -> Vec<usize> {
    (0..bytes.len()).filter(|&at| bytes[at..].starts_with(key)).collect()
}

#[test]
fn each_real_store_migrates_whole_and_finds_its_transfers() {
    for (release, name) in
        RELEASES.into_iter().flat_map(|it| RUNNING.iter().chain(&HALTED).map(move |name| (it, name)))
    {
        let home = Home::new(release, name);
        let before = home.old_contents();
        drop(home.open().unwrap());
        assert!(![OLD, SCRATCH].iter().any(|it| home.store().join(it).exists()));
        let store = home.open().unwrap();
        assert_eq!(contents(&store), before, "{release} {name}");
        assert_eq!(
            store.evidence().unwrap().is_some_and(|it| it.proves_fork(&home.chain)),
            HALTED.contains(name)
        );
        if HALTED.contains(name) {
            continue;
        }
        let (state, mut found) = (store.load_state(&home.chain, || unreachable!()).unwrap(), 0);
        for height in store.held().unwrap().iter().flat_map(|it| it.start.0..it.end.0).map(Height) {
            for transfer in store.transfers(height, &state).unwrap().unwrap().list() {
                assert_eq!(store.locate(&transfer.id()).unwrap(), [height]);
                assert_eq!(store.locate_nonce(transfer.from, transfer.nonce).unwrap(), [height]);
                found += 1;
            }
        }
        assert!(found > 20, "{release} {name}");
    }
}

/// fjall's writer sleeps for good at 30 runs.
#[test]
fn b186_a_store_that_is_stuck_migrates_whole() {
    for release in RELEASES {
        let home = Home::new(release, "running/archive");
        let before = home.old_contents();
        home.flush(31);
        assert_eq!(contents(&home.open().unwrap()), before);
    }
}

#[test]
fn a_torn_write_is_left_out_and_so_are_the_files_that_tools_do_not_copy() {
    for release in RELEASES {
        let home = Home::new(release, "running/validator");
        let before = home.old_contents();
        home.edit_journal(|bytes| {
            let ends = places(bytes, b"FJL\x03");
            bytes.extend_from_within(ends[ends.len() - 2] + 4..bytes.len() - 20);
        });
        fs::remove_file(home.store().join("fjall/lock")).unwrap();
        fs::remove_dir(home.store().join("fjall/keyspaces/4/tables")).unwrap();
        assert_eq!(contents(&home.open().unwrap()), before);
    }
}

/// fjall would take this for the journal's end, and cut off all the rest.
#[test]
fn rot_in_the_journal_costs_neither_later_writes_nor_the_proof_of_a_fork() {
    for release in RELEASES {
        for (name, key, from_end) in
            [("running/archive", layout::TIPS, 5), ("halted/validator", layout::EVIDENCE, 1)]
        {
            let home = Home::new(release, name);
            home.edit_journal(|bytes| {
                let all = places(bytes, key);
                let start = places(&bytes[..all[all.len() - from_end]], b"FJL\x03").pop().unwrap() + 4;
                bytes[start] ^= 0x40;
            });
            home.assert_refused_and_untouched();
        }
    }
}

/// B7. The file `confirmed` tells it from a torn one.
#[test]
fn rot_in_the_last_write_has_the_store_refused_if_that_write_was_confirmed() {
    let home = Home::new("bc055182", "running/validator");
    home.edit_journal(|bytes| *bytes.last_mut().unwrap() ^= 1);
    home.assert_refused_and_untouched();
}

#[test]
fn a_copy_that_was_made_in_the_middle_of_an_earlier_write_migrates_and_is_known_to_be_old() {
    let home = Home::new("bc055182", "running/archive");
    home.edit_journal(|bytes| {
        let ends = places(bytes, b"FJL\x03");
        bytes.truncate(ends[ends.len() - 40] - 20);
    });
    let store = home.open().unwrap();
    assert!(store.applied().unwrap().unwrap().height < store.confirmed_height());
}

#[test]
fn a_store_that_has_lost_its_journal_or_a_table_is_refused() {
    for file in ["0.jnl", "keyspaces/1/current", "keyspaces/1/tables"] {
        let home = Home::new("bc055182", "running/archive");
        home.flush(0);
        fs::rename(home.store().join(OLD).join(file), home.data.join("aside")).unwrap();
        home.assert_refused_and_untouched();
    }
}

#[test]
fn a_rotten_body_is_left_to_the_peers_unless_the_state_needs_it() {
    for is_needed in [false, true] {
        let home = Home::new("bc055182", "running/archive");
        let (old, mut expected) = (home.engine(), home.old_contents());
        let newest = old.snapshot_heights().unwrap().pop().unwrap();
        let is_wanted = |it: &Header| it.transfers > 0 && (it.height > newest) == is_needed;
        let header = old.final_headers().map(Result::unwrap).find(is_wanted).unwrap();
        let [body, _] = old.body(&header).unwrap();
        drop(old);
        home.flush(0);
        let blob = files(&home.store().join("fjall/keyspaces/2/blobs")).pop_first().unwrap().0;
        let mut bytes = fs::read(&blob).unwrap();
        let place = places(&bytes, &body)[0];
        bytes[place + 9] ^= 1;
        fs::write(blob, bytes).unwrap();
        if is_needed {
            home.assert_refused_and_untouched();
        } else {
            expected.remove(&format!("body {}", header.checkpoint().hash)).unwrap();
            assert_eq!(contents(&home.open().unwrap()), expected);
        }
    }
}

/// The new store is on a disk in memory, which fails from some call on, and then loses power.
#[test]
fn a_power_cut_at_any_call_leaves_a_whole_store_or_one_that_is_begun_again() {
    let home = Home::new("bc055182", "running/returned");
    let (old, expected, chain) = (home.engine(), home.old_contents(), home.chain.id());
    let folder = |fs: &Arc<MemoryFs>| Folder { fs: fs.clone(), path: "store".into() };
    for last in 0.. {
        let (fs, calls) = (Arc::new(MemoryFs::default()), AtomicU64::new(0));
        fs.set_hook(
            move |_, _| {
                if calls.fetch_add(1, Relaxed) < last { Ok(()) } else { Err(io::Error::other("off")) }
            },
        );
        let is_finished = import(&old, &folder(&fs), chain).is_ok();
        for seed in 0..2 {
            let cut = Arc::new(fs.after_power_cut(2 * last + seed));
            if !Import::is_done(&folder(&cut), chain).unwrap() {
                assert!(!is_finished);
                import(&old, &folder(&cut), chain).unwrap();
            }
            assert_eq!(contents(&Store::new(cut, chain).unwrap()), expected, "call {last}");
        }
        if is_finished {
            return assert!(last > 20);
        }
    }
}

/// The real disk. It has this much room, and after so many changes to folders or syncs of them it fails, as at a kill.
struct Failing {
    room: u64,
    left: AtomicU64,
}

impl Failing {
    fn go_on(&self) -> io::Result<&OsFs> {
        let left = self.left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        left.map(|_| &OsFs).map_err(|_| io::Error::other("killed"))
    }
}

impl Fs for Failing {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        OsFs.open(path)
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        OsFs.open_to_write(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.go_on()?.create(path)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.go_on()?.link(from, to)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.go_on()?.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.go_on()?.remove(path)
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        OsFs.list(folder)
    }

    fn create_folder(&self, folder: &Path) -> io::Result<()> {
        self.go_on()?.create_folder(folder)
    }

    fn remove_folder(&self, folder: &Path) -> io::Result<()> {
        self.go_on()?.remove_folder(folder)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        self.go_on()?.sync_folder(folder)
    }

    /// If the eras are behind a link, only their disk is that small.
    fn room(&self, folder: &Path) -> io::Result<u64> {
        Ok(if folder.join("eras").is_symlink() { u64::MAX } else { self.room })
    }

    fn lock(&self, folder: &Path) -> io::Result<Box<dyn Send + Sync>> {
        OsFs.lock(folder)
    }
}

#[test]
fn a_kill_at_any_step_loses_nothing() {
    let home = Home::new("1f00fe2", "halted/validator");
    let (expected, copy) = (home.old_contents(), home.folder.path().join("copy"));
    fs::rename(&home.data, &copy).unwrap();
    for steps in 0.. {
        assert!(
            std::process::Command::new("cp").arg("-a").args([&copy, &home.data]).status().unwrap().success()
        );
        let is_finished = home.open_on(Arc::new(Failing { room: u64::MAX, left: steps.into() })).is_ok();
        assert_eq!(contents(&home.open().unwrap()), expected, "step {steps}");
        assert!(![OLD, SCRATCH].iter().any(|it| home.store().join(it).exists()));
        if is_finished {
            return assert!(steps > 10);
        }
        fs::remove_dir_all(&home.data).unwrap();
    }
}

#[test]
fn a_disk_that_is_too_small_is_refused_with_the_room_that_would_do() {
    let home = Home::new("bc055182", "running/archive");
    let (before, expected) = (files(&home.store().join(OLD)), home.old_contents());
    let open = |room| home.open_on(Arc::new(Failing { room, left: u64::MAX.into() }));
    let Err(StoreError::NoRoom { needed_mb, free_mb: 5 }) = open(5_000_000) else {
        panic!("it was not refused")
    };
    assert_eq!(files(&home.store().join(OLD)), before);
    assert_eq!(contents(&open(needed_mb * 1_000_000).unwrap()), expected);
}

#[test]
fn b925_a_migration_asks_the_disk_of_eras_for_its_room() {
    let home = Home::new("bc055182", "running/archive");
    let disk = home.folder.path().join("disk");
    fs::create_dir(&disk)
        .and_then(|()| std::os::unix::fs::symlink(&disk, home.store().join("eras")))
        .unwrap();
    let opened = home.open_on(Arc::new(Failing { room: 5_000_000, left: u64::MAX.into() }));
    assert!(matches!(opened, Err(StoreError::NoRoom { free_mb: 5, .. })));
}

#[test]
fn an_old_store_is_removed_only_by_its_own_migration() {
    let (home, other) = (Home::new("bc055182", "running/archive"), Home::new("1f00fe2", "halted/follower"));
    assert!(matches!(Store::open(home.store(), other.chain.id()), Err(StoreError::WrongChain(_))));
    drop(home.open().unwrap());
    // An old release was started here once more, or a copy was put back on top.
    let copy = Home::new("bc055182", "running/archive");
    fs::rename(copy.store().join(OLD), home.store().join(OLD)).unwrap();
    assert!(matches!(home.open(), Err(StoreError::TwoStores(_))));
    assert!(home.store().join("fjall/0.jnl").exists());
}

#[test]
fn b630_an_old_store_is_looked_at_whole_and_is_not_migrated_by_that() {
    for release in RELEASES {
        let home = Home::new(release, "running/archive");
        let before = files(&home.data);
        let seen = contents(&Store::open_to_look(&home.store(), &home.data, home.chain.id()).unwrap());
        assert_eq!(files(&home.data), before);
        assert_eq!(seen, contents(&home.open().unwrap()));
    }
}
