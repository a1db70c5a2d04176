//! An address that carries a tag, so that a customer copies one string. No proof holds one.

use std::{fmt, str::FromStr};

use bech32::Hrp;

use crate::wallet::{read_bech32m, without_capitals, write_bech32m};
use crate::{Address, ParseError};

/// A wallet that knows only plain addresses refuses this prefix, and so cannot drop the tag.
const PREFIX: Hrp = Hrp::parse_unchecked("tslt");

/// Where to pay. With no tag it is spelled as its address is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payee {
    pub address: Address,
    pub tag: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the address carries the tag {carried}, and {given} was given too; leave the tag out, or ask the payee"
)]
pub struct TwoTags {
    pub carried: u64,
    pub given: u64,
}

impl Payee {
    /// Reads what a person has typed or scanned, as [`Address::entered`] does.
    pub fn entered(text: &str) -> Result<Self, ParseError> {
        without_capitals(text).parse()
    }

    /// The same with a tag that was given beside it, if any was.
    pub fn with_tag(self, tag: Option<u64>) -> Result<Self, TwoTags> {
        match (self.tag, tag) {
            (Some(carried), Some(given)) if carried != given => Err(TwoTags { carried, given }),
            (carried, given) => Ok(Self { tag: carried.or(given), ..self }),
        }
    }
}

impl fmt::Display for Payee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.tag {
            Some(tag) => write_bech32m(f, PREFIX, &crate::encode(&(self.address, tag))),
            None => self.address.fmt(f),
        }
    }
}

impl FromStr for Payee {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match read(text) {
            Some((address, tag)) => Ok(Self { address, tag: Some(tag) }),
            None => Ok(Self { address: text.parse()?, tag: None }),
        }
    }
}

pub(crate) fn read(text: &str) -> Option<(Address, u64)> {
    read_bech32m(text, PREFIX)
}
