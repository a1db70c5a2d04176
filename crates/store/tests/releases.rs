//! Going back to an earlier release is refused before anything is changed.

mod common;

use std::path::Path;
use std::sync::Arc;

use common::{Block, World, content, files_in, flip, write};
use tessel_protocol::{Header, Parameters, Rules, fixture};
use tessel_store::fs::Draft;
use tessel_store::{MemoryFs, Options, Store, StoreError};

const MANIFEST: &str = "store/manifest";

/// Releases 0.3.0 and 0.4.0 refuse any but 4 and 5, before they read anything else.
fn version(disk: &MemoryFs) -> u8 {
    content(disk, Path::new(MANIFEST))[32]
}

fn open(disk: &Arc<MemoryFs>, world: &World, options: Options) -> Result<Store, StoreError> {
    Store::open_on(disk.clone(), "store".as_ref(), world.chain.id(), None, options)
}

/// A store whose first block hands over to these rules, and its manifest from before that.
fn handed_over(rules: Rules) -> (Arc<MemoryFs>, World, Block, Vec<u8>) {
    let (disk, world) = (Arc::default(), World::new(50));
    let (store, mut closing) = (
        open(&disk, &world, Options { segment_bytes: 1 << 30, ..Options::SMALL }).unwrap(),
        world.block(None, 1, 0),
    );
    let terms = fixture::terms(&world.chain, Parameters { rules, ..*world.chain.parameters() }, &[], &[]);
    let handover = fixture::handover(&world.chain, Header::clone(&closing.header), terms, 0);
    closing.header = handover.finality.header.clone().into();
    world.commit(&store, &closing, 9).unwrap();
    let manifest = content(&disk, Path::new(MANIFEST));
    write(&store, |batch| batch.handover(handover.into())).unwrap();
    (disk, world, closing, manifest)
}

#[test]
fn b2068_a_store_is_marked_with_its_handover_to_settings_and_stays_so() {
    assert_eq!([Rules::V8, Rules::V9].map(|rules| version(&handed_over(rules).0)), [5, 6]);
    let (disk, world, ..) = handed_over(Rules::V9);
    let before = content(&disk, Path::new(MANIFEST));
    let store = open(&disk, &world, Options::SMALL).unwrap();
    write(&store, |batch| batch.evidence(tessel_protocol::Evidence::new(&world.chain).into())).unwrap();
    assert!(content(&disk, Path::new(MANIFEST)) != before, "nothing was folded");
    assert_eq!(version(&disk), 6);
}

#[test]
fn b2068_a_store_that_release_0_4_took_to_settings_is_marked_by_its_first_start() {
    let (disk, world, closing, unmarked) = handed_over(Rules::V9);
    Draft::replace(&*disk, Path::new(MANIFEST), unmarked.into()).unwrap();
    drop(open(&disk, &world, Options { is_read_only: true, ..Options::SMALL }).unwrap());
    assert_eq!(version(&disk), 5);
    let store = open(&disk, &world, Options::SMALL).unwrap();
    assert_eq!((version(&disk), store.applied().unwrap().unwrap().height), (6, closing.header.height));
}

/// What a later release wrote may look like damage.
#[test]
fn b2068_a_store_of_later_rules_is_refused_before_anything_is_healed() {
    let (disk, world, ..) = handed_over(Rules::NEWEST + 1);
    let all = || {
        Vec::from_iter(files_in(&disk, "store").into_iter().map(|(path, _)| (content(&disk, &path), path)))
    };
    files_in(&disk, "store/snapshots").iter().for_each(|(path, _)| flip(&disk, path, 99));
    let before = all();
    let error = open(&disk, &world, Options { heals: true, ..Options::SMALL }).err().expect("it opens");
    assert!(error.to_string().contains(&format!("has version {}", Rules::NEWEST + 1)), "{error}");
    assert!(all() == before);
}
