//! A file that keeps a copy of a validator from starting, once its key is in use elsewhere.
//!
//! It outlasts the process, since a supervisor would start that again. Only the operator removes it.

use std::path::PathBuf;

use anyhow::{Result, bail};

use crate::files;

pub struct Retirement(pub(crate) PathBuf);

impl Retirement {
    /// Returns once the file is synced.
    pub fn declare(&self, reason: &str) -> Result<()> {
        files::overwrite(&self.0, reason.as_bytes())
    }

    pub fn check(&self) -> Result<()> {
        if self.0.try_exists()? {
            bail!(self.explain(&files::read_text(&self.0)?));
        }
        Ok(())
    }

    pub(crate) fn explain(&self, reason: &str) -> String {
        format!(
            "this copy of the validator must not sign, because {reason}. To use it again, stop every other copy for \
             good, import the history of the last one that ran, and remove {}",
            self.0.display()
        )
    }
}
