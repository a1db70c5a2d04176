//! Wallets' keys: Ed25519 under ZIP-215, so that single and batch checks always agree.

use std::{borrow::Cow, fmt, str::FromStr};

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_zebra::VerificationKeyBytes;
use tessel_ed25519::Claim;

use crate::encoding::{as_text, hex_bytes, is_lower_case};
use crate::{Hash, ParseError, SeatOrder, SeatRequest, SignedTransfer, Transfer};

const PREFIX: Hrp = Hrp::parse_unchecked("tsl");

/// The y coordinates of the eight points whose order divides 8, little-endian, in every spelling that
/// ZIP-215 reads. With either sign bit they make 14 keys.
const LOW_ORDER: [[u8; 32]; 7] = [
    spelled(0x00, 0x00, 0x00), // 0
    spelled(0x01, 0x00, 0x00), // 1
    spelled(0xec, 0xff, 0x7f), // p - 1
    spelled(0xed, 0xff, 0x7f), // p, which is 0 again
    spelled(0xee, 0xff, 0x7f), // p + 1, which is 1 again
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\
       \xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\
       \x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];

const fn spelled(first: u8, between: u8, last: u8) -> [u8; 32] {
    let mut bytes = [between; 32];
    (bytes[0], bytes[31]) = (first, last);
    bytes
}

hex_bytes!(
    /// A wallet's Ed25519 signature.
    WalletSignature, 64
);

/// A wallet's public key. It is written in Bech32m, whose checksum refuses typing mistakes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Address(pub [u8; 32]);

impl Address {
    /// Reads an address that a person has typed or scanned. That may be all in capitals, as in a QR code.
    pub fn entered(text: &str) -> Result<Self, ParseError> {
        without_capitals(text).parse()
    }

    /// Whether this is a key of low order, for which anyone can make a signature that [`Self::verify`]
    /// accepts. Such an address never gets an account, so it neither pays nor is paid.
    #[inline]
    pub fn is_weak(&self) -> bool {
        LOW_ORDER.iter().any(|y| y[..31] == self.0[..31] && y[31] == self.0[31] & 0x7f)
    }

    pub fn verify(&self, message: &[u8], signature: &WalletSignature) -> bool {
        Claim { key: &self.0, message, signature: &signature.0 }.verify()
    }

    /// Whether every signature is good. For many, this takes a fraction of the time of [`Self::verify`].
    pub fn verify_batch<'a>(items: impl Iterator<Item = (&'a Self, &'a [u8], &'a WalletSignature)>) -> bool {
        let claims =
            items.map(|(key, message, signature)| Claim { key: &key.0, message, signature: &signature.0 });
        tessel_ed25519::verify_all(&claims.collect::<Vec<_>>())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_bech32m(f, PREFIX, &self.0)
    }
}

impl FromStr for Address {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        read_bech32m(text, PREFIX).ok_or_else(|| match crate::tagged::read(text) {
            Some(_) => ParseError(
                "an account's plain address (tsl1...), and this one carries a tag; all tags share one account, whose \
                 address `tessel balance` shows for it",
            ),
            None => ParseError("an address (tsl1...) with a correct checksum; look for a typing mistake"),
        })
    }
}

/// In lower case, if it is all in capitals.
pub(crate) fn without_capitals(text: &str) -> Cow<'_, str> {
    if text.bytes().any(|byte| byte.is_ascii_lowercase()) {
        text.into()
    } else {
        text.to_ascii_lowercase().into()
    }
}

pub(crate) fn write_bech32m(f: &mut fmt::Formatter<'_>, prefix: Hrp, bytes: &[u8]) -> fmt::Result {
    bech32::encode_lower_to_fmt::<Bech32m, _>(f, prefix, bytes).map_err(|_| fmt::Error)
}

/// The value whose Borsh the text holds.
pub(crate) fn read_bech32m<T: BorshDeserialize>(text: &str, prefix: Hrp) -> Option<T> {
    let decoded = CheckedHrpstring::new::<Bech32m>(text).ok().filter(|decoded| {
        is_lower_case(text) && decoded.hrp() == prefix && decoded.validate_segwit_padding().is_ok()
    })?;
    borsh::from_slice(&Vec::from_iter(decoded.byte_iter())).ok()
}

as_text!(Address, "^tsl1[02-9ac-hj-np-z]{58}$");

/// A wallet's secret key. It has no `Debug` or `Display`, so it cannot reach a log.
#[derive(Clone)]
pub struct Wallet(ed25519_zebra::SigningKey);

impl Wallet {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_zebra::SigningKey::from_bytes(seed))
    }

    /// Development wallet `number`. Anyone can derive its key, so it must never hold real money.
    pub fn dev(number: u32) -> Self {
        Self::from_seed(&Self::dev_seed(number))
    }

    pub fn dev_seed(number: u32) -> [u8; 32] {
        Hash::of("tessel/dev-wallet", &number).0
    }

    pub fn address(&self) -> Address {
        Address(VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs a transfer of this wallet's own account.
    pub fn sign(&self, transfer: Transfer) -> SignedTransfer {
        SignedTransfer::new(transfer, self.sign_hash(&transfer.message().0))
    }

    pub(crate) fn sign_hash(&self, hash: &[u8; 32]) -> WalletSignature {
        WalletSignature(self.0.sign(hash).to_bytes())
    }

    /// The same for any account: as its spending key, unless it is this wallet's own.
    pub fn sign_for(&self, transfer: Transfer) -> SignedTransfer {
        SignedTransfer {
            signer: Some(self.address()).filter(|&key| key != transfer.from),
            ..self.sign(transfer)
        }
    }

    /// As [`Self::sign`], but each salt gives another signature. The signature's nonce still depends on the secret key and on the
    /// transfer, so a salt that is known or repeated reveals nothing of the key.
    pub fn sign_with_salt(&self, transfer: Transfer, salt: [u8; 32]) -> SignedTransfer {
        let mut key = ExpandedSecretKey::from(self.0.as_bytes());
        key.hash_prefix = Hash::of("tessel/salted-signature", &(key.hash_prefix, salt)).0;
        let signature = raw_sign::<sha2::Sha512>(&key, &transfer.message().0, &(&key).into());
        SignedTransfer::new(transfer, WalletSignature(signature.to_bytes()))
    }

    pub fn sign_order(&self, order: SeatOrder) -> SeatRequest {
        SeatRequest::Order { signature: self.sign_hash(&order.id().0), order }
    }
}
