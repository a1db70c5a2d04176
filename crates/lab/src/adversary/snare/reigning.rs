//! An ally's term (L17). Its replica leads, but it sees the lanes late or in part, and it gives its term
//! up just before a run of drawn allies.

use tessel_consensus::Signal;
use tessel_lanes::Message as Lane;
use tessel_protocol::{PERIOD_SLOTS, Round, Time};
use tessel_replica::{Message, Output};

use super::tactics;
use crate::adversary::{Hand, NEVER, Tactic, sent};
use crate::scenario::tactics::Backed;

/// From each of these slots of a period on, a run of so many allies will do. Few periods have one of six.
const RUNS: [(u32, usize); 4] = [(24, 6), (40, 5), (52, 4), (60, 3)];

#[derive(Default)]
pub struct Reign {
    claimed: Round,
}

/// Whether an ally is this round's incumbent, and means to keep its term.
pub(super) fn is_served(hand: &Hand, round: Round) -> bool {
    let Some(tenure) = tactics(hand, round).tenure else { return false };
    let coming = (round.0 + 1..round.next_opening().0).map(Round);
    let run = || coming.clone().take_while(|&it| hand.colludes(hand.drawn(it))).count();
    let slot = hand.slot().0 % PERIOD_SLOTS + u32::from(tenure.hasty_slots);
    let fails = || tenure.times_failure && RUNS.iter().any(|&(from, least)| from <= slot && least <= run());
    hand.replica.incumbent(round).is_some_and(|it| hand.colludes(it)) && !fails()
}

fn takes_part(hand: &Hand) -> bool {
    let Some(tenure) = tactics(hand, hand.round()).tenure else { return false };
    // The replica may have entered a round in this very step.
    let round = hand.replica.status().round;
    let incumbent = || hand.replica.incumbent(round);
    match tenure.backed {
        Backed::Nobody => incumbent() == Some(hand.me) && is_served(hand, round),
        Backed::Allies => is_served(hand, round),
        Backed::All => is_served(hand, round) || incumbent().is_some_and(|it| !hand.colludes(it)),
    }
}

impl Tactic for Reign {
    fn detains(&self, hand: &Hand, message: &Message) -> Option<Time> {
        let Message::Lane(message) = message else { return None };
        let round = hand.round();
        let tenure =
            tactics(hand, round).tenure.filter(|_| hand.replica.incumbent(round) == Some(hand.me))?;
        match message {
            Lane::Named(_) => Some(NEVER),
            Lane::Deal(shard) | Lane::Shard(shard) | Lane::Repair(shard) => {
                let is_censored = shard.label.id.number % 100 < tenure.censored_percent.into();
                // What it asks for is late already.
                let is_dragged = tenure.drag_ms > 0 && !matches!(message, Lane::Repair(_));
                let until = is_dragged.then(|| hand.now + hand.chain.scaled(tenure.drag_ms.into()));
                if is_censored { Some(NEVER) } else { until }
            }
            _ => None,
        }
    }

    /// What it lets out here, the later tactics do not see.
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let is_needed = match sent(&output) {
            Some(Message::Lane(Lane::Deal(shard) | Lane::Shard(shard) | Lane::Repair(shard))) => {
                shard.label.id.packer == hand.me && hand.leader(hand.round()) == hand.me
            }
            Some(Message::Lane(_)) | None => false,
            Some(_) => true,
        };
        if !is_needed || !takes_part(hand) {
            return Some(output);
        }
        hand.emit(output);
        None
    }

    /// Hubs are chosen among the drawn, whoever leads.
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let round = hand.round();
        if std::mem::replace(&mut self.claimed, round) != round
            && hand.drawn(round - 1) == hand.me
            && hand.replica.incumbent(round).is_some()
        {
            let signal = Signal::Call { round: round - 1, quorum_ms: Some(0) };
            hand.send(hand.honest(), Message::Signal { signal, best: None });
        }
        NEVER
    }
}
