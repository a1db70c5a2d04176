//! The files that make old balances and receipts quick. No mutation gets past their checksums, so guides and sums also
//! come alone.

use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use tessel_ledger::{GROUP_TRANSFERS, Guide, Ranges, State, Sums, Transfers, body_lengths};
use tessel_protocol::{Height, encode, merkle};
use tessel_store::fs::{Draft, seal};
use tessel_store::{MemoryFs, Store, StoreError};

use super::disks::damage;
use crate::sample::SAMPLE;

const FOLDERS: [&str; 2] = ["store/statements/spans", "store/statements/balances"];

/// The sample's store, with spans and saved balances, and with a span of release 0.3 for its first block.
static DISK: LazyLock<MemoryFs> = LazyLock::new(|| {
    let disk = Arc::new(MemoryFs::clone(&SAMPLE.files));
    let columns: (Vec<_>, Vec<_>) =
        SAMPLE.blocks[0].state.accounts().map(|it| (it.balance, it.nonce)).unzip();
    let plain = encode(&columns);
    let frame = zstd::bulk::compress(&plain, 1).expect("a vector takes any write");
    let former = [&encode(&[16u64; 2])[..], &seal([encode(&(plain.len() as u32)), frame].concat())].concat();
    let path = PathBuf::from(FOLDERS[0]).join("0000000001-0000000001");
    let write = || Draft::replace(&*disk, &path, former.clone().into()).expect("memory does not fail");
    drop(open(Arc::clone(&disk)));
    // The first copy is converted to the saved balances.
    write();
    tend(&open(Arc::clone(&disk)));
    write();
    MemoryFs::clone(&disk)
});

/// The sample's transfers over and over, so that they fill several groups.
static BLOCK: LazyLock<(Vec<u8>, Transfers)> = LazyLock::new(|| {
    let block = SAMPLE.block();
    let body = SAMPLE.store.body(&block.proof.header.checkpoint()).ok().flatten().expect("it was stored");
    let first = body_lengths(&body, u32::MAX).next().expect("a body may be empty");
    let (body, nonces) = ([&body[..first], &body[first..].repeat(7)].concat(), block.transfers.nonces());
    let transfers =
        Transfers::expand(&body, &nonces, block.transfers.slot(), SAMPLE.chain.id(), &block.state);
    (body, transfers.expect("the senders are the same"))
});

fn open(disk: Arc<MemoryFs>) -> Store {
    let store = Store::new(disk, SAMPLE.chain.id()).expect("the rest of the store is sound");
    store.keep_statements(&SAMPLE.chain, 1).expect("no span keeps a store from opening");
    store.load_state(&SAMPLE.chain, || Ok(SAMPLE.first_state.clone())).expect("it needs no span");
    store
}

fn tip() -> (Height, &'static State) {
    let last = SAMPLE.blocks.last().expect("the sample has blocks");
    (last.proof.header.height, &last.state)
}

fn tend(store: &Store) {
    store.tend_statements(tip().0, tip().1.clone()).expect("it keeps statements");
}

fn files() -> impl Iterator<Item = (PathBuf, u64)> {
    DISK.files().into_iter().filter(|(path, _)| FOLDERS.iter().any(|folder| path.starts_with(folder)))
}

/// Whether every old balance is proved. It panics at a wrong one.
fn proves_balances(store: &Store) -> bool {
    let states = [&SAMPLE.first_state].into_iter().chain(SAMPLE.blocks.iter().map(|block| &block.state));
    let addresses = Vec::from_iter(tip().1.accounts().map(|account| account.address));
    let mut is_all = true;
    for (height, state) in (0..).map(Height).zip(states) {
        let wanted =
            state.accounts().zip(0..).map(|(account, number)| ((account, None), number, state.path(number)));
        match store.accounts_at(&addresses, height, tip()) {
            Err(StoreError::Indexing) => is_all = false,
            proved => assert_eq!(proved.expect("the bodies are sound"), Some(wanted.collect())),
        }
    }
    is_all
}

/// One of the files is gone, or is cut to some length and has bytes flipped. That may cost only a wait.
pub fn spans(input: &[u8]) -> bool {
    let Some((&file, edits)) = input.split_first() else { return false };
    let (disk, files) = (MemoryFs::clone(&DISK), Vec::from_iter(files()));
    damage(&disk, &files[usize::from(file) % files.len()].0, edits);
    let store = open(disk.into());
    let was_sound = proves_balances(&store);
    let mend = |_| {
        tend(&store);
        proves_balances(&store)
    };
    assert!((0..3).any(mend), "it stays busy");
    was_sound
}

pub fn span_seeds() -> Vec<Vec<u8>> {
    let seed = |(file, (_, size)): (u8, (_, u64))| encode(&(file, size as u16, [(size as u16 / 2, 0u8); 2]));
    (0..=u8::MAX).zip(files()).map(seed).collect()
}

/// Whatever a guide proves must be in the block, at that position.
pub fn guide(input: &[u8]) -> bool {
    let (body, transfers) = &*BLOCK;
    let count = transfers.len() as u32;
    let Some(guide) = Guide::read(input.to_vec().into(), count, transfers.root()) else { return false };
    let prove = |at: u32| {
        let (part, place) = (body.get(guide.part_with(at)?)?, (SAMPLE.chain.id(), transfers.slot()));
        let proved = guide.prove(&[at], part, place, SAMPLE.block().state.as_ref())?;
        assert_eq!(proved, [(transfers.list()[at as usize], transfers.path(at))]);
        Some(())
    };
    let positions =
        (0..count).step_by(GROUP_TRANSFERS as usize - 1).chain(guide.candidates(&transfers.ids()[99]));
    positions.filter(|&at| prove(at).is_none()).count() == 0
}

pub fn guide_seeds() -> Vec<Vec<u8>> {
    vec![Guide::of(&BLOCK.0, &BLOCK.1).bytes().to_vec()]
}

/// What a span says that its blocks did to a range. Only the true state may come out with a proof.
pub fn sums(input: &[u8]) -> bool {
    let (old, later) = (&SAMPLE.first_state, &SAMPLE.block().state);
    let accounts = old.summary().accounts;
    let mut ranges = Ranges::of(later, &[0], accounts);
    let is_read = ranges.take_back_sums(0, input).is_some();
    let crown = merkle::Tree::new(old.crown(accounts));
    let proved = later.with_ranges(&ranges).prove_under(&crown, accounts, 0);
    proved.inspect(|(account, path)| assert_eq!((Some(*account), path), (old.get(0), &old.path(0)))).is_some()
        && is_read
}

pub fn sum_seeds() -> Vec<Vec<u8>> {
    let (block, mut sums) = (SAMPLE.block(), Sums::default());
    let body = &BLOCK.0[..block.proof.header.body.size()];
    sums.add(block.transfers.slot(), body).expect("it was executed");
    sums.by_range(block.state.summary().accounts)
}
