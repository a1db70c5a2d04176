//! Choosing a block's transfers: of each sender's next, the highest fee, and then the longest wait.
//!
//! The pool is ranked by the final state, and a draft may be some blocks ahead of that. So the ranks
//! only say when to look at a sender, and its next transfer is looked up in the draft.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};

use bytes::Bytes;
use tessel_protocol::{AccountNumber, MAX_BODY_BYTES};

use super::rank::{Bid, Rank};
use super::{Entry, Key, Pool};
use crate::draft::PREFETCHED_TRANSFERS;
use crate::{Draft, compact};

/// With less room than this, a transfer may fail only for its length.
const LONGEST_TRANSFER_BYTES: usize = 160;
/// How many such are tried. Without a limit, a block's last bytes would cost a walk over the whole pool.
const MOST_MISFITS: usize = 64;

/// The next transfer of each sender that is being looked at, by its bid. Equal ones take turns.
struct Turns<'a> {
    pool: &'a Pool,
    line: BinaryHeap<Reverse<(Bid, usize)>>,
    /// By the number of its turn.
    transfers: Vec<(Key, &'a Entry)>,
}

impl Turns<'_> {
    fn join(&mut self, draft: &Draft, sender: AccountNumber) {
        if let Some(account) = draft.account(sender) {
            self.join_after(sender, account.nonce, None);
        }
    }

    /// Lines up the best of some rivals that is worse than the one that `failed`, if there is one.
    fn join_after(&mut self, sender: AccountNumber, nonce: u64, failed: Option<(Bid, Key)>) -> bool {
        let rivals = self.pool.entries.range(Key::rivals(sender, nonce));
        let untried =
            rivals.map(|(&key, entry)| ((entry.bid(), key), entry)).filter(|(it, _)| Some(*it) > failed);
        let Some(((bid, key), entry)) = untried.min_by_key(|&(place, _)| place) else { return false };
        self.line.push(Reverse((bid, self.transfers.len())));
        self.transfers.push((key, entry));
        true
    }

    fn could_be_passed_by(&self, rank: Rank) -> bool {
        self.line.peek().is_none_or(|Reverse((bid, ..))| rank <= Rank::Due(*bid))
    }
}

/// How far a draft has been filled from a pool.
#[derive(Default, Clone, Copy)]
pub struct Filled {
    /// It has had all that arrived before this.
    arrivals: u64,
    /// The last fill ended for want of room.
    is_short: bool,
    /// [`Pool::rivals`] at the first fill.
    rivals: Option<u64>,
}

impl Pool {
    /// Whether going on with a draft, with `room` left, gives the transfers that a fresh one would take.
    pub fn can_go_on(&self, draft: &Draft, filled: Filled, room: usize) -> bool {
        let left = match filled.is_short {
            true => self.len().saturating_sub(draft.transfers()),
            false => (self.arrivals - filled.arrivals) as usize,
        };
        filled.rivals == Some(self.rivals) && left * LONGEST_TRANSFER_BYTES <= room
    }

    /// Adds to `draft` the transfers that succeed there and fit in `max_bytes` more, and returns them
    /// as they go in its body. The work grows with them, with what the draft holds beyond the final
    /// state, and with the senders that wait for a nonce. It does not grow with a backlog.
    pub fn fill(&self, draft: &mut Draft, max_bytes: usize) -> Bytes {
        self.fill_further(draft, &mut Filled::default(), max_bytes)
    }

    /// The same for a draft that has been filled before. It looks only at senders that have more since.
    pub fn fill_further(&self, draft: &mut Draft, filled: &mut Filled, max_bytes: usize) -> Bytes {
        filled.rivals.get_or_insert(self.rivals);
        let had = filled.arrivals;
        if had == self.arrivals {
            return Bytes::new();
        }
        let limit = max_bytes.min(MAX_BODY_BYTES - draft.bytes());
        let mut turns = Turns { pool: self, line: BinaryHeap::new(), transfers: Vec::new() };
        let (mut seen, mut passed) = (HashSet::new(), HashSet::new());
        // What these wait for may be in a block that is not final yet.
        for (&number, _) in self.senders.iter().filter(|(_, sender)| sender.is_waiting || sender.is_stale) {
            seen.insert(number);
            turns.join(draft, number);
        }
        let (mut runnable, mut part, mut misfits) =
            (self.rooms.runnable().filter(|(_, key)| key.arrival >= had).peekable(), Vec::new(), 0);
        let mut ahead = self.look_ahead(draft, had);
        while part.len() + compact::MIN_BYTES <= limit && misfits < MOST_MISFITS {
            while let Some((_, key)) = runnable.next_if(|&(rank, _)| turns.could_be_passed_by(rank)) {
                ahead.next();
                if seen.insert(key.sender) {
                    turns.join(draft, key.sender);
                }
            }
            let Some(Reverse((bid, turn))) = turns.line.pop() else { break };
            let (key, entry) = turns.transfers[turn];
            if let Some(recipient) = draft.include(key.sender, &entry.signed, &mut part, limit) {
                turns.join_after(key.sender, key.nonce + 1, None);
                // Being paid may be just what a sender that had to pass was waiting for.
                passed.take(&recipient).into_iter().for_each(|paid| turns.join(draft, paid));
            } else {
                misfits += usize::from(limit - part.len() < LONGEST_TRANSFER_BYTES);
                // A rival waits for its own turn, or an overdraft could bid for it.
                if !turns.join_after(key.sender, key.nonce, Some((bid, key))) {
                    passed.insert(key.sender);
                }
            }
        }
        filled.is_short = part.len() + LONGEST_TRANSFER_BYTES > limit;
        if !filled.is_short {
            filled.arrivals = self.arrivals;
        }
        part.into()
    }

    /// One step for each runnable transfer that has arrived since. Every so often, one prefetches the accounts of the next.
    fn look_ahead(&self, draft: &Draft, since: u64) -> impl Iterator + use<'_> {
        let mut keys = self.rooms.runnable().filter(move |(_, key)| key.arrival >= since);
        let state = draft.state.clone();
        (0..PREFETCHED_TRANSFERS).cycle().map(move |step| {
            if step == 0 {
                let next =
                    keys.by_ref().take(PREFETCHED_TRANSFERS).filter_map(|(_, key)| self.entries.get(&key));
                state.prefetch(next.map(|entry| &entry.signed.transfer));
            }
        })
    }
}
