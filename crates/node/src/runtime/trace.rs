//! The file of events that is replayed against the spec.

use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tessel_protocol::Time;
use tessel_replica::{Output, TraceLine};

use crate::files;

/// How every line begins.
const OPENING: &[u8] = br#"{"at":"#;

/// Appended to across restarts, and never synced: the node itself does not read it.
pub(super) struct Trace(Option<File>);

impl Trace {
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let open = |path: &Path| {
            path.parent().map_or(Ok(()), files::create_folder)?;
            let file = OpenOptions::new().create(true).append(true).open(path);
            let file = file.with_context(|| format!("cannot open the trace {}", path.display()))?;
            ensure!(
                !path.is_file() || is_trace(path)?,
                "{} is not a trace, and is left as it is; give `trace` another file",
                path.display()
            );
            Ok(file)
        };
        path.map(open).transpose().map(Self)
    }

    /// Appends one step's events in one write, so that a kill leaves all of them or none.
    pub fn record(&mut self, at: impl FnOnce() -> Time, outputs: &[Output]) {
        let Some(file) = &mut self.0 else { return };
        let at = at();
        let mut write = || {
            let mut lines = Vec::new();
            for output in outputs {
                if let Output::Event(event) = output {
                    serde_json::to_writer(&mut lines, &TraceLine { at, event: event.clone() })?;
                    lines.push(b'\n');
                }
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
