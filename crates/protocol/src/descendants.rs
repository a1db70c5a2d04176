//! The headers through which a block is final.
//!
//! Any number of blocks can become final by one certificate, and each one's proof holds the headers of all the
//! later ones. So their proofs share one copy.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Header;

/// A list of headers that may be the end of a longer one. Cheap to clone, and to compare with a clone.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Vec<Header>")]
pub struct Descendants {
    longest: Arc<Vec<Header>>,
    start: usize,
}

impl Descendants {
    /// The last `count` of them, or all if there are fewer.
    pub fn ending(&self, count: usize) -> Self {
        if count == 0 {
            return Self::default();
        }
        Self { longest: Arc::clone(&self.longest), start: self.start + self.len().saturating_sub(count) }
    }
}

impl Deref for Descendants {
    type Target = [Header];

    fn deref(&self) -> &[Header] {
        &self.longest[self.start..]
    }
}

impl From<Vec<Header>> for Descendants {
    fn from(headers: Vec<Header>) -> Self {
        Self { longest: Arc::new(headers), start: 0 }
    }
}

impl PartialEq for Descendants {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(&**self, &**other) || **self == **other
    }
}

impl Eq for Descendants {}

impl std::fmt::Debug for Descendants {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        (**self).fmt(formatter)
    }
}

impl Serialize for Descendants {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&**self, serializer)
    }
}

impl BorshSerialize for Descendants {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&**self, writer)
    }
}

impl BorshDeserialize for Descendants {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from)
    }
}
