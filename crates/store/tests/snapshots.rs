//! A snapshot costs what has changed, and each one that is kept reads whole at every moment.

mod common;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use common::{Filmed, World, write};
use tessel_ledger::{Chunk, State};
use tessel_protocol::{Account, Address, Hash, Header, Height, fixture};
use tessel_store::{Engine, Key, MemoryEngine, Order, Store, StoreError};

const ACCOUNT_BYTES: usize = 48;

/// The table of snapshots.
fn records(engine: &MemoryEngine) -> BTreeMap<Key, Bytes> {
    engine.scan(b"k".to_vec()..=b"l".to_vec(), Order::Ascending, usize::MAX).unwrap().into_iter().collect()
}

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
    let (world, engine) = (World::new(50_000), Arc::new(MemoryEngine::default()));
    let history = history(&world, 6, |height| ([0, 0, 1, 1_000, 0, 0][height as usize - 1], 0));
    let store = Store::new(engine.clone(), world.chain.id()).unwrap();
    let written = [1, 2, 3, 4, 5, 6].map(|length| {
        let before = records(&engine);
        save(&store, &history[..length]);
        assert_serves(&store, &history);
        let new = records(&engine).into_iter().filter(|(key, value)| before.get(key) != Some(value));
        new.map(|(key, value)| key.len() + value.len()).sum::<usize>()
    });
    let [first, 0, one, thousand, 0, 0] = written else { panic!("{written:?}") };
    let roots = 32 * 50_000 / 256 + 100;
    assert!(
        first > 50_000 * ACCOUNT_BYTES && one < roots + 50 && thousand < roots + 1_000 * 25,
        "{written:?}"
    );
}

#[test]
fn records_do_not_pile_up() {
    for changed in [5, 100, 1_000] {
        let (world, engine) = (World::new(1_000), Arc::new(MemoryEngine::default()));
        let history = history(&world, 150, |_| (changed, 0));
        let store = Store::new(engine.clone(), world.chain.id()).unwrap();
        for length in 1..=history.len() {
            save(&store, &history[..length]);
            let records = records(&engine);
            assert!(records.len() <= 4 * 25, "{} records", records.len());
            assert!(records.values().map(Bytes::len).sum::<usize>() <= 4 * 1_000 * ACCOUNT_BYTES);
        }
    }
}

/// Each frame is what a peer is served from between two writes, and what a power cut leaves.
#[test]
fn between_any_two_writes_both_snapshots_are_served_and_a_start_goes_on() {
    let (world, filmed) = (World::new(17_000), Arc::new(Filmed::default()));
    let history = history(&world, 12, |height| (17_000 >> (4 * (height % 3)), 200 * (height % 2)));
    let store = Store::new(filmed.clone(), world.chain.id()).unwrap();
    (1..=6).for_each(|step| save(&store, &history[..2 * step]));

    for frame in filmed.frames.lock().unwrap().drain(..) {
        let frame = Arc::new(frame);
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
            let cut_short = (applied as u32 + 2).to_be_bytes();
            assert!(!records(&frame).keys().any(|key| key.ends_with(&cut_short)));
        }
    }
}

#[test]
fn a_wrong_record_or_body_is_not_believed() {
    let (world, engine) = (World::new(600), Arc::new(MemoryEngine::default()));
    let store = Store::new(engine.clone(), world.chain.id()).unwrap();
    let blocks: Vec<_> = world.blocks(20).take(11).collect();
    blocks.iter().for_each(|block| world.commit(&store, block, 99).unwrap());
    assert_eq!(store.snapshot_heights().unwrap(), [Height(4), Height(8)]);

    let all = engine.scan(vec![]..=vec![u8::MAX], Order::Ascending, usize::MAX).unwrap();
    let is_replayed = |value: &Bytes| blocks[8..].iter().any(|block| block.body == value);
    let read = all.into_iter().filter(|(key, value)| key.starts_with(b"k\0") || is_replayed(value));
    let mut refused = 0;
    for (key, value) in read {
        for place in (0..value.len()).step_by(value.len() / 40) {
            let (copy, mut wrong) = (MemoryEngine::clone(&engine), value.to_vec());
            wrong[place] ^= 1;
            copy.write(vec![(key.clone(), Some(wrong.into()))]).unwrap();
            // A signature, or a balance that a later record replaces, does not bear on the state.
            match world.load(&Store::new(Arc::new(copy), world.chain.id()).unwrap()) {
                Ok(state) => assert_eq!(state.summary(), blocks[10].header.state),
                Err(StoreError::Damaged(_)) => refused += 1,
                Err(other) => panic!("{other}"),
            }
        }
    }
    assert!(refused > 200, "{refused}");
}

/// B37. A foothold of two pieces is saved after each of three blocks, and the power fails after any write.
#[test]
fn a_foothold_spares_bodies_if_it_is_whole_and_right_and_goes_with_the_next_snapshot() {
    let (world, engine) = (World::new(16_001), Arc::new(Filmed::default()));
    let store = Store::new(engine.clone(), world.chain.id()).unwrap();
    let blocks = Vec::from_iter(world.blocks(20).take(4));
    let run = Vec::from_iter(blocks.iter().map(|block| block.header.clone()));
    write(&store, |batch| blocks.iter().for_each(|block| block.store(batch))).unwrap();
    let bodies_read = |engine: &MemoryEngine| {
        let store = Store::new(Arc::new(engine.clone()), world.chain.id()).unwrap();
        let (state, bytes) = store.state_after(&world.chain, world.genesis.clone(), &run).unwrap();
        assert_eq!(state.summary(), blocks[3].header.state);
        (bytes as f64 / blocks[0].body.len() as f64).round() as u32
    };
    engine.frames.lock().unwrap().clear();
    for block in &blocks[..3] {
        write(&store, |batch| batch.foothold(block.header.height, block.state.clone())).unwrap();
    }
    let mut reads = Vec::from_iter(engine.frames.lock().unwrap().iter().map(bodies_read));
    reads.dedup();
    assert_eq!((reads, records(&engine.now).len()), (vec![4, 3, 2, 1], 4));

    // A wrong balance in the newest, and then nonsense in the other.
    let (rotten, mut pieces) = (engine.now.clone(), records(&engine.now));
    let (key, piece) = pieces.pop_last().unwrap();
    let mut piece = piece.to_vec();
    piece[4 + 32] ^= 1;
    rotten.write(vec![(key, Some(piece.into()))]).unwrap();
    assert_eq!(bodies_read(&rotten), 2);
    rotten.write(vec![(pieces.pop_first().unwrap().0, Some(vec![0xff; 9].into()))]).unwrap();
    assert_eq!(bodies_read(&rotten), 4);

    blocks.iter().for_each(|block| world.commit(&store, block, u32::MAX).unwrap());
    assert!(records(&engine.now).keys().all(|key| key[1] != 0xfe));
    assert_eq!(world.audit(&store, &blocks).unwrap(), 4);
}
