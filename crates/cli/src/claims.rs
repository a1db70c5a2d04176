//! Keeps two commands on this machine from signing the very same transfer.
//!
//! A node that lags or lies can give two equal commands one nonce. If their last valid slots agreed too, the
//! transfer would be paid once, and both would print its receipt. So each first claims its transfer, by
//! creating a file named for it. It does so beside the key file, which every user of that file sees, and in the user's own
//! folder for the wallet, which every copy of the key leads to. Commands that share neither still meet in `/tmp`.

use std::fs::{self, DirBuilder, File};
use std::io::{Error, ErrorKind, Result};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use tessel_protocol::{Address, ChainId, Slot, Transfer};

/// In the user's folder for a wallet.
pub const LOCK_FILE: &str = "lock";

/// Returns `transfer` with the first last valid slot that makes it one that nobody has claimed. Later
/// slots come first, and earlier ones if there are none.
pub fn claim(wallet: &str, transfer: Transfer) -> Result<Transfer> {
    let beside = folder(wallet, &transfer)?;
    fs::create_dir_all(&beside)?;
    claim_in(&[beside, users_folder(transfer.chain, transfer.from)?], transfer, Err)
}

/// The same, but it passes over the folders that cannot be written. The notes that are in those still count.
pub fn claim_where_possible(wallet: &str, transfer: Transfer) -> Result<Transfer> {
    let Transfer { chain, from, .. } = transfer;
    let beside = folder(wallet, &transfer).inspect(|it| _ = fs::create_dir_all(it)).ok();
    let users = users_folder(chain, from).ok().or_else(|| Some(home_folder()?.join(name(chain, from))));
    claim_in(&Vec::from_iter(beside.into_iter().chain(users)), transfer, |_| Ok(()))
}

fn claim_in(
    folders: &[PathBuf],
    mut transfer: Transfer,
    if_unwritable: fn(Error) -> Result<()>,
) -> Result<Transfer> {
    let note = |folder: &Path, it: &Transfer| match File::create_new(folder.join(format!(
        "{}-{}",
        it.nonce,
        it.id()
    ))) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => if_unwritable(error),
        noted => noted.map(drop),
    };
    let wanted = transfer.last_valid_slot.0;
    let mut others = (wanted..=u32::MAX).skip(1).chain((0..wanted).rev());
    while let Err(error) =
        folders.iter().try_for_each(|folder| note(folder, &transfer)).and_then(|()| note_for_all(&transfer))
    {
        match others.next().filter(|_| error.kind() == ErrorKind::AlreadyExists) {
            Some(slot) => transfer.last_valid_slot = Slot(slot),
            None => return Err(error),
        }
    }
    for changed in folders.iter().flat_map(|folder| folder.ancestors().take(2)) {
        File::open(changed).and_then(|it| it.sync_all()).or_else(if_unwritable)?;
    }
    Ok(transfer)
}

/// No folder is made for it, since that would have an owner. A stranger who makes the file first only moves the slot on.
fn note_for_all(transfer: &Transfer) -> Result<()> {
    match File::create_new(format!("/tmp/tessel-signed-{}", transfer.id())) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

/// This user's folder for a wallet: in the home, or among the temporary files if that cannot be written.
/// But if other commands do write there, this one could not take turns with them, and is refused.
pub fn users_folder(chain: ChainId, wallet: Address) -> Result<PathBuf> {
    let make = |parent: PathBuf| {
        let folder = parent.join(name(chain, wallet));
        fs::create_dir_all(&folder).and_then(|()| File::create(folder.join(LOCK_FILE))).map(|_| folder)
    };
    match home_folder().map(|home| (make(home.clone()), home)) {
        Some((Ok(folder), _)) => Ok(folder),
        Some((Err(error), home)) if home.exists() => Err(Error::other(format!(
            "other commands note their transfers in {}, and this one cannot: {error}; let it write there, or \
             give each payment a --nonce of its own",
            home.display()
        ))),
        _ => make(temporary_folder()?),
    }
}

fn home_folder() -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(".local/state/tessel"))
}

fn name(chain: ChainId, wallet: Address) -> String {
    format!("{chain:.16}-{wallet}")
}

/// It does not go by `TMPDIR`, which jobs often have one each of. Anyone could have made one of that name first.
fn temporary_folder() -> Result<PathBuf> {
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

/// `KEY_FILE.signed`. A development wallet has no file to be beside.
fn folder(wallet: &str, transfer: &Transfer) -> Result<PathBuf> {
    if let Some(number) = wallet.strip_prefix("dev:") {
        return Ok(std::env::temp_dir().join(format!("tessel-{:.16}-dev-{number}.signed", transfer.chain)));
    }
    let mut folder = fs::canonicalize(wallet)?.into_os_string();
    folder.push(".signed");
    Ok(folder.into())
}
