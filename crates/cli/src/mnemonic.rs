//! Any number of wallets from one list of words: BIP-39 gives a seed, and SLIP-10 a tree of Ed25519 keys.

use std::borrow::Cow;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bip39::Mnemonic;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha512;
use tessel_node::{files, seed};
use tessel_protocol::Wallet;

/// Wallet `i` is at `m/44'/1414745137'/i'`. The coin type is "TSL1" in ASCII, and is not registered in SLIP-44.
const PATH: [u32; 2] = [44, u32::from_be_bytes(*b"TSL1")];
/// Ed25519 has only hardened children, whose numbers have this bit set.
const HARDENED: u32 = 1 << 31;
pub const WALLETS: u32 = HARDENED;

#[derive(clap::Args)]
pub struct Words {
    /// A file of 12 to 24 English words (BIP-39), which only you can read.
    #[arg(long, value_name = "FILE")]
    pub mnemonic: PathBuf,
    /// A file whose first line is the mnemonic's passphrase. Each passphrase gives other wallets.
    // With one the words alone spend nothing, a gain that has no figure. Off, since to lose it is to lose the
    // wallets. Give one if it can be kept apart from the words. See journal/61.
    #[arg(long, value_name = "FILE")]
    pub passphrase_file: Option<PathBuf>,
    /// Take the passphrase with any invisible characters that it has: a byte-order mark, a control character, or a
    /// space at either end.
    // It reaches wallets that were made with such a file, which has no figure. Off, since the passphrase as it is
    // written on paper would not recover them. Give it only for those wallets. See journal/106.
    #[arg(long, requires = "passphrase_file")]
    pub passphrase_verbatim: bool,
}

/// The parent of a mnemonic's wallets. It has no `Debug`, so it cannot reach a log.
pub struct Tree(Node);

#[derive(Clone, Copy)]
struct Node {
    secret: [u8; 32],
    chain_code: [u8; 32],
}

/// Writes new words to a file, for its owner alone. It never replaces one.
pub fn create(file: &Path) -> Result<Tree> {
    let words =
        Mnemonic::from_entropy(&tessel_protocol::new_secret::<[u8; 32]>()).expect("256 bits make 24 words");
    seed::write_text(file, &words.to_string())?;
    Words { mnemonic: file.into(), passphrase_file: None, passphrase_verbatim: false }.open()
}

impl Words {
    pub fn open(&self) -> Result<Tree> {
        let passphrase = self.passphrase_file.as_deref().map(|file| self.passphrase_in(file));
        let passphrase = passphrase.transpose().context("--passphrase-file")?.unwrap_or_default();
        let seed = seed_of(&seed::read_text(&self.mnemonic).context("--mnemonic")?, &passphrase)
            .map_err(|error| anyhow!("{} is not a mnemonic: {error}", self.mnemonic.display()))?;
        Ok(Tree(PATH.into_iter().fold(Node::master(&seed), Node::child)))
    }

    /// Deposits to the wallets of the wrong passphrase would not be found with the right one, so nothing is guessed.
    fn passphrase_in(&self, file: &Path) -> Result<String> {
        let bytes = seed::read_bytes(file)?;
        // A file in UTF-16 has only one reading. In UTF-8, a mark or a lone CR has been taken as part of a passphrase.
        let text = str::from_utf8(&bytes).map_or_else(|_| files::decode(&bytes), Cow::from);
        ensure!(
            str::from_utf8(&bytes).is_ok() || !text.contains(char::REPLACEMENT_CHARACTER),
            "it is not in UTF-8 or UTF-16; save it as UTF-8"
        );
        let line = text.lines().next().unwrap_or_default();
        ensure!(!line.is_empty(), "its first line is empty; leave the option out for no passphrase");
        let hidden = if line.contains('\u{feff}') {
            "a byte-order mark"
        } else if line.contains('\r') {
            "a carriage return with no line feed after it"
        } else if line.contains(char::is_control) {
            "a control character"
        } else if line.trim() != line {
            "a space at one end"
        } else {
            return Ok(line.into());
        };
        ensure!(
            self.passphrase_verbatim,
            "the passphrase has {hidden}, which cannot be seen and gives other wallets than the passphrase as typed. \
             Save the file without it. To reach wallets that were made with this very file, give --passphrase-verbatim"
        );
        Ok(line.into())
    }
}

/// No error quotes a word.
fn seed_of(words: &str, passphrase: &str) -> Result<[u8; 64], String> {
    match Mnemonic::parse(words.to_lowercase()) {
        Ok(words) => Ok(words.to_seed(passphrase)),
        Err(bip39::Error::UnknownWord(place)) => {
            Err(format!("word {} is not on the English list", place + 1))
        }
        Err(bip39::Error::BadWordCount(count)) => {
            Err(format!("it has {count} words, and not 12, 15, 18, 21 or 24"))
        }
        Err(_) => Err("a word is wrong, or out of order; compare it with your backup".into()),
    }
}

impl Tree {
    pub fn secret(&self, index: u32) -> Result<[u8; 32]> {
        ensure!(index < WALLETS, "a mnemonic's last wallet is {}", WALLETS - 1);
        Ok(self.0.child(index).secret)
    }

    pub fn wallet(&self, index: u32) -> Result<Wallet> {
        Ok(Wallet::from_seed(&self.secret(index)?))
    }
}

impl Node {
    fn master(seed: &[u8]) -> Self {
        Self::from_mac(b"ed25519 seed", seed)
    }

    fn child(self, index: u32) -> Self {
        Self::from_mac(
            &self.chain_code,
            &[&[0][..], &self.secret, &(index | HARDENED).to_be_bytes()].concat(),
        )
    }

    fn from_mac(key: &[u8], data: &[u8]) -> Self {
        let mac = Hmac::<Sha512>::new_from_slice(key).expect("HMAC takes a key of any length");
        let digest = mac.chain_update(data).finalize().into_bytes();
        let (halves, _) = digest.as_chunks();
        Self { secret: halves[0], chain_code: halves[1] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of the standard's two vectors for Ed25519, at its deepest key, which depends on all above it.
    #[test]
    fn slip_10_vectors() {
        let second = "fffcf9f6f3f0edeae7e4e1dedbd8d5d2cfccc9c6c3c0bdbab7b4b1aeaba8a5a2\
                      9f9c999693908d8a8784817e7b7875726f6c696663605d5a5754514e4b484542";
        for (seed, path, chain_code, secret, public) in [
            (
                "000102030405060708090a0b0c0d0e0f",
                [0, 1, 2, 2, 1_000_000_000],
                "68789923a0cac2cd5a29172a475fe9e0fb14cd6adb5ad98a3fa70333e7afa230",
                "8f94d394a8e8fd6b1bc2f3f49f5c47e385281d5c17e65324b0f62483e37e8793",
                "3c24da049451555d51a7014a37337aa4e12d41e485abccfa46b47dfb2af54b7a",
            ),
            (
                second,
                [0, 2_147_483_647, 1, 2_147_483_646, 2],
                "5d70af781f3a37b829f0d060924d5e960bdc02e85423494afc0b1a41bbe196d4",
                "551d333177df541ad876a60ea71f00447931c0a9da16f227c11ea080d7391b8d",
                "47150c75db263559a70d5778bf36abbab30fb061ad69f69ece61a72b0cfa4fc0",
            ),
        ] {
            let node = path.into_iter().fold(Node::master(&hex::decode(seed).unwrap()), Node::child);
            let found = [node.chain_code, node.secret, Wallet::from_seed(&node.secret).address().0];
            assert_eq!(found.map(hex::encode), [chain_code, secret, public]);
        }
    }

    /// Two of the standard's English vectors, one of 12 words and one of 24.
    #[test]
    fn bip_39_vectors() {
        for (words, seed) in [
            (
                "abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon about",
                "c55257c360c07c72029aebc1b53c05ed0362ada38ead3e3e9efa3708e5349553\
                 1f09a6987599d18264c1e1c92f2cf141630c7a3c4ab7c81b2f001698e7463b04",
            ),
            (
                "void come effort suffer camp survey warrior heavy shoot primary clutch crush \
                 open amazing screen patrol group space point ten exist slush involve unfold",
                "01f5bced59dec48e362f2c45b5de68b9fd6c92c6634f44d6d40aab69056506f0\
                 e35524a518034ddc1192e1dacd32c1ed3eaa3c3b131c88ed8e7e54c49a5d0998",
            ),
        ] {
            assert_eq!(hex::encode(seed_of(words, "TREZOR").unwrap()), seed);
        }
    }

    #[test]
    fn a_mistake_is_placed_and_not_quoted() {
        let refusal = |last| seed_of(&format!("{} {last}", ["abandon"; 11].join(" ")), "").unwrap_err();
        assert_eq!(refusal("abuot"), "word 12 is not on the English list");
        assert!(refusal("above").contains("a word is wrong") && refusal("").contains("11 words"));
    }
}
