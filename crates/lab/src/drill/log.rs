//! The files to which validators and clients write as a drill goes.
//!
//! A log is a row of frames, each with a length and a checksum. A frame is in the kernel's hands
//! before what it tells of can be seen by anyone, so it outlives a SIGKILL. A power cut can tear off
//! the end, and the next writer then carries on after the last whole frame.

use std::fs::{self, File};
use std::{io::Write, path::Path};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::encode;

use crate::gauges::Reading;
use crate::record::{Answer, Entry, Execution, Resent};

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Line {
    Entry(Entry),
    Answer(Answer),
    /// The client is done with this row, and a drill that is started again need not send it.
    Over(u32),
    Note(String),
    Execution(Execution),
    Resent(Resent),
    Reading(Reading),
}

pub struct Log(File);

impl Log {
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            let file = File::options().append(true).create(true).open(path)?;
            file.set_len(parse(&fs::read(path)?).1 as u64)?;
            anyhow::Ok(Self(file))
        };
        open().with_context(|| format!("cannot open the log {}", path.display()))
    }

    pub fn write(&self, lines: &[Line]) -> Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let body = encode(&lines);
        (&self.0)
            .write_all(&encode(&(crc32fast::hash(&body), body)))
            .context("cannot write to the drill's log")
    }
}

pub fn read(path: &Path) -> Result<Vec<Line>> {
    Ok(parse(&fs::read(path).with_context(|| format!("cannot read {}", path.display()))?).0)
}

/// The lines of the whole frames, and how many bytes those take.
fn parse(bytes: &[u8]) -> (Vec<Line>, usize) {
    let (mut lines, mut rest, mut whole) = (Vec::new(), bytes, 0);
    while let Ok((checksum, body)) = <(u32, Vec<u8>)>::deserialize(&mut rest)
        && checksum == crc32fast::hash(&body)
        && let Ok(frame) = borsh::from_slice::<Vec<Line>>(&body)
    {
        lines.extend(frame);
        whole = bytes.len() - rest.len();
    }
    (lines, whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_torn_anywhere_keeps_its_whole_frames_and_takes_more() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        let log = Log::open(&path).unwrap();
        log.write(&[Line::Over(1)]).unwrap();
        let first = fs::read(&path).unwrap().len();
        log.write(&[Line::Over(2)]).unwrap();
        let both = fs::read(&path).unwrap();
        for (torn, zeros) in (first..both.len() - 4).flat_map(|torn| [(torn, 0), (torn, 64)]) {
            fs::write(&path, [&both[..torn], &vec![0; zeros]].concat()).unwrap();
            Log::open(&path).unwrap().write(&[Line::Over(3)]).unwrap();
            assert_eq!(read(&path).unwrap(), [Line::Over(1), Line::Over(3)]);
        }
    }
}
