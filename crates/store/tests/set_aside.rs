//! Bodies come back from what the store has set aside or left behind.

mod common;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use common::{Block, World, content, files_in, find, flip, write};
use tessel_ledger::Transfers;
use tessel_protocol::{Header, Height};
use tessel_store::fs::{Call, Draft, Fs};
use tessel_store::{ErasDisk, FORMER_ERAS, Heights, MemoryFs, Options, Search, Searcher, Store};

const TIP: u32 = 72;
const OPTIONS: Options = Options { heals: true, era_blocks: 32, ..Options::SMALL };

#[derive(Clone)]
struct Node {
    world: Arc<World>,
    blocks: Vec<Block>,
    disk: Arc<MemoryFs>,
}

impl Searcher for Node {
    fn check(&self, header: &Arc<Header>, record: Bytes) -> Option<(Bytes, Arc<Transfers>)> {
        let Block { body, transfers, .. } = self.block(header.height.0);
        (record == [&body[..], &transfers.nonces()].concat()).then(|| (body.clone(), transfers.clone()))
    }

    fn is_stopped(&self) -> bool {
        false
    }
}

impl Node {
    /// It holds only so many of the last bodies, and its log is folded. Every tenth block is empty.
    fn keeping(keep: u32) -> Self {
        let (world, mut blocks) = (World::new(100), Vec::new());
        for height in 1..=TIP {
            blocks.push(world.block(blocks.last(), 2 * height, if height % 10 == 0 { 0 } else { 2 }));
        }
        let node = Self { world: world.into(), blocks, disk: Arc::default() };
        let store = node.open();
        node.blocks.iter().for_each(|block| node.world.commit(&store, block, keep).unwrap());
        drop(store);
        write(&node.open(), |_| ()).unwrap();
        node
    }

    fn copy(&self) -> Self {
        Self { disk: MemoryFs::clone(&self.disk).into(), ..self.clone() }
    }

    fn block(&self, height: u32) -> &Block {
        &self.blocks[height as usize - 1]
    }

    fn open(&self) -> Store {
        self.open_with(OPTIONS)
    }

    fn open_with(&self, options: Options) -> Store {
        let (chain, disk) = (&self.world.chain, self.disk.clone());
        Store::open_on(disk, "data/store".as_ref(), chain.id(), Some(("data".as_ref(), chain)), options)
            .unwrap()
    }

    /// Writes each list of old bodies as a frame of a new segment. Returns that, and where each frame is.
    fn fetch(&self, frames: &[&[u32]]) -> (PathBuf, Vec<Range<usize>>) {
        let (store, mut ends) = (self.open(), vec![0]);
        let last = || files_in(&self.disk, "data/store/log").pop().unwrap();
        for heights in frames {
            let blocks = heights.iter().map(|&height| self.block(height).clone());
            write(&store, |batch| blocks.for_each(|it| batch.recover(it.header, it.body, it.transfers)))
                .unwrap();
            ends.push(last().1 as usize);
        }
        (last().0, ends.windows(2).map(|pair| pair[0]..pair[1]).collect())
    }

    /// Which of the first two eras' bodies it has after a search and a restart.
    fn search(&self) -> Vec<u32> {
        let store = self.open();
        _ = sound(&store);
        Search::begin(&store).step(&store, &old(), self);
        assert_eq!(store.unsearched(&store.lost()), Heights::new());
        drop(store);
        sound(&self.open())
    }

    fn fail(&self, is_bad: impl Fn(Call, &Path) -> bool + Send + Sync + 'static) {
        self.disk.set_hook(
            move |call, path| if is_bad(call, path) { Err(io::Error::from_raw_os_error(5)) } else { Ok(()) },
        );
    }

    /// Leaves a copy of the eras in this folder, and zeros in the place of one body in the store.
    fn move_badly(&self, folder: &str, height: u32) {
        let (spoilt, at) = find(&self.disk, &self.block(height).body);
        for (path, _) in files_in(&self.disk, "data/store/eras") {
            self.put(
                &Path::new(folder).join(path.strip_prefix("data/store/eras").unwrap()),
                content(&self.disk, &path),
            );
        }
        self.disk.edit(&spoilt, |bytes| bytes[at..at + 50].fill(0));
    }

    fn put(&self, path: &Path, bytes: Vec<u8>) {
        self.disk.create_folder(path.parent().unwrap()).unwrap();
        Draft::replace(&*self.disk, path, bytes.into()).unwrap();
    }
}

/// No link can be made in this folder, and no body of this length can be read in the log.
fn failing_fold(unlinked: &'static str, length: usize) -> impl Fn(Call, &Path) -> io::Result<()> {
    move |call, path| {
        let is_bad = match call {
            Call::Link => path.starts_with(unlinked),
            _ => call == Call::Read(length) && path.starts_with("data/store/log"),
        };
        if is_bad { Err(io::Error::from_raw_os_error(5)) } else { Ok(()) }
    }
}

fn old() -> Heights {
    [Height(1)..Height(65)].into()
}

fn sound(store: &Store) -> Vec<u32> {
    (1..=64).filter(|&height| store.reads_back(Height(height)).unwrap()).collect()
}

/// An empty block needs no copy, so more of those may come back.
fn filled(heights: Vec<u32>) -> Vec<u32> {
    heights.into_iter().filter(|height| height % 10 != 0).collect()
}

#[test]
fn b957_rot_in_the_log_costs_none_of_the_old_bodies_that_were_written_after_it() {
    let node = Node::keeping(6);
    let (segment, _) = node.fetch(&[&[], &[1, 2], &[41, 40]]);
    flip(&node.disk, &segment, 0);
    assert_eq!(sound(&node.open()), [0; 0]);
    assert_eq!(node.search(), [1, 2, 40, 41]);
}

#[test]
fn b957_a_wrong_bit_before_the_bodies_of_a_frame_costs_none_of_them() {
    let whole = Node::keeping(6);
    let (segment, frames) = whole.fetch(&[&[3], &[25, 26, 28], &[61]]);
    let (_, bodies) = find(&whole.disk, &whole.block(25).body);
    for byte in frames[1].start..bodies {
        let node = whole.copy();
        flip(&node.disk, &segment, 8 * byte + byte % 8);
        assert_eq!(filled(node.search()), [3, 25, 26, 28, 61], "byte {byte}");
    }
}

#[test]
fn b957_nor_does_the_loss_of_all_that_describes_them_if_few_others_are_sought() {
    let node = Node::keeping(6);
    let others = Vec::from_iter((1..=64).filter(|height| ![29, 55, 58].contains(height)));
    let (segment, frames) = node.fetch(&[&[58, 29, 55], &others]);
    let (_, bodies) = find(&node.disk, &node.block(58).body);
    node.disk.edit(&segment, |bytes| bytes[frames[0].start..bodies].fill(0));
    assert_eq!(node.search(), Vec::from_iter(1..=64));
}

/// What comes back of an era that is otherwise nowhere. In the place of all that describes two late bodies, there are so many
/// copies of a spoilt one, an early one, and zeros.
fn found_after(spoilt: usize) -> Vec<u32> {
    let node = Node::keeping(6);
    let (segment, frames) = node.fetch(&[&[58, 59], &[1]]);
    let (_, bodies) = find(&node.disk, &node.block(58).body);
    let (mut wrong, early) = (node.block(58).body.to_vec(), node.block(33));
    *wrong.last_mut().unwrap() ^= 1;
    let junk = [&wrong.repeat(spoilt)[..], &early.body, &early.transfers.nonces(), &[0; 140]].concat();
    node.disk.edit(&segment, |bytes| drop(bytes.splice(frames[0].start..bodies, junk)));
    filled(node.search())
}

#[test]
fn b1066_nor_if_many_earlier_blocks_of_their_era_are_nowhere() {
    assert_eq!([0, 100].map(found_after), [[1, 33, 58, 59]; 2]);
}

/// Those could be the rest of a large body whose start was lost too.
#[test]
fn known_b1066_they_are_missed_behind_very_many_transfers_that_fit_their_headers() {
    assert_eq!(found_after(6_000), [1, 33], "B1066 seems to be mended");
}

/// The log uses a segment's number again, and some file systems have no links.
#[test]
fn b1070_a_second_rot_before_any_search_replaces_nothing_and_is_kept_too() {
    for (rotten, has_links) in [(0, true), (1, true), (0, false), (1, false)] {
        let node = Node::keeping(6);
        node.fail(move |call, _| call == Call::Link && !has_links);
        for height in [1, 2, 3] {
            let (segment, frames) = node.fetch(&[&[], &[], &[height]]);
            flip(&node.disk, &segment, 8 * frames[rotten].start);
            (0..3).for_each(|_| drop(node.open()));
        }
        write(&node.open(), |_| ()).unwrap();
        assert_eq!(files_in(&node.disk, "data/store/damaged").len(), 3);
        assert_eq!(filled(node.search()), [1, 2, 3]);
    }
}

#[test]
fn b1071_a_read_that_fails_during_a_fold_costs_no_body_where_no_link_reaches_the_eras() {
    for unlinked in ["data/store/eras", ""] {
        let node = Node::keeping(6);
        node.fetch(&[&[1]]);
        let (store, length) = (node.open(), node.block(1).body.len());
        node.disk.set_hook(failing_fold(unlinked, length));
        write(&store, |_| ()).unwrap();
        assert_eq!(sound(&store), [0; 0]);
        drop(store);
        node.fail(|_, _| false);
        assert_eq!(filled(node.search()), [1]);
    }
}

#[test]
fn b1058_a_body_that_a_move_copied_as_zeros_comes_back_once_the_old_folder_can_be_read() {
    for (folder, is_noted) in [("data/store.eras-1f", false), ("data/store/old-disk", true)] {
        let node = Node::keeping(TIP);
        node.move_badly(folder, 37);
        if is_noted {
            node.put(format!("data/store/eras/{FORMER_ERAS}1").as_ref(), b"old-disk".into());
        }
        let store = node.open();
        let mut search = Search::begin(&store);
        node.fail(move |call, path| matches!(call, Call::Read(_)) && path.starts_with(folder));
        assert_eq!(sound(&store).len(), 63);
        search.step(&store, &old(), &node);
        assert_eq!(sound(&store).len(), 63);
        node.fail(|_, _| false);
        search.step(&store, &old(), &node);
        assert_eq!(sound(&store).len(), 64);
    }
}

#[test]
fn b1072_a_body_that_was_written_twice_comes_back_from_the_first_copy() {
    let node = Node::keeping(TIP);
    let (segment, frames) = node.fetch(&[&[37]]);
    flip(&node.disk, &segment, 8 * frames[0].end - 80);
    write(&node.open(), |_| ()).unwrap();
    assert_eq!(sound(&node.open()).len(), 63);
    assert_eq!(node.search().len(), 64);
}

#[test]
fn a_search_writes_nothing_again_that_only_could_not_be_read_for_a_while() {
    let node = Node::keeping(TIP);
    let store = node.open();
    node.fail(|call, path| matches!(call, Call::Read(_)) && path.starts_with("data/store/eras"));
    assert_eq!(filled(sound(&store)), [0; 0]);
    node.fail(|_, _| false);
    let before = files_in(&node.disk, "data/store");
    Search::begin(&store).step(&store, &old(), &node);
    assert_eq!(files_in(&node.disk, "data/store"), before);
}

/// The body that a start goes back behind, as the node then reads it.
fn regained(node: &Node, height: u32) -> Option<Bytes> {
    let store = node.open();
    node.world.load(&store).unwrap();
    assert_eq!(store.applied().unwrap().unwrap().height, Height(height - 1));
    store.once_held_body(&node.block(height).header).ok().flatten()
}

fn past_a_snapshot() -> Node {
    let mut node = Node::keeping(TIP);
    node.blocks.push(node.world.block(node.blocks.last(), 2 * TIP + 2, 2));
    node.world.commit(&node.open(), node.block(TIP + 1), TIP).unwrap();
    node
}

#[test]
fn b1058_a_body_since_the_newest_snapshot_is_read_from_the_old_folder_once_that_works() {
    for (folder, is_noted) in [("data/store.eras-1f", false), ("data/store/old-disk", true)] {
        let node = past_a_snapshot();
        write(&node.open(), |_| ()).unwrap();
        node.move_badly(folder, TIP + 1);
        if is_noted {
            node.put(format!("data/store/eras/{FORMER_ERAS}1").as_ref(), b"old-disk".into());
        }
        node.fail(move |call, path| matches!(call, Call::Read(_)) && path.starts_with(folder));
        assert_eq!(regained(&node, TIP + 1), None);
        node.fail(|_, _| false);
        assert_eq!(regained(&node, TIP + 1).as_ref(), Some(&node.block(TIP + 1).body));
    }
}

#[test]
fn b1058_so_is_one_that_a_fold_copied_as_zeros() {
    for unlinked in ["data/store/eras", ""] {
        let node = past_a_snapshot();
        let (store, body) = (node.open(), &node.block(TIP + 1).body);
        node.disk.set_hook(failing_fold(unlinked, body.len()));
        write(&store, |_| ()).unwrap();
        drop(store);
        node.fail(|_, _| false);
        assert_eq!(regained(&node, TIP + 1).as_ref(), Some(body));
    }
}

/// If the read never works, only the segment itself has the body, and a power cut may tear its renaming.
#[test]
fn b1066_no_crash_in_a_fold_drops_a_body_that_could_not_be_read_where_there_are_no_links() {
    for (is_lasting, power_cuts) in [(false, 4), (true, 0)] {
        let node = Node::keeping(6);
        let (segment, frames) = node.fetch(&[&[1]]);
        let (store, fail) = (node.open(), failing_fold("", node.block(1).body.len()));
        let (disk, (crash, crashes)) = (Arc::downgrade(&node.disk), mpsc::channel());
        node.disk.set_hook(move |call, path| {
            if !matches!(call, Call::Open | Call::Read(_)) {
                crash.send(MemoryFs::clone(&disk.upgrade().unwrap())).unwrap();
            }
            if is_lasting && path == segment && call == Call::Read(frames[0].end) {
                return Err(io::Error::from_raw_os_error(5));
            }
            fail(call, path)
        });
        write(&store, |_| ()).unwrap();
        assert_eq!(sound(&store), [0; 0]);
        for (moment, killed) in crashes.try_iter().enumerate() {
            for disk in (0..power_cuts).map(|seed| killed.after_power_cut(seed)).chain([killed.clone()]) {
                let node = Node { disk: disk.into(), ..node.clone() };
                node.fail(|call, _| call == Call::Link);
                (0..2).for_each(|_| write(&node.open(), |_| ()).unwrap());
                assert_eq!(filled(node.search()), [1], "moment {moment}, lasting: {is_lasting}");
            }
        }
    }
}

#[test]
fn b1180_a_lost_body_is_awaited_for_as_long_as_a_file_that_may_have_it_cannot_be_read() {
    let (node, lost) = (Node::keeping(TIP), [Height(37)..Height(38)].into());
    let store = node.open();
    node.fail(|call, path| matches!(call, Call::Read(_)) && path.starts_with("data/store/eras"));
    assert!(!store.reads_back(Height(37)).unwrap() && store.may_yet_read(&lost));
    drop(store);

    node.fail(|_, _| false);
    node.move_badly("data/store.eras-1f", 37);
    let store = node.open();
    assert!(!store.reads_back(Height(37)).unwrap() && !store.may_yet_read(&lost));
    node.fail(|call, path| matches!(call, Call::Read(_)) && path.starts_with("data/store.eras-1f"));
    let mut search = Search::begin(&store);
    search.step(&store, &lost, &node);
    assert!(store.may_yet_read(&lost));
    node.fail(|_, _| false);
    search.step(&store, &lost, &node);
    assert!(store.reads_back(Height(37)).unwrap() && !store.may_yet_read(&lost));
}

/// A node waits for the body of every final header that it has, until `tessel history rewind` makes it another store.
#[test]
fn b1183_a_store_never_gives_up_a_final_header_by_itself() {
    let node = past_a_snapshot();
    write(&node.open(), |_| ()).unwrap();
    let (file, at) = find(&node.disk, &node.block(TIP + 1).body);
    flip(&node.disk, &file, 8 * at);
    assert_eq!(regained(&node, TIP + 1), None);
    node.disk.remove("data/confirmed".as_ref()).unwrap();
    let store = node.open();
    assert_eq!(store.confirmed_height(), Height(TIP));
    assert_eq!(store.anchored().unwrap().unwrap().height, Height(TIP + 1));
}

#[test]
fn b1180_but_not_for_a_former_folder_that_is_gone_though_that_is_searched_if_it_returns() {
    let (node, lost) = (Node::keeping(TIP), [Height(37)..Height(38)].into());
    let whole = node.copy();
    node.move_badly("elsewhere", 37);
    node.put(format!("data/store/eras/{FORMER_ERAS}1").as_ref(), b"old-disk".into());
    let store = node.open();
    assert!(!store.reads_back(Height(37)).unwrap());
    let mut search = Search::begin(&store);
    search.step(&store, &lost, &node);
    assert!(!store.may_yet_read(&lost));
    let (file, _) = find(&whole.disk, &whole.block(37).body);
    let path = Path::new("data/store/old-disk").join(file.strip_prefix("data/store/eras").unwrap());
    node.put(&path, content(&whole.disk, &file));
    search.step(&store, &lost, &node);
    assert!(store.reads_back(Height(37)).unwrap());
}

const APART: Options = Options { eras_disk: ErasDisk::Other, ..OPTIONS };

/// Its last body is in `outgoing` and in its era. Returns those files, and where it is in both.
fn with_two_copies() -> (Node, [PathBuf; 2], usize) {
    let node = past_a_snapshot();
    write(&node.open_with(APART), |_| ()).unwrap();
    let body = &node.block(TIP + 1).body;
    let at = |path: &PathBuf| content(&node.disk, path).windows(body.len()).position(|it| it == body);
    let files = ["data/store/outgoing", "data/store/eras"].map(|folder| {
        files_in(&node.disk, folder).into_iter().map(|(path, _)| path).find(|it| at(it).is_some()).unwrap()
    });
    let at = at(&files[0]).unwrap();
    (node, files, at)
}

#[test]
fn b1185_a_file_leaves_the_stores_own_disk_only_once_its_era_has_the_same() {
    for spoilt in 0..2 {
        let (mut node, files, at) = with_two_copies();
        flip(&node.disk, &files[spoilt], 8 * at);
        let store = node.open_with(APART);
        for height in TIP + 2..TIP + 20 {
            node.blocks.push(node.world.block(node.blocks.last(), 2 * height, 2));
            node.world.commit(&store, node.block(height), height - 1).unwrap();
        }
        drop(store);
        let store = node.open_with(APART);
        write(&store, |_| ()).unwrap();
        assert!(node.disk.open(&files[0]).is_err());
        _ = store.reads_back(Height(TIP + 1));
        Search::begin(&store).step(&store, &store.lost(), &node);
        assert!(store.reads_back(Height(TIP + 1)).unwrap(), "copy {spoilt}");
    }
}

#[test]
fn b1186_a_recent_body_that_rots_on_the_stores_own_disk_is_read_from_its_era() {
    for is_cut in [false, true] {
        let (node, [outgoing, _], at) = with_two_copies();
        node.disk.edit(&outgoing, |bytes| if is_cut { bytes.truncate(at) } else { bytes[at] ^= 1 });
        let store = node.open_with(APART);
        node.world.load(&store).unwrap();
        write(&store, |_| ()).unwrap();
        let block = node.block(TIP + 1);
        assert_eq!(store.once_held_body(&block.header).unwrap().as_ref(), Some(&block.body));
    }
}
