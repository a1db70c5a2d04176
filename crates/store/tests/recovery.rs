//! A node's store with its guards: what a start makes of rot, torn writes, failed syncs and old copies.

mod common;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use common::{Block, World, content, count, files_in, find, flip, write};
use tessel_protocol::{BodyRef, Evidence, Header, Height, Offence, fixture};
use tessel_store::fs::{Call, Fs};
use tessel_store::{ErasDisk, MemoryFs, Options, Store, StoreError};

const CONFIRMED: &str = "data/confirmed";
const EVIDENCE: &str = "data/evidence";
const STORE: &str = "data/store";
const HEAD_BYTES: usize = 36;
const EIO: i32 = 5;
const HEALING: Options = Options { heals: true, ..Options::SMALL };

/// A node's data folder, with a few blocks in its store.
struct Data {
    world: World,
    blocks: Vec<Block>,
    disk: Arc<MemoryFs>,
}

impl Data {
    fn with(count: usize) -> Self {
        let world = World::new(100);
        let data = Self { blocks: world.blocks(5).take(8).collect(), world, disk: Arc::default() };
        data.commit(0..count);
        data
    }

    /// The last one.
    fn segment(&self) -> PathBuf {
        files_in(&self.disk, "data/store/log").pop().unwrap().0
    }

    fn open(&self) -> Result<Store, StoreError> {
        self.open_with(Options { is_threaded: false, ..Options::default() })
    }

    fn open_with(&self, options: Options) -> Result<Store, StoreError> {
        let chain = &self.world.chain;
        Store::open_on(self.disk.clone(), STORE.as_ref(), chain.id(), Some(("data".as_ref(), chain)), options)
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

    /// Stores a block that is never applied, with any body.
    fn store_body(&self, store: &Store, body: Vec<u8>) -> Result<(), StoreError> {
        let next = &self.blocks[7];
        let size = BodyRef { bytes: body.len() as u32, ..next.header.body };
        let header = Header { body: size, round: next.header.round + 1, ..Header::clone(&next.header) };
        write(store, |batch| batch.block(header.into(), body.into(), next.transfers.clone()))
    }

    /// Runs `work`, and then puts these files back as they were. Those that were not there stay.
    fn undoing(&self, folder: &str, work: impl FnOnce()) {
        let before = self.contents(folder);
        work();
        self.put(before);
    }

    fn contents(&self, folder: &str) -> Vec<(PathBuf, Vec<u8>)> {
        files_in(&self.disk, folder)
            .into_iter()
            .map(|(path, _)| (path.clone(), content(&self.disk, &path)))
            .collect()
    }

    fn put(&self, files: Vec<(PathBuf, Vec<u8>)>) {
        files.into_iter().for_each(|(path, content)| self.disk.edit(&path, |bytes| *bytes = content));
    }

    fn remove_store(&self) {
        self.disk.remove_folder(STORE.as_ref()).unwrap();
    }

    /// Each bit, counted from the file's start, must have the store refused and left as it was.
    fn assert_refused(&self, file: &Path, bits: impl IntoIterator<Item = usize>) {
        let whole = self.contents("data");
        for bit in bits {
            flip(&self.disk, file, bit);
            let error = self.open().err();
            let is_named =
                matches!(&error, Some(StoreError::Damaged(what)) if what.contains(file.to_str().unwrap()));
            assert!(is_named, "bit {bit} of {file:?} gave {error:?}");
            flip(&self.disk, file, bit);
        }
        assert!(self.contents("data") == whole, "a start has changed a store that it refused");
    }

    fn fork(&self, round: u32) -> Evidence {
        let chain = &self.world.chain;
        let [first, second] = [0, 1].map(|branch| fixture::quorum(chain, fixture::finalize(round, branch)));
        Evidence::of(Offence::votes(first, second), chain)
    }

    /// Of the calls that `is_meant` picks, the one with this number fails.
    fn fail(&self, number: usize, is_meant: impl Fn(Call, &Path) -> bool + Send + Sync + 'static) {
        let seen = AtomicUsize::new(0);
        self.disk.set_hook(move |call, path| {
            let fails = is_meant(call, path) && seen.fetch_add(1, Relaxed) == number;
            if fails { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
        });
    }
}

/// Where each frame of a segment has its head and its records.
fn fronts(segment: &[u8]) -> Vec<Range<usize>> {
    let (mut fronts, mut start) = (Vec::new(), 0);
    while start < segment.len() {
        let records = u32::from_le_bytes(*segment[start + 8..].first_chunk().unwrap()) as usize;
        let bodies = u64::from_le_bytes(*segment[start + 20..].first_chunk().unwrap()) as usize;
        fronts.push(start..start + HEAD_BYTES + records);
        start += HEAD_BYTES + records + bodies;
    }
    fronts
}

/// B64. On a slow disk, a second sync in a row costs rounds.
#[test]
fn a_write_waits_for_one_append_and_one_sync_and_its_note_is_synced_meanwhile() {
    let data = Data::with(0);
    let (store, calls) = (data.open_with(Options::default()).unwrap(), Arc::new(Mutex::new(Vec::new())));
    write(&store, |_| ()).unwrap();
    let (me, noted) = (thread::current().id(), Arc::clone(&calls));
    data.disk.set_hook(move |call, path| {
        let call = if let Call::Write(_) = call { Call::Write(0) } else { call };
        noted.lock().unwrap().push((
            thread::current().id() == me,
            call,
            path.with_extension("") == *CONFIRMED,
        ));
        Ok(())
    });
    data.blocks[..4].iter().for_each(|block| write(&store, |batch| block.store(batch)).unwrap());
    let (own, others): (Vec<_>, Vec<_>) =
        calls.lock().unwrap().iter().copied().partition(|(is_own, ..)| *is_own);
    assert_eq!(
        own,
        [(true, Call::Write(0), false), (true, Call::Sync, false), (true, Call::Write(0), true)].repeat(4)
    );
    assert!(others.iter().filter(|&&it| it == (false, Call::Sync, true)).count() >= 3);
}

/// B6. The pages of a failed sync can be read until a reboot, and reach the disk only if they are written again.
#[test]
fn what_is_confirmed_after_a_failed_sync_survives_a_reboot() {
    let mut data = Data::with(2);
    let (store, segment) = (data.open().unwrap(), Arc::new(Mutex::new(PathBuf::new())));
    write(&store, |_| ()).unwrap();
    *segment.lock().unwrap() = data.segment();
    data.fail(0, move |call, path| call == Call::Sync && path == *segment.lock().unwrap());
    assert!(matches!(write(&store, |batch| data.blocks[2].store(batch)), Err(StoreError::Io(_))));
    assert!(matches!(write(&store, |_| ()), Err(StoreError::Io(_))), "no write follows one that failed");

    // The fold would hide the loss, by copying the body.
    let store = data.open().unwrap();
    data.fail(0, |call, path| call == Call::Name && path.starts_with("data/store/eras"));
    write(&store, |batch| data.world.finalize(&data.blocks[2], batch)).unwrap_err();
    data.disk = data.disk.after_power_cut(0).into();
    assert_eq!(data.heights(), (3, Height(3)));
}

/// B7 and B8. The last frame is no exception.
#[test]
fn a_wrong_bit_in_the_head_or_the_records_of_a_confirmed_write_has_the_store_refused_and_untouched() {
    let data = Data::with(3);
    for front in fronts(&content(&data.disk, &data.segment())) {
        let (start, records) = (8 * front.start, 8 * (front.start + HEAD_BYTES));
        data.assert_refused(&data.segment(), (start..records).chain((records..8 * front.end).step_by(7)));
    }
    assert_eq!(data.heights(), (3, Height(3)));
}

/// B7. Then only the frames that follow tell rot from a torn end.
#[test]
fn so_does_one_before_the_last_write_when_the_note_has_gone() {
    let data = Data::with(3);
    data.disk.remove(CONFIRMED.as_ref()).unwrap();
    let fronts = fronts(&content(&data.disk, &data.segment()));
    for front in &fronts[..fronts.len() - 1] {
        data.assert_refused(&data.segment(), (8 * front.start..8 * front.end).step_by(29));
    }
}

/// B8.
#[test]
fn a_wrong_bit_in_the_manifest_is_harmless_and_one_in_each_copy_has_the_store_refused_and_untouched() {
    let (data, manifest) = (Data::with(2), Path::new("data/store/manifest"));
    data.commit(2..5);
    for bit in (0..8 * 8_192).step_by(101) {
        flip(&data.disk, manifest, bit);
        assert_eq!(data.heights(), (5, Height(5)));
        flip(&data.disk, manifest, bit);
    }
    flip(&data.disk, manifest, 8 * 4_096 + 900);
    data.assert_refused(manifest, 0..8 * 600);
    data.disk.remove(manifest).unwrap();
    assert!(matches!(data.open(), Err(StoreError::Damaged(_))));
}

/// B8. These segments are cut from one.
#[test]
fn writes_that_are_missing_from_the_start_or_the_middle_of_the_log_are_noticed() {
    for missing in [Some(0), Some(1), None] {
        let data = Data::with(3);
        let log = content(&data.disk, &data.segment());
        let fronts = fronts(&log);
        let parts =
            [(1, 0..fronts[3].start), (4, fronts[3].start..fronts[5].start), (6, fronts[5].start..log.len())];
        let parts =
            parts.map(|(number, part)| (format!("{STORE}/log/{number:012}").into(), log[part].to_vec()));
        data.put(parts.to_vec());
        match missing {
            Some(missing) => {
                data.disk.remove(&parts[missing].0).unwrap();
                assert!(matches!(data.open(), Err(StoreError::Damaged(_))));
            }
            None => assert_eq!(data.heights(), (3, Height(3))),
        }
    }
}

#[test]
fn a_log_that_ends_in_any_write_gives_a_store_that_starts() {
    let data = Data::with(6);
    let (files, segment) = (data.contents("data"), data.segment());
    let log = content(&data.disk, &segment);
    let ends =
        fronts(&log).into_iter().flat_map(|front| [front.start, front.start + 20, front.end - 1, front.end]);
    let mut applied = Vec::from_iter(ends.map(|end| {
        data.remove_store();
        data.put(files.clone());
        data.disk.edit(&segment, |bytes| bytes.truncate(end));
        let (applied, confirmed) = data.heights();
        data.commit(applied..7);
        assert_eq!((confirmed, data.heights()), (Height(6), (7, Height(7))));
        applied
    }));
    applied.dedup();
    assert_eq!(applied, [0, 1, 2, 3, 4, 5, 6]);
}

/// B86 and B105.
#[test]
fn a_read_that_fails_at_a_start_costs_none_of_the_writes() {
    // The manifest does without either of its halves.
    let is_read = |call, path: &Path| match call {
        Call::Read(_) => path.starts_with(STORE) && !path.ends_with("manifest"),
        _ => call == Call::Open && path.starts_with(STORE),
    };
    let data = Data::with(2);
    data.commit(2..3);
    let reads = count(&data.disk, move |call, path| is_read(call, path).into());
    data.open().unwrap();
    for number in 0..reads.load(Relaxed) {
        data.fail(number, is_read);
        let error = data.open_with(HEALING).err();
        assert!(matches!(error, Some(StoreError::Io(_))), "read {number} gave {error:?}");
        assert_eq!(data.heights(), (3, Height(3)));
    }
}

/// B12. The body holds the frames of another store, which has come further.
#[test]
fn a_torn_write_that_was_never_confirmed_needs_no_operator_whatever_its_body_holds() {
    let other = Data::with(8);
    for page in 0..4 {
        let data = Data::with(3);
        let own = content(&data.disk, &data.segment());
        let imitation = [vec![7; 20_000], own, content(&other.disk, &other.segment())].concat();
        let store = data.open().unwrap();
        data.undoing(CONFIRMED, || data.store_body(&store, imitation).unwrap());
        data.disk.edit(&data.segment(), |bytes| bytes[4_096 * page..][..4_096].fill(0));
        assert_eq!(data.heights(), (3, Height(3)));
        assert_eq!(data.open().unwrap().stored_after(data.blocks[2].header.round).unwrap(), []);
        data.commit(3..5);
        assert_eq!(data.heights(), (5, Height(5)));
    }
}

/// B12 and B64. The note of one write is synced during the next, so one power cut can lose the first and tear the second.
#[test]
fn nor_does_one_whose_power_cut_also_took_the_note_of_the_write_before() {
    let data = Data::with(3);
    let imitation = [vec![7; 20_000], content(&data.disk, &data.segment())].concat();
    let store = data.open().unwrap();
    data.undoing(CONFIRMED, || {
        write(&store, |batch| data.blocks[3].store(batch)).unwrap();
        data.store_body(&store, imitation).unwrap();
    });
    let torn = fronts(&content(&data.disk, &data.segment()))[1].start;
    data.disk.edit(&data.segment(), |bytes| bytes[torn..torn + 4_096].fill(0));
    assert!(data.open().unwrap().has_body(&data.blocks[3].header.checkpoint()).unwrap());
}

/// B7 and B12. No whole frame need come before the last write.
#[test]
fn the_first_write_of_a_segment_is_ignored_only_if_it_was_never_confirmed() {
    let data = Data::with(3);
    let store = data.open().unwrap();
    data.undoing("data", || data.store_body(&store, vec![7; 20_000]).unwrap());
    flip(&data.disk, &data.segment(), 8 * 200);
    assert_eq!(data.heights(), (3, Height(3)));

    write(&data.open().unwrap(), |batch| data.blocks[3].store(batch)).unwrap();
    data.assert_refused(&data.segment(), [0, 8, 8 * 200]);
}

/// A vote may have promised the body, so its loss must not pass for a write that never happened.
#[test]
fn rot_in_the_body_of_the_last_confirmed_write_is_damage_when_it_is_read() {
    let data = Data::with(3);
    write(&data.open().unwrap(), |batch| data.blocks[3].store(batch)).unwrap();
    let (path, at) = find(&data.disk, &data.blocks[3].body);
    flip(&data.disk, &path, 8 * at);
    let read = data.open().unwrap().body(&data.blocks[3].header.checkpoint());
    assert!(matches!(read, Err(StoreError::Damaged(_))), "{read:?}");

    // A node stops once, and then fetches the block.
    data.open_with(HEALING).unwrap().body(&data.blocks[3].header.checkpoint()).unwrap_err();
    assert_eq!(data.open().unwrap().stored_after(data.blocks[2].header.round).unwrap(), []);
    data.commit(3..5);
    assert_eq!(data.heights(), (5, Height(5)));
}

#[test]
fn a_node_does_not_go_back_for_a_snapshot_or_a_body_that_only_failed_to_be_read() {
    let data = Data::with(6);
    for (folder, is_once) in
        [("data/store/snapshots", false), ("data/store/log", false), ("data/store/log", true)]
    {
        let store = data.open_with(HEALING).unwrap();
        data.disk.set_hook(move |call, path| match call {
            Call::Read(_) if path.starts_with(folder) => Err(io::Error::from_raw_os_error(EIO)),
            _ => Ok(()),
        });
        if is_once {
            data.fail(0, move |call, path| call == Call::Open && path.starts_with(folder));
        }
        match data.world.load(&store) {
            Ok(state) => assert!(is_once && state.summary() == data.blocks[5].state.summary()),
            Err(error) => assert!(!is_once && matches!(error, StoreError::Io(_))),
        }
        data.disk.set_hook(|_, _| Ok(()));
        assert_eq!(data.heights(), (6, Height(6)));
    }
}

#[test]
fn nor_does_it_drop_a_block_that_a_fold_moves_just_as_a_start_checks_it() {
    let data = Data::with(0);
    write(&data.open().unwrap(), |batch| data.blocks[0].store(batch)).unwrap();
    let store = data.open_with(HEALING).unwrap();
    let meanwhile = Mutex::new(Some(store.clone()));
    data.disk.set_hook(move |_, _| {
        let taken = meanwhile.lock().unwrap().take();
        taken.map_or(Ok(()), |store| write(&store, |_| ()).map_err(io::Error::other))
    });
    data.world.load(&store).unwrap();
    assert_eq!(files_in(&data.disk, "data/store/eras").len(), 1);
    assert!(store.has_body(&data.blocks[0].header.checkpoint()).unwrap());
}

#[test]
fn a_new_store_whose_first_start_failed_at_any_sync_survives_a_power_cut_after_its_second() {
    for (sync, seed) in (0..8).flat_map(|sync| (0..8).map(move |seed| (sync, seed))) {
        let mut data = Data { disk: Arc::default(), ..Data::with(0) };
        data.fail(sync, |call, _| call == Call::Sync);
        data.open().err().unwrap();
        data.commit(0..1);
        data.disk = data.disk.after_power_cut(seed).into();
        assert_eq!(data.heights(), (1, Height(1)));
    }
}

/// B7.
#[test]
fn a_store_that_has_gone_back_is_noticed_until_it_has_caught_up() {
    let data = Data::with(2);
    let old = data.contents(STORE);
    data.commit(2..5);
    data.disk.edit(&data.segment(), |bytes| bytes.truncate(bytes.len() - 50));
    assert_eq!(data.heights(), (4, Height(5)));
    data.remove_store();
    data.put(old);
    assert_eq!(data.heights(), (2, Height(5)));
    data.remove_store();
    data.commit(0..1);
    assert_eq!(data.heights(), (1, Height(5)));
    data.commit(1..6);
    assert_eq!(data.heights(), (6, Height(6)));
}

/// The copy's files replace those of their names, and the later ones stay.
#[test]
fn an_old_copy_put_over_a_store_gives_all_that_was_confirmed_or_an_error() {
    let data = Data::with(2);
    data.undoing(STORE, || data.commit(2..5));
    assert_eq!(data.heights(), (5, Height(5)));
    data.undoing(STORE, || (5..8).for_each(|height| data.commit(height..height + 1)));
    assert!(matches!(data.open(), Err(StoreError::Damaged(_))));
}

#[test]
fn a_sound_store_starts_whatever_has_become_of_the_note_of_its_writes() {
    let data = Data::with(3);
    let damages: [fn(&MemoryFs, &Path); 4] = [
        |disk, file| flip(disk, file, 500),
        |disk, file| flip(disk, file, 8 * 4_096 + 500),
        |disk, file| disk.edit(file, |bytes| bytes.fill(0)),
        |disk, file| disk.remove(file).unwrap(),
    ];
    for damage in damages {
        damage(&data.disk, CONFIRMED.as_ref());
        assert_eq!(data.heights(), (3, Height(3)));
    }
}

/// B7. A power cut can leave the sector that was being written unreadable.
#[test]
fn a_page_of_a_guard_that_cannot_be_read_costs_only_that_copy() {
    let data = Data::with(2);
    write(&data.open().unwrap(), |batch| batch.evidence(data.fork(9).into())).unwrap();
    for (name, half) in [CONFIRMED, EVIDENCE].into_iter().flat_map(|name| [(name, 0), (name, 1)]) {
        data.remove_store();
        data.fail(half, move |call, path| matches!(call, Call::Read(_)) && path == name);
        let store = data.open().unwrap();
        assert_eq!((store.confirmed_height(), store.evidence().unwrap()), (Height(2), Some(data.fork(9))));
    }
}

/// B7. A node has run on a new store for a moment, and then a copy of its old one is put back, which has rotted.
#[test]
fn the_note_of_another_store_does_not_let_confirmed_writes_pass_for_torn() {
    let data = Data::with(3);
    let old = data.contents(STORE);
    data.remove_store();
    data.commit(0..0);
    data.put(old);
    data.assert_refused(&data.segment(), [8 * fronts(&content(&data.disk, &data.segment()))[3].start]);
}

/// B7.
#[test]
fn evidence_outlasts_the_store_and_a_wrong_bit_and_is_never_dropped_in_silence() {
    let data = Data::with(2);
    let (fork, file) = (data.fork(9), Path::new(EVIDENCE));
    let assert_kept = || assert_eq!(data.open().unwrap().evidence().unwrap().as_ref(), Some(&fork));
    write(&data.open().unwrap(), |batch| batch.evidence(fork.clone().into())).unwrap();
    for bit in [500, 8 * 4_096 + 500] {
        data.remove_store();
        flip(&data.disk, file, bit);
        assert_kept();
    }
    data.disk.remove(file).unwrap();
    assert_kept();
    data.remove_store();
    assert_kept();
    data.disk.edit(file, |bytes| bytes.fill(0));
    assert!(matches!(data.open(), Err(StoreError::Evidence(_))));
}

/// B241.
#[test]
fn evidence_of_a_later_epoch_keeps_its_handovers_when_the_store_is_lost() {
    let data = Data::with(0);
    let (chain, mut block) = (&data.world.chain, data.world.block(None, 1, 0));
    let handover = fixture::handover(chain, Header::clone(&block.header), chain.next_terms(), 0);
    block.header = handover.finality.header.clone().into();
    let (store, evidence) = (data.open().unwrap(), Evidence::new(&chain.after(&handover).unwrap()));
    write(&store, |batch| {
        block.store(batch);
        data.world.finalize(&block, batch);
        batch.handover(handover.clone().into());
    })
    .unwrap();
    write(&store, |batch| batch.evidence(evidence.into())).unwrap();
    drop(store);
    for _ in 0..2 {
        data.remove_store();
        assert_eq!(Vec::from_iter(data.open().unwrap().handovers_to_show(0)), [handover.clone().into()]);
    }
}

impl Data {
    /// Closes the first epoch, has a case for each of these epochs, and starts again, which saves the handover beside them.
    fn with_cases_of(epochs: &[u32]) -> (Self, Vec<Evidence>) {
        let data = Self::with(0);
        let (chain, mut block) = (&data.world.chain, data.world.block(None, 1, 0));
        let handover = fixture::handover(chain, Header::clone(&block.header), chain.next_terms(), 0);
        block.header = handover.finality.header.clone().into();
        let (store, next) = (data.open().unwrap(), chain.after(&handover).unwrap());
        write(&store, |batch| {
            block.store(batch);
            data.world.finalize(&block, batch);
            batch.handover(handover.clone().into());
        })
        .unwrap();
        let cases = Vec::from_iter(epochs.iter().map(|&it| Evidence::new(&next.in_epoch(it).unwrap())));
        cases.iter().for_each(|it| write(&store, |batch| batch.evidence(it.clone().into())).unwrap());
        drop(store);
        data.open().unwrap();
        (data, cases)
    }

    /// Puts in a store that gives up every block.
    fn rewind(&self) {
        let (chain, options) = (&self.world.chain, Options { is_threaded: false, ..Options::default() });
        let new = Store::open_on(self.disk.clone(), "new".as_ref(), chain.id(), None, options).unwrap();
        new.give_up_after(Height(0), &self.open().unwrap(), "data".as_ref(), chain).unwrap();
        self.remove_store();
        self.disk.remove(CONFIRMED.as_ref()).unwrap();
        self.open_without_guards();
        let note = content(&self.disk, "new/given-up".as_ref());
        self.put(vec![("data/store/given-up".into(), note)]);
    }

    fn open_without_guards(&self) -> Store {
        let options = Options { is_threaded: false, ..Options::default() };
        Store::open_on(self.disk.clone(), STORE.as_ref(), self.world.chain.id(), None, options).unwrap()
    }
}

#[test]
fn b2250_evidence_that_proves_no_fork_brings_back_no_later_handover() {
    let (data, cases) = Data::with_cases_of(&[0]);
    data.remove_store();
    let store = data.open().unwrap();
    assert_eq!((store.handovers_to_show(0).count(), store.evidence().unwrap().as_ref()), (0, cases.first()));
}

#[test]
fn b2250_a_rewind_sets_aside_the_evidence_of_an_epoch_that_it_gives_up() {
    for epochs in [&[0, 1][..], &[1]] {
        let (data, cases) = Data::with_cases_of(epochs);
        let whole = content(&data.disk, EVIDENCE.as_ref());
        data.rewind();
        for _ in 0..2 {
            let store = data.open().unwrap();
            assert_eq!(store.handovers_to_show(0).count(), 0);
            assert!(store.cases().iter().map(|it| &**it).eq(&cases[..cases.len() - 1]));
            drop(store);
            data.remove_store();
        }
        assert!(data.contents("data").iter().any(|(_, content)| *content == whole), "evidence is lost");
    }
}

#[test]
fn b2250_a_rewind_gives_up_no_halt() {
    let (data, _) = Data::with_cases_of(&[]);
    write(&data.open().unwrap(), |batch| batch.evidence(data.fork(9).into())).unwrap();
    data.rewind();
    let store = data.open().unwrap();
    assert_eq!((store.handovers_to_show(0).count(), store.evidence().unwrap()), (1, Some(data.fork(9))));
}

#[test]
fn an_older_file_of_evidence_does_not_hide_what_the_store_holds() {
    let data = Data::with(0);
    let save = |evidence: Evidence| write(&data.open().unwrap(), |it| it.evidence(evidence.into())).unwrap();
    save(Evidence::new(&data.world.chain));
    data.undoing(EVIDENCE, || save(data.fork(9)));
    assert_eq!(data.open().unwrap().evidence().unwrap(), Some(data.fork(9)));
}

impl Data {
    /// Each call that `is_meant` picks fails, as on a bad sector.
    fn fail_always(&self, is_meant: impl Fn(Call, &Path) -> bool + Send + Sync + 'static) {
        let error = || Err(io::Error::from_raw_os_error(EIO));
        self.disk.set_hook(move |call, path| if is_meant(call, path) { error() } else { Ok(()) });
    }
}

#[test]
fn b762_a_snapshot_that_cannot_be_read_gives_way_to_the_older_one() {
    let data = Data::with(8);
    let newest = files_in(&data.disk, "data/store/snapshots").pop().unwrap().0;
    data.fail_always(move |call, path| matches!(call, Call::Read(_)) && path == newest);
    assert_eq!(data.heights(), (8, Height(8)));
}

#[test]
fn b762_a_body_that_cannot_be_read_holds_up_no_fold_and_counts_as_lost() {
    let data = Data::with(8);
    let (store, segment, length) = (data.open().unwrap(), data.segment(), data.blocks[0].body.len());
    data.fail_always(move |call, path| match call {
        Call::Link => path.starts_with("data/store/eras"),
        _ => call == Call::Read(length) && path == segment,
    });
    write(&store, |_| ()).unwrap();
    assert!(!store.reads_back(Height(1)).unwrap() && store.lost().contains(&Height(1)));
    assert_eq!(files_in(&data.disk, "data/store/damaged").len(), 1);
}

#[test]
fn b762_a_pack_that_cannot_be_mended_in_place_is_written_anew() {
    let data = Data::with(3);
    write(&data.open().unwrap(), |_| ()).unwrap();
    let (pack, whole) = data.contents("data/store/headers").remove(0);
    flip(&data.disk, &pack, 100);
    let bad = pack.clone();
    data.fail_always(move |call, path| matches!(call, Call::Write(_)) && path == bad);
    let store = data.open().unwrap();
    store.final_header(Height(1)).unwrap().unwrap();
    // A write that fails here has written its first half.
    flip(&data.disk, &pack, 100);
    write(&store, |_| ()).unwrap();
    assert!(content(&data.disk, &pack) == whole);
}

#[test]
fn b764_a_segment_is_set_aside_even_if_an_earlier_healing_has_linked_it_there() {
    let data = Data::with(3);
    let (broken, later) = (data.segment(), Path::new("data/store/log/000000000007"));
    data.disk.create(later).unwrap();
    data.disk.link(later, "data/store/damaged/000000000007".as_ref()).unwrap();
    flip(&data.disk, &broken, 8 * fronts(&content(&data.disk, &broken))[2].start);
    data.open_with(HEALING).unwrap();
    assert!(data.disk.open(later).is_err());
}

#[test]
fn b252_a_store_goes_back_before_a_lost_pack_from_after_its_last_state_and_keeps_the_older_bodies() {
    for (pack, is_deleted) in [1, 2].into_iter().flat_map(|pack| [(pack, true), (pack, false)]) {
        let mut data = Data { blocks: Vec::new(), ..Data::with(0) };
        for round in (1..=9).chain(4_100..4_104).chain(8_200..8_202) {
            data.blocks.push(data.world.block(data.blocks.last(), round, 5));
        }
        data.commit(0..15);
        write(&data.open().unwrap(), |_| ()).unwrap();
        let path = files_in(&data.disk, "data/store/headers").remove(pack).0;
        match is_deleted {
            true => data.disk.remove(&path).unwrap(),
            false => data.disk.edit(&path, |bytes| bytes.fill(0)),
        }
        let start = |has_upstreams| {
            data.open_with(Options { has_upstreams, ..HEALING }).and_then(|store| data.world.load(&store))
        };
        assert!(start(false).is_err() && start(false).is_err());
        start(true).unwrap();
        let applied = [9, 13][pack - 1];
        assert_eq!(data.heights(), (applied, Height(15)));
        data.commit(applied..15);
        assert_eq!(data.heights(), (15, Height(15)));
        assert_eq!(data.open().unwrap().history_start().unwrap(), Height(7));
    }
}

#[test]
fn b253_a_store_starts_and_folds_its_log_while_its_disk_of_eras_hangs() {
    let data =
        Data { blocks: World::new(100).blocks(5).take(39).collect(), disk: Arc::default(), ..Data::with(0) };
    let far = Options { eras_disk: ErasDisk::Other, is_threaded: true, ..HEALING };
    let commit = |store: &Store, blocks: Range<usize>| {
        data.blocks[blocks].iter().for_each(|block| data.world.commit(store, block, 99).unwrap())
    };
    let unthreaded = || data.open_with(Options { is_threaded: false, ..far }).unwrap();
    commit(&unthreaded(), 0..18);
    write(&unthreaded(), |_| ()).unwrap();

    let gate = Arc::new(std::sync::RwLock::new(()));
    let (closed, passed) = (gate.write().unwrap(), Arc::clone(&gate));
    data.disk.set_hook(move |_, path| {
        drop(path.starts_with("data/store/eras").then(|| passed.read()));
        Ok(())
    });
    let store = data.open_with(Options { longest_read: Some(Duration::from_millis(50)), ..far }).unwrap();
    assert_eq!(data.world.load(&store).unwrap().summary(), data.blocks[17].state.summary());
    commit(&store, 18..39);
    let mut tries = std::iter::repeat_with(|| thread::sleep(Duration::from_millis(10))).take(30_000);
    assert!(tries.any(|()| files_in(&data.disk, "data/store/log").len() == 1));
    assert!(matches!(store.reads_back(Height(1)), Err(StoreError::Hung(_))));

    drop(closed);
    let is_moved = || files_in(&data.disk, "data/store/outgoing").len() <= 3 && store.check_eras().is_ok();
    assert!(tries.any(|()| write(&store, |_| ()).is_ok() && is_moved()));
    drop(store);
    assert_eq!(data.heights(), (39, Height(39)));
    assert_eq!(data.open().unwrap().history_start().unwrap(), Height(1));
}

#[test]
fn a_power_cut_at_any_call_costs_no_body_on_its_way_to_the_disk_of_eras() {
    let mut data =
        Data { blocks: World::new(100).blocks(5).take(18).collect(), disk: Arc::default(), ..Data::with(0) };
    let (frames, far) = (common::film(&data.disk), Options { eras_disk: ErasDisk::Other, ..HEALING });
    let go_on = |data: &Data| {
        let store = data.open_with(far).unwrap();
        let applied = data.world.audit(&store, &data.blocks).unwrap();
        data.blocks[applied..].iter().for_each(|block| data.world.commit(&store, block, 99).unwrap());
        assert!((1..=18).all(|height| store.reads_back(Height(height)).unwrap()));
    };
    go_on(&data);
    assert!(!files_in(&data.disk, "data/store/eras").is_empty());
    let frames = std::mem::take(&mut *frames.lock().unwrap());
    for (seed, frame) in (0..).zip(frames) {
        data.disk = frame.after_power_cut(seed).into();
        go_on(&data);
    }
}

#[test]
fn b932_reads_that_fail_on_the_way_to_the_disk_of_eras_cost_no_body() {
    let blocks = World::new(100).blocks(5).take(18).collect();
    let data = Data { blocks, disk: Arc::default(), ..Data::with(0) };
    let store = data.open_with(Options { eras_disk: ErasDisk::Other, ..HEALING }).unwrap();
    let commit = |blocks: &[Block]| blocks.iter().for_each(|it| data.world.commit(&store, it, 99).unwrap());
    data.fail_always(|call, path| matches!(call, Call::Read(_)) && path.starts_with("data/store/outgoing"));
    commit(&data.blocks[..7]);
    data.disk.set_hook(|_, _| Ok(()));
    commit(&data.blocks[7..]);
    assert!((1..=18).all(|height| store.reads_back(Height(height)).unwrap()));
}

#[test]
fn a_start_fails_on_a_disk_of_eras_that_fails() {
    let data = Data::with(3);
    data.fail_always(|_, path| path.starts_with("data/store/eras"));
    for eras_disk in [ErasDisk::Same, ErasDisk::Other] {
        assert!(data.open_with(Options { eras_disk, ..HEALING }).is_err());
    }
}

#[test]
fn five_starts_whose_reads_fail_lose_nothing() {
    for folder in ["log", "eras", "snapshots", "headers"].map(|name| Path::new(STORE).join(name)) {
        let data = Data::with(6);
        data.commit(6..7);
        data.fail_always(move |call, path| matches!(call, Call::Read(_)) && path.starts_with(&folder));
        assert!((0..5).all(|_| data.open_with(HEALING).and_then(|store| data.world.load(&store)).is_err()));
        data.disk.set_hook(|_, _| Ok(()));
        assert_eq!(data.heights(), (7, Height(7)));
    }
}
