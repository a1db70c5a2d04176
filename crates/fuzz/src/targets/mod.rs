//! The targets, by who supplies the input.

pub mod clients;
pub mod disks;
pub mod lanes;
pub mod peers;
pub mod settings;
pub mod signer;
pub mod statements;

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, de::DeserializeOwned};
use tessel_protocol::encode;

/// Decodes JSON, and checks that writing and reading it again changes nothing.
fn json<T: DeserializeOwned + Serialize + PartialEq + Debug>(input: &[u8]) -> Option<T> {
    let value = serde_json::from_slice(input).ok()?;
    assert_eq!(serde_json::from_slice(&to_json(&value)).ok().as_ref(), Some(&value));
    Some(value)
}

/// The same for what a node or `tessel verify` reads, which has one spelling.
fn strict_json<T: DeserializeOwned + Serialize + PartialEq + Debug>(input: &[u8]) -> Option<T> {
    let value: T = json(input)?;
    assert_eq!(tessel_protocol::json::read(&to_json(&value)).ok().as_ref(), Some(&value));
    tessel_protocol::json::read(input).ok()
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("what was read can be written")
}

/// Decodes Borsh, and checks that the input is the value's only spelling.
fn binary<T: BorshDeserialize + BorshSerialize>(input: &[u8]) -> Option<T> {
    borsh::from_slice(input).ok().inspect(|value| assert_eq!(encode(value), input))
}

/// Reads values one after another, for as long as they decode.
fn sequence<T: BorshDeserialize>(mut input: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || T::deserialize(&mut input).ok())
}
