//! C2: making a block of batches. The leader and its voters all run this, and so come to the same body.
//!
//! Entries run in the order given, and whatever cannot run is left out. A plain transfer whose nonce is ahead waits for
//! its predecessor in the same block. Orders and changes of settings wait for nothing. When an entry's turn comes, its
//! dearer rivals are tried first, wherever they are, and the batches of both count as used.
//!
//! An entry of a batch that is not used changes nothing for any other. So a leader, which tries all the batches that it
//! holds, need cite only the used ones.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;

use tessel_protocol::{AccountNumber, MAX_BODY_BYTES, Serial, Transfer};

use crate::compact::MIN_BYTES;
use crate::prefetch::prefetch;
use crate::rivals::{Placed, Rivals};
use crate::{Batch, Draft, Entry, InvalidBlock, PREFETCHED_TRANSFERS};

/// Few bodies take more for each transfer.
const USUAL_BYTES: usize = 80;

/// Those that wait, by sender and nonce. Of rivals the higher fee is tried first, and then the earlier.
#[derive(Default)]
struct Ahead<'a> {
    entries: BTreeMap<(AccountNumber, u64, Reverse<u64>, usize), Placed<'a>>,
    arrivals: usize,
}

impl<'a> Ahead<'a> {
    fn push(&mut self, sender: AccountNumber, placed: Placed<'a>) {
        let Transfer { nonce, fee, .. } = placed.0.signed().transfer;
        self.entries.insert((sender, nonce, Reverse(fee), self.arrivals), placed);
        self.arrivals += 1;
    }

    fn pop(&mut self, sender: AccountNumber, nonce: u64) -> Option<Placed<'a>> {
        self.entries.first_key_value()?;
        let rivals = (sender, nonce, Reverse(u64::MAX), 0)..=(sender, nonce, Reverse(0), usize::MAX);
        self.entries.extract_if(rivals, |_, _| true).next().map(|(_, placed)| placed)
    }
}

/// What a block has made of one batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Taken {
    pub is_used: bool,
    /// So many of its entries may yet run in a later block.
    pub left: usize,
}

impl Draft {
    /// Executes what it can of these batches and writes that to `body`, until the next would make it longer than
    /// `limit`.
    pub fn take(&mut self, batches: &[&Batch], body: &mut Vec<u8>, limit: usize) -> Vec<Taken> {
        self.take_citing(batches, body, limit, |_| true)
    }

    /// The same for a leader, which can cite only so many. `may_cite` is asked about a batch's place before an entry of it is
    /// tried, until it is used. It must give each batch the same answer every time.
    pub fn take_citing(
        &mut self,
        batches: &[&Batch],
        body: &mut Vec<u8>,
        limit: usize,
        mut may_cite: impl FnMut(usize) -> bool,
    ) -> Vec<Taken> {
        let untouched = |batch: &&Batch| Taken { is_used: false, left: batch.entries().len() };
        let (mut taken, mut ahead) = (Vec::from_iter(batches.iter().map(untouched)), Ahead::default());
        let mut rivals = Rivals::among(batches);
        let limit = limit.min(MAX_BODY_BYTES);
        let most = batches.iter().map(|batch| batch.entries().len()).sum::<usize>().min(limit / MIN_BYTES);
        self.reserve(most);
        body.reserve(most * USUAL_BYTES);
        // Entries are asked for one window ahead, and their accounts as a window begins.
        let mut unloaded = batches.iter().flat_map(|batch| batch.entries());
        let (mut unasked, mut in_window) = (unloaded.clone(), (0..PREFETCHED_TRANSFERS).cycle());
        unasked.by_ref().take(PREFETCHED_TRANSFERS).for_each(prefetch);
        for (place, batch) in batches.iter().enumerate() {
            for entry in batch.entries() {
                if in_window.next() == Some(0) {
                    self.load_for(unloaded.by_ref().take(PREFETCHED_TRANSFERS));
                }
                unasked.next().into_iter().for_each(prefetch);
                let transfer = &entry.signed().transfer;
                let Some(sender) = entry.numbers()[0].or_else(|| self.number_of(&transfer.from)) else {
                    continue;
                };
                let Some(mut nonce) = self.account(sender).map(|account| account.nonce) else { continue };
                let (mut next, is_plain) = (None, matches!(transfer.serial(), Serial::Plain(_)));
                match transfer.nonce.cmp(&nonce) {
                    Ordering::Less => taken[place].left -= 1,
                    Ordering::Greater if is_plain => ahead.push(sender, (entry, place)),
                    _ if !is_plain && self.records.has_used(sender, transfer.serial()) => {
                        taken[place].left -= 1
                    }
                    _ => next = Some((entry, place)),
                }
                while let Some((entry, place)) = next {
                    let mut is_open = taken[place].is_used || may_cite(place);
                    while is_open {
                        let rival = rivals.take_dearer(&entry.signed().transfer);
                        if let Some((_, other)) = rival {
                            if !(taken[other].is_used || may_cite(other)) {
                                continue;
                            }
                            (taken[place].is_used, taken[other].is_used) = (true, true);
                        }
                        let (tried, _) = rival.unwrap_or((entry, place));
                        let to = tried.numbers()[1].or_else(|| self.number_of(&tried.signed().transfer.to));
                        match self.append((sender, to), tried.signed(), || tried.id(), body, limit) {
                            // A rival that has run is counted off when its own turn comes.
                            Ok(()) => {
                                taken[place] = Taken { is_used: true, left: taken[place].left - 1 };
                                (nonce, is_open) = (nonce + 1, false);
                            }
                            Err(InvalidBlock::TooLong) => return taken,
                            Err(_) => is_open = rival.is_some(),
                        }
                    }
                    next = is_plain.then(|| ahead.pop(sender, nonce)).flatten();
                }
            }
        }
        taken
    }

    fn load_for<'a>(&mut self, entries: impl Iterator<Item = &'a Entry>) {
        let (mut numbers, mut spelled) = (Vec::with_capacity(2 * PREFETCHED_TRANSFERS), Vec::new());
        for entry in entries {
            match entry.numbers() {
                [Some(from), Some(to)] => numbers.extend([from, to]),
                some => (numbers.extend(some.into_iter().flatten()), spelled.extend(entry.spelled())).0,
            }
        }
        numbers.extend(self.state.directory.all_candidates(spelled.into_iter()));
        self.load(numbers.into_iter());
    }
}
