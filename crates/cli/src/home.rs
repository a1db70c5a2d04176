//! The folder in which commands remember things for their user.

use std::fs::{self, DirBuilder};
use std::io::{Error, Result};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;

pub fn folder() -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(".local/state/tessel"))
}

/// For a user who has no home to write to. It does not go by `TMPDIR`, which jobs often have one each of. Anyone could
/// have made a folder of that name first.
pub fn stand_in() -> Result<PathBuf> {
    let user = nix::unistd::geteuid().as_raw();
    let folder = PathBuf::from(format!("/tmp/tessel-{user}"));
    _ = DirBuilder::new().mode(0o700).create(&folder);
    match fs::symlink_metadata(&folder)? {
        found if found.is_dir() && found.uid() == user => Ok(folder),
        _ => {
            Err(Error::other(format!("{} is not this user's, and HOME cannot be written", folder.display())))
        }
    }
}
