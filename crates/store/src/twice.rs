//! Small files that hold one value twice. Each half has its own checksum, and fills whole pages, so that a bad page
//! harms one half only.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::{ChainId, Hash, encode};

use crate::StoreError;
use crate::fs::{File, Fs, if_found};

pub(crate) const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 32;

fn checksum(content: &[u8]) -> Hash {
    Hash::of("tessel/store-guard", &content)
}

pub(crate) fn half(version: u32, chain: ChainId, value: &impl BorshSerialize) -> Vec<u8> {
    let mut content = encode(&(version, chain, value));
    content.resize((content.len() + CHECKSUM_BYTES).next_multiple_of(PAGE_BYTES) - CHECKSUM_BYTES, 0);
    [&checksum(&content).0[..], &content].concat()
}

/// The halves that are whole, or `None` if there is no such file.
pub(crate) fn read_copies<T: BorshDeserialize>(
    fs: &dyn Fs,
    path: &Path,
    version: u32,
    chain: ChainId,
) -> Result<Option<Vec<T>>, StoreError> {
    let Some(file) = if_found(fs.open(path))? else { return Ok(None) };
    let halves = [read_half(&*file, 0)?, read_half(&*file, 1)?];
    let mut copies = Vec::new();
    for (sum, mut content) in halves.iter().filter_map(|half| half.split_first_chunk()) {
        if *sum == checksum(content).0 {
            match <(u32, ChainId)>::deserialize(&mut content)? {
                (found, _) if found != version => return Err(StoreError::Version(found)),
                (_, id) if id != chain => return Err(StoreError::WrongChain(id)),
                _ => copies.push(T::deserialize(&mut content).map_err(|_| StoreError::Newer(path.into()))?),
            }
        }
    }
    Ok(Some(copies))
}

/// Nothing, if the disk cannot read it.
fn read_half(file: &dyn File, which: u64) -> Result<Bytes, StoreError> {
    let length = file.size()? / 2;
    match file.read(which * length, length as usize).map_err(StoreError::Io) {
        Err(error) if error.is_damage() => Ok(Bytes::new()),
        read => read,
    }
}
