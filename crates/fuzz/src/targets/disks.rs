//! What a damaged disk or a careless edit can leave in a file.

use std::path::Path;
use std::sync::{Arc, LazyLock};

use tessel_ledger::State;
use tessel_node::{Config, founding};
use tessel_protocol::fixture::{self, Credulous};
use tessel_protocol::{Chain, Genesis, Height, Marks, Round, Slot, Time, encode};
use tessel_replica::{Replica, Role, Settings, Setup, serve};
use tessel_signer::{Interchange, MemoryMedium, Signer};
use tessel_store::{MemoryFs, Store, StoreError, fs::Fs};

use super::{json, peers, sequence, to_json};
use crate::host::signer;
use crate::sample::{ME, SAMPLE};

static RECORD: LazyLock<(MemoryMedium, Marks)> = LazyLock::new(|| {
    let medium = MemoryMedium::default();
    let mut signer = signer(&SAMPLE.chain, ME, medium.clone()).expect("an empty record opens");
    signer.raise(Marks::default()).expect("memory does not fail");
    let certificate = fixture::quorum(&SAMPLE.chain, fixture::finalize(2, 0));
    signer.see_certificate(&certificate.verify(&SAMPLE.chain).expect("a quorum signed it"));
    for vote in [fixture::justify(0, 1, 0), fixture::finalize(1, 0), fixture::justify(1, 2, 0)] {
        signer.sign_vote(vote).expect("the votes keep to S5");
    }
    (medium, signer.marks().expect("there is a record"))
});

fn reopen(medium: MemoryMedium) -> Option<Signer> {
    signer(&SAMPLE.chain, ME, medium).ok()
}

/// A history to import, or else damage to a signing record: its new length, and then bytes to flip
/// at offsets. Neither may ever leave marks below the true ones.
pub fn record(input: &[u8]) -> bool {
    let (medium, marks) = (RECORD.0.duplicate(), RECORD.1);
    let signer = if let Ok(history) = Interchange::from_json(&String::from_utf8_lossy(input)) {
        reopen(medium).and_then(|mut signer| signer.import(&history).is_ok().then_some(signer))
    } else {
        let Some((length, flips)) = input.split_first_chunk() else { return false };
        let mut bytes = medium.bytes();
        bytes.resize(u16::from_le_bytes(*length).into(), 0);
        flip(&mut bytes, flips);
        drop(bytes);
        reopen(medium)
    };
    let read = signer.and_then(|signer| signer.marks());
    read.inspect(|read| assert_eq!(read.join(marks), *read, "the marks went down")).is_some()
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    let history =
        reopen(RECORD.0.duplicate()).and_then(|signer| signer.export().ok()).expect("there is a record");
    let length = RECORD.0.bytes().len() as u16;
    let idle_flips: Vec<_> =
        (0..length).step_by(2_048).flat_map(|offset| encode(&(offset + 20, 0u8))).collect();
    vec![history.to_json().into_bytes(), [encode(&length), idle_flips].concat()]
}

/// A store in which one file is gone, or is cut to some length and has bytes flipped, and one way of reading it.
/// Whatever is read must be what was written.
pub fn store(input: &[u8]) -> bool {
    let Some((&[file, reading], edits)) = input.split_first_chunk() else { return false };
    let (disk, files) = (MemoryFs::clone(&SAMPLE.files), SAMPLE.files.files());
    damage(&disk, &files[usize::from(file) % files.len()].0, edits);
    Store::new(Arc::new(disk), SAMPLE.chain.id()).and_then(|store| read(store, reading)).is_ok()
}

pub(super) fn damage(disk: &MemoryFs, path: &Path, edits: &[u8]) {
    match edits.split_first_chunk() {
        None => disk.remove(path).expect("memory does not fail"),
        Some((length, flips)) => disk.edit(path, |bytes| {
            bytes.resize(u16::from_le_bytes(*length).into(), 0);
            flip(bytes, flips);
        }),
    }
}

fn flip(bytes: &mut [u8], flips: &[u8]) {
    for (offset, flip) in sequence::<(u16, u8)>(flips) {
        bytes.get_mut(usize::from(offset)).into_iter().for_each(|byte| *byte ^= flip);
    }
}

const READINGS: u8 = 6;

fn read(store: Store, reading: u8) -> Result<(), StoreError> {
    let (chain, block) = (Arc::clone(&SAMPLE.chain), SAMPLE.block());
    for height in (1..4).map(Height) {
        if let Some(header) = store.final_header(height)? {
            assert_eq!(SAMPLE.store.final_header(height)?.as_ref(), Some(&header));
            let [found, written] = [&store, &SAMPLE.store].map(|it| it.body(&header.checkpoint()));
            assert!(found?.is_none_or(|found| Some(found) == written.expect("memory does not fail")));
        }
    }
    match reading % READINGS {
        0 => store.load_state(&chain, || Ok(SAMPLE.first_state.clone())).map(drop),
        1 => {
            let (role, state) = (Role::Follower { upstreams: 1 }, State::clone(&block.state));
            let setup = Setup { chain, role, store, state, seed: 0, settings: Settings::default() };
            Replica::new(setup, Time(0)).map(drop).map_err(StoreError::damaged)
        }
        2 => peers::requests().iter().try_for_each(|request| serve(&store, &SAMPLE.chain, request).map(drop)),
        3 => (0..4).try_for_each(|height| store.finality_proof(Height(height)).map(drop)),
        4 => store.transfers(block.proof.header.height, &block.state).map(drop),
        _ => store
            .load_state(&chain, || Ok(SAMPLE.first_state.clone()))
            .and_then(|_| store.locate(&block.transfers.ids()[0]))
            .and(store.stored_after(Round(0)))
            .and(store.skip_certificate())
            .map(drop),
    }
}

pub fn store_seeds() -> Vec<Vec<u8>> {
    let seeds = |(file, (_, size)): (u8, (_, u64))| {
        (0..READINGS).map(move |reading| encode(&(file, reading, size as u16, (size as u16 / 2, 0u8))))
    };
    (0..=u8::MAX).zip(SAMPLE.files.files()).flat_map(seeds).collect()
}

/// A config, a genesis, or a file of peers or accounts.
pub fn files(input: &[u8]) -> bool {
    let text = std::str::from_utf8(input).unwrap_or_default();
    let timed = |chain: Chain| {
        let last = chain.beat_at(Time(u64::MAX));
        let calendar =
            (chain.time_of(last), chain.slot_closed_by(last), chain.room(chain.beat_of(None), last));
        (chain.start_of(Slot(u32::MAX)), chain.slot_at(Time(u64::MAX)), calendar, chain.members().overlap())
    };
    json(input).map(|genesis: Genesis| Chain::with_scheme(genesis, Box::new(Credulous)).map(timed)).is_some()
        || Config::parse(text).is_ok()
        || founding::parse_peers(text, 2).is_ok()
        || founding::parse_accounts(input, &SAMPLE.chain).is_ok()
}

pub fn files_seeds() -> Vec<Vec<u8>> {
    let (address, shared) = (([127, 0, 0, 1], 7_400).into(), "..".as_ref());
    let configs = [
        Config::validator(shared, address, address),
        Config::follower(shared, vec!["http://a".into()], address),
    ];
    let configs =
        configs.map(|config| toml::to_string(&config).expect("a config can be written").into_bytes());
    let others = [
        to_json(&fixture::genesis(2)),
        to_json(&fixture::genesis_with(2, tessel_protocol::Parameters::V3)),
        b"a.example:1 # a\n\n[::1]:2\n".to_vec(),
        encode(&SAMPLE.accounts),
    ];
    configs.into_iter().chain(others).collect()
}
