//! The chains whose genesis this user has checked. The proofs of 1,200 keys take a core over a second.

use tessel_node::files;
use tessel_protocol::{Chain, Genesis, GenesisError};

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
