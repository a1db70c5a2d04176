//! The `send`s with no id that are running, even if they have signed nothing yet.
//!
//! Each holds a lock on an empty file, `running-WALLET-TERMS-FEE-AGAIN-RANDOM`, from before it first waits for a node or a
//! password. It may not know its chain by then, so the file is beside the journal's folders.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Result;
use tessel_protocol::Address;

use super::{Terms, names_in, places};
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
    /// The equal commands that were running when this one began.
    pub others: Vec<Bid>,
    notices: Vec<(PathBuf, File)>,
}

impl Running {
    /// A place that cannot be written is passed over, since opening the journal decides whether that matters.
    pub fn announce(
        wallet: Address,
        terms: Terms,
        bid: Bid,
        key_file: Option<&Path>,
        chosen: Option<&Path>,
    ) -> Self {
        let (mut running, start) = (Self::default(), format!("{RUNNING}{wallet}-{}-", terms.key()));
        places::parents(key_file, chosen)
            .iter()
            .for_each(|parent| _ = running.announce_in(parent, &start, bid));
        if running.notices.is_empty() {
            _ = home::stand_in().map(|parent| running.announce_in(&parent, &start, bid));
        }
        running
    }

    fn announce_in(&mut self, parent: &Path, start: &str, Bid { fee, again }: Bid) -> Result<()> {
        let bid_in = |name: &str| {
            let mut parts = name.strip_prefix(start)?.split('-');
            Some(Bid { fee: parts.next()?.parse().ok()?, again: parts.next()?.parse().ok()? })
        };
        let names = names_in(parent, usize::MAX)?;
        for name in names.iter().filter_map(|it| it.to_str()).filter(|it| it.starts_with(RUNNING)) {
            let path = parent.join(name);
            match File::open(&path).is_ok_and(|it| it.try_lock_shared().is_err()) {
                true => self.others.extend(bid_in(name)),
                false => _ = fs::remove_file(path),
            }
        }
        fs::create_dir_all(parent)?;
        let path = parent.join(format!("{start}{fee}-{again}-{}", rand::random::<u64>()));
        // Until it is locked, another command may remove it as a killed one's.
        while !path.exists() {
            let lock = File::create(&path)?;
            lock.lock()?;
            self.notices.push((path.clone(), lock));
        }
        Ok(())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.notices.iter().for_each(|(path, _)| _ = fs::remove_file(path));
    }
}
