//! Is ready to lead for some validators and missing for others, so that they differ on who stands in (L14).

use tessel_consensus::Signal;
use tessel_protocol::{Round, ValidatorId};
use tessel_replica::{Message, Output};

use super::snare::tactics;
use super::{Hand, Tactic, sent};
use crate::scenario::tactics::Ready;

pub struct Feign;

impl Tactic for Feign {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let Some(Message::Signal { signal: signal @ (Signal::Ready { .. } | Signal::Pong { .. }), .. }) =
            sent(&output).filter(|_| tactics(hand, hand.round()).ready != Ready::Said)
        else {
            return Some(output);
        };
        for to in hand.recipients(&output) {
            if let Some(signal) = feigned(hand, to, signal.clone()) {
                hand.send(vec![to], Message::Signal { signal, best: None });
            }
        }
        None
    }
}

/// What a validator is told in place of this word of readiness, or this answer to its ping.
pub(super) fn feigned(hand: &Hand, to: ValidatorId, signal: Signal) -> Option<Signal> {
    let ready = tactics(hand, hand.round()).ready;
    let is_spared = matches!(ready, Ready::Split | Ready::Declined) && to.index().is_multiple_of(2);
    match (ready, signal) {
        (_, signal) if ready == Ready::Said || is_spared || hand.colludes(to) => Some(signal),
        (Ready::Declined, Signal::Pong { sent, .. }) => {
            Some(Signal::Pong { sent, leads_from: Some(Round(u32::MAX)) })
        }
        (Ready::Starting, Signal::Pong { sent, .. }) => Some(Signal::Pong { sent, leads_from: None }),
        _ => None,
    }
}
