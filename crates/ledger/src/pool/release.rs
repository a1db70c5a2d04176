//! P2: when a client's transfer goes to the lanes, and when it goes again.
//!
//! Each goes once, best first, as far as its wallet's [`outbox`](super::outbox) allows. While the lanes are crowded, a node
//! has only as many on their way as it lately had packed in half a second, so the rest wait here, where a higher fee can
//! pass them. If the nonce before one is at another node, it then goes only within its wallet's stride. So no node runs far
//! ahead of the others that have the same wallet. But if the last block had room, it is processors that are short, and it
//! waits until it can run.
//!
//! None of that holds back one that outbids a transfer which has gone, since the first block would then pay the other.
//!
//! A transfer that was packed goes again once its batch has expired or a block with room has left it out, if it can run or
//! its sender's nonce has moved since.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use tessel_protocol::{AccountNumber, Chain, SignedTransfer, Time, TransferId, ValidatorId};

use super::outbox::{FLIGHT_MS, Limits, Outbox, Stage};
use super::rank::{Means, Rank, SENDERS_PART, Sender};
use super::{Entries, Entry, Key, Pool, is_numbered};
use crate::{Batch, Refusal, compact};

/// How many may be on their way at any fee. It is also no more than the chain pays in [`PACE_MS`], since lanes that
/// are further apart than that pack a wallet's nonces out of order.
const MOST_CARRIED: usize = 16_384;
const LEAST_CARRIED: usize = 16;
const PACE_MS: u64 = 500;
/// For so long after the lanes were crowded, the pace may only double. All that waits would otherwise go at once, be
/// packed out of order, and fill the lanes with nonces that cannot run.
const WARY_MS: u64 = 4_000;
/// So many blocks may have been cut before a batch reached their leaders.
const UNAWARE_BLOCKS: u32 = 3;
/// A wallet keeps to its credit for so many blocks after a packer has found it early. The lane may be strict no more by then.
const RATIONED_BLOCKS: u32 = 16;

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
    /// It outbids a rival that may be on its way.
    pub is_replacement: bool,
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
    /// Those that outbid a rival which a lane may have. They are also in a heap.
    pub chasing: VecDeque<Key>,
    /// How many are on their way, by [`class`].
    carried: BTreeMap<Option<u64>, usize>,
    /// When tickets lately came back, and how many.
    pace: VecDeque<(Time, usize)>,
    is_crowded: bool,
    crowded_at: Option<Time>,
    /// Those that are not overdue yet, and then those whose batches have yet to expire. The oldest are first.
    packed: VecDeque<Packed>,
    expiring: VecDeque<Packed>,
    /// Those that a packer has found early since the last final block.
    early: Vec<Key>,
    /// How many blocks have become final, and the time of the last.
    blocks: u32,
    time: Time,
    /// How many had when the last one came that had room for more.
    roomy_blocks: u32,
    /// No transfer has left the pool or been ranked again since the outboxes were last looked at.
    pub is_reviewed: bool,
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

    /// Puts one that is not in the queue there.
    pub fn queue(&mut self, key: Key, entry: &mut Entry, outbox: &mut Outbox) {
        outbox.move_to(key, entry, Stage::Queued);
        if entry.is_again {
            outbox.front = key.nonce.min(outbox.front);
        }
        let heap = if entry.is_due() { &mut self.due } else { &mut self.doubtful };
        heap.push(Reverse((entry.rank, key, entry.is_again)));
    }

    /// A lane has it, or has had it, and that is not enough.
    pub fn repeat(&mut self, key: Key, entry: &mut Entry, outbox: &mut Outbox) {
        entry.is_again = true;
        if entry.stage != Stage::Queued {
            self.queue(key, entry, outbox);
        }
    }

    /// Spares one that waits the time until the next final block.
    pub fn wake(&mut self, key: Key, entry: &mut Entry, outbox: &mut Outbox) {
        if entry.stage == Stage::Waiting {
            self.queue(key, entry, outbox);
        }
    }

    /// Those on their way hold back no higher bid.
    fn has_room(&self, bid: Option<u64>, most: usize) -> bool {
        self.carried.range(class(bid)..).map(|(_, count)| count).sum::<usize>() < most
    }

    fn land(&mut self, bid: Option<u64>) {
        if let Some(count) = self.carried.remove(&class(bid)).filter(|&count| count > 1) {
            self.carried.insert(class(bid), count - 1);
        }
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

/// A transfer and its sender, unless it has left the pool or that stage.
fn find<'a>(
    entries: &'a mut Entries,
    senders: &'a mut BTreeMap<AccountNumber, Sender>,
    key: Key,
    stage: Stage,
) -> Option<(&'a mut Entry, &'a mut Sender)> {
    Some((entries.get_mut(&key).filter(|it| it.stage == stage)?, senders.get_mut(&{ key.sender })?))
}

impl Pool {
    /// Forgets what has been released, so that everything goes again. `time` is that of the last final block.
    pub fn release_anew(&mut self, time: Time) {
        self.release = Release { time, ..Release::default() };
        for (&number, sender) in &mut self.senders {
            sender.outbox = Outbox::new(sender.account.nonce);
            for (&key, entry) in self.entries.range_mut(Key::all_of(number)) {
                (entry.stage, entry.is_again) = (Stage::Queued, false);
                self.release.queue(key, entry, &mut sender.outbox);
            }
        }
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

    /// The best that can run and have waited for so many slots, for a block of this size that this node leads.
    /// They stay as they are.
    pub fn best(&self, most_bytes: usize, slots: u64) -> Batch {
        let entries = self.room.runnable.iter().filter_map(|(_, key)| self.entries.get(key));
        let entries = entries.filter(|it| it.came_ms + slots * self.chain.slot_ms() <= self.progress_ms);
        Batch::of(entries.take(most_bytes / compact::MIN_BYTES).map(|entry| (&entry.signed, entry.id)))
    }

    /// Up to so many transfers for an upstream, whose own pool paces them.
    pub fn release_next(&mut self, count: usize) -> Vec<Released> {
        self.release_within(usize::MAX, u64::MAX, false, count)
    }

    fn release_within(&mut self, most: usize, reach: u64, is_wary: bool, count: usize) -> Vec<Released> {
        let (Self { release, entries, senders, chain, .. }, mut released) = (self, Vec::new());
        let limits = Limits { chain, blocks: release.blocks, reach };
        let is_short_of_checks = is_wary && release.is_crowded && release.roomy_blocks == release.blocks;
        while released.len() < count {
            let best = release.due.peek().map(|&Reverse((rank, key, is_again))| {
                // Those on their way may all be waiting for this one.
                let is_awaited =
                    is_again && senders.get(&{ key.sender }).is_some_and(|it| it.account.nonce == key.nonce);
                is_awaited || release.has_room(bid_of(rank), most)
            });
            let chasing = release.chasing.pop_front();
            let next = chasing.or_else(|| {
                let popped = match best {
                    Some(false) => None,
                    Some(true) => release.due.pop(),
                    None if (is_wary && release.is_crowded) || !release.has_room(None, most) => None,
                    None => release.doubtful.pop(),
                };
                popped.map(|Reverse((_, key, _))| key)
            });
            let Some(key) = next else { break };
            let Some(entry) = entries.get_mut(&key).filter(|it| it.stage == Stage::Queued) else { continue };
            let Some(sender) = senders.get_mut(&{ key.sender }) else { continue };
            let is_plain = !is_numbered(key.nonce);
            let is_behind_gap = is_plain && key.nonce > sender.account.nonce.max(sender.outbox.front);
            let keeps_to_stride = is_behind_gap
                && (is_wary || (!entry.runnable && (entry.is_again || !sender.outbox.is_empty())));
            let must_wait = !sender.allows(key, entry, limits)
                || (keeps_to_stride
                    && (is_short_of_checks || key.nonce - sender.account.nonce > sender.stride(limits)));
            if must_wait && chasing.is_none() {
                sender.outbox.move_to(key, entry, Stage::Waiting);
                continue;
            }
            sender.outbox.move_to(key, entry, Stage::Sent);
            let ticket = Ticket { key, bid: bid_of(entry.rank), is_rationed: sender.is_rationed(limits) };
            *release.carried.entry(class(ticket.bid)).or_default() += 1;
            released.push(Released {
                ticket,
                signed: *entry.signed,
                is_again: entry.is_again,
                is_replacement: entry.is_replacement,
            });
            if is_plain && !is_behind_gap {
                sender.outbox.front = sender.outbox.front.max(key.nonce + 1);
                for key in Vec::from_iter(sender.outbox.waiting(Key::rivals(key.sender, key.nonce + 1))) {
                    entries
                        .get_mut(&key)
                        .into_iter()
                        .for_each(|it| release.wake(key, it, &mut sender.outbox));
                }
            }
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

    /// A packer has no room for these yet. They go again once a block is final, as far as their wallets' credit allows.
    pub fn on_early(&mut self, tickets: &[Ticket]) {
        for &Ticket { key, bid, .. } in tickets {
            self.release.land(bid);
            self.release.early.push(key);
            if let Some(sender) = self.senders.get_mut(&{ key.sender }) {
                sender.outbox.rationed_until = self.release.blocks + RATIONED_BLOCKS;
            }
        }
    }

    /// Call this after settling a block of this time. Packers and blocks may be leaving a transfer out because its recipient
    /// has come to demand a tag, or it now needs a higher fee. Such ones are returned, and nobody is blamed for them.
    pub fn drop_barred(&mut self, time: Time) -> Vec<(TransferId, Refusal)> {
        let Release { packed, early, blocks, .. } = &self.release;
        let overdue = packed.iter().take_while(|it| it.is_overdue(blocks + 1, time, &self.chain));
        let left_out = overdue.map(|it| it.key).chain(early.iter().copied());
        let left_out =
            Vec::from_iter(left_out.filter_map(|key| Some((key, &*self.entries.get(&key)?.signed))));
        let barred = left_out.chunks(crate::PREFETCHED_TRANSFERS).flat_map(|some| {
            self.prefetch(some.iter().map(|&(_, signed)| signed));
            some.iter().filter_map(|&(key, signed)| Some((key, self.bar(signed)?)))
        });
        let barred = Vec::from_iter(barred);
        if barred.is_empty() { Vec::new() } else { self.fail_all(barred) }
    }

    /// Call this next. The block `had_room` for more or was full, and batches last for `lifetime` blocks.
    /// Returns the packers that seem to have lost a transfer.
    pub fn review_packed(&mut self, time: Time, had_room: bool, lifetime: u32) -> Vec<ValidatorId> {
        let (reach, mut blamed) = (self.reach(), Vec::new());
        let Self { release, entries, senders, chain, .. } = self;
        (release.blocks, release.time) = (release.blocks + 1, time);
        let blocks = release.blocks;
        release.roomy_blocks = if had_room { blocks } else { release.roomy_blocks };

        while let Some(packed) = release.packed.pop_front_if(|it| it.is_overdue(blocks, time, chain)) {
            match find(entries, senders, packed.key, Stage::Sent) {
                Some((entry, sender)) if entry.runnable && release.was_missed(&packed, sender.account) => {
                    blamed.extend(packed.could_run.then_some(packed.packer));
                    release.repeat(packed.key, entry, &mut sender.outbox);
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
            let Some((entry, sender)) = find(entries, senders, key, Stage::Sent) else { continue };
            entry.is_again = true;
            match entry.runnable || sender.account.nonce > nonce {
                true => release.queue(key, entry, &mut sender.outbox),
                false => sender.outbox.move_to(key, entry, Stage::Waiting),
            }
        }
        for key in std::mem::take(&mut release.early) {
            if let Some((entry, sender)) = find(entries, senders, key, Stage::Sent) {
                release.queue(key, entry, &mut sender.outbox);
            }
        }
        // Those that the lanes have had no room for. They may be due by now.
        for Reverse((_, key, _)) in std::mem::take(&mut release.doubtful) {
            let Some((entry, sender)) = find(entries, senders, key, Stage::Queued) else { continue };
            match release.is_crowded && !entry.is_due() {
                true => sender.outbox.move_to(key, entry, Stage::Waiting),
                false => release.queue(key, entry, &mut sender.outbox),
            }
        }
        for sender in senders.values_mut() {
            let can_run = |key| entries.get(&key).is_some_and(|it| it.runnable);
            for key in sender.resumed(Limits { chain, blocks, reach }, can_run) {
                entries.get_mut(&key).into_iter().for_each(|it| release.wake(key, it, &mut sender.outbox));
            }
        }
        release.is_reviewed = true;
        release.chasing.retain(|key| entries.contains_key(key));
        if release.due.len() > 2 * entries.len() {
            release.due.retain(|Reverse((_, key, _))| entries.contains_key(key));
        }
        blamed.sort_unstable();
        blamed.dedup();
        blamed
    }
}
