//! The one reader for JSON that others wrote: proofs, genesis files and requests to the API.
//!
//! Serde's derived readers also take an array for an object, and a number for a variant's name. Two
//! verifiers that differ on such a file disagree about what is proved. So a value is written out again,
//! and must come out as it was given.
//!
//! Whoever wrote the text must not choose what it costs to read. So its values are counted before any is
//! stored, and the two spellings are compared as text, one level at a time.

use std::collections::BTreeMap;

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Error, Value};

use crate::MAX_VALIDATORS;

/// Our formats are mostly hashes, addresses and signatures. The densest, evidence of double votes, has a list
/// or an object in every 75 bytes. None has a comma more often than every 30, but for one list of culprits.
const BYTES_PER_CONTAINER: usize = 64;
const BYTES_PER_COMMA: usize = 24;
/// What a text of any length may hold besides.
const SPARE_CONTAINERS: usize = 256;
const SPARE_COMMAS: usize = 2 * MAX_VALIDATORS;
/// Serde's error quotes the whole of a string that it did not expect, at up to six bytes for each.
const MAX_STRING_BYTES: usize = 64 << 10;

/// Reads a `T` in the one spelling of `docs/protocol/formats.md`. Every struct in `T` must have
/// `deny_unknown_fields`: its reader is then what refuses unknown and repeated fields, null ones too.
pub fn read<T: DeserializeOwned + Serialize>(text: &[u8]) -> Result<T, Error> {
    check_density(text)?;
    let value: T = serde_json::from_slice(text)?;
    match misspelling(serde_json::from_slice(text)?, &to_raw_value(&value)?) {
        Some(path) => Err(Error::custom(format!(
            "the value at ${path} is not spelled as docs/protocol/formats.md says"
        ))),
        None => Ok(value),
    }
}

/// The same in one pass, for a `T` that has no enum or map, and always so many `lists`. Its only misspelling that
/// serde takes is an array for an object, and that makes one list too many.
pub fn read_plain<T: DeserializeOwned + Serialize>(text: &[u8], lists: usize) -> Result<T, Error> {
    if check_counts(text)?.lists == lists { serde_json::from_slice(text) } else { read(text) }
}

/// How much a text holds, outside its strings.
#[derive(Default)]
pub struct Counts {
    /// Lists and objects.
    pub containers: usize,
    pub lists: usize,
    pub commas: usize,
}

/// Counts without allocating, and refuses a string that is too long. No text of a stranger's is parsed before this.
pub fn count(text: &[u8]) -> Result<Counts, Error> {
    let (mut counts, mut rest) = (Counts::default(), text);
    while let Some(byte) = rest.split_off_first() {
        match byte {
            b'"' => rest = after_string(rest)?,
            b'{' => counts.containers += 1,
            b'[' => (counts.containers, counts.lists) = (counts.containers + 1, counts.lists + 1),
            b',' => counts.commas += 1,
            _ => {}
        }
    }
    Ok(counts)
}

/// What follows the string whose opening quote came just before `text`. One that is never closed takes it all.
fn after_string(text: &[u8]) -> Result<&[u8], Error> {
    let mut from = 0;
    let end = loop {
        match text.get(from..).and_then(|rest| memchr::memchr2(b'"', b'\\', rest)) {
            Some(found) if text[from + found] == b'"' => break from + found,
            Some(found) => from += found + 2,
            None => break text.len(),
        }
    };
    if end > MAX_STRING_BYTES {
        return Err(Error::custom("it holds a string of over 64 KiB"));
    }
    Ok(text.get(end + 1..).unwrap_or_default())
}

/// Refuses, without allocating, a text that has more values than any of our formats has at that length.
/// Serde reads a tagged enum by way of a tree, in which the two bytes `[]` can take 128.
pub fn check_density(text: &[u8]) -> Result<(), Error> {
    check_counts(text).map(drop)
}

fn check_counts(text: &[u8]) -> Result<Counts, Error> {
    let counts @ Counts { containers, commas, .. } = count(text)?;
    if containers > SPARE_CONTAINERS + text.len() / BYTES_PER_CONTAINER
        || commas > SPARE_COMMAS + text.len() / BYTES_PER_COMMA
    {
        return Err(Error::custom("it holds too many values for its length"));
    }
    Ok(counts)
}

/// The path to the first place where the two differ. A field that is null may be left out.
fn misspelling(given: &RawValue, proper: &RawValue) -> Option<String> {
    let differ = Some(String::new());
    match [given, proper].map(|it| it.get().bytes().next()) {
        _ if given.get() == proper.get() => None,
        [Some(b'{'), Some(b'{')] => both(given, proper).map_or(differ, in_fields),
        [Some(b'['), Some(b'[')] => both(given, proper).map_or(differ, in_items),
        [Some(b'{' | b'['), _] | [_, Some(b'{' | b'[')] => differ,
        _ => differ.filter(|_| both::<Value>(given, proper).is_none_or(|[given, proper]| given != proper)),
    }
}

fn both<'a, T: Deserialize<'a>>(given: &'a RawValue, proper: &'a RawValue) -> Option<[T; 2]> {
    Some([serde_json::from_str(given.get()).ok()?, serde_json::from_str(proper.get()).ok()?])
}

fn in_fields([given, proper]: [BTreeMap<String, &RawValue>; 2]) -> Option<String> {
    let left_out = proper.keys().filter(|name| !given.contains_key(*name));
    given.keys().chain(left_out).find_map(|name| {
        let [given, proper] = [&given, &proper].map(|it| it.get(name).copied().unwrap_or(RawValue::NULL));
        Some(format!(".{name}{}", misspelling(given, proper)?))
    })
}

fn in_items([given, proper]: [Vec<&RawValue>; 2]) -> Option<String> {
    if given.len() != proper.len() {
        return Some(String::new());
    }
    (0..given.len()).find_map(|at| Some(format!("[{at}]{}", misspelling(given[at], proper[at])?)))
}
