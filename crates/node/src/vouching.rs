//! How an operator's word on a disk reaches the validator while it runs.
//!
//! The API is public, so the word goes through the data folder. But an image of that folder must vouch for nothing. So
//! each run puts a random name in one file, and takes a word from the other only if it bears that name.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tessel_protocol::Hash;
use tessel_signer::Assurance;
use tokio::{task::spawn_blocking, time::sleep};

use crate::files;
use crate::handle::Handle;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Vouching {
    /// The node writes the one, and its operator the other.
    run: PathBuf,
    word: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Note {
    run: Hash,
    assurance: Assurance,
}

fn read(path: &Path) -> Result<Note> {
    files::read_json(path, files::SMALL, "a note of a run")
}

fn write(path: &Path, note: Note) -> Result<()> {
    files::overwrite(path, &serde_json::to_vec(&note)?)
}

impl Vouching {
    pub(crate) fn in_folder(data: &Path) -> Self {
        Self { run: data.join("run.json"), word: data.join("vouch.json") }
    }

    /// Returns once the running node has taken the word.
    pub fn tell(&self, assurance: Assurance) -> Result<()> {
        let (began, mut told) = (Instant::now(), None);
        while began.elapsed() < PATIENCE {
            // Until the node has started, this may be the note of an earlier run. Nobody then takes the word away.
            match read(&self.run) {
                Ok(note) if told != Some(note.run) => {
                    write(&self.word, Note { run: *told.insert(note.run), assurance })?
                }
                Ok(note) if note.assurance >= assurance && !self.word.exists() => return Ok(()),
                _ => {}
            }
            std::thread::sleep(LOOK_INTERVAL / 5);
        }
        if told.is_none() || fs::remove_file(&self.word).is_ok() {
            bail!(
                "a process holds the signing record, and does not answer: try again once the node has started, or stop it first"
            );
        }
        bail!("the node has no signing record to vouch for: `tessel status` says what it needs")
    }

    pub(crate) async fn watch(self, node: Handle) {
        let run = Hash(rand::random());
        loop {
            let (files, node) = (self.clone(), node.clone());
            let Ok(looked) = spawn_blocking(move || files.look(run, &node)).await else { return };
            looked.unwrap_or_else(|error| {
                tracing::debug!("cannot take its operator's word on its disk: {error:#}")
            });
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn look(&self, run: Hash, node: &Handle) -> Result<()> {
        if read(&self.word).is_ok_and(|word| word.run == run && node.vouch(word.assurance)) {
            fs::remove_file(&self.word).with_context(|| format!("cannot remove {}", self.word.display()))?;
            tracing::info!("its operator has given a word on its disk");
        }
        let note = Note { run, assurance: node.status().assurance.unwrap_or_default() };
        if read(&self.run).is_ok_and(|found| found == note) { Ok(()) } else { write(&self.run, note) }
    }
}
