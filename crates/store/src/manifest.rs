//! The one file that is replaced: all that the folded segments left, but for what went into packs and eras.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeSet;
use tessel_protocol::{ChainId, Checkpoint, Evidence, Hash, Header, Height, Round, SkipCertificate};

use crate::epochs::Epochs;
use crate::files::{Folder, LOG, MANIFEST, OLD_EVIDENCE, PACKS};
use crate::fs::Draft;
use crate::packs::pack_of;
use crate::record::{Kind, Place, Tip, Tips};
use crate::snapshot::Shelf;
use crate::twice::{half, read_copies};
use crate::{Heights, StoreError};

/// It has the layout of version 4, and keeps out the releases that wrote that: they would prune what the store must keep.
const VERSION: u32 = 5;
/// The same layout again, which [keeps out](crate::releases) the releases that know only version 5.
const MARKED: u32 = 6;
/// Versions 1 to 3 were kept in a database, and are read by the migration.
const LAYOUT: u32 = 4;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    /// Whether its version is [`MARKED`].
    #[borsh(skip)]
    pub is_marked: bool,
    /// It seeds the checksums of the log's heads, and no peer knows it.
    pub salt: u64,
    pub era_blocks: u32,
    /// The first segment that is not folded.
    pub segment: u64,
    pub tips: Tips,
    /// The final heights whose bodies were written, and not pruned since. After [healing](crate::heal) some are above the applied tip.
    #[borsh(serialize_with = "write_ranges", deserialize_with = "read_ranges")]
    pub held: Heights,
    /// Those of them that were [found damaged](crate::losses).
    #[borsh(serialize_with = "write_ranges", deserialize_with = "read_ranges")]
    pub lost: Heights,
    /// The blocks after the applied tip whose bodies are here.
    pub stored: BTreeMap<Checkpoint, (Arc<Header>, Place)>,
    #[borsh(serialize_with = "write_ranges", deserialize_with = "read_ranges")]
    pub packs: RangeSet<u64>,
    /// The packs below this one have only some of their finalize certificates.
    pub thinned: u64,
    /// The eras that this store has given a folder. It removes no other.
    #[borsh(serialize_with = "write_ranges", deserialize_with = "read_ranges")]
    pub eras: RangeSet<u64>,
    pub shelf: Shelf,
    pub skipped: Option<Arc<SkipCertificate>>,
    pub evidence: Option<Arc<Evidence>>,
    /// It must stay last.
    pub epochs: Epochs,
}

impl Manifest {
    pub fn at_genesis(chain: ChainId, salt: u64, era_blocks: u32) -> Self {
        let tip = Tip { height: Height(0), block: Checkpoint { round: Round(0), hash: Hash(chain.0) } };
        Self {
            is_marked: false,
            salt,
            era_blocks,
            segment: 1,
            tips: Tips { oldest: tip, anchored: tip, applied: tip, snapshot_due: Height(0) },
            held: Heights::new(),
            lost: Heights::new(),
            stored: BTreeMap::new(),
            packs: RangeSet::new(),
            thinned: 0,
            eras: RangeSet::new(),
            shelf: Shelf::default(),
            skipped: None,
            evidence: None,
            epochs: Epochs::default(),
        }
    }

    /// `None` if the folder has no store.
    pub fn read(folder: &Folder, chain: ChainId) -> Result<Option<Self>, StoreError> {
        let path = folder.path.join(MANIFEST);
        let is_empty = |name| folder.inner(name).numbers().map(|numbers| numbers.is_empty());
        let damaged = |how| StoreError::damaged(format!("{} is {how}", path.display()));
        let read = |version| read_copies::<Self>(&*folder.fs, &path, version, chain);
        let (copies, is_marked) = match read(VERSION) {
            Err(StoreError::Version(found @ (LAYOUT | MARKED))) => (read(found), found == MARKED),
            copies => (copies, false),
        };
        match copies?.map(|mut copies| copies.pop()) {
            None if is_empty(LOG)? && is_empty(PACKS)? => Ok(None),
            None => Err(damaged("missing")),
            Some(None) => {
                // A read that fails says nothing of the file.
                let reader = folder.open(path.clone())?;
                reader.read(0, reader.file.size()? as usize).and(Err(damaged("broken")))
            }
            Some(Some(manifest)) => Ok(Some(Self { is_marked, ..manifest })),
        }
    }

    /// Moves the evidence of earlier epochs into a file of its own, so that later folds do not write it again.
    pub fn put_evidence_away(&mut self, folder: &Folder, chain: ChainId) -> Result<(), StoreError> {
        if !self.epochs.evidence.is_empty() {
            self.take_evidence_back(folder, chain)?;
            let content = half(LAYOUT, chain, &std::mem::take(&mut self.epochs.evidence));
            Draft::replace(&*folder.fs, &folder.path.join(OLD_EVIDENCE), content.repeat(2).into())?;
        }
        Ok(())
    }

    /// If the file is lost or broken, a node's start fills it again from the guard `evidence`.
    pub fn take_evidence_back(&mut self, folder: &Folder, chain: ChainId) -> Result<(), StoreError> {
        let copies = read_copies(&*folder.fs, &folder.path.join(OLD_EVIDENCE), LAYOUT, chain)?;
        let mut all: BTreeMap<_, _> = copies.into_iter().flatten().next().unwrap_or_default();
        all.append(&mut self.epochs.evidence);
        self.epochs.evidence = all;
        Ok(())
    }

    pub fn write(&self, folder: &Folder, chain: ChainId) -> io::Result<()> {
        let content = half(if self.is_marked { MARKED } else { VERSION }, chain, self);
        Draft::replace(&*folder.fs, &folder.path.join(MANIFEST), content.repeat(2).into()).map(drop)
    }

    pub fn era_of(&self, height: Height) -> u64 {
        ((height - 1).0 / self.era_blocks).into()
    }

    pub fn heights_of(&self, era: u64) -> Range<Height> {
        let start =
            |era: u64| Height(u32::try_from(era * u64::from(self.era_blocks) + 1).unwrap_or(u32::MAX));
        start(era)..start(era + 1)
    }

    /// The anchor's pack and the one before it keep all that they have.
    pub fn first_unthinned(&self) -> u64 {
        pack_of(self.epochs.key(self.tips.anchored.block.round, Kind::Header)).saturating_sub(1)
    }

    /// Whether any body in this era may still be read.
    pub fn needs(&self, era: u64) -> bool {
        let heights = self.heights_of(era);
        self.held.overlaps(&heights)
            || self.stored.values().any(|(header, _)| heights.contains(&header.height))
    }
}

fn write_ranges<T>(set: &RangeSet<T>, writer: &mut impl io::Write) -> io::Result<()>
where
    T: BorshSerialize + Ord + Clone,
{
    Vec::from_iter(set.iter()).serialize(writer)
}

fn read_ranges<T: BorshDeserialize + Ord + Clone>(reader: &mut impl io::Read) -> io::Result<RangeSet<T>> {
    Ok(Vec::<Range<T>>::deserialize_reader(reader)?.into_iter().filter(|it| !it.is_empty()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFs;
    use crate::fs::Call;

    const CHAIN: ChainId = ChainId([7; 32]);

    fn of_version_4(disk: &Arc<MemoryFs>) -> Folder {
        let folder = Folder { fs: disk.clone(), path: "store".into() };
        let content = half(4, CHAIN, &Manifest::at_genesis(CHAIN, 9, 4)).repeat(2);
        folder.fs.create_folder(&folder.path).unwrap();
        Draft::replace(&*folder.fs, &folder.path.join(MANIFEST), content.into()).unwrap();
        folder
    }

    #[test]
    fn b1076_a_manifest_of_version_4_is_read_and_is_written_so_that_its_releases_refuse_it() {
        let folder = of_version_4(&Arc::default());
        Manifest::read(&folder, CHAIN).unwrap().unwrap().write(&folder, CHAIN).unwrap();
        let earlier = read_copies::<Manifest>(&*folder.fs, &folder.path.join(MANIFEST), 4, CHAIN);
        assert!(matches!(earlier, Err(StoreError::Version(5))));
        assert_eq!(Manifest::read(&folder, CHAIN).unwrap().unwrap().salt, 9);
    }

    #[test]
    fn b1077_a_manifest_that_cannot_be_read_is_not_called_broken() {
        let disk = Arc::default();
        let folder = of_version_4(&disk);
        disk.set_hook(|call, _| match call {
            Call::Read(_) => Err(io::Error::from_raw_os_error(5)),
            _ => Ok(()),
        });
        let error = Manifest::read(&folder, CHAIN).err().unwrap();
        assert!(matches!(error, StoreError::Io(_)) && error.is_damage(), "{error}");
    }
}
