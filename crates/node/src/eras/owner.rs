//! Which store a linked folder of eras belongs to.
//!
//! `cp -a`, `rsync` and `tar` copy a link as a link, so a copy of a store leads to the eras of the original. All that
//! is in a store is copied with it. So the folder has a file that names its store by what no copy shares: where that
//! is, and its [`FileId`].

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tessel_signer::FileId;
use tessel_store::fs::if_found;

use crate::files;

/// How the name of a folder that a store has made begins. An operator's own has any other.
pub(super) const PREFIX: &str = "tessel-eras-";
pub(super) const FILE: &str = "owner";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Owner {
    This,
    Another,
    /// The operator has emptied the file, so the folder may be taken.
    Nobody,
    /// Nothing tells a store from its copy, so neither may change the folder.
    Unknown,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Claim {
    folder: PathBuf,
    store: PathBuf,
    inode: u64,
    born_ns: u64,
}

impl Claim {
    /// That of the store which this link is in.
    fn through(link: &Path) -> io::Result<Self> {
        let store = fs::canonicalize(files::folder_of(link))?;
        let FileId { inode, born_ns } = FileId::of(&File::open(&store)?)?;
        Ok(Self { folder: fs::canonicalize(link)?, store, inode, born_ns })
    }

    fn id(&self) -> FileId {
        FileId { inode: self.inode, born_ns: self.born_ns }
    }

    /// A store that was renamed is the same. A snapshot of its disk has its id too, but then the first is still there.
    fn is_by_the_store_of(&self, earlier: &Self) -> bool {
        let place = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        let is_still_there = || {
            place(&earlier.store) != place(&self.store)
                && fs::canonicalize(earlier.store.join(super::ERAS)).is_ok_and(|it| it == self.folder)
        };
        !self.id().is_copy_of(earlier.id())
            && (self.store == earlier.store || (earlier.id().is_known() && !is_still_there()))
    }
}

pub(super) fn is_made_by_a_store(folder: &Path) -> bool {
    folder.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(PREFIX.as_bytes()))
}

/// The owner of the folder that a link in a store leads to.
pub(super) fn of(link: &Path) -> io::Result<Owner> {
    let (ours, file) = (Claim::through(link)?, link.join(FILE));
    let written = if_found(fs::read(&file)).map_err(|error| {
        let advice = "if no other store uses that folder, put an empty file in its place";
        io::Error::new(error.kind(), format!("cannot read {} ({error}): {advice}", file.display()))
    })?;
    let judge = |is_ours| if is_ours { Owner::This } else { Owner::Another };
    if written.as_ref().is_some_and(|bytes| bytes.trim_ascii().is_empty()) {
        return Ok(Owner::Nobody);
    }
    match written.and_then(|bytes| serde_json::from_slice::<Claim>(&bytes).ok()) {
        Some(claim) if ours.is_by_the_store_of(&claim) => Ok(Owner::This),
        Some(claim) if claim.folder == ours.folder => Ok(Owner::Another),
        // A claim on some other folder came along in a backup.
        _ if !is_made_by_a_store(&ours.folder) => Ok(Owner::Unknown),
        // Earlier releases left no claim. But a store makes its link before the folder, and a copy's link comes after.
        _ => Ok(match (link.symlink_metadata()?.created(), link.metadata()?.created()) {
            (Ok(linked), Ok(made)) => judge(linked <= made),
            _ => Owner::Unknown,
        }),
    }
}

/// Says in the folder that it belongs to the store which has this link.
pub(super) fn claim(link: &Path) -> Result<()> {
    let (path, claim) = (link.join(FILE), serde_json::to_vec(&Claim::through(link)?)?);
    if fs::read(&path).is_ok_and(|written| written == claim) {
        Ok(())
    } else {
        files::overwrite(&path, &claim)
    }
}
