//! Filling a new store with what one of an older layout holds.

use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::State;
use tessel_protocol::{Certificate, ChainId, Evidence, Header, Height, SkipCertificate, Slot};

use crate::files::{ERAS, Folder, INDEX, LOG, MANIFEST, PACKS, SNAPSHOTS, UNFINISHED};
use crate::manifest::Manifest;
use crate::record::{Record, Tip};
use crate::snapshot::Purpose;
use crate::transaction::Transaction;
use crate::{Options, Store, StoreError};

/// What is gathered for one frame.
const FRAME_ENTRIES: usize = 4_096;
const FRAME_BYTES: usize = 16 << 20;

enum Entry {
    Certificate(Arc<Certificate>),
    Header(Arc<Header>),
    Body(Arc<Header>, Slot, [Bytes; 2]),
}

/// Until it is finished, the store is marked as unfinished, and the next import begins it again.
pub(crate) struct Import {
    store: Store,
    applied: Height,
    entries: Vec<Entry>,
    bytes: usize,
}

/// What a store has one of.
pub(crate) struct Rest {
    pub snapshot_due: Height,
    pub skipped: Option<SkipCertificate>,
    pub evidence: Option<Evidence>,
}

impl Import {
    /// Whether the folder has a store of today's layout that is not an unfinished import. The caller has its lock.
    pub fn is_done(folder: &Folder, chain: ChainId) -> Result<bool, StoreError> {
        Ok(!folder.has(UNFINISHED)? && Manifest::read(folder, chain)?.is_some())
    }

    /// Clears what an earlier try left. `applied` is the height of the applied tip.
    pub fn begin(folder: &Folder, chain: ChainId, applied: Height) -> Result<Self, StoreError> {
        if Self::is_done(folder, chain)? {
            return Err(StoreError::OutOfOrder("import into a store that has data".into()));
        }
        let Folder { fs, path } = folder;
        let was_begun = folder.has(UNFINISHED)?;
        fs.create(&path.join(UNFINISHED))?.sync()?;
        fs.sync_folder(path)?;
        fs.remove(&path.join(MANIFEST))?;
        // The folder of eras may be a link to another disk, so only what an earlier try put in it goes.
        let eras = folder.inner(ERAS);
        eras.numbers()?
            .into_iter()
            .filter(|_| was_begun)
            .try_for_each(|era| fs.remove_folder(&eras.numbered(era)))?;
        [LOG, PACKS, SNAPSHOTS, INDEX].iter().try_for_each(|name| fs.remove_folder(&path.join(name)))?;
        let options = Options { is_threaded: false, ..Options::default() };
        let store = Store::recover(folder.clone(), Box::new(()), chain, 0, options)?;
        Ok(Self { store, applied, entries: Vec::new(), bytes: 0 })
    }

    /// Packs are written least often if certificates and headers come in the order of their rounds.
    pub fn certificate(&mut self, certificate: Certificate) -> Result<(), StoreError> {
        self.push(Entry::Certificate(certificate.into()))
    }

    /// The first may have any height, and each of the others follows the one before.
    pub fn final_header(&mut self, header: Header) -> Result<(), StoreError> {
        self.push(Entry::Header(header.into()))
    }

    /// A body up to the applied tip comes after its header. A later one comes after the applied tip's header.
    pub fn body(&mut self, header: Header, slot: Slot, body: Bytes, nonces: Bytes) -> Result<(), StoreError> {
        self.bytes += body.len();
        self.push(Entry::Body(header.into(), slot, [body, nonces]))
    }

    /// Oldest first.
    pub fn snapshot(&mut self, height: Height, state: &State) -> Result<(), StoreError> {
        self.store.save(Purpose::Snapshot, height, state)
    }

    /// Returns once the store counts, whatever then happens to the old one.
    pub fn finish(mut self, rest: Rest) -> Result<(), StoreError> {
        self.flush()?;
        let mut tips = self.store.tips();
        if tips.applied.height != self.applied {
            return Err(StoreError::damaged(format!("the header at height {} is missing", self.applied)));
        }
        tips.snapshot_due = rest.snapshot_due;
        let mut records = vec![Record::Tips(tips)];
        records.extend(rest.skipped.map(|skipped| Record::Skipped(skipped.into())));
        records.extend(rest.evidence.map(|evidence| Record::Evidence(evidence.into())));
        self.write(records, Vec::new())?;
        let Folder { fs, path } = &self.store.shared.folder;
        fs.remove(&path.join(UNFINISHED))?;
        Ok(fs.sync_folder(path)?)
    }

    fn push(&mut self, entry: Entry) -> Result<(), StoreError> {
        self.entries.push(entry);
        if self.entries.len() < FRAME_ENTRIES && self.bytes < FRAME_BYTES { Ok(()) } else { self.flush() }
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        let mut transaction = Transaction::new(&self.store);
        for entry in self.entries.drain(..) {
            match entry {
                Entry::Certificate(certificate) => transaction.certificate(certificate)?,
                Entry::Header(header) => {
                    let is_first = transaction.tips.anchored.height == Height(0);
                    if is_first {
                        transaction.trust(&header)?
                    } else {
                        transaction.anchor(&header)?
                    }
                    if header.height <= self.applied {
                        transaction.tips.applied = Tip::of(&header);
                    }
                }
                Entry::Body(header, slot, parts) if header.round <= transaction.tips.applied.block.round => {
                    transaction.recover(&header, slot, parts)?;
                }
                Entry::Body(header, slot, parts) => transaction.block(&header, slot, || parts)?,
            }
        }
        self.bytes = 0;
        let (records, bodies) = transaction.finish();
        self.write(records, bodies)
    }

    fn write(&self, records: Vec<Record>, bodies: Vec<Bytes>) -> Result<(), StoreError> {
        let mut writer = self.store.shared.writer.lock();
        self.store.append(&mut writer, records, bodies, || ())?;
        self.store.start_folding(writer)
    }
}
