//! Mending a loss in a stream of transfers, at no cost while nothing is lost.
//!
//! A node numbers the datagrams that it sends to each leader. One that sees a number skipped asks for it at once. That matters
//! most for a busy wallet, all of whose later transfers wait behind a lost one, and its node's next datagram soon shows the gap.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tessel_ledger::Forward;
use tessel_protocol::{Interval, Time, ValidatorId};

use crate::context::Context;
use crate::interface::Recipients;
use crate::message::{Message, Request};

/// So many datagrams are kept to be sent again, for so long.
const MOST_KEPT: usize = 2_048;
const KEPT_FOR: Interval = Interval::from_millis(1_000);
/// A longer gap means that one of the two has restarted.
const LONGEST_GAP: u32 = 1_024;

#[derive(Default)]
pub(super) struct Serials {
    /// The number of the next datagram for each leader, and of the next from each peer.
    to: BTreeMap<ValidatorId, u32>,
    from: BTreeMap<ValidatorId, u32>,
    /// Each is sent again once at most.
    kept: BTreeMap<(ValidatorId, u32), Arc<Message>>,
    by_age: VecDeque<(Time, (ValidatorId, u32))>,
}

impl Serials {
    pub fn send(&mut self, cx: &mut Context, Forward { to, batch, offers }: Forward) {
        let next = self.to.entry(to).or_default();
        let serial = std::mem::replace(next, next.wrapping_add(1));
        let message = Arc::new(Message::Transfers { serial, batch, offers });
        while let Some(&(sent, oldest)) = self.by_age.front()
            && (self.by_age.len() >= MOST_KEPT || cx.now.distance_to(sent) > cx.chain.duration_of(KEPT_FOR))
        {
            self.kept.remove(&oldest);
            self.by_age.pop_front();
        }
        // The pool itself repeats one that is to be acknowledged.
        if batch.is_none() {
            self.kept.insert((to, serial), Arc::clone(&message));
            self.by_age.push_back((cx.now, (to, serial)));
        }
        cx.send(Recipients::One(to), message);
    }

    pub fn on_datagram(&mut self, cx: &mut Context, peer: ValidatorId, serial: u32) {
        let expected = self.from.entry(peer).or_default();
        let is_overtaken = (1..=LONGEST_GAP).contains(&expected.wrapping_sub(serial)) && serial > 0;
        if !is_overtaken {
            let first = std::mem::replace(expected, serial.wrapping_add(1));
            let count = serial.wrapping_sub(first);
            if (1..=LONGEST_GAP).contains(&count) {
                cx.ask(peer, Request::Transfers { first, count });
            }
        }
    }

    pub fn on_request(&mut self, cx: &mut Context, leader: ValidatorId, first: u32, count: u32) {
        let asked = self.kept.range((leader, first)..(leader, first.saturating_add(count)));
        for key in Vec::from_iter(asked.map(|(&key, _)| key)) {
            self.kept.remove(&key).into_iter().for_each(|message| cx.send(Recipients::One(leader), message));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Bench;

    const PEER: ValidatorId = ValidatorId(1);

    #[test]
    fn a_gap_is_asked_for_once_and_a_restart_is_not_taken_for_one() {
        let (mut serials, mut bench) = (Serials::default(), Bench::new());
        for serial in [0, 1, 4, 2, 5, 0, 2, 9_000, 9_001] {
            serials.on_datagram(&mut bench.cx, PEER, serial);
        }
        let effects = bench.effects();
        let asked = effects.sent().into_iter().map(|sent| match sent {
            (&Recipients::One(PEER), &Message::Ask(Request::Transfers { first, count })) => (first, count),
            _ => panic!("{sent:?}"),
        });
        assert_eq!(Vec::from_iter(asked), [(2, 2), (1, 1)]);
    }

    #[test]
    fn a_datagram_is_sent_again_only_once_and_only_to_its_leader() {
        let (mut serials, mut bench) = (Serials::default(), Bench::new());
        let forward = Forward { to: PEER, batch: None, offers: Default::default() };
        (0..5).for_each(|_| serials.send(&mut bench.cx, forward.clone()));
        bench.effects();
        let sent = [(ValidatorId(2), 0, 5), (PEER, 1, 2), (PEER, 0, u32::MAX), (PEER, 0, 5)].map(
            |(by, first, count)| {
                serials.on_request(&mut bench.cx, by, first, count);
                bench.effects().sent().len()
            },
        );
        assert_eq!(sent, [0, 2, 3, 0]);
    }
}
