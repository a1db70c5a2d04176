//! A secret under a password, in the format of EIP-2335, which Ethereum's validators use for the same kind of key.

use aes::Aes128;
use anyhow::{Context, Result, ensure};
use ctr::Ctr128BE;
use ctr::cipher::{KeyIvInit, StreamCipher};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tessel_protocol::bls::SecretKey;
use unicode_normalization::UnicodeNormalization;

const VERSION: u32 = 4;
/// The standard's own setting, which takes 256 MiB.
const SCRYPT_N: u64 = 1 << 18;
/// Beyond these a file is damaged, and would exhaust the memory or never open.
const MAX_SCRYPT_BYTES: u64 = 2 << 30;
const MAX_PBKDF2_ROUNDS: u32 = 100_000_000;

/// Other fields are allowed, since other programs add their own.
#[derive(Serialize, Deserialize)]
pub struct Keystore {
    crypto: Crypto,
    #[serde(default)]
    description: Option<String>,
    pubkey: Option<String>,
    /// Empty for a key that was not derived from another.
    path: String,
    uuid: String,
    version: u32,
}

/// The standard's `crypto` object, which can hold any secret.
#[derive(Serialize, Deserialize)]
pub struct Crypto {
    kdf: Module<Kdf>,
    checksum: Module<Checksum>,
    cipher: Module<Cipher>,
}

#[derive(Serialize, Deserialize)]
struct Module<F> {
    #[serde(flatten)]
    function: F,
    message: Hex,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "function", content = "params", rename_all = "lowercase")]
enum Kdf {
    Scrypt { dklen: usize, n: u64, p: u32, r: u32, salt: Hex },
    Pbkdf2 { dklen: usize, c: u32, prf: String, salt: Hex },
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "function", content = "params", rename_all = "lowercase")]
enum Checksum {
    Sha256 {},
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "function", content = "params")]
enum Cipher {
    #[serde(rename = "aes-128-ctr")]
    Aes128Ctr { iv: Hex },
}

#[derive(Serialize, Deserialize)]
struct Hex(#[serde(with = "hex")] Vec<u8>);

/// As the standard has it: in Unicode's form NFKD, and without control codes, such as a line's end.
#[derive(Default)]
pub struct Password(String);

impl Password {
    pub fn new(text: &str) -> Self {
        Self(text.nfkd().filter(|letter| !letter.is_control()).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_outer_space(&self) -> bool {
        self.0.trim() != self.0
    }

    pub fn without_outer_space(&self) -> Self {
        Self(self.0.trim().into())
    }

    /// Keystores exist that were sealed with the mark of their password's file as a part of the password.
    pub fn after_byte_order_mark(&self) -> Self {
        Self(format!("\u{feff}{}", self.0))
    }
}

impl Crypto {
    /// The empty password protects nothing, so no time is spent on stretching it.
    pub fn seal(secret: &[u8], password: &Password) -> Result<Self> {
        let salt = Hex(tessel_protocol::new_secret::<[u8; 32]>().into());
        let kdf = match password.is_empty() {
            true => Kdf::Pbkdf2 { dklen: 32, c: 1, prf: "hmac-sha256".into(), salt },
            false => Kdf::Scrypt { dklen: 32, n: SCRYPT_N, p: 1, r: 8, salt },
        };
        Self::seal_with(
            secret,
            password,
            kdf,
            Cipher::Aes128Ctr { iv: Hex(tessel_protocol::new_secret::<[u8; 16]>().into()) },
        )
    }

    fn seal_with(secret: &[u8], password: &Password, kdf: Kdf, cipher: Cipher) -> Result<Self> {
        let stretched = kdf.stretch(password)?;
        let sealed = cipher.apply(&stretched, secret)?;
        Ok(Self {
            kdf: Module { function: kdf, message: Hex(Vec::new()) },
            checksum: Module { function: Checksum::Sha256 {}, message: Hex(checksum(&stretched, &sealed)) },
            cipher: Module { function: cipher, message: Hex(sealed) },
        })
    }

    /// False if [`Self::seal`] was given the empty one.
    pub fn has_password(&self) -> bool {
        !matches!(self.kdf.function, Kdf::Pbkdf2 { c: 1, .. })
    }

    /// `None` if the password is wrong. The checksum does not cover the cipher's `iv`, and damage there gives
    /// another secret, so the caller must check what it gets.
    pub fn open(&self, password: &Password) -> Result<Option<Vec<u8>>> {
        let (stretched, cipher) = (self.kdf.function.stretch(password)?, &self.cipher);
        let is_right = checksum(&stretched, &cipher.message.0) == self.checksum.message.0;
        is_right.then(|| cipher.function.apply(&stretched, &cipher.message.0)).transpose()
    }
}

impl Keystore {
    pub fn seal(key: &SecretKey, password: &Password) -> Result<Self> {
        Ok(Self::around(key, Crypto::seal(&key.to_bytes(), password)?))
    }

    fn around(key: &SecretKey, crypto: Crypto) -> Self {
        let (description, pubkey) =
            (Some("A Tessel validator".into()), Some(hex::encode(key.public_key().0)));
        Self { crypto, description, pubkey, path: String::new(), uuid: random_uuid(), version: VERSION }
    }

    /// `None` if the password is wrong.
    pub fn open(&self, password: &Password) -> Result<Option<SecretKey>> {
        ensure!(self.version == VERSION, "its version is {}, and only {VERSION} is known", self.version);
        let Some(secret) = self.crypto.open(password)? else { return Ok(None) };
        let key = SecretKey::from_bytes(&secret).context("its secret is not a BLS key")?;
        let is_its_own = |named: &String| named.eq_ignore_ascii_case(&hex::encode(key.public_key().0));
        ensure!(self.pubkey.as_ref().is_none_or(is_its_own), "its secret is not that of its `pubkey`");
        Ok(Some(key))
    }
}

impl Kdf {
    /// Only 32 bytes are used, and a longer output of either function starts with the same ones.
    fn stretch(&self, Password(password): &Password) -> Result<[u8; 32]> {
        let mut stretched = [0; 32];
        let (Self::Scrypt { dklen, salt, .. } | Self::Pbkdf2 { dklen, salt, .. }) = self;
        ensure!(*dklen >= stretched.len(), "its `dklen` is under 32");
        match *self {
            Self::Scrypt { n, p, r, .. } => {
                let bytes = n.saturating_mul(128 * u64::from(r)).saturating_mul(p.into());
                let sane = n > 1 && n.is_power_of_two() && bytes <= MAX_SCRYPT_BYTES;
                let params = sane.then(|| scrypt::Params::new(n.ilog2() as u8, r, p).ok()).flatten();
                let params = params.context("its settings for scrypt are out of range")?;
                scrypt::scrypt(password.as_bytes(), &salt.0, &params, &mut stretched)
                    .expect("32 bytes is a valid length");
            }
            Self::Pbkdf2 { c, ref prf, .. } => {
                let sane = prf == "hmac-sha256" && (1..=MAX_PBKDF2_ROUNDS).contains(&c);
                ensure!(sane, "its settings for PBKDF2 are out of range");
                pbkdf2::pbkdf2_hmac::<Sha256>(password.as_bytes(), &salt.0, c, &mut stretched);
            }
        }
        Ok(stretched)
    }
}

impl Cipher {
    /// Encrypts or decrypts, which in counter mode are the same.
    fn apply(&self, stretched: &[u8; 32], bytes: &[u8]) -> Result<Vec<u8>> {
        let (Self::Aes128Ctr { iv }, mut bytes) = (self, bytes.to_vec());
        let stream = Ctr128BE::<Aes128>::new_from_slices(&stretched[..16], &iv.0);
        stream.ok().context("its `iv` is not 16 bytes")?.apply_keystream(&mut bytes);
        Ok(bytes)
    }
}

fn checksum(stretched: &[u8; 32], sealed: &[u8]) -> Vec<u8> {
    Sha256::new().chain_update(&stretched[16..]).chain_update(sealed).finalize().to_vec()
}

/// Version 4 of RFC 4122, in which all but six bits are random.
fn random_uuid() -> String {
    let bits = tessel_protocol::new_secret::<u128>() & !(0xf << 76 | 0b11 << 62) | 4 << 76 | 0b10 << 62;
    let digits = format!("{bits:032x}");
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-")
}

#[cfg(test)]
mod tests;
