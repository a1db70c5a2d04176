//! The forks that this user's programs have verified. A cursor records them too, but only once its program has saved it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tessel_protocol::{EpochId, Hash, Place, SeenFork};

use crate::Error;

#[derive(Serialize, Deserialize)]
pub(crate) struct Note {
    pub fork: SeenFork,
    /// One branch was only a cursor's word, and may be of another chain. It is a fork if this origin is of this one.
    pub if_origin: Option<EpochId>,
    /// That cursor may be wrong too. It is a fork if a block is at this place.
    pub if_at: Option<Place>,
}

impl Note {
    pub fn new(fork: SeenFork, if_at: Option<Place>) -> Self {
        Self { fork, if_origin: if_at.and_then(|place| place.epoch), if_at }
    }
}

/// One chain's folder, with a file for each note.
#[derive(Clone)]
pub(crate) struct Notes(pub PathBuf);

impl Notes {
    /// Returns once the note would outlast a power cut.
    pub fn write(&self, note: &Note) -> io::Result<()> {
        let path = self.path_of(note);
        if path.exists() {
            return Ok(());
        }
        let missing = self.0.ancestors().take_while(|it| !it.exists()).count();
        fs::create_dir_all(&self.0)?;
        let mut draft = NamedTempFile::new_in(&self.0)?;
        draft.write_all(&serde_json::to_vec(note)?)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        self.0.ancestors().take(missing + 1).try_for_each(|folder| File::open(folder)?.sync_all())
    }

    /// If it is there still, the next start judges it again.
    pub fn remove(&self, note: &Note) {
        _ = fs::remove_file(self.path_of(note));
    }

    /// A note that cannot be read is an error, and never "no fork".
    pub fn read(&self) -> Result<Vec<Note>, Error> {
        let unreadable = |path: &Path, error: io::Error| {
            Error::Undecided(format!(
                "{} notes a fork of this chain, and cannot be read ({error}); delete it only if you know that the chain \
                 goes on",
                path.display()
            ))
        };
        // Nothing was written to a home that cannot be entered.
        if !self.0.exists() {
            return Ok(Vec::new());
        }
        let mut notes = Vec::new();
        for entry in fs::read_dir(&self.0).map_err(|error| unreadable(&self.0, error))? {
            let path = entry.map_err(|error| unreadable(&self.0, error))?.path();
            if path.extension().is_some_and(|it| it == "json") {
                match fs::read(&path).and_then(|json| Ok(serde_json::from_slice(&json)?)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    note => notes.push(note.map_err(|error| unreadable(&path, error))?),
                }
            }
        }
        Ok(notes)
    }

    fn path_of(&self, Note { fork, if_origin, if_at }: &Note) -> PathBuf {
        let signers = Vec::from_iter(fork.ends.iter().map(|end| &end.finalize.signers));
        let mut name = Hash::of("tessel/fork-note", &(signers, if_origin));
        if let Some(place) = if_at {
            name = Hash::of("tessel/fork-note", &(name, place.height, place.checkpoint));
        }
        self.0.join(format!("{}-{name}.json", fork.epoch))
    }
}
