//! The registries of seats that headers name, each in a file of its own.
//!
//! Few blocks change the registry, and a header has its hash. So it is no part of a state or a snapshot. A file is named by
//! a block's height and that hash, and is synced before the block is. One that is missing or damaged is fetched again.
//! There may be nobody to ask, so each is written twice.

use std::sync::Arc;

use tessel_protocol::{Hash, Header, Height, Registry, encode};

use crate::files::{Folder, REGISTRIES};
use crate::fs::Draft;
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

    /// Writes the applied tip's registry again if only one copy is sound.
    pub(crate) fn mend_registry(&self) -> Result<(), StoreError> {
        let Some(tip) = self.applied()?.filter(|tip| tip.registry() != Hash::ZERO) else { return Ok(()) };
        match &Vec::from_iter(self.copies_of(tip.registry()))[..] {
            [] => tracing::warn!(
                "the registry of seats is missing or damaged, so no block can be executed until a peer gives it, or store/registries is restored"
            ),
            [last] => self.save_registry(&tip, last)?,
            _ => {}
        }
        Ok(())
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
