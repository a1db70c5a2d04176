//! The one reader for JSON that others wrote: proofs, genesis files and requests to the API.
//!
//! Serde's derived readers also take an array for an object, and a number for a variant's name. Two
//! verifiers that differ on such a file disagree about what is proved. So a value is written out again,
//! and must come out as it was given.

use serde::Serialize;
use serde::de::{DeserializeOwned, Error as _};
use serde_json::{Error, Value};

/// Reads a `T` in the one spelling of `docs/formats.md`. Every struct in `T` must have
/// `deny_unknown_fields`: its reader is then what refuses unknown and repeated fields, null ones too.
pub fn read<T: DeserializeOwned + Serialize>(text: &[u8]) -> Result<T, Error> {
    let value: T = serde_json::from_slice(text)?;
    match misspelling(&serde_json::from_slice(text)?, &serde_json::to_value(&value)?) {
        Some(path) => {
            Err(Error::custom(format!("the value at ${path} is not spelled as docs/formats.md says")))
        }
        None => Ok(value),
    }
}

/// The path to the first place where the two differ. A field that is null may be left out.
fn misspelling(given: &Value, proper: &Value) -> Option<String> {
    match (given, proper) {
        (Value::Object(fields), Value::Object(proper_fields)) => {
            let left_out = proper_fields.keys().filter(|name| !fields.contains_key(*name));
            let in_field = |name| Some(format!(".{name}{}", misspelling(&given[name], &proper[name])?));
            fields.keys().chain(left_out).find_map(in_field)
        }
        (Value::Array(items), Value::Array(proper_items)) if items.len() == proper_items.len() => {
            (0..items.len()).find_map(|at| Some(format!("[{at}]{}", misspelling(&given[at], &proper[at])?)))
        }
        _ => (given != proper).then(String::new),
    }
}
