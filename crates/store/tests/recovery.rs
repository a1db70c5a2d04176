//! A node's store with its guards: what a start makes of rot, torn writes, failed syncs and old copies.

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread::{self, ThreadId};

use common::{Block, World, batch_starts, copy, files_under, write};
use tempfile::TempDir;
use tessel_protocol::{BodyRef, Evidence, Header, Height, Offence, fixture};
use tessel_store::{DiskEngine, Store, StoreError};

/// A node's data folder, with a few blocks in its store.
struct Data {
    world: World,
    blocks: Vec<Block>,
    folder: TempDir,
}

impl Data {
    fn with(count: usize) -> Self {
        let world = World::new(100);
        let data = Self { blocks: world.blocks(5).take(8).collect(), world, folder: TempDir::new().unwrap() };
        data.commit(0..count);
        data
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().canonicalize().unwrap().join(name)
    }

    fn journal(&self) -> PathBuf {
        self.path("store/fjall/0.jnl")
    }

    fn open(&self) -> Result<Store, StoreError> {
        Store::open_guarded(&self.path("store"), self.folder.path(), &self.world.chain)
    }

    fn commit(&self, blocks: Range<usize>) {
        let store = self.open().unwrap();
        self.blocks[blocks].iter().for_each(|block| self.world.commit(&store, block, 8).unwrap());
    }

    /// The height up to which the store is whole, and that which it says was confirmed.
    fn heights(&self) -> (usize, Height) {
        let store = self.open().unwrap();
        (self.world.audit(&store, &self.blocks).unwrap(), store.confirmed_height())
    }

    /// Stores a block as a node would that fails before the write is confirmed. Returns its place in the journal.
    fn write_unconfirmed(&self, body: Vec<u8>) -> Range<usize> {
        let (store, next) = (self.open().unwrap(), &self.blocks[7]);
        let length = || fs::read(self.journal()).unwrap().len();
        let (start, confirmed) = (length(), fs::read(self.path("confirmed")).unwrap());
        let size = BodyRef { bytes: body.len() as u32, ..next.header.body };
        let header = Header { body: size, round: next.header.round + 1, ..Header::clone(&next.header) };
        write(&store, |batch| batch.block(header.into(), body.into(), next.transfers.clone())).unwrap();
        fs::write(self.path("confirmed"), confirmed).unwrap();
        start..length()
    }

    /// Leaves the store as it is soon after a journal has filled: all is in tables, and the only journal is empty.
    fn begin_journal(&self) {
        let database = fjall::Database::builder(self.path("store/fjall")).open().unwrap();
        for name in database.list_keyspace_names() {
            database.keyspace(&name, Default::default).unwrap().rotate_memtable_and_wait().unwrap();
        }
        drop(database);
        edit(&self.journal(), |bytes| bytes.fill(0));
    }

    fn contents(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        files_under(self.folder.path())
            .into_iter()
            .map(|file| (file.clone(), fs::read(file).unwrap()))
            .collect()
    }

    /// Each bit, counted from the file's start, must have the store refused and left as it was.
    fn assert_refused(&self, file: &Path, bits: impl IntoIterator<Item = usize>) {
        let whole = self.contents();
        for bit in bits {
            flip(file, bit);
            let error = self.open().err();
            assert!(matches!(error, Some(StoreError::Damaged(_))), "bit {bit} of {file:?} gave {error:?}");
            flip(file, bit);
        }
        assert!(self.contents() == whole, "a start has changed a store that it refused");
    }

    fn fork(&self, round: u32) -> Evidence {
        let chain = &self.world.chain;
        let [first, second] = [0, 1].map(|branch| fixture::quorum(chain, fixture::finalize(round, branch)));
        Evidence::of(Offence::votes(first, second), chain)
    }
}

fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

fn flip(file: &Path, bit: usize) {
    edit(file, |bytes| bytes[bit / 8] ^= 1 << (bit % 8));
}

/// Every write at an offset, with its file.
static WRITTEN: Mutex<Vec<(PathBuf, Range<usize>)>> = Mutex::new(Vec::new());

/// Takes the place of the C library's.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(file: i32, buffer: *const u8, bytes: usize, offset: i64) -> isize {
    unsafe extern "C" {
        fn pwritev(file: i32, parts: *const [usize; 2], count: i32, offset: i64) -> isize;
    }
    let path = fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    WRITTEN.lock().unwrap().push((path, offset as usize..offset as usize + bytes));
    unsafe { pwritev(file, &[buffer.expose_provenance(), bytes], 1, offset) }
}

/// A file, and a byte of it that the disk cannot read.
static UNREADABLE: Mutex<Option<(PathBuf, i64)>> = Mutex::new(None);

/// For each of these files, a byte that can be read so many times more. Then a read ends before it, and the next fails.
static FAILING: Mutex<BTreeMap<PathBuf, (i64, u32)>> = Mutex::new(BTreeMap::new());

/// Takes the place of the C library's. A look at a failing file is slow, so that fjall's worker gets ahead of a start.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn statx(file: i32, path: *const u8, flags: i32, mask: u32, answer: *mut u8) -> i32 {
    type Statx = unsafe extern "C" fn(i32, *const u8, i32, u32, *mut u8) -> i32;
    unsafe extern "C" {
        fn dlsym(library: isize, name: *const std::ffi::c_char) -> Option<Statx>;
    }
    const RTLD_NEXT: isize = -1;
    let open = fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    if FAILING.lock().unwrap().contains_key(&open) {
        thread::sleep(std::time::Duration::from_millis(20));
    }
    unsafe { dlsym(RTLD_NEXT, c"statx".as_ptr()).unwrap()(file, path, flags, mask, answer) }
}

/// Takes the place of the C library's.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn read(file: i32, buffer: *mut u8, mut bytes: usize) -> isize {
    unsafe extern "C" {
        fn readv(file: i32, parts: *const [usize; 2], count: i32) -> isize;
        safe fn lseek(file: i32, offset: i64, whence: i32) -> i64;
        safe fn __errno_location() -> *mut i32;
    }
    const SEEK_CUR: i32 = 1;
    const EIO: i32 = 5;
    let path = fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    let place =
        |byte: i64, bytes| usize::try_from(byte - lseek(file, 0, SEEK_CUR)).ok().filter(|&at| at < bytes);
    let unreadable = UNREADABLE.lock().unwrap().clone();
    let mut fails = unreadable.is_some_and(|(it, byte)| it == path && place(byte, bytes).is_some());
    if let Some((byte, times)) = FAILING.lock().unwrap().get_mut(&path)
        && let Some(at) = place(*byte, bytes)
    {
        match times.checked_sub(1) {
            Some(left) => *times = left,
            None => (fails, bytes) = (at == 0, at),
        }
    }
    if fails {
        unsafe { *__errno_location() = EIO };
        return -1;
    }
    unsafe { readv(file, &[buffer.expose_provenance(), bytes], 1) }
}

/// The files whose data has been synced, and by whom.
static SYNCED: Mutex<Vec<(PathBuf, ThreadId)>> = Mutex::new(Vec::new());

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: i32) -> i32 {
    unsafe extern "C" {
        safe fn fsync(file: i32) -> i32;
    }
    let path = fs::read_link(format!("/proc/self/fd/{file}")).unwrap();
    SYNCED.lock().unwrap().push((path, thread::current().id()));
    fsync(file)
}

/// B64. On a slow disk, a second sync in a row costs rounds.
#[test]
fn a_write_waits_for_one_sync_and_its_note_is_synced_meanwhile() {
    let data = Data::with(0);
    let store = data.open().unwrap();
    let syncs = |is_wanted: &dyn Fn(&Path, ThreadId) -> bool| {
        SYNCED.lock().unwrap().iter().filter(|(path, by)| is_wanted(path, *by)).count()
    };
    let own = || syncs(&|_, by| by == thread::current().id());
    let before = own();
    data.blocks[..4].iter().for_each(|block| write(&store, |batch| block.store(batch)).unwrap());
    assert_eq!(own() - before, 4);
    assert!(syncs(&|path, _| path == data.path("confirmed")) >= 3);
}

/// B6. The pages of a failed sync can be read until a reboot, and reach the disk only if they are written again.
#[test]
fn what_is_confirmed_after_a_failed_sync_survives_a_reboot() {
    let data = Data::with(2);
    let unsynced = data.write_unconfirmed(vec![7; 20_000]);
    WRITTEN.lock().unwrap().retain(|(file, _)| *file != data.journal());
    data.commit(2..6);
    let mut written = WRITTEN.lock().unwrap().clone();
    written.retain(|(file, _)| *file == data.journal());
    let lost = unsynced.filter(|at| !written.iter().any(|(_, range)| range.contains(at)));
    edit(&data.journal(), |bytes| lost.for_each(|at| bytes[at] = 0));
    assert_eq!(data.heights(), (6, Height(6)));
}

/// B7 and B8: its tag, count and number, its first item's lengths, and its trailer. The last batch is no exception.
#[test]
fn a_wrong_bit_in_the_frame_of_a_confirmed_write_has_the_store_refused_and_untouched() {
    let data = Data::with(3);
    let journal = fs::read(data.journal()).unwrap();
    let mut bounds = batch_starts(&journal);
    bounds.push(journal.len());
    for batch in bounds.windows(2) {
        let (start, end) = (8 * batch[0], 8 * batch[1]);
        let (number, is_last) = (start + 40..start + 104, end == 8 * journal.len());
        // A number that is a little higher, and still in order, does no harm.
        let is_set = |bit: usize| journal[bit / 8] >> (bit % 8) & 1 == 1;
        let matters = |&bit: &usize| !is_last || !number.contains(&bit) || is_set(bit) || bit >= start + 64;
        data.assert_refused(
            &data.journal(),
            (start..start + 8 * 34).chain(end - 8 * 13..end).filter(matters),
        );
    }
    assert_eq!(data.heights(), (3, Height(3)));
}

/// B8.
#[test]
fn a_wrong_bit_in_a_list_of_tables_has_the_store_refused_and_untouched() {
    let data = Data::with(1);
    let is_list = |file: &PathBuf| file.file_name().unwrap().to_string_lossy().starts_with('v');
    let lists = Vec::from_iter(files_under(&data.path("store/fjall/keyspaces")).into_iter().filter(is_list));
    assert_eq!(lists.len(), 5);
    for list in lists {
        data.assert_refused(&list, (0..8 * fs::read(&list).unwrap().len()).step_by(7));
        data.assert_refused(&list.with_file_name("current"), 0..8 * 24);
    }
}

/// B75. fjall makes room for as many entries as a count says, and panics at a link to a file that is not there.
#[test]
fn a_wrong_bit_in_what_fjall_believes_of_a_table_has_the_store_refused_and_untouched() {
    let data = Data::with(3);
    data.begin_journal();
    let find = |file: &Path, text: &str| {
        fs::read(file).unwrap().windows(text.len()).rposition(|it| it == text.as_bytes()).unwrap()
    };
    let files = ["2/tables", "2/blobs", "4/tables"]
        .map(|it| files_under(&data.path("store/fjall/keyspaces").join(it)).remove(0));
    for file in &files {
        let count = 8 * (find(file, "TOC!") + 4);
        data.assert_refused(file, count + 8..count + 32);
    }
    let place = find(&files[0], "linked_blob_files") - 18;
    let links = 8 * usize::from_le_bytes(*fs::read(&files[0]).unwrap()[place..].first_chunk().unwrap());
    data.assert_refused(&files[0], links..links + 32 + 64);
    assert_eq!(data.heights(), (3, Height(3)));
}

/// B8. fjall's sealed journals are files of 64 MB, so these are cut from a small one.
#[test]
fn writes_that_are_missing_from_the_start_or_the_middle_of_the_journal_are_noticed() {
    for missing in 0..2 {
        let data = Data::with(3);
        let journal = fs::read(data.journal()).unwrap();
        let starts = batch_starts(&journal);
        let parts = [&journal[..starts[3]], &journal[starts[3]..starts[5]], &journal[starts[5]..]];
        let file = |number| data.path(&format!("store/fjall/{number}.jnl"));
        parts.iter().enumerate().for_each(|(number, part)| fs::write(file(number), part).unwrap());
        fs::remove_file(file(missing)).unwrap();
        assert!(matches!(DiskEngine::open(&data.path("store")), Err(StoreError::Damaged(_))));
    }
}

/// B86. The journals are read two or three times at a start, and after the first a read fails at one byte of a write's first item.
/// All but the last are sealed ones that have yet to be flushed. B105: a flush of the second made the first seem flushed too.
#[test]
fn a_read_of_a_journal_that_fails_at_a_start_costs_none_of_its_writes() {
    let cases = [(1, 1), (2, 1), (3, 1), (3, 2)];
    for ((journals, reads), offset) in cases.into_iter().flat_map(|case| (13..17).map(move |it| (case, it))) {
        let data = Data::with(3);
        let journal = fs::read(data.journal()).unwrap();
        let starts = batch_starts(&journal);
        let bounds = [&[0, starts[5], starts[starts.len() - 1]][..journals], &[journal.len()]].concat();
        for (number, part) in bounds.windows(2).enumerate() {
            fs::write(data.path(&format!("store/fjall/{number}.jnl")), &journal[part[0]..part[1]]).unwrap();
        }
        FAILING.lock().unwrap().insert(data.journal(), ((starts[2] + offset) as i64, reads));
        let error = data.open().err();
        FAILING.lock().unwrap().remove(&data.journal());
        assert_eq!(data.heights(), (3, Height(3)), "byte {offset} with {journals} journals");
        assert!(matches!(error, Some(StoreError::Io(_))), "{error:?}");
    }
}

/// B87. Operators remove lock files after a crash, and some tools copy neither those nor empty folders.
#[test]
fn a_store_needs_neither_its_lock_file_nor_its_empty_folders() {
    let data = Data::with(3);
    fs::remove_file(data.path("store/fjall/lock")).unwrap();
    for (tree, name) in (0..5).flat_map(|tree| [(tree, "tables"), (tree, "blobs")]) {
        fs::remove_dir(data.path(&format!("store/fjall/keyspaces/{tree}/{name}"))).ok();
    }
    assert_eq!(data.heights(), (3, Height(3)));
    data.begin_journal();
    assert_eq!(data.heights(), (3, Height(3)));
}

/// B12.
#[test]
fn a_torn_write_that_was_never_confirmed_needs_no_operator_whatever_its_body_holds() {
    for page in 0..4 {
        let data = Data::with(3);
        let imitation = [vec![7; 20_000], fs::read(data.journal()).unwrap()].concat();
        let torn = data.write_unconfirmed(imitation).start + 4_096 * page;
        edit(&data.journal(), |bytes| bytes[torn..torn + 4_096].fill(0));
        assert_eq!(data.heights(), (3, Height(3)));
        data.commit(3..5);
        assert_eq!(data.heights(), (5, Height(5)));
    }
}

/// B12 and B64. The note of one write is synced during the next, so one power cut can lose the first and tear the second.
#[test]
fn nor_does_one_whose_power_cut_also_took_the_note_of_the_write_before() {
    let data = Data::with(3);
    let imitation = [vec![7; 20_000], fs::read(data.journal()).unwrap()].concat();
    let store = data.open().unwrap();
    let note = fs::read(data.path("confirmed")).unwrap();
    write(&store, |batch| data.blocks[3].store(batch)).unwrap();
    drop(store);
    let torn = data.write_unconfirmed(imitation).start;
    fs::write(data.path("confirmed"), note).unwrap();
    edit(&data.journal(), |bytes| bytes[torn..torn + 4_096].fill(0));
    assert!(data.open().unwrap().has_body(&data.blocks[3].header.checkpoint()).unwrap());
}

/// B7 and B12. A sealed journal can go within moments, so no whole batch need come before the last write.
#[test]
fn the_first_write_of_a_journal_is_cut_off_only_if_it_was_never_confirmed() {
    let data = Data::with(3);
    let imitation = [fs::read(data.journal()).unwrap(), vec![7; 20_000]].concat();
    data.begin_journal();
    let torn = data.write_unconfirmed(imitation);
    edit(&data.journal(), |bytes| bytes.truncate(torn.end - 100));
    assert_eq!(data.heights(), (3, Height(3)));

    write(&data.open().unwrap(), |batch| data.blocks[3].store(batch)).unwrap();
    data.assert_refused(&data.journal(), [0, 8, 8 * 200]);
}

/// B7.
#[test]
fn a_store_that_has_gone_back_is_noticed_until_it_has_caught_up() {
    let data = Data::with(2);
    copy(&data.path("store"), &data.path("old"));
    data.commit(2..4);
    // Apart, so that the last write is not a snapshot's.
    data.commit(4..5);
    edit(&data.journal(), |bytes| bytes.truncate(bytes.len() - 50));
    assert_eq!(data.heights(), (4, Height(5)));
    copy(&data.path("old"), &data.path("store"));
    assert_eq!(data.heights(), (2, Height(5)));
    fs::remove_dir_all(data.path("store")).unwrap();
    data.commit(0..1);
    assert_eq!(data.heights(), (1, Height(5)));
    data.commit(1..6);
    assert_eq!(data.heights(), (6, Height(6)));
}

#[test]
fn a_sound_store_starts_whatever_has_become_of_the_note_of_its_writes() {
    let data = Data::with(3);
    let damages: [fn(&Path); 4] = [
        |file| flip(file, 500),
        |file| flip(file, 8 * 4_096 + 500),
        |file| edit(file, |bytes| bytes.fill(0)),
        |file| fs::remove_file(file).unwrap(),
    ];
    for damage in damages {
        damage(&data.path("confirmed"));
        assert_eq!(data.heights(), (3, Height(3)));
    }
}

/// B7. A power cut can leave the sector that was being written unreadable.
#[test]
fn a_page_of_a_guard_that_cannot_be_read_costs_only_that_copy() {
    let data = Data::with(2);
    write(&data.open().unwrap(), |batch| batch.evidence(data.fork(9).into())).unwrap();
    for (name, byte) in ["confirmed", "evidence"].into_iter().flat_map(|name| [(name, 0), (name, 4_096)]) {
        fs::remove_dir_all(data.path("store")).unwrap();
        *UNREADABLE.lock().unwrap() = Some((data.path(name), byte));
        let store = data.open().unwrap();
        assert_eq!((store.confirmed_height(), store.evidence().unwrap()), (Height(2), Some(data.fork(9))));
    }
}

/// B7. A node has run on a new store for a moment, and then a copy of its old one is put back, which has rotted.
#[test]
fn the_note_of_another_store_does_not_let_confirmed_writes_pass_for_torn() {
    let data = Data::with(3);
    fs::rename(data.path("store"), data.path("old")).unwrap();
    data.commit(0..0);
    fs::remove_dir_all(data.path("store")).unwrap();
    fs::rename(data.path("old"), data.path("store")).unwrap();
    data.assert_refused(&data.journal(), [8 * batch_starts(&fs::read(data.journal()).unwrap())[3]]);
}

/// B7.
#[test]
fn evidence_outlasts_the_store_and_a_wrong_bit_and_is_never_dropped_in_silence() {
    let data = Data::with(2);
    let (fork, file) = (data.fork(9), data.path("evidence"));
    let assert_kept = || assert_eq!(data.open().unwrap().evidence().unwrap().as_ref(), Some(&fork));
    write(&data.open().unwrap(), |batch| batch.evidence(fork.clone().into())).unwrap();
    for bit in [500, 8 * 4_096 + 500] {
        fs::remove_dir_all(data.path("store")).unwrap();
        flip(&file, bit);
        assert_kept();
    }
    fs::remove_file(&file).unwrap();
    assert_kept();
    fs::remove_dir_all(data.path("store")).unwrap();
    assert_kept();
    edit(&file, |bytes| bytes.fill(0));
    assert!(matches!(data.open(), Err(StoreError::Evidence(_))));
}

#[test]
fn an_older_file_of_evidence_does_not_hide_what_the_store_holds() {
    let data = Data::with(0);
    let save = |evidence: Evidence| write(&data.open().unwrap(), |it| it.evidence(evidence.into())).unwrap();
    save(Evidence::new(&data.world.chain));
    let older = fs::read(data.path("evidence")).unwrap();
    save(data.fork(9));
    fs::write(data.path("evidence"), older).unwrap();
    assert_eq!(data.open().unwrap().evidence().unwrap(), Some(data.fork(9)));
}
