//! The sender's end of mending a stream of transfers. [`gaps`](super::gaps) is the leader's.
//!
//! A node numbers the datagrams that it sends to each leader, and keeps them in case they are asked for. All of a busy
//! wallet's later transfers wait behind a lost one, and a far leader cuts its block before it could ask. So a busy node
//! that has lately lost datagrams *echoes* each one a little later. While nothing is lost, nothing is sent twice.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tessel_ledger::Forward;
use tessel_protocol::{Interval, Time, ValidatorId};

use crate::context::Context;
use crate::interface::Recipients;
use crate::message::Message;

/// So many datagrams are kept to be sent again, for so long.
const MOST_KEPT: usize = 2_048;
const KEPT_FOR: Interval = Interval::from_millis(1_000);
/// How often one is sent again at most, its echo included.
const MOST_COPIES: u8 = 2;
/// A leader may ask for this part of what it is sent, and so many more. One that lacks more is swamped, or lies, and
/// copies would only add to the load.
const ASKED_PART: u32 = 4;
const MOST_ASKED_AHEAD: u32 = 64;
/// A node that keeps fewer echoes only for wallets that use several nodes. One that keeps all it can may cause the loss.
const BUSY_WITH_KEPT: usize = 32;
/// Losses come in bursts, which an echo must outlast.
const ECHO_MS: u64 = 25;
/// For how long after a loss. A quiet node sees few, however lossy its links are.
const BUSY_ECHOING_SLOTS: u32 = 2;
const QUIET_ECHOING_SLOTS: u32 = 16;

type Number = (ValidatorId, u32);

struct Kept {
    message: Arc<Message>,
    copies: u8,
    was_asked_for: bool,
}

#[derive(Default)]
struct Stream {
    next: u32,
    /// So many more datagrams would make up for the requests that were answered.
    owed: u32,
}

#[derive(Default)]
pub(super) struct Serials {
    streams: BTreeMap<ValidatorId, Stream>,
    kept: BTreeMap<Number, Kept>,
    /// Each with when it was first sent.
    by_age: VecDeque<(Time, Number)>,
    unechoed: VecDeque<(Time, Number)>,
    /// Who last asked twice for a datagram, and when. One that was only overtaken is asked for once.
    last_loser: Option<(ValidatorId, Time)>,
    /// When another leader did before that. One alone may be swamped, or lying.
    lost: Option<Time>,
}

impl Serials {
    pub fn send(&mut self, cx: &mut Context, Forward { to, batch, offers, is_scattered }: Forward) {
        let Stream { next, owed } = self.streams.entry(to).or_default();
        *owed = owed.saturating_sub(1);
        let is_swamped = *owed > ASKED_PART * MOST_ASKED_AHEAD * 3 / 4;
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
            let kept = Kept { message: Arc::clone(&message), copies: 0, was_asked_for: false };
            self.kept.insert((to, serial), kept);
            self.by_age.push_back((cx.now, (to, serial)));
            // A second 0 would look like a restart.
            if self.is_echoing(cx, is_scattered) && !is_swamped && serial > 0 {
                self.unechoed.push_back((cx.now, (to, serial)));
            }
        }
        cx.send(Recipients::One(to), message);
    }

    fn is_echoing(&self, cx: &Context, is_scattered: bool) -> bool {
        let slots = match self.by_age.len() {
            BUSY_WITH_KEPT..MOST_KEPT => BUSY_ECHOING_SLOTS,
            ..BUSY_WITH_KEPT if is_scattered => QUIET_ECHOING_SLOTS,
            _ => 0,
        };
        self.lost.is_some_and(|at| cx.now.distance_to(at) < slots * cx.chain.slot_duration())
    }

    pub fn deadline(&self) -> Option<Time> {
        self.unechoed.front().map(|&(sent, _)| sent + ECHO_MS)
    }

    pub fn echo(&mut self, cx: &mut Context) {
        let now = cx.now;
        while let Some((_, number)) =
            self.unechoed.pop_front_if(|(sent, _)| !(*sent..*sent + ECHO_MS).contains(&now))
        {
            self.kept.get_mut(&number).into_iter().for_each(|kept| kept.send_again(cx, number.0));
        }
    }

    pub fn on_request(&mut self, cx: &mut Context, leader: ValidatorId, first: u32, count: u32) {
        let Stream { owed, .. } = self.streams.entry(leader).or_default();
        for (_, kept) in self.kept.range_mut((leader, first)..(leader, first.saturating_add(count))) {
            if *owed >= ASKED_PART * MOST_ASKED_AHEAD {
                break;
            }
            *owed += ASKED_PART;
            if std::mem::replace(&mut kept.was_asked_for, true)
                && let Some((other, at)) = self.last_loser.replace((leader, cx.now))
                && other != leader
            {
                self.lost = Some(at);
            }
            kept.send_again(cx, leader);
        }
    }
}

impl Kept {
    fn send_again(&mut self, cx: &mut Context, leader: ValidatorId) {
        if self.copies < MOST_COPIES {
            self.copies += 1;
            cx.send(Recipients::One(leader), Arc::clone(&self.message));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Bench;

    const PEER: ValidatorId = ValidatorId(1);

    fn send(serials: &mut Serials, bench: &mut Bench, count: usize) {
        let forward = Forward { to: PEER, batch: None, offers: Default::default(), is_scattered: false };
        (0..count).for_each(|_| serials.send(&mut bench.cx, forward.clone()));
        bench.effects();
    }

    #[test]
    fn a_datagram_is_sent_again_only_twice_and_only_to_its_leader() {
        let (mut serials, mut bench) = (Serials::default(), Bench::new());
        send(&mut serials, &mut bench, 5);
        let requests =
            [(ValidatorId(2), 0, 5), (PEER, 1, 2), (PEER, 0, u32::MAX), (PEER, 0, 5), (PEER, 0, 5)];
        let sent = requests.map(|(by, first, count)| {
            serials.on_request(&mut bench.cx, by, first, count);
            bench.effects().sent().len()
        });
        assert_eq!(sent, [0, 2, 5, 3, 0]);
    }

    #[test]
    fn a_swamped_leader_is_sent_few_copies_and_no_echo() {
        let (mut serials, mut bench) = (Serials::default(), Bench::new());
        let copies = [1_000, 40, 40].map(|count| {
            send(&mut serials, &mut bench, count);
            let last = serials.streams[&PEER].next - 1;
            for (first, count) in [(last, 1), (last, 1), (last + 1 - count as u32, 1_000)] {
                serials.on_request(&mut bench.cx, PEER, first, count);
            }
            bench.effects().sent().len()
        });
        assert_eq!((copies, serials.deadline()), ([64, 10, 10], None));
    }

    #[test]
    fn only_a_busy_node_echoes_and_only_for_a_while_after_two_leaders_have_lost_something() {
        for (loser, requests, slot, count, echoes) in
            [(2, 2, 1, 100, 69), (1, 2, 1, 100, 0), (2, 1, 1, 100, 0), (2, 2, 1, 20, 0), (2, 2, 2, 100, 0)]
        {
            let (mut serials, mut bench) = (Serials::default(), Bench::new());
            bench.at(0, 0);
            send(&mut serials, &mut bench, 1);
            serials.last_loser = Some((ValidatorId(loser), bench.cx.now));
            (0..requests).for_each(|_| serials.on_request(&mut bench.cx, PEER, 0, 1));
            bench.at(slot, 0);
            send(&mut serials, &mut bench, count);
            bench.at(slot, ECHO_MS);
            serials.echo(&mut bench.cx);
            assert_eq!((bench.effects().sent().len(), serials.deadline()), (echoes, None));
        }
    }
}
