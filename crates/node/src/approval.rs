//! The file in which an operator names the change that this validator approves.
//!
//! The node reads it while it runs. So approving takes no restart, and the API, which is public, needs no way to do it.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessel_protocol::{Chain, Change, Epoch, Parameters, Rules, Slot};
use tokio::{task::spawn_blocking, time::sleep};

use crate::files;
use crate::handle::Handle;

const LOOKS_PER_SLOT: u32 = 4;

#[derive(Clone)]
pub struct ApprovalFile(pub(crate) PathBuf);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Approved {
    /// In which the operator approved it.
    epoch: u32,
    change: Change,
}

impl ApprovalFile {
    pub fn exists(&self) -> Result<bool> {
        self.0.try_exists().with_context(|| format!("cannot read {}", self.0.display()))
    }

    /// `None` once any change has been made since, even if another has undone that.
    pub fn read(&self, chain: &Chain) -> Result<Option<Change>> {
        if !self.exists()? {
            return Ok(None);
        }
        let Approved { epoch, change } = files::read_json(&self.0, files::SMALL, "an approval")?;
        let mut later = chain.epochs_back().take_while(|it| it.number > epoch);
        Ok(later.all(|it| it.parameters == change.from && !began_early(chain, it)).then_some(change))
    }

    pub fn write(&self, change: Change, chain: &Chain) -> Result<()> {
        files::overwrite(
            &self.0,
            &serde_json::to_vec_pretty(&Approved { epoch: chain.epoch().number, change })?,
        )
    }

    /// For a founder of a chain that has not run yet. Its genesis names rules that release 0.3.0 can read, and a quorum
    /// then changes to the newest in the first blocks. See journal/420.
    pub fn approve_newest_rules(&self, genesis: &Chain) -> Result<()> {
        let from = *genesis.parameters();
        let to = Parameters { rules: Rules::USUAL, ..from };
        let change = Change { from, to, earliest: Slot(0), deadline: Some(Slot(0)), share: None };
        if from == to || self.exists()? { Ok(()) } else { self.write(change, genesis) }
    }

    pub fn remove(&self) -> Result<()> {
        let removed = fs::remove_file(&self.0).and_then(|()| files::sync_name(&self.0));
        removed.with_context(|| format!("cannot remove {}", self.0.display()))
    }

    /// Tells the core whenever the file says something new. One that cannot be read approves nothing.
    pub(crate) async fn watch(self, node: Handle) {
        let mut told = Ok(None);
        loop {
            let (file, chain) = (self.clone(), node.chain());
            let Ok(found) = spawn_blocking(move || file.read(&chain).map_err(|it| format!("{it:#}"))).await
            else {
                return;
            };
            if found != told && node.approve(found.clone().unwrap_or(None)) {
                log(&found);
                told = found;
            }
            sleep(node.chain().slot_duration() / LOOKS_PER_SLOT).await;
        }
    }
}

/// E2: only a change closes an epoch before its time. That shows one of the share, which is not among the parameters.
fn began_early(chain: &Chain, epoch: &Epoch) -> bool {
    let closed = epoch.number.checked_sub(1).and_then(|it| chain.in_epoch(it));
    // With the same parameters on both sides, this is the closing block's beat.
    closed.is_some_and(|it| it.closing_slot().is_none_or(|due| it.slot_of(epoch.beat) < due))
}

fn log(found: &Result<Option<Change>, String>) {
    match found {
        Ok(Some(change)) if change.to.rules > Rules::NEWEST => tracing::error!(
            "approves no change, since this release lacks version {} of the rules: install one that has it",
            change.to.rules
        ),
        Ok(Some(change)) => tracing::info!(change = %change.id(), "its operator has approved a change"),
        Ok(None) => tracing::info!("approves no change"),
        Err(error) => tracing::error!("approves no change, since {error}: run `tessel upgrade withdraw`"),
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{Header, fixture};

    use super::*;

    #[test]
    fn b2012_an_approval_outlives_the_end_of_an_epoch_and_not_a_change_that_leaves_the_parameters() {
        let folder = tempfile::tempdir().unwrap();
        let (file, from) =
            (ApprovalFile(folder.path().join("approval")), Parameters::DEFAULT.with_epoch_slots(10));
        let chain = Chain::new(fixture::genesis_with(4, from)).unwrap();
        let to = from.with_epoch_slots(20);
        let change = Change { from, to, earliest: Slot(0), deadline: None, share: None };
        file.write(change, &chain).unwrap();
        let first_beat = chain.closing_slot().unwrap().0 * chain.beats_per_slot();
        for (beat, held) in [(first_beat, Some(change)), (first_beat - 1, None)] {
            let header = Header { beat: tessel_protocol::Beat(beat), ..fixture::header(&chain, None, 1) };
            assert_eq!(file.read(&fixture::changed(&chain, header, from)).unwrap(), held);
        }
    }
}
