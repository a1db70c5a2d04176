//! A store that is interrupted keeps all that it confirmed. One that is damaged says so, or is
//! whole up to some earlier point, as an old copy would be.

mod common;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use common::{Block, Filmed, World, files_under, write};
use tessel_store::{Store, StoreError};

#[test]
fn a_crash_between_any_two_writes_leaves_a_store_that_goes_on_and_leaks_no_chunk() {
    let (world, filmed) = (World::new(17_000), Arc::new(Filmed::default()));
    let blocks: Vec<_> = world.blocks(3).take(20).collect();
    let store = Store::new(filmed.clone(), world.chain.id()).unwrap();
    blocks[..5].iter().for_each(|block| world.commit(&store, block, 0).unwrap());
    write(&store, |batch| {
        for Block { header, .. } in &blocks[5..8] {
            batch.anchor(header.clone());
            batch.certificate(
                world.certificate(tessel_protocol::Vote::Finalize { target: header.checkpoint() }),
            );
        }
        batch.skip_to(blocks[7].header.clone(), blocks[7].state.clone());
    })
    .unwrap();
    blocks[8..12].iter().for_each(|block| world.commit(&store, block, 0).unwrap());

    for frame in filmed.frames.lock().unwrap().drain(..) {
        let store = Store::new(Arc::new(frame), world.chain.id()).unwrap();
        let applied = world.audit(&store, &blocks).unwrap();
        blocks[applied..].iter().for_each(|block| world.commit(&store, block, 0).unwrap());
        assert_eq!(world.audit(&store, &blocks).unwrap(), 20);
        let has_chunks = |block: &&Block| store.snapshot_chunk(block.header.height, 0).unwrap().is_some();
        assert_eq!(blocks.iter().filter(has_chunks).count(), 2);
    }
}

const VICTIM_FOLDER: &str = "TESSEL_TEST_VICTIM_FOLDER";
const BLOCKS: usize = 60;
/// Enough for the engine to flush and compact on the way.
const TRANSFERS: u32 = 3_000;

/// What the killed process does: it goes on from wherever the store is, and reports each sync.
fn be_the_victim(folder: &Path) {
    let world = World::new(17_000);
    println!("\nopening");
    let store = Store::open(folder, world.chain.id()).unwrap();
    println!("synced 0");
    let applied = store.applied().unwrap().map_or(0, |header| header.height.0 as usize);
    for block in world.blocks(TRANSFERS).take(BLOCKS).skip(applied) {
        world.commit(&store, &block, 6).unwrap();
        println!("synced {}", block.header.height);
    }
}

/// Under `power_cut.sh`, each kill also costs the disk all that was not synced.
fn power(state: &str) {
    if let Some(script) = env::var_os("TESSEL_TEST_POWER") {
        assert!(Command::new(script).arg(state).status().unwrap().success());
    }
}

/// Kills a victim some time after it prints a line that starts so. Returns the last height that it
/// confirmed, and how long it lived after that line.
fn kill_victim(folder: &Path, cue: &str, after: Duration) -> (usize, Duration) {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", "a_killed_process_loses_nothing_that_it_confirmed", "--nocapture"]);
    let mut victim = command.env(VICTIM_FOLDER, folder).stdout(Stdio::piped()).spawn().unwrap();
    let (mut confirmed, mut opening, mut cued) = (0, Instant::now(), None);
    for line in BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap) {
        opening = if line == "opening" { Instant::now() } else { opening };
        confirmed = line.strip_prefix("synced ").map_or(confirmed, |height| height.parse().unwrap());
        if line == cue {
            cued = Some(opening.elapsed());
            thread::sleep(after);
            power("off");
            victim.kill().unwrap();
        }
    }
    victim.wait().unwrap();
    power("on");
    (confirmed, cued.expect("the victim failed by itself"))
}

#[test]
fn a_killed_process_loses_nothing_that_it_confirmed() {
    if let Some(folder) = env::var_os(VICTIM_FOLDER) {
        return be_the_victim(Path::new(&folder));
    }
    let world = World::new(17_000);
    let blocks: Vec<_> = world.blocks(TRANSFERS).take(BLOCKS).collect();
    let audit =
        |folder: &Path| world.audit(&Store::open(folder, world.chain.id()).unwrap(), &blocks).unwrap();

    let folder = tempfile::tempdir().unwrap();
    let (_, creation) = kill_victim(folder.path(), "synced 0", Duration::ZERO);
    for twentieths in 0..20 {
        let fresh = tempfile::tempdir().unwrap();
        let (confirmed, _) = kill_victim(fresh.path(), "opening", creation * twentieths / 20);
        assert!(audit(fresh.path()) >= confirmed);
    }

    let mut applied = audit(folder.path());
    while applied + 3 <= BLOCKS {
        let delay = Duration::from_millis(applied as u64 * 7 % 20);
        let (confirmed, _) = kill_victim(folder.path(), &format!("synced {}", applied + 3), delay);
        applied = audit(folder.path());
        assert!(applied >= confirmed);
    }
}

#[test]
fn damage_to_any_file_gives_an_error_or_a_store_that_is_whole() {
    let (world, folder) = (World::new(17_000), tempfile::tempdir().unwrap());
    let blocks: Vec<_> = world.blocks(6_000).take(14).collect();
    let (original, copy) = (folder.path().join("original"), folder.path().join("copy"));
    let store = Store::open(&original, world.chain.id()).unwrap();
    blocks.iter().for_each(|block| world.commit(&store, block, 2).unwrap());
    drop(store);
    // Opening it again cuts the journal down to what it holds.
    drop(Store::open(&original, world.chain.id()).unwrap());

    type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;
    fn flip(mut bytes: Vec<u8>, percent: usize) -> Option<Vec<u8>> {
        let at = bytes.len() * percent / 100;
        bytes.iter_mut().skip(at).take(8).for_each(|byte| *byte = !*byte);
        Some(bytes)
    }
    let damages: [Damage; 6] = [
        |_| None,
        |bytes| Some(bytes[..bytes.len() / 2].to_vec()),
        |bytes| Some(vec![0; bytes.len()]),
        |bytes| flip(bytes, 0),
        |bytes| flip(bytes, 50),
        |bytes| flip(bytes, 98),
    ];
    let mut errors = 0;
    for (file, (kind, damage)) in
        files_under(&original).iter().flat_map(|file| damages.iter().enumerate().map(move |d| (file, d)))
    {
        assert!(Command::new("cp").arg("-r").args([&original, &copy]).status().unwrap().success());
        let target = copy.join(file.strip_prefix(&original).unwrap());
        damage(fs::read(file).unwrap())
            .map_or_else(|| fs::remove_file(&target), |bytes| fs::write(&target, bytes))
            .unwrap();
        println!("damage {kind} to {}", target.display());
        if let Err(error) =
            Store::open(&copy, world.chain.id()).and_then(|store| world.audit(&store, &blocks))
        {
            assert!(matches!(error, StoreError::Damaged(_)), "{error}");
            errors += 1;
        }
        fs::remove_dir_all(&copy).unwrap();
    }
    assert!(errors > 20);
}

/// fjall's checksum leaves out a batch's sequence number. With a higher one, an old batch hides the tips of all later ones.
#[test]
fn one_wrong_bit_in_a_sequence_number_does_not_give_the_state_of_another_height() {
    /// In the first batch's number, which follows a tag and a count.
    const DAMAGED_BYTE: usize = 7;
    let (world, folder) = (World::new(100), tempfile::tempdir().unwrap());
    let blocks: Vec<_> = world.blocks(5).take(10).collect();
    let store = Store::open(folder.path(), world.chain.id()).unwrap();
    blocks.iter().for_each(|block| world.commit(&store, block, 2).unwrap());
    drop(store);
    drop(Store::open(folder.path(), world.chain.id()).unwrap());

    let is_journal = |file: &PathBuf| file.extension().is_some_and(|it| it == "jnl");
    let journal = files_under(folder.path()).into_iter().find(is_journal).unwrap();
    let mut bytes = fs::read(&journal).unwrap();
    bytes[DAMAGED_BYTE] ^= 0x10;
    fs::write(journal, bytes).unwrap();
    let audit = Store::open(folder.path(), world.chain.id()).and_then(|store| world.audit(&store, &blocks));
    assert!(matches!(audit, Err(StoreError::Damaged(_))), "{audit:?}");
}
