//! The disk that a year of blocks takes, with the certificates of 1,200 validators.
//!
//! `cargo bench -p tessel-store --bench year -- [TRANSFERS_PER_BLOCK [BLOCKS]]`. Nothing is pruned, and there are no snapshots.

#[path = "../tests/common/mod.rs"]
mod common;

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use common::{Block, World};
use tessel_protocol::{BodyRef, Certificate, Hash, Header, Signature, Signers, ValidatorId, Verified, Vote};
use tessel_store::{Batch, Store};

const YEAR_BLOCKS: f64 = 365.0 * 86_400.0;

/// The journal is left out, since it is bounded.
fn disk_bytes(path: &Path) -> u64 {
    let inside = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let inside =
        inside.filter(|path| path.extension().is_none_or(|it| it != "jnl")).map(|it| disk_bytes(&it));
    inside.sum::<u64>() + path.metadata().map_or(0, |metadata| metadata.blocks() * 512)
}

/// As hard to compress as a real one.
fn certificate(vote: Vote) -> Certificate {
    let noise: Vec<u8> = (0..41u8).flat_map(|part| Hash::of("noise", &(vote, part)).0).collect();
    let signers = Signers::of(1_200, (0..1_200).filter(|&id| noise[usize::from(id)] < 180).map(ValidatorId));
    Certificate { vote, signers, signature: Signature(std::array::from_fn(|at| noise[1_200 + at])) }
}

fn main() {
    let numbers: Vec<u32> = std::env::args().filter_map(|word| word.parse().ok()).collect();
    let transfers = *numbers.first().unwrap_or(&0);
    let blocks = *numbers.get(1).unwrap_or(if transfers == 0 { &200_000 } else { &2_000 });
    let (world, folder) = (World::new(400_000), tempfile::tempdir().unwrap());
    let store = Store::open(folder.path(), world.chain.id()).unwrap();
    let (mut parent, mut batch) = (None::<Block>, Batch::default());
    for round in 1..=blocks {
        let mut block = world.block(parent.as_ref(), round, transfers);
        let parent_certificate = parent.map(|parent| certificate(parent.header.link()));
        let body = BodyRef { root: block.header.transfers_root, ..block.header.body };
        block.header = Header { parent_certificate, body, ..Header::clone(&block.header) }.into();
        block.store(&mut batch);
        for vote in [block.header.link(), Vote::Finalize { target: block.header.checkpoint() }] {
            batch.certificate(Verified::from_own_disk(certificate(vote)));
        }
        batch.anchor(block.header.clone());
        batch.apply(block.header.clone(), block.transfers.clone());
        if transfers > 0 || round.is_multiple_of(100) {
            store.write(std::mem::take(&mut batch)).unwrap();
        }
        if round.is_multiple_of(blocks / 4) {
            let each = disk_bytes(folder.path()) as f64 / f64::from(round);
            println!("{round} blocks: {each:.0} bytes each, or {:.1} GB a year", each * YEAR_BLOCKS / 1e9);
        }
        parent = Some(block);
    }
}
