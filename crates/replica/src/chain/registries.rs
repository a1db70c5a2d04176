//! The registry of seats after each block, by the hash in its header.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_protocol::{Chain, Checkpoint, Hash, Header, Registry};

use super::Blocks;
use crate::event::Detail;
use crate::traced::{Enacted, Outcome};
use crate::work::accounts;

/// Beyond so many, those that no block of the tree names are left to the store.
const CACHED_REGISTRIES: usize = 16;

/// Those that were last used, and all that may not be synced yet.
pub(super) type Registries = RefCell<BTreeMap<Hash, Arc<Registry>>>;

impl Blocks {
    /// That after a block, or at the genesis. A node lacks it if it has not executed the block that made it.
    pub fn registry(&self, block: Option<&Header>) -> Option<Arc<Registry>> {
        let hash = block.map_or(Hash::ZERO, Header::registry);
        let cached = self.registries.borrow().get(&hash).cloned();
        cached.or_else(|| self.store.registry(hash).inspect(|it| self.cache(hash, it)))
    }

    /// Takes the registry that this block names, and queues it for the disk.
    pub fn add_registry(&mut self, block: Arc<Header>, registry: Arc<Registry>) {
        self.cache(block.registry(), &registry);
        self.disk.batch().registry(block, registry);
    }

    /// What a valid block did to the seats, if its parent's state is still at hand.
    pub(super) fn enacted(&self, chain: &Chain, checkpoint: Checkpoint) -> Option<Detail> {
        let block = self.get(&checkpoint)?;
        let (header, chain) = (&*block.header, &chain.of(&block.header));
        let (parent, state) = match header.parent == self.root.checkpoint {
            true => (self.root.header.as_deref(), &self.state),
            false => self.get(&header.parent).and_then(|it| Some((Some(&*it.header), it.state()?)))?,
        };
        let operations = tessel_ledger::operations(block.body.as_ref()?.bytes()).ok()?;
        if Enacted::is_idle(chain, parent, header, &operations) {
            return None;
        }
        let (before, registry) = (self.registry(parent)?, &*self.registry(Some(header))?);
        let outcome = Outcome {
            operations: operations.into_iter().map(|it| (it, true)).collect(),
            transfers: block.executed()?.transfers.list(),
            registry,
            terms: self.terms_of(chain, block),
        };
        Some(Detail::Enacted(Enacted::of(chain, parent, header, &before, accounts(state), outcome).into()))
    }

    fn cache(&self, hash: Hash, registry: &Arc<Registry>) {
        let mut cached = self.registries.borrow_mut();
        if cached.len() >= CACHED_REGISTRIES {
            let headers = self.iter().map(|block| &block.header).chain(&self.root.header);
            let named = BTreeSet::from_iter(headers.map(|header| header.registry()));
            cached.retain(|hash, _| named.contains(hash));
        }
        cached.insert(hash, Arc::clone(registry));
    }
}
