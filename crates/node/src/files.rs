//! Reading and writing whole files, with errors that name them.
//!
//! Every file is written as a [`Draft`] beside its place, synced, and then given its name. So a crash or a full
//! disk leaves what was there before, or the whole of the new file.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

pub const PUBLIC: u32 = 0o644;
pub(crate) const PRIVATE: u32 = 0o600;

pub(crate) fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    String::from_utf8(read(path)?).with_context(|| format!("{} is not text", path.display()))
}

/// Each new folder's name is synced, or else a power cut could take it with all that is synced inside.
pub(crate) fn create_folder(path: &Path) -> Result<()> {
    let new: Vec<_> = path.ancestors().take_while(|it| !it.as_os_str().is_empty() && !it.exists()).collect();
    let create = || fs::create_dir_all(path).and_then(|()| new.into_iter().try_for_each(sync_name));
    create().with_context(|| format!("cannot create the folder {}", path.display()))
}

/// Writes and syncs a file. It never replaces one: a key or a genesis cannot be made again.
pub fn create(path: &Path, content: &[u8], mode: u32) -> Result<()> {
    create_folder(folder_of(path))?;
    let create = || Draft::of(content, path, mode)?.create();
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// Writes a public file, whether or not there is one. It is only for names that the node itself chooses.
pub(crate) fn overwrite(path: &Path, content: &[u8]) -> Result<()> {
    create_folder(folder_of(path))?;
    let write = || Draft::of(content, path, PUBLIC)?.replace();
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Puts new content in the place of a file, with the same owner and permissions.
pub fn rewrite(path: &Path, content: &[u8]) -> Result<()> {
    let rewrite = || {
        // Through any link, or else the old content would stay behind.
        let path = fs::canonicalize(path)?;
        let (old, draft) = (path.metadata()?, Draft::of(content, &path, PRIVATE)?);
        let file = draft.file.as_file();
        // The node's user must still be able to read it when root has done this. Nobody else can give a file away.
        fchown(file, Some(old.uid()), Some(old.gid())).or_else(|error| match error.kind() {
            ErrorKind::PermissionDenied => Ok(()),
            _ => Err(error),
        })?;
        file.set_permissions(old.permissions())?;
        draft.replace()
    };
    rewrite().with_context(|| format!("cannot replace {}", path.display()))
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(".".as_ref())
}

/// Makes it survive a power cut that there is, or is not, a file of this name.
pub(crate) fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// A file on its way to a path. It has a name that nothing else has, and is removed if it is dropped.
pub struct Draft<'a> {
    file: NamedTempFile,
    path: &'a Path,
}

impl<'a> Draft<'a> {
    pub fn new(path: &'a Path, mode: u32) -> io::Result<Self> {
        let mut builder = tempfile::Builder::new();
        builder.prefix("tessel-").suffix(".draft").permissions(Permissions::from_mode(mode));
        Ok(Self { file: builder.tempfile_in(folder_of(path))?, path })
    }

    fn of(content: &[u8], path: &'a Path, mode: u32) -> io::Result<Self> {
        let draft = Self::new(path, mode)?;
        draft.file().write_all(content).map(|()| draft)
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Fails if there is a file at the path.
    pub fn create(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist_noclobber(self.path)?;
        sync_name(self.path)
    }

    fn replace(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist(self.path)?;
        sync_name(self.path)
    }
}
