//! The old store's keys and values. A key starts with its table's letter, and its numbers are big-endian.
//!
//! The index, the states after blocks that were not final, and the notes of an archive's gaps are not read: the node
//! makes them again.

use borsh::BorshDeserialize;
use bytes::Bytes;
use tessel_ledger::{Chunk, State};
use tessel_protocol::{Account, Certificate, ChainId, Checkpoint, Evidence, Hash, Header, Height};
use tessel_protocol::{Round, SkipCertificate, Slot};

use super::engine::{Engine, get};
use crate::StoreError;

const VERSION: u32 = 3;
/// Each write but a snapshot's has this key.
pub const TIPS: &[u8] = b"m/tips";
pub const EVIDENCE: &[u8] = b"m/evidence";

#[derive(BorshDeserialize)]
pub struct Tips {
    pub anchored: Tip,
    pub applied: Tip,
    _history_start: Height,
    _pruned: Height,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub struct Tip {
    pub height: Height,
    pub block: Checkpoint,
}

/// A block whose body is there. Up to the applied tip, only final ones are.
#[derive(BorshDeserialize)]
pub struct Stored {
    pub block: Checkpoint,
    pub slot: Slot,
}

/// The snapshots that are whole, oldest first, and one that is not. Each has a height, a number of chunks and a root.
type Shelf = (Vec<(Height, u32, Hash)>, Option<(Height, u32, Hash)>);

/// What a snapshot wrote of a chunk. A change has the account's place, its balance and its nonce.
#[derive(BorshDeserialize)]
enum ChunkRecord {
    Whole(Vec<Account>),
    Patch { changed: Vec<(u8, u64, u64)>, opened: Vec<Account> },
}

impl Engine {
    pub fn tips(&self, chain: ChainId) -> Result<Tips, StoreError> {
        let lost = || StoreError::damaged("it does not say how far it has come");
        match self.record::<(u32, ChainId)>(b"m/identity")? {
            Some((VERSION, id)) if id == chain => self.record(TIPS)?.ok_or_else(lost),
            Some((VERSION, id)) => Err(StoreError::WrongChain(id)),
            Some((version, _)) => Err(StoreError::Version(version)),
            // Its node was killed before its first write.
            None if self.records.is_empty()? => {
                let tip =
                    Tip { height: Height(0), block: Checkpoint { round: Round(0), hash: Hash(chain.0) } };
                Ok(Tips { anchored: tip, applied: tip, _history_start: Height(1), _pruned: Height(0) })
            }
            None => Err(lost()),
        }
    }

    pub fn snapshot_due(&self) -> Result<Height, StoreError> {
        Ok(self.record(b"m/snapshot-due")?.unwrap_or_default())
    }

    pub fn skipped(&self) -> Result<Option<SkipCertificate>, StoreError> {
        self.record(b"m/skipped")
    }

    pub fn evidence(&self) -> Result<Option<Evidence>, StoreError> {
        self.record(EVIDENCE)
    }

    /// In the order of their target numbers.
    pub fn certificates(&self) -> impl Iterator<Item = Result<Certificate, StoreError>> {
        self.table(b'c')
    }

    /// Lowest first.
    pub fn final_headers(&self) -> impl Iterator<Item = Result<Header, StoreError>> {
        self.table(b'f').map(|hash| self.header(&hash?))
    }

    /// In the order of their rounds.
    pub fn blocks(&self) -> impl Iterator<Item = Result<Stored, StoreError>> {
        self.table(b'b')
    }

    pub fn header(&self, hash: &Hash) -> Result<Header, StoreError> {
        let header = self.record(&[b"h", &hash.0[..]].concat())?;
        header.ok_or_else(|| StoreError::damaged(format!("header {hash} is missing")))
    }

    /// The body and its nonces.
    pub fn body(&self, header: &Header) -> Result<[Bytes; 2], StoreError> {
        let key = [b"p", &header.round.0.to_be_bytes()[..], &header.checkpoint().hash.0].concat();
        let body = get(&self.bodies, &key)?.filter(|body| body.len() == header.body.size());
        let both = body.zip(get(&self.bodies, [&key[..], &[0]].concat())?);
        both.map(Into::into).ok_or_else(|| missing("body", header.height))
    }

    /// Oldest first.
    pub fn snapshot_heights(&self) -> Result<Vec<Height>, StoreError> {
        let (whole, _) = self.record::<Shelf>(b"m/snapshots")?.unwrap_or_default();
        Ok(whole.into_iter().map(|(height, ..)| height).collect())
    }

    /// It is checked against its header.
    pub fn snapshot(&self, height: Height) -> Result<State, StoreError> {
        let hash = self.record(&[b"f", &height.0.to_be_bytes()[..]].concat())?;
        let summary = self.header(&hash.ok_or_else(|| missing("header", height))?)?.state;
        let mut failure = None;
        let chunks = (0..Chunk::count(&summary)).map_while(|index| {
            let accounts = self.chunk(index, height).map_err(|error| failure = Some(error)).ok()?;
            Some(Chunk { index, accounts, ..Chunk::default() })
        });
        State::from_chunks(&summary, chunks, Default::default()).map_err(|error| {
            failure
                .unwrap_or(StoreError::damaged(format!("the snapshot at height {height} is wrong: {error}")))
        })
    }

    /// What a chunk's records add up to, as of a snapshot.
    fn chunk(&self, index: u32, height: Height) -> Result<Vec<Account>, StoreError> {
        let (key, mut accounts) =
            (|at: u32| [&b"k"[..], &index.to_be_bytes(), &at.to_be_bytes()].concat(), Vec::new());
        for entry in self.chunks.range(key(0)..=key(height.0)) {
            match decode(&entry.value()?)? {
                ChunkRecord::Whole(whole) => accounts = whole,
                ChunkRecord::Patch { changed, opened } => {
                    for (place, balance, nonce) in changed {
                        let account =
                            accounts.get_mut(usize::from(place)).ok_or_else(|| missing("state", height))?;
                        (account.balance, account.nonce) = (balance, nonce);
                    }
                    accounts.extend(opened);
                }
            }
        }
        Ok(accounts)
    }

    fn record<T: BorshDeserialize>(&self, key: &[u8]) -> Result<Option<T>, StoreError> {
        get(&self.records, key)?.map(|bytes| decode(&bytes)).transpose()
    }

    fn table<T: BorshDeserialize>(&self, letter: u8) -> impl Iterator<Item = Result<T, StoreError>> {
        self.records.prefix([letter]).map(|entry| decode(&entry.value()?))
    }
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, StoreError> {
    borsh::from_slice(bytes)
        .map_err(|error| StoreError::damaged(format!("a record does not decode: {error}")))
}

pub fn missing(what: &str, height: Height) -> StoreError {
    StoreError::damaged(format!("the {what} at height {height} is missing"))
}
