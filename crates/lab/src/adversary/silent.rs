//! Says nothing.

use tessel_consensus::Signal;
use tessel_lanes::Message as Lane;
use tessel_replica::{Message, Output};

use super::{Hand, Tactic, sent};

pub struct Silent {
    asks: bool,
}

impl Silent {
    pub const WHOLLY: Self = Self { asks: false };
    /// Helps nobody, but still asks for what it needs in order to follow the chain, to guess the honest timers, and to keep its turns.
    /// In the lanes it offers to pack and to relay, says that it has packed each parcel, and swallows them all.
    pub const BUT_ASKING: Self = Self { asks: true };
}

impl Tactic for Silent {
    fn alter(&mut self, _hand: &mut Hand, output: Output) -> Option<Output> {
        sent(&output).is_none_or(|message| self.asks && is_question(message)).then_some(output)
    }
}

fn is_question(message: &Message) -> bool {
    matches!(
        message,
        Message::Lane(Lane::Hello(_) | Lane::Welcome(_) | Lane::Taken { .. } | Lane::Want { .. })
            | Message::Ask(_)
            | Message::Signal { signal: Signal::Ping(_) | Signal::Ready { .. }, .. }
    )
}
