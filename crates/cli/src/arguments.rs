//! Reading the command line so that no secret in it reaches any output.
//!
//! A key or a mnemonic is easily pasted where its file's name belongs, and every message about a file names it. So such
//! a value is refused here, before any command sees it. The parser's own errors come earlier still, and quote no value.
//! A password can look like any name. So a failure quotes a name only if there is such a file, or it is plainly a file's.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{ArgMatches, Command};
use tessel_node::config::{MIRROR_VARIABLE, SEAL_VARIABLE};
use tessel_node::{PASSWORD_FILE_VARIABLE, secrets::Secret};

/// The options that take what looks like a secret. No message quotes these.
const URLS: [&str; 4] = ["nodes", "follow", "without", "id"];
const HASHES: [&str; 2] = ["id", "trust_chain"];
const EXTENSIONS: [&str; 7] = ["json", "csv", "tsv", "txt", "toml", "key", "receipt"];

/// What was given for a file that is not there, and may be a password.
pub struct DoubtfulName {
    name: String,
    /// What is shown in its place, such as `<--genesis>`.
    label: String,
}

/// The error, without what was typed. The name of an unknown option is kept, and so is a sum such as `12.50`.
pub fn without_values(mut error: clap::Error) -> clap::Error {
    let is_option = |text: &str| {
        text.len() < 24
            && text
                .strip_prefix("--")
                .is_some_and(|it| it.chars().all(|c| c == '-' || c.is_ascii_lowercase()))
    };
    let is_sum = |text: &str| {
        text.len() < 16
            && text.contains(['.', ','])
            && text.chars().all(|it| it.is_ascii_digit() || ".,".contains(it))
    };
    let typed = match error.kind() {
        ErrorKind::UnknownArgument => ContextKind::InvalidArg,
        ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
        _ => ContextKind::InvalidValue,
    };
    if let Some(ContextValue::String(text)) = error.get(typed)
        && !text.is_empty()
        && !is_option(text)
        && !is_sum(text)
    {
        error.insert(typed, ContextValue::String("...".into()));
        error.remove(ContextKind::Suggested);
    }
    error
}

pub fn refuse_secrets(command: &Command, matches: &ArgMatches) -> Result<()> {
    if let Some((name, matches)) = matches.subcommand() {
        return command.find_subcommand(name).map_or(Ok(()), |command| refuse_secrets(command, matches));
    }
    let values = |id: &str| {
        let raw = matches.try_get_raw(id).ok().flatten().into_iter().flatten();
        Vec::from_iter(raw.map(OsStr::to_string_lossy))
    };
    for argument in command.get_arguments() {
        let id = argument.get_id().as_str();
        let name = argument.get_long().map_or("an argument".into(), |long| format!("--{long}"));
        // A mnemonic without quotes arrives as many values.
        for value in values(id).iter().map(|it| it.to_string()).chain([values(id).join(" ")]) {
            match Secret::of(&value) {
                Some(Secret::Url) if URLS.contains(&id) => {}
                // A request's own parameters may hold one.
                Some(Secret::Url) if crate::request::is_uri(&value) => {}
                Some(Secret::Key) if HASHES.iter().any(|hash| values(hash).iter().any(|it| *it == value)) => {
                }
                // A file that is named for a transfer's id.
                Some(Secret::Key) if Path::new(&value).exists() => {}
                secret => refuse(&name, secret)?,
            }
        }
    }
    for name in [PASSWORD_FILE_VARIABLE, crate::passwords::VARIABLE, MIRROR_VARIABLE, SEAL_VARIABLE] {
        refuse(name, std::env::var(name).ok().and_then(|value| Secret::of(&value)))?;
    }
    Ok(())
}

pub fn doubtful_names(command: &Command, matches: &ArgMatches) -> Vec<DoubtfulName> {
    if let Some((name, matches)) = matches.subcommand() {
        return command.find_subcommand(name).map_or(Vec::new(), |command| doubtful_names(command, matches));
    }
    let is_plainly_a_file = |path: &Path| {
        path.to_string_lossy().split(['/', '.', '-', '_']).all(is_ordinary)
            || path.ancestors().any(|it| it != Path::new("/") && it.symlink_metadata().is_ok())
            || has_a_files_extension(path)
    };
    let mut doubtful = Vec::new();
    for argument in command.get_arguments() {
        let paths = matches.try_get_many::<PathBuf>(argument.get_id().as_str()).ok().flatten();
        for (place, path) in (1..).zip(paths.into_iter().flatten()).filter(|(_, it)| !is_plainly_a_file(it)) {
            let label =
                argument.get_long().map_or(format!("<argument {place}>"), |long| format!("<--{long}>"));
            doubtful.push(DoubtfulName { name: path.display().to_string(), label });
        }
    }
    doubtful
}

pub fn has_a_files_extension(path: &Path) -> bool {
    path.extension().is_some_and(|it| EXTENSIONS.iter().any(|known| it.eq_ignore_ascii_case(known)))
}

/// Such as `home`, `v0` or `2027`.
fn is_ordinary(word: &str) -> bool {
    let letters = word.trim_end_matches(|it: char| it.is_ascii_digit());
    letters.bytes().all(|it| it.is_ascii_lowercase()) && word.len() - letters.len() <= 4
}

impl DoubtfulName {
    pub fn hide_in(&self, text: &mut String) {
        let Self { name, label } = self;
        let is_inner = |letter: char| letter.is_alphanumeric() || "-_".contains(letter);
        for start in Vec::from_iter(text.rmatch_indices(name).map(|(start, _)| start)) {
            let (before, after) = (&text[..start], &text[start + name.len()..]);
            let is_whole = !before.ends_with(is_inner) && !after.starts_with(is_inner);
            if is_whole {
                text.replace_range(start..start + name.len(), label);
            }
        }
    }
}

fn refuse(name: &str, secret: Option<Secret>) -> Result<()> {
    match secret {
        None => Ok(()),
        Some(Secret::Url) => bail!("{name} takes no URL"),
        Some(secret) => bail!(
            "{name} looks like {secret}, and nothing was done. Secrets are read only from files, so give a file's \
             name, and take this command out of your shell's history"
        ),
    }
}
