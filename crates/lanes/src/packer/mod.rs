//! P3: this validator's own lane.
//!
//! Invariant: it packs only transfers whose signatures it has checked, and within its quota and its window (P5).
//! `queue` says which parcel is next, `sources` whose are junk, `seen` which transfers are needless, and `groups` who relays each shard.

mod groups;
mod queue;
mod seen;
mod sources;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tessel_ledger::{Batch, Entry, Transfers, Unreadable};
use tessel_protocol::{Serial, Signers, Time, ValidatorId, Wallet};

use self::groups::Groups;
pub(crate) use self::groups::{LARGEST_GROUP, spare_shards};
use self::queue::{Name, Queue};
use self::seen::Seen;
use self::sources::Sources;
use crate::bounds::{Allowance, Pace};
use crate::context::Context;
use crate::gathering::Pressure;
use crate::interface::Held;
use crate::message::{Hello, MOST_PARCEL_BYTES, MOST_SERIALS, Message, Parcel, Welcome};
use crate::shard::{BatchId, Label, MOST_BATCH_BYTES, Shard};
use crate::work::Task;

/// One job takes no more, so that the first of a burst leave while the rest are checked.
const MOST_SEALED_BYTES: usize = 3 * MOST_BATCH_BYTES;
/// Transfers that are not expected to run may cost their senders nothing. They come last, and while many are left
/// over they get this part of the quota.
const DOUBTFUL_PART: usize = 16;
/// While its own checks lag, as everyone's then may, a lane carries this part of its quota.
const LAGGING_PART: usize = 16;
const REGROUP_EVERY: Duration = Duration::from_millis(500);

/// Parcels that wait, and their part of the quota.
#[derive(Default)]
struct Line {
    queue: Queue,
    quota: Allowance,
}

pub(crate) struct Packer {
    key: Arc<Wallet>,
    next: BatchId,
    groups: Groups,
    regroup_at: Time,
    /// As it last told everyone.
    is_open: Option<bool>,
    due: Line,
    doubtful: Line,
    lagging: Allowance,
    /// Parcels whose senders have had no word of them, oldest first.
    untold: VecDeque<(Time, Name)>,
    /// Those that a worker has.
    sealing: Option<Vec<Name>>,
    sealed_at: Time,
    /// It last found no room, and so looks again only after a tick.
    is_held_back: bool,
    seen: Seen,
    sources: Sources,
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
            due: Line::default(),
            doubtful: Line::default(),
            lagging: Allowance::default(),
            untold: VecDeque::new(),
            sealing: None,
            sealed_at: Time(0),
            is_held_back: false,
            seen: Seen::default(),
            sources: Sources::default(),
            liars: BTreeSet::new(),
        }
    }

    /// No worker has any of its parcels.
    pub fn is_idle(&self) -> bool {
        self.sealing.is_none()
    }

    /// Its batches would be of no use if they had expired, or reached too few.
    fn takes_parcels(&self, cx: &Context) -> bool {
        !cx.view.is_behind && 2 * self.groups.served() > cx.view.chain.size()
    }

    fn backlog_ms(&self, cx: &Context) -> u16 {
        let waited_ms = self.due.queue.since().map_or(0, |since| cx.now.since(since + cx.bounds.tick));
        waited_ms.max(cx.bounds.time_us(self.due.queue.bytes()) / 1_000).try_into().unwrap_or(u16::MAX)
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

    pub fn on_parcel(&mut self, cx: &Context, from: ValidatorId, mut parcel: Parcel) {
        if !self.takes_parcels(cx) || self.liars.contains(&from) || parcel.entries.len() > MOST_PARCEL_BYTES {
            return;
        }
        let waiting = self.due.queue.bytes_of(from);
        if parcel.bid.is_some() && !self.sources.has_room(cx, Some(from), waiting) {
            match self.next_in_line(cx, &parcel).filter(|_| waiting < MOST_BATCH_BYTES) {
                Some(row) => parcel.entries = row.into(),
                None => return,
            }
        }
        let (name, line) =
            ((from, parcel.serial), if parcel.bid.is_some() { &mut self.due } else { &mut self.doubtful });
        if line.queue.push(from, parcel, cx.now) {
            self.untold.push_back((cx.now, name));
        }
    }

    /// Those of a parcel's transfers that the final state can pay in this order, and that have no rival in a lane.
    fn next_in_line(&self, cx: &Context, parcel: &Parcel) -> Option<Vec<u8>> {
        let (chain, state) = (&cx.view.chain, &cx.view.state);
        let mut entries = Entry::read_row(&parcel.entries, chain.id(), state.as_ref()).ok()?;
        let mut accounts = BTreeMap::new();
        entries.retain(|entry| {
            let transfer = &entry.signed().transfer;
            let account =
                accounts.entry(transfer.from).or_insert_with(|| Some(state.find(&transfer.from)?.1));
            let is_plain = matches!(transfer.serial(), Serial::Plain(_));
            let left = account.zip(transfer.cost()).and_then(|(it, cost)| it.balance.checked_sub(cost));
            let Some((account, left)) = account.as_mut().zip(left) else { return false };
            let runs = (!is_plain || transfer.nonce == account.nonce)
                && transfer.fee >= chain.fees().least
                && state.check_settings(chain, entry.signed()).is_ok()
                && !self.seen.has_rival(cx, entry);
            if runs {
                (account.balance, account.nonce) = (left, account.nonce + u64::from(is_plain));
            }
            runs
        });
        Entry::write_rows(entries.iter(), MOST_PARCEL_BYTES).pop().map(|(row, _)| row)
    }

    pub fn on_held(&mut self, me: ValidatorId, held: &Held) {
        self.seen.on_held(me, held);
    }

    pub fn on_paid(&mut self, cx: &Context, transfers: &Transfers) {
        self.sources.on_paid(cx, transfers);
    }

    pub fn on_final(&mut self, cx: &Context) {
        self.seen.on_final(cx);
        self.sources.on_final(cx);
    }

    pub fn deadline(&self, cx: &Context) -> Time {
        let has_parcels = self.due.queue.bytes() + self.doubtful.queue.bytes() > 0;
        let seal = (has_parcels && self.sealing.is_none()).then_some(self.sealed_at + cx.bounds.tick);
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
        let waiting = self.due.queue.bytes();
        let is_full = !self.is_held_back
            && waiting >= MOST_BATCH_BYTES
            && self.due.quota.left(quota(cx, 1), cx.now) >= MOST_BATCH_BYTES;
        let is_time = waiting + self.doubtful.queue.bytes() > 0 && self.sealed_at + cx.bounds.tick <= cx.now;
        if self.sealing.is_none() && (is_time || is_full) {
            self.seal(cx, pressure(cx));
        }
        let mut queued = Vec::new();
        while let Some((_, name)) =
            self.untold.pop_front_if(|(came, _)| *came + 3 * cx.bounds.tick / 2 <= cx.now)
        {
            let is_here = self.due.queue.contains(&name) || self.doubtful.queue.contains(&name);
            queued.extend((is_here || self.sealing.iter().flatten().any(|it| *it == name)).then_some(name));
        }
        self.answer(cx, queued, false);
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
        let stale = cx.now - 3 * cx.bounds.period / 2;
        [&mut self.due, &mut self.doubtful].into_iter().for_each(|line| line.queue.drop_before(stale));
        let window = if is_crowded { cx.bounds.window / cx.bounds.lanes } else { cx.bounds.lane_window };
        let room = if self.takes_parcels(cx) { window.saturating_sub(unpaid) } else { 0 };
        let mut room = room.min(self.due.quota.left(quota(cx, 1), cx.now)).min(MOST_SEALED_BYTES);
        if is_lagging {
            room = room.min(self.lagging.left(quota(cx, LAGGING_PART), cx.now));
        }
        self.is_held_back = room == 0;
        let (mut names, mut parcels, mut needless) = (Vec::new(), Vec::new(), Vec::new());
        while room > 0 {
            let has_room = self.sources.has_room(cx, None, 0);
            let may_doubt =
                !is_crowded && (has_room || self.doubtful.quota.left(quota(cx, DOUBTFUL_PART), cx.now) > 0);
            let doubtful = || may_doubt.then(|| self.doubtful.queue.pop()).flatten();
            let Some((from, parcel)) = self.due.queue.pop().or_else(doubtful) else { break };
            room = room.saturating_sub(parcel.entries.len());
            if parcel.bid.is_none() && !has_room {
                self.doubtful.quota.spend(parcel.entries.len(), quota(cx, DOUBTFUL_PART), cx.now);
            }
            if is_lagging {
                self.lagging.spend(parcel.entries.len(), quota(cx, LAGGING_PART), cx.now);
            }
            match self.open(cx, from, &parcel) {
                Some(entries) if entries.is_empty() => needless.push((from, parcel.serial)),
                Some(entries) => (names.push((from, parcel.serial)), parcels.push(entries)).0,
                None => {}
            }
        }
        self.answer(cx, needless, true);
        if !parcels.is_empty() {
            let height =
                parcels.iter().flatten().map(|it| self.seen.height_for(cx, it)).fold(cx.view.head, Ord::min);
            let first = Label { id: self.next, height, bytes: 0, shards: 0, mtu: self.groups.mtu };
            cx.work(Task::Pack { parcels, first, loss: self.groups.most_loss(), key: Arc::clone(&self.key) });
            self.sealing = Some(names);
        }
    }

    /// Those of a parcel's transfers that are worth a place. `None` if it gets no answer.
    fn open(&mut self, cx: &Context, from: ValidatorId, parcel: &Parcel) -> Option<Vec<Entry>> {
        let view = &cx.view;
        let read = Entry::read_row(&parcel.entries, view.chain.id(), view.state.as_ref());
        self.liars.extend(matches!(read, Err(Unreadable::Malformed)).then_some(from));
        let mut entries = read.ok().filter(|_| !self.liars.contains(&from))?;
        Entry::prefetch_senders(entries.iter(), &view.state);
        entries
            .retain(|it| !self.seen.has(cx, it, parcel.is_again) && !it.is_spent(&view.state, view.closed));
        self.sources.on_packing(cx, parcel.bid.and(Some(from)), &entries);
        Some(entries)
    }

    /// Deals the new batches, and tells those whose parcels they hold.
    pub fn on_packed(&mut self, cx: &mut Context, are_signed: &[bool], batches: &[(Batch, Vec<Shard>)]) {
        let names = self.sealing.take().unwrap_or_default().into_iter().zip(are_signed);
        let (packed, false_ones): (Vec<_>, Vec<_>) = names.partition(|(_, is_signed)| **is_signed);
        self.liars.extend(false_ones.into_iter().map(|((from, _), _)| from));
        for (_, shards) in batches {
            self.due.quota.spend(cx.bounds.charge(shards[0].label.bytes.into()), quota(cx, 1), cx.now);
            self.next.number += 1;
            self.deal(cx, shards);
        }
        self.answer(cx, packed.into_iter().map(|(name, _)| name).collect(), true);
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

    fn answer(&self, cx: &mut Context, mut names: Vec<Name>, are_packed: bool) {
        names.sort_unstable();
        for part in names.chunk_by(|one, next| one.0 == next.0).flat_map(|of_one| of_one.chunks(MOST_SERIALS))
        {
            let serials = part.iter().map(|&(_, serial)| serial).collect();
            let (packed, queued) = if are_packed { (serials, Vec::new()) } else { (Vec::new(), serials) };
            cx.send(part[0].0, Message::Taken { packed, queued, backlog_ms: self.backlog_ms(cx) });
        }
    }
}

/// This part of the lane's quota. It may be saved up for a tenth of a second, and a small part for longer.
fn quota(cx: &Context, part: usize) -> Pace {
    let burst = (cx.bounds.lane_bytes_s / if part == 1 { 10 } else { 4 }).max(MOST_BATCH_BYTES);
    Pace { per_second: cx.bounds.lane_bytes_s / part, burst }
}
