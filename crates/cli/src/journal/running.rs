//! The `send`s with no id that are running, even if they have signed nothing yet.
//!
//! Each holds a lock on an empty file, `running/TERMS-FEE-RANDOM`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::{Journal, Terms, names_in};

const RUNNING: &str = "running";

pub struct Notice {
    path: PathBuf,
    _lock: File,
}

impl Journal {
    /// Makes this command known, and returns whether an equal one is running with a lower `--fee`, or with none.
    pub fn announce(&mut self, terms: Terms, fee: Option<u64>) -> Result<bool> {
        let (start, fee, mut outbids) = (format!("{}-", terms.key()), fee.unwrap_or(0), false);
        let fee_in =
            |name: &Path| name.to_str()?.strip_prefix(&start)?.split_once('-')?.0.parse::<u64>().ok();
        for folder in Vec::from_iter(self.paths(Path::new(RUNNING))) {
            for name in names_in(&folder, usize::MAX)? {
                let path = folder.join(&name);
                match File::open(&path).is_ok_and(|it| it.try_lock_shared().is_err()) {
                    true => outbids |= fee_in(&name).is_some_and(|other| other < fee),
                    false => _ = fs::remove_file(path),
                }
            }
            let path = folder.join(format!("{start}{fee}-{}", rand::random::<u64>()));
            let lock = fs::create_dir_all(&folder).and_then(|()| File::create(&path))?;
            lock.lock()?;
            self.notices.push(Notice { path, _lock: lock });
        }
        Ok(outbids)
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
