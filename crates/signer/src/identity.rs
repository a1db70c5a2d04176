//! What a file keeps for life, and a copy of it does not.
//!
//! A false alarm after a power cut would stall the chain. So the device's number, the path, the owner and the times of
//! change are left out, and so is whatever a file system may make up anew when it is mounted.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) const TMPFS: u32 = 0x0102_1994;
const EXT4: u32 = 0xef53;
const XFS: u32 = 0x5846_5342;
const ZFS: u32 = 0x2fc1_2fc1;
const F2FS: u32 = 0xf2f5_2010;
const BTRFS: u32 = 0x9123_683e;
const OVERLAY: u32 = 0x794c_7630;

/// A part is zero if the file system does not keep it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileId {
    pub inode: u64,
    /// A copy that is made after its original was removed often gets the same inode, but not this.
    pub born_ns: u64,
}

impl FileId {
    pub fn of(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let born = metadata.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        let (inode, born_ns) = (metadata.ino(), born.map_or(0, |born| born.as_nanos() as u64));
        Ok(match file_system(file)? {
            EXT4 | XFS | ZFS | F2FS | TMPFS => Self { inode, born_ns },
            // The replay of its log, after a power cut, need not keep the time of birth.
            BTRFS => Self { inode, born_ns: 0 },
            // Its inode numbers depend on how it was mounted.
            OVERLAY => Self { inode: 0, born_ns },
            _ => Self::default(),
        })
    }

    pub fn is_known(self) -> bool {
        self != Self::default()
    }

    pub(crate) fn is_surely(self, other: Self) -> bool {
        self.is_known() && self == other
    }

    /// Whether a record that was written to `original` must have been copied to get here.
    pub fn is_copy_of(self, original: Self) -> bool {
        let parts = [(self.inode, original.inode), (self.born_ns, original.born_ns)];
        let mut shared = parts.into_iter().filter(|&(here, there)| here != 0 && there != 0).peekable();
        // With nothing to compare, it has changed file systems.
        original.is_known() && (shared.peek().is_none() || shared.any(|(here, there)| here != there))
    }
}

pub(crate) fn file_system(file: &File) -> io::Result<u32> {
    Ok(rustix::fs::fstatfs(file)?.f_type as u32)
}

#[cfg(test)]
mod tests {
    use super::FileId;

    #[test]
    fn a_copy_differs_in_a_part_that_both_files_have() {
        let is_copy = |here: (u64, u64), there: (u64, u64)| {
            let [here, there] = [here, there].map(|(inode, born_ns)| FileId { inode, born_ns });
            here.is_copy_of(there)
        };
        assert!(is_copy((7, 2), (7, 1)), "the inode was used again");
        assert!(is_copy((8, 1), (7, 1)), "within one tick of the clock");
        assert!(is_copy((0, 0), (7, 1)) && is_copy((0, 1), (7, 0)), "onto another file system");
        assert!(!is_copy((7, 1), (7, 1)) && !is_copy((7, 0), (7, 1)) && !is_copy((7, 1), (0, 0)));
    }
}
