//! The registries of seats that headers name, each in a file of its own.
//!
//! Few blocks change the registry, and a header has its hash. So it is no part of a state or a snapshot. A file is named by
//! a block's height and that hash, and is synced before the block is. One that is missing or damaged is worked out
//! from the bodies, or fetched again. Both may fail, so each is written twice.

use std::sync::Arc;

use tessel_ledger::State;
use tessel_protocol::{Chain, Enactment, Hash, Header, Height, Registry, encode};

use crate::files::{Folder, REGISTRIES};
use crate::fs::Draft;
use crate::heal::MOST_REPLAYED_BLOCKS;
use crate::{Store, StoreError};

/// So many stay though no snapshot needs them, for a peer that has been slow to fetch an earlier one.
const SPARE_FILES: usize = 2 * 128;
const COPY: &str = "copy";

impl Store {
    pub fn registry(&self, hash: Hash) -> Option<Arc<Registry>> {
        if hash == Hash::ZERO {
            return Some(Arc::default());
        }
        self.copies_of(hash).next()
    }

    /// Those that are sound.
    fn copies_of(&self, hash: Hash) -> impl Iterator<Item = Arc<Registry>> {
        let folder = self.shared.folder.inner(REGISTRIES);
        let named = list(&folder).into_iter().flatten().filter(move |&(_, named, _)| named == hash);
        named.filter_map(move |(.., name)| {
            let file = folder.open(folder.path.join(name)).ok()?;
            let bytes = file.read(0, file.file.size().ok()?.try_into().ok()?).ok()?;
            borsh::from_slice::<Registry>(&bytes).ok().filter(|it| it.hash() == hash).map(Arc::new)
        })
    }

    /// Writes the applied tip's registry again unless both copies are sound. `state` is the one at that tip.
    pub(crate) fn mend_registry(&self, chain: &Chain, state: &State) -> Result<(), StoreError> {
        let Some(tip) = self.applied()?.filter(|tip| tip.registry() != Hash::ZERO) else { return Ok(()) };
        match &Vec::from_iter(self.copies_of(tip.registry()))[..] {
            [] => match self.work_out_registry(&self.follow(chain)?, &tip, state) {
                Ok(Some(registry)) => self.save_registry(&tip, &registry)?,
                Err(error @ StoreError::Io(_)) if !error.is_damage() => return Err(error),
                _ if self.is_alone(chain)? => return Err(StoreError::NoRegistry),
                _ => tracing::warn!(
                    "the registry of seats is missing or damaged, so no block can be executed until a peer gives it"
                ),
            },
            [last] => self.save_registry(&tip, last)?,
            _ => {}
        }
        Ok(())
    }

    /// Carries out the operations since the last block whose registry is here. `None` if a body since then is not.
    fn work_out_registry(
        &self,
        chain: &Chain,
        tip: &Header,
        state: &State,
    ) -> Result<Option<Arc<Registry>>, StoreError> {
        let header_at = |height| (height > Height(0)).then(|| self.applied_header(height)).transpose();
        let lowest = if chain.size() == 1 { Height(0) } else { tip.height - MOST_REPLAYED_BLOCKS };
        let (mut child, mut changes) = (Arc::new(tip.clone()), Vec::new());
        let mut registry = loop {
            let parent = header_at(child.height - 1)?;
            let hash = parent.as_deref().map_or(Hash::ZERO, Header::registry);
            if hash != child.registry() {
                changes.push((parent.clone(), Arc::clone(&child)));
                if let Some(registry) = self.registry(hash) {
                    break registry;
                }
            }
            let Some(parent) = parent.filter(|it| it.height > lowest) else { return Ok(None) };
            child = parent;
        };
        let mut height = child.height - 1;
        let Some(mut state) = self.state_at(chain, height, state)? else { return Ok(None) };
        for (parent, block) in changes.into_iter().rev() {
            (state, height) = (self.replay(chain, state, height, block.height - 1)?, block.height - 1);
            let Some(body) = self.body(&block.checkpoint())? else { return Ok(None) };
            let mut enactment = Enactment::new(&chain.of(&block), parent.as_deref(), registry, block.beat);
            for operation in tessel_ledger::operations(&body).map_err(StoreError::damaged)? {
                let accounts = |address: &_| state.find(address).map(|(_, account)| account);
                enactment.take(&operation, accounts).map_err(StoreError::damaged)?;
            }
            let Some(next) = enactment.finish().1.filter(|it| it.hash() == block.registry()) else {
                return Ok(None);
            };
            registry = next;
        }
        Ok(Some(registry))
    }

    /// Also removes those that only blocks before the oldest snapshot name.
    pub(crate) fn save_registry(&self, block: &Header, registry: &Registry) -> Result<(), StoreError> {
        let folder = self.shared.folder.inner(REGISTRIES);
        folder.fs.create_folder(&folder.path)?;
        let files = list(&folder)?;
        let oldest = self.snapshot_heights()?.first().map(|&height| self.final_header(height)).transpose()?;
        if let Some(base) = oldest.flatten() {
            let is_spent = |&&(height, hash, _): &&_| height < base.height && hash != base.registry();
            for (.., name) in files.iter().rev().skip(SPARE_FILES).filter(is_spent) {
                folder.fs.remove(&folder.path.join(name))?;
            }
        }
        let path = folder.path.join(format!("{:010}-{}", block.height.0, block.registry()));
        let write = |path: &_| Draft::replace(&*folder.fs, path, encode(registry).into()).map(drop);
        Ok(write(&path.with_added_extension(COPY)).and_then(|()| write(&path))?)
    }
}

/// Lowest first. Other names are left alone.
fn list(folder: &Folder) -> std::io::Result<Vec<(Height, Hash, String)>> {
    let parse = |name: String| {
        let (height, hash) = name.strip_suffix(&format!(".{COPY}")).unwrap_or(&name).split_once('-')?;
        Some((Height(height.parse().ok()?), hash.parse().ok()?, name))
    };
    Ok(folder.fs.list(&folder.path)?.into_iter().filter_map(parse).collect())
}
