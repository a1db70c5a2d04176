//! How another thread stops the node with an error.

use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};

use super::inbox::CoreInbox;

#[derive(Clone)]
pub(super) struct Alarm {
    inbox: Arc<CoreInbox>,
    cause: Arc<OnceLock<String>>,
}

impl Alarm {
    pub fn new(inbox: &Arc<CoreInbox>) -> Self {
        Self { inbox: Arc::clone(inbox), cause: Arc::default() }
    }

    pub fn raise(&self, cause: String) {
        _ = self.cause.set(cause);
        self.inbox.close();
    }

    /// Fails if it has stopped the node.
    pub fn check(&self) -> Result<()> {
        self.cause.get().map_or(Ok(()), |cause| bail!("{cause}"))
    }
}
