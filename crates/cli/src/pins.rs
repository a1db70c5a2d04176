//! Which chain each node was on when this user first asked it.
//!
//! Anyone can found a chain, on which anything can be proved. So a node that is asked with no genesis may not change
//! chains unnoticed. One development chain may follow another, since nothing on either is worth anything.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tessel_client::Endpoint;
use tessel_node::{devnet::is_development, files};
use tessel_protocol::{Chain, ChainId};

use crate::{explain, home};

#[derive(Serialize, Deserialize, PartialEq, Eq)]
struct Pin {
    chain: ChainId,
    is_development: bool,
    /// For the message.
    named: String,
}

/// Refuses `chain` if any of the nodes was on another. Only the one that was `asked` is pinned to it, since the others
/// have said nothing.
pub fn check(nodes: &[Endpoint], asked: &Endpoint, chain: &Chain) -> Result<()> {
    for node in nodes {
        if let Some(pin) = read(node)?.filter(|pin| pin.chain != chain.id()) {
            ensure!(
                pin.is_development && is_development(chain),
                "{} was on the chain {}, and the genesis on offer is of another chain, {}. If you expect that, \
                 and someone you trust gives you the same id, add --trust-chain {}",
                node.url(),
                pin.named,
                explain::chain(chain),
                chain.id()
            );
        }
    }
    if read(asked)?.is_some_and(|pin| pin.chain == chain.id()) { Ok(()) } else { set(asked, chain) }
}

pub fn set(node: &Endpoint, chain: &Chain) -> Result<()> {
    let pin = Pin { chain: chain.id(), is_development: is_development(chain), named: explain::chain(chain) };
    let content = serde_json::to_vec(&pin)?;
    let write = |path: PathBuf| files::overwrite(&path, &content);
    let stand_in = || write(path_in(home::stand_in()?, node));
    match home::folder().map(|home| path_in(home, node)) {
        // That one would be read first.
        Some(path) if path.exists() => write(path),
        Some(path) => write(path).or_else(|_| stand_in()),
        None => stand_in(),
    }
    .context("cannot remember which chain the node is on; give --genesis")
}

fn read(node: &Endpoint) -> Result<Option<Pin>> {
    let home = home::folder().map(|home| path_in(home, node));
    let is_writable = home.as_ref().is_some_and(|path| {
        let folder = files::folder_of(path);
        files::create_folder(folder).is_ok()
            && nix::unistd::access(folder, nix::unistd::AccessFlags::W_OK).is_ok()
    });
    let stand_in = (!is_writable).then(home::stand_in).and_then(Result::ok).map(|it| path_in(it, node));
    let found = home.into_iter().chain(stand_in).find(|path| path.exists());
    found.map(|path| files::read_json(&path, files::SMALL, "a record of a node's chain")).transpose()
}

fn path_in(folder: PathBuf, node: &Endpoint) -> PathBuf {
    folder.join("nodes").join(node.id().to_string())
}
