//! The traces that `cargo xtask replay` reads: a file for each traced validator, an event a line.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use tessel_protocol::{Time, ValidatorId};
use tessel_replica::{Event, TraceLine};

use crate::scenario::Scenario;

pub struct Traces {
    files: BTreeMap<ValidatorId, BufWriter<File>>,
    /// The first write that failed, which is reported when the run is over.
    failure: Option<io::Error>,
}

impl Traces {
    pub fn create(folder: &Path, scenario: &Scenario) -> Result<Self> {
        let create = |validator| {
            fs::create_dir_all(folder)?;
            Ok((validator, BufWriter::new(File::create(folder.join(format!("{validator}.jsonl")))?)))
        };
        let traced = scenario.ids().filter(|&validator| scenario.writes_trace(validator));
        let files = traced.map(create).collect::<io::Result<_>>();
        Ok(Self {
            files: files.with_context(|| format!("cannot write in {}", folder.display()))?,
            failure: None,
        })
    }

    pub fn has(&self, validator: ValidatorId) -> bool {
        self.files.contains_key(&validator)
    }

    pub fn event(&mut self, validator: ValidatorId, clock: Time, event: &Event) {
        if let Some(file) = self.files.get_mut(&validator) {
            let line = TraceLine { at: clock, event: event.clone() };
            let written =
                serde_json::to_writer(&mut *file, &line).map_err(Into::into).and_then(|()| writeln!(file));
            self.failure = self.failure.take().or(written.err());
        }
    }

    pub fn close(mut self) -> Result<()> {
        let flushed = self.files.values_mut().try_for_each(Write::flush);
        self.failure.map_or(flushed, Err).context("cannot write the traces")
    }
}
