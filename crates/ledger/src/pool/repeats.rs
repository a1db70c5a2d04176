//! Which datagrams a leader is sent again, where rounds are slow enough for that to help.
//!
//! A leader reads them in order, and last of all its mail. So silence may mean only that it is busy, and repeats would
//! fill its socket ahead of pings and votes. A datagram counts as lost once a later one is acknowledged. Until then only
//! the newest is repeated.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessel_protocol::Time;

use super::Key;

/// Beyond so many datagrams, a silent leader's are no longer kept track of.
const MOST_IN_LINE: usize = 8_192;

pub(super) struct Unacknowledged {
    /// Each with whether it is a spare.
    pub transfers: Vec<(Key, bool)>,
    pub repeats: u32,
    pub due: Time,
}

#[derive(Default)]
pub(super) struct Repeats {
    unacknowledged: BTreeMap<u32, Unacknowledged>,
    /// The batches after the last that was acknowledged, oldest first.
    in_line: VecDeque<u32>,
    /// Those that may be repeated: all but those in line, and the newest of these.
    by_due: BTreeSet<(Time, u32)>,
}

impl Repeats {
    pub fn has_room(&self) -> bool {
        self.in_line.len() < MOST_IN_LINE
    }

    pub fn next_due(&self) -> Option<Time> {
        self.by_due.first().map(|&(due, _)| due)
    }

    fn take(&mut self, batch: u32) -> Option<Unacknowledged> {
        let sent = self.unacknowledged.remove(&batch)?;
        self.by_due.remove(&(sent.due, batch));
        Some(sent)
    }

    pub fn take_overdue(&mut self, now: Time) -> Option<(u32, Unacknowledged)> {
        let &(_, batch) = self.by_due.first().filter(|&&(due, _)| due <= now)?;
        Some((batch, self.take(batch)?))
    }

    pub fn expect(&mut self, batch: u32, sent: Unacknowledged) {
        self.by_due.insert((sent.due, batch));
        self.unacknowledged.insert(batch, sent);
    }

    fn timer_of(&self, batch: u32) -> Option<(Time, u32)> {
        self.unacknowledged.get(&batch).map(|sent| (sent.due, batch))
    }

    pub fn join_line(&mut self, batch: u32) {
        if let Some(timer) = self.in_line.back().and_then(|&last| self.timer_of(last)) {
            self.by_due.remove(&timer);
        }
        self.in_line.push_back(batch);
    }

    /// Needs no answer to this batch any more, and waits no longer for those before it.
    pub fn close(&mut self, batch: u32, now: Time) {
        self.take(batch);
        let passed = self.in_line.iter().position(|&it| it == batch).map_or(0, |place| place + 1);
        for earlier in self.in_line.drain(..passed).collect::<Vec<_>>() {
            if let Some(sent) = self.unacknowledged.get_mut(&earlier) {
                sent.due = sent.due.min(now);
            }
            self.by_due.extend(self.timer_of(earlier));
        }
    }

    pub fn is_consistent(&self) -> bool {
        let timeless = self.in_line.iter().rev().skip(1).filter_map(|&batch| self.timer_of(batch)).count();
        self.by_due.len() + timeless == self.unacknowledged.len()
    }
}
