//! A checkpoint beside the store, from which a validator that is no founder starts if it has lost its store.
//!
//! At the genesis its key has no number, so no validator would talk to it, and its upstreams may all be gone.

use std::path::PathBuf;

use anyhow::Result;
use tessel_protocol::{Chain, TrustedCheckpoint, Verified, bls::PublicKey};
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

/// Only a store with no block can start from one. If the file is damaged, the node still has its upstreams.
pub(super) fn recall(
    config: &Config,
    chain: &Chain,
    store: &Store,
    key: &PublicKey,
) -> Option<Verified<TrustedCheckpoint>> {
    if chain.members().number_of(key).is_some() || store.anchored().ok()?.is_some() {
        return None;
    }
    files::read_json::<TrustedCheckpoint>(&path(config), files::LARGE, "a checkpoint")
        .ok()?
        .verify(chain)
        .ok()
}
