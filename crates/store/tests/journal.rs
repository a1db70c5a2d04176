//! The real engine's journal, cut short or misnumbered at each of its batches.

mod common;

use std::fs;
use std::path::{Path, PathBuf};

use common::{Block, World, batch_starts, write};
use tessel_protocol::Vote;
use tessel_store::Store;

/// Blocks, a snapshot from peers, and more blocks. Returns the journal's name and where its batches begin.
fn fill(world: &World, blocks: &[Block], folder: &Path) -> (PathBuf, Vec<usize>) {
    let store = Store::open(folder, world.chain.id()).unwrap();
    blocks[..5].iter().for_each(|block| world.commit(&store, block, 6).unwrap());
    write(&store, |batch| {
        for Block { header, .. } in &blocks[5..7] {
            batch.anchor(header.clone());
            batch.certificate(world.certificate(Vote::Finalize { target: header.checkpoint() }));
        }
        batch.skip_to(blocks[6].header.clone(), blocks[6].state.clone());
    })
    .unwrap();
    blocks[7..].iter().for_each(|block| world.commit(&store, block, 8).unwrap());
    drop(store);
    drop(Store::open(folder, world.chain.id()).unwrap());
    let files = fs::read_dir(folder.join("fjall")).unwrap().map(|it| it.unwrap().path());
    let journal = files.into_iter().find(|it| it.extension().is_some_and(|it| it == "jnl")).unwrap();
    let starts = batch_starts(&fs::read(&journal).unwrap());
    (journal.strip_prefix(folder).unwrap().into(), starts)
}

fn each_batch(damage: impl Fn(&mut Vec<u8>, usize), must_open: bool) {
    let (world, folder) = (World::new(100), tempfile::tempdir().unwrap());
    let blocks: Vec<_> = world.blocks(5).take(19).collect();
    let (journal, starts) = fill(&world, &blocks, folder.path());
    assert!(starts.len() > 30);
    let is_bad = |&start: &usize| {
        let copy = tempfile::tempdir().unwrap();
        common::copy(folder.path(), copy.path());
        let mut bytes = fs::read(copy.path().join(&journal)).unwrap();
        damage(&mut bytes, start);
        fs::write(copy.path().join(&journal), bytes).unwrap();
        let audit =
            || Store::open(copy.path(), world.chain.id()).and_then(|store| world.audit(&store, &blocks));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(audit));
        println!("{start}: {outcome:?}");
        outcome.map_or(true, |it| must_open && it.is_err())
    };
    assert_eq!(starts.iter().copied().filter(is_bad).collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn a_journal_that_ends_in_any_batch_gives_a_store_that_starts() {
    each_batch(|bytes, start| bytes.truncate(start + 20), true);
}

#[test]
fn a_high_number_on_any_batch_gives_an_error_or_a_store_that_is_whole() {
    each_batch(|bytes, start| bytes[start + 7] ^= 0x10, false);
}
