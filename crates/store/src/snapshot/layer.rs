//! A layer: a file of patches, one for each chunk that differs from the layers below, and then a table of them.
//!
//! Payments land all over the accounts, so a few thousand of them touch most chunks. Writing whole the
//! chunks that changed would therefore save nothing but on an idle chain.
//!
//! A chunk's settings and orders' numbers have a row of their own, which is written whole whenever they change. A chain
//! with no settings has no such row, so its layers are as they have always been.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_ledger::{Chunk, Record, Records, State};
use tessel_protocol::{Account, AccountNumber, Address, Hash, encode};

use crate::StoreError;
use crate::files::{Extent, Folder, Reader, compress};
use crate::fs::Draft;

/// The row of a chunk's records is numbered so much higher than the chunk. No state has so many chunks.
const RECORDS_ROWS: u32 = 1 << 24;

/// Those of one chunk, ascending.
pub(super) type ChunkRecords = Vec<(AccountNumber, Record)>;

/// Names a layer, and vouches for its table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LayerRef {
    pub number: u64,
    table: Extent,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Row {
    chunk: u32,
    root: Hash,
    patch: Extent,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Patch {
    /// How many of the accounts below it stay. If none does, the layers below need not be read.
    kept: u16,
    /// Those of them that changed. Each field has a list of its own, which compresses better.
    places: Vec<u8>,
    balances: Vec<u64>,
    nonces: Vec<u64>,
    #[borsh(deserialize_with = "read_accounts")]
    opened: Vec<Account>,
}

/// As Borsh does it field by field, which took a twentieth of a start.
fn read_accounts(reader: &mut impl io::Read) -> io::Result<Vec<Account>> {
    let mut all = vec![[0; 48]; u32::deserialize_reader(reader)?.min(Chunk::ACCOUNTS) as usize];
    reader.read_exact(all.as_flattened_mut())?;
    let account = |bytes: [u8; 48]| {
        let [balance, nonce] = [4, 5].map(|word| u64::from_le_bytes(bytes.as_chunks().0[word]));
        Account { address: Address(bytes.as_chunks().0[0]), balance, nonce }
    };
    Ok(all.into_iter().map(account).collect())
}

impl Patch {
    fn between(old: &[Account], new: &[Account]) -> Self {
        let mut patch = Self::default();
        for (place, (old, new)) in
            (0..=u8::MAX).zip(old.iter().zip(new).take_while(|(a, b)| a.address == b.address))
        {
            patch.kept += 1;
            if old != new {
                patch.places.push(place);
                patch.balances.push(new.balance);
                patch.nonces.push(new.nonce);
            }
        }
        Self { opened: new[patch.kept.into()..].to_vec(), ..patch }
    }

    fn apply(self, accounts: &mut Vec<Account>) {
        accounts.truncate(self.kept.into());
        for (place, (balance, nonce)) in
            self.places.into_iter().zip(self.balances.into_iter().zip(self.nonces))
        {
            if let Some(account) = accounts.get_mut(usize::from(place)) {
                (account.balance, account.nonce) = (balance, nonce);
            }
        }
        accounts.extend(self.opened);
    }
}

pub(super) struct Layer {
    pub name: LayerRef,
    reader: Reader,
    /// In order of chunk.
    rows: Vec<Row>,
}

impl LayerRef {
    pub fn bytes(&self) -> u64 {
        self.table.offset + u64::from(self.table.length)
    }

    pub(super) fn open(self, folder: &Folder) -> Result<Layer, StoreError> {
        let reader = folder.open(folder.numbered(self.number))?;
        Ok(Layer { name: self, rows: reader.decode(&reader.checked(self.table)?)?, reader })
    }
}

/// Layers that add up to a state, lowest first. Nothing here is checked against a header.
#[derive(Default)]
pub(super) struct Stack(pub Vec<Arc<Layer>>);

impl Stack {
    pub fn roots(&self, chunks: usize) -> Vec<Hash> {
        let mut roots = vec![Hash::ZERO; chunks];
        for row in self.0.iter().flat_map(|layer| &layer.rows).filter(|row| (row.chunk as usize) < chunks) {
            roots[row.chunk as usize] = row.root;
        }
        roots
    }

    /// The highest layer's row of a chunk's records.
    fn records_row(&self, chunk: u32) -> Option<(&Layer, &Row)> {
        self.0.iter().rev().find_map(|layer| {
            let row = layer.rows.binary_search_by_key(&(RECORDS_ROWS + chunk), |row| row.chunk).ok()?;
            Some((&**layer, &layer.rows[row]))
        })
    }

    /// Names a chunk's records. All zeros if it has none.
    pub fn records_hash(&self, chunk: u32) -> Hash {
        self.records_row(chunk).map_or(Hash::ZERO, |(_, row)| row.root)
    }

    pub fn records(&self, chunk: u32) -> Result<ChunkRecords, StoreError> {
        let read = |(layer, row): (&Layer, &Row)| layer.reader.expand(&layer.reader.checked(row.patch)?);
        self.records_row(chunk).map_or(Ok(Vec::new()), read)
    }

    /// Those of so many chunks.
    pub fn all_records(&self, chunks: u32) -> Result<Records, StoreError> {
        let mut all = Records::default();
        (0..chunks).try_for_each(|chunk| self.records(chunk).map(|records| all.extend(records)))?;
        Ok(all)
    }

    pub fn accounts(&self, chunk: u32) -> Result<Vec<Account>, StoreError> {
        let mut patches = Vec::new();
        for layer in self.0.iter().rev() {
            if let Ok(row) = layer.rows.binary_search_by_key(&chunk, |row| row.chunk)
                && patches
                    .push_mut(layer.reader.expand::<Patch>(&layer.reader.checked(layer.rows[row].patch)?)?)
                    .kept
                    == 0
            {
                break;
            }
        }
        let mut accounts = Vec::new();
        patches.into_iter().rev().for_each(|patch| patch.apply(&mut accounts));
        Ok(accounts)
    }

    /// Writes the layer that makes these add up to `state`, unless they do already.
    pub fn cover(&self, folder: &Folder, number: u64, state: &State) -> Result<Option<LayerRef>, StoreError> {
        let roots = state.chunk_roots();
        let below = self.roots(roots.len());
        if below == roots {
            return Ok(None);
        }
        let (mut draft, mut rows) = (Draft::new(&*folder.fs, &folder.numbered(number))?, Vec::new());
        let changed = (0..).zip(roots).filter(|&(index, root)| below[index as usize] != root);
        for (chunk, root) in changed.filter_map(|(index, root)| Some((state.chunk(index)?, root))) {
            let old = match self.accounts(chunk.index) {
                // Then it is written whole.
                Err(error) if error.is_damage() => Vec::new(),
                old => old?,
            };
            let patch = compress(&Patch::between(&old, &chunk.accounts))?;
            rows.push(Row { chunk: chunk.index, root, patch: Extent::of(&patch, draft.size()) });
            draft.push(patch)?;

            let (first, named) = (chunk.index * Chunk::ACCOUNTS, (chunk.index, &chunk.settings));
            let root =
                if chunk.settings.is_empty() { Hash::ZERO } else { Hash::of("tessel/store-records", &named) };
            if root != self.records_hash(chunk.index) {
                let records = state.records().within(first..first.saturating_add(Chunk::ACCOUNTS));
                let records = compress(&Vec::from_iter(records))?;
                rows.push(Row {
                    chunk: RECORDS_ROWS + chunk.index,
                    root,
                    patch: Extent::of(&records, draft.size()),
                });
                draft.push(records)?;
            }
        }
        rows.sort_by_key(|row| row.chunk);
        let encoded = bytes::Bytes::from(encode(&rows));
        let table = Extent::of(&encoded, draft.size());
        draft.push(encoded)?;
        draft.finish()?;
        Ok(Some(LayerRef { number, table }))
    }
}
