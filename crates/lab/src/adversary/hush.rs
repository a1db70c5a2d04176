//! Three colluders who lead in a row have some skip votes forgotten, and then keep those voters from repeating them.
//!
//! The first says that it is starting, so the victims vote early to skip it, and then calls, so the collectors forget.
//! The third seems absent and present by turns. Each turn is a new vote for the last of a run, which puts the repeat off.

use tessel_consensus::Signal;
use tessel_protocol::{Round, Time, ValidatorId};
use tessel_replica::{Message, Output, Request};

use super::{Hand, NEVER, Tactic, sent};

const LOOK_MS: u64 = 5;
/// A call is timely for two hops.
const CALL_MS: u64 = 285;
/// Seven questions in a slot are within the allowance.
const TURN_MS: u64 = 600;

#[derive(Default)]
pub struct Hush {
    round: Round,
    uncalled: Vec<ValidatorId>,
    has_asked: bool,
    turn: u64,
}

fn is_trap(hand: &Hand, round: Round) -> bool {
    let [first, second, third] = [0, 1, 2].map(|ahead| hand.leader(round + ahead));
    [first, second, third].iter().all(|&it| hand.colludes(it))
        && (first != second && second != third && first != third)
}

/// Those nearest to the honest collectors, and enough of them that the rest are no quorum.
fn divide(hand: &Hand, round: Round) -> (Vec<ValidatorId>, Vec<ValidatorId>) {
    let (mut victims, mut collectors) = (hand.honest(), hand.collectors(round));
    collectors.retain(|&it| !hand.colludes(it));
    victims.sort_by_key(|&it| collectors.iter().map(|&to| hand.least_link_ms(it, to)).max());
    let rest = victims.split_off(victims.len() + 2 - hand.chain.quorum());
    (victims, rest)
}

impl Tactic for Hush {
    fn heeds(&self, hand: &mut Hand, message: &Message) -> bool {
        !matches!(message, Message::Signal { signal: Signal::Skip { round, .. }, .. }
            if is_trap(hand, *round) || is_trap(hand, hand.round()))
    }

    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        match sent(&output) {
            None
            | Some(Message::Signal {
                signal: Signal::Certified | Signal::Held(_) | Signal::Admitted(_),
                ..
            }) => Some(output),
            Some(_) => (!is_trap(hand, hand.replica.status().round)).then_some(output),
        }
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        let Some(round) = [hand.round(), hand.round() + 1].into_iter().find(|&it| is_trap(hand, it)) else {
            return NEVER;
        };
        let Some(place) = (0..3).find(|&ahead| hand.leader(round + ahead) == hand.me) else { return NEVER };
        if self.round != round {
            *self = Self { round, uncalled: hand.collectors(round), ..Self::default() };
        }
        let ask = || Message::Ask(Request::Status { nonce: 1 });
        let say = |signal| Message::Signal { signal, best: None };
        let sent = hand.now;
        let pong = || say(Signal::Pong { sent, leads_from: Some(Round(0)) });
        if place == 0 {
            let entered = self
                .uncalled
                .extract_if(.., |&mut it| hand.timers_of(it).is_some_and(|it| it.round >= round));
            let entered = entered.collect();
            hand.send_to_arrive(hand.now + CALL_MS, entered, say(Signal::Call { round, quorum_ms: Some(0) }));
        }
        let turn = hand.now.0 / TURN_MS + 1;
        if hand.round() == round && std::mem::replace(&mut self.turn, turn) != turn {
            let ((victims, rest), start) = (divide(hand, round), Time(turn * TURN_MS));
            let is_first = !std::mem::replace(&mut self.has_asked, true);
            if is_first {
                hand.send(victims.clone(), ask());
            }
            match place {
                0 => {}
                1 => {
                    hand.send_to_arrive(start + 300, victims, ask());
                    [0, 200, 400]
                        .into_iter()
                        .for_each(|ms| hand.send_to_arrive(start + ms, rest.clone(), pong()));
                }
                _ => {
                    if is_first {
                        hand.send_to_arrive(start - 350, victims.clone(), pong());
                    }
                    hand.send_to_arrive(start, victims.clone(), ask());
                    hand.send_to_arrive(start + 250, victims, pong());
                }
            }
        }
        hand.now + LOOK_MS
    }
}
