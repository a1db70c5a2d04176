//! Where a signer keeps the certificate that closed its record's last epoch. Losing it can only delay the chain.

use std::path::PathBuf;
use std::{fs, io, io::Write};

use borsh::BorshDeserialize;
use tessel_signer::remote::Closing;

use crate::{Config, files};

pub(super) struct ClosingFile(PathBuf);

impl ClosingFile {
    /// The file is made now, so that saving takes one flush, as a vote does. A node waits no longer for its signer.
    pub fn open(config: &Config) -> (Self, Option<Closing>) {
        let path = config.data.join("closing");
        if !path.exists()
            && let Err(error) = files::overwrite(&path, &[])
        {
            tracing::warn!("a restart may lose the certificate that closes an epoch: {error:#}");
        }
        let saved = fs::read(&path).ok().and_then(|bytes| Closing::deserialize(&mut &bytes[..]).ok());
        (Self(path), saved)
    }

    /// In place, since the older one is of no more use, and nodes verify what they are given.
    pub fn save(&self, closing: &Closing) {
        let write = || -> io::Result<()> {
            let mut file = fs::OpenOptions::new().write(true).open(&self.0)?;
            file.write_all(&borsh::to_vec(closing)?)?;
            file.sync_data()
        };
        if let Err(error) = write() {
            tracing::warn!("a restart would lose the certificate that closed the epoch: {error}");
        }
    }
}
