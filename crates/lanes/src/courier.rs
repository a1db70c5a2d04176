//! P2: getting this node's clients' transfers into a lane.
//!
//! Invariant: every transfer that it is given is reported once, when a packer has said that it is packed, when the final
//! state shows that it can no longer be paid, or when a doubtful one has found no room. Whether a block then pays it is for the pool to watch.
//!
//! Each parcel goes to the lane that should have it packed soonest. That counts distance, the packer's pauses, its
//! backlog and this node's earlier parcels, so a burst spreads over several lanes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessel_ledger::{Entry, Released, Ticket};
use tessel_protocol::{AccountNumber, Time, ValidatorId};

use crate::context::Context;
use crate::message::{MOST_PARCEL_BYTES, Message, Parcel};
use crate::survey::Survey;

/// Accounts are named by number once they have been final for so many blocks, when nearly everyone knows them.
const NUMBERING_BLOCKS: usize = 8;
/// Lanes that differ by less count as equally near. Nodes fill the first of them to about this rate before they use
/// the next, since few large batches cost everyone less than many small ones.
const NEAR_MS: u64 = 10;
const EASY_BYTES_S: f32 = 250_000.0;
/// For checking, coding and the answer, besides two ticks.
const PACKING_MS: u64 = 60;
const BLAME_MS: f32 = 400.0;
/// After so many tries the wait doubles with each, so often at most.
const PROMPT_TRIES: u32 = 3;
const MOST_DOUBLINGS: u32 = 3;

struct Flight {
    parcel: Parcel,
    carried: Vec<(Ticket, Entry)>,
    /// `None` until some lane takes parcels.
    packer: Option<ValidatorId>,
    due: Time,
    tries: u32,
    /// Its packer has said that it waits for room.
    is_queued: bool,
}

#[derive(Default)]
pub(crate) struct Courier {
    flights: BTreeMap<u32, Flight>,
    dues: BTreeSet<(Time, u32)>,
    next_serial: u32,
    /// How many accounts the last final blocks had, oldest first.
    accounts: VecDeque<AccountNumber>,
}

impl Courier {
    /// Answers that were meant for an earlier start then name no parcel of this one.
    pub fn starting_at(next_serial: u32) -> Self {
        Self { next_serial, ..Self::default() }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.dues.first().map(|&(due, _)| due)
    }

    pub fn on_final(&mut self, cx: &Context) {
        self.accounts.drain(..self.accounts.len().saturating_sub(NUMBERING_BLOCKS - 1));
        self.accounts.push_back(cx.view.state.summary().accounts);
    }

    /// Makes parcels of these, which leave with the next [`Self::send_due`].
    pub fn carry(&mut self, cx: &Context, released: &[Released]) {
        let (state, numbered) = (&cx.view.state, self.accounts.front().copied().unwrap_or(0));
        state.prefetch(released.iter().map(|it| &it.signed.transfer));
        // Among many fees few parcels would be full, so each goes by the least of a range.
        let kind = |it: &Released| (it.ticket.bid().map(u64::checked_ilog2), it.is_again);
        for alike in released.chunk_by(|one, next| kind(one) == kind(next)) {
            let entries = Vec::from_iter(alike.iter().map(|it| Entry::new(it.signed, state, numbered)));
            let rows = Entry::write_rows(entries.iter(), MOST_PARCEL_BYTES);
            let mut all = alike.iter().map(|it| it.ticket).zip(entries);
            for (row, count) in rows {
                let (carried, serial) = (Vec::from_iter(all.by_ref().take(count)), self.next_serial);
                let bid = carried.iter().map(|(ticket, _)| ticket.bid()).min().flatten();
                let parcel = Parcel { serial, bid, is_again: alike[0].is_again, entries: row.into() };
                let flight =
                    Flight { parcel, carried, packer: None, due: cx.now, tries: 0, is_queued: false };
                self.next_serial = serial.wrapping_add(1);
                self.file(flight);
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

    /// Sends the parcels that are new, or have had no answer in time. `load` gives a lane's bytes in a second.
    pub fn send_due(&mut self, cx: &mut Context, survey: &mut Survey, load: impl Fn(ValidatorId) -> f32) {
        let due = Vec::from_iter(self.dues.iter().take_while(|(due, _)| *due <= cx.now).map(|&(_, it)| it));
        let due = Vec::from_iter(due.into_iter().filter_map(|serial| self.take(serial)));
        if due.is_empty() {
            return;
        }
        for packer in due.iter().filter(|it| !it.is_queued).filter_map(|it| it.packer) {
            survey.links.get_mut(&packer).into_iter().for_each(|link| link.missed.add(1.0, cx.now));
        }
        let costs = costs_us(cx, survey, load);
        for mut flight in due {
            let is_spent = |(_, entry): &(_, Entry)| entry.is_spent(&cx.view.state, cx.view.closed);
            // One that found no room for doubtful transfers may be due by now, and hold up those that fill the lanes.
            let is_stuck = flight.is_queued && flight.parcel.bid.is_none();
            if is_stuck || (flight.tries > 0 && flight.carried.iter().all(is_spent)) {
                report(cx, flight, cx.view.me);
                continue;
            }
            let now_us = 1_000 * cx.now.0;
            let start_us =
                |&(packer, cost_us): &(_, u64)| survey.links[&packer].free_at_us.max(now_us) + cost_us;
            flight.packer = costs.iter().min_by_key(|it| start_us(it)).map(|&(packer, _)| packer);
            (flight.due, flight.is_queued) = (cx.now + cx.bounds.period / 8, false);
            if let Some((packer, link)) = flight.packer.and_then(|it| Some((it, survey.links.get_mut(&it)?)))
            {
                link.free_at_us =
                    link.free_at_us.max(now_us) + cx.bounds.time_us(flight.parcel.entries.len());
                let patience_ms = link.patience_ms() + PACKING_MS + 2 * cx.bounds.tick.as_millis() as u64;
                flight.due =
                    cx.now + (patience_ms << flight.tries.saturating_sub(PROMPT_TRIES).min(MOST_DOUBLINGS));
                cx.send(packer, Message::Parcel(flight.parcel.clone()));
            }
            flight.tries += 1;
            self.file(flight);
        }
    }

    /// Only the word of the packer that has a parcel counts.
    pub fn on_taken(&mut self, cx: &mut Context, from: ValidatorId, packed: &[u32], queued: &[u32]) {
        let is_with =
            |this: &Self, serial| this.flights.get(serial).is_some_and(|it| it.packer == Some(from));
        for serial in queued {
            if is_with(self, serial) && !self.flights[serial].is_queued {
                // Its packer drops it before then.
                let waits = |flight| Flight { due: cx.now + 2 * cx.bounds.period, is_queued: true, ..flight };
                self.take(*serial).map(waits).into_iter().for_each(|flight| self.file(flight));
            }
        }
        for serial in packed {
            if is_with(self, serial) {
                self.take(*serial).into_iter().for_each(|flight| report(cx, flight, from));
            }
        }
    }

    pub fn blame(cx: &Context, survey: &mut Survey, packers: &[ValidatorId]) {
        for (_, link) in survey.links.iter_mut().filter(|(packer, _)| packers.contains(packer)) {
            link.blamed_ms.add((BLAME_MS - link.blamed_ms.get(cx.now) / 2.0).max(0.0), cx.now);
        }
    }
}

fn report(cx: &mut Context, flight: Flight, packer: ValidatorId) {
    cx.report.packed.extend(flight.carried.into_iter().map(|(ticket, _)| (ticket, packer)));
}

/// For each lane that takes parcels. This node's usual one counts as a little nearer than the nearest.
fn costs_us(cx: &Context, survey: &Survey, load: impl Fn(ValidatorId) -> f32) -> Vec<(ValidatorId, u64)> {
    let cost = |&packer: &ValidatorId| Some((packer, survey.links.get(&packer)?.cost_ms(cx.now)?));
    let costs = Vec::from_iter(cx.packers.present.iter().filter_map(cost));
    let least = costs.iter().map(|&(_, ms)| ms).min().unwrap_or(0);
    let near =
        Vec::from_iter(costs.iter().filter(|&&(_, ms)| ms <= least + NEAR_MS).map(|&(packer, _)| packer));
    let used = (near.iter().map(|&packer| load(packer)).sum::<f32>() / EASY_BYTES_S) as usize + 1;
    let usual = match near.contains(&cx.view.me) {
        true => Some(&cx.view.me),
        false => near.get(cx.view.me.index() % used.min(near.len()).max(1)),
    };
    let cost_ms = |packer, ms| if usual == Some(&packer) { least } else { ms + NEAR_MS / 2 };
    costs.iter().map(|&(packer, ms)| (packer, 1_000 * cost_ms(packer, ms))).collect()
}
