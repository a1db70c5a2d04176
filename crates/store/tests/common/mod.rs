//! Chains of real blocks, to put into stores.

#![allow(dead_code, reason = "each test and benchmark uses its own share of this")]

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tessel_ledger::{Draft, State, Transfers};
use tessel_protocol::{Account, Address, Certificate, Chain, Genesis, Hash, Header, MAX_BODY_BYTES};
use tessel_protocol::{BodyRef, SignedTransfer, Slot, Transfer, Verified, Vote, WalletSignature, fixture};
use tessel_protocol::{Height, Parameters, Signature, Signers};
use tessel_store::fs::{Call, Fs};
use tessel_store::{Batch, MemoryFs, Store, StoreError};

#[derive(Clone)]
pub struct Block {
    pub header: Arc<Header>,
    pub body: Bytes,
    pub transfers: Arc<Transfers>,
    pub state: State,
}

pub struct World {
    pub chain: Chain,
    pub genesis: State,
}

impl World {
    pub fn new(wallets: u32) -> Self {
        Self::among(1, wallets)
    }

    pub fn among(validators: u16, wallets: u32) -> Self {
        Self::under(validators, wallets, fixture::PARAMETERS)
    }

    pub fn under(validators: u16, wallets: u32, parameters: Parameters) -> Self {
        let account =
            |i| Account { address: Address(Hash::of("wallet", &i).0), balance: 1_000_000_000, nonce: 0 };
        let state = State::new((0..wallets).map(account).collect(), 0).unwrap();
        let genesis = Genesis { state: state.summary(), ..fixture::genesis_with(validators, parameters) };
        Self { chain: Chain::with_scheme(genesis, Box::new(fixture::Credulous)).unwrap(), genesis: state }
    }

    /// A block in the slot with its round's number, whose transfers are between wallets drawn evenly.
    pub fn block(&self, parent: Option<&Block>, round: u32, transfers: u32) -> Block {
        self.block_opening(parent, round, transfers, 0)
    }

    /// The same, with so many of the transfers to new accounts.
    pub fn block_opening(&self, parent: Option<&Block>, round: u32, transfers: u32, new: u32) -> Block {
        let state = parent.map_or(&self.genesis, |parent| &parent.state);
        let (mut draft, mut body) = (Draft::new(state, &self.chain, Slot(round)), Vec::new());
        let mut nonces = std::collections::HashMap::new();
        for i in 0..transfers {
            let noise = Hash::of("transfer", &(round, i)).0;
            let wallet = |at: usize| u32::from_le_bytes([noise[at], noise[at + 1], noise[at + 2], 0]);
            let [from, to] = [0, 3].map(|at| state.get(wallet(at) % state.summary().accounts).unwrap());
            let next = nonces.entry(from.address).or_insert(from.nonce);
            let (chain, nonce) = (self.chain.id(), std::mem::replace(next, *next + 1));
            let (from, to, last_valid_slot) = (from.address, to.address, Slot(round + 900));
            let (to, fee) = if i < new { (Address(noise), 100) } else { (to, 1) };
            let transfer =
                Transfer { chain, from, to, amount: 1_000, fee, nonce, last_valid_slot, tag: None };
            let signature = WalletSignature(std::array::from_fn(|at| noise[at % 32]));
            let signed = Verified::from_own_disk(SignedTransfer::new(transfer, signature));
            draft.add(&signed, &mut body, MAX_BODY_BYTES);
        }
        self.sealed(parent, round, body.into(), draft)
    }

    /// The block whose body has been written from this draft.
    pub fn sealed(&self, parent: Option<&Block>, round: u32, body: Bytes, draft: Draft) -> Block {
        let executed = draft.finish();
        let header = Header {
            body: BodyRef { root: Hash::ZERO, bytes: body.len() as u32 },
            transfers: executed.transfers.len() as u32,
            transfers_root: executed.transfers.root(),
            state: executed.state.summary(),
            height: parent.map_or(Height(1), |parent| parent.header.height + 1),
            parent: parent.map_or(self.chain.origin(), |parent| parent.header.checkpoint()),
            parent_certificate: parent
                .map(|parent| Certificate::clone(&self.certificate(parent.header.link()))),
            ..fixture::header(&self.chain, None, round)
        };
        Block { header: header.into(), body, transfers: executed.transfers, state: executed.state }
    }

    /// The one chain of blocks with `transfers` transfers each. Height `h` is in round `2h`.
    pub fn blocks(&self, transfers: u32) -> impl Iterator<Item = Block> {
        let mut parent = None;
        (1..).map(move |height| parent.insert(self.block(parent.as_ref(), 2 * height, transfers)).clone())
    }

    /// The chain believes any signature, so none is made.
    pub fn certificate(&self, vote: Vote) -> Verified<Certificate> {
        let signers = Signers::of(self.chain.size(), self.chain.validators());
        Certificate { vote, signers, signature: Signature([7; 96]) }.verify(&self.chain).unwrap()
    }

    /// The steps that make a stored block final.
    pub fn finalize(&self, block: &Block, batch: &mut Batch) {
        batch.certificate(self.certificate(block.header.link()));
        batch.certificate(self.certificate(Vote::Finalize { target: block.header.checkpoint() }));
        batch.anchor(block.header.clone());
        batch.apply(block.header.clone(), block.transfers.clone());
    }

    /// Stores and applies a block, with a snapshot at every fourth, and keeps `keep` bodies.
    pub fn commit(&self, store: &Store, block: &Block, keep: u32) -> Result<(), StoreError> {
        write(store, |batch| block.store(batch))?;
        write(store, |batch| {
            self.finalize(block, batch);
            if block.header.height.0.is_multiple_of(4) {
                batch.snapshot(block.header.height, block.state.clone());
            }
            batch.prune(Height(1)..block.header.height - keep);
        })
    }

    pub fn load(&self, store: &Store) -> Result<State, StoreError> {
        store.load_state(&self.chain, || Ok(self.genesis.clone()))
    }

    /// Reads back all that the store says it has of `blocks`, and returns its applied height. It
    /// panics at a wrong answer, but not at an error.
    pub fn audit(&self, store: &Store, blocks: &[Block]) -> Result<usize, StoreError> {
        let applied = store.applied()?.map_or(0, |header| header.height.0 as usize);
        let state = self.load(store)?;
        assert_eq!(
            state.summary(),
            blocks[..applied].last().map_or(&self.genesis, |tip| &tip.state).summary()
        );
        for Block { header, transfers, .. } in &blocks[..applied] {
            assert_eq!(store.finality_proof(header.height)?.unwrap().header, **header);
            let found = store.transfers(header.height, &state)?;
            if store.held()?.contains(&header.height) {
                assert_eq!(found.unwrap().list(), transfers.list());
                for id in transfers.ids().iter().take(20) {
                    assert_eq!(store.locate(id)?, [header.height]);
                }
            }
        }
        Ok(applied)
    }
}

impl Block {
    pub fn store(&self, batch: &mut Batch) {
        batch.block(self.header.clone(), self.body.clone(), self.transfers.clone());
    }
}

pub fn write(store: &Store, fill: impl FnOnce(&mut Batch)) -> Result<(), StoreError> {
    let mut batch = Batch::default();
    fill(&mut batch);
    store.write(batch)
}

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// From now on, keeps a copy of the disk as it is before each call that changes it.
pub fn film(disk: &Arc<MemoryFs>) -> Arc<Mutex<Vec<MemoryFs>>> {
    let frames = Arc::new(Mutex::new(Vec::new()));
    let (weak, kept) = (Arc::downgrade(disk), Arc::clone(&frames));
    disk.set_hook(move |call, _| {
        if !matches!(call, Call::Open | Call::Read(_)) {
            kept.lock().unwrap().extend(weak.upgrade().map(|disk| MemoryFs::clone(&disk)));
        }
        Ok(())
    });
    frames
}

/// The files under a folder, with their sizes.
pub fn files_in(disk: &MemoryFs, folder: &str) -> Vec<(PathBuf, u64)> {
    disk.files().into_iter().filter(|(path, _)| path.starts_with(folder)).collect()
}

pub fn bytes_in(disk: &MemoryFs, folder: &str) -> u64 {
    files_in(disk, folder).iter().map(|(_, size)| size).sum()
}

pub fn content(disk: &MemoryFs, path: &Path) -> Vec<u8> {
    let file = disk.open(path).unwrap();
    file.read(0, file.size().unwrap() as usize).unwrap().into()
}

pub fn flip(disk: &MemoryFs, path: &Path, bit: usize) {
    disk.edit(path, |bytes| bytes[bit / 8] ^= 1 << (bit % 8));
}

/// The file that holds these bytes, and where.
pub fn find(disk: &MemoryFs, wanted: &[u8]) -> (PathBuf, usize) {
    let place = |path: &Path| content(disk, path).windows(wanted.len()).position(|it| it == wanted);
    disk.files().into_iter().find_map(|(path, _)| place(&path).map(|at| (path, at))).unwrap()
}

/// From now on, adds up what `weigh` says of each call.
pub fn count(
    disk: &MemoryFs,
    weigh: impl Fn(Call, &Path) -> usize + Send + Sync + 'static,
) -> Arc<AtomicUsize> {
    let total = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&total);
    disk.set_hook(move |call, path| Ok(_ = counter.fetch_add(weigh(call, path), Relaxed)));
    total
}
