//! A snapshot costs what has changed, and each one that is kept reads whole at every moment.

mod common;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use common::{World, bytes_in, count, files_in, film, find, flip, write};
use tessel_ledger::{Chunk, State};
use tessel_protocol::{Account, Address, Hash, Header, Height, fixture};
use tessel_store::{MemoryFs, Store, StoreError, fs::Call};

const ACCOUNT_BYTES: usize = 48;
const LAYERS: &str = "store/snapshots";

/// Headers with their states. At each height `step` gives how many accounts change, and how many open.
fn history(world: &World, length: u32, step: impl Fn(u32) -> (u32, u32)) -> Vec<(Arc<Header>, State)> {
    let mut accounts: Vec<_> = (0..).map_while(|number| world.genesis.get(number)).collect();
    let mut history: Vec<(Arc<Header>, State)> = Vec::new();
    for height in 1..=length {
        let (changed, opened) = step(height);
        for i in 0..changed {
            let number = (i as usize * 7_919 + height as usize) % accounts.len();
            (accounts[number].balance, accounts[number].nonce) = ((i + height).into(), height.into());
        }
        let new = |i| Account { address: Address(Hash::of("new", &(height, i)).0), balance: 1, nonce: 0 };
        accounts.extend((0..opened).map(new));
        let state = State::new(accounts.clone(), 0).unwrap();
        let header = fixture::header(&world.chain, history.last().map(|(parent, _)| &**parent), height);
        history.push((Header { state: state.summary(), ..header }.into(), state));
    }
    history
}

/// Takes a snapshot of the last of these states.
fn save(store: &Store, history: &[(Arc<Header>, State)]) {
    let (header, state) = history.last().cloned().unwrap();
    write(store, |batch| {
        history.iter().for_each(|(header, _)| batch.anchor(header.clone()));
        batch.skip_to(header, state);
    })
    .unwrap();
}

fn assert_serves(store: &Store, history: &[(Arc<Header>, State)]) {
    for height in store.snapshot_heights().unwrap() {
        let state = &history[height.0 as usize - 1].1;
        for index in 0..=Chunk::count(&state.summary()) {
            assert!(
                store.snapshot_chunk(height, index).unwrap() == state.chunk(index),
                "{index} at {height}"
            );
        }
    }
}

#[test]
fn a_snapshot_writes_what_changed_and_nothing_on_an_idle_chain() {
    let (world, disk) = (World::new(50_000), Arc::new(MemoryFs::default()));
    let history = history(&world, 6, |height| ([0, 0, 1, 1_000, 0, 0][height as usize - 1], 0));
    let store = Store::new(disk.clone(), world.chain.id()).unwrap();
    let bytes = count(&disk, |call, path| match call {
        Call::Write(bytes) if path.starts_with(LAYERS) => bytes,
        _ => 0,
    });
    let written = [1, 2, 3, 4, 5, 6].map(|length| {
        save(&store, &history[..length]);
        assert_serves(&store, &history);
        bytes.swap(0, Relaxed)
    });
    // The fifth merges the two small layers.
    let [first, 0, one, thousand, merged, 0] = written else { panic!("{written:?}") };
    let most = (32 * 50_000 / 256 + 100) + 1_000 * 25;
    assert!(first > 50_000 * 32 && one < 150 && thousand.max(merged) < most, "{written:?}");
}

#[test]
fn layers_do_not_pile_up() {
    for changed in [5, 100, 1_000] {
        let (world, disk) = (World::new(1_000), Arc::new(MemoryFs::default()));
        let history = history(&world, 150, |_| (changed, 0));
        let store = Store::new(disk.clone(), world.chain.id()).unwrap();
        for length in 1..=history.len() {
            save(&store, &history[..length]);
            assert_serves(&store, &history);
            assert!(files_in(&disk, LAYERS).len() <= 13, "{:?}", disk.files());
            assert!(bytes_in(&disk, LAYERS) as usize <= 4 * 1_000 * ACCOUNT_BYTES);
        }
    }
}

/// Each frame is what a peer is served from between two calls, and what a crash leaves.
#[test]
fn between_any_two_calls_both_snapshots_are_served_and_a_start_goes_on() {
    let (world, disk) = (World::new(17_000), Arc::new(MemoryFs::default()));
    let history = history(&world, 12, |height| (17_000 >> (4 * (height % 3)), 200 * (height % 2)));
    let (frames, store) = (film(&disk), Store::new(disk.clone(), world.chain.id()).unwrap());
    (1..=6).for_each(|step| save(&store, &history[..2 * step]));

    for (seed, frame) in (0..).zip(std::mem::take(&mut *frames.lock().unwrap())) {
        let frame = Arc::new(frame.after_power_cut(seed));
        let store = Store::new(frame.clone(), world.chain.id()).unwrap();
        assert_serves(&store, &history);
        let applied = store.applied().unwrap().map_or(0, |header| header.height.0 as usize);
        let state = history[..applied].last().map_or(&world.genesis, |(_, state)| state);
        assert_eq!(world.load(&store).unwrap().summary(), state.summary());
        // The next snapshots pass on either side of one that was cut short.
        let later = [applied + 1, applied + 3].into_iter().filter(|&length| length <= history.len());
        for length in later {
            save(&store, &history[..length]);
            assert_serves(&store, &history);
            assert!(files_in(&frame, LAYERS).iter().all(|(path, _)| path.extension().is_none()));
        }
    }
}

#[test]
fn a_wrong_layer_or_body_is_not_believed() {
    let (world, disk) = (World::new(600), Arc::new(MemoryFs::default()));
    let store = Store::new(disk.clone(), world.chain.id()).unwrap();
    let blocks: Vec<_> = world.blocks(20).take(11).collect();
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    assert_eq!(store.snapshot_heights().unwrap(), [Height(4), Height(8)]);

    let [base, top] = files_in(&disk, LAYERS).try_into().unwrap();
    let bodies = blocks[8..].iter().map(|block| (find(&disk, &block.body), block.body.len()));
    let layers = [&base, &top].map(|(path, size)| ((path.clone(), 0), *size as usize));
    for ((path, start), length) in bodies.chain(layers) {
        for place in (start..start + length).step_by(length / 40) {
            let copy = MemoryFs::clone(&disk);
            flip(&copy, &path, 8 * place);
            let store = Store::new(Arc::new(copy), world.chain.id()).unwrap();
            match world.load(&store) {
                // The snapshot before does without that layer, and the newer one is saved again.
                Ok(state) if path == top.0 => {
                    assert_eq!(state.summary(), blocks[10].header.state);
                    assert!(
                        (0..3)
                            .all(|it| store.snapshot_chunk(Height(8), it).unwrap()
                                == blocks[7].state.chunk(it))
                    );
                }
                Err(StoreError::Damaged(_)) if path != top.0 => {}
                other => panic!("byte {place} of {path:?} gave {other:?}"),
            }
        }
    }
}

/// An older snapshot was still waiting for its turn.
#[test]
fn a_skip_whose_sync_failed_keeps_its_state() {
    let (world, disk) = (World::new(600), Arc::new(MemoryFs::default()));
    let (history, store) =
        (history(&world, 3, |_| (50, 0)), Store::new(disk.clone(), world.chain.id()).unwrap());
    save(&store, &history[..1]);
    disk.set_hook(|call, path| match call == Call::Sync && path.starts_with("store/log") {
        true => Err(std::io::Error::other("no sync")),
        false => Ok(()),
    });
    write(&store, |batch| {
        history.iter().for_each(|(header, _)| batch.anchor(header.clone()));
        batch.skip_to(history[2].0.clone(), history[2].1.clone());
    })
    .unwrap_err();
    store.save_snapshot(Height(2), history[1].1.clone()).unwrap_err();
    let store = Store::new(Arc::new(MemoryFs::clone(&disk)), world.chain.id()).unwrap();
    assert_eq!(world.load(&store).unwrap().summary(), history[2].1.summary());
}

#[test]
fn a_chunk_that_has_rotted_is_not_served_and_the_next_snapshot_is_whole() {
    let (world, disk) = (World::new(600), Arc::new(MemoryFs::default()));
    let (history, store) =
        (history(&world, 2, |_| (0, 0)), Store::new(disk.clone(), world.chain.id()).unwrap());
    save(&store, &history[..1]);
    flip(&disk, &files_in(&disk, LAYERS)[0].0, 800);
    assert_eq!([0, 1].map(|index| store.snapshot_chunk(Height(1), index).unwrap().is_some()), [false, true]);
    save(&store, &history);
    assert!(store.snapshot_chunk(Height(2), 0).unwrap() == history[1].1.chunk(0));
}

/// B37. A foothold is saved after each of three blocks, and the process ends after any call.
#[test]
fn a_foothold_spares_bodies_if_it_is_whole_and_right_and_goes_with_the_next_snapshot() {
    let (world, disk) = (World::new(16_001), Arc::new(MemoryFs::default()));
    let store = Store::new(disk.clone(), world.chain.id()).unwrap();
    let blocks = Vec::from_iter(world.blocks(20).take(4));
    let run = Vec::from_iter(blocks.iter().map(|block| block.header.clone()));
    write(&store, |batch| blocks.iter().for_each(|block| block.store(batch))).unwrap();
    let bodies_read = |disk: &MemoryFs| {
        let store = Store::new(Arc::new(disk.clone()), world.chain.id()).unwrap();
        let (state, bytes) = store.state_after(&world.chain, world.genesis.clone(), &run).unwrap();
        assert_eq!(state.summary(), blocks[3].header.state);
        (bytes as f64 / blocks[0].body.len() as f64).round() as u32
    };
    let frames = film(&disk);
    for block in &blocks[..3] {
        write(&store, |batch| batch.foothold(block.header.height, block.state.clone())).unwrap();
    }
    let mut reads = Vec::from_iter(frames.lock().unwrap().iter().map(bodies_read));
    reads.dedup();
    assert_eq!(reads, [4, 3, 2, 1]);

    let (rotten, [older, newer]) = (MemoryFs::clone(&disk), files_in(&disk, LAYERS).try_into().unwrap());
    flip(&rotten, &newer.0, 800);
    assert_eq!(bodies_read(&rotten), 2);
    rotten.edit(&older.0, |bytes| *bytes = vec![0xff; 9]);
    assert_eq!(bodies_read(&rotten), 4);

    blocks.iter().for_each(|block| world.commit(&store, block, u32::MAX).unwrap());
    assert_eq!(files_in(&disk, LAYERS).len(), 1);
    assert_eq!(world.audit(&store, &blocks).unwrap(), 4);
}

#[test]
fn a_start_adds_up_more_transfers_than_there_are_accounts() {
    let (world, disk) = (World::new(9_000), Arc::new(MemoryFs::default()));
    let (blocks, store) =
        (Vec::from_iter(world.blocks(2_000).take(7)), Store::new(disk, world.chain.id()).unwrap());
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    assert_eq!(world.load(&store).unwrap().summary(), blocks[6].header.state);
}

#[test]
fn a_registry_stays_while_a_snapshot_or_a_later_block_names_it_and_a_damaged_one_reads_as_missing() {
    use tessel_protocol::{Extension, Registry, ValidatorId};
    let (world, disk) = (World::new(1), Arc::new(MemoryFs::default()));
    let store = Store::new(disk.clone(), world.chain.id()).unwrap();
    let registry = |number: u32| {
        Arc::new(Registry { present: [ValidatorId(number as u16)].into(), ..Registry::default() })
    };
    let (mut parent, is_held) =
        (None::<Arc<Header>>, |number| store.registry(registry(number).hash()) == Some(registry(number)));
    // Every other block changes it, and none of those has a snapshot.
    for height in 1..=600 {
        let extension =
            Some(Extension { registry: registry(height / 2).hash(), ..Extension::plain(0) }.into());
        let header =
            Arc::new(Header { extension, ..fixture::header(&world.chain, parent.as_deref(), height) });
        write(&store, |batch| {
            batch.anchor(Arc::clone(&header));
            match height {
                21 | 31 => batch.skip_to(Arc::clone(&header), world.genesis.clone()),
                _ if height % 2 == 0 => batch.registry(Arc::clone(&header), registry(height / 2)),
                _ => {}
            }
        })
        .unwrap();
        parent = Some(header);
    }
    assert_eq!(Vec::from_iter((1..=300).filter(|&it| is_held(it))), Vec::from_iter(10..=300));
    flip(&disk, &files_in(&disk, "store/registries")[0].0, 64);
    assert!(is_held(10));
    flip(&disk, &files_in(&disk, "store/registries")[1].0, 64);
    assert!(!is_held(10) && is_held(11));
}
