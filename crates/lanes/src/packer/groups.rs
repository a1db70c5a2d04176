//! P4: sorting validators into groups that are near each other, so that a shard crosses an ocean once.
//!
//! Two validators are near if their round trips to the packers are alike. All of it is their own word. A liar can so join
//! any group, and be as bad a relay there as it could be at home.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use tessel_network::transport::Mtu;
use tessel_protocol::{Signers, Time, ValidatorId};

use crate::bounds::{Allowance, Pace};
use crate::context::Context;
use crate::message::Hello;
use crate::shard::MOST_SHARDS;

/// The most by which neighbours' round trips differ, on average.
const NEAR_MS: u32 = 22;
const MOST_CENTRES: usize = 48;
const MOST_REGIONS: usize = 8;
/// A region needs so many validators, and this part of all. The others join the nearest.
const LEAST_MEMBERS: usize = 4;
const LEAST_PART: usize = 40;
/// A relay takes 12 ms to serve so many, at 200 Mbit/s.
const MOST_MEMBERS: usize = 250;
/// Groups are split by number, so some are larger. No relay serves more than this.
pub(crate) const LARGEST_GROUP: usize = 2 * MOST_MEMBERS;
/// A validator is served for so many periods after its last greeting, and relays for one.
const SERVED_PERIODS: u32 = 4;
/// So many of its greetings are answered in a period, or at once. An honest one sends under six.
const MOST_GREETINGS: usize = 8;
/// It relays unless its lag is over the first of these, and so many times its group's median. But two thirds
/// always do, since liars would claim the least.
const EASY_LAG_MS: u16 = 2;
const LAG_FACTOR: u16 = 3;
const LEAST_LOSS: f32 = 0.02;
const MOST_LOSS: f32 = 0.4;

/// So many shards more than are needed leave about one batch in 200 short.
pub(crate) fn spare_shards(needed: usize, loss: f32) -> usize {
    let (loss, count) = (loss.clamp(LEAST_LOSS, MOST_LOSS), needed as f32);
    let spare = (count * loss + 2.5 * (count * loss * (1.0 - loss)).sqrt()) / (1.0 - loss);
    (spare.ceil() as usize).min(MOST_SHARDS - needed)
}

struct Heard {
    at: Time,
    hello: Hello,
    group: Option<usize>,
    greetings: Allowance,
}

pub(super) struct Group {
    pub members: Signers,
    /// In the order of their turns. With none, the packer serves the members itself.
    relays: Vec<ValidatorId>,
    next: usize,
    pub loss: f32,
}

impl Group {
    pub fn next_relay(&mut self) -> Option<ValidatorId> {
        self.next += 1;
        self.relays.get(self.next.checked_rem(self.relays.len())?).copied()
    }
}

#[derive(Default)]
pub(super) struct Groups {
    heard: BTreeMap<ValidatorId, Heard>,
    pub all: Vec<Group>,
    /// What over two thirds say that their paths take. Liars can make shards narrow, but not wider than a third can pass on.
    pub mtu: Mtu,
}

/// A validator's round trip to each packer in turn, where it knows one.
type Place = Vec<Option<u16>>;

fn distance(one: &Place, other: &Place) -> Option<u32> {
    let differences =
        one.iter().zip(other).filter_map(|(one, other)| Some(u32::from(one.as_ref()?.abs_diff((*other)?))));
    let (sum, count) = differences.fold((0, 0), |(sum, count), difference| (sum + difference, count + 1));
    sum.checked_div(count)
}

impl Groups {
    /// Says whether the greeting is worth an answer.
    pub fn on_hello(&mut self, cx: &Context, from: ValidatorId, hello: Hello) -> bool {
        let (group, mut greetings) =
            self.heard.get(&from).map(|it| (it.group, it.greetings)).unwrap_or_default();
        // A greeting counts as a period, in microseconds.
        let each = cx.bounds.period.as_micros() as usize;
        let pace = Pace { per_second: MOST_GREETINGS * 1_000_000, burst: MOST_GREETINGS * each };
        let is_due = greetings.try_spend(each, pace, cx.now);
        self.heard.insert(from, Heard { at: cx.now, hello, group, greetings });
        is_due
    }

    pub fn group_of(&self, validator: ValidatorId) -> Option<&Group> {
        self.all.get(self.heard.get(&validator)?.group?)
    }

    /// How many are served, with the packer.
    pub fn served(&self) -> usize {
        1 + self.all.iter().map(|group| group.members.count()).sum::<usize>()
    }

    pub fn most_loss(&self) -> f32 {
        self.all.iter().map(|group| group.loss).fold(0.0, f32::max)
    }

    /// Sorts them anew, and returns the groups that are not as before.
    pub fn regroup(&mut self, cx: &mut Context) -> Vec<Signers> {
        let (me, members) = (cx.view.me, cx.view.chain.members().clone());
        let is_recent = |heard: &Heard| cx.now <= heard.at + SERVED_PERIODS * cx.bounds.period;
        self.heard.retain(|&peer, heard| peer != me && members.contains(peer) && is_recent(heard));
        // A packer that serves everyone itself needs its uplink more, and short shards let it spare fewer bytes.
        let mtus = self.heard.values().filter(|_| cx.bounds.is_relayed).map(|heard| heard.hello.mtu);
        self.mtu = Mtu::of_most(mtus, cx.view.chain.size());
        let groups = match cx.bounds.is_relayed {
            true => self.regions(cx),
            false => cx.view.chain.validators().filter(|&peer| peer != me).map(|peer| vec![peer]).collect(),
        };
        let group = |peers: &Vec<ValidatorId>| Group {
            members: members.set_of(peers.iter().copied()),
            relays: if cx.bounds.is_relayed { self.relays_among(cx, peers) } else { Vec::new() },
            next: 0,
            loss: self.loss_among(cx, peers),
        };
        let all = groups.iter().map(group).collect();
        let before = std::mem::replace(&mut self.all, all);
        for (index, peers) in groups.iter().enumerate() {
            peers.iter().for_each(|peer| _ = self.heard.get_mut(peer).map(|heard| heard.group = Some(index)));
        }
        let is_new =
            |members: &&Signers| cx.bounds.is_relayed && before.iter().all(|it| it.members != **members);
        self.all.iter().map(|group| &group.members).filter(is_new).cloned().collect()
    }

    /// The median of their latest reports, which a third of them cannot move far.
    fn loss_among(&self, cx: &Context, peers: &[ValidatorId]) -> f32 {
        let fresh = peers
            .iter()
            .filter_map(|peer| self.heard.get(peer))
            .filter(|it| cx.now <= it.at + cx.bounds.period);
        let mut losses = Vec::from_iter(fresh.map(|it| it.hello.loss));
        losses.sort_unstable();
        losses.get(losses.len() / 2).map_or(0.0, |&loss| f32::from(loss) / 256.0)
    }

    fn relays_among(&self, cx: &mut Context, peers: &[ValidatorId]) -> Vec<ValidatorId> {
        let lag = |peer: &ValidatorId| {
            let Heard { at, hello, .. } = &self.heard[peer];
            let is_fit = cx.now <= *at + cx.bounds.period * 9 / 8 && !hello.round_trips.is_empty();
            if is_fit { hello.lag_ms } else { u16::MAX }
        };
        let mut lags = Vec::from_iter(peers.iter().map(lag).filter(|&lag| lag < u16::MAX));
        lags.sort_unstable();
        let most = lags.get(lags.len() / 2).map(|median| {
            median.saturating_mul(LAG_FACTOR).clamp(EASY_LAG_MS, u16::MAX - 1).max(lags[lags.len() * 2 / 3])
        });
        let mut relays =
            Vec::from_iter(peers.iter().copied().filter(|peer| lag(peer) <= most.unwrap_or(u16::MAX)));
        relays.shuffle(&mut cx.rng);
        relays
    }

    fn regions(&self, cx: &Context) -> Vec<Vec<ValidatorId>> {
        let place = |Heard { hello, .. }: &Heard| -> Place {
            let to = |packer| hello.round_trips.iter().find(|(other, _)| other == packer).map(|&(_, ms)| ms);
            cx.packers.near.iter().map(to).collect()
        };
        let places = Vec::from_iter(self.heard.iter().map(|(&peer, heard)| (peer, place(heard))));
        let known = |place: &Place| place.iter().flatten().count();
        let most_known = places.iter().map(|(_, place)| known(place)).max().unwrap_or(0);

        let mut centres = Vec::<(&Place, usize)>::new();
        for (_, place) in places.iter().filter(|(_, place)| 2 * known(place) > most_known) {
            let is_full = centres.len() == MOST_CENTRES;
            match centres
                .iter_mut()
                .find(|(centre, _)| distance(centre, place).is_some_and(|ms| ms <= NEAR_MS))
            {
                Some((_, count)) => *count += 1,
                None if is_full => {}
                None => centres.push((place, 1)),
            }
        }
        centres.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        let least = LEAST_MEMBERS.max(places.len() / LEAST_PART);
        centres.truncate(
            centres.iter().take_while(|&&(_, count)| count >= least).count().clamp(1, MOST_REGIONS),
        );

        let mut regions = vec![Vec::new(); centres.len().max(1)];
        for (peer, place) in &places {
            let nearest =
                (0..centres.len()).min_by_key(|&it| distance(centres[it].0, place).unwrap_or(u32::MAX));
            regions[nearest.unwrap_or(0)].push(*peer);
        }
        let split = |region: &Vec<ValidatorId>| {
            let parts = region.len().div_ceil(MOST_MEMBERS);
            // By number and not by place in the list, so that one who comes or goes moves nobody else.
            let part =
                |part| Vec::from_iter(region.iter().copied().filter(|peer| peer.index() % parts == part));
            let parts = Vec::from_iter((0..parts).map(part));
            parts.into_iter().flat_map(|part| Vec::from_iter(part.chunks(LARGEST_GROUP).map(<[_]>::to_vec)))
        };
        regions.iter().flat_map(split).collect()
    }
}
