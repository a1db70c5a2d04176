//! Handovers beyond this node's epoch, which it verifies by signatures alone.
//!
//! They lead to a fork in a later epoch, when the peers that could lead the node there have all halted. They also show
//! that a fork in an earlier one is spent, before the node has caught up that far.

use std::sync::Arc;

use tessel_protocol::{Chain, Evidence, Handover, Offence, ProofError, Verified};
use tessel_store::Store;

/// Verified handovers that lead from the genesis through a node's epoch.
#[derive(Debug, Clone)]
pub struct Way {
    pub(crate) handovers: Vec<Arc<Handover>>,
    /// After the last of them.
    furthest: Chain,
}

impl Way {
    /// As far as the node knows the way, which may be beyond its own epoch.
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

    /// Whether it goes through the chain's epoch, or ends there.
    pub fn passes(&self, chain: &Chain) -> bool {
        let epoch = chain.epoch().id();
        self.furthest.in_epoch(epoch.number).is_some_and(|it| it.epoch().id() == epoch)
    }

    /// The epoch that the two close differently, if that fork is spent on either. No signature then tells which is true.
    pub fn second_past(&self, other: &Self) -> Option<u32> {
        let mut pairs = (0..).zip(self.handovers.iter().zip(&other.handovers));
        let (epoch, (ours, theirs)) = pairs.find(|(_, (a, b))| a.finality.header != b.finality.header)?;
        let culprits = ours.finality.certificate.signers.intersection(&theirs.finality.certificate.signers);
        [self, other].iter().any(|way| way.furthest.is_spent(epoch, &culprits)).then_some(epoch)
    }

    /// The evidence, with its handovers, if the offence is a fork that is not spent, and `own` is on the way there.
    pub(crate) fn proof(
        self,
        own: &Chain,
        epoch: u32,
        offence: &Verified<Offence>,
    ) -> Option<(Arc<Evidence>, Vec<Arc<Handover>>)> {
        let is_on_the_way = own.epoch().number < epoch && self.passes(own);
        let evidence = Evidence::of(Offence::clone(offence), &self.furthest.in_epoch(epoch)?);
        (is_on_the_way && evidence.halts(&self.furthest)).then(|| (evidence.into(), self.handovers))
    }
}
