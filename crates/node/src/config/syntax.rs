//! Reading a config's TOML, with errors that give the line and quote no value.
//!
//! By a slip the file may be a key or a mnemonic, and a right one may hold a key in an upstream's URL.

use anyhow::{Result, anyhow, bail};
use toml::{Table, Value};

use super::Config;
use crate::secrets::Secret;

/// Each section, and where a person finds it.
const SECTIONS: [(&str, &str); 4] = [
    ("", "at the top, above the first [section]"),
    ("api", "under [api]"),
    ("validator", "under [validator]"),
    ("follower", "under [follower]"),
];

pub fn read(text: &str) -> Result<Config> {
    let line = |error: &toml::de::Error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start).min(text.len())];
        1 + before.iter().filter(|&&byte| byte == b'\n').count()
    };
    // The parser's `Display` quotes the line, and its `message` does not.
    let table: Table = toml::from_str(text)
        .map_err(|error| anyhow!("line {} is not TOML: {}", line(&error), error.message()))?;
    refuse_secrets(&table)?;
    toml::from_str(text).map_err(|error| anyhow!("line {}: {}", line(&error), explain(error.message())))
}

/// Every text but an upstream's URL is a path or an address, which later errors would name.
fn refuse_secrets(table: &Table) -> Result<()> {
    for (name, value) in table {
        let text = value.as_str().filter(|_| name != "upstreams");
        if let Some(secret) = Secret::of(name) {
            bail!("a setting's name looks like {secret}");
        } else if let Some(secret) = text.and_then(Secret::of) {
            bail!("`{name}` looks like {secret}, which does not belong there");
        }
        value.as_table().map_or(Ok(()), refuse_secrets)?;
    }
    Ok(())
}

/// Serde's messages quote a value before the word "expected".
fn explain(message: &str) -> String {
    if let Some((name, _)) = message.strip_prefix("unknown field `").and_then(|rest| rest.split_once('`')) {
        return match SECTIONS.iter().find(|(section, _)| has(section, name)) {
            Some((_, place)) => format!("`{name}` is in the wrong section; it belongs {place}"),
            None => message.into(),
        };
    }
    match message.rsplit_once(", expected ") {
        Some((_, expected)) => format!("the value must be {expected}"),
        None if message.contains(['"', '\'']) => "the value is invalid".into(),
        None => message.into(),
    }
}

/// Asks the config's own reader, so that there is no second list of settings to keep up.
fn has(section: &str, name: &str) -> bool {
    let mut table = Table::from_iter([(name.to_owned(), Value::Boolean(true))]);
    if !section.is_empty() {
        table = Table::from_iter([(section.to_owned(), table.into())]);
    }
    table.try_into::<Config>().is_err_and(|error| !error.message().starts_with("unknown field"))
}
