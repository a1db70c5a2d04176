//! A file that keeps a copy of a validator from starting, once its key is in use elsewhere.
//!
//! It outlasts the process, since a supervisor would start that again. Only the operator removes it.
//! The signing record asks for it in the write that gives the record up, and goes on asking until the file is there.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tessel_signer::{Loss, Signer};

use crate::files;

pub struct Retirement(pub(crate) PathBuf);

impl Retirement {
    /// Returns once the file is synced.
    pub fn declare(&self, reason: &str) -> Result<()> {
        files::overwrite(&self.0, reason.as_bytes())
    }

    /// Writes the file if the record asks for it.
    pub(crate) fn complete(&self, signer: &mut Signer) -> Result<()> {
        if signer.loss() != Some(Loss::SignedElsewhere) {
            return Ok(());
        }
        if !self.0.try_exists()? {
            let reason = "its key signed a vote on another machine";
            self.declare(reason).with_context(|| self.explain(reason))?;
        }
        Ok(signer.note_retired()?)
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
