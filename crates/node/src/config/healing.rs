//! Opening the store for the node itself, which can fetch again what damage has cost.

use std::time::Duration;

use anyhow::{Context, Result};
use tessel_ledger::State;
use tessel_protocol::{Chain, Height};
use tessel_store::fs::{Fs, OsFs};
use tessel_store::{Batch, ErasDisk, SPAN_TRANSFERS, Store, StoreError};

use crate::eras::notes::BAR;
use crate::{Config, files};

/// A read that fails is tried again after each of these pauses.
const PAUSE_SECONDS: [u64; 4] = [1, 2, 2, 3];
const BAD_SECTOR: &str = "reads keep failing, and nothing was given up. If only this file fails, it has a bad sector: keep \
                          the store, and follow \"A lost or damaged disk\" in docs/operate/runbook.md";

impl Config {
    /// Locks the store, and creates it if there is none.
    pub fn open_store_to_run(&self, chain: &Chain) -> Result<Store> {
        let path = self.store_path();
        let disk = self.prepare_eras()?;
        self.sync_if_copied(disk)?;
        let forgotten = if disk == ErasDisk::Unchecked { None } else { self.remove_forgotten(chain)? };
        let keeps_statements = self.statements.unwrap_or(self.archive || self.validator.is_none());
        let open = || {
            let store = Store::open_healing(&path, &self.data, chain, disk, self.follower.is_some())?;
            if let Some(end) = forgotten {
                let mut batch = Batch::default();
                batch.prune(Height(1)..end);
                store.write(batch)?;
            }
            match keeps_statements {
                true => store.keep_statements(chain, SPAN_TRANSFERS).map(|()| store),
                false => store.keep_no_statements().map(|()| store),
            }
        };
        let store = open().with_context(|| format!("cannot open {}", path.display()))?;
        let bar = path.join(BAR);
        if !bar.is_file() {
            OsFs.remove_folder(&bar)?;
            files::create(&bar, b"", files::PUBLIC)?;
        }
        self.note_synced();
        Ok(store)
    }

    /// The store and its state.
    pub(crate) fn open_and_load(&self, chain: &Chain) -> Result<(Store, State)> {
        for seconds in PAUSE_SECONDS {
            match self.try_to_load(chain) {
                Err(error) if is_bad_read(&error) => {
                    tracing::warn!("a read of the store failed, so it tries again in {seconds} s")
                }
                loaded => return loaded,
            }
            std::thread::sleep(Duration::from_secs(seconds));
        }
        self.try_to_load(chain)
            .map_err(|error| if is_bad_read(&error) { error.context(BAD_SECTOR) } else { error })
    }

    /// Some damage is mended only by the opening after the one that met it.
    fn try_to_load(&self, chain: &Chain) -> Result<(Store, State)> {
        let open = || {
            let store = self.open_store_to_run(chain)?;
            anyhow::Ok((store.clone(), self.load_state(chain, &store)?))
        };
        match open() {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::Damaged(_))) => open(),
            opened => opened,
        }
    }
}

fn is_bad_read(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(error @ StoreError::Io(_)) if error.is_damage())
}
