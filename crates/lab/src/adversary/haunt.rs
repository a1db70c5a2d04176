//! Signs a fork of every epoch with all colluders' keys, and shows it to everyone as soon as they have left and it is spent (E13).

use std::collections::BTreeMap;

use tessel_protocol::{EpochId, Offence, Time, Vote};
use tessel_replica::Message;

use super::{Hand, Tactic};

#[derive(Default)]
pub struct Haunt {
    forks: BTreeMap<u32, (EpochId, Offence)>,
}

impl Tactic for Haunt {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let epoch = hand.chain.epoch().id();
        self.forks.entry(epoch.number).or_insert_with(|| {
            let [first, second] = [(); 2].map(|()| {
                let target = hand.invent(hand.chain.origin().round + 1);
                hand.certify(Vote::Finalize { target }, &BTreeMap::new())
            });
            (epoch, Offence::votes(first, second))
        });
        for (epoch, fork) in self.forks.values() {
            let is_fork = hand.chain.in_epoch(epoch.number).is_some_and(|then| fork.is_fork(&then));
            if is_fork && !fork.halts(epoch.number, &hand.chain) {
                hand.send_in(*epoch, Message::Offence(fork.clone()));
            }
        }
        hand.now + hand.chain.slot_ms()
    }
}
