//! A store that is interrupted keeps all that it confirmed. One that is damaged says so, or is
//! whole up to some earlier point, as an old copy would be.

mod common;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use common::{Block, World, files_in, files_under, film, write};
use tessel_store::{MemoryFs, Options, Store, StoreError, fs::OsFs};

#[test]
fn a_crash_between_any_two_calls_leaves_a_store_that_goes_on_and_leaks_no_chunk() {
    let (world, disk) = (World::new(600), Arc::new(MemoryFs::default()));
    let frames = film(&disk);
    let blocks: Vec<_> = world.blocks(3).take(20).collect();
    let store = Store::small(disk.clone(), world.chain.id()).unwrap();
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

    let frames = std::mem::take(&mut *frames.lock().unwrap());
    for frame in
        (0..).zip(frames).flat_map(|(seed, frame)| [frame.after_power_cut(seed), frame]).map(Arc::new)
    {
        let store = Store::small(frame.clone(), world.chain.id()).unwrap();
        let applied = world.audit(&store, &blocks).unwrap();
        blocks[applied..].iter().for_each(|block| world.commit(&store, block, 0).unwrap());
        assert_eq!(world.audit(&store, &blocks).unwrap(), 20);
        let has_chunks = |block: &&Block| store.snapshot_chunk(block.header.height, 0).unwrap().is_some();
        assert_eq!(blocks.iter().filter(has_chunks).count(), 2);
        assert!(
            frame.files().iter().all(|(path, _)| path.extension().is_none_or(|it| it != "draft")),
            "{:?}",
            frame.files()
        );
        assert!(
            files_in(&frame, "store/log").len() == 1
                && files_in(&frame, "store/eras/000000000002").is_empty()
        );
    }
}

const VICTIM_FOLDER: &str = "TESSEL_TEST_VICTIM_FOLDER";
const BLOCKS: usize = 60;
const TRANSFERS: u32 = 3_000;

/// With threads, and with files so small that there are folds all the way.
fn open(folder: &Path, world: &World) -> Result<Store, StoreError> {
    let options = Options { era_blocks: 4, segment_bytes: 1 << 20, ..Options::default() };
    Store::open_on(Arc::new(OsFs), folder, world.chain.id(), None, options)
}

/// What the killed process does: it goes on from wherever the store is, and reports each sync.
fn be_the_victim(folder: &Path) {
    let world = World::new(17_000);
    println!("\nopening");
    let store = open(folder, &world).unwrap();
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
    let audit = |folder: &Path| {
        let store = open(folder, &world).unwrap();
        let (applied, held) = (world.audit(&store, &blocks).unwrap(), store.held().unwrap());
        // A body that is missing leaves the held set, and is no error.
        let mut unpruned = blocks[..applied].iter().rev().take(6);
        assert!(unpruned.all(|block| held.contains(&block.header.height)), "{held:?} of {applied}");
        applied
    };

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
    let store = open(&original, &world).unwrap();
    blocks.iter().for_each(|block| world.commit(&store, block, 2).unwrap());
    drop(store);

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
        if let Err(error) = open(&copy, &world).and_then(|store| world.audit(&store, &blocks)) {
            assert!(matches!(error, StoreError::Damaged(_)), "{error}");
            errors += 1;
        }
        fs::remove_dir_all(&copy).unwrap();
    }
    assert!(errors > 20);
}
