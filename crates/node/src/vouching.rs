//! How an operator's word on a disk reaches the validator while it runs.
//!
//! The API is public, so the word goes through the data folder. But an image of that folder must vouch for nothing. So
//! each run puts a random name in one file, and takes a word from the other only if it bears that name. It
//! [checks](Override::check) the word, notes what it found in the first file, and then removes the second.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tessel_protocol::Hash;
use tessel_signer::Assurance;
use tokio::{task::spawn_blocking, time::sleep};

use crate::handle::Handle;
use crate::overrides::{Asker, Override, UPSTREAM_PATIENCE};
use crate::{Config, files};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(10);

/// The upstreams that could not be compared, or why the word was refused.
type Verdict = Result<Vec<String>, String>;

#[derive(Clone)]
pub struct Vouching {
    /// The node writes the one, and its operator the other.
    run: PathBuf,
    word: PathBuf,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Note {
    run: Hash,
    assurance: Assurance,
    /// See [`Override::check`].
    #[serde(default)]
    without: Vec<String>,
    /// On the last word.
    verdict: Option<Verdict>,
}

fn read(path: &Path) -> Result<Note> {
    files::read_json(path, files::SMALL, "a note of a run")
}

fn write(path: &Path, note: &Note) -> Result<()> {
    files::overwrite(path, &serde_json::to_vec(note)?)
}

impl Vouching {
    pub(crate) fn in_folder(data: &Path) -> Self {
        Self { run: data.join("run.json"), word: data.join("vouch.json") }
    }

    /// Returns once the running node has taken the word, with the upstreams that it could not compare.
    pub fn tell(&self, assurance: Assurance, without: &[String]) -> Result<Vec<String>> {
        let (mut deadline, mut told) = (Instant::now() + UPSTREAM_PATIENCE + PATIENCE, None);
        while Instant::now() < deadline {
            let is_answered = !self.word.exists();
            if is_answered && told.is_some() {
                deadline = deadline.min(Instant::now() + PATIENCE);
            }
            // Until the node has started, this may be the note of an earlier run. Nobody then takes the word away.
            match read(&self.run) {
                Ok(note) if told != Some(note.run) => write(
                    &self.word,
                    &Note { run: *told.insert(note.run), assurance, without: without.into(), verdict: None },
                )?,
                Ok(Note { verdict: Some(Err(refusal)), .. }) if is_answered => bail!(refusal),
                Ok(note) if is_answered && note.assurance >= assurance => {
                    return Ok(note.verdict.and_then(Result::ok).unwrap_or_default());
                }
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

    pub(crate) async fn watch(self, config: Config, node: Handle) {
        let mut note = Note {
            run: Hash(tessel_protocol::new_secret()),
            assurance: Assurance::Unsure,
            without: Vec::new(),
            verdict: None,
        };
        loop {
            self.look(&mut note, &config, &node).await.unwrap_or_else(|error| {
                tracing::debug!("cannot take its operator's word on its disk: {error:#}")
            });
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn look(&self, note: &mut Note, config: &Config, node: &Handle) -> Result<()> {
        let path = self.word.clone();
        let word = spawn_blocking(move || read(&path)).await?.ok().filter(|it| it.run == note.run);
        if let Some(word) = &word {
            note.verdict =
                Some(take(config, node, word.assurance, Some(&word.without), UPSTREAM_PATIENCE).await);
            tracing::info!(verdict = ?note.verdict, "its operator has given a word on its disk");
        }
        note.assurance = node.status().assurance.unwrap_or_default();
        let (files, note) = (self.clone(), note.clone());
        spawn_blocking(move || {
            if !read(&files.run).is_ok_and(|found| found == note) {
                write(&files.run, &note)?;
            }
            word.map_or(Ok(()), |_| fs::remove_file(&files.word))
                .with_context(|| format!("cannot remove {}", files.word.display()))
        })
        .await?
    }
}

async fn take(
    config: &Config,
    node: &Handle,
    word: Assurance,
    without: Option<&[String]>,
    patience: Duration,
) -> Verdict {
    let status = node.status();
    let asker = Asker { config, chain: &status.chain, seat: status.validator, word };
    let findings = asker.gather(node.store(), patience).await;
    let unheard = findings
        .and_then(|it| Override::at(it).check(word, without))
        .map_err(|refusal| format!("{refusal:#}"))?;
    while !node.vouch(word) {
        sleep(LOOK_INTERVAL).await;
    }
    Ok(unheard)
}

/// `never_restored`. A store that has gone back may catch up, so the word is tried until it passes. It is given for the
/// case that others stay away, and no operator is there to name them, so any upstream may be silent.
pub(crate) async fn take_standing_word(config: Config, node: Handle) {
    let (slot, mut has_warned) = (node.chain().slot_duration(), false);
    while let Err(refusal) = take(&config, &node, Assurance::Sure, None, slot).await {
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!("never_restored does not vouch for this disk: {refusal}");
        }
        sleep(slot).await;
    }
}
