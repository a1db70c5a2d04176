//! Reading and writing whole files, with errors that name them.
//!
//! Every file is written as a [`Draft`] beside its place, synced, and then given its name. So a crash or a full
//! disk leaves what was there before, or the whole of the new file.

pub mod keyfile;
pub mod keystore;
pub mod seed;

use std::borrow::Cow;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

pub const PUBLIC: u32 = 0o644;
pub const PRIVATE: u32 = 0o600;

/// The most bytes that a file may have. This is for keys, passwords, configs, entries and transfers.
pub const SMALL: u64 = 1 << 20;
/// For a genesis, proofs and signing histories. The longest proof that a client fetches takes about half of it.
pub const LARGE: u64 = 256 << 20;
/// For lists of accounts: 200 million of them, as text.
pub const HUGE: u64 = 16 << 30;

/// A file of the program's own.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    read_up_to(path, HUGE)
}

/// A file that is too large is refused unread. A pipe or a device tells no size, and is read up to [`LARGE`] at most.
pub fn read_up_to(path: &Path, most: u64) -> Result<Vec<u8>> {
    let read = || {
        let (file, mut bytes) = (File::open(path)?, Vec::new());
        let found = file.metadata()?;
        let most = if found.is_file() { most } else { most.min(LARGE) };
        if found.len() <= most {
            bytes.try_reserve_exact(found.len() as usize)?;
            file.take(most + 1).read_to_end(&mut bytes)?;
        }
        let size = found.len().max(bytes.len() as u64);
        ensure!(size <= most, "it has over {} MiB, the limit for such a file", most >> 20);
        Ok(bytes)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// UTF-8, or UTF-16 if a byte-order mark says so, with the mark left out and each line ended by `\n`. Bytes of any
/// other encoding become U+FFFD, which does no harm in a comment or a title, and matches nothing elsewhere.
pub fn decode(bytes: &[u8]) -> Cow<'_, str> {
    match encoding_rs::UTF_8.decode(bytes).0 {
        text if text.contains('\r') => text.replace("\r\n", "\n").replace('\r', "\n").into(),
        text => text,
    }
}

/// A [`SMALL`] file, as [`decode`] reads it.
pub fn read_text(path: &Path) -> Result<String> {
    Ok(decode(&read_up_to(path, SMALL)?).into())
}

/// The text of a JSON object. Anything else is refused here, since a parser's error would quote what may be a secret.
pub fn read_object(path: &Path, most: u64, kind: &str) -> Result<String> {
    let text = decode(&read_up_to(path, most)?).into_owned();
    ensure!(text.trim_start().starts_with('{'), "{} is not {kind}, nor any JSON object", path.display());
    Ok(text)
}

/// One of Tessel's formats. `kind` names it, as in "a receipt".
pub fn read_json<T: DeserializeOwned + Serialize>(path: &Path, most: u64, kind: &str) -> Result<T> {
    let value = tessel_protocol::json::read(read_object(path, most, kind)?.as_bytes());
    value.with_context(|| format!("{} is not {kind}", path.display()))
}

/// Each new folder's name is synced, or else a power cut could take it with all that is synced inside.
pub fn create_folder(path: &Path) -> Result<()> {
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

/// Writes a public file, whether or not there is one. It is only for names that the program itself chooses.
pub fn overwrite(path: &Path, content: &[u8]) -> Result<()> {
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
pub fn sync_name(path: &Path) -> io::Result<()> {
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

    pub fn replace(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist(self.path)?;
        sync_name(self.path)
    }
}
