//! A store whose snapshots are all damaged, on a chain too long to execute again by choice.

mod common;

use std::sync::Arc;

use common::{Block, World, files_in, write};
use tessel_protocol::{Header, Height, Round};
use tessel_store::{MemoryFs, Options, Store};

const BLOCKS: u32 = 66_000;

fn open(world: &World, disk: &Arc<MemoryFs>) -> Store {
    let options = Options { heals: true, is_threaded: false, ..Options::default() };
    Store::open_on(disk.clone(), "store".as_ref(), world.chain.id(), None, options).unwrap()
}

fn fill(world: &World, store: &Store) {
    let mut block = world.block(None, 1, 0);
    for _ in 0..BLOCKS / 1_000 {
        let add = |batch: &mut tessel_store::Batch, block: &mut Block| {
            block.store(batch);
            batch.anchor(block.header.clone());
            batch.apply(block.header.clone(), block.transfers.clone());
            let (parent, height) = (block.header.checkpoint(), block.header.height + 1);
            block.header =
                Header { parent, height, round: Round(height.0), ..Header::clone(&block.header) }.into();
        };
        write(store, |batch| (0..1_000).for_each(|_| add(batch, &mut block))).unwrap();
    }
    write(store, |batch| batch.snapshot(Height(BLOCKS), block.state)).unwrap();
}

#[test]
fn b639_every_body_is_executed_again_if_there_is_no_peer_or_none_has_helped() {
    for (validators, heights) in [(1, [BLOCKS; 2]), (4, [65_536, BLOCKS])] {
        let (world, disk) = (World::among(validators, 10), Arc::new(MemoryFs::default()));
        fill(&world, &open(&world, &disk));
        files_in(&disk, "store/snapshots").iter().for_each(|(path, _)| disk.edit(path, |it| it.fill(7)));
        for height in heights {
            let store = open(&world, &disk);
            world.load(&store).unwrap();
            assert_eq!(store.applied().unwrap().unwrap().height, Height(height));
        }
    }
}
