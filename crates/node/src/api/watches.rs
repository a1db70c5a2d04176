//! Who watches which address, so that a block wakes only those whom it concerns.
//!
//! The desk shows it each final block. It notes where watched addresses are in that, and keeps those *hits* for a while. A
//! watcher that has kept up needs nothing else. Any other searches the store, until it has caught up.

use std::collections::{HashMap, VecDeque, hash_map::Entry};
use std::sync::{Arc, Mutex};

use futures_util::future::select_all;
use tessel_ledger::Transfers;
use tessel_protocol::{Address, Height};
use tokio::sync::Notify;

use super::callers::Caller;
use super::quota::Claim;
use super::{Rejection, lock};
use crate::handle::Tip;

/// What a watched address takes here, about. It counts against the watcher's buffers.
const ADDRESS_BYTES: usize = 200;
/// Each watcher reads at least every 5 s, in which there are 25 blocks on a new chain.
const KEPT_BLOCKS: usize = 256;
/// So many take 18 MB.
const KEPT_HITS: usize = 500_000;

/// Each watched address in a block, with the transfer's position. Sorted.
type BlockHits = Arc<[(Address, u32)]>;
/// The positions of some addresses' transfers in each block that has any, lowest first.
pub type Hits = Vec<(Height, Vec<u32>)>;

pub struct Watches(Arc<Mutex<Book>>);

#[derive(Default)]
struct Book {
    /// With how many watch each.
    watched: HashMap<Address, (usize, Arc<Notify>)>,
    /// All that there are in the blocks above `after`, up to `height`.
    hits: VecDeque<(Height, BlockHits)>,
    after: Height,
    height: Height,
    /// That of `height`, while anything is watched.
    tip: Option<Arc<Tip>>,
}

pub struct Watch {
    book: Arc<Mutex<Book>>,
    addresses: Vec<(Address, Arc<Notify>)>,
    /// The last block that was not searched for these.
    after: Height,
    _room: Claim,
}

impl Watches {
    pub fn new(height: Height) -> Self {
        Self(Arc::new(Mutex::new(Book { after: height, height, ..Book::default() })))
    }

    pub fn watch(&self, caller: &Caller, addresses: &[Address]) -> Result<Watch, Rejection> {
        let (room, mut book) = (caller.reserve(addresses.len() * ADDRESS_BYTES)?, lock(&self.0));
        let enter = |&address| {
            let (count, news) = book.watched.entry(address).or_default();
            *count += 1;
            (address, Arc::clone(news))
        };
        let addresses = addresses.iter().map(enter).collect();
        Ok(Watch { book: Arc::clone(&self.0), addresses, after: book.height, _room: room })
    }

    /// Takes the next final block. `prepare` is called before any watcher is woken.
    pub fn finalized(&self, tip: &Arc<Tip>, transfers: &Transfers, prepare: impl FnOnce()) {
        let mut book = lock(&self.0);
        if book.watched.is_empty() || tip.height != book.height + 1 {
            drop(book);
            return self.skip_to(tip.height);
        }
        let parties = (0..).zip(transfers.list()).flat_map(|(at, it)| [(it.from, at), (it.to, at)]);
        let mut hits = Vec::from_iter(parties.filter(|(address, _)| book.watched.contains_key(address)));
        hits.sort_unstable();
        let concerned = hits.chunk_by(|a, b| a.0 == b.0).map(|same| Arc::clone(&book.watched[&same[0].0].1));
        let concerned = Vec::from_iter(concerned);
        if !hits.is_empty() {
            prepare();
            book.hits.push_back((tip.height, hits.into()));
        }
        while book.hits.len() > KEPT_BLOCKS
            || book.hits.iter().map(|it| it.1.len()).sum::<usize>() > KEPT_HITS
        {
            book.after = book.hits.pop_front().map_or(book.after, |(height, _)| height);
        }
        book.height = tip.height;
        let _earlier = book.tip.replace(Arc::clone(tip));
        drop(book);
        concerned.iter().for_each(|news| news.notify_waiters());
    }

    /// For a block that was not shown. Every watcher has to search for itself.
    pub fn skip_to(&self, height: Height) {
        let mut book = lock(&self.0);
        (book.after, book.height, book.tip) = (height, height, None);
        book.hits.clear();
        drop(book);
        self.wake_all();
    }

    pub fn wake_all(&self) {
        lock(&self.0).watched.values().for_each(|(_, news)| news.notify_waiters());
    }
}

impl Watch {
    /// The hits from a height on, and the tip up to which those are all. They are cut short only once there are over `enough`
    /// beyond the first block. `None` if they are not known.
    pub fn hits(&self, from: Height, enough: usize) -> Option<(Hits, Option<Arc<Tip>>)> {
        let book = lock(&self.book);
        (from > self.after.max(book.after)).then_some(())?;
        let blocks = book.hits.range(book.hits.partition_point(|(height, _)| *height < from)..);
        let (blocks, tip) = (Vec::from_iter(blocks.cloned()), book.tip.clone());
        drop(book);
        let (mut found, mut count) = (Hits::new(), 0);
        for (height, hits) in blocks {
            let of = |(address, _): &(Address, _)| {
                let first = hits.partition_point(|it| it.0 < *address);
                &hits[first..][..hits[first..].iter().take_while(|it| it.0 == *address).count()]
            };
            let mut positions = Vec::from_iter(self.addresses.iter().flat_map(of).map(|it| it.1));
            positions.sort_unstable();
            positions.dedup();
            count += if found.is_empty() { 0 } else { positions.len() };
            found.extend((!positions.is_empty()).then_some((height, positions)));
            if count > enough {
                break;
            }
        }
        Some((found, tip))
    }

    /// Ends once a block from this height on may concern it, or `is_over`. It may also end sooner.
    pub async fn news(&self, from: Height, is_over: impl FnOnce() -> bool) {
        // Made first, since they hear of all that happens from then on.
        let woken = select_all(self.addresses.iter().map(|(_, news)| Box::pin(news.notified())));
        if self.hits(from, 0).is_some_and(|(hits, _)| hits.is_empty()) && !is_over() {
            woken.await;
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let mut book = lock(&self.book);
        for (address, _) in &self.addresses {
            if let Entry::Occupied(mut watchers) = book.watched.entry(*address) {
                watchers.get_mut().0 -= 1;
                if watchers.get().0 == 0 {
                    watchers.remove();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tessel_ledger::State;
    use tessel_protocol::{Slot, fixture};

    use super::*;
    use crate::api::{Limits, callers::Callers};

    #[test]
    fn a_block_wakes_only_those_whom_it_concerns_and_a_gap_wakes_all() {
        let (watches, state) = (Watches::new(Height(0)), State::new(crate::devnet::accounts(3), 0).unwrap());
        let caller =
            Callers::new(&Limits::default()).connect([192, 0, 2, 1].into()).caller(&Default::default());
        let all =
            [0, 1, 2].map(|number| watches.watch(&caller, &[state.get(number).unwrap().address]).unwrap());
        let mut waits = all.each_ref().map(|watch| Box::pin(watch.news(Height(1), || false).fuse()));
        let mut woken = || waits.each_mut().map(|wait| wait.now_or_never().is_some());
        assert_eq!(woken(), [false; 3]);

        // Account 0 pays account 1.
        let (body, chain) = ([&[0, 2, 5, 1, 9][..], &[7; 64]].concat(), fixture::credulous_chain(4));
        let transfers = Transfers::expand(&body, &[0], Slot(1), chain.id(), &state).unwrap();
        let tip = Tip { height: Height(1), ..Tip::at(&chain, None, state.clone()) };
        watches.finalized(&tip.into(), &transfers, || {});
        assert_eq!(woken(), [true, true, false]);
        assert_eq!(all[1].hits(Height(1), 9).unwrap().0, [(Height(1), vec![0])]);

        watches.skip_to(Height(5));
        assert!(woken()[2] && all[2].hits(Height(2), 9).is_none());
    }
}
