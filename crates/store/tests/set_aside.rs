//! Bodies come back from what the store has set aside or left behind.

mod common;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use common::{Block, World, content, files_in, find, flip, write};
use tessel_ledger::Transfers;
use tessel_protocol::{Header, Height};
use tessel_store::fs::{Call, Draft, Fs};
use tessel_store::{FORMER_ERAS, Heights, MemoryFs, Options, Search, Searcher, Store};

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
        let (chain, disk) = (&self.world.chain, self.disk.clone());
        Store::open_on(disk, "data/store".as_ref(), chain.id(), Some(("data".as_ref(), chain)), OPTIONS)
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
        node.fail(move |call, path| match call {
            Call::Link => path.starts_with(unlinked),
            _ => call == Call::Read(length) && path.starts_with("data/store/log"),
        });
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

/// The search takes no body above the applied tip.
#[test]
fn known_b1058_a_body_since_the_newest_snapshot_is_not_taken_from_the_old_folder() {
    let mut node = Node::keeping(TIP);
    node.blocks.push(node.world.block(node.blocks.last(), 2 * TIP + 2, 2));
    node.world.commit(&node.open(), node.block(TIP + 1), TIP).unwrap();
    write(&node.open(), |_| ()).unwrap();
    node.move_badly("data/store.eras-1f", TIP + 1);
    for _ in 0..2 {
        let store = node.open();
        node.world.load(&store).unwrap();
        Search::begin(&store).step(&store, &[Height(1)..Height(TIP + 2)].into(), &node);
        assert_eq!(store.applied().unwrap().unwrap().height, Height(TIP), "B1058 seems to be mended");
    }
}
