//! What a drill calls a job when it times it.

use tessel_protocol::Round;

use super::{Job, Task};

impl Job {
    /// Its kind, and the round whose block waits for it.
    pub fn label(&self) -> (&'static str, Option<Round>) {
        match &self.task {
            Task::Outline { round, .. } => ("spread", Some(*round)),
            Task::Assemble { outline, .. } => ("assemble", Some(outline.round)),
            Task::Lanes(_) => ("lanes", None),
            Task::Build { round, .. } => ("build", Some(*round)),
            Task::Rebuild { round, .. } => ("rebuild", Some(*round)),
            Task::Execute { header, .. } => ("execute", Some(header.round)),
            Task::Serve { .. } => ("serve", None),
            _ => ("other", None),
        }
    }
}
