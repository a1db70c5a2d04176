//! The file of events that is replayed against the spec.
//!
//! A kill can cut a write short at any page. So whoever opens the file cuts off an unfinished line, and each step
//! begins with a line that counts its events, by which the replay knows an unfinished one (B154).

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;
use tessel_protocol::Time;
use tessel_replica::{Event, TraceLine};

use crate::files;

/// How every line begins.
const OPENING: &[u8] = br#"{"at":"#;

/// Appended to across restarts, and never synced: the node itself does not go by it.
pub struct Trace(Option<File>);

impl Trace {
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let open = |path: &Path| {
            path.parent().map_or(Ok(()), files::create_folder)?;
            // A pipe that is not read ends the trace, and does not hold up the node.
            let unblocked = OFlags::NONBLOCK.bits().cast_signed();
            let file = OpenOptions::new().create(true).append(true).custom_flags(unblocked).open(path);
            let file = file.with_context(|| format!("cannot open the trace {}", path.display()))?;
            if path.is_file() {
                ensure!(
                    is_trace(path)?,
                    "{} is not a trace, and is left as it is; give `trace` another file",
                    path.display()
                );
                let whole = length_of_whole_lines(path)?;
                if whole < file.metadata()?.len() {
                    file.set_len(whole)
                        .with_context(|| format!("cannot cut the unfinished line off {}", path.display()))?;
                }
            }
            Ok(file)
        };
        path.map(open).transpose().map(Self)
    }

    /// Appends one step's events.
    pub fn record<'a>(&mut self, at: impl FnOnce() -> Time, events: impl IntoIterator<Item = &'a Event>) {
        let Some(file) = &mut self.0 else { return };
        let (at, events) = (at(), Vec::from_iter(events));
        if events.is_empty() {
            return;
        }
        let write = || {
            let mut lines = Vec::new();
            writeln!(lines, r#"{{"at":{},"event":"step","events":{}}}"#, at.0, events.len())?;
            for event in events {
                serde_json::to_writer(&mut lines, &TraceLine { at, event: event.clone() })?;
                lines.push(b'\n');
            }
            file.write_all(&lines)
        };
        if let Err(error) = write() {
            tracing::error!(%error, "the trace cannot be written, and ends here");
            self.0 = None;
        }
    }
}

/// A power cut can leave a trace empty, cut short, or with zeros for what was not synced.
fn is_trace(path: &Path) -> Result<bool> {
    let mut start = Vec::new();
    File::open(path)?.take(OPENING.len() as u64).read_to_end(&mut start)?;
    Ok(OPENING.starts_with(&start) || start.iter().all(|&byte| byte == 0))
}

/// Zeros count as whole, since a reader may have punched out the lines that it has dealt with.
fn length_of_whole_lines(path: &Path) -> io::Result<u64> {
    let (file, mut page) = (File::open(path)?, [0; 4096]);
    let mut end = file.metadata()?.len();
    while end > 0 {
        let start = end.saturating_sub(page.len() as u64);
        let page = &mut page[..(end - start) as usize];
        file.read_exact_at(page, start)?;
        if let Some(at) = page.iter().rposition(|byte| matches!(byte, b'\n' | 0)) {
            return Ok(start + at as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn b189_a_pipe_that_is_not_read_ends_the_trace() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("pipe");
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        let _reader = OpenOptions::new().read(true).write(true).open(&path).unwrap();
        let mut trace = Trace::open(Some(&path)).unwrap();
        (0..100_000).for_each(|_| trace.record(|| Time(7), [&Event::DiskReplaced]));
        assert!(trace.0.is_none());
    }

    #[test]
    fn b154_a_line_that_a_kill_cut_short_at_any_byte_is_not_appended_to() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("trace.jsonl");
        let append_to = |text: &str| {
            fs::write(&path, text).unwrap();
            Trace::open(Some(&path)).unwrap().record(|| Time(7), [&Event::DiskReplaced]);
            fs::read_to_string(&path).unwrap()
        };
        let step = append_to("");
        assert_eq!(
            Vec::from_iter(step.lines()),
            [r#"{"at":7,"event":"step","events":1}"#, r#"{"at":7,"event":"disk_replaced"}"#]
        );
        let text = format!("{step}{}{step}", " ".repeat(9_000));
        for length in 0..=text.len() {
            let whole = text[..length].rfind('\n').map_or("", |end| &text[..=end]);
            assert_eq!(append_to(&text[..length]), format!("{whole}{step}"), "cut at {length}");
        }
    }
}
