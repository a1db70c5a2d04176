//! `index FOLDER [ENTRIES [KEPT_ENTRIES]]`: fills an index with no pause, beside a file that is synced as a log is.
//!
//! Blocks are uneven, with 6,000 entries on average. A block counts once it is indexed, so if the index falls behind, the
//! writer offers it again. With `KEPT_ENTRIES`, older blocks are pruned an era at a time. Every look-up is checked.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use tessel_protocol::{ChainId, Height, TransferId};
use tessel_store::StoreError;
use tessel_store::fs::OsFs;
use tessel_store::index::{Index, Key};
use xxhash_rust::xxh3::xxh3_64;

const ERA: u32 = 4_096;
const MEAN_ENTRIES: u64 = 6_000;

fn noise(height: u32, place: u32) -> u64 {
    xxh3_64(&(u64::from(height) << 32 | u64::from(place)).to_le_bytes())
}

fn id(height: u32, place: u32) -> TransferId {
    let mut id = [0; 32];
    id[..8].copy_from_slice(&noise(height, place).to_le_bytes());
    TransferId(id)
}

fn entries(height: u32) -> u32 {
    [600, 1_400, 4_000, 18_000][noise(height, u32::MAX) as usize % 4]
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let [median, high, most] = [0.5, 0.999, 1.0].map(|it| times[((times.len() - 1) as f64 * it) as usize]);
    println!("{what}: {} of them, median {median:.1?}, p99.9 {high:.1?}, longest {most:.1?}", times.len());
}

fn figure(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(file).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

fn main() {
    let args = Vec::from_iter(env::args().skip(1).filter(|it| it != "--bench"));
    let scratch = tempfile::tempdir_in(args.first().map_or(env::temp_dir(), PathBuf::from)).unwrap();
    let blocks = |at: usize| args.get(at).map(|it| (it.parse::<u64>().unwrap() / MEAN_ENTRIES) as u32);
    let (last, kept) = (blocks(1).unwrap_or(10_000), blocks(2).unwrap_or(u32::MAX));
    let folder = scratch.path().join("index");
    let open = |held| {
        Index::open(
            Arc::new(OsFs),
            folder.clone(),
            ChainId([0; 32]),
            held,
            Height(u32::MAX),
            true,
            tessel_store::Stagger::NONE,
        )
        .unwrap()
    };
    let index = open(Default::default());
    let (first, tip, is_done) = (AtomicU32::new(1), AtomicU32::new(0), AtomicBool::new(false));
    let (began, mut synced_bytes, mut most_files) = (Instant::now(), 0, 0);

    let look_up = |turn: u32| {
        let (low, high) = (first.load(SeqCst), tip.load(SeqCst));
        let height = low + noise(turn, 0) as u32 % (high + 1).checked_sub(low).filter(|&it| it > 0)?;
        let (id, began) = (id(height, turn % entries(height)), Instant::now());
        match index.locate(&id) {
            Err(StoreError::Indexing) => return None,
            found => assert!(found.unwrap().contains(&Height(height)) || height < first.load(SeqCst)),
        }
        Some(began.elapsed())
    };
    let going =
        || (0..).take_while(|_| !is_done.load(SeqCst)).inspect(|_| thread::sleep(Duration::from_millis(10)));
    thread::scope(|scope| {
        scope.spawn(|| {
            report("look-ups meanwhile that were not put off", going().filter_map(look_up).collect())
        });
        scope.spawn(|| {
            let (log, frame) = (fs::File::create(scratch.path().join("log")).unwrap(), vec![7; 65_536]);
            let append = |turn: u32| {
                // Like a segment, it grows and is dropped.
                if turn.is_multiple_of(1_000) {
                    log.set_len(0).unwrap();
                }
                let began = Instant::now();
                log.write_all_at(&frame, u64::from(turn % 1_000) * 65_536)
                    .and_then(|()| log.sync_data())
                    .unwrap();
                synced_bytes += frame.len() as u64;
                began.elapsed()
            };
            report("synced appends meanwhile", going().map(append).collect());
        });
        let (mut adds, mut gaps) = (Vec::new(), Vec::new());
        for height in 1..=last {
            let keys = move || (0..entries(height)).map(|place| Key::of_id(&id(height, place))).collect();
            let add = || index.add_keys(Height(height), entries(height) as usize, keys);
            let began = Instant::now();
            add();
            adds.push(began.elapsed());
            while !index.is_whole() {
                thread::sleep(Duration::from_millis(1));
                add();
            }
            gaps.push(began.elapsed());
            tip.store(height, SeqCst);
            if height - first.load(SeqCst) >= kept.saturating_add(ERA) {
                let era = Height(first.fetch_add(ERA, SeqCst));
                index.forget(era..era + ERA);
            }
            if height.is_multiple_of(64) {
                most_files = most_files.max(fs::read_dir(&folder).unwrap().count());
            }
        }
        println!("the last block was indexed after {:.0?}", began.elapsed());
        let is_merging = || fs::read_dir(&folder).unwrap().any(|it| it.unwrap().path().extension().is_some());
        while (0..100).inspect(|_| thread::sleep(Duration::from_millis(10))).any(|_| is_merging()) {}
        is_done.store(true, SeqCst);
        report("adds", adds);
        report("waits until the index had room", gaps);
    });
    let (total, took) = ((1..=last).map(|it| f64::from(entries(it))).sum::<f64>(), began.elapsed());
    let written = figure("/proc/self/io", "wchar:") - synced_bytes;
    let sizes =
        Vec::from_iter(fs::read_dir(&folder).unwrap().filter_map(|it| Some(it.ok()?.metadata().ok()?.len())));
    println!(
        "{total} entries were merged after {took:.0?}, with {:.2} bytes written for each",
        written as f64 / total
    );
    println!("{} files of {} MB, and at most {most_files}", sizes.len(), sizes.iter().sum::<u64>() >> 20);
    println!("{} MB of memory at most", figure("/proc/self/status", "VmHWM:") >> 10);
    report("look-ups afterwards", (0..5_000).filter_map(look_up).collect());
    drop(index);
    let began = Instant::now();
    let _index = open([Height(first.load(SeqCst))..Height(last + 1)].into());
    println!("a start takes {:.1?}", began.elapsed());
}
