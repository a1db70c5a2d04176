//! P2: when a client's transfer goes to the lanes, and when it goes again.
//!
//! Each goes once, best first. While the lanes are crowded, a node has only as many on their way as it lately had packed
//! in half a second, so the rest wait here, where a higher fee can pass them. If the nonce before one is at another node,
//! it then goes only within twice its wallet's [`Stride`]. So no node runs far ahead of the others that have the same wallet.
//! But if blocks have room, it is processors that are short, and it waits until it can run.
//!
//! A transfer that was packed goes again once its batch has expired or a block with room has left it out, if it can run or
//! its sender's nonce has moved since. So one behind a gap that is never filled is spread once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use foldhash::{HashMap, HashSet};
use tessel_protocol::{AccountNumber, Chain, SignedTransfer, Time, TransferId, ValidatorId};

use super::credit::Stride;
use super::rank::{Means, Rank, SENDERS_PART, Sender};
use super::{Entry, Key, Pool, is_numbered};
use crate::Refusal;

/// How many may be on their way at any fee. It is also no more than the chain pays in [`PACE_MS`], since lanes that
/// are further apart than that pack a wallet's nonces out of order.
const MOST_CARRIED: usize = 16_384;
const LEAST_CARRIED: usize = 16;
const PACE_MS: u64 = 500;
/// For so long after the lanes were crowded, the pace may only double. All that waits would otherwise go at once, be
/// packed out of order, and fill the lanes with nonces that cannot run.
const WARY_MS: u64 = 4_000;
/// A wallet's nonces go only as far ahead as the chain pays in this and a beat, which is what all lanes may hold (P5).
const FLIGHT_MS: u64 = 1_000;
/// However short its stride, a wallet's nonces may be so far ahead of its account's.
const LEAST_AHEAD: u64 = 4;
/// So many blocks may have been cut before a batch reached their leaders.
const UNAWARE_BLOCKS: u32 = 3;

/// Stands for a transfer until the lanes say that it is packed.
#[derive(Debug, Clone, Copy)]
pub struct Ticket {
    key: Key,
    bid: Option<u64>,
    is_rationed: bool,
}

impl Ticket {
    /// The fee that the pool believes. `None` if it does not expect the transfer to run.
    pub fn bid(&self) -> Option<u64> {
        self.bid
    }

    /// Its wallet has been found early, and this is within its credit. So an honest packer takes it now.
    pub fn is_rationed(&self) -> bool {
        self.is_rationed
    }
}

#[derive(Debug, Clone)]
pub struct Released {
    pub ticket: Ticket,
    pub signed: SignedTransfer,
    /// It has been in a batch before.
    pub is_again: bool,
}

struct Packed {
    key: Key,
    packer: ValidatorId,
    /// The final chain when it was packed, and its sender's nonce there.
    blocks: u32,
    time: Time,
    nonce: u64,
    could_run: bool,
}

impl Packed {
    /// Once so many `blocks` are final, the last of them of this `time`.
    fn is_overdue(&self, blocks: u32, time: Time, chain: &Chain) -> bool {
        self.blocks + UNAWARE_BLOCKS < blocks && self.time + chain.slot_ms() / 2 <= time
    }
}

#[derive(Default)]
pub(super) struct Release {
    /// Each with whether it has been in a batch.
    due: BinaryHeap<Reverse<(Rank, Key, bool)>>,
    doubtful: BinaryHeap<Reverse<(Rank, Key, bool)>>,
    /// How many are on their way, by [`class`].
    carried: BTreeMap<Option<u64>, usize>,
    /// Each sender's first nonce that is neither paid nor on its way, unless that is its account's.
    fronts: HashMap<AccountNumber, u64>,
    strides: HashMap<AccountNumber, Stride>,
    /// When tickets lately came back, and how many.
    pace: VecDeque<(Time, usize)>,
    is_crowded: bool,
    crowded_at: Option<Time>,
    /// Those that are not overdue yet, and then those whose batches have yet to expire. The oldest are first.
    packed: VecDeque<Packed>,
    expiring: VecDeque<Packed>,
    /// Those that wait for their senders' accounts to change from these, or with `None` only for the next block.
    parked: BTreeMap<Key, bool>,
    parked_at: BTreeMap<AccountNumber, Option<Means>>,
    /// A packer has found a transfer of these senders early. They keep within their credit while any of theirs is parked.
    rationed: HashSet<AccountNumber>,
    /// How many blocks have become final, and the time of the last.
    blocks: u32,
    time: Time,
    /// How many had when the last one came that had room for more.
    roomy_blocks: u32,
}

impl Release {
    /// Whether an honest leader would have paid it by now, had it been in a batch. Liars can make the lanes seem
    /// crowded for nothing, but full blocks cost fees.
    fn was_missed(&self, packed: &Packed, account: Means) -> bool {
        let is_next = |nonce| packed.key.nonce == nonce || is_numbered(packed.key.nonce);
        let had_room =
            !self.is_crowded || (is_next(packed.nonce) && packed.blocks + UNAWARE_BLOCKS < self.roomy_blocks);
        had_room && is_next(account.nonce)
    }

    pub fn queue(&mut self, key: Key, entry: &Entry, is_again: bool) {
        if is_again && let Some(front) = self.fronts.get_mut(&{ key.sender }) {
            *front = key.nonce.min(*front);
        }
        match entry.is_due() {
            true => self.due.push(Reverse((entry.rank, key, is_again))),
            false => self.doubtful.push(Reverse((entry.rank, key, is_again))),
        }
    }

    /// The nonce before this one has come, or has gone to the lanes.
    pub fn wake(&mut self, key: Key, entry: &Entry) {
        self.parked.remove(&key).into_iter().for_each(|is_again| self.queue(key, entry, is_again));
    }

    /// Those on their way hold back no higher bid.
    fn has_room(&self, bid: Option<u64>, most: usize) -> bool {
        self.carried.range(class(bid)..).map(|(_, count)| count).sum::<usize>() < most
    }

    fn park(&mut self, key: Key, is_again: bool, account: Means) {
        self.parked.insert(key, is_again);
        self.parked_at.entry(key.sender).or_insert(Some(account));
    }

    fn land(&mut self, bid: Option<u64>) {
        if let Some(count) = self.carried.remove(&class(bid)).filter(|&count| count > 1) {
            self.carried.insert(class(bid), count - 1);
        }
    }

    /// Whether it would lie in a lane for long before the nonces that it waits for are paid.
    fn is_beyond_stride(&mut self, key: Key, sender: &Sender, chain: &Chain) -> bool {
        let (nonce, blocks) = (sender.account.nonce, self.blocks);
        let stride = self.strides.entry(key.sender).or_insert(Stride::new(nonce, blocks));
        let flight = 1.0 + FLIGHT_MS as f32 / chain.beat_duration().as_millis() as f32;
        sender.account.is_beyond(key.nonce, LEAST_AHEAD.max(2 * stride.at(nonce, blocks, flight)))
    }
}

/// A bid's four leading bits, so that there are few classes to add up.
fn class(bid: Option<u64>) -> Option<u64> {
    let dropped = bid?.checked_ilog2().unwrap_or(0).saturating_sub(3);
    Some(bid? >> dropped << dropped)
}

fn bid_of(rank: Rank) -> Option<u64> {
    if let Rank::Due(bid) = rank { Some(bid.fee.0) } else { None }
}

impl Pool {
    /// Forgets what has been released, so that everything goes again. `time` is that of the last final block.
    pub fn release_anew(&mut self, time: Time) {
        self.release = Release { time, ..Release::default() };
        self.entries.iter().for_each(|(&key, entry)| self.release.queue(key, entry, false));
    }

    /// The transfers to hand to the lanes now.
    pub fn release(&mut self, now: Time) -> Vec<Released> {
        let release = &mut self.release;
        while release.pace.pop_front_if(|(at, _)| now.distance_to(*at).as_millis() > PACE_MS.into()).is_some()
        {
        }
        let lately = || release.pace.iter().map(|(_, count)| count).sum::<usize>();
        let is_wary = release.is_crowded
            || release.crowded_at.is_some_and(|at| now.distance_to(at).as_millis() < WARY_MS.into());
        let paid = SENDERS_PART * 1_000 * PACE_MS as usize / self.spacing_us.max(1) as usize;
        let most = match (release.is_crowded, is_wary) {
            (true, _) => lately(),
            (false, true) => 2 * lately(),
            (false, false) => paid,
        };
        self.release_within(
            most.min(paid).clamp(LEAST_CARRIED, MOST_CARRIED),
            self.reach(),
            is_wary,
            usize::MAX,
        )
    }

    /// How far a nonce may be ahead of its account's. One that is further would fill the lanes before those that it
    /// waits for have got into them, and then expire.
    fn reach(&self) -> u64 {
        let ms = FLIGHT_MS + self.chain.beat_duration().as_millis() as u64;
        SENDERS_PART as u64 * 1_000 * ms / self.spacing_us.max(1)
    }

    /// Up to so many transfers for an upstream, whose own pool paces them.
    pub fn release_next(&mut self, count: usize) -> Vec<Released> {
        self.release_within(usize::MAX, u64::MAX, false, count)
    }

    fn release_within(&mut self, most: usize, reach: u64, is_wary: bool, count: usize) -> Vec<Released> {
        let is_short_of_checks = is_wary && self.release.is_crowded && !self.market.is_crowded();
        let (release, mut released) = (&mut self.release, Vec::new());
        while released.len() < count {
            let best = release.due.peek().map(|&Reverse((rank, key, is_again))| {
                // Those on their way may all be waiting for this one.
                let is_awaited = is_again
                    && self.senders.get(&{ key.sender }).is_some_and(|it| it.account.nonce == key.nonce);
                is_awaited || release.has_room(bid_of(rank), most)
            });
            let next = match best {
                Some(false) => None,
                Some(true) => release.due.pop().map(|Reverse((_, key, is_again))| (key, is_again)),
                None if (is_wary && release.is_crowded) || !release.has_room(None, most) => None,
                None => release.doubtful.pop().map(|Reverse((_, key, is_again))| (key, is_again)),
            };
            let Some((key, is_again)) = next else { break };
            let Some((entry, sender)) = self.entries.get(&key).zip(self.senders.get(&{ key.sender })) else {
                continue;
            };
            let front = release.fronts.entry(key.sender).or_default();
            if sender.account.is_beyond(key.nonce, reach)
                || (!entry.earned && release.rationed.contains(&{ key.sender }))
            {
                release.park(key, is_again, sender.account);
                continue;
            } else if is_numbered(key.nonce) {
                // Nothing waits for it, and it waits for nothing.
            } else if key.nonce <= sender.account.nonce.max(*front) {
                let next = key.nonce.saturating_add(1);
                *front = next.max(*front);
                let successors = release.parked.range(Key::rivals(key.sender, next));
                for key in Vec::from_iter(successors.map(|(&key, _)| key)) {
                    self.entries.get(&key).into_iter().for_each(|entry| release.wake(key, entry));
                }
            } else if (is_wary
                || (!entry.runnable && (is_again || release.parked_at.contains_key(&{ key.sender }))))
                && (is_short_of_checks || release.is_beyond_stride(key, sender, &self.chain))
            {
                release.park(key, is_again, sender.account);
                continue;
            }
            let ticket = Ticket {
                key,
                bid: bid_of(entry.rank),
                is_rationed: release.rationed.contains(&{ key.sender }),
            };
            *release.carried.entry(class(ticket.bid)).or_default() += 1;
            released.push(Released { ticket, signed: *entry.signed, is_again });
        }
        released
    }

    /// The lanes are done with these: each is in a batch of that packer, or can no longer be paid.
    pub fn on_packed(&mut self, now: Time, tickets: &[(Ticket, ValidatorId)], is_crowded: bool) {
        let release = &mut self.release;
        release.crowded_at = (release.is_crowded || is_crowded).then_some(now).or(release.crowded_at);
        release.is_crowded = is_crowded;
        release.pace.extend((!tickets.is_empty()).then_some((now, tickets.len())));
        for &(Ticket { key, bid, .. }, packer) in tickets {
            release.land(bid);
            if let Some((entry, sender)) = self.entries.get(&key).zip(self.senders.get(&{ key.sender })) {
                let (blocks, time, nonce) = (release.blocks, release.time, sender.account.nonce);
                release.packed.push_back(Packed {
                    key,
                    packer,
                    blocks,
                    time,
                    nonce,
                    could_run: entry.runnable,
                });
            }
        }
    }

    /// A packer has no room for these yet. They go again once a block is final and they are within their wallets' credit.
    pub fn on_early(&mut self, tickets: &[Ticket]) {
        for &Ticket { key, bid, .. } in tickets {
            self.release.land(bid);
            self.release.parked.insert(key, false);
            self.release.parked_at.insert(key.sender, None);
            self.release.rationed.insert(key.sender);
        }
    }

    /// Call this after settling a block of this time. Blocks may be leaving a transfer out because its key has been
    /// replaced, or its recipient has come to demand a tag. Such ones are returned, and nobody is blamed for them.
    pub fn drop_barred(&mut self, time: Time) -> Vec<(TransferId, Refusal)> {
        let Release { packed, blocks, .. } = &self.release;
        let overdue = packed.iter().take_while(|it| it.is_overdue(blocks + 1, time, &self.chain));
        let overdue =
            Vec::from_iter(overdue.filter_map(|it| Some((it.key, &*self.entries.get(&it.key)?.signed))));
        let barred = overdue.chunks(crate::PREFETCHED_TRANSFERS).flat_map(|some| {
            self.prefetch(some.iter().map(|&(_, signed)| signed));
            some.iter().filter_map(|&(key, signed)| Some((key, self.bar(signed)?)))
        });
        let barred = Vec::from_iter(barred);
        if barred.is_empty() { Vec::new() } else { self.fail_all(barred) }
    }

    /// Call this next. The block `had_room` for more or was full, and batches last for `lifetime` blocks.
    /// Returns the packers that seem to have lost a transfer.
    pub fn review_packed(&mut self, time: Time, had_room: bool, lifetime: u32) -> Vec<ValidatorId> {
        let (reach, release) = (self.reach(), &mut self.release);
        let (entries, senders, mut blamed) = (&self.entries, &self.senders, Vec::new());
        let find = |key: Key| Some((&**entries.get(&key)?, senders.get(&{ key.sender })?.account));
        (release.blocks, release.time) = (release.blocks + 1, time);
        let blocks = release.blocks;
        release.roomy_blocks = if had_room { blocks } else { release.roomy_blocks };

        while let Some(packed) = release.packed.pop_front_if(|it| it.is_overdue(blocks, time, &self.chain)) {
            match find(packed.key) {
                Some((entry, account)) if entry.runnable && release.was_missed(&packed, account) => {
                    blamed.extend(packed.could_run.then_some(packed.packer));
                    release.queue(packed.key, entry, true);
                }
                Some(_) => release.expiring.push_back(packed),
                None => {}
            }
        }
        // After a partition, each leader lacks some of the batches that a wallet's nonces are in.
        let unaware = UNAWARE_BLOCKS.max(lifetime / 4);
        while let Some(Packed { key, nonce, .. }) = (release.expiring)
            .pop_front_if(|it| it.blocks + lifetime <= blocks || it.blocks + unaware < release.roomy_blocks)
        {
            match find(key) {
                Some((entry, account)) if entry.runnable || account.nonce > nonce => {
                    release.queue(key, entry, true)
                }
                Some((_, account)) => release.park(key, true, account),
                None => {}
            }
        }
        // Those that the lanes have had no room for. They may be due by the time that their account has changed.
        for Reverse((_, key, is_again)) in std::mem::take(&mut release.doubtful) {
            match find(key) {
                Some((entry, account)) if release.is_crowded && !entry.is_due() => {
                    release.park(key, is_again, account)
                }
                Some((entry, _)) => release.queue(key, entry, is_again),
                None => {}
            }
        }
        release.rationed.retain(|sender| release.parked_at.contains_key(sender));
        for (number, then) in std::mem::take(&mut release.parked_at) {
            let account = senders.get(&number).map(|sender| sender.account);
            if account.is_some() && account == then {
                release.parked_at.insert(number, then);
                continue;
            }
            let is_far = |key: &Key| account.is_some_and(|it| it.is_beyond(key.nonce, reach));
            let near = Vec::from_iter(release.parked.extract_if(Key::all_of(number), |key, _| !is_far(key)));
            if let Some(account) =
                account.filter(|_| release.parked.range(Key::all_of(number)).next().is_some())
            {
                release.parked_at.insert(number, Some(account));
            }
            for (key, is_again) in near {
                match find(key) {
                    Some((entry, account))
                        if entry.runnable
                            || (then.is_none_or(|it| account.nonce > it.nonce)
                                && !release.is_beyond_stride(key, &senders[&number], &self.chain)) =>
                    {
                        release.queue(key, entry, is_again)
                    }
                    Some((_, account)) => release.park(key, is_again, account),
                    None => {}
                }
            }
        }
        if release.fronts.len() > 2 * senders.len() {
            release.fronts.retain(|sender, _| senders.contains_key(sender));
            release.strides.retain(|sender, _| senders.contains_key(sender));
        }
        if release.due.len() > 2 * entries.len() {
            release.due.retain(|Reverse((_, key, _))| entries.contains_key(key));
        }
        blamed.sort_unstable();
        blamed.dedup();
        blamed
    }
}
