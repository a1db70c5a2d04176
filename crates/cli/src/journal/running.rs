//! The `send`s with no id that are running, even if they have signed nothing yet.
//!
//! Each holds a lock on an empty file, `running-WALLET-TERMS-BID-RANDOM`, from before it first waits for a node or a
//! password. It may not know its chain by then, so the file is beside the journal's folders.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Result;
use itertools::Itertools;
use tessel_protocol::Address;

use super::{Terms, names_in};
use crate::home;

const RUNNING: &str = "running-";

/// How a command differs from an equal one.
#[derive(Clone, Copy)]
pub struct Bid {
    /// 0 without `--fee`.
    pub fee: u64,
    pub again: bool,
}

#[derive(Default)]
pub struct Running {
    parents: Vec<PathBuf>,
    /// Of the names of equal commands' notices.
    start: String,
    notices: Vec<(PathBuf, File)>,
}

impl Running {
    /// A place that cannot be written is passed over, since opening the journal decides whether that matters.
    pub fn announce(wallet: Address, terms: Terms, bid: Bid, parents: Vec<PathBuf>) -> Self {
        let mut running =
            Self { parents, start: format!("{RUNNING}{wallet}-{}-", terms.key()), notices: Vec::new() };
        running.add(bid);
        if running.notices.is_empty() {
            running.parents.extend(home::stand_in());
            running.add(bid);
        }
        running
    }

    fn add(&mut self, Bid { fee, again }: Bid) {
        let name = format!("{}{fee}-{again}-{}", self.start, rand::random::<u64>());
        self.notices.extend(self.parents.iter().flat_map(|parent| post(parent, &name)));
    }

    /// The equal commands that are running now. The notices of all that were killed are removed.
    pub fn others(&self) -> Vec<Bid> {
        let bid_in = |name: &str| {
            let (fee, again) = name.strip_prefix(&self.start)?.split('-').next_tuple()?;
            Some(Bid { fee: fee.parse().ok()?, again: again.parse().ok()? })
        };
        let mut others = Vec::new();
        for parent in &self.parents {
            let names = names_in(parent, usize::MAX).unwrap_or_default();
            for name in names.iter().filter_map(|it| it.to_str()).filter(|it| it.starts_with(RUNNING)) {
                let path = parent.join(name);
                match File::open(&path) {
                    _ if self.notices.iter().any(|(own, _)| *own == path) => {}
                    Ok(notice) if notice.try_lock_shared().is_err() => others.extend(bid_in(name)),
                    _ => _ = fs::remove_file(&path),
                }
            }
        }
        others
    }
}

fn post(parent: &Path, name: &str) -> Result<(PathBuf, File)> {
    let path = fs::create_dir_all(parent).map(|()| parent.join(name))?;
    loop {
        let notice = File::create(&path)?;
        notice.lock()?;
        // Until it was locked, another command could remove it as a killed one's.
        if path.exists() {
            return Ok((path, notice));
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.notices.iter().for_each(|(path, _)| _ = fs::remove_file(path));
    }
}
