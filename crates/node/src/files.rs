//! Reading and writing whole files, with errors that name them.

use std::fs::{self, File, OpenOptions};
use std::{io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use anyhow::{Context, Result};

pub(crate) const PUBLIC: u32 = 0o644;
pub(crate) const PRIVATE: u32 = 0o600;

pub(crate) fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    String::from_utf8(read(path)?).with_context(|| format!("{} is not text", path.display()))
}

pub(crate) fn create_folder(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create the folder {}", path.display()))
}

/// Writes and syncs a file. It never replaces one: a key or a genesis cannot be made again.
pub(crate) fn create(path: &Path, content: &[u8], mode: u32) -> Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(".".as_ref());
    create_folder(folder)?;
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(content)?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

/// Writes a public file, whether or not there is one. A crash leaves the old content or the new.
pub(crate) fn overwrite(path: &Path, content: &[u8]) -> Result<()> {
    let draft = path.with_added_extension("new");
    _ = fs::remove_file(&draft);
    create(&draft, content, PUBLIC)?;
    replace(&draft, path)
}

/// Puts a synced file in the place of another in the same folder, in one step that survives a power cut.
pub(crate) fn replace(draft: &Path, path: &Path) -> Result<()> {
    let replace = || {
        fs::rename(draft, path)?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    replace().with_context(|| format!("cannot replace {}", path.display()))
}
