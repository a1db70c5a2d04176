//! Where a wallet's password comes from: a file that a variable names, or else the terminal. Never an argument.

use std::io::{IsTerminal, stdin};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tessel_node::{keystore::Password, password};

// It gains signing with nobody at a terminal. Off, since whoever reads that file can open the keys. Set it in scripts.
// See journal/209.
pub const VARIABLE: &str = "TESSEL_WALLET_PASSWORD_FILE";

#[derive(clap::Args)]
pub struct Protection {
    /// Ask for a password, and encrypt the file with it. If TESSEL_WALLET_PASSWORD_FILE names a file, the
    /// password in that is used, even without this option.
    // It makes a stolen file useless, a gain that has no figure. Off, since a forgotten password loses the
    // funds. Turn it on wherever the password can be kept apart from the file. See journal/209.
    #[arg(long)]
    password: bool,
}

impl Protection {
    /// The empty one, if none is wanted.
    pub fn password(&self) -> Result<Password> {
        match named_file() {
            Some(file) => password::read_new(&file).context(VARIABLE),
            None if self.password => ask_twice(VARIABLE),
            None => Ok(Password::default()),
        }
    }
}

/// The password that a key file has. None was ever set with a space at either end, so such a space is a slip.
pub fn of(key_file: &Path) -> Result<Password> {
    let given = match named_file() {
        Some(file) => password::read(&file).context(VARIABLE)?,
        None => Password::new(&ask(&format!("Password of {}: ", key_file.display()), VARIABLE)?),
    };
    Ok(given.without_outer_space())
}

/// `option` is where a script names a password's file instead.
pub fn ask_twice(option: &str) -> Result<Password> {
    let typed = ask("New password: ", option)?;
    let password = password::for_sealing(Password::new(&typed))?;
    ensure!(!password.is_empty(), "the password is empty, and nothing was written");
    ensure!(ask("The same again: ", option)? == typed, "the two passwords differ, and nothing was written");
    Ok(password)
}

/// A script must fail, and not wait for someone to type.
fn ask(prompt: &str, option: &str) -> Result<String> {
    ensure!(
        stdin().is_terminal(),
        "a password is needed, and there is no terminal to ask at; put it in a file, and name that in {option}"
    );
    rpassword::prompt_password(prompt).context("cannot read a password from the terminal")
}

fn named_file() -> Option<PathBuf> {
    std::env::var_os(VARIABLE).map(PathBuf::from)
}
