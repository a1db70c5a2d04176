//! The `kind` that every proof's JSON states, so that no reader has to guess it from the other fields.
//!
//! Each is a type with one value, so a proof cannot be read as one of another kind. None has any Borsh.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ParseError, encoding::as_text};

macro_rules! kinds {
    ($($name:ident = $text:literal,)*) => {$(
        #[doc = concat!("The string `", $text, "`.")]
        #[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
        pub struct $name;

        impl $name {
            pub const NAME: &str = $text;
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad($text)
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                (text == $text).then_some(Self).ok_or(ParseError(concat!("the kind \"", $text, "\"")))
            }
        }

        as_text!($name, concat!("^", $text, "$"));
    )*};
}

kinds! {
    ReceiptKind = "receipt",
    BalanceKind = "balance",
    FailureKind = "failure",
    BlockKind = "block",
    FeedKind = "feed",
    EvidenceKind = "evidence",
}
