//! A fork in an epoch that this node has not reached.
//!
//! Its peers may all have halted, so it cannot wait to be led there. The handovers lead there by signatures alone.

use std::sync::Arc;

use tessel_protocol::{Chain, Evidence, Handover, Offence, ProofError, Verified};
use tessel_store::Store;

/// Verified handovers that lead from the genesis through a node's epoch, towards a fork.
#[derive(Debug, Clone)]
pub struct LaterFork {
    handovers: Vec<Arc<Handover>>,
    /// After the last of them.
    furthest: Chain,
}

impl LaterFork {
    /// As far as the node knows the way. One that has lost its store may know it beyond its own epoch.
    pub fn known(store: &Store, chain: &Chain) -> Self {
        let furthest = store.furthest(chain);
        Self {
            handovers: store.handovers_to_show(0).take(furthest.epoch().number as usize).collect(),
            furthest,
        }
    }

    pub fn furthest(&self) -> &Chain {
        &self.furthest
    }

    pub fn follow(mut self, handovers: Vec<Handover>) -> Result<Self, ProofError> {
        for handover in handovers {
            self.furthest = self.furthest.after(&handover)?;
            self.handovers.push(handover.into());
        }
        Ok(self)
    }

    /// The evidence, with its handovers, if the offence is a fork that is not spent, and `own` is on the way there.
    pub(crate) fn proof(
        self,
        own: &Chain,
        epoch: u32,
        offence: &Verified<Offence>,
    ) -> Option<(Arc<Evidence>, Vec<Arc<Handover>>)> {
        let own = own.epoch().id();
        let is_on_the_way = own.number < epoch && self.furthest.in_epoch(own.number)?.epoch().id() == own;
        let evidence = Evidence::of(Offence::clone(offence), &self.furthest.in_epoch(epoch)?);
        (is_on_the_way && evidence.halts(&self.furthest)).then(|| (evidence.into(), self.handovers))
    }
}
