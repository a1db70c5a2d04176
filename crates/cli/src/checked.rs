//! The chains whose genesis this user has checked. The proofs of 1,200 keys take a core over a second, and so do
//! the handovers of a checkpoint after two years.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tessel_node::files;
use tessel_protocol::{Chain, Genesis, GenesisError, Handover, KnownEpochs, TrustedCheckpoint};

use crate::home;

/// A smaller genesis takes less time to check than a note of it takes to sync.
const LEAST_VALIDATORS: usize = 32;

/// Checks a genesis, but for the proofs of its keys if they have passed before.
pub fn chain(genesis: Genesis) -> Result<Chain, GenesisError> {
    let (id, home) = (genesis.id(), home::folder().filter(|_| genesis.validators.len() >= LEAST_VALIDATORS));
    match home.map(|home| home.join("checked").join(id.to_string())) {
        Some(note) if note.exists() => Chain::reopen(genesis, id),
        Some(note) => Chain::new(genesis).inspect(|_| _ = files::overwrite(&note, &[])),
        None => Chain::new(genesis),
    }
}

#[derive(clap::Args)]
pub struct KeptCheckpoint {
    /// A file from `tessel checkpoint --out`. Saved proofs then leave out the handovers that it has, and are verified
    /// with it or any later one.
    #[arg(long, value_name = "FILE", env = "TESSEL_CHECKPOINT", hide_env_values = true)]
    checkpoint: Option<PathBuf>,
}

impl KeptCheckpoint {
    /// Checks its handovers, but for their signatures if they have passed before.
    pub fn epochs(&self, chain: &Chain) -> Result<KnownEpochs> {
        let Some(path) = &self.checkpoint else { return Ok(KnownEpochs::new(chain, Vec::new())?) };
        let TrustedCheckpoint { handovers, .. } =
            files::read_json(path, files::LARGE, "a checkpoint").context("--checkpoint")?;
        let last = handovers.last().map(Handover::begins);
        let note =
            last.zip(home::folder()).map(|(id, home)| (id, home.join(format!("checked/{}", id.origin))));
        let known = match note {
            Some((id, note)) if note.exists() => KnownEpochs::reopen(chain, handovers, id),
            Some((_, note)) => {
                KnownEpochs::new(chain, handovers).inspect(|_| _ = files::overwrite(&note, &[]))
            }
            None => KnownEpochs::new(chain, handovers),
        };
        known.with_context(|| {
            format!("{} is no checkpoint of this chain: make one with `tessel checkpoint`", path.display())
        })
    }
}
