//! What a node holds in place of the vote key, and the signer's list of such nodes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tessel_network::{NetworkSecret, directory::Announcement};
use tessel_protocol::{Chain, ChainId, Hash, bls, encode};

use super::tls::{Connection, LinkKey};
use crate::{Config, Keys, files, seed};

/// The rest of the file is hex.
const LABEL: &str = "tessel-node-key-1:";

/// Nothing in it can sign a vote. It has no `Debug`, so its secrets cannot reach a log.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct NodeKey {
    chain: ChainId,
    pub vote_key: bls::PublicKey,
    /// The fingerprint of the signer's end of the link, and the secret of this node's.
    signer: Hash,
    link_seed: [u8; 32],
    /// All the nodes of a seat share it, since the chain lists one network key.
    network_seed: [u8; 32],
    /// Signed once, so that no node can have another address signed.
    pub announcement: Announcement,
}

impl NodeKey {
    pub fn read(path: &Path, chain: ChainId) -> Result<Self> {
        let name = path.display();
        path.metadata().with_context(|| format!("cannot read {name}"))?;
        let key = Self::parse(&seed::read_text(path)?).with_context(|| {
            format!("{name} is no node key: with `signer`, `key` names a file from `tessel signer admit`")
        })?;
        ensure!(key.chain == chain, "{name} is a node key of another chain");
        Ok(key)
    }

    pub fn parse(text: &str) -> Option<Self> {
        borsh::from_slice(&hex::decode(text.trim().strip_prefix(LABEL)?).ok()?).ok()
    }

    #[cfg(test)]
    pub(super) fn sample(chain: &Chain) -> Self {
        let key = Keys::from_seed([0; 32]).vote_key();
        let announcement = Announcement::sign(chain, &key, ([127, 0, 0, 1], 1).into()).unwrap();
        let (chain, vote_key) = (chain.id(), key.public_key());
        Self { chain, vote_key, signer: Hash::ZERO, link_seed: [0; 32], network_seed: [0; 32], announcement }
    }

    pub fn network_secret(&self) -> NetworkSecret {
        NetworkSecret::from_seed(&self.network_seed)
    }

    /// The handshake ends with the first call.
    pub fn dial(&self, signer: &str) -> Result<Connection> {
        Connection::dial(signer, &LinkKey::from_seed(&self.link_seed)?, self.signer)
    }

    pub(super) fn dial_for(&self, protocols: &[&[u8]], signer: &str) -> Result<Connection> {
        Connection::dial_for(protocols, signer, &LinkKey::from_seed(&self.link_seed)?, self.signer)
    }
}

/// Lets a node that peers reach at `address` use this home's signer, and writes its key to `out`. Returns the file whose
/// removal shuts it out again.
pub fn admit(config: &Config, chain: &Chain, name: &str, address: SocketAddr, out: &Path) -> Result<PathBuf> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || it == '-' || it == '_';
    ensure!(
        !name.is_empty() && name.chars().all(is_plain),
        "a node's name has only letters, digits, - and _"
    );
    ensure!(Announcement::can_name(address), "the address must be the node's public IP:PORT");
    let entry = folder(config).join(name);
    ensure!(
        !entry.try_exists()?,
        "{name} is admitted already: remove {} to shut that node out",
        entry.display()
    );
    let keys = config.keys()?;
    let key = NodeKey {
        chain: chain.id(),
        vote_key: keys.vote_key().public_key(),
        signer: signers_key(&keys)?.fingerprint(),
        link_seed: tessel_protocol::new_secret(),
        network_seed: keys.network_seed(),
        announcement: Announcement::sign(chain, &keys.vote_key(), address)
            .context("cannot sign the address")?,
    };
    seed::write_text(out, &format!("{LABEL}{}", hex::encode(encode(&key))))?;
    files::create_folder(&folder(config))?;
    let fingerprint = LinkKey::from_seed(&key.link_seed)?.fingerprint();
    files::create(&entry, format!("{fingerprint} {address}\n").as_bytes(), files::PUBLIC).map(|()| entry)
}

/// It follows from the vote key, so a signer that moves keeps its nodes.
pub(super) fn signers_key(keys: &Keys) -> Result<LinkKey> {
    LinkKey::from_seed(&Hash::of("tessel/link-key-of-vote-key", &keys.vote_key().to_bytes()).0)
}

pub(super) fn folder(config: &Config) -> PathBuf {
    config.data.join("nodes")
}

/// A node's file at the signer.
#[derive(Clone, PartialEq)]
pub(super) struct Admission {
    pub name: String,
    pub fingerprint: Hash,
    pub address: SocketAddr,
}

impl Admission {
    /// A file that cannot be read admits nobody.
    pub fn all(folder: &Path) -> Vec<Self> {
        let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
        entries.filter_map(|it| Self::read(folder, it.file_name().to_str()?)).collect()
    }

    pub fn read(folder: &Path, name: &str) -> Option<Self> {
        let text = files::read_text(&folder.join(name)).ok()?;
        let (fingerprint, address) = text.trim().split_once(' ')?;
        Some(Self {
            name: name.into(),
            fingerprint: fingerprint.parse().ok()?,
            address: address.parse().ok()?,
        })
    }
}
