//! A checkpoint beside the store, from which a validator starts if it has lost its store and could else not reach them all.
//!
//! At the genesis, or at the checkpoint of its config, its key may have no number, or others may have sat down since.
//! Its upstreams may all be gone too.

use std::path::PathBuf;

use anyhow::Result;
use tessel_protocol::{Chain, Handover, TrustedCheckpoint, Verified, bls::PublicKey};
use tessel_store::Store;
use tokio::task::spawn_blocking;

use crate::handle::Handle;
use crate::{Config, files};

fn path(config: &Config) -> PathBuf {
    config.data.join("checkpoint.json")
}

/// Saves one in each epoch that has other members than the last saved.
pub(super) async fn keep(config: Config, node: Handle) {
    let mut saved = node.chain().at_genesis().members().clone();
    loop {
        let status = node.status();
        if status.validator.is_some() && status.phase.refusal().is_none() && *status.chain.members() != saved
        {
            let (store, path, epoch) = (node.store().clone(), path(&config), status.chain.epoch().number);
            let save = move || -> Result<bool> {
                let Some(checkpoint) = store.checkpoint()?.filter(|it| it.header.epoch() == epoch) else {
                    return Ok(false);
                };
                files::overwrite(&path, &serde_json::to_vec(&checkpoint)?).map(|()| true)
            };
            match spawn_blocking(save).await {
                Ok(Ok(true)) => saved = status.chain.members().clone(),
                Ok(Err(error)) => tracing::debug!("cannot save its checkpoint: {error:#}"),
                _ => {}
            }
        }
        tokio::time::sleep(status.chain.slot_duration()).await;
    }
}

/// Its own, if the node needs that in place of `usual`, or of the genesis. Only a store with no block can start from one.
/// If the file is damaged, the node still has its upstreams.
pub(super) fn recall(
    config: &Config,
    chain: &Chain,
    store: &Store,
    key: &PublicKey,
    usual: Option<&TrustedCheckpoint>,
) -> Option<Verified<TrustedCheckpoint>> {
    if store.anchored().ok()?.is_some() {
        return None;
    }
    let own = files::read_json::<TrustedCheckpoint>(&path(config), files::LARGE, "a checkpoint").ok()?;
    let earlier = usual.map_or(&[][..], |it| &it.handovers);
    let ids = |handovers: &[Handover]| Vec::from_iter(handovers.iter().map(Handover::begins));
    let (shared, later) = own.handovers.split_at_checked(earlier.len())?;
    let then = chain.at_genesis().through(shared).ok()?;
    let lately = chain.at_genesis().through(&own.handovers).ok()?;
    // Any that it does not know may be the only one that is up with a store.
    let knows_all = then.members().number_of(key).is_some()
        && lately.members().iter().all(|(number, it)| then.members().get(number) == Some(it));
    (ids(shared) == ids(earlier) && !later.is_empty() && !knows_all).then_some(own)?.verify(chain).ok()
}
