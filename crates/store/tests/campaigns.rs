//! Seeded campaigns against a store with its guards: power cuts, a full disk, failed calls and flipped bits.
//!
//! A script of batches is written, and beside it is kept a plain account of what the store must then hold.
//! `SEED=N` runs the campaigns from another first seed.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::thread;

use common::{Block, World, files_in, flip, write};
use tessel_protocol::{Evidence, Hash, Height, Offence, Round, SkipCertificate, Verified, Vote, fixture};
use tessel_store::fs::Call;
use tessel_store::{Batch, MemoryFs, Options, Store, StoreError};

const EIO: i32 = 5;
const ENOSPC: i32 = 28;
const ESHUTDOWN: i32 = 108;
const STORE: &str = "data/store";
const BLOCKS: u32 = 48;
/// As a node opens its store.
const HEALING: Options = Options { heals: true, ..Options::SMALL };

/// What a store must hold after some batch.
#[derive(Default, Clone)]
struct Expected {
    anchored: u32,
    applied: u32,
    /// Pruning may lag behind a snapshot that was lost, so more may be held.
    held: BTreeSet<u32>,
    /// Those after the applied tip.
    stored: Vec<Block>,
    justified: Vec<Vote>,
    evidence: Option<Evidence>,
}

struct Script {
    world: World,
    blocks: Vec<Block>,
    batches: Vec<Batch>,
    /// One more than there are batches.
    expected: Vec<Expected>,
}

static SCRIPT: LazyLock<Script> = LazyLock::new(|| {
    let (world, mut blocks) = (World::new(300), Vec::<Block>::new());
    for height in 1..=BLOCKS {
        // Runs of four are close, so that they are thinned, and the rounds span five packs.
        // Some segments are mostly bodies, and so are linked and not copied.
        let (round, transfers) =
            (height / 4 * 1_600 + height % 4 * 2 + 2, [3, 0, 60, 3][height as usize / 6 % 4]);
        blocks.push(world.block(blocks.last(), round, transfers));
    }
    let mut script = Script { world, blocks, batches: Vec::new(), expected: vec![Expected::default()] };
    (1..=BLOCKS).for_each(|height| script.add_height(height));
    script
});

impl Script {
    /// Each batch carries its number in a skip certificate, by which a store tells how far it has come.
    fn add(&mut self, fill: impl FnOnce(&World, &mut Batch, &mut Expected)) {
        let (mut batch, mut expected) = (Batch::default(), self.expected[self.batches.len()].clone());
        fill(&self.world, &mut batch, &mut expected);
        let (round, signed) =
            (Round(self.expected.len() as u32), self.world.certificate(fixture::finalize(1, 0)));
        let (signers, signature) = (signed.signers.clone(), signed.signature);
        batch.skip_certificate(Verified::from_own_disk(SkipCertificate { round, signers, signature }));
        self.batches.push(batch);
        self.expected.push(expected);
    }

    fn add_height(&mut self, height: u32) {
        let block = self.blocks[height as usize - 1].clone();
        let (parent, header) =
            (height.checked_sub(2).map(|it| self.blocks[it as usize].clone()), &block.header);
        let is_passed = (19..=23).contains(&height);
        if height.is_multiple_of(5) {
            self.add(|world, batch, expected| {
                let abandoned = world.block(parent.as_ref(), header.round.0 - 1, 2);
                abandoned.store(batch);
                batch.certificate(world.certificate(abandoned.header.link()));
                batch.foothold(header.height, abandoned.state.clone());
                expected.justified.push(abandoned.header.link());
                expected.stored.push(abandoned);
            });
        }
        if !is_passed || height == 21 {
            self.add(|_, batch, expected| {
                block.store(batch);
                expected.stored.push(block.clone());
            });
        }
        self.add(|world, batch, expected| {
            let votes = [header.link(), Vote::Finalize { target: header.checkpoint() }];
            votes.into_iter().for_each(|vote| batch.certificate(world.certificate(vote)));
            batch.anchor(header.clone());
            expected.anchored = height;
            expected.justified.push(header.link());
            match height {
                19..23 => return,
                23 => batch.skip_to(header.clone(), block.state.clone()),
                _ => batch.apply(header.clone(), block.transfers.clone()),
            }
            expected.applied = height;
            expected.held.insert(if height == 23 { 21 } else { height });
            expected.stored.clear();
            if height.is_multiple_of(4) {
                batch.snapshot(header.height, block.state.clone());
            }
        });
        match height {
            30 | 44 => self.add(|_, batch, expected| {
                let era = if height == 30 { 5..9 } else { 25..29 };
                batch.prune(Height(era.start)..Height(era.end));
                expected.held.retain(|height| !era.contains(height));
            }),
            33..=36 => {
                let old = self.blocks[[22, 6, 19, 7][height as usize - 33] - 1].clone();
                self.add(|_, batch, expected| {
                    expected.held.insert(old.header.height.0);
                    batch.recover(old.header, old.body, old.transfers);
                });
            }
            38 => self.add(|World { chain, .. }, batch, expected| {
                let [first, second] =
                    [0, 1].map(|branch| fixture::quorum(chain, fixture::finalize(9, branch)));
                batch.evidence(
                    expected
                        .evidence
                        .insert(Evidence::of(Offence::votes(first, second), chain))
                        .clone()
                        .into(),
                );
            }),
            _ => {}
        }
    }

    fn open(&self, disk: &Arc<MemoryFs>, is_threaded: bool) -> Result<Store, StoreError> {
        self.open_with(disk, Options { is_threaded, ..Options::SMALL })
    }

    fn open_with(&self, disk: &Arc<MemoryFs>, options: Options) -> Result<Store, StoreError> {
        let chain = &self.world.chain;
        Store::open_on(disk.clone(), STORE.as_ref(), chain.id(), Some(("data".as_ref(), chain)), options)
    }

    /// Reads everything, and panics at a wrong answer. Returns the heights that should be held, and are not.
    fn check(&self, store: &Store) -> Result<Vec<u32>, StoreError> {
        let expected = &self.expected[progress(store)];
        let state = self.world.load(store)?;
        let tips = [store.anchored()?, store.applied()?].map(|tip| tip.map_or(0, |it| it.height.0));
        assert_eq!(tips, [expected.anchored, expected.applied]);
        let tip = self.blocks[..expected.applied as usize].last();
        assert_eq!(state.summary(), tip.map_or(&self.world.genesis, |tip| &tip.state).summary());
        assert!(expected.evidence.is_none() || store.evidence()? == expected.evidence, "a fork is forgotten");
        let votes = Vec::from_iter(store.certificates_from(0, usize::MAX)?.iter().map(|it| it.vote));
        assert!(votes.iter().filter(|vote| !vote.is_finalize()).eq(&expected.justified));
        for Block { header, body, .. } in &expected.stored {
            assert_eq!(store.body(&header.checkpoint())?.as_ref(), Some(body));
        }
        for Block { header, transfers, .. } in &self.blocks[..expected.anchored as usize] {
            assert_eq!(
                store.finality_proof(header.height)?.expect("a final block has a proof").header,
                **header
            );
            let found = store.transfers(header.height, &state)?;
            assert!(found.as_ref().is_none_or(|found| found.list() == transfers.list()));
            if store.held()?.contains(&header.height) {
                assert!(found.is_some(), "height {} is held, and has no body", header.height);
                match transfers.ids().first().map(|id| store.locate(id)) {
                    None | Some(Err(StoreError::Indexing)) => {}
                    Some(heights) => assert!(heights?.contains(&header.height)),
                }
            }
        }
        for height in store.snapshot_heights()? {
            for index in 0..2 {
                let chunk = store.snapshot_chunk(height, index)?;
                assert!(chunk.is_none() || chunk == self.blocks[height.0 as usize - 1].state.chunk(index));
            }
        }
        let held = store.held()?;
        Ok(expected.held.iter().copied().filter(|&height| !held.contains(&Height(height))).collect())
    }
}

/// How many batches a store has taken.
fn progress(store: &Store) -> usize {
    store.skip_certificate().unwrap().map_or(0, |it| it.round.0 as usize)
}

fn draw(seed: u64, purpose: (&str, u64), below: u64) -> u64 {
    u64::from_le_bytes(*Hash::of("campaign", &(seed, purpose)).0.first_chunk().unwrap()) % below
}

/// Runs each seed, on a few threads, and counts the outcomes.
fn campaign(seeds: u64, run: impl Fn(u64) -> Vec<String> + Sync) -> BTreeMap<String, u32> {
    const THREADS: u64 = 4;
    let first: u64 = std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap());
    let run = |seed| {
        let named = thread::Builder::new().name(format!("seed {seed}"));
        thread::scope(|scope| named.spawn_scoped(scope, || run(seed)).unwrap().join().unwrap())
    };
    let mut outcomes = BTreeMap::new();
    thread::scope(|scope| {
        let share =
            |part| Vec::from_iter((first + part..first + seeds).step_by(THREADS as usize).flat_map(run));
        for thread in Vec::from_iter((0..THREADS).map(|part| scope.spawn(move || share(part)))) {
            thread.join().unwrap().into_iter().for_each(|outcome| *outcomes.entry(outcome).or_default() += 1);
        }
    });
    println!("{outcomes:#?}");
    outcomes
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    /// Every call fails from one on, and then what was not synced may be lost.
    PowerCut,
    /// The same, but the kernel lives on.
    Kill,
    /// Nothing more can be written or created.
    FullDisk,
    /// One call fails.
    FailedCall,
}

/// The fault begins at the call with this number, which may be one of a start, of a fold or of a snapshot.
fn arm(disk: &MemoryFs, fault: Fault, at: u64) {
    let calls = AtomicU64::new(0);
    disk.set_hook(move |call, _| {
        let number = calls.fetch_add(1, Relaxed);
        let (fails, code) = match fault {
            Fault::PowerCut | Fault::Kill => (number >= at, ESHUTDOWN),
            Fault::FullDisk => (number >= at && !matches!(call, Call::Open | Call::Read(_)), ENOSPC),
            Fault::FailedCall => (number == at, EIO),
        };
        if fails { Err(io::Error::from_raw_os_error(code)) } else { Ok(()) }
    });
}

/// Each seed takes a store through the script, with a fault in each life. Odd seeds have the threads that nodes have, and a reader.
#[test]
fn faults_at_any_call_lose_nothing_that_was_confirmed_and_need_no_operator() {
    let script = &*SCRIPT;
    let outcomes = campaign(192, |seed| {
        let (mut disk, mut confirmed, mut faults) = (Arc::new(MemoryFs::default()), 0, Vec::new());
        for life in 0.. {
            let fault = [Fault::PowerCut, Fault::Kill, Fault::FullDisk, Fault::FailedCall]
                [draw(seed, ("fault", life), 4) as usize];
            let most_calls = [60, 600, 600][draw(seed, ("span", life), 3) as usize];
            arm(&disk, fault, draw(seed, ("call", life), most_calls));
            let outcome = script
                .open_with(&disk, Options { is_threaded: seed % 2 == 1, ..HEALING })
                .and_then(|store| {
                    script.world.load(&store)?;
                    confirmed = progress(&store);
                    thread::scope(|scope| {
                        let writer = scope.spawn(|| {
                            script.batches[confirmed..]
                                .iter()
                                .try_for_each(|batch| store.write(batch.clone()).map(|()| confirmed += 1))
                        });
                        while seed % 2 == 1 && !writer.is_finished() {
                            read_something(script, &store, seed);
                        }
                        writer.join().unwrap()
                    })
                });
            faults.extend(outcome.is_err().then(|| format!("{fault:?}")));
            disk = Arc::new(if fault == Fault::PowerCut {
                disk.after_power_cut(draw(seed, ("cut", life), u64::MAX))
            } else {
                MemoryFs::clone(&disk)
            });

            // The power may also fail now, which shows what a failed sync has lost. This is on a copy.
            for copy in [MemoryFs::clone(&disk), disk.after_power_cut(draw(seed, ("copy", life), u64::MAX))] {
                let store = script.open(&Arc::new(copy), false).unwrap();
                assert!((confirmed..=confirmed + 1).contains(&progress(&store)), "{fault:?} in life {life}");
                assert_eq!(script.check(&store).unwrap(), [0; 0]);
                assert!(store.confirmed_height() <= Height(script.expected[progress(&store)].applied));
            }
            if confirmed == script.batches.len() {
                break;
            }
        }
        faults
    });
    assert!(outcomes.len() == 4 && outcomes.values().all(|&count| count >= 200), "{outcomes:?}");
}

/// A read may fail while the disk does, but it is never wrong.
fn read_something(script: &Script, store: &Store, seed: u64) {
    let Block { header, body, .. } =
        &script.blocks[draw(seed, ("read", progress(store) as u64), BLOCKS.into()) as usize];
    assert!(store.final_header(header.height).ok().flatten().is_none_or(|found| found == **header));
    assert!(store.body(&header.checkpoint()).ok().flatten().is_none_or(|found| found == body));
    thread::sleep(std::time::Duration::from_micros(200));
}

/// Each seed flips one bit, in a file drawn evenly, of the disk as it was after some batch. A tool must
/// find the store whole but for one body, or say that it is damaged, and then a node must heal it.
#[test]
fn a_flipped_bit_is_never_believed_and_needs_no_operator() {
    let (script, disk) = (&*SCRIPT, Arc::new(MemoryFs::default()));
    let store = script.open(&disk, false).unwrap();
    let disks = Vec::from_iter(script.batches.iter().map(|batch| {
        store.write(batch.clone()).unwrap();
        MemoryFs::clone(&disk)
    }));
    let outcomes = campaign(5_000, |seed| {
        let written = 1 + draw(seed, ("batch", 0), disks.len() as u64) as usize;
        let disk = Arc::new(disks[written - 1].clone());
        let files = Vec::from_iter(disk.files().into_iter().filter(|(_, size)| *size > 0));
        let (path, size) = &files[draw(seed, ("file", 0), files.len() as u64) as usize];
        flip(&disk, path, draw(seed, ("bit", 0), 8 * size) as usize);
        let kind = path.strip_prefix(STORE).or(path.strip_prefix("data")).unwrap().iter().next().unwrap();
        vec![format!("{}: {}", kind.display(), outcome_of_rot(script, &disk, written, path))]
    });
    let expected = [
        "log: healed",
        "snapshots: healed",
        "eras: healed",
        "eras: mended",
        "headers: whole",
        "manifest: whole",
    ];
    assert!(expected.iter().all(|outcome| outcomes.contains_key(*outcome)), "{outcomes:?}");
}

fn outcome_of_rot(script: &Script, disk: &Arc<MemoryFs>, written: usize, path: &Path) -> &'static str {
    let mend = || {
        let store = script.open(disk, false)?;
        assert_eq!(progress(&store), written, "rot in {path:?} has passed for a torn write");
        let lacking = script.check(&store)?;
        for Block { header, body, transfers, .. } in
            lacking.iter().map(|&it| script.blocks[it as usize - 1].clone())
        {
            write(&store, |batch| batch.recover(header, body, transfers))?;
        }
        // A fold must not give rot a new checksum.
        write(&store, |_| ())?;
        assert_eq!((lacking.len() <= 1, script.check(&script.open(disk, false)?)?), (true, vec![]));
        Ok(if lacking.is_empty() { "whole" } else { "mended" })
    };
    mend().unwrap_or_else(|error: StoreError| {
        assert!(matches!(error, StoreError::Damaged(_)), "{path:?}: {error}");
        heal(script, disk, written);
        "healed"
    })
}

/// A node starts on the store, says that it has gone back, and gets the rest from its peers. No operator helps.
fn heal(script: &Script, disk: &Arc<MemoryFs>, written: usize) {
    let (eras, expected) = (files_in(disk, "data/store/eras"), &script.expected[written]);
    let store = script.open_with(disk, HEALING).unwrap();
    let state = script.world.load(&store).unwrap();
    assert_eq!(
        (store.evidence().unwrap(), store.confirmed_height().0),
        (expected.evidence.clone(), expected.applied)
    );
    let applied = store.applied().unwrap().map_or(0, |it| it.height.0 as usize);
    let tip = script.blocks[..applied].last();
    assert_eq!(state.summary(), tip.map_or(&script.world.genesis, |tip| &tip.state).summary());
    assert!(store.held().unwrap().iter().all(|run| run.end.0 as usize <= applied + 1));
    assert!(eras.iter().all(|file| disk.files().contains(file)), "it has given up old bodies");
    for header in store.stored_after(Round(0)).unwrap() {
        store.body(&header.checkpoint()).unwrap().unwrap();
    }

    let store = script.open_with(disk, HEALING).unwrap();
    for block in &script.blocks[applied..] {
        write(&store, |batch| {
            block.store(batch);
            script.world.finalize(block, batch);
        })
        .unwrap();
    }
    assert_eq!(
        script.world.audit(&script.open(disk, false).unwrap(), &script.blocks).unwrap(),
        BLOCKS as usize
    );
}
