//! An exported era.
//!
//! The file is [`MAGIC`], the chain's id, the first and the last height in it, and how many blocks follow. Each is its height, the length of its record, and
//! the record: its body and then its nonces. Numbers take four bytes, little end first. Nothing in it is trusted, since each
//! record is checked against the store's own header.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tessel_ledger::State;
use tessel_node::files::{Draft, PUBLIC};
use tessel_protocol::{ChainId, Header, Height, MAX_BODY_BYTES};
use tessel_replica::OldBlock;
use tessel_store::{Heights, StoreError};

use super::{Stopped, describe, each, one};

const MAGIC: [u8; 13] = *b"tessel era 1\n";
/// A transfer's nonce is shorter than the transfer.
const MAX_RECORD_BYTES: usize = 2 * MAX_BODY_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Contents {
    first: Height,
    last: Height,
    blocks: u32,
}

impl Contents {
    pub fn of(heights: &Heights) -> Option<Self> {
        let (first, last) = (heights.first()?.start, heights.last()?.end - 1);
        Some(Self { first, last, blocks: each(heights).count() as u32 })
    }

    pub fn file_name(&self, chain: ChainId) -> String {
        format!("{}-{:010}-{:010}-{}.era", &chain.to_string()[..8], self.first.0, self.last.0, self.blocks)
    }
}

impl Stopped {
    /// Returns those of the heights whose bodies are damaged. If there are any, nothing is written.
    pub fn write(&self, path: &Path, heights: &Heights, state: &State) -> Result<Heights> {
        let (draft, mut damaged) = (Draft::new(path, PUBLIC)?, Heights::new());
        let mut file = BufWriter::new(draft.file());
        (MAGIC, self.chain.id(), Contents::of(heights).context("it would be empty")?).serialize(&mut file)?;
        for height in each(heights) {
            match self.sound_record(height, state)? {
                Some(record) => (height, &record[..]).serialize(&mut file)?,
                None => damaged.insert(one(height)),
            }
        }
        file.into_inner().map_err(|error| error.into_error())?;
        if damaged.is_empty() {
            draft.replace()?;
        }
        Ok(damaged)
    }

    /// A damaged header, too, costs only its own block.
    pub fn sound_record(&self, height: Height, state: &State) -> Result<Option<Vec<u8>>> {
        match self.read_record(height, state) {
            Err(error) if error.is_damage() => Ok(None),
            record => Ok(record?),
        }
    }

    /// If the state lacks some of the block's accounts, only the store's checksum vouches for the nonces.
    fn read_record(&self, height: Height, state: &State) -> Result<Option<Vec<u8>>, StoreError> {
        let Some(header) = self.store.final_header(height)? else { return Ok(None) };
        if header.state.accounts <= state.summary().accounts {
            return Ok(OldBlock::read(&self.store, &self.chain, height, state)?.map(|it| it.record().into()));
        }
        let parts = self.store.body(&header.checkpoint())?.zip(self.store.nonces(&header.checkpoint())?);
        let is_true = |body: &_| OldBlock::take_body(&self.chain, &header, &mut Clone::clone(body)).is_some();
        Ok(parts.filter(|(body, _)| is_true(body)).map(|(body, nonces)| [body, nonces].concat()))
    }

    /// Hands on each true block of a file. One that is false spoils no other.
    pub fn read(
        &self,
        path: &Path,
        state: &State,
        mut take: impl FnMut(OldBlock) -> Result<()>,
    ) -> Result<()> {
        let mut false_ones = Heights::new();
        self.records(path, |header, record| {
            let height = header.height;
            let block = OldBlock::check(&self.chain, header.into(), record.into(), state);
            false_ones.extend(block.is_none().then(|| one(height)));
            block.map_or(Ok(()), &mut take)
        })?;
        ensure!(
            false_ones.is_empty(),
            "it is damaged: its bodies of {} do not match their headers",
            describe(&false_ones)
        );
        Ok(())
    }

    /// Hands on each record of a file, unchecked, with the store's header for it.
    pub fn records(&self, path: &Path, mut take: impl FnMut(Header, Vec<u8>) -> Result<()>) -> Result<()> {
        const SHORT: &str = "it is cut short";
        let mut file = BufReader::new(File::open(path)?);
        let start = <([u8; MAGIC.len()], ChainId, Contents)>::deserialize_reader(&mut file).ok();
        let (_, chain, Contents { first, last, blocks }) =
            start.filter(|it| it.0 == MAGIC).context("it is not from `tessel history export`")?;
        ensure!(chain == self.chain.id(), "it is of another chain, {chain}");
        for _ in 0..blocks {
            let (height, length) = <(Height, u32)>::deserialize_reader(&mut file).context(SHORT)?;
            ensure!(
                length as usize <= MAX_RECORD_BYTES && (first.max(Height(1))..=last).contains(&height),
                "it is damaged"
            );
            let header = self.store.final_header(height)?.filter(|_| height <= self.last);
            let header = header.with_context(|| {
                format!("this node lacks what leads to height {height}: let it catch up first, or import the earlier files too")
            })?;
            let mut record = vec![0; length as usize];
            file.read_exact(&mut record).context(SHORT)?;
            take(header, record)?;
        }
        ensure!(
            file.stream_position()? == file.seek(SeekFrom::End(0))?,
            "it is damaged: there is more after its last block"
        );
        Ok(())
    }
}
