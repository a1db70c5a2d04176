//! P3: this validator's own lane.
//!
//! Invariant: it packs only transfers whose signatures it has checked, and within its quota and its window (P5).
//! `queue` says which parcel is next, `screen` which transfers may be junk, `seen` which are needless, and `groups` who relays each shard.

mod groups;
mod queue;
mod screen;
mod seen;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use tessel_ledger::{Batch, Entry, Transfers, Unreadable};
use tessel_protocol::{Signers, Time, ValidatorId, Wallet};

use self::groups::Groups;
pub(crate) use self::groups::{LARGEST_GROUP, spare_shards};
use self::queue::{Name, Queue};
use self::screen::Screen;
use self::seen::{Seen, Sighting};
use crate::bounds::{Allowance, Pace};
use crate::context::Context;
use crate::gathering::Pressure;
use crate::interface::Held;
use crate::message::{Answer, Hello, MOST_PARCEL_BYTES, MOST_SERIALS, Message, Parcel, Welcome};
use crate::shard::{BatchId, Label, MOST_BATCH_BYTES, Shard};
use crate::work::Task;

/// One job takes no more, so that the first of a burst leave while the rest are checked.
const MOST_SEALED_BYTES: usize = 3 * MOST_BATCH_BYTES;
/// Copies of what a lane already has take no room, but it reads no more than this for one job.
const MOST_READ_BYTES: usize = 4 * MOST_SEALED_BYTES;
/// While its own checks lag, as everyone's then may, a lane carries this part of its quota.
const LAGGING_PART: usize = 16;
/// A batch that reaches this part of the validators meets a leader among them within a few slots.
const LEADERS_PART: usize = 16;
/// Parcels with replacements may fill a window by this part more. What they replace is already there, and may be paid first.
const REPLACING_PART: usize = 4;
const REGROUP_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct Packer {
    key: Arc<Wallet>,
    next: BatchId,
    groups: Groups,
    regroup_at: Time,
    /// As it last told everyone.
    is_open: Option<bool>,
    queue: Queue,
    quota: Allowance,
    lagging: Allowance,
    /// Parcels whose senders have had no word of them, oldest first.
    untold: VecDeque<(Time, Name)>,
    /// Those that a worker has.
    sealing: Option<Vec<Name>>,
    sealed_at: Time,
    /// It last found no room, and so looks again only after a tick.
    is_held_back: bool,
    /// Its window was full then, so it reads the parcels that come.
    is_window_full: bool,
    /// Those in the queue that have replacements. They go first.
    replacing: BTreeSet<Name>,
    seen: Seen,
    screen: Screen,
    /// They have sent a false signature, or bytes that spell no transfer.
    liars: BTreeSet<ValidatorId>,
}

impl Packer {
    pub fn new(cx: &Context, key: Wallet, run: u32) -> Self {
        Self {
            key: key.into(),
            next: BatchId { packer: cx.view.me, run, number: 0 },
            groups: Groups::default(),
            regroup_at: cx.now,
            is_open: None,
            queue: Queue::default(),
            quota: Allowance::default(),
            lagging: Allowance::default(),
            untold: VecDeque::new(),
            sealing: None,
            sealed_at: Time(0),
            is_held_back: false,
            is_window_full: false,
            replacing: BTreeSet::new(),
            seen: Seen::default(),
            screen: Screen::default(),
            liars: BTreeSet::new(),
        }
    }

    /// No worker has any of its parcels.
    pub fn is_idle(&self) -> bool {
        self.sealing.is_none()
    }

    /// Its batches would be of no use if they had expired, or reached too few. Where leaders push every body, no voter needs them.
    fn takes_parcels(&self, cx: &Context) -> bool {
        let part = if cx.view.chain.rules().pushes_bodies() { LEADERS_PART } else { 2 };
        !cx.view.is_behind && part * self.groups.served() > cx.view.chain.size()
    }

    fn backlog_ms(&self, cx: &Context) -> u16 {
        let waited_ms = self.queue.since().map_or(0, |since| cx.now.since(since + cx.bounds.tick));
        waited_ms.max(cx.bounds.time_us(self.queue.bytes()) / 1_000).try_into().unwrap_or(u16::MAX)
    }

    fn welcome(&self, cx: &Context, hello: Option<u64>, group: Option<&Signers>, lag_ms: u16) -> Message {
        Message::Welcome(Box::new(Welcome {
            hello,
            run: self.next.run,
            key: self.key.address(),
            group: group.filter(|_| cx.bounds.is_relayed).cloned().unwrap_or_else(|| Signers::none(0)),
            backlog_ms: self.takes_parcels(cx).then(|| self.backlog_ms(cx)),
            lag_ms,
        }))
    }

    pub fn on_hello(&mut self, cx: &mut Context, from: ValidatorId, hello: Hello, lag_ms: u16) {
        let token = hello.token;
        if self.groups.on_hello(cx, from, hello) {
            let group = self.groups.group_of(from).map(|group| &group.members);
            cx.send(from, self.welcome(cx, Some(token), group, lag_ms));
        }
    }

    pub fn on_parcel(&mut self, cx: &mut Context, from: ValidatorId, mut parcel: Parcel) {
        if !self.takes_parcels(cx) || self.liars.contains(&from) || parcel.entries.len() > MOST_PARCEL_BYTES {
            return;
        }
        let name = (from, parcel.serial);
        if parcel.is_withdrawal() {
            // In a strict lane it has drawn on its wallets' credit, so a false signature in it must be found.
            if !self.screen.is_strict(cx) {
                self.queue.remove(name);
            }
            return;
        }
        if self.screen.is_strict(cx) && !self.queue.contains(&name) {
            let Some(mut entries) = self.read(cx, from, &parcel) else { return };
            let offered = entries.len();
            entries.retain(|it| {
                let is_copy = |seen: &Sighting| !(parcel.is_again && cx.has_passed_over(seen.height));
                self.seen.find(cx, it).is_some_and(is_copy)
                    || self.screen.draw(cx, it)
                    || self.screen.spare(cx, from)
            });
            if entries.len() < offered {
                self.answer(cx, vec![name], Answer::Early);
                let Some((row, _)) = Entry::write_rows(entries.iter(), MOST_PARCEL_BYTES).pop() else {
                    return;
                };
                parcel.entries = row.into();
            }
        }
        let bytes = parcel.entries.len();
        let replaces = !self.queue.contains(&name) && self.has_replacements(cx, from, &parcel);
        if self.queue.push(from, parcel, cx.now) {
            self.replacing.extend((replaces && self.screen.favour(cx, from, bytes)).then_some(name));
            self.untold.push_back((cx.now, name));
        }
    }

    /// Its node knows of rivals that no lane has yet, and the lanes know of those that came through other nodes.
    fn has_replacements(&mut self, cx: &Context, from: ValidatorId, parcel: &Parcel) -> bool {
        let entries = self.is_window_full.then(|| self.read(cx, from, parcel)).flatten();
        parcel.has_replacements() || entries.iter().flatten().any(|it| self.seen.is_replacement(cx, it))
    }

    pub fn on_held(&mut self, cx: &Context, held: &Held) {
        self.seen.on_held(cx, held);
    }

    pub fn on_paid(&mut self, transfers: &Transfers) {
        self.screen.on_paid(transfers);
    }

    pub fn on_final(&mut self, cx: &Context) {
        self.seen.on_final(cx);
        self.screen.on_final(cx);
    }

    pub fn deadline(&self, cx: &Context) -> Time {
        let seal =
            (self.queue.bytes() > 0 && self.sealing.is_none()).then_some(self.sealed_at + cx.bounds.tick);
        let tell = self.untold.front().map(|&(came, _)| came + 3 * cx.bounds.tick / 2);
        seal.into_iter().chain(tell).fold(self.regroup_at, Time::min)
    }

    /// Does whatever is due.
    pub fn review(
        &mut self,
        cx: &mut Context,
        pressure: impl FnOnce(&Context) -> Pressure,
        lag_ms: impl FnOnce(&Context) -> u16,
    ) {
        if self.regroup_at <= cx.now {
            self.regroup(cx, lag_ms(cx));
        }
        let waiting = self.queue.bytes();
        let is_full = !self.is_held_back
            && waiting >= MOST_BATCH_BYTES
            && self.quota.left(quota(cx, 1), cx.now) >= MOST_BATCH_BYTES;
        let is_time = waiting > 0 && self.sealed_at + cx.bounds.tick <= cx.now;
        if self.sealing.is_none() && (is_time || is_full) {
            self.seal(cx, pressure(cx));
        }
        let mut queued = Vec::new();
        while let Some((_, name)) =
            self.untold.pop_front_if(|(came, _)| *came + 3 * cx.bounds.tick / 2 <= cx.now)
        {
            let is_here = self.queue.contains(&name);
            queued.extend((is_here || self.sealing.iter().flatten().any(|it| *it == name)).then_some(name));
        }
        self.answer(cx, queued, Answer::Queued);
    }

    fn regroup(&mut self, cx: &mut Context, lag_ms: u16) {
        self.regroup_at = cx.now + REGROUP_EVERY.min(cx.bounds.period / 2);
        let mut changed = self.groups.regroup(cx);
        let is_open = self.takes_parcels(cx);
        // Once it has started everyone is told, and greets it. Later only its opening is worth that.
        let was_open = self.is_open.replace(is_open);
        if was_open.is_none() || (was_open == Some(false) && is_open && !cx.bounds.is_relayed) {
            cx.send_to_all(cx.view.chain.validators(), self.welcome(cx, None, None, lag_ms));
        } else if was_open == Some(false) && is_open {
            changed = self.groups.all.iter().map(|group| group.members.clone()).collect();
        }
        for group in changed {
            cx.send_to_all(group.iter(), self.welcome(cx, None, Some(&group), lag_ms));
        }
        if was_open != Some(is_open) {
            cx.send(cx.view.me, self.welcome(cx, None, None, lag_ms));
        }
    }

    fn seal(&mut self, cx: &mut Context, Pressure { unpaid, is_crowded, is_lagging }: Pressure) {
        self.sealed_at = cx.now;
        // Their senders are about to turn to another lane.
        self.queue.drop_before(cx.now - 3 * cx.bounds.period / 2);
        // If the last block had room, what the lanes hold may be waiting for a nonce that is queued here.
        let is_short = is_lagging || (is_crowded && cx.roomy < cx.view.height);
        let window = if is_short { cx.bounds.window / cx.bounds.lanes } else { cx.bounds.lane_window };
        self.is_window_full = unpaid >= window && !is_lagging;
        self.replacing.retain(|name| self.queue.contains(name));
        let reserve = if self.replacing.is_empty() { 0 } else { window / REPLACING_PART };
        let room = if self.takes_parcels(cx) { (window + reserve).saturating_sub(unpaid) } else { 0 };
        let mut room = room.min(self.quota.left(quota(cx, 1), cx.now)).min(MOST_SEALED_BYTES);
        if is_lagging {
            room = room.min(self.lagging.left(quota(cx, LAGGING_PART), cx.now));
        }
        self.is_held_back = room == 0;
        let (mut names, mut parcels, mut needless) = (Vec::new(), Vec::new(), Vec::new());
        let (mut read, mut taken) = (0, HashSet::default());
        while room > 0
            && read < MOST_READ_BYTES
            && let Some((from, parcel)) = self.next_parcel(unpaid + read < window || reserve == 0)
        {
            read += parcel.entries.len();
            let Some(mut entries) = self.read(cx, from, &parcel) else { continue };
            let offered = entries.len();
            entries.retain(|it| self.is_needed(cx, from, &parcel, it) && taken.insert(it.fingerprint()));
            if entries.is_empty() {
                needless.push((from, parcel.serial));
                continue;
            }
            let bytes = parcel.entries.len() * entries.len() / offered;
            room = room.saturating_sub(bytes);
            if is_lagging {
                self.lagging.spend(bytes, quota(cx, LAGGING_PART), cx.now);
            }
            self.screen.on_packing(cx, from, &entries);
            names.push((from, parcel.serial));
            parcels.push(entries);
        }
        self.answer(cx, needless, Answer::Packed);
        if !parcels.is_empty() {
            let first =
                Label { id: self.next, height: cx.view.head, bytes: 0, shards: 0, mtu: self.groups.mtu };
            cx.work(Task::Pack { parcels, first, loss: self.groups.most_loss(), key: Arc::clone(&self.key) });
            self.sealing = Some(names);
        }
    }

    fn next_parcel(&mut self, takes_any: bool) -> Option<(ValidatorId, Parcel)> {
        match self.replacing.pop_first() {
            Some(name) => Some((name.0, self.queue.remove(name)?)),
            None => takes_any.then(|| self.queue.pop())?,
        }
    }

    /// Those of a parcel's transfers that can still be paid. `None` if it gets no answer.
    fn read(&mut self, cx: &Context, from: ValidatorId, parcel: &Parcel) -> Option<Vec<Entry>> {
        let view = &cx.view;
        let read = Entry::read_row(&parcel.entries, view.chain.id(), view.state.as_ref());
        self.liars.extend(matches!(read, Err(Unreadable::Malformed)).then_some(from));
        let mut entries = read.ok().filter(|_| !self.liars.contains(&from))?;
        Entry::prefetch_senders(entries.iter(), &view.state);
        entries.retain(|it| !it.is_spent(&view.state, view.closed));
        Some(entries)
    }

    /// Whether it is worth a place. A batch that blocks have passed over may be missing at their leaders.
    /// But anyone can say that another lane has failed it, so that is believed of few.
    fn is_needed(&mut self, cx: &Context, from: ValidatorId, parcel: &Parcel, entry: &Entry) -> bool {
        self.seen.find(cx, entry).is_none_or(|seen| {
            parcel.is_again
                && (cx.has_passed_over(seen.height) || (!seen.is_own && self.screen.spare(cx, from)))
        })
    }

    /// Deals the new batches, and tells those whose parcels they hold.
    pub fn on_packed(&mut self, cx: &mut Context, are_signed: &[bool], batches: &[(Batch, Vec<Shard>)]) {
        let names = self.sealing.take().unwrap_or_default().into_iter().zip(are_signed);
        let (packed, false_ones): (Vec<_>, Vec<_>) = names.partition(|(_, is_signed)| **is_signed);
        self.liars.extend(false_ones.into_iter().map(|((from, _), _)| from));
        for (_, shards) in batches {
            self.quota.spend(cx.bounds.charge(shards[0].label.bytes.into()), quota(cx, 1), cx.now);
            self.next.number += 1;
            self.deal(cx, shards);
        }
        self.answer(cx, packed.into_iter().map(|(name, _)| name).collect(), Answer::Packed);
    }

    fn deal(&mut self, cx: &mut Context, shards: &[Shard]) {
        let needed = shards[0].label.needed();
        // Those that it serves itself, by how many shards they get.
        let mut unrelayed = BTreeMap::<u8, Vec<ValidatorId>>::new();
        for group in &mut self.groups.all {
            let dealt = (needed + spare_shards(needed, group.loss)).min(shards.len()) as u8;
            for shard in &shards[..dealt.into()] {
                let Some(relay) = group.next_relay() else {
                    unrelayed.entry(dealt).or_default().extend(group.members.iter());
                    break;
                };
                cx.send(relay, Message::Deal(shard.clone().among(dealt)));
            }
        }
        for (dealt, peers) in unrelayed {
            for shard in &shards[..dealt.into()] {
                cx.send_to_all(peers.iter().copied(), Message::Shard(shard.clone().among(dealt)));
            }
        }
    }

    fn answer(&self, cx: &mut Context, mut names: Vec<Name>, answer: Answer) {
        names.sort_unstable();
        for part in names.chunk_by(|one, next| one.0 == next.0).flat_map(|of_one| of_one.chunks(MOST_SERIALS))
        {
            let serials = part.iter().map(|&(_, serial)| serial).collect();
            cx.send(part[0].0, Message::Taken { answer, serials, backlog_ms: self.backlog_ms(cx) });
        }
    }
}

/// This part of the lane's quota. It may be saved up for a tenth of a second, and a small part for longer.
fn quota(cx: &Context, part: usize) -> Pace {
    let burst = (cx.bounds.lane_bytes_s / if part == 1 { 10 } else { 4 }).max(MOST_BATCH_BYTES);
    Pace { per_second: cx.bounds.lane_bytes_s / part, burst }
}
