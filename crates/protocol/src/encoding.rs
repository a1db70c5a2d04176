//! Fixed-size byte strings, hashing, and how both are written as text.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};

/// Text that does not spell the value it should.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {0}")]
pub struct ParseError(pub(crate) &'static str);

/// The OpenAPI schema of a string that matches `pattern`.
pub(crate) fn text_schema(pattern: &str) -> RefOr<Schema> {
    ObjectBuilder::new().schema_type(Type::String).pattern(Some(pattern)).into()
}

/// Reads a string by `parse`, without a copy of it.
pub(crate) fn from_text<'de, D: serde::Deserializer<'de>, T>(
    deserializer: D,
    parse: fn(&str) -> Result<T, ParseError>,
) -> Result<T, D::Error> {
    struct Text<T>(fn(&str) -> Result<T, ParseError>);

    impl<T> serde::de::Visitor<'_> for Text<T> {
        type Value = T;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a string")
        }

        fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<T, E> {
            self.0(text).map_err(E::custom)
        }
    }

    deserializer.deserialize_str(Text(parse))
}

/// Gives a type the JSON form of its `Display` and `FromStr`, which write text that matches a pattern.
macro_rules! as_text {
    ($name:ident, $pattern:expr) => {
        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                $crate::encoding::text_schema($pattern)
            }
        }

        impl utoipa::ToSchema for $name {}

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::encoding::from_text(deserializer, str::parse)
            }
        }
    };
}

/// Declares a byte string that is written in lower-case hex.
macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $len]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(const_hex::Buffer::<$len>::new().format(&self.0))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $len];
                // The library would also take capitals, and a `0x` before as many digits.
                let is_plain = text.len() == 2 * $len && $crate::encoding::is_lower_case(text);
                if !is_plain || const_hex::decode_to_slice(text, &mut bytes).is_err() {
                    return Err($crate::ParseError(concat!($len, " bytes in lower-case hex")));
                }
                Ok(Self(bytes))
            }
        }

        $crate::encoding::as_text!($name, &format!("^[0-9a-f]{{{}}}$", 2 * $len));
    };
}

pub(crate) use {as_text, hex_bytes};

/// Each value has one spelling, so that any edit to a proof is an edit to what it says.
pub(crate) fn is_lower_case(text: &str) -> bool {
    // With no early way out, the compiler takes many bytes at a time.
    !text.bytes().fold(false, |found, byte| found | byte.is_ascii_uppercase())
}

hex_bytes!(
    /// A SHA-256 digest.
    Hash, 32
);
hex_bytes!(
    /// The hash of a genesis. Everything signed includes it.
    ChainId, 32
);
hex_bytes!(
    /// The hash of a transfer's content, without its signature.
    TransferId, 32
);
hex_bytes!(
    /// The X25519 public key that authenticates a validator's datagrams.
    NetworkKey, 32
);
hex_bytes!(
    /// A compressed BLS signature, of one validator or of many.
    Signature, 96
);
hex_bytes!(
    /// One validator's BLS signature, uncompressed: a collector parses these fifty times faster.
    Share, 192
);

impl Hash {
    pub const ZERO: Self = Self([0; 32]);

    /// SHA-256 of the Borsh encoding of `(domain, value)`. The domain keeps kinds of value apart.
    pub fn of(domain: &str, value: &impl BorshSerialize) -> Self {
        Self(Sha256::digest(encode(&(domain, value))).into())
    }

    /// The same of many values, a few at a time so that their bytes stay in the processor's cache.
    pub fn of_each(domain: &str, values: impl IntoIterator<Item: BorshSerialize>) -> Vec<Self> {
        let (mut values, mut bytes) = (values.into_iter().peekable(), Vec::new());
        let mut hashes = Vec::with_capacity(values.size_hint().0);
        while values.peek().is_some() {
            bytes.clear();
            let spans = Vec::from_iter(values.by_ref().take(64).map(|value| {
                let start = bytes.len();
                (domain, value).serialize(&mut bytes).expect("a vector takes any write");
                start..bytes.len()
            }));
            hashes.extend(tessel_sha256::hash_each(
                &[],
                &Vec::from_iter(spans.into_iter().map(|it| &bytes[it])),
            ));
        }
        hashes.into_iter().map(Self).collect()
    }
}

/// The Borsh encoding of a value.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("no value of ours holds 2^32 items, and a vector takes any write")
}

/// Encodes a field that only some versions have as its value or as nothing, for `#[borsh(serialize_with)]`.
pub fn if_present(field: &Option<impl BorshSerialize>, writer: &mut impl io::Write) -> io::Result<()> {
    field.as_ref().map_or(Ok(()), |value| value.serialize(writer))
}

/// Decodes such a field if it is the last of all that is read, for `#[borsh(deserialize_with)]`.
pub fn if_any_left<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Option<T>> {
    let mut first = [0];
    match reader.read(&mut first)? {
        0 => Ok(None),
        _ => next(&mut io::Read::chain(&first[..], reader)).map(Some),
    }
}

/// Decodes whatever the caller expects next.
pub(crate) fn next<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// Decodes a Borsh list of at most `MOST` items, and refuses a longer one before it reads any. It is for
/// `#[borsh(deserialize_with)]`, so that whoever keeps a decoded value need not wonder how large it is.
pub fn bounded_list<const MOST: usize, T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)?;
    if count as usize > MOST {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("{count} items where {MOST} is the most"),
        ));
    }
    Vec::deserialize_reader(&mut io::Read::chain(&count.to_le_bytes()[..], reader))
}

/// Writes 64-bit numbers as JSON strings, since many JSON readers round above 2^53.
pub mod decimal {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{ParseError, from_text};

    /// Stands for such a number in the OpenAPI description.
    pub struct Decimal;

    impl utoipa::PartialSchema for Decimal {
        fn schema() -> super::RefOr<super::Schema> {
            schema_up_to(u64::MAX)
        }
    }

    /// The OpenAPI schema of the numbers from 0 to `most`, which is at least 10.
    pub fn schema_up_to(most: u64) -> super::RefOr<super::Schema> {
        let most = most.to_string();
        // A number of full length must first differ from the largest by a lower digit, and cannot start with 0.
        let lower = most.bytes().enumerate().filter_map(|(i, digit)| {
            let (least, digit) = (u8::from(i == 0), digit - b'0');
            let rest = most.len() - i - 1;
            (digit > least).then(|| format!("|{}[{least}-{}][0-9]{{{rest}}}", &most[..i], digit - 1))
        });
        let shorter = format!("0|[1-9][0-9]{{0,{}}}", most.len() - 2);
        super::text_schema(&format!("^({shorter}{}|{most})$", lower.collect::<String>()))
    }

    impl utoipa::ToSchema for Decimal {}

    fn parse(text: &str) -> Result<u64, ParseError> {
        let canonical = text == "0" || text.starts_with(|c: char| ('1'..='9').contains(&c));
        let number = text.parse().ok().filter(|_| canonical);
        number.ok_or(ParseError("a whole number below 2^64, as a string of digits"))
    }

    pub fn serialize<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(number)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        from_text(deserializer, parse)
    }

    /// The same for a number that may be absent.
    pub mod optional {
        use super::{Deserialize, Deserializer, Serializer, parse};

        pub fn serialize<S: Serializer>(number: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
            match number {
                Some(number) => serializer.collect_str(number),
                None => serializer.serialize_none(),
            }
        }

        pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
            Option::<String>::deserialize(deserializer)?
                .map(|text| parse(&text))
                .transpose()
                .map_err(serde::de::Error::custom)
        }
    }
}
