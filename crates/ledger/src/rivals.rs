//! C2: the entries among a block's batches that outbid another with the same sender and nonce.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use tessel_protocol::{Address, Transfer};

use crate::{Batch, Entry};

/// An entry, and the place of its batch.
pub(crate) type Placed<'a> = (&'a Entry, usize);

/// Of one sender and nonce, the higher fee comes first, and then the earlier entry.
pub(crate) struct Rivals<'a>(BTreeMap<(Address, u64, Reverse<u64>, usize), Placed<'a>>);

impl<'a> Rivals<'a> {
    /// Nearly all blocks have none, so they are sifted by a short name first. Names that collide only let more through.
    pub fn among(batches: &[&'a Batch]) -> Self {
        let all =
            || (0..).zip(batches).flat_map(|(place, it)| it.entries().iter().map(move |it| (it, place)));
        let bids = Vec::from_iter(all().map(|(entry, _)| (entry.contest(), entry.signed().transfer.fee)));
        let least = bids.iter().map(|&(_, fee)| fee).min().unwrap_or(0);
        let mut best = HashMap::<u64, u64>::default();
        for &(contest, fee) in bids.iter().filter(|&&(_, fee)| fee > least) {
            best.entry(contest).and_modify(|it| *it = fee.max(*it)).or_insert(fee);
        }
        let outbid = bids.iter().filter(|(contest, fee)| best.get(contest).is_some_and(|it| it > fee));
        let contests = HashSet::from_iter(outbid.map(|&(contest, _)| contest));
        let rivals = all().zip(&bids).enumerate().take_while(|_| !contests.is_empty());
        let rivals = rivals.filter(|(_, (_, (contest, _)))| contests.contains(contest));
        let filed = |(turn, (placed, _)): (usize, (Placed<'a>, _))| {
            let Transfer { from, nonce, fee, .. } = placed.0.signed().transfer;
            ((from, nonce, Reverse(fee), turn), placed)
        };
        Self(rivals.map(filed).collect())
    }

    /// Each is given out once, so rivals that cannot run cost no more than other entries.
    pub fn take_dearer(&mut self, than: &Transfer) -> Option<Placed<'a>> {
        self.0.first_key_value()?;
        let &Transfer { from, nonce, fee, .. } = than;
        let dearer = (from, nonce, Reverse(u64::MAX), 0)..(from, nonce, Reverse(fee), 0);
        self.0.extract_if(dearer, |_, _| true).next().map(|(_, placed)| placed)
    }
}
