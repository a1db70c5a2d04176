//! One host's record: a folder of logs while the drill runs, and one small file once it is sealed.
//!
//! ```text
//! records/host-7/part.json       whose record this is
//!                *.log           from the host itself, its clients and each validator
//!                35.evidence     what validator 35 last held
//!                35.jsonl        its trace
//! records/host-7.sealed          all of that, compressed
//! ```

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tessel_protocol::{Evidence, Time, ValidatorId};

use super::columns::{Answers, Calls, Entries, Readings};
use super::layout::Layout;
use super::log::{self, Line};
use super::probes::borders_ms;
use crate::gauges::Reading;
use crate::record::{Answer, Entry, Execution, Resent};
use crate::scenario::Scenario;

pub const PART_FILE: &str = "part.json";
pub const SEALED: &str = "sealed";
const MAGIC: &[u8; 16] = b"tessel-record/5\n";

/// Which part of which drill a record is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub layout: Layout,
    pub host: usize,
    /// The scenario's time zero.
    pub start: Time,
}

pub struct Archive {
    pub part: Part,
    /// When the host stopped its validators. `None` if it was itself stopped before that.
    pub end: Option<Time>,
    pub entries: Vec<Entry>,
    /// Those of a folder of logs. A sealed file has them packed.
    answers: Vec<Answer>,
    resent: Vec<Resent>,
    packed: Option<Answers>,
    pub evidence: Vec<(ValidatorId, Evidence)>,
    pub executions: Vec<Execution>,
    pub readings: Vec<Reading>,
    pub traces: Vec<(ValidatorId, Vec<u8>)>,
    pub notes: Vec<String>,
}

/// What a sealed file holds, after [`MAGIC`] and compressed.
#[derive(BorshSerialize, BorshDeserialize)]
struct Sealed {
    part: Part,
    end: Time,
    entries: Entries,
    answers: Answers,
    evidence: Vec<(ValidatorId, Evidence)>,
    executions: Vec<Execution>,
    readings: Readings,
    traces: Vec<(ValidatorId, Vec<u8>)>,
    notes: Vec<String>,
}

/// Has zstd begin a new block around each column, which then gets a code of its own.
struct Blocks<W>(W);

impl<W: Write> Write for Blocks<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        const COLUMN_BYTES: usize = 400;
        let is_column = bytes.len() >= COLUMN_BYTES;
        for bytes in [&[], bytes] {
            self.0.write_all(bytes)?;
            is_column.then(|| self.flush()).transpose()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Archive {
    /// Reads a folder of logs, or a sealed file.
    pub fn read(path: &Path) -> Result<Self> {
        let archive = if path.is_dir() { Self::gather(path) } else { Self::unseal(path) };
        archive.with_context(|| format!("{} is not a readable record of a drill", path.display()))
    }

    /// Replaces a folder of logs by one file, and returns its path.
    pub fn seal(folder: &Path, scenario: &Scenario, end: Time) -> Result<PathBuf> {
        let Self { part, entries, answers, resent, evidence, executions, readings, traces, notes, .. } =
            Self::read(folder)?;
        let calls = part.layout.calls(scenario, |host| host == part.host).swap_remove(part.host);
        let answers = Answers::pack(&answers, &resent, &calls).context("it has another host's rows")?;
        let borders = Vec::from_iter(borders_ms(scenario).into_iter().map(|ms| part.start + ms));
        let (entries, readings) = (entries.into(), Reading::join(readings, &borders).into());
        // Pressing hard is worth its time only for records that must be carried home.
        let level = if part.layout.hosts.len() > 1 { 19 } else { 1 };
        let sealed = Sealed { part, end, entries, answers, evidence, executions, readings, traces, notes };
        let (draft, path) = (folder.join("draft"), folder.with_extension(SEALED));
        let mut file = File::create(&draft)?;
        file.write_all(MAGIC)?;
        let mut encoder = zstd::Encoder::new(file, level)?;
        encoder.include_checksum(true)?;
        encoder.set_pledged_src_size(Some(borsh::object_length(&sealed)? as u64))?;
        borsh::to_writer(Blocks(&mut encoder), &sealed)?;
        encoder.finish()?.sync_all()?;
        fs::rename(draft, &path)?;
        fs::remove_dir_all(folder)?;
        Ok(path)
    }

    fn unseal(path: &Path) -> Result<Self> {
        let (mut file, mut magic) = (BufReader::new(File::open(path)?), [0; MAGIC.len()]);
        file.read_exact(&mut magic)?;
        ensure!(magic == *MAGIC, "it is of another kind or version");
        let Sealed { part, end, entries, answers, evidence, executions, readings, traces, notes } =
            borsh::from_slice(&zstd::decode_all(file)?)?;
        let (entries, readings) = entries.unpack().zip(readings.unpack()).context("it is damaged")?;
        let (end, packed) = (Some(end), Some(answers));
        Ok(Self { end, entries, packed, evidence, executions, readings, traces, notes, ..Self::empty(part) })
    }

    /// What the host's clients were told, in the order of rows, and what they sent again.
    pub fn take_answers(&mut self, calls: &Calls) -> Result<(Vec<Answer>, Vec<Resent>)> {
        let (mut answers, resent) = match self.packed.take() {
            Some(packed) => packed
                .unpack(calls)
                .with_context(|| format!("host {}'s record is damaged", self.part.host))?,
            None => (std::mem::take(&mut self.answers), std::mem::take(&mut self.resent)),
        };
        answers.sort_by_key(|answer| (answer.row, answer.at));
        Ok((answers, resent))
    }

    fn empty(part: Part) -> Self {
        let (end, entries, answers, resent, packed, evidence, executions, readings, traces, notes) =
            Default::default();
        Self { part, end, entries, answers, resent, packed, evidence, executions, readings, traces, notes }
    }

    fn gather(folder: &Path) -> Result<Self> {
        let mut archive = Self::empty(serde_json::from_slice(&fs::read(folder.join(PART_FILE))?)?);
        let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.sort();
        for path in paths {
            let validator = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()).map(ValidatorId);
            match (path.extension().and_then(|extension| extension.to_str()), validator) {
                (Some("log"), _) => log::read(&path)?.into_iter().for_each(|line| archive.take(line)),
                (Some("jsonl"), Some(validator)) => archive.traces.push((validator, fs::read(&path)?)),
                (Some("evidence"), Some(validator)) => match borsh::from_slice(&fs::read(&path)?) {
                    Ok(evidence) => archive.evidence.push((validator, evidence)),
                    Err(_) => {
                        archive.notes.push(format!("the record of validator {validator}'s evidence is torn"))
                    }
                },
                _ => {}
            }
        }
        archive.entries.sort_by_key(|entry| entry.at);
        Ok(archive)
    }

    fn take(&mut self, line: Line) {
        match line {
            Line::Entry(entry) => self.entries.push(entry),
            Line::Answer(answer) => self.answers.push(answer),
            Line::Note(note) => self.notes.push(note),
            Line::Execution(execution) => self.executions.push(execution),
            Line::Resent(resent) => self.resent.push(resent),
            Line::Reading(reading) => self.readings.push(reading),
            Line::Over(_) => {}
        }
    }
}
