//! P2: getting this node's clients' transfers into a lane.
//!
//! Invariant: every transfer that it is given is reported once, when a packer has said that it is packed, when the final
//! state shows that it can no longer be paid, or when a packer has found it early. Whether a block then pays it is
//! for the pool to watch. But a packer's word is not the end: a parcel goes again until this node holds a batch with
//! each of its transfers.
//!
//! Each parcel goes to the lane that should have it packed soonest. That counts distance, the packer's pauses, its
//! backlog and this node's earlier parcels, so a burst spreads over several lanes.
//!
//! Two packers that have one parcel may both spread it, since neither sees the other's batch for half a second. So a
//! parcel that changes lanes is withdrawn from the first, and while the lanes are busy it stays where it is.
//! Clients then give one transfer to several nodes, so all send a wallet's to the same lane, whose packer keeps one copy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::HashMap;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use tessel_ledger::{Batch, Entry, Released, Ticket};
use tessel_protocol::{AccountNumber, Time, Transfer, ValidatorId};

use crate::context::Context;
use crate::gathering::Gathering;
use crate::message::{Answer, MOST_PARCEL_BYTES, Message, Parcel, SERIALS};
use crate::survey::{Fault, Survey};

/// Accounts are named by number once they have been final for so many blocks, when nearly everyone knows them.
const NUMBERING_BLOCKS: usize = 8;
/// Lanes that differ by less count as equally near. Nodes fill the first of them to about this rate before they use
/// the next, since few large batches cost everyone less than many small ones.
const NEAR_MS: u64 = 10;
const EASY_BYTES_S: f32 = 250_000.0;
/// For checking, coding and the answer, besides two ticks.
const PACKING_MS: u64 = 60;
/// From that answer until the batch is held here, besides the link: for relays, one repair and this node's checks.
const SEEING_MS: u64 = 450;
/// A parcel leaves a queue only for a lane that is so much sooner.
const MOVING_MS: u64 = 100;
const MOST_MOVES: u32 = 3;
/// So many of a wallet's nonces in a row have one lane, so that no wallet is held to one lane's quota.
const NONCES_TOGETHER: u64 = 1_024;
/// After so many tries the wait doubles with each, so often at most.
const PROMPT_TRIES: u32 = 3;
const MOST_DOUBLINGS: u32 = 3;

struct Flight {
    parcel: Parcel,
    /// Those that are in no batch that is held here, each with its ticket until that is reported.
    unseen: Vec<(Option<Ticket>, Entry)>,
    began: Time,
    due: Time,
    tries: u32,
    moves: u32,
    /// The lane that it tries first, if not the soonest.
    meeting: Option<ValidatorId>,
    /// `None` until some lane takes parcels.
    packer: Option<(ValidatorId, Word)>,
}

/// What the packer has said of a parcel.
#[derive(Clone, Copy, PartialEq)]
enum Word {
    Nothing,
    /// It has waited for room since then.
    Queued(Time),
    Packed,
}

#[derive(Default)]
pub(crate) struct Courier {
    flights: BTreeMap<u32, Flight>,
    dues: BTreeSet<(Time, u32)>,
    /// The flight of each unseen transfer, by its fingerprint.
    unseen: HashMap<u64, u32>,
    /// When all the batches that are held were last searched for those.
    searched: Time,
    /// Until when the lanes count as crowded, since a parcel has had to wait for room.
    held_up_until: Time,
    next_serial: u32,
    /// How many accounts the last final blocks had, oldest first.
    accounts: VecDeque<AccountNumber>,
}

impl Flight {
    fn report(&mut self, cx: &mut Context, packer: ValidatorId) {
        cx.report
            .packed
            .extend(self.unseen.iter_mut().filter_map(|(ticket, _)| Some((ticket.take()?, packer))));
    }
}

impl Courier {
    /// Answers that were meant for an earlier start then name no parcel of this one.
    pub fn starting_at(next_serial: u32) -> Self {
        Self { next_serial, ..Self::default() }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.dues.first().map(|&(due, _)| due)
    }

    /// Long queues at the packers would put a wallet's nonces out of order, so transfers had better wait in the pool.
    pub fn is_held_up(&self, cx: &Context) -> bool {
        cx.now < self.held_up_until
    }

    pub fn on_final(&mut self, cx: &Context) {
        self.accounts.drain(..self.accounts.len().saturating_sub(NUMBERING_BLOCKS - 1));
        self.accounts.push_back(cx.view.state.summary().accounts);
    }

    /// Makes parcels of these, which leave with the next [`Self::send_due`].
    pub fn carry(&mut self, cx: &Context, survey: &Survey, released: Vec<Released>) {
        if !survey.are_lanes_busy() {
            return self.wrap(cx, None, &released);
        }
        let (lanes, mut by_lane) = (survey.sound_lanes(cx), BTreeMap::<_, Vec<_>>::new());
        for it in released {
            by_lane.entry(meeting_lane(&it.signed.transfer, &lanes)).or_default().push(it);
        }
        by_lane.into_iter().for_each(|(lane, released)| self.wrap(cx, lane, &released));
    }

    fn wrap(&mut self, cx: &Context, meeting: Option<ValidatorId>, released: &[Released]) {
        let (state, numbered) = (&cx.view.state, self.accounts.front().copied().unwrap_or(0));
        // Among many fees few parcels would be full, so each goes by the least of a range.
        let kind = |it: &Released| {
            (it.ticket.bid().map(u64::checked_ilog2), it.is_again, it.is_replacement, it.ticket.is_rationed())
        };
        for alike in released.chunk_by(|one, next| kind(one) == kind(next)) {
            let entries = Entry::all(alike.iter().map(|it| &it.signed), state, numbered);
            let rows = Entry::write_rows(entries.iter(), MOST_PARCEL_BYTES);
            let mut all = alike.iter().map(|it| Some(it.ticket)).zip(entries);
            for (row, count) in rows {
                let unseen = Vec::from_iter(all.by_ref().take(count));
                let bid = unseen.iter().map(|(ticket, _)| ticket.and_then(|it| it.bid())).min().flatten();
                let range = bid.map_or(2, |_| u32::from(!(alike[0].is_again || alike[0].is_replacement)));
                let serial = range * SERIALS + self.next_serial % SERIALS;
                let parcel = Parcel { serial, bid, is_again: alike[0].is_again, entries: row.into() };
                self.unseen.extend(unseen.iter().map(|(_, entry)| (entry.fingerprint(), serial)));
                self.next_serial = self.next_serial.wrapping_add(1);
                self.file(Flight {
                    parcel,
                    unseen,
                    began: cx.now,
                    due: cx.now,
                    tries: 0,
                    moves: 0,
                    meeting,
                    packer: None,
                });
            }
        }
    }

    fn file(&mut self, flight: Flight) {
        self.dues.insert((flight.due, flight.parcel.serial));
        self.flights.insert(flight.parcel.serial, flight);
    }

    fn take(&mut self, serial: u32) -> Option<Flight> {
        self.flights.remove(&serial).inspect(|flight| _ = self.dues.remove(&(flight.due, serial)))
    }

    /// Ends a flight whose transfers need not be seen.
    fn end(&mut self, cx: &mut Context, mut flight: Flight) {
        flight.report(cx, cx.view.me);
        for (_, entry) in &flight.unseen {
            if self.unseen.get(&entry.fingerprint()) == Some(&flight.parcel.serial) {
                self.unseen.remove(&entry.fingerprint());
            }
        }
    }

    /// This batch of that packer is held here.
    pub fn on_held(&mut self, cx: &mut Context, packer: ValidatorId, batch: &Batch) {
        for print in batch.entries().iter().map(Entry::fingerprint) {
            if self.unseen.is_empty() {
                return;
            }
            let Some(flight) = self.unseen.remove(&print).and_then(|serial| self.flights.get_mut(&serial))
            else {
                continue;
            };
            let seen = flight.unseen.extract_if(.., |(_, entry)| entry.fingerprint() == print);
            cx.report.packed.extend(seen.filter_map(|(ticket, _)| Some((ticket?, packer))));
            if flight.unseen.is_empty() {
                let serial = flight.parcel.serial;
                self.take(serial);
            }
        }
    }

    /// Sends the parcels that are new, or have not got into a lane in time.
    pub fn send_due(&mut self, cx: &mut Context, survey: &mut Survey, gathering: &Gathering) {
        let due = Vec::from_iter(self.dues.iter().take_while(|(due, _)| *due <= cx.now).map(|&(_, it)| it));
        // A packer leaves out what a lane had before.
        let may_be_held =
            |it: &Flight| matches!(it.packer, Some((_, Word::Packed))) && it.began >= self.searched;
        if due.iter().any(|serial| may_be_held(&self.flights[serial])) {
            gathering.held().for_each(|(packer, batch)| self.on_held(cx, packer, batch));
            self.searched = cx.now;
        }
        let (mut again, mut faults) = (Vec::new(), BTreeSet::new());
        for mut flight in Vec::from_iter(due.into_iter().filter_map(|serial| self.take(serial))) {
            // The pool may have handed some over again, and only their latest flight learns that they are seen.
            let serial = flight.parcel.serial;
            flight.unseen.retain(|(ticket, entry)| {
                ticket.is_some() || self.unseen.get(&entry.fingerprint()) == Some(&serial)
            });
            let is_spent = |(_, entry): &(_, Entry)| entry.is_spent(&cx.view.state, cx.view.closed);
            match flight.packer {
                _ if flight.tries > 0 && flight.unseen.iter().all(is_spent) => self.end(cx, flight),
                // This node could not tell.
                Some((_, Word::Packed)) if cx.view.is_behind => self.end(cx, flight),
                Some((_, Word::Packed)) if gathering.is_lagging(cx) => {
                    flight.due = cx.now + SEEING_MS;
                    self.file(flight);
                }
                _ => {
                    if let Some((packer, link)) =
                        flight.packer.and_then(|it| Some((it, survey.links.get_mut(&it.0)?)))
                    {
                        match packer {
                            (_, Word::Nothing) => link.missed.add(1.0, cx.now),
                            (_, Word::Queued(since)) => link.has_kept_waiting(since, cx.now),
                            (packer, Word::Packed) => _ = faults.insert(packer),
                        }
                    }
                    again.push(flight);
                }
            }
        }
        survey.blame(cx, faults.iter(), Fault::Unseen);
        if !again.is_empty() {
            let (costs, mut left) = (costs_us(cx, survey, gathering), BTreeSet::new());
            again.into_iter().for_each(|flight| left.extend(self.send(cx, survey, &costs, flight)));
            survey.blame(cx, left.iter(), Fault::Unseen);
        }
    }

    /// Returns the packer whose queue the parcel leaves, if it does.
    fn send(
        &mut self,
        cx: &mut Context,
        survey: &mut Survey,
        costs: &[(ValidatorId, u64)],
        mut flight: Flight,
    ) -> Option<ValidatorId> {
        let now_us = 1_000 * cx.now.0;
        let start_us = |&(packer, cost_us): &(_, u64)| survey.links[&packer].free_at_us.max(now_us) + cost_us;
        // One that has waited in a queue does not count on another's having drained.
        let was_queued = matches!(flight.packer, Some((_, Word::Queued(_))));
        let is_shunned = |lane: &(_, u64)| was_queued && survey.links[&lane.0].has_queue();
        let meeting = flight.meeting.take().and_then(|lane| costs.iter().find(|it| it.0 == lane));
        let (best, mut left) =
            (meeting.or_else(|| costs.iter().min_by_key(|it| (is_shunned(it), start_us(it)))), None);
        match flight.packer {
            // Its packer drops it before two periods are over.
            Some((packer, Word::Queued(since))) if cx.now < since + 2 * cx.bounds.period => {
                let here_us = costs.iter().find(|it| it.0 == packer).map_or(u64::MAX, start_us);
                // It loses its place, so it moves only to a lane that has no queue, and only so often.
                let is_free =
                    |best: &(_, u64)| survey.links[&best.0].free_at_us <= now_us + 1_000 * MOVING_MS;
                let is_sooner = |best| is_free(best) && start_us(best) + 1_000 * MOVING_MS < here_us;
                if flight.moves == MOST_MOVES
                    || !best.is_some_and(is_sooner)
                    || survey.is_fair_wait(packer, cx.now.since(since))
                {
                    flight.due = cx.now + (cx.now.since(since) / 2).max(MOVING_MS);
                    self.held_up_until = self.held_up_until.max(flight.due + MOVING_MS);
                    self.file(flight);
                    return None;
                }
                (left, flight.moves) = (Some(packer), flight.moves + 1);
            }
            // That packer may have shown it to the next one, and to nobody else.
            Some((_, Word::Packed)) => flight.parcel.is_again = true,
            _ => {}
        }
        if let Some((packer, word)) = flight.packer {
            if word != Word::Packed && best.is_some_and(|it| it.0 != packer) {
                cx.send(packer, Message::Parcel(flight.parcel.withdrawal()));
            }
            let rows = Entry::write_rows(flight.unseen.iter().map(|(_, entry)| entry), MOST_PARCEL_BYTES);
            flight.parcel.entries = rows.into_iter().next().unwrap_or_default().0.into();
        }
        (flight.due, flight.packer) =
            (cx.now + cx.bounds.period / 8, best.map(|&(packer, _)| (packer, Word::Nothing)));
        if let Some((packer, link)) = best.and_then(|&(it, _)| Some((it, survey.links.get_mut(&it)?))) {
            link.free_at_us = link.free_at_us.max(now_us) + cx.bounds.time_us(flight.parcel.entries.len());
            let patience_ms = link.patience_ms() + PACKING_MS + 2 * cx.bounds.tick.as_millis() as u64;
            flight.due = cx.now + backed_off(cx, patience_ms, flight.tries);
            cx.send(packer, Message::Parcel(flight.parcel.clone()));
        }
        flight.tries += 1;
        self.file(flight);
        left
    }

    /// Only the word of the packer that has a parcel counts, and each word once.
    pub fn on_taken(
        &mut self,
        cx: &mut Context,
        survey: &mut Survey,
        from: ValidatorId,
        answer: Answer,
        serials: &[u32],
    ) {
        let (own_lag_ms, now) = (survey.own_pauses_ms(cx), cx.now);
        let Some(link) = survey.links.get_mut(&from) else { return };
        let mut is_at_fault = false;
        for &serial in serials {
            let is_news = self.flights.get(&serial).and_then(|it| it.packer).is_some_and(|(packer, said)| {
                packer == from
                    && (said == Word::Nothing || (answer != Answer::Queued && said != Word::Packed))
            });
            let Some(mut flight) = is_news.then(|| self.take(serial)).flatten() else { continue };
            link.answered.add(1.0, now);
            (flight.packer, flight.due) = match answer {
                Answer::Packed => {
                    flight.report(cx, from);
                    let seeing_ms = link.patience_ms() + own_lag_ms + SEEING_MS;
                    (Some((from, Word::Packed)), now + backed_off(cx, seeing_ms, flight.tries))
                }
                Answer::Queued => (Some((from, Word::Queued(now))), now + MOVING_MS),
                Answer::Early => {
                    is_at_fault |=
                        flight.unseen.iter().all(|(ticket, _)| ticket.is_some_and(|it| it.is_rationed()));
                    cx.report.early.extend(flight.unseen.iter_mut().filter_map(|(ticket, _)| ticket.take()));
                    self.end(cx, flight);
                    continue;
                }
            };
            self.file(flight);
        }
        survey.blame(cx, is_at_fault.then_some(&from).into_iter(), Fault::Unseen);
    }
}

/// Nodes that disagree about one of these lanes still agree about the wallets of the others.
fn meeting_lane(transfer: &Transfer, lanes: &[ValidatorId]) -> Option<ValidatorId> {
    let run =
        u64::from_le_bytes(transfer.from.0.as_chunks().0[0]).wrapping_add(transfer.nonce / NONCES_TOGETHER);
    lanes
        .iter()
        .copied()
        .max_by_key(|lane| Xoshiro256PlusPlus::seed_from_u64(run ^ u64::from(lane.0) << 48).next_u64())
}

/// Later nonces may wait for this parcel, so no wait is doubled beyond a period.
fn backed_off(cx: &Context, ms: u64, tries: u32) -> u64 {
    (ms << tries.saturating_sub(PROMPT_TRIES).min(MOST_DOUBLINGS))
        .min(ms.max(cx.bounds.period.as_millis() as u64))
}

/// For each lane that takes parcels. This node's usual one counts as a little nearer than the nearest.
fn costs_us(cx: &Context, survey: &Survey, gathering: &Gathering) -> Vec<(ValidatorId, u64)> {
    let cost = |&packer: &ValidatorId| Some((packer, survey.links.get(&packer)?.cost_ms(cx.now)?));
    let costs = Vec::from_iter(cx.packers.present.iter().filter_map(cost));
    let least = costs.iter().map(|&(_, ms)| ms).min().unwrap_or(0);
    let near =
        Vec::from_iter(costs.iter().filter(|&&(_, ms)| ms <= least + NEAR_MS).map(|&(packer, _)| packer));
    let load = near.iter().map(|&packer| gathering.load(packer, cx.now)).sum::<f32>();
    let used = (load / EASY_BYTES_S) as usize + 1;
    let usual = match near.contains(&cx.view.me) {
        true => Some(&cx.view.me),
        false => near.get(cx.view.me.index() % used.min(near.len()).max(1)),
    };
    let cost_ms = |packer, ms| if usual == Some(&packer) { least } else { ms + NEAR_MS / 2 };
    costs.iter().map(|&(packer, ms)| (packer, 1_000 * cost_ms(packer, ms))).collect()
}
