//! How a mirror knows that it has missed no run of its key.
//!
//! A mirror is private, so a run by another user, or with another folder or none, cannot write to it. But each run leaves
//! a *seal* in a folder that all share, and breaks the key's other seals before it signs. A seal holds a secret that is also
//! in the run's mirror. Anyone may write to it, and only its owner may read it. So anyone can break it, which costs the
//! validator time, and nobody else can forge or mend it.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use tessel_protocol::{ChainId, Hash, ValidatorId};

use crate::Seal;
use crate::shared_memory::{SHARED_FOLDER, entries, prune, random};

const SUFFIX: &str = ".tessel-seal";
const MODE: u32 = 0o622;

pub(crate) type Secret = [u8; 8];

/// One key's seals, as one run sees them.
pub struct Seals {
    folder: PathBuf,
    /// How their names begin.
    key: String,
    /// This run's. Anyone can take a fixed name.
    path: PathBuf,
    pub(crate) secret: Secret,
}

impl Seals {
    /// Those in `chosen`, or else in the usual folder. All runs of a key on one machine must have the same.
    pub fn new(chosen: Option<&Path>, owner: (ChainId, ValidatorId)) -> Self {
        let folder = chosen.unwrap_or(SHARED_FOLDER.as_ref()).to_owned();
        let key = Hash::of("tessel/seal-key", &owner).to_string();
        let path = folder.join(format!("{key}-{:016x}{SUFFIX}", random()));
        Self { folder, key, path, secret: random().to_le_bytes() }
    }

    /// For a run that has no mirror.
    pub fn take_over(&self) {
        _ = self.leave();
        self.break_others();
    }

    /// Tells the mirrors of earlier runs that they will miss this one. It needs no space.
    pub(crate) fn break_others(&self) {
        for path in self.paths().iter().filter(|&path| *path != self.path) {
            // Only its owner can remove it. What cannot be opened was planted, and must not stop the run.
            _ = open(path, File::options().write(true)).and_then(|seal| seal.set_len(0));
            _ = fs::remove_file(path);
        }
    }

    /// What has become of the seal of a mirror, which ends with its secret.
    pub(crate) fn of(&self, mirror: &[u8]) -> Seal {
        if self.secrets().iter().any(|secret| mirror.ends_with(secret)) {
            return Seal::Whole;
        }
        if self.paths().is_empty() { Seal::Gone } else { Seal::Broken }
    }

    /// The secrets of the seals that this user can read.
    fn secrets(&self) -> Vec<Secret> {
        let read = |path: &PathBuf| {
            let mut secret = Secret::default();
            open(path, File::options().read(true))?.read_exact(&mut secret).map(|()| secret)
        };
        self.paths().iter().flat_map(read).collect()
    }

    /// Leaves this run's seal. Without one its mirror vouches for nothing, so a failure is safe.
    pub(crate) fn leave(&self) -> io::Result<()> {
        prune(&self.folder, SUFFIX)?;
        let mut seal = File::options().write(true).create_new(true).mode(0o600).open(&self.path)?;
        seal.set_permissions(Permissions::from_mode(MODE))?;
        seal.write_all(&self.secret)
    }

    fn paths(&self) -> Vec<PathBuf> {
        entries(&self.folder, |name| name.starts_with(&self.key) && name.ends_with(SUFFIX))
            .unwrap_or_default()
    }
}

/// Anyone can put a pipe, or a link to a file of ours, under a seal's name.
fn open(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let file = options.custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32).open(path)?;
    let metadata = file.metadata()?;
    let is_seal = metadata.is_file() && metadata.mode() & 0o777 == MODE;
    if is_seal { Ok(file) } else { Err(io::ErrorKind::InvalidData.into()) }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, FileType, Mode, mknodat};
    use tessel_protocol::fixture::credulous_chain;

    use super::*;

    #[test]
    fn anyone_can_break_a_seal_and_nothing_that_is_planted_does_harm() {
        let (folder, owner) = (tempfile::tempdir().unwrap(), (credulous_chain(1).id(), ValidatorId(0)));
        let [first, second, link, name, pipe] = [(); 5].map(|()| Seals::new(Some(folder.path()), owner));
        let [ours, kept] = ["ours", "kept"].map(|name| folder.path().join(name));
        fs::write(&ours, "precious").unwrap();
        std::os::unix::fs::symlink(&ours, &link.path).unwrap();
        fs::hard_link(&ours, &name.path).unwrap();
        mknodat(CWD, &pipe.path, FileType::Fifo, Mode::from_raw_mode(MODE), 0).unwrap();
        first.leave().unwrap();
        assert_eq!(second.secrets(), [first.secret]);
        assert_eq!(fs::metadata(&first.path).unwrap().mode() & 0o066, 0o022, "others write, and do not read");

        // As for another user, who cannot remove it.
        fs::hard_link(&first.path, &kept).unwrap();
        second.break_others();
        assert_eq!([ours, kept].map(|path| fs::read_to_string(path).unwrap()), ["precious", ""]);
    }
}
