//! E3, E4: ending an epoch.
//!
//! The anchor stops at the closing block, and the handover goes to the disk in the same batch. Once that is synced, the
//! trailing blocks and the old certificates leave memory. The root may be epochs behind: final blocks stay in the tree.

use std::sync::Arc;

use tessel_protocol::{Certificate, Chain, Checkpoint, FinalityProof, Handover, Header, Role, Vote};

use super::disk::Synced;
use super::{Blocks, Certificates, Place};
use crate::interface::{Fault, Step};

/// How far the epoch's end has come.
#[derive(Default)]
pub(super) enum Ending {
    #[default]
    Open,
    /// Its handover is on its way to the disk. A certificate that followed it there would count as the next epoch's.
    Writing(Chain),
    Synced(Chain),
    /// A quorum has closed it on terms that these rules would not have.
    Unknown,
}

impl Blocks {
    pub(super) fn is_open(&self) -> bool {
        matches!(self.ending, Ending::Open)
    }

    /// The handover that a finalize certificate for this justified block completes, if it closes the epoch or trails.
    pub(super) fn handover_by(&self, chain: &Chain, tip: Checkpoint) -> Option<Handover> {
        let ending =
            self.ancestry(tip).take_while(|it| it.place < Place::Final && it.header.role() != Role::Plain {});
        let mut headers = Vec::from_iter(ending.map(|block| Header::clone(&block.header)));
        let header = headers.pop()?;
        headers.reverse();
        let certificate = Certificate::clone(self.certificates.get(&Vote::Finalize { target: tip })?);
        let finality = FinalityProof { header, descendants: headers.into(), certificate };
        Some(Handover { finality, terms: chain.next_terms() })
    }

    /// Anchors the closing block and writes the handover, unless its terms are not those of this node's rules.
    pub(super) fn close(&mut self, chain: &Chain, handover: Handover) {
        let Some(next) = chain.closing_slot().and_then(|_| chain.after(&handover).ok()) else {
            return self.ending = Ending::Unknown;
        };
        self.anchor_up_to(next.origin());
        self.disk.batch_then(Synced::Handover).handover(Arc::new(handover));
        self.ending = Ending::Writing(next);
    }

    pub(super) fn on_handover_synced(&mut self) {
        self.ending = match std::mem::take(&mut self.ending) {
            Ending::Writing(next) => Ending::Synced(next),
            other => other,
        };
    }

    /// The chain in the next epoch, once it is time to [enter](Self::enter_epoch) that.
    pub fn next_epoch(&self) -> Result<Option<Chain>, Fault> {
        match &self.ending {
            _ if self.is_halted => Ok(None),
            Ending::Open | Ending::Writing(_) => Ok(None),
            Ending::Synced(next) => Ok(Some(next.clone())),
            Ending::Unknown => Err(Fault::Outdated(self.store.epoch())),
        }
    }

    pub fn enter_epoch(&mut self, chain: &Chain) -> Step {
        let left = self.iter().filter(|block| block.place < Place::Final).map(|block| block.checkpoint);
        left.collect::<Vec<_>>().into_iter().for_each(|checkpoint| self.tree.remove(checkpoint));
        self.stored.retain(|block| *block <= chain.origin());
        self.kept.retain(|block| *block <= chain.origin());
        (self.store, self.ending) = (self.store.in_epoch(chain.epoch().number), Ending::Open);
        self.certificates = Certificates::load_in(chain, self.store.clone(), chain.origin().round)?;
        Ok(())
    }
}
