//! A validator's key file.

use std::{env, net::SocketAddr, path::Path};

use anyhow::{Context, Result, anyhow, bail};
use tessel_network::{NetworkSecret, directory::Announcement};
use tessel_protocol::{Chain, Hash, ValidatorEntry, ValidatorId, bls};

use crate::config::ValidatorConfig;
use crate::keystore::{Keystore, Password};
use crate::remote::NodeKey;
use crate::{files, password, seed};

/// Names the file that holds the keystore's password. Without it, the password is the empty one.
// A password makes a stolen disk or backup useless, a gain that has no figure. Off, since every start then
// needs it, and opening the key takes 1.0 s and 270 MB. Set one where it can be kept off that disk. See
// journal/61.
pub const PASSWORD_FILE_VARIABLE: &str = "TESSEL_KEY_PASSWORD_FILE";

/// A validator's vote key and network key. It has no `Debug` or `Display`, so it cannot reach a log.
pub struct Keys(Root);

/// What both keys follow from.
enum Root {
    /// In a [`Keystore`]. That holds one BLS key, so the network key is derived from it.
    VoteKey(bls::SecretKey),
    /// In hex, for networks whose every key follows from one number.
    Seed([u8; 32]),
}

impl Keys {
    pub fn generate() -> Self {
        Self(Root::VoteKey(bls::SecretKey::from_seed(&tessel_protocol::new_secret())))
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Root::Seed(seed))
    }

    /// Refuses a file that anyone but its owner can open.
    pub fn read(path: &Path) -> Result<Self> {
        // This path is a home's or a config's, and no secret, so it may be named.
        path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
        let (text, name) = (seed::read_text(path)?, path.display());
        if !text.trim_start().starts_with('{') {
            return seed::read(path).map(Self::from_seed);
        }
        let password = given_password()?;
        let open = || {
            // The parser's own error could quote the secret.
            let keystore = serde_json::from_str::<Keystore>(&text)
                .map_err(|error| anyhow!("it goes wrong in line {}", error.line()))?;
            match keystore.open(&password)? {
                None if !password.is_empty() => keystore.open(&password.after_byte_order_mark()),
                key => Ok(key),
            }
        };
        match open()
            .with_context(|| format!("{name} is not a keystore; if it was one, restore it from a backup"))?
        {
            Some(key) => Ok(Self(Root::VoteKey(key))),
            None if password.is_empty() => {
                bail!("{name} has a password; put it in a file, and name that in {PASSWORD_FILE_VARIABLE}")
            }
            None => {
                bail!("the password does not open {name}; if it has none, unset {PASSWORD_FILE_VARIABLE}")
            }
        }
    }

    /// Creates the file, for its owner alone. It never replaces one.
    pub fn write(&self, path: &Path) -> Result<()> {
        match &self.0 {
            Root::VoteKey(key) => {
                seed::write_text(path, &sealed(key, &password::for_sealing(given_password()?)?)?)
            }
            Root::Seed(seed) => seed::write(path, seed),
        }
    }

    /// Puts the keystore under the password in another file. A crash leaves it under one or the other.
    pub fn change_password(path: &Path, password_file: &Path) -> Result<()> {
        let password = password::read_new(password_file)?;
        let Root::VoteKey(key) = Self::read(path)?.0 else {
            bail!("{} holds a seed and not a keystore, so it cannot have a password", path.display())
        };
        files::rewrite(path, format!("{}\n", sealed(&key, &password)?).as_bytes())
    }

    pub fn vote_key(&self) -> bls::SecretKey {
        match &self.0 {
            Root::VoteKey(key) => key.clone(),
            Root::Seed(seed) => bls::SecretKey::from_seed(&Hash::of("tessel/vote-key", seed).0),
        }
    }

    pub fn network_secret(&self) -> NetworkSecret {
        NetworkSecret::from_seed(&self.network_seed())
    }

    pub(crate) fn network_seed(&self) -> [u8; 32] {
        let seed = match &self.0 {
            Root::VoteKey(key) => Hash::of("tessel/network-key-of-vote-key", &key.to_bytes()),
            Root::Seed(seed) => Hash::of("tessel/network-key", seed),
        };
        seed.0
    }

    /// What to publish in order to be included in a genesis.
    pub fn entry(&self, name: impl Into<String>) -> ValidatorEntry {
        let key = self.vote_key();
        ValidatorEntry {
            name: name.into(),
            vote_key: key.public_key(),
            proof_of_possession: key.proof_of_possession(),
            network_key: self.network_secret().public(),
        }
    }

    /// The validator that these keys belong to.
    pub fn validator(&self, chain: &Chain) -> Result<ValidatorId> {
        let (vote_key, network_key) = (self.vote_key().public_key(), self.network_secret().public());
        let mut listed = chain.members().iter();
        let found =
            listed.find(|(_, entry)| entry.vote_key == vote_key && entry.variant_of(network_key).is_some());
        found
            .map(|(id, _)| id)
            .context("the genesis lists no validator with these keys; is it the right genesis? A key that joins later needs upstreams to follow")
    }
}

/// What a node shows to its peers.
pub(crate) enum Credentials {
    Own(Keys),
    Remote(Box<NodeKey>),
}

impl Credentials {
    pub fn read(config: &ValidatorConfig, chain: &Chain) -> Result<Self> {
        match config.signer {
            None => Keys::read(&config.key).map(Self::Own),
            Some(_) => Ok(Self::Remote(NodeKey::read(&config.key, chain.id())?.into())),
        }
    }

    pub fn vote_key(&self) -> bls::PublicKey {
        match self {
            Self::Own(keys) => keys.vote_key().public_key(),
            Self::Remote(key) => key.vote_key,
        }
    }

    pub fn network_secret(&self) -> NetworkSecret {
        match self {
            Self::Own(keys) => keys.network_secret(),
            Self::Remote(key) => key.network_secret(),
        }
    }

    /// A node with a remote signer always announces the address that it was admitted with.
    pub fn announcement(&self, chain: &Chain, address: Option<SocketAddr>) -> Option<Announcement> {
        match self {
            Self::Own(keys) => Announcement::sign(chain, &keys.vote_key(), address?),
            Self::Remote(key) => Some(key.announcement),
        }
    }
}

fn sealed(key: &bls::SecretKey, password: &Password) -> Result<String> {
    Ok(serde_json::to_string_pretty(&Keystore::seal(key, password)?)?)
}

fn given_password() -> Result<Password> {
    let file = env::var_os(PASSWORD_FILE_VARIABLE);
    file.map_or(Ok(Password::default()), |file| password::read(file.as_ref()).context(PASSWORD_FILE_VARIABLE))
}
