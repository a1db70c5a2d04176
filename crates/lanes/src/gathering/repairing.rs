//! P6: asking for the shards that have not come.
//!
//! A shard that misses its relay is lost to a whole group, so neighbours seldom help. A validator asks peers at random
//! from among the last certificate's signers, which shares the work evenly among those that are up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use tessel_protocol::{Time, ValidatorId};

use super::naming::fetching;
use super::{Gathering, Place, Stage};
use crate::bounds::{Allowance, Pace};
use crate::context::Context;
use crate::message::Message;
use crate::shard::{BatchId, MOST_BATCH_BYTES, Shard};

/// A batch is asked for so long after it was first heard of, or after a leader cited it. It may be just behind its outline.
const FIRST_WAIT: Duration = Duration::from_millis(80);
const CITED_WAIT: Duration = Duration::from_millis(20);
/// The wait for an answer grows by so much with each try.
const TRY_WAIT: Duration = Duration::from_millis(120);
const MOST_TRIES: u32 = 6;
/// One outline has so many batches asked for, of which it alone has told of the second. A validator that lacks more does
/// better to fetch the body.
const MOST_CITED: usize = 512;
const MOST_UNHEARD_OF: usize = 48;
/// Batches that no block waits for are asked for within this part of their lane's quota, so that repair cannot feed an overload.
const REPAIRED_PART: usize = 4;
/// About so many validators ask the one who is sure to have a batch, in each try.
const SOURCES_ASKERS: usize = 24;
/// What a peer may be sent again: the first, and an even share of the second.
const ANSWERED_BYTES_S: usize = 32_000;
const SHARED_BYTES_S: usize = 16_000_000;
/// What all of them together may, which leaves most of an uplink to the lanes themselves.
const ALL_ANSWERS: Pace = Pace { per_second: 4_000_000, burst: 2_000_000 };
/// What a peer is sent even when others have used that up.
const ASSURED: Pace = Pace { per_second: 4_000, burst: 32_000 };

pub(super) struct Wait {
    due: Time,
    tries: u32,
    /// Who has cited it.
    leader: Option<ValidatorId>,
}

impl Wait {
    pub fn begin(cx: &Context, repairs: &mut Repairs, id: BatchId) -> Self {
        repairs.dues.insert((cx.now + FIRST_WAIT, id));
        Self { due: cx.now + FIRST_WAIT, tries: 0, leader: None }
    }

    pub fn is_cited(&self) -> bool {
        self.leader.is_some()
    }

    /// Whether it is cited, and has half of its tries left. The others may have been spent before the batch existed.
    pub fn is_fresh(&self) -> bool {
        self.is_cited() && self.tries <= MOST_TRIES / 2
    }
}

#[derive(Default)]
pub(super) struct Repairs {
    dues: BTreeSet<(Time, BatchId)>,
    /// Each peer's allowance, and what is assured of it.
    answered: BTreeMap<ValidatorId, [Allowance; 2]>,
    all_answered: Allowance,
    /// The fetches that each peer's names have started (L18).
    pub named: BTreeMap<ValidatorId, Allowance>,
}

fn answering(cx: &Context) -> Pace {
    let per_second = ANSWERED_BYTES_S + SHARED_BYTES_S / cx.view.chain.size();
    Pace { per_second, burst: 2 * per_second }
}

impl Repairs {
    pub fn deadline(&self) -> Option<Time> {
        self.dues.first().map(|&(due, _)| due)
    }

    pub fn forget(&mut self, id: BatchId, stage: Stage) {
        if let Stage::Gathering(wait) = stage {
            self.dues.remove(&(wait.due, id));
        }
    }

    fn set(&mut self, id: BatchId, wait: &mut Wait, due: Time) {
        self.dues.remove(&(std::mem::replace(&mut wait.due, due), id));
        self.dues.insert((due, id));
    }

    pub fn on_final(&mut self, cx: &Context) {
        let is_used = |(it, pace): (&Allowance, Pace)| it.left(pace, cx.now) < pace.burst;
        self.answered.retain(|_, both| both.iter().zip([answering(cx), ASSURED]).any(is_used));
        self.named.retain(|_, it| is_used((it, fetching(cx))));
    }

    /// Charges the peer for this shard, and says whether it may be sent.
    pub fn may_answer(&mut self, cx: &Context, to: ValidatorId, shard: &Shard) -> bool {
        let cost = shard.piece.len().max(256);
        let [own, assured] = self.answered.entry(to).or_default();
        own.try_spend(cost, answering(cx), cx.now)
            && (self.all_answered.try_spend(cost, ALL_ANSWERS, cx.now)
                || assured.try_spend(cost, ASSURED, cx.now))
    }
}

fn held(place: &Place) -> u32 {
    place.shards.iter().fold(0, |bits, shard| bits | 1 << shard.index)
}

impl Gathering {
    /// A leader has cited these. Says whether their lanes' keys are all known.
    pub fn want(&mut self, cx: &Context, batches: &[BatchId], leader: ValidatorId, is_next: bool) -> bool {
        if is_next {
            self.checks.hurry(batches);
        }
        let (mut are_known, mut unheard_of) = (true, 0);
        for &id in batches.iter().filter(|id| cx.packers.near.contains(&id.packer)).take(MOST_CITED) {
            if self.lanes.get_mut(&id.packer).and_then(|lane| lane.run(id.run)).is_none() {
                are_known = false;
                continue;
            }
            let is_unheard_of = !self.places.contains_key(&id);
            unheard_of += usize::from(is_unheard_of);
            if is_unheard_of && unheard_of > MOST_UNHEARD_OF {
                continue;
            }
            let begin =
                || Place::new(cx, cx.view.head, Stage::Gathering(Wait::begin(cx, &mut self.repairs, id)));
            if let Stage::Gathering(wait) = &mut self.places.entry(id).or_insert_with(begin).stage {
                (wait.leader, wait.tries) = (Some(leader), 0);
                self.repairs.set(id, wait, cx.now + CITED_WAIT);
            }
        }
        are_known
    }

    pub(super) fn repair(&mut self, cx: &mut Context) {
        while let Some(&(_, id)) = self.repairs.dues.first().filter(|(due, _)| *due <= cx.now) {
            self.repairs.dues.pop_first();
            let Some((place, lane)) = self.places.get_mut(&id).zip(self.lanes.get_mut(&id.packer)) else {
                continue;
            };
            let (held, bytes) = (held(place), place.bytes());
            let lacking = bytes.saturating_sub(place.shards.iter().map(|shard| shard.piece.len()).sum());
            let Stage::Gathering(wait) = &mut place.stage else { continue };
            wait.tries += 1;
            if wait.tries < MOST_TRIES {
                self.repairs.set(id, wait, cx.now + wait.tries * TRY_WAIT);
            }
            let per_second = cx.bounds.lane_bytes_s / REPAIRED_PART;
            let pace = Pace { per_second, burst: per_second.max(MOST_BATCH_BYTES) };
            let cost = if bytes == 0 { MOST_BATCH_BYTES / 4 } else { lacking };
            if wait.is_cited() || (!cx.view.is_behind && lane.repaired.try_spend(cost, pace, cx.now)) {
                let source = wait.leader.filter(|_| wait.tries % 2 == 0).unwrap_or(id.packer);
                let asks_source = cx.rng.random_range(0..cx.view.chain.size()) < SOURCES_ASKERS;
                let count = 1 + usize::from(wait.is_cited() || wait.tries > 1);
                let mut asked = Vec::from_iter(asks_source.then_some(source));
                asked.extend((asked.len()..count).filter_map(|_| some_voter(cx)));
                // The packer may have left this validator out, and not its neighbours.
                let others = self.lanes.iter().filter(|(packer, _)| wait.is_cited() && **packer != id.packer);
                let group = others.filter_map(|(_, lane)| lane.group.as_ref()).choose(&mut cx.rng);
                let neighbour = group.and_then(|group| group.iter().choose(&mut cx.rng));
                asked.extend(neighbour.filter(|&it| cx.view.chain.members().contains(it)));
                asked.sort_unstable();
                asked.dedup();
                cx.send_to_all(asked.into_iter(), Message::Want { id, held });
            }
        }
    }

    pub fn answer(&mut self, cx: &mut Context, to: ValidatorId, id: BatchId, held: u32) {
        let Some(shards) = self.places.get(&id).map(|place| &place.shards).filter(|it| !it.is_empty()) else {
            return;
        };
        let short = shards[0].label.needed().saturating_sub(held.count_ones() as usize);
        for shard in shards.iter().filter(|shard| held >> shard.index & 1 == 0).take(short) {
            if self.repairs.may_answer(cx, to, shard) {
                tessel_ledger::dbg::add("repair", 1); cx.send(to, Message::Repair(shard.clone()));
            }
        }
    }
}

/// Any other validator, and nearly always one that has lately voted.
fn some_voter(cx: &mut Context) -> Option<ValidatorId> {
    let (numbers, voters) = (cx.view.chain.members().numbers(), cx.view.voters.as_ref());
    let drawn =
        (0..6).map(|_| numbers[cx.rng.random_range(0..numbers.len())]).filter(|&peer| peer != cx.view.me);
    drawn.max_by_key(|&peer| voters.is_some_and(|voters| voters.contains(peer)))
}
