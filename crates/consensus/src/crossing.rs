//! E5: upon an epoch's origin being younger than this run, sign at once.
//!
//! Each epoch has a life of the rules of its own, in which the origin is what the genesis is to the first: justified, final
//! and held. That life begins as a start does, by L12, unless its caller can show that no earlier run has signed over the origin.

use std::sync::Arc;

use tessel_protocol::{Chain, Marks, Round, Time};

use crate::{Consensus, Highest};

impl Consensus {
    /// The rules in the next epoch. They keep what is known of the links, and nothing that was signed or counted.
    pub fn next_epoch(&mut self, chain: Arc<Chain>, clock: Time, highest: Highest) {
        let now = self.now + clock.since(self.clock);
        let old = std::mem::replace(self, Self::new(chain, self.me, now, highest));
        (self.strikes, self.wary_until, self.clock) = (old.strikes, old.wary_until, clock);
        (self.measure, self.hurry) = (old.measure, old.hurry);
        // A leader that crosses has blank marks, and leads the rounds that it had declined.
        self.measure.forget_declined();
        // Another set has other leaders in the coming rounds, and a hub may have left.
        if self.chain.members() == old.chain.members() {
            (self.hubs, self.deputies) = (old.hubs, old.deputies.unappointed());
        } else {
            self.measure.forget_leaders();
        }
    }

    pub(crate) fn cross(&mut self, origin: Round) {
        if !self.may_sign() {
            self.start.waive(Marks::default(), origin);
            self.poll_at_once();
        }
    }
}
