//! The folder through which holders talk. Nothing in it is trusted, and nothing in it needs to be kept secret.

use std::io::{Write, stderr};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use serde::{Serialize, de::DeserializeOwned};
use tessel_node::files;

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// One message from each of `count` holders, in the files `NAME-1.json`, `NAME-2.json` and so on.
pub struct Round<'a, T> {
    folder: &'a Path,
    name: &'static str,
    count: usize,
    message: PhantomData<T>,
}

impl<'a, T: Serialize + DeserializeOwned> Round<'a, T> {
    pub fn new(folder: &'a Path, name: &'static str, count: u16) -> Self {
        Self { folder, name, count: count.into(), message: PhantomData }
    }

    /// Writes the message in the first free place, and returns that. `None` if all are taken.
    pub fn join(&self, message: &T) -> Result<Option<usize>> {
        for place in (0..self.count).filter(|&place| !self.path(place).exists()) {
            match self.put(place, message) {
                // Another holder got there first.
                Err(_) if self.path(place).exists() => {}
                written => return written.map(|()| Some(place)),
            }
        }
        Ok(None)
    }

    pub fn put(&self, place: usize, message: &T) -> Result<()> {
        files::create(&self.path(place), &serde_json::to_vec_pretty(message)?, files::PUBLIC)
    }

    /// The messages that can be read now.
    pub fn so_far(&self) -> Vec<T> {
        (0..self.count).filter_map(|place| self.get(place).ok()).collect()
    }

    /// Waits for them all. It keeps no file open, so the folder's disk may be taken away meanwhile.
    pub fn all(&self) -> Vec<T> {
        (0..self.count).map(|place| self.wait_for(place)).collect()
    }

    fn wait_for(&self, place: usize) -> T {
        let mut said = None;
        loop {
            // It may be on its way: a copy is not made in one step.
            let is_there = self.path(place).exists();
            match self.get(place) {
                Ok(message) => return message,
                Err(_) if said.replace(is_there) == Some(is_there) => {}
                Err(_) => {
                    let advice = match is_there {
                        true => "It cannot be read: copy it again, or start again in a new folder",
                        false => {
                            "Leave this running, take the folder to the other holders, and bring it back"
                        }
                    };
                    _ = writeln!(stderr(), "Waiting for {}. {advice}.", self.path(place).display());
                }
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }

    fn get(&self, place: usize) -> Result<T> {
        Ok(serde_json::from_str(&files::read_text(&self.path(place))?)?)
    }

    fn path(&self, place: usize) -> PathBuf {
        self.folder.join(format!("{}-{}.json", self.name, place + 1))
    }
}
