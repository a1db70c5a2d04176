//! A span is a file about a run of blocks: the outline of each, and every account's balance and nonce after the last.
//!
//! It is named by its first and last heights. It begins with an offset for each block and one more, of eight bytes each.
//! A block's outline lies between its offset and the next. The balances follow the last, compressed and checksummed.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tessel_ledger::State;
use tessel_protocol::{Account, Hash, Header, Height, StateSummary, merkle};

use crate::files::{Folder, Reader, compress};
use crate::fs::{Draft, seal, unseal};
use crate::{Heights, StoreError};

/// With so many transfers for each account, the balances take about three bytes a transfer.
const TRANSFERS_PER_ACCOUNT: u64 = 2;
/// About 20 MB, for blocks of 2,000 transfers.
const MOST_LOOSE_OUTLINES: usize = 16_384;
const OFFSET_BYTES: u64 = 8;

pub type Span = Range<Height>;

pub(crate) struct Spans {
    folder: Folder,
    pub(super) genesis: StateSummary,
    least_work: u64,
    /// Each span's start, by its end.
    files: Mutex<BTreeMap<Height, Height>>,
    /// The outlines of blocks that are in no span yet.
    loose: Mutex<BTreeMap<Height, Vec<Hash>>>,
    /// The state that the upkeep is to go by next.
    pub(super) latest: Mutex<Option<(Height, State)>>,
    /// For the start of each run that is too light for a span, how far it has been weighed, and its weight.
    pub(super) weighed: Mutex<HashMap<Height, (Height, u64)>>,
    pub(super) is_closing: AtomicBool,
}

impl Spans {
    pub(super) fn open(folder: Folder, genesis: StateSummary, least_work: u64) -> Result<Self, StoreError> {
        folder.fs.create_folder(&folder.path)?;
        let mut files = BTreeMap::new();
        for name in folder.fs.list(&folder.path)? {
            let heights =
                name.split_once('-').and_then(|(first, last)| first.parse().ok().zip(last.parse().ok()));
            match heights.filter(|(first, last)| first <= last) {
                Some((first, last)) => _ = files.insert(Height(last) + 1, Height(first)),
                None if name.ends_with(".draft") => folder.fs.remove(&folder.path.join(name))?,
                None => {}
            }
        }
        let (loose, latest, weighed, is_closing) = Default::default();
        Ok(Self { folder, genesis, least_work, files: Mutex::new(files), loose, latest, weighed, is_closing })
    }

    /// The weight of blocks at which a span is due.
    pub(super) fn work(&self, state: &State) -> u64 {
        self.least_work.max(TRANSFERS_PER_ACCOUNT * u64::from(state.summary().accounts))
    }

    /// Keeps a block's outline until its span is made. That of a small block is empty, and is not needed.
    pub fn note(&self, height: Height, outline: &[Hash]) {
        if outline.len() > 1 {
            let mut loose = self.loose.lock();
            loose.insert(height, outline.to_vec());
            if loose.len() > MOST_LOOSE_OUTLINES {
                loose.pop_first();
            }
        }
    }

    /// The first span whose last block is at this height or above.
    pub(super) fn first_ending_from(&self, height: Height) -> Option<Span> {
        self.files.lock().range(height + 1..).next().map(|(&end, &start)| start..end)
    }

    /// The tree over a block's outline, if that is here and leads to the header's root.
    pub(super) fn outline(&self, header: &Header) -> Option<merkle::Tree> {
        let groups = tessel_ledger::outline_length(header.transfers);
        let checked = |outline: Vec<Hash>| {
            let tree = (outline.len() == groups).then(|| merkle::Tree::new(outline));
            tree.filter(|tree| tree.root() == header.transfers_root)
        };
        if groups <= 1 {
            return checked(vec![header.transfers_root; groups]);
        }
        let loose = self.loose.lock().get(&header.height).cloned();
        loose.and_then(checked).or_else(|| {
            let span = self.first_ending_from(header.height).filter(|span| span.contains(&header.height))?;
            self.read(&span, |file| {
                let offset = offset_at(file, header.height.0 - span.start.0)?;
                let bytes = file.read(offset, groups * size_of::<Hash>())?;
                checked(bytes.as_chunks().0.iter().copied().map(Hash).collect())
                    .ok_or_else(|| file.broken(offset))
            })
        })
    }

    /// Gives these first accounts the balances and nonces that they had at a span's end. False if those cannot be read.
    pub(super) fn restore(&self, span: &Span, accounts: &mut [Account]) -> bool {
        let restore = |file: &Reader| {
            let offset = offset_at(file, span.end.0 - span.start.0)?;
            let sealed = file.read(offset, (file.file.size()? - offset) as usize)?;
            let (balances, nonces): (Vec<u64>, Vec<u64>) =
                file.expand(unseal(&sealed).ok_or_else(|| file.broken(offset))?)?;
            for (account, saved) in accounts.iter_mut().zip(balances.into_iter().zip(nonces)) {
                (account.balance, account.nonce) = saved;
            }
            Ok(())
        };
        self.read(span, restore).is_some()
    }

    fn read<T>(&self, span: &Span, read: impl FnOnce(&Reader) -> Result<T, StoreError>) -> Option<T> {
        let read = self.folder.open(self.path(span)).and_then(|file| read(&file));
        if read.as_ref().is_err_and(StoreError::is_damage) {
            self.discard(span);
        }
        read.ok()
    }

    /// `outlines` has one for each block of the span.
    pub(super) fn write(
        &self,
        span: &Span,
        outlines: &[Vec<Hash>],
        accounts: &[Account],
    ) -> Result<(), StoreError> {
        let mut offsets = vec![OFFSET_BYTES * (outlines.len() as u64 + 1)];
        for outline in outlines {
            offsets.push(offsets[offsets.len() - 1] + size_of_val(&outline[..]) as u64);
        }
        let columns: (Vec<u64>, Vec<u64>) = accounts.iter().map(|it| (it.balance, it.nonce)).unzip();
        let mut draft = Draft::new(&*self.folder.fs, &self.path(span))?;
        let pieces = [offsets.iter().flat_map(|offset| offset.to_le_bytes()).collect()]
            .into_iter()
            .chain(outlines.iter().map(|outline| outline.iter().flat_map(|hash| hash.0).collect()));
        let balances = seal(compress(&columns)?.into());
        // In small pieces, so that no sync of the draft is long.
        let mut pieces = pieces.chain(balances.chunks(1 << 16).map(|piece| balances.slice_ref(piece)));
        let written = pieces.try_for_each(|piece| draft.push(piece)).and_then(|()| draft.finish());
        // The next try has another name, so on a full disk drafts would pile up.
        written.inspect_err(|_| _ = self.folder.fs.remove(&self.path(span).with_added_extension("draft")))?;
        self.files.lock().insert(span.end, span.start);
        self.loose.lock().retain(|height, _| !span.contains(height));
        Ok(())
    }

    /// Deletes the spans of which no block is held, and returns the held heights that none covers.
    pub(super) fn fit(&self, held: &Heights) -> Heights {
        let (files, mut uncovered) = (self.files.lock().clone(), held.clone());
        for span in files.into_iter().map(|(end, start)| start..end) {
            if held.overlaps(&span) { uncovered.remove(span) } else { _ = self.remove(&span) }
        }
        uncovered
    }

    pub(super) fn discard(&self, span: &Span) {
        if self.remove(span) {
            tracing::warn!(file = %self.path(span).display(), "a file for statements is damaged, so it is built again");
        }
    }

    /// If this fails or a power cut undoes it, the reason to remove the file is found again.
    fn remove(&self, span: &Span) -> bool {
        self.folder.fs.remove(&self.path(span)).ok();
        self.files.lock().remove(&span.end).is_some()
    }

    fn path(&self, span: &Span) -> PathBuf {
        self.folder.path.join(format!("{:010}-{:010}", span.start.0, span.end.0 - 1))
    }
}

fn offset_at(file: &Reader, place: u32) -> Result<u64, StoreError> {
    let at = OFFSET_BYTES * u64::from(place);
    let offset = file.decode(&file.read(at, OFFSET_BYTES as usize)?)?;
    if offset <= file.file.size()? { Ok(offset) } else { Err(file.broken(at)) }
}
