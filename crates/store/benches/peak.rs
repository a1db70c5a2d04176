//! What a store costs at peak load: 3,000 transfers a block among 400,000 wallets.
//!
//! `cargo bench -p tessel-store --bench peak -- [BLOCKS [BODIES_KEPT]]`. Blocks come as fast as they can be
//! built, so folds, snapshots and the index get in their way far more than on a real chain.

#[path = "../tests/common/mod.rs"]
mod common;

use std::{fs, io::Write, os::unix::fs::MetadataExt, path::Path, time::Instant};

use common::{World, write};
use tessel_protocol::{Hash, Height, TransferId};
use tessel_store::{ERA_BLOCKS, Store};

/// As often as a node saves its state.
const SNAPSHOT_INTERVAL: u32 = 256;

const BLOCKS_PER_LINE: u32 = 2_048;
const TRANSFERS: u32 = 3_000;

/// A number from a file of /proc, after its label.
fn counter(file: &str, label: &str) -> f64 {
    let text = fs::read_to_string(file).unwrap_or_default();
    text.lines()
        .find_map(|line| line.strip_prefix(label)?.split_whitespace().next()?.parse().ok())
        .unwrap_or(f64::NAN)
}

fn resident_mb() -> f64 {
    counter("/proc/self/status", "VmRSS:") / 1e3
}

/// The CPU time of this thread, and of all those that last.
fn cpu_ms() -> (f64, f64) {
    let of = |thread: &Path| counter(&format!("{}/schedstat", thread.display()), "") / 1e6;
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    (
        of(Path::new("/proc/thread-self")),
        threads.map(|thread| of(&thread.path())).filter(|ms| ms.is_finite()).sum(),
    )
}

fn disk_mb(path: &Path) -> f64 {
    let inside = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| disk_mb(&entry.path()));
    inside.sum::<f64>() + path.metadata().map_or(0.0, |metadata| metadata.blocks() as f64 * 512e-6)
}

fn timed(times: &mut Vec<f64>, work: impl FnOnce()) {
    let start = Instant::now();
    work();
    times.push(start.elapsed().as_secs_f64() * 1e3);
}

fn spread(times: &mut Vec<f64>) -> String {
    let mut times = std::mem::take(times);
    times.sort_by(f64::total_cmp);
    let [p50, p99, p999, max] = [500, 990, 999, 1_000].map(|share| times[(times.len() - 1) * share / 1_000]);
    format!("{p50:.2}/{p99:.1}/{p999:.1}/{max:.0}")
}

fn main() {
    let numbers: Vec<u32> = std::env::args().filter_map(|word| word.parse().ok()).collect();
    let (blocks, keep) = (*numbers.first().unwrap_or(&8_192), *numbers.get(1).unwrap_or(&u32::MAX));
    let (world, folder) = (World::new(400_000), tempfile::tempdir().unwrap());
    let (before, start) = (resident_mb(), Instant::now());
    let store = Store::open_guarded(&folder.path().join("store"), folder.path(), &world.chain).unwrap();
    let (memory, disk) = (resident_mb() - before, disk_mb(folder.path()));
    println!("empty: {memory:.1} MB in memory, {disk:.2} MB on disk, created in {:.0?}", start.elapsed());
    println!("times are p50/p99/p99.9/max in ms; CPU is for each block; memory includes the ledger's");

    let [mut writes, mut bare, mut misses]: [Vec<f64>; 3] = Default::default();
    // The disk's own time, since others may be using it. Its few bytes count among those written.
    let mut probe = fs::File::create(folder.path().join("probe")).unwrap();
    let (mut own_cpu, mut last) = (0.0, (0.0, 0.0));
    for block in world.blocks(TRANSFERS).take(blocks as usize) {
        let (height, cpu_before) = (block.header.height, cpu_ms().0);
        timed(&mut writes, || write(&store, |batch| block.store(batch)).unwrap());
        let justified = world.certificate(block.header.link());
        timed(&mut writes, || write(&store, |batch| batch.certificate(justified)).unwrap());
        let mut batch = Default::default();
        world.finalize(&block, &mut batch);
        if height.0.is_multiple_of(SNAPSHOT_INTERVAL) {
            batch.snapshot(height, block.state.clone());
        }
        if height.0.is_multiple_of(ERA_BLOCKS / 4) {
            batch.prune(Height(1)..height - keep);
        }
        timed(&mut writes, || store.write(batch).unwrap());
        timed(&mut bare, || probe.write_all(&[0]).and_then(|()| probe.sync_data()).unwrap());
        timed(&mut misses, || drop(store.locate(&TransferId(Hash::of("absent", &height).0))));
        own_cpu += cpu_ms().0 - cpu_before;
        if height.0.is_multiple_of(BLOCKS_PER_LINE) {
            let now = (
                own_cpu + cpu_ms().1 - cpu_ms().0,
                counter("/proc/self/io", "write_bytes:") / f64::from(TRANSFERS),
            );
            let [cpu, written] = [now.0 - last.0, now.1 - last.1].map(|sum| sum / f64::from(BLOCKS_PER_LINE));
            let [writes, bare, misses] = [&mut writes, &mut bare, &mut misses].map(spread);
            let (memory, disk) = (resident_mb(), disk_mb(folder.path()));
            println!(
                "height {height}: write {writes}, bare sync {bare}, search {misses}, CPU {cpu:.0} ms, \
                 {written:.0} bytes written for each transfer, {memory:.0} MB in memory, {disk:.0} MB on disk"
            );
            last = now;
        }
    }
}
