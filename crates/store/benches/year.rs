//! What a year of blocks costs: the disk that headers and certificates of 1,200 validators take, and the time of a start.
//!
//! `cargo bench -p tessel-store --bench year -- [BLOCKS [FILES]]`.
//!
//! A year's packs would fill 70 GB. So the start is timed on a store with as many packs and eras, each of one block, and with
//! a log that is as full as it gets.

#[path = "../tests/common/mod.rs"]
mod common;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use common::{Block, World, files_under};
use tessel_protocol::{BodyRef, Certificate, Hash, Header, Height, Round, Signature, Signers, ValidatorId};
use tessel_protocol::{Verified, Vote};
use tessel_store::{Batch, ERA_BLOCKS, Options, Store, fs::OsFs};

const VALIDATORS: u16 = 1_200;
/// At five a second.
const YEAR_BLOCKS: u32 = 5 * 365 * 86_400;
const PACK_ROUNDS: u32 = 4_096;

/// As hard to compress as a real one. Each `copy` has other signers.
fn certificate(vote: Vote, copy: u8) -> Certificate {
    let noise: Vec<u8> = (0..41u8).flat_map(|part| Hash::of("noise", &(vote, copy, part)).0).collect();
    let signers = (0..VALIDATORS).filter(|&id| noise[usize::from(id)] < 192).map(ValidatorId);
    let signature = Signature(std::array::from_fn(|at| noise[usize::from(VALIDATORS) + at]));
    Certificate { vote, signers: Signers::of(VALIDATORS.into(), signers), signature }
}

struct Writer<'a> {
    world: &'a World,
    store: Store,
    tip: Option<Block>,
}

impl Writer<'_> {
    fn open<'a>(world: &'a World, folder: &Path, era_blocks: u32, tip: Option<Block>) -> Writer<'a> {
        let (guards, options) = (Some((folder, &world.chain)), Options { era_blocks, ..Options::default() });
        let store = Store::open_on(Arc::new(OsFs), &folder.join("store"), world.chain.id(), guards, options);
        Writer { world, store: store.unwrap(), tip }
    }

    /// Each block has a transfer, so that all its roots are new. No stored certificate is the one that a header carries.
    fn add(&mut self, blocks: Range<u32>, round_of: impl Fn(u32) -> u32, per_write: u32) {
        let mut batch = Batch::default();
        for height in blocks.clone() {
            let mut block = self.world.block(self.tip.as_ref(), round_of(height), 1);
            let parent_certificate = self.tip.as_ref().map(|parent| certificate(parent.header.link(), 0));
            let body = BodyRef { root: Hash::of("body", &height), ..block.header.body };
            block.header = Header { parent_certificate, body, ..Header::clone(&block.header) }.into();
            block.store(&mut batch);
            for vote in [block.header.link(), Vote::Finalize { target: block.header.checkpoint() }] {
                batch.certificate(Verified::from_own_disk(certificate(vote, 1)));
            }
            batch.anchor(block.header.clone());
            batch.apply(block.header.clone(), block.transfers.clone());
            if height.is_multiple_of(256) {
                batch.snapshot(Height(height), block.state.clone());
            }
            if height.is_multiple_of(per_write) || height + 1 == blocks.end {
                self.store.write(std::mem::take(&mut batch)).unwrap();
            }
            self.tip = Some(block);
        }
    }
}

fn pack_size(world: &World, blocks: u32) {
    let folder = tempfile::tempdir().unwrap();
    Writer::open(world, folder.path(), ERA_BLOCKS, None).add(1..blocks, |height| height, 100);
    let mut packs = files_under(&folder.path().join("store/headers"));
    packs.sort();
    let [old, new] =
        [1, packs.len() - 2].map(|it| packs[it].metadata().unwrap().len() / u64::from(PACK_ROUNDS));
    let year = old as f64 * 365.0 * 86_400.0 / 1e9;
    println!(
        "a block takes {new} bytes in the last two packs, and then {old}: {year:.1} GB a year at one a second"
    );
}

fn start(world: &World, files: u32) {
    const LAST_BLOCKS: u32 = 900;
    let folder = tempfile::tempdir().unwrap();
    let mut writer = Writer::open(world, folder.path(), 1, None);
    writer.add(1..files, |height| height * PACK_ROUNDS, 512);
    // One write, since each would end a segment where an era has one block.
    writer.add(files..files + LAST_BLOCKS, |height| files * PACK_ROUNDS + height, u32::MAX);
    drop(writer);
    for _ in 0..3 {
        let began = Instant::now();
        let store = Writer::open(world, folder.path(), 1, None).store;
        world.load(&store).unwrap();
        store
            .certificates_from((store.anchored().unwrap().unwrap().round - 16).number(), usize::MAX)
            .unwrap();
        store.first_final_after(Round(0)).unwrap().unwrap();
        let started = began.elapsed();
        store.finality_proof(Height(files / 3)).unwrap().unwrap();
        println!(
            "with {files} packs and eras, a start takes {started:.0?}, and an old proof {:.1?}",
            began.elapsed() - started
        );
    }
}

fn main() {
    let numbers: Vec<u32> = std::env::args().filter_map(|word| word.parse().ok()).collect();
    let world = World::among(VALIDATORS, 1_000);
    pack_size(&world, *numbers.first().unwrap_or(&(6 * PACK_ROUNDS)));
    start(&world, *numbers.get(1).unwrap_or(&(YEAR_BLOCKS / PACK_ROUNDS)));
}
